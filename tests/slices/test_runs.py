"""One run's `Leader` and `Follower` state machines, under any delay, order, duplication and loss of their frames."""

import functools
import os
from collections import Counter
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.dealing import Part, create_dealing
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import ProtocolError, Session
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.leader import REQUEST_WINDOW, deal_answers
from coded_kmeans.mpc.slices.messages import REPLY, REQUEST, SEEDS, SHARES
from coded_kmeans.mpc.slices.pads import PadTable, count_anchor_sets
from coded_kmeans.mpc.slices.primitives import reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.standby import StandbyLeader

GROUPS = [GroupParameters(*sizes).add_surplus() for sizes in [(4, 1, 1), (6, 1, 1), (9, 2, 2), (9, 1, 2), (8, 2, 1)]]
STEP_COUNT = REQUEST_WINDOW + 5
LEADER = 1


def deal_part(group, part, secrets=None):
    seeds = {position: os.urandom(SEED_BYTES) for position in range(part.count_seeds(group))}
    return create_dealing(group, part, seeds, secrets, get_code(part.field, group).slot_points)


def create_tables(layout):
    """Return each worker's pads of one epoch."""
    group, (slot_map,), dealings = layout.group, layout.row_boundaries, []
    anchors = tuple(range(count_anchor_sets(group) * group.privacy_threshold))
    for _ in anchors:
        part, mapped_part = layout.list_parts(slot_map)
        pads, slots = deal_part(group, part)
        dealings.append((pads, deal_part(group, mapped_part, slots)[0]))

    def open_readers(position, part_index):
        return {anchor: dealings[anchor][part_index].open_readers((position,))[position] for anchor in anchors}

    return [
        [PadTable(layout, slot_map, anchors, [open_readers(position, index) for index in range(2)])]
        for position in range(group.size)
    ]


class Run:
    """Raises a secret to the power `step_count + 1`. A frame is a sender, a receiver, a step, flags and a payload."""

    def __init__(self, group, step_count=STEP_COUNT, schedule="any leader"):
        self.group, self.secrets = group, np.full((group.slot_count, 1), 3, PRIME_FIELD.dtype)
        self.program = program = SliceProgram(Program(group), 1, schedule=schedule)
        power = base = program.load_whole(Sharing(program.batch, PRIME_FIELD, group.degree, (1,)))
        for _ in range(step_count):
            power = reshare(power * base)
        program.outputs = {"0": power}
        dealing, _ = deal_part(group, Part(PRIME_FIELD, 1, group.degree, True), self.secrets)
        shares = {position: reader.read() for position, reader in dealing.open_readers(range(group.size)).items()}
        self.sessions = [Session(group, position, bytes(32), mock.Mock(), None) for position in range(group.size)]
        self.followers = [Follower(program, session, LEADER) for session in self.sessions]
        for follower, tables, own in zip(
            self.followers, create_tables(program.pad_layout), shares.values(), strict=True
        ):
            follower.start(tables, lambda execution, own=own: execution.add_input(base, own, compute_checksum(own)))
        self.leader, self.sent_frames, self.pending_frames = StandbyLeader(program, LEADER), [], []
        self.send_frames(LEADER, self.leader.start())

    def send_frames(self, sender, frames):
        for receiver, payload in frames.messages if frames else ():
            self.sent_frames.append((sender, receiver, frames.step, frames.flags, bytes(payload)))
            self.pending_frames.append(self.sent_frames[-1])

    def deliver_frame(self, sender, receiver, step, flags, payload):
        if flags != REPLY:
            self.followers[receiver].record_frame(step, flags, payload)
            return
        leader = self.leader
        self.send_frames(LEADER, leader.record_reply(sender, step, payload))
        if leader.has_quorum:
            positions, exchange = leader.choose_seeded_positions(), self.program.exchanges[leader.step]
            seeds = {position: os.urandom(SEED_BYTES) for position in positions}
            messages = deal_answers(self.sessions[LEADER], exchange, leader.get_replies(leader.step), lambda _: seeds)
            for frames in leader.advance(messages, positions):
                self.send_frames(LEADER, frames)

    def advance_follower(self, position):
        self.send_frames(position, (follower := self.followers[position]).advance())
        if follower.result is not None:
            follower.end()

    def run_until_idle(self, choose_action=lambda actions: actions[0], count_copies=lambda *frame: 1):
        """`count_copies` gives how often a frame is delivered, or None to leave it pending."""

        def deliver_copies(frame):
            self.pending_frames.remove(frame)
            for _ in range(count_copies(*frame)):
                self.deliver_frame(*frame)

        while actions := [
            *(
                functools.partial(self.advance_follower, position)
                for position, follower in enumerate(self.followers)
                if follower.count_missed_steps() is not None
            ),
            *(
                functools.partial(deliver_copies, each)
                for each in self.pending_frames
                if count_copies(*each) is not None
            ),
        ]:
            choose_action(actions)()

    def list_steps(self, follower, flag):
        """Return the steps of the frames with `flag` between the leader and `follower`."""
        index = 0 if flag == REPLY else 1
        return [frame[2] for frame in self.sent_frames if frame[index] == follower and frame[3] & flag]

    def check_results(self):
        shares = {position: follower.result[0] for position, follower in enumerate(self.followers) if follower.result}
        code = get_code(PRIME_FIELD, self.group)
        assert len(shares) == self.group.size and code.is_consistent(shares, self.group.degree)
        assert np.array_equal(code.decode(shares, self.group.degree), self.secrets ** (len(self.program.exchanges) + 1))
        assert set(Counter(frame[:4] for frame in self.sent_frames).values()) == {1}


