"""Measure both alternatives on the same synthetic data, and verify every pass against the reference.

All parties run in one process: the figures are counted payload bytes and CPU time, without a network or TLS.
Run `OPENBLAS_NUM_THREADS=1 python -m experiments.compare_alternatives`.
"""

from coded_kmeans.api.tasks import UpdateTask
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.planning.programs import build_program
from experiments.consortium import CLUSTER_COUNT, FEATURE_COUNT, GROUP, PARAMETERS, predict_pass_cost
from experiments.measurement import Meter, generate_holder_rows, verify_iterations
from experiments.online_holders import run_online_holders
from experiments.secfc import run_secfc

ROW_COUNT, HOLDER_COUNT, ITERATION_COUNT = 300_000, 40, 4


def main() -> None:
    row_bytes, hop_count = predict_pass_cost()
    print(f"product, predicted: {row_bytes:.0f} bytes per row-pass in {hop_count} hops")
    update = build_program(GROUP, UpdateTask(PARAMETERS, 600_000_000, ("",), "", None, ReleaseRule(2, 2)))
    print(f"product, predicted: {update.predict_cost().sent_bytes * GROUP.size} bytes per center update")
    row_pass_count = ROW_COUNT * (ITERATION_COUNT + 1)
    for seed in range(3):
        data = SyntheticData(seed, ROW_COUNT, HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT)
        job, holder_rows = data.create_job(ITERATION_COUNT), generate_holder_rows(data)
        for run_alternative in (run_secfc, run_online_holders):
            verify_iterations(job, holder_rows, run_alternative(job, holder_rows, GROUP, meter := Meter()))
            print(f"{run_alternative.__name__}, seed {seed}: verified")
            for role, seconds in meter.cpu_seconds.items():
                count, unit = (ROW_COUNT, "row") if role == "upload" else (row_pass_count, "row-pass")
                print(
                    f"  {role}: {meter.sent_bytes[role] / count:.1f} bytes, {seconds / count * 1e6:.3f} us per {unit}"
                )


if __name__ == "__main__":
    main()
