"""What consecutive warm starts reveal of other holders' rows, without a release history and with it.

    python -m experiments.chain_leaks leaks | cost

The service's centers equal the reference's, so `leaks` runs that, in seeding versions 3 and 4. The estimators read only
the first holder's downloads and rows. `cost` counts the bytes and hops of the programs at the consortium's shape.
"""

import itertools
import sys
from collections import Counter

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, HistoryUpdate, UpdateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.release import choose_release_rule
from coded_kmeans.planning.programs import build_program
from experiments import center_leaks
from experiments.warm_start_chains import start_job

VERSIONS, CLUSTER_COUNT, ITERATION_COUNT, NIGHT_COUNT, SEED_COUNT = (3, 4), 32, 4, 6, 10
CASES = {
    "identical rows, 2 holders": ("student", 4000, 2, 0, 0),
    "identical rows, 8 holders": ("student", 4000, 8, 0, 0),
    "1 added row per holder, 2 holders": ("bank", 4000, 2, 1, 0),
    "3 replaced rows per holder, 2 holders": ("bank", 4000, 2, 3, 3),
    "5% replaced, 2 holders": ("bank", 4000, 2, 100, 100),
    "5% replaced, 8 holders": ("bank", 40_000, 8, 250, 250),
    "all replaced, 2 holders": ("bank", 4000, 2, 2000, 2000),
}
"""The data set of center_leaks.py, the row and holder counts, and each holder's nightly added and removed rows."""


def estimate_by_lines(before, after, own_change):
    """Yield (estimate, center) where the lines of two centers nearly meet, among clusters without own changes."""
    shifts = (after - before).astype(float)
    is_usable = (before[:, 0] >= 0) & (after[:, 0] >= 0) & shifts.any(axis=1) & ~own_change.any(axis=1)
    for first, second in itertools.combinations(np.flatnonzero(is_usable), 2):
        sizes = np.linalg.lstsq(shifts[[first, second]].T, before[second] - before[first])[0]
        points = before[first] + sizes[0] * shifts[first], before[second] - sizes[1] * shifts[second]
        is_close = np.linalg.norm(points[0] - points[1]) < 0.1 * np.linalg.norm(before[first] - before[second])
        if is_close and (sizes.min() > 9 or sizes.max() < -9):
            yield np.mean(points, axis=0), before[first]


def list_estimates(before, after, dataset):
    """Compare the latest release of each center before a job with that job's, as `center_leaks.Download`."""
    arguments = before.centers, after.centers, after.own_totals - before.own_totals
    estimates = [*estimate_by_lines(*arguments), *center_leaks.estimate_by_intersection(*arguments)]
    return [*estimates, *center_leaks.estimate_by_difference(*arguments, dataset)]


def measure_chain(version, dataset, row_count, holder_count, added_count, removed_count, seed):
    """Return the counts of the warm starts, and the inertia of the last one."""
    parameters = replace(center_leaks.create_parameters(dataset), cluster_count=CLUSTER_COUNT, seeding_version=version)
    own_count, counts, estimates, source = row_count // holder_count, Counter(), [], None
    all_rows = center_leaks.generate_rows(dataset, seed, [own_count + NIGHT_COUNT * added_count] * holder_count)
    totals_shape, members = (CLUSTER_COUNT, center_leaks.FEATURE_COUNT + 1), {}
    latest = center_leaks.Download(
        np.full((CLUSTER_COUNT, center_leaks.FEATURE_COUNT), -1), np.zeros(totals_shape, int)
    )
    for night in range(NIGHT_COUNT):
        indexes = np.arange(night * removed_count, own_count + night * added_count)
        uploads = [rows[indexes] for rows in all_rows]
        reference = start_job(parameters, source, uploads)
        for _ in range(ITERATION_COUNT - 1):
            reference.run_iteration(*zip(uploads))
        own_totals, labels = reference.compute_totals(uploads[0]), list(map(reference.assign, uploads))
        reference.run_iteration(*zip(uploads), is_final=True)
        download = center_leaks.Download(reference.released_quantized_centers, own_totals)
        estimates += list_estimates(latest, download, dataset)
        for index in np.flatnonzero(~reference.is_withheld):
            foreign = {(holder, row) for holder in range(1, holder_count) for row in indexes[labels[holder] == index]}
            counts["exposing"] += index in members and len(foreign ^ members[index]) in (1, 2)
            members[index], latest.centers[index], latest.own_totals[index] = foreign, *(x[index] for x in download)
        rows = np.vstack(uploads)
        new = reference.assign(rows)
        if source:
            old = source.assign(rows)
            counts["exchanged"] += sum(np.bincount(new[old == index]).argmax() != index for index in np.unique(old))
            counts["withheld"] += reference.is_withheld.sum()
        source = reference
    foreign_rows = quantize_rows(np.vstack(all_rows[1:]), parameters, "rows").astype(float)
    counts["recovered"] = center_leaks.score_estimates(estimates, foreign_rows)["approximate"]
    return counts, np.square(rows - reference.centers[new]).sum(axis=1).mean()


def compare_leaks():
    print(f"Of {SEED_COUNT * (NIGHT_COUNT - 1) * CLUSTER_COUNT} final centers of warm starts:")
    for case, version in itertools.product(CASES, VERSIONS):
        counts, inertias = zip(*(measure_chain(version, *CASES[case], seed) for seed in range(SEED_COUNT)), strict=True)
        names = "recovered", "exposing", "withheld", "exchanged"
        totals = ", ".join(f"{sum(each[name] for each in counts)} {name}" for name in names)
        print(f"{case}, version {version}: {totals}, inertia {np.mean(inertias):.3f}", flush=True)


def compare_costs():
    group = GroupParameters(150, 15, 15, 2)
    for version, holder_count in itertools.product(VERSIONS, (40, 1024)):
        parameters = replace(center_leaks.create_parameters("bank"), seeding_version=version)
        rule, indexes = choose_release_rule(parameters, holder_count, parameters.iteration_count), range(holder_count)
        history = HistoryUpdate(holder_count, tuple(indexes), "", tuple(indexes)) if version > 3 else None
        ranges = ((0, 2000),), ((2000, 4000),), *[()] * (holder_count - 2)
        for name, task in {
            "final update": UpdateTask(parameters, 600_000_000, ("",), "", None, rule, history=history),
            "batch of two holders": AssignTask(parameters, (), 4000, "", True, True, count_ranges=ranges),
        }.items():
            cost = build_program(group, task).predict_cost()
            traffic = f"{cost.sent_bytes / 1e6:.1f} MB, {cost.hop_count} hops"
            print(f"version {version}, {holder_count} holders, {name}: {traffic}")


if __name__ == "__main__":
    {"leaks": compare_leaks, "cost": compare_costs}[sys.argv[1]]()
