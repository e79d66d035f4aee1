"""Invariants of the metadata, the disks and the processes' memory."""

from collections import Counter, defaultdict

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import Commit, JobRecord, Manifest, decode_record, format_commit_name, list_batches
from coded_kmeans.coordinator.state.catalog import (
    JOB_PREFIX,
    TOMBSTONE_PREFIX,
    BatchCopy,
    TaskResult,
    format_data_prefix,
)
from coded_kmeans.coordinator.state.speculation import list_speculative_batches
from coded_kmeans.coordinator.state.uploads.staging import Staging

SHARE_KINDS = (
    "rows",
    "centers",
    "release",
    "counts",
    "fallback",
    "history",
    "labels",
    "totals",
    "outcomes",
    "statistics",
)
RECONNECT_SECONDS = 3.0


class StorageMonitor:
    """Checks every transaction and every disk write."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._shares = defaultdict(dict)
        """The data of each object that each worker has ever stored."""
        self._positions = {}
        self._result_writers = {}
        """By the key of each result and the name of each output: its writers before the result's transaction."""
        self._result_times = {}
        self._rewritten_shares = set()
        """The name and the worker index of each share that was lost and stored again."""
        self.workers_by_job = defaultdict(set)
        """The workers that have ever stored an object of each job."""

    def _check(self, condition, message):
        if not condition:
            self._cluster.scheduler.report_violation(message)

    def _update_positions(self):
        """A replaced worker keeps its entry."""
        for members in self._cluster.read_groups():
            self._positions |= {worker_index: position for position, worker_index in enumerate(members)}

    def check_write(self, worker_index, name, data):
        self._update_positions()
        self.workers_by_job[parse_object_name(name)[0]].add(worker_index)
        if "/commit-" in name:
            job_id, iteration = name.split("/commit-")
            job = self._cluster.read_record(JOB_PREFIX + job_id, JobRecord)
            is_committed = job is None or (job.sealed_at is not None and job.committed_iteration >= int(iteration))
            self._check(is_committed, f"worker {worker_index} stored {name} before its transaction")
        if parse_object_name(name)[1] not in SHARE_KINDS:
            return
        for other_index, other_data in self._shares[name].items():
            is_corrupted = not self._cluster.miscomputing_workers.isdisjoint((worker_index, other_index))
            if self._positions[other_index] == self._positions[worker_index] and not is_corrupted:
                self._check(data == other_data, f"worker {worker_index} stored a different share of {name}")
        if worker_index in self._shares[name]:
            self._rewritten_shares.add((name, worker_index))
        self._shares[name][worker_index] = data

    def _count_copies(self, name):
        return len({self._positions[worker_index] for worker_index in self._shares[name]})

    def list_writers(self, name):
        return set(self._shares[name])

    def list_quorum_objects(self):
        return {name for name in self._shares if self._count_copies(name) >= self._cluster.config.group.quorum}

    def _check_quorum(self, key, names):
        for name in names:
            count = self._count_copies(name)
            self._check(count >= self._cluster.config.group.quorum, f"{key} names {name}, stored by {count} workers")

    def check_transaction(self, writes):
        entries = self._cluster.database.entries
        self._update_positions()
        for key, value in writes.items():
            if key.startswith(JOB_PREFIX) and value is not None:
                self._check_job_change(self._cluster.read_record(key, JobRecord), decode_record(value, JobRecord))
            if not key.startswith("data/") or "/staging/" in key:
                continue
            job_id = key.split("/")[1]
            if value is None and ("/validation/" in key or "/copy/" in key or self._is_earlier_result(key)):
                continue
            if value is None and (self._has_lost_quorum(key) or self._is_unused_speculation(job_id, key)):
                continue
            if value is None:
                is_released = TOMBSTONE_PREFIX + job_id in entries or self._is_withdrawal(job_id, key, writes)
                self._check(is_released, f"{key} was deleted without a tombstone or a withdrawal")
                continue
            self._check(key not in entries, f"{key} was overwritten")
            if "/manifest/" in key:
                job = self._cluster.read_record(JOB_PREFIX + job_id, JobRecord)
                self._check(job.state == "open", f"{key} was written in state {job.state}")
                self._check_validation(job_id, decode_record(value, Manifest))
                self._check_quorum(key, [segment.object_name for segment in decode_record(value, Manifest).segments])
            elif "/result/" in key:
                attempt_id = decode_record(value, TaskResult).attempt_id
                names = [name for name in self._shares if name.endswith(attempt_id)]
                self._result_writers[key] = {name: self.list_writers(name) for name in names}
                self._result_times[key] = self._cluster.scheduler.now
                self._check_quorum(key, names)
            elif "/copy/" in key:
                self._check_quorum(key, decode_record(value, BatchCopy).object_names)
            elif "/commit/" in key:
                commit = decode_record(value, Commit)
                self._check(len(commit.releases) == len(commit.centers), f"{key} lacks releases")
                self._check_quorum(key, commit.object_names)

    def _is_reachable_since(self, worker_index, start_time):
        """Return whether no pause, restart or link fault has kept the worker from a coordinator since `start_time`."""
        worker, fabric = self._cluster.workers[worker_index], self._cluster.fabric
        links = [(worker.host, coordinator.host) for coordinator in self._cluster.coordinators]
        links += [link[::-1] for link in links]
        if not worker.is_up or worker.loop.is_paused or any(link in fabric.blocked_links for link in links):
            return False
        restored_at = max(worker.loop.resumed_at, *(fabric.link_restoration_times.get(link, 0) for link in links))
        return restored_at == 0 or restored_at + RECONNECT_SECONDS < start_time

    def _has_lost_quorum(self, key):
        """Return whether an uncommitted output has lost its quorum, and too few copies are reachable for a repair."""
        cluster, group = self._cluster, self._cluster.config.group
        commits = cluster.read_records(format_data_prefix(key.split("/")[1], "commit/"), Commit)
        committed = {name for each in commits for name in each.object_names}
        members = set(sum(cluster.read_groups(), ())) - cluster.corrupted_workers
        has_update = f"{key.rsplit('/', 2)[0]}/update/000000" in cluster.database.entries

        def is_kept(name, index):
            disk = cluster.disks[index]
            is_readable = disk.objects.get(name) is not None and not disk.state_counts["unreadable"]
            return is_readable and (name, index) not in self._rewritten_shares

        def count_kept(name, indexes):
            return sum(is_kept(name, index) for index in indexes)

        reachable = [index for index in members if self._is_reachable_since(index, self._result_times.get(key, 0))]
        return any(
            count_kept(name, writers & members) - group.fault_threshold < group.minimum_sender_count
            and count_kept(name, reachable) < group.minimum_sender_count
            for name, writers in self._result_writers.get(key, {}).items()
            if name not in committed and not (has_update and "/totals-" in name)
        )

    def _is_unused_speculation(self, job_id, key):
        """Return whether `key` is the result of a speculative batch that was withdrawn, or that the seal omits."""
        cluster = self._cluster
        if "/speculate/" not in key or not (job := cluster.read_record(JOB_PREFIX + job_id, JobRecord)):
            return False
        batches = list_speculative_batches(cluster.config, job, read_manifests(cluster, job_id))
        return key not in {each.format_key() for each in batches}

    def _is_earlier_result(self, key):
        entry = self._cluster.database.entries.get(key)
        return entry is not None and entry.value[0] < 3 and "/result/" in key

    def _list_validating(self, job_id):
        stagings = self._cluster.read_records(format_data_prefix(job_id, "staging/"), Staging)
        return [staging for staging in stagings if staging.state == "validating"]

    def _check_validation(self, job_id, manifest):
        validated_indexes = [
            index
            for staging in self._list_validating(job_id)
            for validation in staging.validations
            for index in validation.segment_indexes
            if staging.upload_id == manifest.upload_id
            and staging.get_task_key(validation).format_key() in self._cluster.database.entries
        ]
        is_validated = sorted(validated_indexes) == list(range(len(manifest.segments)))
        self._check(is_validated, f"{manifest.name} was acknowledged before its validation")

    def _is_withdrawal(self, job_id, key, writes):
        if "/manifest/" not in key or JOB_PREFIX + job_id not in writes:
            return False
        old = self._cluster.read_record(JOB_PREFIX + job_id, JobRecord)
        new, manifest = decode_record(writes[JOB_PREFIX + job_id], JobRecord), self._cluster.read_record(key, Manifest)
        is_recorded = [each.upload_id for each in new.withdrawals[len(old.withdrawals) :]] == [manifest.upload_id]
        return old.state == "open" and is_recorded and new.row_count == old.row_count - manifest.row_count

    def _check_job_change(self, old, new):
        if old is not None:
            self._check(new.committed_iteration - old.committed_iteration in (0, 1), f"{old} became {new}")
            self._check(old.state != "succeeded" or old == new, f"{old} became {new}")
            self._check(new.is_closed >= old.is_closed, f"{old} became {new}")
            if (old.state, new.state) in (("open", "running"), ("open", "failed")):
                self._check(not self._list_validating(new.job_id), f"{new} was sealed during a validation")
            if old.state != "open":
                self._check(new.state != "open" and new.row_count == old.row_count, f"{old} became {new}")


