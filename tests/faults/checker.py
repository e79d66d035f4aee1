"""Checks a history against the five promises. It shares no arithmetic and no protocol logic with the system.

Usage: python -m tests.faults.checker FILE. The exit status is 1 if a promise is violated or nothing was verified.
"""

import argparse
import bisect
import hashlib
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace

import numpy as np

from tests.faults.history import decode_array, read_history
from tests.faults.start_model import JobState, StartModel

PROMISES = {
    1: "acknowledged uploads are kept unless withdrawn, and each upload is wholly in or wholly out",
    2: "committed results never change or vanish, and holders see only their own",
    3: "results are bit-identical to centralized Lloyd",
    4: "nobody receives a small cluster's center, a revoked peer receives nothing, and a mask serves one attempt",
    5: "iterations finish with at most S workers down; with more, jobs pause and resume",
}
"""A history shows only these parts of promise 4. tests/privacy checks what workers and listeners see."""
DEFAULT_CLOCK_SKEW_SECONDS = 1.0
PRINTED_VIOLATION_COUNT = 5
STATE_RANKS = {"open": 0, "running": 2, "paused": 2, "succeeded": 3, "failed": 3, "cancelled": 3}
CLOSED_RANK = 1
"""A job that takes no more uploads is running, but is not sealed until their validations have ended."""


@dataclass
class Report:
    violations: defaultdict = field(default_factory=lambda: defaultdict(list))
    check_counts: Counter = field(default_factory=Counter)
    counts: Counter = field(default_factory=Counter)

    @property
    def is_valid(self):
        return not self.violations and self.check_counts[3] > 0

    def check_condition(self, promise, condition, message):
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(message)

    def format_text(self):
        lines = []
        for promise, description in PROMISES.items():
            violations, check_count = self.violations.get(promise, []), self.check_counts[promise]
            if violations:
                verdict = f"VIOLATED ({len(violations)} of {check_count} checks)"
            else:
                verdict = f"OK ({check_count} checks)" if check_count else "NOT CHECKED (no evidence)"
            lines.append(f"promise {promise}: {verdict}: {description}")
            lines += [f"    {violation}" for violation in violations[:PRINTED_VIOLATION_COUNT]]
        return "\n".join(lines + [f"{name}: {count}" for name, count in sorted(self.counts.items())])


def quantize_values(values, job):
    step = np.max(np.subtract(job["upper_bounds"], job["lower_bounds"])) / (2 ** job["precision_bits"] - 1)
    return np.rint((np.asarray(values, np.float64) - job["lower_bounds"]) / step).astype(np.int64)


def assign_labels(rows, centers):
    """A tie goes to the lowest index."""
    return ((rows[:, None] - centers) ** 2).sum(axis=2).argmin(axis=1)


def is_center_released(job, iteration, holders, member_holders):
    """`member_holders` has the holder of each row of the cluster."""
    release_size = job["minimum_release_size"] or (10 if len(holders) > 1 else 1)
    if len(member_holders) < release_size:
        return False
    if 1 in (release_size, len(holders)) or len(member_holders) >= 64 * 2 ** job["precision_bits"]:
        return True
    if release_size >= 2 ** job["precision_bits"]:
        return False
    return iteration == job["iteration_count"] and all((member_holders != each).sum() not in (1, 2) for each in holders)


def is_change_exposing(job, rows, earlier_rows):
    """Apply "Release history" in docs/protocol.md to two multisets of rows."""
    weights = Counter(rows)
    weights.subtract(earlier_rows)
    feature_count = len(next(iter(weights), ()))
    words = np.frombuffer(hashlib.shake_128(b"release history").digest(8 * feature_count), "<u8").astype(object)
    coefficients = words >> 4 + job["precision_bits"] + (feature_count - 1).bit_length()
    terms = [(weight, coefficients.dot(np.array(row, object))) for row, weight in weights.items() if weight]
    s0, s1, s2, s3, s4 = (sum(weight * value**power for weight, value in terms) for power in range(5))
    determinant = s0 * (s2 * s4 - s3 * s3) - s1 * (s1 * s4 - s2 * s3) + s2 * (s1 * s3 - s2 * s2)
    is_exposing = abs(s0) <= 2 and bool(s0 or s1) and determinant == 0
    assert is_exposing or sum(abs(weight) for weight, _ in terms) not in (1, 2)
    return is_exposing


