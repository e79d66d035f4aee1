"""Signals whose KeyboardInterrupt is discarded, or is never raised."""

import subprocess
import sys

import pytest

SCRIPT = """
import ctypes, os, signal, sys, threading, time, weakref
from coded_kmeans.cli.main import app, main

if interrupts := sys.modules.get("coded_kmeans.cli.interrupts"):
    interrupts.POLL_INTERVAL_SECONDS = 0.05
    interrupts.BLOCKED_TIMEOUT_SECONDS = 0.2 if sys.argv[1] == "block-main-thread" else 60

@app.command()
def discard_interrupt():
    try:
        weakref.finalize(set(), signal.raise_signal, signal.SIGTERM)
        time.sleep(600)
    finally:
        signal.raise_signal(signal.SIGINT)
        time.sleep(0.2)
        print("cleaned up")

@app.command()
def block_main_thread():
    lock_mutex, mutex = ctypes.CDLL(None).pthread_mutex_lock, ctypes.create_string_buffer(64)
    lock_mutex(mutex)
    sys.setswitchinterval(600)  # The timer gets the GIL only when the second call releases it.
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGTERM]).start()
    lock_mutex(mutex)

main()
"""


@pytest.mark.parametrize(("command", "output"), [("discard-interrupt", "cleaned up\n"), ("block-main-thread", "")])
def test_one_signal_ends_the_command(command, output):
    result = subprocess.run([sys.executable, "-c", SCRIPT, command], capture_output=True, text=True, timeout=30)
    assert (result.returncode, result.stdout) == (1, output)
    assert result.stderr.endswith("error: interrupted\n")
