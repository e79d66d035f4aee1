"""The agreement of a majority of the etcd members on the random cluster token of a new store, without I/O.

etcd derives its cluster id from the token, and refuses every peer with another id. So a member of an earlier store
cannot disturb a new one. Raft's safety does not depend on the agreement, because a member starts with only one token.
"""

import secrets
from collections.abc import Mapping

import msgspec

PROPOSER_TIMEOUT_SECONDS = 15.0
"""A proposer that has won is unreachable until its etcd has started, so its followers keep their votes this long."""


class Vote(msgspec.Struct, frozen=True):
    token: str
    """The cluster token that the member supports."""
    reachable_indexes: frozenset[int]
    """The peers whose votes it has read."""
    is_eligible: bool
    """Whether it and the peers that are linked to it in both directions are a quorum."""
    has_abandoned_store: bool
    """Whether it has left a failed store. Otherwise it has no data, which says nothing about the store."""


class TokenElection:
    """Each member votes for the first proposal that can win with its vote, in the order of their sequence numbers.

    A member numbers its proposal after the votes that it finds at its start. One that keeps crashing therefore moves
    behind the others.
    """

    def __init__(self, index: int, quorum: int, has_abandoned_store: bool = False) -> None:
        self._index, self._quorum, self._has_abandoned_store = index, quorum, has_abandoned_store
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
        self.vote = Vote(self._token, frozenset(votes), is_eligible, self._has_abandoned_store)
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
