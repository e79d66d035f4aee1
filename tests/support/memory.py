import tracemalloc


def measure_peak_bytes(function):
    """Return the peak of the allocations of Python and NumPy during `function()`."""
    tracemalloc.start()
    try:
        function()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
