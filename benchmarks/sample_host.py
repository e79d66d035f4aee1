"""Prints this host's traffic, CPU time, disk time and memory as CSV, until it is terminated.

Run it on every host during a job. The counters are cumulative, except those in MiB and `is_paused`.
"""

import argparse
import contextlib
import time
from pathlib import Path

import psutil

COLUMNS = (
    "time,sent_bytes,received_bytes,retransmitted_segments,busy_seconds,steal_seconds,disk_seconds,available_mib,"
    "worker_seconds,loop_seconds,worker_mib,is_paused"
)


def sample_workers():
    """Return the CPU seconds of this host's workers and engines, those of their event loops, their MiB, and a pause."""
    cpu_seconds = loop_seconds = resident_bytes = is_paused = 0
    for process in psutil.process_iter(["cmdline"]):
        if any(word.startswith("coded_kmeans.worker") for word in process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.NoSuchProcess), process.oneshot():
                cpu_seconds += sum(process.cpu_times()[:2])
                loop_seconds += sum(sum(each[1:]) for each in process.threads() if each.id == process.pid)
                resident_bytes += process.memory_info().rss
                is_paused |= process.status() == psutil.STATUS_STOPPED
    return round(cpu_seconds, 2), round(loop_seconds, 2), resident_bytes >> 20, is_paused


def count_retransmitted_segments():
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return values[names.index("RetransSegs")]


def sample_host(interface):
    times, traffic = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    busy_seconds = times.user + times.nice + times.system + times.irq + times.softirq
    disk_seconds = max((each.busy_time for each in psutil.disk_io_counters(perdisk=True).values()), default=0) / 1e3
    seconds = (round(each, 2) for each in (busy_seconds, times.steal, disk_seconds))
    available_mib = psutil.virtual_memory().available >> 20
    return traffic.bytes_sent, traffic.bytes_recv, count_retransmitted_segments(), *seconds, available_mib


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="The network interface to the other workers.")
    parser.add_argument("--seconds", type=float, default=0.5, help="The interval between samples.")
    arguments = parser.parse_args()
    print(COLUMNS)
    while True:
        print(f"{time.time():.2f}", *sample_host(arguments.interface), *sample_workers(), sep=",", flush=True)
        time.sleep(arguments.seconds - time.time() % arguments.seconds)


if __name__ == "__main__":
    main()
