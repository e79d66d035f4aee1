"""Everything that a seed decides before the run: the cluster, the job, the uploads and the faults."""

import math
from dataclasses import dataclass, field, replace
from random import Random

import numpy as np
from msgspec import structs

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.coding.group import GroupParameters
from tests.simulation.corruption import PERMANENT_CORRUPTION_KINDS, TRANSIENT_CORRUPTION_KINDS
from tests.simulation.degradation import DEGRADATION_KINDS, SITE_FAULT_KINDS
from tests.simulation.faults import (
    DATA_LOSS_KINDS,
    FAULT_KINDS,
    PERMANENT_FAULT_KINDS,
    ROLE_FAULT_KINDS,
    ROTATION_PERIODS,
)

PHASE_EVENT_COUNTS = {
    "create": 1,
    "upload": 25,
    "acknowledgement": 3,
    "seal": 1,
    "protocol": 45,
    "repair": 5,
    "commit": 4,
    "download": 12,
    "delete": 1,
}
"""A fault starts at one of the first so many events of its phase."""
FIRST_WITHDRAWAL_SEED = 10_000
"""Lower seeds have no withdrawals, so that the regression seeds keep their scenarios."""
FIRST_INVALID_UPLOAD_SEED = 30_000
UPLOAD_DEFECTS = ("range", "weight", "inconsistent")
FIRST_CHECKED_SEED = 50_000
"""From this seed on, every group has two surplus answers. Most groups of lower seeds have none."""
FIRST_CORRUPTION_SEED = 100_000
"""From this seed on, the mode is `corruption`."""
FIRST_MIXED_SEED = 200_000
"""From this seed on, the mode is `faults`, with two jobs, flipped bits, wrong clocks and a revocation as well."""
FIRST_MASK_SEED = 300_000
"""From this seed on, those jobs also have stored masks."""
FIRST_ROLE_SEED = 400_000
"""From this seed on, up to three jobs compete for memory and leaders, and faults aim at roles and early batches."""
FIRST_DEGRADATION_SEED = 500_000
"""From this seed on, S workers are degraded until the job has finished, and every request has a delayed duplicate."""
FIRST_SITE_SEED = 600_000
"""From this seed on, S > T, and a site of T workers per group fails while S - T others are paused."""
SITE_GROUP = GroupParameters(12, 2, 3, 2)
COORDINATOR_FAULT_KINDS = ("kill_coordinator", "pause_coordinator", "isolate_coordinator")
ROLE_EVENT_COUNTS = {
    "validate/pivot owner": 30,
    "assign/pivot owner": 12,
    "update/pivot owner": 10,
    "update/update leader": 60,
}
EARLY_BATCH_FAULT_KINDS = (
    "kill_coordinator",
    "pause_coordinator",
    "cancel_and_retry_job",
    "lose_metadata_quorum",
    "pause_workers",
    "kill_workers",
    "fill_disks",
    "wipe_and_pause_workers",
    "reset_connections",
)
_PHASE_WEIGHTS = (1, 4, 3, 3, 10, 2, 4, 3, 1)
_GROUP_WEIGHTS = {
    GroupParameters(4, 1, 1): 24,
    GroupParameters(5, 1, 1): 3,
    GroupParameters(6, 1, 1): 1,
    GroupParameters(7, 1, 2): 1,
    GroupParameters(7, 2, 2): 1,
}
_CHECKED_GROUP_WEIGHTS = {
    GroupParameters(6, 1, 1, 2): 8,
    GroupParameters(7, 1, 1, 2): 2,
    GroupParameters(9, 2, 2, 2): 1,
}


@dataclass(frozen=True)
class Upload:
    holder: str
    name: str
    start_seconds: float
    """Since the creation of the job."""
    rows: np.ndarray = field(repr=False)
    withdrawal_seconds: float | None = None
    """Since the creation of the job."""
    is_repeated_after_withdrawal: bool = False
    defect: str | None = None
    """Of a first version of the upload, which must be refused."""


@dataclass(frozen=True)
class Fault:
    kind: str
    phase: str
    event_number: int
    delay_seconds: float
    duration_seconds: float


