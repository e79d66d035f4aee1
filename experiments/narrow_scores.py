"""Counts the main job's traffic for several feature ranges, and measures the effect of clamped initial centers.

python -m experiments.narrow_scores
"""

from unittest import mock

import numpy as np
from msgspec.structs import replace

from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.planning.sizing import predict_batch_cost, predict_validation_cost
from experiments import tournament_costs
from experiments.tournament_costs import MAIN_GROUP as GROUP
from experiments.tournament_costs import PARAMETERS

UPPER_BOUNDS = {
    "32 equal": (1.0,) * 32,
    "8 of 16, 8 of 8, 16 of 1": (16.0,) * 8 + (8.0,) * 8 + (1.0,) * 16,
    "4 of 16, 28 of 1": (16.0,) * 4 + (1.0,) * 28,
    "4 of 65535, 28 of 1": (65535.0,) * 4 + (1.0,) * 28,
}
BLOCK_COUNT, ROW_COUNT, SEED_COUNT = 2**16, 20_000, 10


def print_traffic() -> None:
    print("ranges: score bits, then bytes per row without masks, with binary and F_p masks, preparation, validation")
    for name, upper_bounds in UPPER_BOUNDS.items():
        layout = ShareLayout(GROUP, replace(PARAMETERS, upper_bounds=upper_bounds))
        with mock.patch.object(tournament_costs, "PARAMETERS", layout.parameters):
            binary, prime = (tournament_costs.count_costs(GROUP, 4, form) for form in ("value", "leader"))
        direct, validation = (
            predict(layout, BLOCK_COUNT).sent_bytes * GROUP.size / (BLOCK_COUNT * GROUP.block_row_count)
            for predict in (predict_batch_cost, predict_validation_cost)
        )
        counts = direct, binary["pass B/row"], prime["pass B/row"], prime["prepare B/row"], validation
        print(f"{name}: {layout.parameters.score_bits}", *(f"{each:,.0f}" for each in counts))


def compute_inertia(upper_bounds: tuple[float, ...], rows: np.ndarray, seed: int) -> float:
    parameters = replace(PARAMETERS, upper_bounds=upper_bounds, seed=seed)
    reference = Reference.create_from_uploads(parameters, [(len(rows), [rows])], holder_count=1)
    for _ in range(parameters.iteration_count):
        reference.run_iteration([rows])
    return float(((rows - reference.centers[reference.assign(rows)]) ** 2).sum())


def print_quality() -> None:
    """The rows are 4 amounts and 28 flags from 64 components. Equal bounds of the same step disable the clamp."""
    ratios = []
    for seed in range(SEED_COUNT):
        generator = np.random.default_rng(seed)
        labels = generator.choice(64, ROW_COUNT, p=generator.dirichlet(np.ones(64)))
        amounts = generator.uniform(2, 14, (64, 4))[labels] + generator.normal(size=(ROW_COUNT, 4))
        flags = generator.random((ROW_COUNT, 28)) < generator.beta(0.3, 0.3, (64, 28))[labels]
        rows = np.hstack([amounts.clip(0, 16), flags])
        clamped, free = (compute_inertia(each, rows, seed) for each in (UPPER_BOUNDS["4 of 16, 28 of 1"], (16.0,) * 32))
        ratios.append(clamped / free)
    print(f"inertia with / without the clamp: mean {np.mean(ratios):.3f}, {min(ratios):.3f} to {max(ratios):.3f}")


if __name__ == "__main__":
    print_traffic()
    print_quality()
