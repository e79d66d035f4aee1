"""SIGINT, SIGTERM and SIGHUP end a command, even if its main thread is blocked or discards the KeyboardInterrupt."""

import os
import signal
import threading
import time
import weakref
from contextlib import suppress
from types import FrameType
from typing import NoReturn

INTERRUPT_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
POLL_INTERVAL_SECONDS = 0.5
BLOCKED_TIMEOUT_SECONDS = 10.0
"""How long a signal may have no effect. A system call on a file system that hangs never returns to Python's handler."""
CLEANUP_TIMEOUT_SECONDS = 180.0
"""Above the timeouts for stopping a local cluster."""


class _Interrupt(KeyboardInterrupt):
    """Unlike its base class, it supports weak references."""


class InterruptHandler:
    """In its block, a signal raises KeyboardInterrupt. Its watchdog thread lasts until the process exits."""

    def __init__(self, has_watchdog: bool) -> None:
        self._has_watchdog = has_watchdog
        self._interrupts: weakref.WeakSet[_Interrupt] = weakref.WeakSet()
        self._has_command_ended = False

    def __enter__(self) -> None:
        if self._has_watchdog:
            self._start_watchdog()
        for signal_number in INTERRUPT_SIGNALS:
            if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:  # Preserves nohup.
                signal.signal(signal_number, self._raise_interrupt)

    def __exit__(self, *_: object) -> None:
        self._has_command_ended = True

    def _create_interrupt(self) -> _Interrupt:
        self._interrupts.add(interrupt := _Interrupt())
        return interrupt

    def _raise_interrupt(self, _signal_number: int, _frame: FrameType | None) -> None:
        """Discard the signal while an earlier exception exists, so that it cannot abort the cleanup."""
        if not self._interrupts and not self._has_command_ended:
            raise self._create_interrupt()  # A local variable would keep it alive, through its own traceback.

    def _start_watchdog(self) -> None:
        read_descriptor, write_descriptor = os.pipe()
        os.set_blocking(read_descriptor, False)
        os.set_blocking(write_descriptor, False)
        signal.set_wakeup_fd(write_descriptor, warn_on_full_buffer=False)
        threading.Thread(target=self._run_watchdog, args=(read_descriptor,), name="interrupts", daemon=True).start()

    def _run_watchdog(self, read_descriptor: int) -> NoReturn:
        _wait_for_signal(read_descriptor)
        blocked_seconds = elapsed_seconds = 0.0  # A clock would include the time for which the process is stopped.
        while blocked_seconds < BLOCKED_TIMEOUT_SECONDS and elapsed_seconds < CLEANUP_TIMEOUT_SECONDS:
            time.sleep(POLL_INTERVAL_SECONDS)
            elapsed_seconds += POLL_INTERVAL_SECONDS
            if self._interrupts:
                continue
            if not self._has_command_ended:  # Finalizers and some imports discard exceptions.
                os.kill(os.getpid(), signal.SIGTERM)
            if signal.getsignal(signal.SIGTERM) == self._raise_interrupt:  # Otherwise the command defers signals.
                blocked_seconds += POLL_INTERVAL_SECONDS
        with suppress(OSError):
            os.write(2, b"error: interrupted\n")
        os._exit(1)


def _wait_for_signal(wakeup_descriptor: int) -> None:
    while True:
        # Linux wakes only one thread for a signal, even a blocked one. A change of the mask makes this one receive it.
        signal.pthread_sigmask(signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, INTERRUPT_SIGNALS))
        with suppress(BlockingIOError):
            if not set(os.read(wakeup_descriptor, 256)).isdisjoint(INTERRUPT_SIGNALS):
                return
        time.sleep(POLL_INTERVAL_SECONDS)