@dataclass(frozen=True)
class Scenario:
    cluster: ClusterConfig
    latency_seconds: float
    socket_buffer_bytes: int
    batch_block_limit: int
    iteration_count: int
    precision_bits: int
    initial_centers: np.ndarray = field(repr=False)
    uploads: tuple[Upload, ...]
    seal_seconds: float
    has_cutoff: bool
    is_deleted_by_retention: bool
    mode: str
    """`faults`: any `faults`. `rotation`: S workers always paused. `outage`: S + 1 workers down once.
    `permanent`: one fault that lasts until every holder has its results, and short ones that lose no data.
    `corruption`: flipped bits and wrong clocks, in groups with two surplus answers."""
    rotation_seconds: float
    faults: tuple[Fault, ...]
    minimum_release_size: int | None = None
    expected_row_count: int | None = None
    batch_memory_factor: float = 1.0
    start_seconds: float = 0.0
    engine_counts: tuple[int, ...] = (0,)
    """Repeated over the workers. With engines, every batch, validation and preparation runs in one."""
    other_jobs: tuple["Scenario", ...] = ()
    """They run on the same cluster, at the same time. Their own `cluster` and `faults` are not used."""


def _draw_fault(random, kind, phase):
    delay_seconds = random.choice([0.0, random.uniform(0, 0.05), random.uniform(0, 0.3)])
    duration_seconds = random.choice([0.1, 1.0, 1.0, 4.0, 4.0, 8.0, 15.0]) * random.uniform(0.7, 1.3)
    return Fault(kind, phase, random.randint(1, PHASE_EVENT_COUNTS[phase]), delay_seconds, duration_seconds)


def _add_withdrawals(scenario, random, generator):
    """Add uploads that are withdrawn at once or close to the seal, and a fault during the first withdrawal."""
    uploads, faults = list(scenario.uploads), list(scenario.faults)
    for index in range(random.randint(1, 2)):
        other = random.choice(scenario.uploads)
        seconds = random.choice([0.0, scenario.seal_seconds + random.uniform(-0.1, 0.2)])
        rows = generator.random(other.rows.shape)
        uploads.append(Upload(other.holder, f"withdrawable-{index}", 0.0, rows, seconds, random.random() < 0.5))
    if scenario.mode == "faults":
        fault = _draw_fault(random, random.choice(FAULT_KINDS), "seal")
        faults.append(replace(fault, phase="withdrawal"))
    return replace(scenario, uploads=tuple(uploads), faults=tuple(faults))


def _add_defects(scenario, random):
    """Under rotating pauses no attempt may be abandoned, so those schedules get no defects."""
    defects = (None,) if scenario.mode == "rotation" else (None, *UPLOAD_DEFECTS)
    uploads = tuple(replace(each, defect=random.choice(defects)) for each in scenario.uploads)
    kinds = random.choices(FAULT_KINDS, k=2 if scenario.mode == "faults" else 0)
    faults = [replace(_draw_fault(random, kind, "upload"), phase="validation") for kind in kinds]
    return replace(scenario, uploads=uploads, faults=(*scenario.faults, *faults))


