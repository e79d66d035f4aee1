"""The tests that get the `large` marker. `make test` deselects them, to fit 8 cores (journal/test-scheduling.md).

They are campaigns and audits that repeat one check over many seeds, errors or coalitions. `make test-all` runs them.
"""

LARGE_MODULES = {
    "balance": ("simulated",),
    "corruption": ("campaign",),
    "faults": ("planted_bugs", "scenarios"),
    "masks": ("leader_simulation", "privacy", "simulation"),
    "outcomes": ("corruption", "privacy"),
    "privacy": (
        *("assignment", "controls", "distribution", "holder_counts", "late_positions", "leader_masks"),
        *("packed_update", "perturbation", "rank", "reseeding", "result_transfers", "seeding", "slice_pads"),
    ),
    "simulation": ("corruption", "engines", "schedules"),
    "slices": ("histories",),
    "starts": ("corruption", "programs", "reseeding"),
}
RETAINED_SCENARIO_MARKERS = ("_after_acknowledgement]",)
"""These fault scenarios stay in `make test`."""


def is_test_large(item):
    is_listed = item.path.stem.removeprefix("test_") in LARGE_MODULES.get(item.path.parent.name, ())
    return is_listed and not item.name.endswith(RETAINED_SCENARIO_MARKERS)
