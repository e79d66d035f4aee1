"""Prints this host's traffic, CPU time and workers' memory as CSV, until it is terminated.

Run it on every host during a job. The counters are cumulative.
"""

import argparse
import contextlib
import time

import psutil


def sample_workers():
    """Return the CPU seconds and the resident MiB of this host's workers and their engines."""
    cpu_seconds = resident_bytes = 0
    for process in psutil.process_iter(["cmdline"]):
        if any(word.startswith("coded_kmeans.worker") for word in process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_seconds += sum(process.cpu_times()[:2])
                resident_bytes += process.memory_info().rss
    return round(cpu_seconds, 2), resident_bytes >> 20


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="The network interface to the other workers.")
    parser.add_argument("--seconds", type=float, default=0.5, help="The interval between samples.")
    arguments = parser.parse_args()
    print("time,sent_bytes,busy_seconds,worker_seconds,worker_mib")
    while True:
        times, sent_bytes = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[arguments.interface].bytes_sent
        busy_seconds = times.user + times.nice + times.system + times.irq + times.softirq
        print(f"{time.time():.2f}", sent_bytes, f"{busy_seconds:.2f}", *sample_workers(), sep=",", flush=True)
        time.sleep(arguments.seconds - time.time() % arguments.seconds)


if __name__ == "__main__":
    main()
