"""Delayed duplicates of the requests that coordinators and workers receive, for simulated and real processes."""

import asyncio
from unittest import mock

from coded_kmeans.net.rpc import ENVELOPE, _RpcServer

UNUSED_REQUEST_ID = 2**63
"""A client ignores the response to this id."""


def draw_duplicate_delay(random):
    return random.uniform(0, random.choice([0.1, 2, 20]))


def create_duplicating_handler(draw_delays, on_duplicate):
    """Return a `_RpcServer.handle_request` that also handles each request after each delay of `draw_delays()`."""
    handle_request = _RpcServer.handle_request

    def handle_duplicate(server, header, payload):
        on_duplicate()
        handle_request(server, ENVELOPE.pack(UNUSED_REQUEST_ID, False) + header[ENVELOPE.size :], payload)

    def handle_and_duplicate(server, header, payload):
        for delay_seconds in draw_delays():
            asyncio.get_running_loop().call_later(delay_seconds, handle_duplicate, server, header, bytearray(payload))
        handle_request(server, header, payload)

    return handle_and_duplicate


def patch_request_duplication(draw_delays, on_duplicate):
    """It affects the connections that are accepted while it is active."""
    return mock.patch.object(_RpcServer, "handle_request", create_duplicating_handler(draw_delays, on_duplicate))
