"""In the seeded histories with lost metadata, the audit log loses no confirmed entry, and matches the job's state."""

import contextlib
import re
from random import Random

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_audit_log import list_entries, lose_store, wait_for_equal_copies
from tests.simulation.test_recovery_histories import STEP_COUNT, History


def is_confirmed(entry):
    return entry.action != "undone" and "outcome" not in entry.details


def check_final_entries(entries, status):
    def join_actions(*actions, identity=None):
        return " ".join(each.action for each in entries if each.action in actions and identity in (None, each.identity))

    holders = {upload.holder for upload in status.uploads}
    for holder in ROWS:  # An unfinished upload can be withdrawn too.
        actions = join_actions("upload", "withdraw", identity=holder)
        assert actions.endswith("upload") == (holder in holders) and "upload upload" not in actions, entries
    assert join_actions("withdraw").count("withdraw") == status.withdrawal_count, entries
    actions = join_actions("create", "seal", "cancel", "retry", "succeed", "fail")
    assert re.fullmatch("create seal( cancel retry)* succeed", actions), entries
    cutoff = entries[0].details["cutoff"]
    for entry in (each for each in entries if each.action == "extend"):
        assert entry.details["previous_cutoff"] == cutoff, entries
        cutoff = entry.details["cutoff"]
    assert cutoff == status.cutoff, entries


@pytest.mark.parametrize("seed", range(100, 106))
def test_log_of_a_history_with_lost_metadata_has_exactly_the_changes_in_effect(seed):
    with start_recovery_cluster(seed, coordinator_count=2) as cluster:
        history, shown_entries = History(cluster, Random(f"history {seed}")), []
        for _ in range(STEP_COUNT):
            history.run_step()
            with contextlib.suppress(UnavailableError):
                entries = list(filter(is_confirmed, list_entries(cluster)))
                assert [each for each in shown_entries if each not in entries] == []
                shown_entries = entries
        history.finish_job()
        wait_for_equal_copies(cluster)
        entries = list_entries(cluster)
        assert all(each in entries for each in shown_entries)
        check_final_entries(list(filter(is_confirmed, entries)), cluster.get_status(entries[0].job_id))
        lose_store(cluster)
        assert list_entries(cluster) == entries
