"""Support for a process that starts with stdin, stdout or stderr closed."""

import os

STDERR_DESCRIPTOR = 2


def reserve_standard_descriptors() -> None:
    """Open the null device on each closed descriptor from 0 to 2.

    Otherwise a socket or an output file gets that number and receives stray output, and libuv aborts on closing it.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= STDERR_DESCRIPTOR:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
