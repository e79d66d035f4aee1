"""Predicts each site's traffic, the job without it, and the uplink that the window needs (journal/sites.md)."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from coded_kmeans.api.sites import SiteProperties
from coded_kmeans.planning.prediction import JobAttempts, create_pauses
from coded_kmeans.planning.timing import TCP_PAYLOAD_BYTES_PER_MEGABIT, Machine, Pauses
from coded_kmeans.planning.uplinks import compute_uplink_factor, compute_worker_rate, limit_lane_count
from coded_kmeans.planning.workload import Workload

BISECTION_STEP_COUNT = 40
MAXIMUM_UPLINK_FACTOR = 4
"""An uplink of this multiple of its workers' own links no longer limits them."""
SLOW_SITE_RATE_FACTOR = 0.9
"""The rate of the other sites while they leave a slow one behind (journal/site-rates.md)."""


@dataclass(frozen=True)
class SiteLoad:
    site: SiteProperties
    member_counts: tuple[int, ...]
    """The site's workers in each group."""
    has_every_coordinator: bool
    blocks_etcd_quorum: bool
    """Whether the etcd members of the other sites are no majority."""

    def compute_uplink_factor(self, group_size: int) -> float:
        return compute_uplink_factor(self.member_counts, group_size)


@dataclass(frozen=True)
class SitePrediction:
    """docs/cost.md defines the fields."""

    name: str
    workers_per_group: int
    uplink_bytes: int
    outage_job_seconds: float | None
    uplink_megabits_per_second: float | None
    required_megabits_per_second: float | None
    outage_required_megabits_per_second: float | None
    masked_outage_job_seconds: float | None
    masked_required_megabits_per_second: float | None


def find_uplink_rate(loads: Sequence[SiteLoad], group_size: int) -> float:
    return compute_worker_rate(((load.site, load.member_counts) for load in loads), group_size)


def limit_machine(machine: Machine, loads: Sequence[SiteLoad], group_size: int, slack: int = 0) -> Machine:
    """Return `machine` at the rate of the slowest site's workers, with the delay between the two furthest sites.

    The groups leave that site behind if it has at most `slack` members in each, and the others are then faster.
    """
    loads = sorted(
        (load for load in loads if any(load.member_counts)), key=lambda load: find_uplink_rate([load], group_size)
    )
    rate = find_uplink_rate(loads, group_size)
    if loads and max(loads[0].member_counts) <= slack:
        rate = max(rate, SLOW_SITE_RATE_FACTOR * find_uplink_rate(loads[1:], group_size))
    round_trips = sorted(load.site.round_trip_milliseconds or 0 for load in loads)
    one_way_seconds = sum(round_trips[-2:]) / 4000 if len(loads) > 1 else 0
    return replace(
        machine,
        uplink_bytes_per_second=rate,
        site_worker_count=min((sum(load.member_counts) for load in loads), default=1),
        hop_seconds=machine.hop_seconds + one_way_seconds,
        delay_seconds=one_way_seconds,
    )


def _find_required_rate(
    get_job: Callable[[float], JobAttempts],
    machine: Machine,
    pauses: Pauses,
    window_seconds: float,
    has_masks: bool = False,
) -> float | None:
    """Return the lowest Mbit/s per worker with which the job meets the window, or None if `machine` is too slow."""

    def meets_window(bytes_per_second: float) -> bool:
        limited_machine = replace(machine, uplink_bytes_per_second=bytes_per_second)
        seconds = get_job(bytes_per_second).predict_seconds(limited_machine, pauses)
        return (seconds.masked_job if has_masks else seconds.job) <= window_seconds

    insufficient_rate, sufficient_rate = 0.0, MAXIMUM_UPLINK_FACTOR * machine.bytes_per_second
    if not meets_window(sufficient_rate):
        return None
    for _ in range(BISECTION_STEP_COUNT):
        if meets_window(rate := (insufficient_rate + sufficient_rate) / 2):
            sufficient_rate = rate
        else:
            insufficient_rate = rate
    return sufficient_rate / TCP_PAYLOAD_BYTES_PER_MEGABIT


def predict_sites(
    workload: Workload, machine: Machine, loads: Sequence[SiteLoad], paused_count: int | None, window_seconds: float
) -> list[SitePrediction]:
    """`machine` describes a worker without the limits of the sites."""
    jobs: dict[int, JobAttempts] = {}

    def get_job(bytes_per_second: float) -> JobAttempts:
        """The uplinks decide for how many lanes the batches are sized."""
        if (lane_count := limit_lane_count(workload.lane_count, bytes_per_second)) not in jobs:
            jobs[lane_count] = JobAttempts(replace(workload, uplink_bytes_per_second=bytes_per_second))
        return jobs[lane_count]

    job, group_size = get_job(workload.uplink_bytes_per_second), workload.cluster.group_size
    pauses = create_pauses(workload.cluster, paused_count)
    outages = {
        load.site.name: outage
        for load in loads
        if not (load.has_every_coordinator or load.blocks_etcd_quorum)
        and math.isfinite((outage := replace(pauses, down_counts=load.member_counts)).predict_factor())
    }
    delayed_machine = limit_machine(machine, loads, group_size)
    rate = _find_required_rate(get_job, delayed_machine, pauses, window_seconds)
    worst_outage = max(outages.values(), key=Pauses.predict_factor, default=None)
    outage_rate = _find_required_rate(get_job, delayed_machine, worst_outage, window_seconds) if worst_outage else None
    masked_rate = _find_required_rate(get_job, delayed_machine, worst_outage or pauses, window_seconds, has_masks=True)
    worker_bytes = job.count_traffic(workload.cluster).job / (workload.cluster.group_count * group_size)

    def predict_site(load: SiteLoad) -> SitePrediction:
        factor, outage = load.compute_uplink_factor(group_size), outages.get(load.site.name)
        remaining_machine = limit_machine(machine, [other for other in loads if other is not load], group_size)
        outage_seconds = job.predict_seconds(remaining_machine, outage) if outage else None
        return SitePrediction(
            name=load.site.name,
            workers_per_group=max(load.member_counts),
            uplink_bytes=round(factor * worker_bytes),
            outage_job_seconds=outage_seconds.job if outage_seconds else None,
            uplink_megabits_per_second=load.site.uplink_megabits_per_second,
            required_megabits_per_second=rate and factor * rate,
            outage_required_megabits_per_second=outage_rate and factor * outage_rate,
            masked_outage_job_seconds=outage_seconds.masked_job if outage_seconds else None,
            masked_required_megabits_per_second=masked_rate and factor * masked_rate,
        )

    return list(map(predict_site, loads))
