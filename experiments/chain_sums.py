"""The rows that sums over several clusters of a chain determine, under stricter release rules. A plaintext model.

    python -m experiments.chain_sums

A row that moves between two released clusters cancels in the sum of their changes. A foreign row is determined if some
linear combination of the changes since each center's latest release has only that row. This assumes a holder that
knows the clusters' sizes, which the means of 0/1 features give. Each rule is added to seeding version 3.
"""

import itertools

import numpy as np
from msgspec.structs import replace

from experiments import center_leaks
from experiments.chain_leaks import CASES as LEAK_CASES
from experiments.chain_leaks import CLUSTER_COUNT, ITERATION_COUNT, NIGHT_COUNT
from experiments.warm_start_chains import start_job

SEED_COUNT = 5
CASES = {
    "identical rows, 2 holders, split components": ("split", 4000, 2, 0, 0),
    "1 added row per holder, 2 holders, split components": ("split", 4000, 2, 1, 0),
    **dict(list(LEAK_CASES.items())[:-1]),
}


def generate_rows(dataset, seed, row_counts):
    """In the data set "split", about two clusters share each normal component, so many rows move between them."""
    if dataset != "split":
        return center_leaks.generate_rows(dataset, seed, row_counts)
    generator = np.random.default_rng(seed)
    means = generator.normal(size=(CLUSTER_COUNT // 2, center_leaks.FEATURE_COUNT))
    return [generator.normal(generator.choice(means, count)) for count in row_counts]


def find_determined_rows(changes):
    """Return which columns of changes[cluster, row] have their unit vector in its row space, and the coefficients."""
    coefficients = np.linalg.pinv(changes.astype(float))
    is_determined = np.isclose((coefficients * changes.T).sum(axis=1), 1)
    return is_determined, coefficients[is_determined]


def find_single_clusters(changes):
    """The rule of seeding version 4."""
    return np.isin(np.abs(changes).sum(axis=1), (1, 2))


def find_pairs(changes):
    is_changed = changes.any(axis=1)
    is_exposing = np.isin(np.abs(changes[:, None] + changes).sum(axis=2), (1, 2)) & is_changed
    return find_single_clusters(changes) | (is_exposing.any(axis=1) & is_changed)


def find_any_sums(changes):
    return find_single_clusters(changes) | (np.abs(find_determined_rows(changes)[1]) > 1e-6).any(axis=0)


RULES = {
    "none": lambda changes: np.zeros(len(changes), bool),
    "single clusters": find_single_clusters,
    "pairs": find_pairs,
    "any sum": find_any_sums,
    "all if one fails": lambda changes: changes.any(axis=1) & find_single_clusters(changes).any(),
}


def select_foreign_changes(changes, is_foreign):
    return changes[:, is_foreign & changes.any(axis=0)]


def measure_chain(rule, dataset, row_count, holder_count, added_count, removed_count, seed):
    """Return the determined rows and the withheld centers of the warm starts, and the inertia of the last one."""
    parameters = center_leaks.create_parameters(dataset.replace("split", "student"))
    parameters = replace(parameters, cluster_count=CLUSTER_COUNT, seeding_version=3)
    own_count, source, determined, withheld_count = row_count // holder_count, None, set(), 0
    all_rows = generate_rows(dataset, seed, [own_count + NIGHT_COUNT * added_count] * holder_count)
    holders = np.repeat(np.arange(holder_count), len(all_rows[0]))
    latest = np.zeros((CLUSTER_COUNT, len(holders)), np.int8)
    for night in range(NIGHT_COUNT):
        indexes = np.arange(night * removed_count, own_count + night * added_count)
        uploads = [rows[indexes] for rows in all_rows]
        reference, rows, members = start_job(parameters, source, uploads), np.vstack(uploads), np.zeros_like(latest)
        for _ in range(ITERATION_COUNT - 1):
            reference.run_iteration(*zip(uploads))
        members[reference.assign(rows), np.add.outer(np.arange(holder_count) * len(all_rows[0]), indexes).ravel()] = 1
        reference.run_iteration(*zip(uploads), is_final=True)
        while True:  # A withheld center can leave a sum of the others with a single row.
            changes = (members - latest) * (~reference.is_withheld & members.any(axis=1))[:, None]
            failures = [RULES[rule](select_foreign_changes(changes, holders != each)) for each in range(holder_count)]
            if not (source and np.any(failures)):
                break
            reference.is_withheld |= np.any(failures, axis=0)
        is_foreign = changes.any(axis=0) & (holders > 0)
        determined.update(np.flatnonzero(is_foreign)[find_determined_rows(changes[:, is_foreign])[0]].tolist())
        latest += changes
        withheld_count += int(reference.is_withheld.sum()) if source else 0
        source = reference
    return len(determined), withheld_count, np.square(rows - reference.centers[reference.assign(rows)]).sum(1).mean()


if __name__ == "__main__":
    print(f"Of {SEED_COUNT * (NIGHT_COUNT - 1) * CLUSTER_COUNT} final centers of warm starts:")
    for case, rule in itertools.product(CASES, RULES):
        counts = np.sum([measure_chain(rule, *CASES[case], seed) for seed in range(SEED_COUNT)], axis=0)
        summary = f"{counts[0]:.0f} determined, {counts[1]:.0f} withheld, inertia {counts[2] / SEED_COUNT:.3f}"
        print(f"{case}, {rule}: {summary}", flush=True)
