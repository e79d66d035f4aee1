import hmac
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coded_kmeans.api.control import Plan
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.session import DIGEST_BYTES, Step
from coded_kmeans.worker.pair_keys import KEYS_PER_PEER
from coded_kmeans.worker.router import FrameRouter

GROUP_SIZE = 3
POSITIONS = range(GROUP_SIZE)
PLAN = Plan(
    attempt_id=bytes(16),
    job_id="",
    pass_index=0,
    group_index=0,
    fence=1,
    surplus_count=0,
    workers=(7, 5, 6),
    incarnations=(b"a" * 8, b"b" * 8, b"c" * 8),
    task=RepairTask(False, {}, (), 0),
)


def format_tag(step_index=0, hop=0):
    return Step(step_index, bytes(DIGEST_BYTES) + step_index.to_bytes(4), "").get_tag(hop)


def change_incarnation(plan, position, number):
    incarnations = list(plan.incarnations)
    incarnations[position] = number.to_bytes(8)
    return replace(plan, incarnations=tuple(incarnations))


class Workers:
    """The routers of the worker processes, by worker index."""

    def __init__(self):
        self.routers = {index: FrameRouter(0) for index in range(12)}

    def list_key_frames(self, plan, position):
        frames = []
        mesh = SimpleNamespace(send=lambda receiver, header, payload, _: frames.append((receiver, header, payload)))
        self.routers[plan.workers[position]].keys.send_keys(mesh, plan, position, GROUP_SIZE)
        return frames

    def exchange_keys(self, plan):
        for position in POSITIONS:
            for receiver, header, payload in self.list_key_frames(plan, position):
                self.routers[receiver].route_frame(plan.workers[position], header, payload)

    def create_seed(self, plan, dealer, receiver, tag=b"tag"):
        return self.routers[plan.workers[dealer]].keys.create_seed(plan, dealer, receiver, tag)

    def derive_seed(self, plan, dealer, receiver, tag=b"tag"):
        return self.routers[plan.workers[receiver]].keys.derive_seed(plan, dealer, receiver, tag)


@pytest.fixture
def workers():
    return Workers()


def test_seeds_agree_and_differ_by_dealer_receiver_direction_attempt_step_hop_and_incarnation(workers):
    seeds = []
    for attempt_index, first_number, second_number in itertools.product(range(2), repeat=3):
        plan = change_incarnation(change_incarnation(PLAN, 0, first_number), 1, 2 + second_number)
        plan = replace(plan, attempt_id=attempt_index.to_bytes(16))
        workers.exchange_keys(plan)
        pairs = [(0, 1), (1, 0)] if first_number or second_number else itertools.product(POSITIONS, repeat=2)
        for pair, step_index, hop in itertools.product(pairs, range(2), range(2)):
            seeds.append(workers.create_seed(plan, *pair, format_tag(step_index, hop)))
            assert workers.derive_seed(plan, *pair, format_tag(step_index, hop)) == seeds[-1]
    assert len(set(seeds)) == len(seeds)
    assert {len(seed) for seed in seeds} == {SEED_BYTES}


def test_receivers_with_equal_incarnations_get_different_seeds(workers):
    plan = replace(PLAN, incarnations=(bytes(8),) * GROUP_SIZE)
    assert workers.create_seed(plan, 0, 1) != workers.create_seed(plan, 0, 2)


@pytest.mark.parametrize("position", [0, 1], ids=["dealer", "receiver"])
@pytest.mark.parametrize("is_restarted", [False, True], ids=["reconnected", "restarted"])
def test_key_of_an_earlier_incarnation_gives_no_seed(workers, position, is_restarted):
    _, *old_frame = workers.list_key_frames(PLAN, 0)[1]
    workers.exchange_keys(PLAN)
    if is_restarted:
        workers.routers[PLAN.workers[position]] = FrameRouter(0)
    plan, receiver = change_incarnation(PLAN, position, 1), workers.routers[PLAN.workers[1]]
    receiver.route_frame(PLAN.workers[0], *old_frame)
    assert workers.derive_seed(plan, 0, 1) is None
    workers.exchange_keys(plan)
    receiver.route_frame(PLAN.workers[0], *old_frame)
    assert workers.derive_seed(plan, 0, 1) == workers.create_seed(plan, 0, 1)


def test_next_attempt_replaces_a_lost_key(workers):
    workers.list_key_frames(PLAN, 0)
    plan = replace(PLAN, attempt_id=b"1" * 16)
    workers.exchange_keys(plan)
    assert workers.derive_seed(plan, 0, 1) == workers.create_seed(plan, 0, 1)


def test_keys_of_one_worker_give_no_key_or_seed_of_another(workers):
    """Worker 2 applies both derivations to each key and seed that it holds."""
    frames = [(dealer, *frame) for dealer in POSITIONS for frame in workers.list_key_frames(PLAN, dealer)]
    known, unknown = set(), set()
    for dealer, worker, _, key in frames:
        receiver = PLAN.workers.index(worker)
        (known if 2 in (dealer, receiver) else unknown).update([key, workers.create_seed(PLAN, dealer, receiver)])
    inputs = [PLAN.attempt_id + b"tag", *(worker.to_bytes(4) + header for _, worker, header, _ in frames)]
    own_keys = workers.routers[PLAN.workers[2]].keys
    derived = {hmac.digest(key, message, "sha256") for key in known for message in inputs}
    derived |= {own_keys.create_seed(PLAN, *pair, b"tag") for pair in itertools.product(POSITIONS, repeat=2)}
    assert workers.create_seed(PLAN, 0, 2) in derived
    assert len(unknown) == 8
    assert unknown.isdisjoint(known | derived)


def test_keys_go_only_to_members_of_the_dealing_group(workers):
    plan = replace(PLAN, workers=(7, 5, 6, 0, 1, 2), incarnations=(b"a" * 8, b"", *[b"c" * 8] * 4))
    assert [frame[0] for frame in workers.list_key_frames(plan, 0)] == [7, 6]
    assert workers.list_key_frames(plan, GROUP_SIZE) == []


@pytest.mark.parametrize("sender", [0, 2], ids=["dealer", "other_worker"])
def test_malformed_key_frames_change_no_seed(workers, sender):
    workers.exchange_keys(PLAN)
    router, pair = workers.routers[PLAN.workers[1]], PLAN.incarnations[0] + PLAN.incarnations[1]
    for header, size in itertools.product([b"", pair[:8], pair[:15], pair, pair + b"0"], [0, 31, 32, 33, 4096]):
        if (sender, header, size) != (0, pair, SEED_BYTES):
            router.route_frame(PLAN.workers[sender], header, bytearray(size))
    assert workers.derive_seed(PLAN, 0, 1) == workers.create_seed(PLAN, 0, 1)


def test_surplus_key_frames_are_bounded_and_evict_only_the_keys_of_their_sender(workers):
    workers.exchange_keys(PLAN)
    router = workers.routers[PLAN.workers[1]]
    for number in range(1000):
        router.route_frame(PLAN.workers[0], number.to_bytes(16), bytes(SEED_BYTES))
    assert len(router.keys._received[PLAN.workers[0]]) == KEYS_PER_PEER
    assert workers.derive_seed(PLAN, 0, 1) is None
    assert workers.derive_seed(PLAN, 2, 1) == workers.create_seed(PLAN, 2, 1)
