"""A listener whose connections end with the service."""

import contextlib
import weakref
from collections.abc import AsyncIterator, Callable

from coded_kmeans.net.interface import Connection, LaneHandler, Network


@contextlib.asynccontextmanager
async def accept_connections(
    network: Network,
    address: str,
    on_connection: Callable[[Connection], None],
    on_lane_socket: LaneHandler | None = None,
) -> AsyncIterator[None]:
    """Listen on `address`, and close the accepted connections on exit, so that clients retry their requests.

    The event loop outlives the thread pool and the metadata store. A request that it served then would fail.
    """
    connections: weakref.WeakKeyDictionary[Connection, None] = weakref.WeakKeyDictionary()

    def accept_connection(connection: Connection) -> None:
        connections[connection] = None
        on_connection(connection)

    listener = await network.listen(address, accept_connection, on_lane_socket)
    try:
        yield
    finally:
        listener.close()
        for connection in list(connections):
            connection.close()
