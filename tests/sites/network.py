"""A wide-area network of anonymous network namespaces (journal/sites.md).

    host -- bridge -- site router -- uplink -- core -- delay line of the sending site -- uplink -- site router -- ...

Every device is created inside these namespaces, so no packet can leave them. They end with their last process.
Host H of site S has the addresses 10.99.S.H and fd77:S::H. Its name hH.sS.test has only the second.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

QUEUE_MILLISECONDS = 100
"""An uplink drops the packets that would wait longer."""
BURST_BYTES = 80 * 2**10
"""Above the size of an offloaded packet, which the token bucket would otherwise divide."""
_KERNEL_SETTINGS = (
    "net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0 "
    "net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 net.ipv4.tcp_slow_start_after_idle=0"
)
_HOLD_COMMAND = ("sh", "-c", "echo; exec cat")
_FIRST_DELAY_TABLE = 1000


@dataclass(frozen=True)
class SiteSpec:
    host_count: int = 1
    round_trip_milliseconds: float = 0
    """That between two sites is the mean of their values."""
    uplink_megabits_per_second: float | None = None
    """In each direction, for all hosts together."""
    nat: Literal["static", "source"] | None = None
    """static: a host has only 192.168.S.H, and its site cannot reach its public address. source: outgoing connections
    have the router's address. Both apply to IPv4."""


def find_missing_requirement():
    """Return why this machine cannot run a SiteNetwork, or None."""
    if missing := [name for name in ("ip", "tc", "nft", "nsenter", "unshare", "sysctl") if not shutil.which(name)]:
        return f"the site network needs the programs {missing}"
    script = (
        "ip link add name first type veth peer name second; ip link add name lan type bridge; ip link set lo up;"
        "ip tuntap add name delay mode tun; tc qdisc add dev first root tbf rate 1mbit burst 9999 latency 1ms;"
        "ip address add fd77::1/64 dev lo; nft 'table ip site { chain sent { type nat hook postrouting priority 0;"
        " masquerade; }; }'"
    )
    result = subprocess.run(["unshare", "--net", "--mount", "sh", "-ec", script], capture_output=True, text=True)
    return f"the site network needs root and kernel support: {result.stderr.strip()}" if result.returncode else None


def format_public_address(site_index, host_number=1):
    return f"10.99.{site_index}.{host_number}"


def format_private_address(site_index, host_number=1):
    return f"192.168.{site_index}.{host_number}"


def format_ipv6_address(site_index, host_number=1):
    return f"fd77:{site_index}::{host_number}"


def format_ipv6_name(site_index, host_number=1):
    return f"h{host_number}.s{site_index}.test"


