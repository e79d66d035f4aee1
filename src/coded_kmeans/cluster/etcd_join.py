"""Runs in place of an etcd member until it can join a store empty, and then executes etcd.

If a quorum of the other members serves, the member replaces its id in their store. Otherwise it votes for the token of
a new store. Its data is discarded only once either is possible.
"""

import argparse
import json
import os
import secrets
import socketserver
import ssl
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import msgspec

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.cluster.etcd import REQUEST_TIMEOUT_SECONDS, MemberConfig, build_member_command, post_request
from coded_kmeans.cluster.etcd_election import TokenElection
from coded_kmeans.cluster.etcd_peers import (
    POLL_INTERVAL_SECONDS,
    VOTE_HEADER,
    fetch_peer_states,
    fetch_serving_indexes,
    find_bootstrap_token,
    wait_for_serving_quorum,
)
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.addresses import create_server_socket

MEMBERSHIP_TIMEOUT_SECONDS = 3.0
"""For a running peer to apply a change of the membership."""
CATCH_UP_TIMEOUT_SECONDS = 30.0
"""The same for a peer that has just been added, and may be starting or receiving a snapshot."""


def replace_member(member: MemberConfig, serving_indexes: Sequence[int]) -> list[str]:
    """Give the empty `member` a new id in the store of `serving_indexes`. Return the peer URLs of its members.

    etcd takes its ids from the first of those peers that answers, and two starting members of etcd 3.4 wait for each
    other forever. So wait until every running peer reports the new membership, and each that was added earlier runs.
    One that times out is removed too. It does not serve, and rejoins at the next `cluster up` on its host.
    """
    endpoint = member.endpoints[secrets.choice(serving_indexes)]

    def list_members() -> dict[str, Any]:
        return {
            each["peerURLs"][0]: each for each in post_request(member, endpoint, "cluster/member/list", {})["members"]
        }

    def remove_member(entry: Any) -> None:
        post_request(member, endpoint, "cluster/member/remove", {"ID": entry["ID"]})

    if entry := list_members().get(member.peer_url):
        remove_member(entry)
    response = post_request(member, endpoint, "cluster/member/add", {"peerURLs": [member.peer_url]})
    # An added member has no name until it has caught up.
    starting_ids = {each["ID"] for each in response["members"] if not each.get("name")}
    deadlines: dict[int, float] = {}
    while True:
        states, entries = fetch_peer_states(member, [member.index]), list_members()
        if member.peer_url not in entries:
            raise UnavailableError(f"etcd member {member.index} was removed after its addition")
        member_ids = {int(each["ID"]) for each in entries.values()}
        awaited_entries = {
            index: entry
            for index, state in states.items()
            if (entry := entries.get(f"https://{member.peer_addresses[index]}"))
            and (state.member_ids != member_ids if state.cluster_id else entry["ID"] in starting_ids)
        }
        if not awaited_entries:
            return list(entries)
        deadlines = {index: deadlines[index] for index in deadlines.keys() & awaited_entries.keys()}
        for index, entry in awaited_entries.items():
            timeout_seconds = MEMBERSHIP_TIMEOUT_SECONDS if entry.get("name") else CATCH_UP_TIMEOUT_SECONDS
            if time.monotonic() > deadlines.setdefault(index, time.monotonic() + timeout_seconds):
                if index in serving_indexes:
                    raise UnavailableError(f"etcd member {index} served, but has not applied the new membership")
                remove_member(entry)
        time.sleep(POLL_INTERVAL_SECONDS)


def _serve_votes(member: MemberConfig, election: TokenElection) -> None:
    """Answer every request on the member's two ports with an error and the vote. The sockets close on `exec`."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=member.ca_certificate)
    context.load_cert_chain(member.certificate, member.private_key)
    context.minimum_version, context.verify_mode = ssl.TLSVersion.TLSv1_3, ssl.CERT_REQUIRED
    message = f"the member waits until {member.quorum} others serve, or {member.quorum} waiting ones reach each other"
    body = json.dumps({"message": message}).encode()
    host = get_host(member.listen_address)

    class VoteHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response_only(HTTPStatus.SERVICE_UNAVAILABLE)
            self.send_header(VOTE_HEADER, msgspec.json.encode(election.vote).decode())
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self) -> None:
            self.do_GET()

    class VoteServer(socketserver.ThreadingTCPServer):
        daemon_threads = True

        def __init__(self, port: int) -> None:
            socketserver.BaseServer.__init__(self, (host, port), VoteHandler)
            self.socket = create_server_socket(host, port)

        def finish_request(self, request: Any, client_address: Any) -> None:
            request.settimeout(REQUEST_TIMEOUT_SECONDS)
            with suppress(OSError), context.wrap_socket(request, server_side=True) as connection:
                super().finish_request(connection, client_address)

    for address in (member.peer_url, member.listen_address):
        threading.Thread(target=VoteServer(get_port(address)).serve_forever, daemon=True).start()


def _wait_for_command(member: MemberConfig, has_abandoned_store: bool, should_archive: bool) -> list[str]:
    election = TokenElection(member.index, member.quorum, has_abandoned_store)
    _serve_votes(member, election)
    while True:
        states = fetch_peer_states(member, [member.index])
        votes = {index: state.vote for index, state in states.items() if state.vote}
        elected_token = election.update_vote(votes, time.monotonic())
        if serving_indexes := fetch_serving_indexes(member, states):
            member.discard_data(should_archive)
            try:
                return build_member_command(member, replace_member(member, serving_indexes))
            except UnavailableError as error:
                print(f"etcd member {member.index} retries its rejoin: {error}", file=sys.stderr, flush=True)
        elif member.has_data() and not has_abandoned_store:
            if not wait_for_serving_quorum(member):  # The quorum has stopped since the launcher's probe.
                return build_member_command(member)
        elif token := find_bootstrap_token(member, states) or elected_token:
            member.discard_data(should_archive)
            return build_member_command(member, cluster_token=token)
        time.sleep(POLL_INTERVAL_SECONDS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--abandon", action="store_true", help="The member's store has failed.")
    parser.add_argument("--archive", action="store_true", help="Keep the member's discarded files.")
    arguments = parser.parse_args()
    command = _wait_for_command(load_config(arguments.config, MemberConfig), arguments.abandon, arguments.archive)
    os.execv(command[0], command)
