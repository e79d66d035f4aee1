"""The network interface that the roles use. `tls.py` implements it on sockets."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol, TypeAlias

from coded_kmeans.net.addresses import Routes
from coded_kmeans.net.identity import Identity as Identity
from coded_kmeans.net.identity import Role as Role
from coded_kmeans.net.peer_certificates import PeerCertificates

Buffer: TypeAlias = bytes | bytearray | memoryview
"""Contiguous bytes. A memoryview is one-dimensional with format "B"."""

MAXIMUM_HEADER_BYTES = 16 * 2**20
MAXIMUM_PAYLOAD_BYTES = 256 * 2**20
MAXIMUM_LANE = 16
"""Two workers have separate connections for each lane in use, so that separate processes can serve them."""
MAXIMUM_CONNECTION_BYTES = 2**38
"""A connection closes before it sends more than this under one key: RFC 8446 (5.5) allows 2**38.5 for AES-GCM."""


class TransferCounts(NamedTuple):
    received_bytes: int = 0
    sent_bytes: int = 0
    """Those that the peer's host has acknowledged."""
    is_sending: bool = False
    """Whether further bytes are queued or unacknowledged."""


class DeliveryState(NamedTuple):
    delivered_bytes: int = 0
    """Those that the peer's host has acknowledged."""
    backlog_bytes: int = 0
    """Those that are queued or unacknowledged."""
    is_silent: bool = False
    """The peer's host has ignored retransmissions or keepalive probes for about 10 s. A paused process is not."""


class Connection(Protocol):
    """An authenticated stream of frames, ordered within each priority. A frame is a header and a payload."""

    @property
    def peer(self) -> Identity: ...

    @property
    def is_closed(self) -> bool: ...

    @property
    def queued_bytes(self) -> int:
        """Bytes accepted by `send` that the operating system has not taken yet."""

    @property
    def transfer_counts(self) -> TransferCounts:
        """Partial frames count. All are 0 once the connection is closed."""

    def read_delivery_state(self) -> DeliveryState:
        """The connection must be open."""

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        """Begin delivery. `on_frame` owns its payload; an exception from it closes the connection.

        `on_close` is called exactly once, whichever side closed, and never from inside `send`.
        """

    def send(self, header: bytes, payload: Buffer = b"", key: bytes | None = None, priority: int = 0) -> None:
        """Send or queue a frame without blocking. Copies `payload`; does nothing once closed.

        The frame overtakes the queued frames whose `priority` is a larger number.
        """

    def discard(self, key_prefix: bytes) -> int:
        """Drop the queued frames whose key starts with the non-empty `key_prefix`, and return their size."""

    def close(self) -> None:
        """Close at once, dropping queued frames."""


class LaneSocket(Protocol):
    """An accepted socket whose peer has asked for a lane. It has had no handshake, so another process can take it."""

    def close(self) -> None: ...


LaneHandler: TypeAlias = Callable[[int, LaneSocket], None]


class Listener(Protocol):
    def close(self) -> None: ...


class Network(Protocol):
    """One process's access to the network, under its own certificate. Addresses are `host:port`."""

    routes: Routes
    """A new configuration replaces them. They apply to later connections."""

    @property
    def peer_certificates(self) -> PeerCertificates: ...

    async def listen(
        self, address: str, on_connection: Callable[[Connection], None], on_lane_socket: LaneHandler | None = None
    ) -> Listener:
        """Accept peers of this cluster. `on_connection` must call `start` or `close`.

        The peers that ask for a lane other than 0 go to `on_lane_socket`, which owns the socket.
        """

    async def accept(self, lane_socket: LaneSocket) -> Connection:
        """Run the server's handshake. On failure, close `lane_socket` and raise CodedKMeansError."""

    async def connect(self, address: str, expected_peer: Identity, lane: int = 0) -> Connection:
        """Raise UnavailableError if nobody answers.

        Raise PermissionDeniedError if the certificate is revoked or is not that of `expected_peer`.
        """

    def send_hop(
        self, header: bytes, messages: Sequence[tuple[Connection, Buffer]], key: bytes | None, priority: int
    ) -> None:
        """Do `Connection.send` for each started connection and payload, at a lower cost per frame."""
