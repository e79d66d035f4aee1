"""Usage: delay_line.py DEVICE SECONDS. Creates a TUN device that returns each packet to the kernel after SECONDS.

It replaces netem, which many kernels of virtual machines lack. It prints a line once the device exists, and exits at
the end of its standard input.
"""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

# From <linux/if_tun.h>. With the offloads, one read returns up to 64 KiB of a TCP stream.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4, TUN_F_TSO6 = 0x1, 0x2, 0x4
MAXIMUM_PACKET_BYTES = 2**17
READS_PER_POLL = 64


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6)
    return descriptor


def delay_packets(descriptor, delay_seconds):
    packets = deque()
    while True:
        timeout_seconds = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if sys.stdin in select.select([descriptor, sys.stdin], [], [], timeout_seconds)[0]:
            return
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            for _ in range(READS_PER_POLL):
                packets.append((now + delay_seconds, os.read(descriptor, MAXIMUM_PACKET_BYTES)))
        while packets and packets[0][0] <= now:
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    device_descriptor = open_device(sys.argv[1])
    print(flush=True)
    delay_packets(device_descriptor, float(sys.argv[2]))
