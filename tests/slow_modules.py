"""The modules that get the `slow` marker, which `make test-fast` deselects (journal/test-scheduling.md).

In any other module, give `@pytest.mark.slow` to a test that takes more than about 15 seconds with all its parameters.
"""

from pathlib import Path

TESTS_DIRECTORY = Path(__file__).parent

FAST_MODULES_OF_SLOW_DIRECTORIES = {
    "balance": (),
    "cli": ("empty_paths", "local_inputs", "readme", "reference_holders", "version"),
    "cluster": ("certificates", "directory", "inventory", "launcher", "readiness", "sites"),
    "coordinator": ("cluster_status", "delayed_requests", "record_limits", "snapshot", "upload_limits", "view"),
    "corruption": ("decoded_factors", "large_leader", "messages", "small_groups", "stored_inputs"),
    "experiments": (),
    "faults": ("checker",),
    "known_issues": (),
    "masks": ("preemption", "slicing", "store"),
    "metadata": ("contract", "sqlite"),
    "outcomes": ("client", "noise"),
    "privacy": ("center_leaks", "degree_check", "documented_conditions", "release", "seeds", "two_jobs"),
    "reconfiguration": ("files", "plan", "signatures"),
    "simulation": ("concealed_rollbacks", "invariants", "leases", "regressions", "unconfirmed_reads"),
    "sites": (),
    "starts": ("memory", "reference"),
    "transfers": ("program",),
    "unattended": ("creation", "input_checks"),
    "upgrade": ("missing_fields",),
}
SLOW_MODULES_OF_FAST_DIRECTORIES = {
    "client": ("connections", "operations"),
    "lloyd": ("extreme_sizes", "release", "traffic"),
    "net": ("wheel",),
    "scheduling": ("faulty_processes", "paused_jobs"),
    "slices": ("batches", "histories"),
    "worker": ("authorization", "engine_processes"),
}


def is_module_slow(path):
    directory, name = path.relative_to(TESTS_DIRECTORY).parts[0], path.stem.removeprefix("test_")
    if directory in FAST_MODULES_OF_SLOW_DIRECTORIES:
        return name not in FAST_MODULES_OF_SLOW_DIRECTORIES[directory]
    return name in SLOW_MODULES_OF_FAST_DIRECTORIES.get(directory, ())
