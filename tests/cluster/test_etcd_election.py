"""The agreement on the token of a new etcd store, and the decision to abandon a store."""

import itertools
from random import Random
from types import SimpleNamespace

import pytest

from coded_kmeans.cluster.etcd_election import PROPOSER_TIMEOUT_SECONDS, TokenElection, Vote
from coded_kmeans.cluster.etcd_peers import PeerState, is_store_failed

STATES = {
    "absent": PeerState(),
    "own": PeerState(cluster_id="1"),
    "other": PeerState(cluster_id="2"),
    "empty": PeerState(vote=Vote("", frozenset(), False, has_abandoned_store=False)),
    "abandoned": PeerState(vote=Vote("", frozenset(), False, has_abandoned_store=True)),
}


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("own absent absent", False),
        ("own empty absent", False),
        ("own other absent", False),
        ("absent absent absent", False),
        ("absent empty absent", False),
        ("own own other other absent", False),
        ("own own empty empty absent", False),
        ("own own absent", True),
        ("own abandoned absent", True),
        ("own other empty", True),
        ("own empty empty", True),
        ("absent other absent", True),
        ("own own abandoned absent absent", True),
        ("own other other empty absent", True),
    ],
)
def test_store_has_failed_only_if_absent_members_do_not_explain_it(names, expected):
    """The first name is the state of the deciding member, which is absent if it has exited."""
    states = {index: STATES[name] for index, name in enumerate(names.split())}
    member = SimpleNamespace(index=0, peer_indexes=range(1, len(states)), quorum=len(states) // 2 + 1)
    assert is_store_failed(member, states) == expected


def poll_peers(elections, index, peer_indexes, now):
    votes = {each: elections[each].vote for each in peer_indexes if each != index and elections[each].vote}
    return elections[index].update_vote(votes, now)


def test_follower_keeps_its_vote_while_the_proposer_may_be_starting():
    elections = late, proposer, follower = [TokenElection(index, quorum=2) for index in range(3)]
    assert [poll_peers(elections, index, [], 0) for index in range(3)] == [None] * 3
    assert [poll_peers(elections, index, [1, 2], 0) for index in (2, 1)] == [None] * 2
    assert follower.update_vote({1: proposer.vote}, 0) is None
    assert proposer.update_vote({2: follower.vote}, 0) == proposer.vote.token
    assert [poll_peers(elections, index, [0, 2], 0) for index in (2, 0)] == [None] * 2
    for now, expected_token in ((PROPOSER_TIMEOUT_SECONDS, None), (PROPOSER_TIMEOUT_SECONDS + 1, late.vote.token)):
        assert follower.update_vote({0: late.vote}, now) is None
        assert late.update_vote({2: follower.vote}, now) == expected_token


@pytest.mark.parametrize("last_start_time", [0, 10, 25])
def test_majority_elects_a_token_while_the_first_proposer_keeps_crashing(last_start_time):
    elections, winners = {index: TokenElection(index, quorum=2) for index in range(3)}, set()
    for now in range(last_start_time + 40):
        indexes = [index for index, is_up in enumerate((now % 4 < 2, True, now >= last_start_time)) if is_up]
        for index in indexes:
            if poll_peers(elections, index, indexes, now):
                winners.add(index)
                elections[index] = TokenElection(index, quorum=2)
    assert winners >= {0, 1}


def test_tie_between_two_proposers_without_a_link_ends():
    elections, tokens = {index: TokenElection(index, quorum=3) for index in range(4)}, set()
    for index, peer_indexes in ((0, []), (1, []), (2, [1]), (3, [1]), (1, [2, 3]), (3, [1])):
        poll_peers(elections, index, peer_indexes, 0)
    assert elections[3].vote.token == elections[1].vote.token
    for index, peer_indexes in ((2, [0]), (3, [0, 1]), (0, [2, 3]), (2, [0, 1])):
        poll_peers(elections, index, peer_indexes, 0)
    assert [elections[index].vote.token for index in (2, 3)] == [elections[index].vote.token for index in (0, 1)]
    for now, index in itertools.product(range(int(PROPOSER_TIMEOUT_SECONDS) + 3), elections):
        tokens.add(poll_peers(elections, index, [each for each in elections if {each, index} != {0, 1}], now))
    assert tokens == {None, elections[0].vote.token}


@pytest.mark.parametrize("member_count, quorum", [(3, 2), (4, 3), (5, 3)])
def test_majority_elects_a_token_whichever_other_links_are_blocked(member_count, quorum):
    """A link has a direction. The case of 4 members is that of 5 with one host down."""
    for seed in range(300):
        random, elections = Random(seed), {index: TokenElection(index, quorum) for index in range(member_count)}
        links = {link for link in itertools.permutations(elections, 2) if random.random() < 0.5}
        links.update(itertools.permutations(random.sample(range(member_count), quorum), 2))
        assert any(
            poll_peers(elections, index, [each for each in elections if (index, each) in links], now)
            for now, index in itertools.product(range(2 * int(PROPOSER_TIMEOUT_SECONDS)), elections)
        ), f"no token with the links {sorted(links)}"


def measure_election_seconds(seed, restart_delays):
    """Members 0 and 1 of five exit whenever they win, and are restarted after a delay."""
    random, elections = Random(seed), {index: TokenElection(index, quorum=3) for index in range(5)}
    start_times, now = [random.uniform(0, 20) for _ in elections], 0.0
    while (now := now + random.uniform(0, 0.4)) < 1000:
        running = [index for index in elections if start_times[index] <= now]
        if (index := random.randrange(5)) in running and poll_peers(elections, index, running, now):
            if index > 1:
                break
            elections[index], start_times[index] = TokenElection(index, quorum=3), now + random.uniform(*restart_delays)
    return now


@pytest.mark.parametrize("restart_delays", [(1, 10), (10, 40)])
def test_three_members_elect_a_token_within_two_minutes_while_two_keep_crashing(restart_delays):
    assert max(measure_election_seconds(seed, restart_delays) for seed in range(200)) < 120