class SiteNetwork(contextlib.ExitStack):
    """`sites` maps indexes from 1 to 250 to SiteSpec. Hosts are numbered from 1. Commands run in `directory`."""

    def __init__(self, directory, sites):
        super().__init__()
        self.directory, self.sites = directory, sites
        self._router_pids, self._host_pids = {}, {}

    def __enter__(self):
        try:
            self._core_pid = self._start_process(["unshare", "--net", "--mount", *_HOLD_COMMAND])
            self._run_script(self._core_pid, f"sysctl -q {_KERNEL_SETTINGS}")
            for site_index, site in self.sites.items():
                self._add_site(site_index, site)
            lines = [f"{format_ipv6_address(*host)} {format_ipv6_name(*host)}\n" for host in self._host_pids]
            (self.directory / "hosts").write_text("".join(["127.0.0.1 localhost\n", *lines]))
            self._run_script(self._core_pid, 'mount --no-mtab --no-canonicalize --bind "$PWD/hosts" /etc/hosts')
        except BaseException:
            self.close()
            raise
        return self

    def build_command(self, site_index, host_number, *arguments):
        """Return the command line that runs `arguments` on a host."""
        return self._build_command(self._host_pids[site_index, host_number], *arguments)

    def run_command(self, site_index, host_number, *arguments, timeout_seconds=600):
        command = self.build_command(site_index, host_number, *arguments)
        return subprocess.run(command, env=_get_environment(), capture_output=True, text=True, timeout=timeout_seconds)

    def start_command(self, site_index, host_number, *arguments, **options):
        command = self.build_command(site_index, host_number, *arguments)
        return subprocess.Popen(command, env=_get_environment(), text=True, **options)

    def set_uplink(self, site_index, megabits_per_second):
        bucket = _format_token_bucket(megabits_per_second)
        self._run_script(self._router_pids[site_index], f"tc qdisc replace dev uplink {bucket}")
        self._run_script(self._core_pid, f"tc qdisc replace dev site{site_index} {bucket}")

    def cap_hosts(self, site_index, megabits_per_second):
        """Limit what each host of the site sends, and what it receives."""
        bucket = _format_token_bucket(megabits_per_second)
        for number in range(1, self.sites[site_index].host_count + 1):
            self._run_script(self._host_pids[site_index, number], f"tc qdisc replace dev eth0 {bucket}")
            self._run_script(self._router_pids[site_index], f"tc qdisc replace dev host{number} {bucket}")

    def read_host_bytes(self, site_index):
        """Return what all hosts of the site have sent, with one set of headers for each offloaded packet."""
        rows = map(str.split, Path(f"/proc/{self._router_pids[site_index]}/net/dev").read_text().splitlines())
        return sum(int(row[1]) for row in rows if row[0].startswith("host"))

    def read_sent_bytes(self, site_index):
        """Return what has left the site, with one set of headers for each offloaded packet."""
        lines = Path(f"/proc/{self._core_pid}/net/dev").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.split()[0] == f"site{site_index}:")

    def read_wire_bytes(self, site_index):
        """As `read_sent_bytes`, with the headers of every segment, as the uplink's limit counts them."""
        command = self._build_command(self._router_pids[site_index], "tc", "-s", "-j", "qdisc", "show", "dev", "uplink")
        return json.loads(subprocess.check_output(command))[0]["bytes"]

    def partition_sites(self, first_indexes, second_indexes):
        """Silently drop the packets between the two lists of sites, until `heal_network`."""
        for first_index in first_indexes:
            for second_index in second_indexes:
                for source, destination in ((first_index, second_index), (second_index, first_index)):
                    self._drop_packets(f"iifname delay{source} oifname site{destination}")

    def isolate_site(self, site_index):
        self._drop_packets(f"iifname delay{site_index}")
        self._drop_packets(f"oifname site{site_index}")

    def drop_large_packets(self, site_index, maximum_bytes):
        """Emulate a path MTU black hole in front of the site."""
        self._drop_packets(f"oifname site{site_index} meta length gt {maximum_bytes}")

    def heal_network(self):
        self._run_script(self._core_pid, "nft 'add table inet faults; delete table inet faults'")

    def _drop_packets(self, condition):
        chain = f"chain forwarded {{ type filter hook forward priority 0; {condition} drop; }}"
        self._run_script(self._core_pid, f"nft 'table inet faults {{ {chain}; }}'")

    def _add_site(self, site_index, site):
        router_pid = self._router_pids[site_index] = self._create_namespace()
        device, delay_device, table = f"site{site_index}", f"delay{site_index}", _FIRST_DELAY_TABLE + site_index
        delay_line = sys.executable, "-IS", Path(__file__).with_name("delay_line.py")
        delay_seconds = site.round_trip_milliseconds / 2000
        self._start_process(self._build_command(self._core_pid, *delay_line, delay_device, delay_seconds))
        self._run_script(
            self._core_pid,
            f"ip link add name {device} type veth peer name uplink netns {router_pid}",
            f"ip link set {device} up; ip link set {delay_device} txqueuelen 10000 up",
            f"ip address add 10.98.{site_index}.1/24 dev {device}; ip address add fd78:{site_index}::1/64 dev {device}",
            f"ip route add 10.99.{site_index}.0/24 via 10.98.{site_index}.2",
            f"ip route add fd77:{site_index}::/64 via fd78:{site_index}::2",
            *(
                f"ip {family} rule add iif {device} table {table}; "
                f"ip {family} route add default dev {delay_device} table {table}"
                for family in ("-4", "-6")
            ),
        )
        format_local_address = format_private_address if site.nat == "static" else format_public_address
        gateway, ipv6_gateway = format_local_address(site_index, 254), format_ipv6_address(site_index, 254)
        self._run_script(
            router_pid,
            "ip link add name lan type bridge; ip link set lan up; ip link set uplink up",
            f"ip address add {gateway}/24 dev lan; ip address add {ipv6_gateway}/64 dev lan",
            f"ip address add 10.98.{site_index}.2/24 dev uplink; ip address add fd78:{site_index}::2/64 dev uplink",
            f"ip route add default via 10.98.{site_index}.1; ip route add default via fd78:{site_index}::1",
            *([f"nft 'table ip nat {{ {_format_nat_chains(site_index, site)} }}'"] if site.nat else []),
        )
        if site.uplink_megabits_per_second:
            self.set_uplink(site_index, site.uplink_megabits_per_second)
        for host_number in range(1, site.host_count + 1):
            host_pid = self._host_pids[site_index, host_number] = self._create_namespace()
            self._run_script(
                router_pid,
                f"ip link add name host{host_number} type veth peer name eth0 netns {host_pid}",
                f"ip link set host{host_number} master lan up",
            )
            self._run_script(
                host_pid,
                f"ip link set eth0 up; ip address add {format_local_address(site_index, host_number)}/24 dev eth0",
                f"ip address add {format_ipv6_address(site_index, host_number)}/64 dev eth0",
                f"ip route add default via {gateway} congctl cubic",
                f"ip route add default via {ipv6_gateway} congctl cubic",
            )

    def _create_namespace(self):
        pid = self._start_process(["unshare", "--net", *_HOLD_COMMAND])
        self._run_script(pid, f"sysctl -q {_KERNEL_SETTINGS}; ip link set lo up")
        return pid

    def _start_process(self, command):
        """Wait for the process's first line. It exits when its standard input closes, also if this process dies."""
        process = self.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not process.stdout.readline():
            raise RuntimeError(f"{command} exited with status {process.wait()}")
        return process.pid

    def _build_command(self, pid, *arguments):
        namespaces = f"--net=/proc/{pid}/ns/net", f"--mount=/proc/{self._core_pid}/ns/mnt"
        return ["nsenter", *namespaces, "env", f"--chdir={self.directory}", *map(str, arguments)]

    def _run_script(self, pid, *lines):
        subprocess.run(self._build_command(pid, "sh", "-ec", "\n".join(lines)), check=True)


def _format_token_bucket(megabits_per_second):
    return f"root tbf rate {megabits_per_second}mbit burst {BURST_BYTES} latency {QUEUE_MILLISECONDS}ms"


def _get_environment():
    return {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}


def _format_nat_chains(site_index, site):
    if site.nat == "source":
        return "chain sent { type nat hook postrouting priority 100; oifname uplink masquerade; };"
    pairs = [
        (format_public_address(site_index, host_number), format_private_address(site_index, host_number))
        for host_number in range(1, site.host_count + 1)
    ]
    received_rules = "".join(f"iifname uplink ip daddr {public} dnat to {private}; " for public, private in pairs)
    sent_rules = "".join(f"oifname uplink ip saddr {private} snat to {public}; " for public, private in pairs)
    return (
        f"chain received {{ type nat hook prerouting priority -100; {received_rules} }}; "
        f"chain sent {{ type nat hook postrouting priority 100; {sent_rules} }}; "
        f"chain hairpin {{ type filter hook forward priority 0; ip daddr 10.99.{site_index}.0/24 drop; }};"
    )