def apply_history(job, history, index, holders, members, member_holders):
    """Return whether `history` allows the final release of center `index`, and in that case record it."""
    if not 1 < (job["minimum_release_size"] or 10) < 2 ** job["precision_bits"] or len(holders) == 1:
        return True
    foreign_rows = {(each, index): Counter(map(tuple, members[member_holders != each].tolist())) for each in holders}
    is_exposing = any(is_change_exposing(job, rows, history.get(key, {})) for key, rows in foreign_rows.items())
    if is_allowed := not is_exposing or len(members) >= 64 * 2 ** job["precision_bits"]:
        history |= foreign_rows
    return is_allowed


def update_centers(job, iteration, rows_by_upload, centers, is_withheld, history):
    """Means are rounded half up. An empty cluster keeps its center, and whether that is withheld."""
    rows = np.concatenate(list(rows_by_upload.values()))
    holders = np.repeat([key[0] for key in rows_by_upload], list(map(len, rows_by_upload.values())))
    labels, updated, is_withheld = assign_labels(rows, centers), centers.copy(), is_withheld.copy()
    for index in np.unique(labels):
        members = rows[labels == index]
        updated[index] = (2 * members.sum(axis=0) + len(members)) // (2 * len(members))
        is_released = is_center_released(job, iteration, np.unique(holders), holders[labels == index])
        if is_released and iteration == job["iteration_count"]:
            is_released = apply_history(job, history, index, np.unique(holders), members, holders[labels == index])
        is_withheld[index] = not is_released
    return updated, is_withheld


def get_state_rank(status):
    rank = STATE_RANKS[status.response["state"]]
    return CLOSED_RANK if rank == STATE_RANKS["running"] and status.response["sealed_at"] is None else rank


def create_lower_bound(observations):
    """Return a function from a time to the highest value among the (time, value) `observations` before it."""
    ordered = sorted(observations)
    times = [time for time, _ in ordered]
    maxima = list(itertools.accumulate((value for _, value in ordered), max, initial=0))
    return lambda time: maxima[bisect.bisect_left(times, time)]


def select_operations(operations, name, outcome=None):
    return [each for each in operations if each.name == name and outcome in (None, each.outcome)]


def list_upload_keys(status):
    return [(each["holder"], each["name"], each["row_count"]) for each in status.response["uploads"]]


def group_by_upload_key(operations):
    groups = defaultdict(list)
    for operation in operations:
        groups[operation.client, operation.arguments["name"], operation.arguments["row_count"]].append(operation)
    return groups


