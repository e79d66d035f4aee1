"""The retry policy against models of faults, in a group of the main job's size."""

from dataclasses import dataclass, field
from random import Random

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.coordinator.scheduling.retry_policy import (
    GIVE_UP_COUNTS,
    RETEST_COUNT,
    SUSPECT_COUNT,
    Exclude,
    GiveUp,
    Restore,
    RetryPolicy,
    Slack,
)

SIZE, QUORUM = 150, 135
FAULTY, RECEIVER = 77, 140
ATTEMPT_LIMIT = 300


@dataclass
class Run:
    """One task. `get_reports(run, participants)` returns an attempt's reports, which are empty if it succeeds.

    `leader` is that of the attempt's first slice.
    """

    get_reports: object
    is_validated: bool = True
    down_count: int = 0
    can_restore: bool = True
    earlier_omissions: tuple = ()
    verdicts: list = field(default_factory=list)
    attempt_count: int = 0
    outcome: str = "retrying"

    def __post_init__(self):
        policy, workers = (
            RetryPolicy(self.is_validated, self.earlier_omissions),
            list(range(self.down_count, SIZE)),
        )
        while self.outcome == "retrying" and self.attempt_count < ATTEMPT_LIMIT:
            slacks = [Slack(workers, len(workers) - QUORUM, workers if len(workers) > QUORUM else ())]
            self.omitted = policy.choose_omitted(slacks)
            participants = [index for index in workers if index not in self.omitted]
            assert len(participants) >= QUORUM
            self.attempt_count += 1
            self.leader = policy.first_leader or Random(self.attempt_count).choice(participants)
            if not (reports := self.get_reports(self, participants)):
                self.outcome = "succeeded"
            elif verdict := policy.record_failure(Failure("inconsistent", "", reports=reports), slacks, self.omitted):
                self.verdicts.append(verdict)
                match verdict:
                    case Restore(index) if self.can_restore:
                        policy.record_restoration(index)
                    case Exclude(index):
                        workers.remove(index)
                        self.outcome = "retrying" if len(workers) >= QUORUM else "paused"
                    case GiveUp():
                        self.outcome = "given up"

    def list_excluded(self):
        return [verdict.worker_index for verdict in self.verdicts if isinstance(verdict, Exclude)]


def report_faulty_sender(_, participants):
    return dict.fromkeys(participants[:5], FAULTY) if FAULTY in participants else {}


def report_wrong_stored_share(run, participants):
    return {} if run.verdicts else report_faulty_sender(run, participants)


def report_wrong_reply(run, participants):
    return {run.leader: FAULTY} if FAULTY in participants else {}


def report_wrong_stored_row(run, participants):
    return {} if run.verdicts else report_wrong_reply(run, participants)


def report_wrong_stored_row_of_another_slice(run, participants):
    return {} if run.verdicts or FAULTY not in participants else {participants[run.attempt_count]: FAULTY}


def report_faulty_leader(run, participants):
    """The batch has one slice, which the faulty worker leads in the first attempt."""
    return report_faulty_sender(run, participants) if run.attempt_count == 1 or run.leader == FAULTY else {}


def report_self_check(_, participants):
    return {FAULTY: FAULTY} if FAULTY in participants else {}


def report_dealer_with_one_receiver(_, participants):
    """It moves on to another receiver if the first one is absent."""
    receiver = RECEIVER if RECEIVER in participants else participants[-1]
    return dict.fromkeys(participants[:5], receiver) if FAULTY in participants else {}


def report_dealer_with_random_receivers(run, participants):
    receiver = Random(run.attempt_count).choice(participants)
    return dict.fromkeys(participants[:5], receiver) if FAULTY in participants else {}


def report_faulty_receiver(run, participants):
    return {FAULTY: RECEIVER if run.attempt_count % 5 else None} if FAULTY in participants else {}


def report_receiver_with_random_receivers(run, participants):
    """For example a leader in whose memory the replies change."""
    return {FAULTY: Random(run.attempt_count).choice(participants[-3:])} if FAULTY in participants else {}


def report_leader_with_one_receiver(_, participants):
    return {RECEIVER: FAULTY} if FAULTY in participants and RECEIVER in participants else {}


def report_unlocated_fault(_, participants):
    return dict.fromkeys(participants[:5]) if FAULTY in participants else {}


def report_garbage(_, participants):
    return dict.fromkeys(participants)


MISLEADING_FAULTS = [
    report_dealer_with_one_receiver,
    report_dealer_with_random_receivers,
    report_faulty_receiver,
    report_receiver_with_random_receivers,
    report_unlocated_fault,
]


