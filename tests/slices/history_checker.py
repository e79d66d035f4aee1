"""Checks a history. It reads only messages, decisions and stored objects, never the state of a process."""

from collections import defaultdict

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.state.cluster.registry import MISSED_HEARTBEAT_SECONDS
from coded_kmeans.fields.field import DIGEST_BYTES
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.codeword import remove_checksum
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.runtime.session import get_step_number
from coded_kmeans.mpc.slices.messages import REPLY, SEEDS, SHARES, RunSchedule, RunSelection

UNIQUE_BYTES = 8
"""Two uniform payloads of this length are equal with probability at most 2**-61."""
DETECTION_SECONDS = MISSED_HEARTBEAT_SECONDS + 0.2
"""After this long, the arbiter knows that a worker is paused."""


def check_history(history):
    """Raise an AssertionError that names the first violated rule."""
    for record in history.attempts.values():
        slice_indexes = _check_decisions(record)
        frames = _check_frame_order(record, slice_indexes)
        _check_selection(record, slice_indexes, frames)
        _check_polynomials(record, frames)
        _check_single_use(record, slice_indexes, frames)
        _check_deals_to_paused_workers(history, record)
        _check_departed_workers(record)
    for record in history.attempts.values():
        assert not record.failures, f"a worker has failed: {record.failures[0].reason}"
        _check_outputs(history, record)


def _check_decisions(record):
    """Return the slice index of each run id."""
    group, slice_indexes, opened_epochs, agreed_epochs = record.program.group, {}, set(), set()
    for schedule in record.list_decisions(RunSchedule):
        assert opened_epochs.isdisjoint(schedule.opened_epochs), "an epoch is opened twice"
        opened_epochs.update(schedule.opened_epochs)
        for epoch, anchors in schedule.agreed_epochs.items():
            assert epoch in opened_epochs - agreed_epochs, f"epoch {epoch} is agreed while it is not open"
            set_count, remainder = divmod(len(set(anchors)), group.privacy_threshold)
            assert set_count >= 2 and not remainder, f"epoch {epoch} has an incomplete set of anchors"
            agreed_epochs.add(epoch)
        for run_id, slice_index in schedule.started_runs.items():
            assert run_id not in slice_indexes, f"run {run_id} is started twice"
            assert run_id // group.size in agreed_epochs, f"run {run_id} starts before its epoch is agreed"
            slice_indexes[run_id] = slice_index
    return slice_indexes


def _check_frame_order(record, slice_indexes):
    """Return frames[run id, step, is_reply][follower], the flags and the payload of each reply and dealing."""
    group, frames, received = record.program.group, defaultdict(dict), set()
    for each in record.transmissions:
        if each.header is None:
            continue
        run_id, step, flags = each.header
        is_reply = flags == REPLY
        leader, follower = (each.receiver, each.sender) if is_reply else (each.sender, each.receiver)
        assert run_id in slice_indexes and leader == run_id % group.size, f"worker {leader} does not lead run {run_id}"
        if not is_reply and not flags & (SHARES | SEEDS):
            continue
        if each.is_receipt:
            received.add((run_id, step, is_reply, follower))
            continue
        name = f"step {step} of run {run_id}"
        assert follower not in frames[run_id, step, is_reply], f"{name} has two frames for follower {follower}"
        has_checksum = is_reply and not group.surplus_count
        payload = bytes(remove_checksum(each.payload, follower, name)) if has_checksum else each.payload
        frames[run_id, step, is_reply][follower] = flags, payload
        if is_reply:
            has_dealings = all((run_id, earlier, False, follower) in received for earlier in range(step))
            assert has_dealings, f"worker {follower} replies to {name} without an earlier dealing"
            continue
        repliers = [position for position in range(group.size) if (run_id, step, True, position) in received]
        assert len(repliers) >= group.quorum, f"{name} is dealt without a quorum"
        if flags & SHARES and group.fault_threshold - record.plan.incarnations.count(b"") <= group.privacy_threshold:
            assert follower in (leader, *repliers), f"absent worker {follower} is sent shares in {name}"
    return frames


def _check_selection(record, slice_indexes, frames):
    selections, program = record.list_decisions(RunSelection), record.program
    assert len(selections) == 1 or not (selections or record.outputs), f"there are {len(selections)} selections"
    cancelled_runs = {run_id for each in record.list_decisions(RunSchedule) for run_id in each.cancelled_runs}
    for selection in selections:
        assert record.decisions[-1][1] is selection, "a decision follows the selection"
        indexes = [slice_indexes.get(run_id) for run_id in selection.run_ids]
        assert indexes == list(range(program.slice_count)), f"the selection counts the slices {indexes}"
        for run_id in selection.run_ids:
            is_finished = (run_id, len(program.exchanges) - 1, False) in frames
            assert is_finished and run_id not in cancelled_runs, f"selected run {run_id} is unfinished or cancelled"


