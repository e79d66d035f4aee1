"""Runs in place of a new etcd member until a majority has agreed on a random cluster token, and then executes etcd.

etcd derives its cluster id from the token, and refuses every peer with another id. So a member of an earlier store
cannot disturb a new one. Raft's safety does not depend on the agreement, because a member starts with only one token.
"""

import json
import os
import secrets
import socket
import socketserver
import ssl
import sys
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import msgspec

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.cluster.etcd import REQUEST_TIMEOUT_SECONDS, MemberConfig, build_member_command
from coded_kmeans.cluster.etcd_peers import (
    VOTE_HEADER,
    Vote,
    fetch_peer_states,
    find_bootstrap_token,
    find_majority_cluster_id,
)

POLL_SECONDS = 0.2
PROPOSER_TIMEOUT_SECONDS = 15.0
"""A proposer that has won is unreachable until its etcd has started, so its followers keep their votes this long."""


class TokenElection:
    """Each member votes for the first proposal that can win with its vote, in the order of their sequence numbers.

    A member numbers its proposal after the votes that it finds at its start. One that keeps crashing therefore moves
    behind the others.
    """

    def __init__(self, index: int, quorum: int) -> None:
        self._index, self._quorum = index, quorum
        self._chosen_at = self._answered_at = 0.0
        self._proposal = self._token = ""
        self.vote: Vote | None = None
        """None until the first update."""

    def update_vote(self, votes: Mapping[int, Vote], now: float) -> str | None:
        """`votes` has those of the reachable peers. Return this member's own proposal if a quorum supports it."""
        tokens = {index: vote.token for index, vote in votes.items()}
        if not self._proposal:
            sequence_number = 1 + max((_parse_token(token)[0] for token in tokens.values()), default=0)
            self._proposal = self._token = f"{sequence_number}-{self._index}-{secrets.token_hex(16)}"
        # A follower must read the proposal, and the proposer must read the follower's vote.
        linked_indexes = [index for index, vote in votes.items() if self._index in vote.reachable_indexes]
        is_eligible = 1 + len(linked_indexes) >= self._quorum
        if not self._should_keep_vote(tokens, now):
            proposals = [self._proposal] if is_eligible else []
            for index in linked_indexes:
                if votes[index].is_eligible and _parse_token(tokens[index])[1] == index:
                    proposals.append(tokens[index])
            self._token = min(proposals, key=_parse_token, default=self._proposal)
            self._chosen_at = self._answered_at = now
        elif self._token == tokens.get(_parse_token(self._token)[1]):
            self._answered_at = now
        self.vote = Vote(self._token, frozenset(votes), is_eligible)
        has_quorum = 1 + list(tokens.values()).count(self._proposal) >= self._quorum
        return self._proposal if has_quorum and self._token == self._proposal else None

    def _should_keep_vote(self, tokens: Mapping[int, str], now: float) -> bool:
        if (proposer := _parse_token(self._token)[1]) == self._index:
            return False
        if proposer not in tokens:
            return now <= self._answered_at + PROPOSER_TIMEOUT_SECONDS
        # A proposer that still answers after the timeout has no quorum, and may not reach the others' proposer.
        return tokens[proposer] == self._token and now <= self._chosen_at + PROPOSER_TIMEOUT_SECONDS


def _parse_token(token: str) -> tuple[int, int]:
    """Return the sequence number and the proposer's index."""
    sequence_number, proposer, _ = token.split("-")
    return int(sequence_number), int(proposer)


def _serve_votes(member: MemberConfig, election: TokenElection) -> None:
    """Answer every request on the member's two ports with an error and the vote. The sockets close on `exec`."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=member.ca_certificate)
    context.load_cert_chain(member.certificate, member.private_key)
    context.minimum_version, context.verify_mode = ssl.TLSVersion.TLSv1_3, ssl.CERT_REQUIRED
    body = json.dumps({"message": f"a new store starts once {member.quorum} members reach each other"}).encode()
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
        address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        allow_reuse_address = daemon_threads = True
        request_queue_size = socket.SOMAXCONN

        def finish_request(self, request: Any, client_address: Any) -> None:
            request.settimeout(REQUEST_TIMEOUT_SECONDS)
            with suppress(OSError), context.wrap_socket(request, server_side=True) as connection:
                super().finish_request(connection, client_address)

    for address in (member.peer_url, member.listen_address):
        threading.Thread(target=VoteServer((host, get_port(address)), VoteHandler).serve_forever, daemon=True).start()


def _wait_for_token(member: MemberConfig) -> str:
    election = TokenElection(member.index, member.quorum)
    _serve_votes(member, election)
    while True:
        states = fetch_peer_states(member, [member.index])
        if token := find_bootstrap_token(member, states):
            return token
        if find_majority_cluster_id(member, states):
            sys.exit(f"etcd member {member.index} has run in the other members' store; run `cluster up` to rejoin it")
        votes = {index: state.vote for index, state in states.items() if state.vote}
        if token := election.update_vote(votes, time.monotonic()):
            return token
        time.sleep(POLL_SECONDS)


if __name__ == "__main__":
    config = load_config(Path(sys.argv[1]), MemberConfig)
    command = build_member_command(config, cluster_token=_wait_for_token(config))
    os.execv(command[0], command)
