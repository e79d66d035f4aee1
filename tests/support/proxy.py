"""A TCP proxy on loopback that records every byte."""

import asyncio
import contextlib
import threading

from coded_kmeans.cluster.addresses import get_host


@contextlib.contextmanager
def start_recording_proxy(target_addresses):
    """Yield the proxy's address for each target, and a list that gains one bytearray per direction of a connection."""
    streams, listeners = [], []

    async def forward_bytes(reader, writer):
        streams.append(stream := bytearray())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                stream += data
                writer.write(data)
                await writer.drain()

    async def listen(address):
        async def connect_target(client_reader, client_writer):
            with contextlib.closing(client_writer), contextlib.suppress(OSError, asyncio.CancelledError):
                reader, writer = await asyncio.open_connection(get_host(address), int(address.rpartition(":")[2]))
                await asyncio.gather(forward_bytes(client_reader, writer), forward_bytes(reader, client_writer))

        listeners.append(await asyncio.start_server(connect_target, get_host(address), 0))
        return "{}:{}".format(*listeners[-1].sockets[0].getsockname())

    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        proxy_addresses = tuple(runner.run(listen(address)) for address in target_addresses)
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield proxy_addresses, streams
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            for listener in listeners:
                listener.close()