def read_manifests(cluster, job_id):
    manifests = cluster.read_records(format_data_prefix(job_id, "manifest/"), Manifest)
    return tuple(sorted(manifests, key=lambda manifest: manifest.sequence))


def list_last_commit_objects(cluster, job_id, group_index):
    """Return the names of the group's centers and labels in the job's last commit."""
    job = cluster.read_record(JOB_PREFIX + job_id, JobRecord)
    commit = cluster.read_records(format_data_prefix(job_id, "commit/"), Commit)[-1]
    batches = list_batches(job, read_manifests(cluster, job_id), cluster.config)
    labels = [commit.labels[batch.index] for batch in batches if commit.label_groups[batch.index] == group_index]
    return [commit.centers[group_index], commit.releases[group_index], *labels]


def list_storage_differences(cluster, job_id):
    """Compare each group member's disk with what a succeeded or deleted job should leave on it."""
    expected_names = defaultdict(set)
    if job := cluster.read_record(JOB_PREFIX + job_id, JobRecord):
        batches = list_batches(job, read_manifests(cluster, job_id), cluster.config)
        for commit in cluster.read_records(format_data_prefix(job_id, "commit/"), Commit):
            for group_index, name in enumerate(commit.centers):
                record_names = format_commit_name(job_id, 0), format_commit_name(job_id, commit.iteration)
                expected_names[group_index] |= {name, commit.releases[group_index], *record_names}
            if commit.iteration == job.parameters.iteration_count:
                expected_names[0] |= {
                    commit.counts,
                    commit.fallback,
                    *filter(None, [commit.statistics, commit.history]),
                }
            for batch in batches:
                expected_names[commit.label_groups[batch.index]].add(commit.labels[batch.index])
    differences = [] if job else [f"{each.key} remains" for each in cluster.database.get_range(f"data/{job_id}/")]
    for group_index, members in enumerate(cluster.read_groups()):
        for index in members:
            objects = {name: data for name, data in cluster.disks[index].objects.items() if name.startswith(job_id)}
            expected = expected_names[group_index]
            differences += [f"worker {index} lacks {name}" for name in sorted(expected) if objects.get(name) is None]
            differences += [f"worker {index} keeps {name}" for name in objects if name not in expected]
    return differences


