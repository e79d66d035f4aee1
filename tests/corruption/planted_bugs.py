"""Disables one check of the production code, by a replacement in the source text of its function."""

import contextlib
import inspect
import textwrap


@contextlib.contextmanager
def plant_bug(function, replacements):
    """Run `function` with each key of `replacements` replaced by its value, however the function was imported."""
    lines, first_line = inspect.getsourcelines(function)
    source = textwrap.dedent("".join(lines))
    for old_text, new_text in replacements.items():
        assert source.count(old_text) == 1, f"{function.__qualname__} must contain {old_text!r} exactly once"
        source = source.replace(old_text, new_text)
    namespace, source = dict(function.__globals__), "\n" * (first_line - 1) + source
    exec(compile(source, function.__code__.co_filename, "exec"), namespace)
    original_code = function.__code__
    function.__code__ = namespace[function.__name__].__code__.replace(co_qualname=original_code.co_qualname)
    try:
        yield
    finally:
        function.__code__ = original_code