def _read_dealings(exchange, flags, payload):
    for part in exchange.dealings:
        size = SEED_BYTES if flags & SEEDS else part.byte_count
        yield ShareReader(part, payload[:size], bool(flags & SEEDS)).read()
        payload = payload[size + DIGEST_BYTES :]


def _check_polynomials(record, frames):
    """The replies include the late ones, which no leader checks. One from another run's state would not fit."""
    group = record.program.group
    for (run_id, step, is_reply), messages in frames.items():
        exchange, positions = record.program.exchanges[step], sorted(messages)
        if is_reply:
            parts, shares = [exchange.reply], [[messages[each][1]] for each in positions]
        else:
            parts, shares = exchange.dealings, [list(_read_dealings(exchange, *messages[each])) for each in positions]
            seed_count = sum(bool(flags & SEEDS) for flags, _ in messages.values())
            assert seed_count == group.privacy_threshold, f"step {step} of run {run_id} has {seed_count} seeds"
        for part, values in zip(parts, zip(*shares, strict=True), strict=True):
            code, points = get_code(part.field, group), dict(zip(positions, values, strict=True))
            is_consistent = len(points) <= part.degree + 1 or code.is_consistent(points, part.degree)
            assert is_consistent, f"the shares in step {step} of run {run_id} are mixed"


def _check_single_use(record, slice_indexes, frames):
    """An opening without a pad identifies its slice. A padded reply or a seed occurs in only one step of one run.

    Pads are T-wise independent, so with T = 1 the leaders of one epoch may have equal ones.
    """
    group, owners, openings = record.program.group, {}, {}
    for (run_id, step, is_reply), messages in frames.items():
        has_pads, slice_index = record.program.exchanges[step].pads is not None, slice_indexes[run_id]
        for follower, (flags, payload) in messages.items():
            if is_reply and not has_pads:
                is_identical = openings.setdefault((slice_index, step, follower), payload) == payload
                is_unique = owners.setdefault((follower, payload), slice_index) == slice_index
                assert is_identical and is_unique, f"run {run_id} opens another slice than {slice_index}"
            elif flags & SEEDS or (is_reply and len(payload) >= UNIQUE_BYTES):
                key, subject = (payload, "pad") if is_reply else (payload[:SEED_BYTES], "seed")
                owner = run_id // group.size if is_reply and group.privacy_threshold == 1 else run_id, step
                is_unique = owners.setdefault((follower, key), owner) == owner
                assert is_unique, f"step {step} of run {run_id} reuses a {subject}"


def _check_deals_to_paused_workers(history, record):
    """While at most T workers are known to be paused, a new epoch sends them only seeds and check values."""
    group = record.program.group
    openings = [(time, each) for time, each in record.decisions if isinstance(each, RunSchedule) and each.opened_epochs]
    if not openings or len(history.pauses) > group.privacy_threshold:
        return
    first_times = {}
    for each in record.transmissions:
        if each.header is None and len(each.payload) > SEED_BYTES and get_step_number(each.tag) == openings[0][1].step:
            first_time = first_times.setdefault(each.tag, each.time)
            opened_at = max(time for time, _ in openings if time <= first_time)
            for position, start_time, end_time in history.pauses:
                is_known = position == each.receiver and start_time + DETECTION_SECONDS < opened_at < end_time
                assert not is_known or each.sender == position, f"paused worker {position} is sent shares of pads"


def _check_departed_workers(record):
    """A worker that was down before the attempt gets no frame of a run and no pads, and takes none of the T seeds."""
    schedules = record.list_decisions(RunSchedule)
    omitted = {position for position, incarnation in enumerate(record.plan.incarnations) if not incarnation}
    for each in record.transmissions if schedules else ():
        is_in_slices = each.header is not None or get_step_number(each.tag) == schedules[0].step
        assert not (is_in_slices and each.receiver in omitted), f"departed worker {each.receiver} is sent a message"
    for late_positions in (each for schedule in schedules for each in schedule.opened_epochs.values()):
        assert omitted.isdisjoint(late_positions), "a departed worker takes the seeds of an epoch"


def _check_outputs(history, record):
    layout = history.batch.layout
    results = {
        position: {kind: np.frombuffer(data, layout.get_format(kind).field.dtype) for kind, data in outputs.items()}
        for position, outputs in sorted(record.outputs.items())
        if len(outputs) == 2
    }
    if record.outcome == Success() or len(results) >= layout.group.quorum:
        try:
            history.batch.check_results(results)
        except AssertionError as error:
            raise AssertionError("the results differ from the reference") from error