def _draw_corruptions(seed, random):
    """By `seed % 4`: transient faults, those with S workers down, a permanent fault, and both kinds of fault."""
    has_down_workers, has_permanent_fault = seed % 4 == 1, seed % 4 > 1
    faults = [replace(_draw_fault(random, "skew_minority_of_clocks", "create"), duration_seconds=math.inf)]
    if has_down_workers:
        faults.append(replace(_draw_fault(random, "stop_tolerated_workers", "seal"), duration_seconds=math.inf))
    if has_permanent_fault:
        kind = PERMANENT_CORRUPTION_KINDS[seed // 4 % len(PERMANENT_CORRUPTION_KINDS)]
        faults.append(replace(_draw_fault(random, kind, "protocol"), duration_seconds=math.inf))
    if seed % 4 != 2:
        kinds = random.choices(TRANSIENT_CORRUPTION_KINDS, k=random.randint(3, 10))
        phases = random.choices(["protocol", "validation", "repair"], [5, 2, 1], k=len(kinds))
        faults += [
            replace(_draw_fault(random, kind, "upload" if phase == "validation" else phase), phase=phase)
            for kind, phase in zip(kinds, phases, strict=True)
        ]
    if not has_permanent_fault and random.random() < 0.5:
        faults.append(_draw_fault(random, "corrupt_stored_shares", random.choice(["seal", "protocol"])))
    return faults


def _draw_mixed_scenario(seed):
    random = Random(f"mixed {seed}")
    first, second = (
        replace(job, minimum_release_size=random.choice([None, 1, 4, 8]))
        for job in (
            _draw_job(seed, _CHECKED_GROUP_WEIGHTS, "faults"),
            _draw_job(2**32 + seed, _GROUP_WEIGHTS, "faults"),
        )
    )
    second = replace(
        second,
        uploads=tuple(replace(each, holder=f"other-{each.holder}") for each in second.uploads),
        start_seconds=random.uniform(0, 4),
        is_deleted_by_retention=False,
    )
    faults = (
        *first.faults,
        *_draw_corruptions(0, random),
        _draw_fault(random, "revoke_worker", random.choice(["create", "upload", "protocol"])),
    )
    return replace(first, faults=faults, other_jobs=(second,))


def _provide_spares(scenario):
    """A revoked worker never returns, so every replacement needs a spare."""
    spare_count = sum(fault.kind in ("replace_worker", "revoke_worker") for fault in scenario.faults)
    addresses = _create_addresses("worker", scenario.cluster.group_count * scenario.cluster.group_size + spare_count)
    return replace(scenario, cluster=structs.replace(scenario.cluster, worker_addresses=addresses))


def _add_masks(scenario, random):
    """The seals are later, which leaves time for a preparation. A fault and a flipped bit start during it."""

    def expect_rows(job):
        row_count = sum(len(upload.rows) for upload in job.uploads)
        return replace(job, expected_row_count=row_count, seal_seconds=job.seal_seconds + random.uniform(10, 30))

    kinds = random.choice(FAULT_KINDS), random.choice(TRANSIENT_CORRUPTION_KINDS)
    faults = [replace(_draw_fault(random, kind, "download"), phase="preparation") for kind in kinds]
    other_jobs = tuple(map(expect_rows, scenario.other_jobs))
    return replace(expect_rows(scenario), other_jobs=other_jobs, faults=(*scenario.faults, *faults))


def _draw_role_faults(seed, random, fault_threshold, job_count):
    """By `seed % 3`: S permanent role faults, transient ones, and faults while an early batch waits."""
    faults = []
    for _ in range(random.randint(2, 5) if seed % 3 else fault_threshold):
        seconds = random.choice([0.3, 1.0, 4.0, 8.0, 15.0, 70.0]) * random.uniform(0.7, 1.3) if seed % 3 else math.inf
        if seed % 3 == 2:
            kind, delay_seconds = random.choice(EARLY_BATCH_FAULT_KINDS), random.choice([0.0, random.uniform(0, 1)])
            faults.append(Fault(kind, "early batch", random.randint(1, 2 * job_count), delay_seconds, seconds))
        else:
            role, event_count = random.choice(list(ROLE_EVENT_COUNTS.items()))
            faults.append(Fault(random.choice(ROLE_FAULT_KINDS), role, random.randint(1, event_count), 0.0, seconds))
    return tuple(faults)


def _draw_role_scenario(seed):
    """The jobs are sealed at about the same time, and have 2 to 4 batches each."""
    random, generator = Random(f"roles {seed}"), np.random.default_rng(seed)
    base = replace(_draw_job(seed, _CHECKED_GROUP_WEIGHTS, "faults"), has_cutoff=False, is_deleted_by_retention=False)
    group, has_masks, jobs = base.cluster.group, random.random() < 0.4, []
    for holder in "abc"[: random.randint(1, 3)]:
        rows = generator.random((random.randint(3, 8) * group.block_row_count, base.initial_centers.shape[1]))
        job = replace(
            base,
            uploads=(Upload(holder, "upload", 0.0, rows),),
            batch_block_limit=2,
            iteration_count=2,
            expected_row_count=len(rows) if has_masks else None,
            seal_seconds=(15 if has_masks else 2) + random.uniform(0, 1),
        )
        jobs.append(job)
    return replace(
        jobs[0],
        other_jobs=tuple(jobs[1:]),
        batch_memory_factor=random.choice([1.0, 1.7, 3.0, 8.0]),
        faults=_draw_role_faults(seed, random, group.fault_threshold, len(jobs)),
    )


def _draw_degradation_scenario(seed):
    """Coordinators fail meanwhile. With every third seed, the degradation is transient and a group is replaced."""
    random, has_replacements = Random(f"degradation {seed}"), seed % 3 == 0
    scenario = _draw_job(seed, _CHECKED_GROUP_WEIGHTS, "permanent")
    phase = random.choice(["create", "upload", "seal", "protocol"])
    degradation = _draw_fault(random, DEGRADATION_KINDS[seed % len(DEGRADATION_KINDS)], phase)
    faults = [
        Fault("duplicate_requests", "create", 1, 0.0, math.inf),
        replace(
            degradation,
            event_number=min(degradation.event_number, 6 if phase == "upload" else 10),
            duration_seconds=random.uniform(5, 40) if has_replacements else math.inf,
        ),
    ]
    for phase in random.choices(list(PHASE_EVENT_COUNTS), _PHASE_WEIGHTS, k=random.randint(1, 3)):
        faults.append(_draw_fault(random, random.choice(COORDINATOR_FAULT_KINDS), phase))
    cluster = scenario.cluster
    if has_replacements:
        phase = random.choice(["upload", "seal", "protocol", "commit"])
        faults.append(Fault("replace_group", phase, 1, random.uniform(0, 0.3), 0.0))
        addresses = _create_addresses("worker", (cluster.group_count + 1) * cluster.group_size)
        cluster = structs.replace(cluster, worker_addresses=addresses)
    return replace(scenario, cluster=cluster, faults=tuple(faults))


def _draw_site_scenario(seed):
    """The site fails until the end, or returns. A bit is flipped in a third of the schedules, and a third has masks."""
    random, group = Random(f"sites {seed}"), SITE_GROUP
    scenario = _draw_job(seed, {group: 1}, "permanent")
    site_count, indexes = group.size // group.privacy_threshold, range(len(scenario.cluster.worker_addresses))
    hosts = [SiteHost(f"worker-{index}") for index in indexes]
    sites = tuple(Site(name=f"site-{index}", hosts=tuple(hosts[index::site_count])) for index in range(site_count))
    kind, phase = SITE_FAULT_KINDS[seed % len(SITE_FAULT_KINDS)], random.choice(["create", "seal", "protocol"])
    seconds = random.choice([math.inf, math.inf, random.uniform(5, 90)])
    faults = [replace(_draw_fault(random, kind, phase), duration_seconds=seconds)]
    if seed % 3 == 1:
        faults.append(_draw_fault(random, random.choice(TRANSIENT_CORRUPTION_KINDS), "protocol"))
    uploads = tuple(replace(each, defect=None) for each in scenario.uploads if each.withdrawal_seconds is None)
    if seed % 3 == 2:
        row_count = sum(len(upload.rows) for upload in uploads)
        scenario = replace(scenario, expected_row_count=row_count, seal_seconds=scenario.seal_seconds + 15)
    return replace(scenario, cluster=structs.replace(scenario.cluster, sites=sites), uploads=uploads, faults=(*faults,))


def _create_addresses(role, count):
    return tuple(f"{role}-{index}:1" for index in range(count))


def draw_scenario(seed):
    if seed >= FIRST_SITE_SEED:
        return _draw_site_scenario(seed)
    if seed >= FIRST_DEGRADATION_SEED:
        return _draw_degradation_scenario(seed)
    if seed >= FIRST_ROLE_SEED:
        return _draw_role_scenario(seed)
    if seed >= FIRST_MASK_SEED:
        return _provide_spares(_add_masks(_draw_mixed_scenario(seed), Random(f"masks {seed}")))
    if seed >= FIRST_MIXED_SEED:
        return _provide_spares(_draw_mixed_scenario(seed))
    if seed >= FIRST_CORRUPTION_SEED:
        return _draw_job(seed, _CHECKED_GROUP_WEIGHTS, "corruption")
    mode = {0: "rotation", 1: "rotation", 2: "outage", 3: "permanent", 4: "permanent"}.get(seed % 10, "faults")
    return _draw_job(seed, _CHECKED_GROUP_WEIGHTS if seed >= FIRST_CHECKED_SEED else _GROUP_WEIGHTS, mode)


def _draw_job(seed, group_weights, mode):
    random, generator = Random(f"scenario {seed}"), np.random.default_rng(seed)
    (group,) = random.choices(list(group_weights), list(group_weights.values()))
    group_count = random.choice([1, 1, 1, 2, 2, 3] if group.size == 4 else [1, 1, 1, 1, 2])
    worker_count = group_count * group.size + random.randint(0, 2)
    cluster = ClusterConfig(
        cluster_id="simulation",
        privacy_threshold=group.privacy_threshold,
        fault_threshold=group.fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=_create_addresses("worker", worker_count),
        coordinator_addresses=_create_addresses("coordinator", random.choice([2, 2, 3])),
    )
    feature_count, seal_seconds = random.randint(1, 2), random.uniform(1.0, 4.0)
    uploads = []
    for index in range(random.randint(2, 4)):
        start_seconds = random.choice([0.0, seal_seconds - random.uniform(-0.1, 0.6)]) if index else 0.0
        rows = generator.random((random.randint(1, 3 * group.block_row_count), feature_count))
        uploads.append(Upload(random.choice("abc"), f"upload-{index}", start_seconds, rows))

    rotation_seconds = ROTATION_PERIODS[(seed // 10 * 2 + seed % 10) % len(ROTATION_PERIODS)]
    latency_seconds = random.choice([0.001, 0.004, 0.01])
    faults = []
    if mode == "corruption":
        faults = _draw_corruptions(seed, random)
    elif mode == "rotation":  # The job must last for several periods.
        latency_seconds = min(max(latency_seconds, rotation_seconds * random.uniform(0.002, 0.006)), 0.12)
    elif mode == "outage":
        faults = [_draw_fault(random, "exceed_fault_threshold", "protocol")]
    elif mode == "permanent":
        phases = random.choices(list(PHASE_EVENT_COUNTS), _PHASE_WEIGHTS, k=random.randint(1, 4))
        faults = [
            replace(_draw_fault(random, random.choice(PERMANENT_FAULT_KINDS), phases[0]), duration_seconds=math.inf)
        ]
        kinds = [kind for kind in FAULT_KINDS if kind not in DATA_LOSS_KINDS]
        faults += [_draw_fault(random, random.choice(kinds), phase) for phase in phases[1:]]
    else:
        phases = random.choices(list(PHASE_EVENT_COUNTS), _PHASE_WEIGHTS, k=random.randint(2, 10))
        faults = [_draw_fault(random, random.choice(FAULT_KINDS), phase) for phase in phases]
    scenario = Scenario(
        cluster=cluster,
        latency_seconds=latency_seconds,
        socket_buffer_bytes=random.choice([128, 1024, 65536]),
        batch_block_limit=random.choice([3, 4, 8]),
        iteration_count=random.choice([1, 2, 2]),
        precision_bits=random.randint(2, 3),
        initial_centers=generator.random((random.choice([1, 2, 2, 2, 2, 3, 3]), feature_count)),
        uploads=tuple(uploads),
        seal_seconds=seal_seconds,
        has_cutoff=mode in ("faults", "corruption") and random.random() < 0.3,
        is_deleted_by_retention=random.random() < 0.3,
        mode=mode,
        rotation_seconds=rotation_seconds,
        faults=tuple(faults),
        # At this precision, the default withholds nearly every center. Sizes 2 and 3 run the tests by holder.
        minimum_release_size=Random(f"release {seed}").choice([1, 1, 1, 2, 3, None]),
    )
    if seed < FIRST_WITHDRAWAL_SEED or mode == "corruption":
        return scenario
    scenario = _add_withdrawals(scenario, random, generator)
    return _add_defects(scenario, random) if seed >= FIRST_INVALID_UPLOAD_SEED else scenario