def list_last_positions(group, count):
    return range(group.size - count, group.size)


@settings(deadline=None, max_examples=100, derandomize=True)
@given(st.sampled_from(GROUPS), st.randoms(use_true_random=True))
def test_every_follower_obtains_the_result_in_any_order_of_frames(group, random):
    run = Run(group)
    run.run_until_idle(random.choice, lambda *_: random.choice([1, 1, 2]))
    for frame in random.sample(run.sent_frames, len(run.sent_frames)):
        run.deliver_frame(*frame)
    assert not run.pending_frames and all(follower.count_missed_steps() is None for follower in run.followers)
    run.check_results()


@settings(deadline=None, max_examples=200, derandomize=True)
@given(st.sampled_from(GROUPS), st.randoms(use_true_random=True))
def test_run_never_waits_while_any_s_followers_are_paused(group, random):
    """The paused set changes at a random step. A resumed follower receives its frames in any order."""
    run, others = Run(group), [position for position in range(group.size) if position != LEADER]
    paused_sets = [random.sample(others, group.fault_threshold)]
    for _ in range(STEP_COUNT):
        paused_sets.append(random.choice([paused_sets[-1], random.sample(others, group.fault_threshold)]))
    run.run_until_idle(
        random.choice, lambda _, receiver, *rest: None if receiver in paused_sets[run.leader.step] else 1
    )
    assert run.leader.step == STEP_COUNT
    run.run_until_idle(random.choice)
    run.check_results()


@pytest.mark.parametrize("group", GROUPS, ids=str)
@pytest.mark.parametrize("first_step", range(3))
def test_paused_followers_get_seeds_and_few_requests(group, first_step):
    run, paused = Run(group), list_last_positions(group, group.fault_threshold)
    run.run_until_idle(count_copies=lambda _, to, *rest: None if to in paused and run.leader.step >= first_step else 1)
    share_steps = Counter(step for position in paused for step in run.list_steps(position, SHARES))
    excess_count = max(group.fault_threshold - group.privacy_threshold, 0)
    assert all(share_steps[step] == excess_count for step in range(first_step, STEP_COUNT))
    request_counts = Counter(receiver for _, receiver, _, flags, _ in run.pending_frames if flags & REQUEST)
    assert max(request_counts.values()) <= REQUEST_WINDOW
    for frame in run.pending_frames:
        run.deliver_frame(*frame)
    run.run_until_idle()
    assert all(step < first_step for position in paused for step in run.list_steps(position, REPLY))
    run.check_results()


@pytest.mark.parametrize("group", GROUPS, ids=str)
@pytest.mark.parametrize("lost_step", range(STEP_COUNT - 1))
def test_follower_is_silent_after_a_lost_dealing_and_still_obtains_the_result(group, lost_step):
    run = Run(group)
    run.run_until_idle(
        count_copies=lambda _, receiver, step, flags, payload: (receiver, step) != (0, lost_step) or not payload
    )
    assert max(run.list_steps(0, REPLY)) <= lost_step
    run.check_results()


@pytest.mark.parametrize("group", GROUPS, ids=str)
def test_leader_counts_neither_duplicates_nor_replies_of_other_steps(group):
    run, absent = Run(group), list_last_positions(group, group.fault_threshold + 1)
    run.run_until_idle(count_copies=lambda sender, _, step, *rest: 0 if sender in absent and step == 2 else 3)
    assert run.leader.step == 2 and not run.leader.has_quorum


@pytest.mark.parametrize("flag", [SHARES, SEEDS])
def test_follower_does_not_reply_from_a_changed_dealing(flag):
    run = Run(GROUPS[1])
    run.run_until_idle(count_copies=lambda *frame: None if frame[3] & (SHARES | SEEDS) else 1)
    _, receiver, step, flags, payload = next(frame for frame in run.pending_frames if frame[3] & flag)
    run.deliver_frame(LEADER, receiver, step, flags, bytes([payload[0] ^ 1]) + payload[1:])
    with pytest.raises(ProtocolError) as error:
        run.advance_follower(receiver)
    assert error.value.suspect_position == LEADER and run.list_steps(receiver, REPLY) == [0]


def test_follower_serves_one_slice_and_ignores_frames_after_its_end():
    run = Run(GROUPS[1])
    with pytest.raises(RuntimeError, match="already serve another slice"):
        run.followers[0].start((), None)
    run.followers[0].end()
    run.followers[0].start((), None)
    run.run_until_idle()
    assert run.leader.step == STEP_COUNT and run.followers[0].result is None and not run.list_steps(0, REPLY)