def test_delay_and_timeout_grow_up_to_their_limits():
    policy, delays, factors = RetryPolicy(True), [], []
    for kind in ["lost", *["stalled"] * 30]:
        assert policy.record_failure(Failure(kind, ""), [Slack(range(SIZE), 15)], ()) is None
        delays.append(policy.delay_seconds)
        factors.append(policy.timeout_factor)
    assert delays[:3] == [0, 0.25, 0.5] and delays[-1] == 5
    assert factors[:5] == [1, 2, 4, 8, 8]
    assert policy.choose_omitted([Slack(range(SIZE), 15)]) == set()


def test_one_transient_fault_blames_and_omits_nobody():
    run = Run(lambda run, participants: report_faulty_sender(run, participants) if run.attempt_count == 1 else {})
    assert (run.outcome, run.verdicts, run.omitted) == ("succeeded", [], set())


@pytest.mark.parametrize("down_count", [0, 15])
@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("report_count", [1, 5])
def test_long_series_of_transient_faults_excludes_nobody_and_fails_no_job(report_count, seed, down_count):
    def get_reports(run, participants):
        generator = Random(f"{seed} {run.attempt_count}")
        named = generator.choice([*participants, *[None] * 50])
        return dict.fromkeys(generator.sample(participants, report_count), named) if run.attempt_count < 150 else {}

    run = Run(get_reports, down_count=down_count)
    assert (run.outcome, run.list_excluded()) == ("succeeded", [])


@pytest.mark.parametrize("down_count", [0, 15])
@pytest.mark.parametrize(
    "get_reports", [report_wrong_stored_share, report_wrong_stored_row, report_wrong_stored_row_of_another_slice]
)
def test_wrong_stored_share_is_restored(get_reports, down_count):
    run = Run(get_reports, down_count=down_count)
    assert (run.outcome, run.attempt_count, run.list_excluded()) == ("succeeded", 3, [])
    assert run.verdicts[0].worker_index == FAULTY and FAULTY not in run.omitted


@pytest.mark.parametrize(
    "get_reports", [report_faulty_sender, report_self_check, report_wrong_reply, report_faulty_leader]
)
@pytest.mark.parametrize("down_count", [0, 14])
def test_worker_that_stays_wrong_is_excluded(get_reports, down_count):
    run = Run(get_reports, down_count=down_count)
    assert [type(verdict) for verdict in run.verdicts] == [Restore, Exclude]
    assert (run.outcome, run.list_excluded()) == ("succeeded", [FAULTY])


@pytest.mark.parametrize("get_reports", [report_faulty_sender, report_self_check, *MISLEADING_FAULTS])
def test_task_with_s_workers_down_succeeds_as_soon_as_a_fault_ends(get_reports):
    run = Run(lambda run, workers: get_reports(run, workers) if run.attempt_count < 100 else {}, down_count=15)
    assert (run.outcome, run.attempt_count, run.list_excluded()) == ("succeeded", 100, [])


def test_wrong_stored_row_is_restored_although_omitting_its_worker_helped_an_earlier_task():
    assert Run(report_wrong_stored_row, earlier_omissions=(FAULTY,)).verdicts == [Restore(FAULTY)]


def test_faulty_leader_is_not_made_to_lead_while_s_workers_are_down():
    run = Run(report_faulty_leader, down_count=15)
    assert (run.outcome, run.attempt_count) == ("succeeded", 2)


@pytest.mark.parametrize("down_count", [0, 14])
@pytest.mark.parametrize(
    "get_reports", [report_faulty_receiver, report_receiver_with_random_receivers, report_leader_with_one_receiver]
)
def test_one_reporter_makes_nobody_a_suspect(get_reports, down_count):
    run = Run(get_reports, down_count=down_count)
    assert (run.outcome, run.verdicts) == ("succeeded", [])


def test_suspect_whose_inputs_cannot_be_restored_is_only_omitted():
    run = Run(report_faulty_sender, can_restore=False)
    assert (run.outcome, run.list_excluded(), run.omitted) == ("succeeded", [], {FAULTY})


@pytest.mark.parametrize("down_count", [0, 8, 14])
@pytest.mark.parametrize("get_reports", MISLEADING_FAULTS)
def test_fault_that_makes_others_look_wrong_excludes_nobody(get_reports, down_count):
    run = Run(get_reports, down_count=down_count)
    assert (run.outcome, run.list_excluded()) == ("succeeded", [])


