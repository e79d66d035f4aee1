"""Runs slice_model.py with each form of stored masks, on ten sites (journal/arithmetic-tournament.md).

python -m experiments.tournament_model --form leader --paused 15 --kill-time 60
"""

import functools
import json
from unittest import mock

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.masks import comparisons
from coded_kmeans.mpc.slices.leader_runs import SingleEpochAgreement
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.planning.programs import build_program
from experiments import slice_model
from experiments.tournament_costs import create_batch

MAXIMUM_PASS_SECONDS = 1500


def build_slice_program(form: str, period_count: int, group: GroupParameters, *_: object) -> SliceProgram:
    with mock.patch.object(SliceProgram, "load", autospec=True, side_effect=SliceProgram.load) as load:
        build_program(group, create_batch(group, period_count, form))
    program: SliceProgram = load.call_args.args[0]
    return program


class Model(slice_model.Model):
    def inject_faults(self, kill_time: float) -> None:
        if self.now > MAXIMUM_PASS_SECONDS:
            raise TimeoutError("a batch has run out of leaders, and the model repeats no attempt")
        super().inject_faults(kill_time)


def main() -> None:
    parser = slice_model.create_parser()
    parser.add_argument("--form", choices=["value", "leader"], default="leader")
    parser.add_argument("--periods", type=int, default=4, help="of the rotation code, per slice")
    parser.add_argument("--price", type=int, default=comparisons.ROUND_TRIP_PRICE_BYTES)
    parser.set_defaults(sites=10, groups=2, round_trip_ms=30, million_rows=300, link_factor=4, lanes=2, batch_limit=4)
    options = parser.parse_args()
    group = GroupParameters(slice_model.GROUP_SIZE, slice_model.PRIVACY_THRESHOLD, options.fault_threshold, 2)
    comparisons.ROUND_TRIP_PRICE_BYTES = options.price
    options.batch_slices = build_slice_program(options.form, options.periods, group).slice_count
    options.blocks = create_batch(group, options.periods, options.form).block_count // options.batch_slices
    agreement_type = SingleEpochAgreement if options.form == "leader" else slice_model.SliceAgreement
    build = functools.partial(build_slice_program, options.form, options.periods)
    with mock.patch.multiple(slice_model, build_slice_program=build, SliceAgreement=agreement_type):
        report = Model(options).run_pass(np.maximum(options.kill_time, 0))
    keys = "seconds", "slice_count", "run_count", "kilobytes_per_row", "uplink_utilization"
    print(json.dumps({key: report[key] for key in keys}))


if __name__ == "__main__":
    main()
