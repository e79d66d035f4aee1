"""Runs slice_model.py for two groups that share the uplinks of ten sites (journal/arithmetic-tournament.md).

python -m experiments.tournament_model --form leader --paused 15 --kill-time 60
"""

import argparse
import contextlib
import functools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.masks import comparisons
from coded_kmeans.mpc.slices.leader_runs import SingleEpochAgreement
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.standby import count_spare_followers
from coded_kmeans.planning.programs import build_program
from experiments import slice_model
from experiments.tournament_costs import MAIN_GROUP, create_batch

MAXIMUM_PASS_SECONDS = 1500


def build_slice_program(form: str, period_count: int, group: GroupParameters, *_: object) -> SliceProgram:
    with mock.patch.object(SliceProgram, "load", autospec=True, side_effect=SliceProgram.load) as load:
        build_program(group, create_batch(group, period_count, form))
    program: SliceProgram = load.call_args.args[0]
    return program


class Model(slice_model.Model):
    """One of two groups, in its own thread. It gets half of an uplink, and what the other left in the last tick."""

    def __init__(self, options: argparse.Namespace, models: list["Model"], barrier: threading.Barrier) -> None:
        super().__init__(options)
        self.group_index, self._models, self._barrier = len(models), models, barrier
        self._megabytes = self.rates = np.zeros(options.sites)

    def inject_faults(self, kill_time: float) -> None:
        if self.now > MAXIMUM_PASS_SECONDS:
            raise TimeoutError("a batch has run out of leaders, and the model repeats no attempt")
        super().inject_faults(kill_time)
        megabytes = np.array([self.core.get_uplink_megabytes(site) for site in range(self.options.sites)])
        self.rates, self._megabytes = 1e9 * (megabytes - self._megabytes) / slice_model.TICK_MILLISECONDS, megabytes
        other_rates = np.zeros(len(megabytes))
        with contextlib.suppress(threading.BrokenBarrierError):
            self._barrier.wait()
            other_rates = self._models[1 - self.group_index].rates
            self._barrier.wait()
        half_rates = np.full(len(megabytes), float(self.uplink_rate))
        half_rates[-1] *= self.options.slow_site if self.has_fault and self.options.slow_site else 1
        for site, rate in enumerate(np.maximum(half_rates, 2 * half_rates - other_rates)):
            self.core.set_uplink(site, int(rate / 1e3))

    def run_shared_pass(self) -> dict[str, Any]:
        try:
            return self.run_pass(max(self.options.kill_time, 0))
        finally:
            self._barrier.abort()


def main() -> None:
    parser = slice_model.create_parser()
    parser.add_argument("--form", choices=["value", "leader"], default="leader")
    parser.add_argument("--periods", type=int, default=4, help="of the rotation code, per slice")
    parser.add_argument("--price", type=int, default=comparisons.ROUND_TRIP_PRICE_BYTES)
    parser.set_defaults(sites=10, groups=2, round_trip_ms=30, million_rows=300, link_factor=4, lanes=2, batch_limit=4)
    parser.set_defaults(spare_followers=count_spare_followers(MAIN_GROUP))
    options = parser.parse_args()
    group = GroupParameters(slice_model.GROUP_SIZE, slice_model.PRIVACY_THRESHOLD, options.fault_threshold, 2)
    comparisons.ROUND_TRIP_PRICE_BYTES = options.price
    options.batch_slices = build_slice_program(options.form, options.periods, group).slice_count
    options.blocks = create_batch(group, options.periods, options.form).block_count // options.batch_slices
    agreement_type = SingleEpochAgreement if options.form == "leader" else slice_model.SliceAgreement
    build = functools.partial(build_slice_program, options.form, options.periods)
    with mock.patch.multiple(slice_model, build_slice_program=build, SliceAgreement=agreement_type):
        models, barrier = list[Model](), threading.Barrier(options.groups)
        models.extend(Model(options, models, barrier) for _ in range(options.groups))
        with ThreadPoolExecutor(options.groups) as executor:
            reports = list(executor.map(Model.run_shared_pass, models))
    keys = "seconds", "slice_count", "run_count", "kilobytes_per_row", "batch_intervals", "uplink_percent_by_10_seconds"
    megabytes, seconds = sum(each.get_uplink_megabytes() for each in models), max(each.now for each in models)
    utilization = round(1e6 * megabytes / (options.groups * models[0].uplink_rate * seconds), 3)
    print(json.dumps({"uplink_utilization": utilization} | {key: [each[key] for each in reports] for key in keys}))


if __name__ == "__main__":
    main()