@pytest.mark.parametrize("get_reports", MISLEADING_FAULTS)
def test_successive_tasks_narrow_the_omissions_down_to_the_faulty_worker(get_reports):
    run = Run(get_reports)
    for _ in range(5):
        run = Run(get_reports, earlier_omissions=sorted(run.omitted))
    assert (run.attempt_count, run.omitted, run.verdicts) == (2, {FAULTY}, [])


def test_transient_fault_in_the_attempt_without_the_faulty_dealer_does_not_exclude_its_receiver():
    transient_reports = [{RECEIVER: RECEIVER}]

    def get_reports(run, participants):
        return report_dealer_with_one_receiver(run, participants) or (
            transient_reports.pop() if transient_reports else {}
        )

    run = Run(get_reports)
    assert (run.outcome, run.list_excluded(), transient_reports) == ("succeeded", [], [])


def test_suspect_is_not_excluded_while_a_worker_that_the_group_could_spare_was_never_omitted():
    """For example the only target of a repair, or a worker whose inputs are needed until others are repaired."""
    policy, slacks = RetryPolicy(True), [Slack(range(1, SIZE), 15, range(SIZE))]
    for _ in range(100):
        omitted = policy.choose_omitted(slacks)
        if RECEIVER in omitted:
            return
        verdict = policy.record_failure(
            Failure("inconsistent", "", reports={1: RECEIVER, 2: RECEIVER}), slacks, omitted
        )
        assert not isinstance(verdict, Exclude)
        if verdict:
            policy.record_restoration(RECEIVER)
    pytest.fail("no attempt omitted the suspect")


def test_suspect_without_inputs_is_released_when_no_other_worker_can_be_omitted():
    """Exactly a quorum of other workers holds the inputs, so the attempt that omits the suspect is the only remedy."""
    policy, slacks = RetryPolicy(True), [Slack(range(QUORUM), 0, range(SIZE))]
    for _ in range(SUSPECT_COUNT + RETEST_COUNT):
        if policy.record_failure(Failure("inconsistent", "", reports={RECEIVER: RECEIVER}), slacks, ()):
            policy.record_restoration(RECEIVER)
            assert policy.tested_worker == RECEIVER
    assert policy.tested_worker is None


def test_two_unlocated_faults_are_omitted_together():
    run = Run(lambda _, participants: dict.fromkeys(participants[:5]) if {3, FAULTY} & set(participants) else {})
    assert (run.outcome, run.verdicts) == ("succeeded", [])


@pytest.mark.parametrize("get_reports", [report_faulty_sender, report_self_check, *MISLEADING_FAULTS])
def test_faulty_worker_neither_rejects_unvalidated_inputs_nor_is_blamed_for_them(get_reports):
    run = Run(get_reports, is_validated=False)
    assert (run.outcome, run.verdicts) == ("succeeded", [])


def test_located_shares_of_unvalidated_inputs_stay_omitted():
    def get_reports(_, participants):
        wrong_workers = [index for index in (FAULTY, RECEIVER, 9) if index in participants]
        return {participants[0]: wrong_workers[0]} if wrong_workers else {}

    run = Run(get_reports, is_validated=False)
    assert (run.outcome, run.attempt_count) == ("succeeded", 4)


@pytest.mark.parametrize("down_count", [0, 14, 15])
def test_inconsistent_unvalidated_inputs_are_given_up(down_count):
    run = Run(report_garbage, is_validated=False, down_count=down_count)
    assert run.verdicts == [GiveUp()] and GIVE_UP_COUNTS[0] <= run.attempt_count <= GIVE_UP_COUNTS[1]


def test_validated_inputs_are_never_given_up():
    assert Run(report_garbage).verdicts == []


def test_invalid_upload_is_given_up_at_once():
    assert RetryPolicy(False).record_failure(Failure("invalid", ""), [Slack(range(SIZE), 15)], ()) == GiveUp()


@pytest.mark.parametrize(("surplus_count", "expected_verdicts"), [(0, [None, GiveUp()]), (2, [GiveUp()])])
def test_invalid_verdict_needs_a_second_attempt_without_surplus_answers(surplus_count, expected_verdicts):
    policy = FaultHandler(None, 0, {}).create_policy(GroupParameters(SIZE, 15, 15, surplus_count), is_validation=True)
    verdicts = [policy.record_failure(Failure("invalid", ""), [Slack(range(SIZE), 15)], ()) for _ in expected_verdicts]
    assert verdicts == expected_verdicts