class JobChecker:
    """An upload's key is its holder, name and row count. The workload never reuses a key for other rows.

    An upload that is withdrawn from an open job has a row count that no other upload of its holder has.
    """

    def __init__(self, report, creation, operations, events, clock_skew_seconds, revoked_holders):
        self._report, self._job, self._job_id = report, creation.arguments, creation.response["job_id"]
        self._operations, self._clock_skew_seconds = operations, clock_skew_seconds
        self._holders = next(event["holders"] for event in events if event["type"] == "workload")
        self._revoked_holders = revoked_holders
        self._final_time = next((event["time"] for event in events if event["type"] == "final_reads"), math.inf)
        self._rows = {
            (event["holder"], event["name"], event["rows"]["shape"][0]): event["rows"]
            for event in events
            if event["type"] == "rows" and event["job_id"] == self._job_id
        }
        self._statuses = select_operations(operations, "get_status", "ok")
        self._downloads = select_operations(operations, "download", "ok")
        self._uploads = group_by_upload_key(select_operations(operations, "upload"))
        self._withdrawals = group_by_upload_key(select_operations(operations, "withdraw_upload"))
        final_keys = {key[::2] for key in list_upload_keys(self._statuses[-1])} if self._statuses else set()
        self._withdrawn = {key[::2]: key for key in self._withdrawals if key[::2] not in final_keys}
        """The uploads that had a withdrawal request and are not in the last status, by holder and row count."""
        self._included = self._merge_upload_keys()

    def _list_kept_keys(self, status):
        return [key for key in list_upload_keys(status) if key[::2] not in self._withdrawn]

    def _hide_names(self, keys, client):
        return [key if client == key[0] or client not in self._holders else (key[0], "", key[2]) for key in keys]

    def _get_closing_time(self):
        """Return a time by which the job was closed."""
        closing_times = [status.finished_at for status in self._statuses if status.response["state"] != "open"]
        closing_times += [seal.finished_at for seal in select_operations(self._operations, "seal_job", "ok")]
        return min([*closing_times, (self._job["cutoff"] or math.inf) + self._clock_skew_seconds])

    def _merge_upload_keys(self):
        """Return the last status's uploads. A name that it hides comes from the statuses of the other clients."""
        names = {}
        for status in self._statuses:
            names |= {index: key[1] for index, key in enumerate(self._list_kept_keys(status)) if key[1]}
        keys = list_upload_keys(self._statuses[-1]) if self._statuses else []
        return [(holder, names.get(index, ""), row_count) for index, (holder, _, row_count) in enumerate(keys)]

    def _list_included_holders(self):
        return sorted({holder for holder, _, _ in self._included})

    def check_job(self, final_states):
        """`final_states` has the JobState of each earlier job by its id, and gains that of this one."""
        for status in select_operations(self._operations, "get_status", "refused"):
            self._check(2, False, f"the job vanished: {status.error}", status)
        for seal in select_operations(self._operations, "seal_job", "refused"):
            is_lost = "inputs are lost" in (seal.error or "")  # A job's inputs are its acknowledged centers and rows.
            self._check(1, not is_lost, f"acknowledged shares were lost: {seal.error}", seal)
        for status in self._statuses:  # A repeated upload would conceal this loss from the seal.
            if "must upload the same rows again" in (reason := status.response["reason"] or ""):
                self._check(1, False, f"acknowledged shares were lost: {reason}", status)
        has_final_status = bool(self._statuses) and self._statuses[-1].started_at > self._final_time
        self._check(5, has_final_status, "no status was readable after the workload ended")
        if self._statuses:
            self._check_closing_time()
            self._check_membership()
            self._check_upload_outcomes()
            self._check_withdrawal_outcomes()
            for key in self._withdrawn.values():
                self._check_withdrawn_listing(key)
            self._check_read_order()
            self._check_results(final_states)
            self._check_failure_causes()
            self._check_final_state()

    def _check(self, promise, condition, message, operation=None):
        location = f", operation {operation.id} of {operation.client}" if operation else ""
        self._report.check_condition(promise, condition, f"job {self._job_id}{location}: {message}")

    def _check_closing_time(self):
        requests = [each.started_at for each in self._operations if each.name in ("seal_job", "cancel_job")]
        earliest_time = min([*requests, (self._job["cutoff"] or math.inf) - self._clock_skew_seconds])
        for status in self._statuses:
            is_early = status.response["state"] != "open" and status.finished_at < earliest_time
            self._check(1, not is_early, "the job was closed before its cutoff, without a request", status)

    def _check_membership(self):
        """A sealed job lists the final uploads, a closed one a prefix, and an open one also those withdrawn later."""
        get_known_count = create_lower_bound(
            [(status.finished_at, len(self._list_kept_keys(status))) for status in self._statuses]
            + [
                (upload.finished_at, index + 1)
                for index, key in enumerate(self._included)
                for upload in select_operations(self._uploads.get(key, []), "upload", "ok")
            ]
        )
        for status in self._statuses:
            all_keys, rank = list_upload_keys(status), get_state_rank(status)
            keys = self._list_kept_keys(status) if rank < CLOSED_RANK else all_keys
            expected = self._included[: len(keys)] if rank <= CLOSED_RANK else self._included
            named = expected + [self._withdrawn[key[::2]] for key in all_keys if key[::2] in self._withdrawn]
            self._check(1, len({key[:2] for key in named}) == len(named), f"duplicate in {named}", status)
            expected = self._hide_names(expected, status.client)
            self._check(1, keys == expected, f"uploads are {keys}, expected {expected}", status)
            self._check(1, len(keys) >= get_known_count(status.started_at), f"uploads {keys} are stale", status)
            row_count = status.response["row_count"]
            is_sum = row_count == sum(key[2] for key in all_keys)
            self._check(1, is_sum, f"row_count {row_count} != sum of {all_keys}", status)
        for key in self._included:
            self._check(1, key in self._uploads, f"upload {key} is included, but no holder sent it")

    def _check_upload_outcomes(self):
        closing_time = self._get_closing_time()
        for key, uploads in self._uploads.items():
            is_included = key in self._included
            if uploads[0].started_at > closing_time:
                self._check(1, not is_included, f"upload {key} began after the cutoff and is included", uploads[0])
            if uploads[0].outcome == "unknown":
                self._report.counts[f"uploads first unknown, finally {'included' if is_included else 'excluded'}"] += 1
            if uploads[0].arguments.get("fault") != "invalid_shares":
                for upload in uploads:
                    is_rejected = "failed its validation" in (upload.error or "")
                    self._check(5, not is_rejected, f"valid upload {key} was refused: {upload.error}", upload)
            else:
                self._check(3, not is_included, f"upload {key} has invalid shares and is included", uploads[0])
                self._report.counts[f"uploads with invalid shares, {uploads[0].outcome}"] += 1
            if key[1] == "race":
                self._report.counts[f"uploads racing the cutoff, {'included' if is_included else 'excluded'}"] += 1
            for upload in uploads:
                if upload.outcome == "ok":
                    receipt = tuple(upload.response[name] for name in ("holder", "name", "row_count"))
                    self._check(1, receipt == key, f"the receipt is {receipt}, expected {key}", upload)
                    is_withdrawn = any(
                        each.outcome != "refused" and each.started_at > upload.finished_at
                        for each in self._withdrawals.get(key, [])
                    )
                    self._check(1, is_included or is_withdrawn, f"acknowledged upload {key} is not included", upload)
                elif upload.outcome == "refused":
                    # A refusal while the job is open, such as for a full disk, does not bind other attempts.
                    has_other_attempt = upload.started_at < closing_time and any(
                        other.outcome != "refused" and other.finished_at > upload.started_at for other in uploads
                    )
                    is_acknowledged = any(
                        other.outcome == "ok" and other.finished_at < upload.started_at for other in uploads
                    )
                    is_valid = not is_acknowledged and (has_other_attempt or not is_included)
                    self._check(1, is_valid, f"included upload {key} was refused: {upload.error}", upload)

    def _check_withdrawal_outcomes(self):
        """The workload withdraws only acknowledged uploads, and repeats a withdrawal only if its outcome is unknown."""
        closing_time = self._get_closing_time()
        open_time = max((each.started_at for each in self._statuses if each.response["state"] == "open"), default=0)
        for key, withdrawals in self._withdrawals.items():
            is_included, first, last = key in self._included, withdrawals[0], withdrawals[-1]
            is_late = first.started_at > closing_time
            self._check(1, is_included or not is_late, f"upload {key} was withdrawn after the cutoff", first)
            if not is_late:
                outcome = f"first {first.outcome}, finally {'included' if is_included else 'excluded'}"
                self._report.counts[f"withdrawals before or racing the cutoff, {outcome}"] += 1
            if last.outcome == "ok" or last.is_not_found:
                self._check(1, not is_included, f"withdrawn upload {key} is included", last)
            elif last.outcome == "refused":
                self._check(1, is_included, f"upload {key} is not included, but its withdrawal was refused", last)
                self._check(1, last.finished_at > open_time, f"an open job refused a withdrawal: {last.error}", last)

    def _check_withdrawn_listing(self, key):
        """It is listed from its acknowledgement until its withdrawal, and never after a read that omitted it."""
        uploads, withdrawals = self._uploads.get(key, []), self._withdrawals[key]
        acknowledged_at = min((each.finished_at for each in uploads if each.outcome == "ok"), default=math.inf)
        removed_at = min((each.finished_at for each in withdrawals if each.outcome != "unknown"), default=math.inf)
        for status in self._statuses:
            if listed := [each for each in list_upload_keys(status) if each[::2] == key[::2]]:
                expected = self._hide_names([key], status.client)
                self._check(1, listed == expected, f"uploads are {listed}, expected {expected}", status)
                self._check(1, status.started_at < removed_at, f"withdrawn upload {key} is still listed", status)
            elif status.started_at > acknowledged_at:
                is_requested = status.finished_at > withdrawals[0].started_at
                self._check(1, is_requested, f"upload {key} is missing before its withdrawal", status)
                removed_at = min(removed_at, status.finished_at)

    def _check_read_order(self):
        """Each read reflects every read that completed before it began."""
        get_known_iteration = create_lower_bound(
            [(status.finished_at, status.response["committed_iteration"]) for status in self._statuses]
            + [(download.finished_at, download.response["iteration"]) for download in self._downloads]
        )
        get_known_rank = create_lower_bound(
            [(status.finished_at, get_state_rank(status)) for status in self._statuses]
            + [(seal.finished_at, CLOSED_RANK) for seal in select_operations(self._operations, "seal_job", "ok")]
        )
        for status in self._statuses:
            state, committed = status.response["state"], status.response["committed_iteration"]
            known = get_known_iteration(status.started_at)
            self._check(2, committed >= known, f"committed_iteration is {committed} after a read of {known}", status)
            rank = get_state_rank(status)
            self._check(2, rank >= get_known_rank(status.started_at), f"state {state} is stale", status)
            self._check(2, rank > CLOSED_RANK or not committed, "an unsealed job has committed", status)
            is_complete = committed == self._job["iteration_count"]
            self._check(2, is_complete == (state == "succeeded"), f"state {state} at iteration {committed}", status)
        for download in select_operations(self._operations, "download"):
            requested, known = download.arguments["iteration"], get_known_iteration(download.started_at)
            if download.client not in self._list_included_holders():
                self._check(
                    2, download.outcome != "ok", "a client that is no holder of the job received a result", download
                )
            elif download.outcome == "refused":
                self._check(2, (requested or 1) > known, f"iteration {known} is committed: {download.error}", download)
            elif download.outcome == "ok":
                iteration = download.response["iteration"]
                is_valid = iteration == requested if requested else iteration >= max(known, 1)
                self._check(2, is_valid, f"received iteration {iteration} for {requested}; {known} is known", download)

    def _compute_start(self, rows, final_states):
        job, holders = self._job, frozenset(self._list_included_holders())
        release_size = job["minimum_release_size"] or (10 if len(holders) > 1 else 1)
        if "initial_centers" in job:
            centers = quantize_values(job["initial_centers"], job)
            return JobState(centers, np.zeros(len(centers), bool), centers, True, holders, release_size)
        source = final_states[job["initial_centers_from_job"]] if "initial_centers_from_job" in job else None
        model = StartModel(job, list(rows.values()), quantize_values(job["upper_bounds"], job).tolist(), bool(source))
        self._report.counts["warm starts" if source else "k-means++ starts"] += 1
        if source:
            return replace(model.start_from_job(source, holders, release_size), history=dict(source.history))
        return model.start_from_sample(holders, release_size)

    def _check_results(self, final_states):
        columns = {key: decode_array(self._rows[key]) for key in self._included if key in self._rows}
        outcome_count = len(self._job.get("outcome_names", ()))
        rows = {key: quantize_values(each[:, : -outcome_count or None], self._job) for key, each in columns.items()}
        start, first_values = rows and self._compute_start(rows, final_states), {}
        centers, flags = ([start.centers], [start.flags]) if start else ([], [])
        for download in self._downloads:
            response, iteration = download.response, download.response["iteration"]
            for owner, name in ((None, "quantized_centers"), (download.client, "labels")):
                is_unchanged = first_values.setdefault((iteration, owner), response[name]) == response[name]
                self._check(2, is_unchanged, f"{name} of iteration {iteration} changed", download)
            is_final = iteration == self._job["iteration_count"]
            self._check(2, response["is_final"] == is_final, f"is_final is wrong in iteration {iteration}", download)
            keys = [(download.client, name, labels["shape"][0]) for name, labels in response["labels"].items()]
            expected_keys = [key for key in self._included if key[0] == download.client]
            self._check(2, keys == expected_keys, f"received labels of {keys}, expected {expected_keys}", download)
            if not rows:
                self._check(3, False, "a job without rows has a result", download)
                continue
            while len(centers) <= iteration:
                updated = update_centers(self._job, len(centers), rows, centers[-1], flags[-1], start.history)
                centers, flags = [*centers, updated[0]], [*flags, updated[1]]
            self._check_centers(download, centers[iteration], flags[iteration])
            has_statistics = bool(statistics := response.get("statistics"))
            self._check(4, has_statistics == bool(is_final and outcome_count), "unexpected statistics", download)
            if has_statistics and "statistics" not in first_values:
                labels = assign_labels(np.concatenate(list(rows.values())), centers[iteration])
                self._check_statistics(download, labels, np.concatenate(list(columns.values()))[:, -outcome_count:])
            if has_statistics:
                is_unchanged = first_values.setdefault("statistics", statistics) == statistics
                self._check(4, is_unchanged, "the job has released a second draw of its noise", download)
            for key in filter(rows.__contains__, keys):
                labels = decode_array(response["labels"][key[1]])
                is_equal = np.array_equal(labels, assign_labels(rows[key], centers[iteration]))
                self._check(3, is_equal, f"the labels of {key} in iteration {iteration} differ from Lloyd", download)
                self._report.counts["labels compared"] += len(labels)
        if len(centers) > self._job["iteration_count"]:
            labels = assign_labels(np.concatenate(list(rows.values())), centers[-2])
            counts = np.bincount(labels, minlength=len(start.centers))
            final_states[self._job_id] = replace(start, centers=centers[-1], flags=flags[-1], counts=counts)

    def _check_statistics(self, download, labels, outcomes):
        """A count's noise exceeds `margin` with a probability below 1e-9."""
        columns = {name: decode_array(each) for name, each in download.response["statistics"].items()}
        margin = 22 * (1 + outcomes.shape[1]) / self._job["statistics_epsilon"]
        sizes = np.bincount(labels, minlength=self._job["cluster_count"])
        is_near = (columns["row_count_low"] - margin <= sizes) & (sizes <= columns["row_count_high"] + margin)
        self._check(3, is_near.all(), f"row_count is {columns['row_count']} for sizes {sizes}", download)
        is_large = sizes > margin
        lowest_sizes, highest_sizes = sizes[is_large] - margin, sizes[is_large] + margin
        for name, values in zip(self._job["outcome_names"], outcomes.T, strict=True):
            counts, rates = np.bincount(labels, values, len(sizes))[is_large], columns[f"{name}_rate"][is_large]
            lowest_rates = (counts - margin) / highest_sizes - 4 / lowest_sizes  # The rate is rounded down.
            is_near = (lowest_rates <= rates) & (rates <= (counts + margin) / lowest_sizes)
            self._check(3, is_near.all(), f"{name}_rate is {rates} for {counts} of {sizes[is_large]}", download)
            low, high = (columns[f"{name}_rate_{end}"][is_large] for end in ("low", "high"))
            for is_inside in (low <= counts / sizes[is_large]) & (counts / sizes[is_large] <= high):
                self._report.counts[f"rates {'inside' if is_inside else 'outside'} their intervals"] += 1

    def _check_centers(self, download, centers, is_withheld):
        response, iteration = download.response, download.response["iteration"]
        received, withheld_clusters = np.array(response["quantized_centers"]), np.flatnonzero(is_withheld).tolist()
        is_equal = np.array_equal(received[~is_withheld], centers[~is_withheld])
        self._check(3, is_equal, f"the centers of iteration {iteration} differ from Lloyd", download)
        is_hidden = (received[is_withheld] == -1).all()
        self._check(4, is_hidden, f"iteration {iteration} reveals one of clusters {withheld_clusters}", download)
        expected = withheld_clusters, (is_withheld * centers.shape[1]).tolist()
        is_announced = (response["withheld_clusters"], response["nan_counts"]) == expected
        self._check(3, is_announced, f"withheld_clusters and the NaN rows are not {withheld_clusters}", download)
        self._report.counts["centers withheld"] += len(withheld_clusters)
        self._report.counts["centers released"] += len(centers) - len(withheld_clusters)

    def _check_failure_causes(self):
        """The workload gives a job only one cause to fail: its cutoff has passed, and it has no upload."""
        failure_time = (self._job["cutoff"] or math.inf) - self._clock_skew_seconds
        for status in self._statuses:
            if status.response["state"] == "failed":
                reason = status.response["reason"]
                is_empty = reason == "no rows were uploaded before the cutoff" and not self._included
                has_cause = is_empty and status.finished_at >= failure_time
                self._check(5, has_cause, f"the job failed without a cause in the history: {reason}", status)

    def _check_final_state(self):
        """The final reads take place after all faults have ended."""
        status = self._statuses[-1].response
        state, committed = status["state"], status["committed_iteration"]
        self._report.counts[f"jobs {state}"] += 1
        self._report.counts["iterations committed"] += committed
        self._report.counts["jobs seen paused"] += any(each.response["state"] == "paused" for each in self._statuses)
        for listing in select_operations(self._operations, "list_tasks", "ok"):
            tasks = [task for task in listing.response["tasks"] if (task["kind"], task["pass_index"]) == ("assign", 0)]
            group_count = len({task["group_index"] for task in tasks})
            self._report.counts["jobs with several batches per group"] += len(tasks) > group_count
            for task in listing.response["tasks"]:
                self._report.counts[f"selected {task['kind']} tasks{' with masks' * task.get('used_masks', 0)}"] += 1
        is_cancelled = state == "cancelled" and bool(select_operations(self._operations, "cancel_job"))
        has_ended = state == "succeeded" or is_cancelled or (state == "failed" and not self._included)
        description = f"state {state} at iteration {committed}: {status['reason']}"
        self._check(5, has_ended, f"the job did not finish; {description}")
        is_lost = state == "failed" and "lost" in (status["reason"] or "")
        self._check(1, not is_lost, f"acknowledged shares were lost: {description}")
        if self._included:
            self._check(1, has_ended or committed > 0, f"acknowledged rows never reached a result; {description}")
        final_downloads = {
            (download.client, download.response["iteration"])
            for download in self._downloads
            if download.started_at > self._final_time
        }
        holders = sorted(set(self._list_included_holders()) - self._revoked_holders)
        for holder, iteration in itertools.product(holders, range(1, committed + 1)):
            is_readable = (holder, iteration) in final_downloads
            self._check(2, is_readable, f"holder {holder} has no final read of committed iteration {iteration}")