def list_leaks(cluster):
    """Describe the state that an idle cluster should not have."""
    config, leaks = cluster.config, []
    worker_count, coordinator_count = len(config.worker_addresses), len(config.coordinator_addresses)
    for machine in filter(lambda machine: machine.is_up, cluster.workers):
        if attempts := machine.service._router.attempts:
            leaks.append(f"{machine.host} keeps {[attempt.plan for attempt in attempts.values()]}")
        supervisors = machine.service._supervisors
        if machine.service._plans or any(each._attempts for each in supervisors):
            leaks.append(f"{machine.host} keeps the plans {list(machine.service._plans.values())}")
        for engine in machine.engines.values():
            if engine.is_started and not engine.loop.is_killed and engine.service.router.attempts:
                leaks.append(f"an engine of {machine.host} keeps {len(engine.service.router.attempts)} attempts")
        early_frames = machine.service._router._early.values()
        reserved_bytes = config.worker_memory_budget_bytes // 2 - machine.service._router._early_bytes_left
        if reserved_bytes != sum(each.byte_count for each in early_frames) or any(
            each.expiry.cancelled() or each.expiry.when() < cluster.scheduler.now for each in early_frames
        ):
            leaks.append(f"{machine.host} keeps {reserved_bytes} bytes of early frames that do not expire")
        mesh_count = len(machine.service._engine._meshes)
        task_limit = 2 + coordinator_count + mesh_count * worker_count + len(supervisors)
        if (task_count := len(machine.loop.list_tasks())) > task_limit:
            leaks.append(f"{machine.host} has {task_count} tasks")
    for machine in cluster.coordinators:
        context = machine.service._context
        if context.registry.attempt_handlers or context.stalls:
            leaks.append(f"{machine.host} keeps {len(context.registry.attempt_handlers)} attempts and {context.stalls}")
        if context.view.own_claims:
            leaks.append(f"{machine.host} keeps the claims {context.view.own_claims}")
        if (task_count := len(machine.loop.list_tasks())) > 14 + 4 * config.group_count:
            leaks.append(f"{machine.host} has {task_count} tasks")
    connections = cluster.fabric.connections
    leaks += [f"{each.identity} queues {each.queued_bytes} bytes" for each in connections if each.queued_bytes]
    pairs = Counter((each.identity, each.peer, each.lane) for each in connections if not each.remote.is_closed)
    return leaks + [f"{pair} has {count} connections" for pair, count in pairs.items() if count > 3]