def check_window(report, window, statuses):
    """`progress`: an iteration was committed. `paused`: a job paused, and committed only what was already stored."""
    iterations, paused_job_ids = defaultdict(list), set()
    for status in statuses:
        if window["started_at"] <= status.started_at and status.finished_at <= window["time"]:
            iterations[status.job_id].append(status.response["committed_iteration"])
            if status.response["state"] == "paused":
                paused_job_ids.add(status.job_id)
    commit_count = max((max(values) - min(values) for values in iterations.values()), default=0)
    is_valid = commit_count > 0 if window["expected"] == "progress" else bool(paused_job_ids) and commit_count <= 1
    message = f"window {json.dumps(window)} has {commit_count} commits and {len(paused_job_ids)} paused jobs"
    report.check_condition(5, is_valid, message)


def check_revocations(report, operations, events):
    """After its acknowledgement, a revoked holder gets no answer and a revoked worker no share of a new job."""
    for revocation in select_operations(operations, "revoke", "ok"):
        role, name = revocation.arguments["role"], revocation.arguments["name"]
        later = [each for each in operations if each.started_at > revocation.finished_at]
        for status in select_operations(later, "get_cluster_status", "ok"):
            is_listed = revocation.arguments["revocation_id"] in status.response["revocation_ids"]
            report.check_condition(4, is_listed, f"operation {status.id}: the revocation of {role} {name} vanished")
        for each in later:
            if (role, name) == ("holder", each.client):
                message = f"operation {each.id}: {each.name} succeeded for revoked holder {name}"
                report.check_condition(4, each.outcome != "ok", message)
        for event in events:
            if event["type"] == "stored_jobs" and (role, name) == ("worker", str(event["index"])):
                for creation in select_operations(later, "create_job", "ok"):
                    job_id = creation.response["job_id"]
                    message = f"revoked worker {name} received shares of job {job_id}"
                    report.check_condition(4, job_id not in event["job_ids"], message)


def discount_revoked_refusals(operations):
    """Return the revoked holders. A refusal of their certificate can interrupt an operation that takes effect."""
    revocation_times = {
        each.arguments["name"]: each.started_at
        for each in reversed(select_operations(operations, "revoke"))
        if each.arguments["role"] == "holder"
    }
    for each in operations:
        if each.finished_at > revocation_times.get(each.client, math.inf) and "revoked" in (each.error or ""):
            each.outcome = "unknown"
    return set(revocation_times)


def check_exclusions(report, operations, events):
    faulty = {index for event in events if event.get("action") == "corrupt permanently" for index in event["indexes"]}
    for status in select_operations(operations, "get_cluster_status", "ok"):
        healthy = sorted(set(status.response["excluded_workers"]) - faulty)
        report.check_condition(5, not healthy, f"operation {status.id}: healthy workers {healthy} are excluded")


def check_mask_uses(report, events):
    attempt_ids = defaultdict(set)
    for event in events:
        for name in event["names"] if event["type"] == "mask_use" else ():
            attempt_ids[name].add(event["attempt_id"])
    for name, ids in attempt_ids.items():
        report.check_condition(4, len(ids) == 1, f"mask {name} served attempts {sorted(ids)}")
        report.counts["masks used"] += 1


def check_history(path, clock_skew_seconds=DEFAULT_CLOCK_SKEW_SECONDS):
    operations, events = read_history(path)
    report, operations_by_job, final_states = Report(), defaultdict(list), {}
    revoked_holders = discount_revoked_refusals(operations)
    for operation in operations:
        operations_by_job[operation.job_id].append(operation)
        report.counts[f"{operation.name} {operation.outcome}"] += 1
    for creation in select_operations(operations, "create_job", "ok"):
        job_operations = operations_by_job[creation.response["job_id"]]
        JobChecker(report, creation, job_operations, events, clock_skew_seconds, revoked_holders).check_job(
            final_states
        )
    check_revocations(report, operations, events)
    check_exclusions(report, operations, events)
    check_mask_uses(report, events)
    statuses = select_operations(operations, "get_status", "ok")
    for event in events:
        if event["type"] == "window":
            check_window(report, event, statuses)
        elif event["type"] == "fault":
            report.counts[f"faults: {event['action']}"] += 1
        elif event["type"] == "counts":
            report.counts.update(event["counts"])
    return report


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("history")
    parser.add_argument(
        "--clock-skew",
        type=float,
        default=DEFAULT_CLOCK_SKEW_SECONDS,
        help="seconds by which the cluster's time may differ from the workload's",
    )
    arguments = parser.parse_args()
    report = check_history(arguments.history, arguments.clock_skew)
    print(report.format_text())
    sys.exit(0 if report.is_valid else 1)


if __name__ == "__main__":
    run_command()
