"""Predict the time of a reshare with each stripe count, by running the production code on a modelled network.

Each worker has one queue for the frames that it sends and receives. Local work takes no time.
Usage: python -m experiments.few_kings [NETWORK ...]
"""

import sys
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.kings import REDUCED_STRIPE_COUNTS, choose_stripe_count
from coded_kmeans.mpc.primitives.reshare import reshare
from tests.support.protocol import OPERATION_STAGE, Faults, Network, bind_function
from tests.support.scenarios import fix_stripe_count

RESHARE_COUNT, WARMUP_COUNT, SITE_SIZE = 10, 2, 15


class Model(NamedTuple):
    fault_threshold: int
    frame_seconds: float
    """To send one frame and to receive another."""
    bytes_per_second: float
    one_way_seconds: float
    uplink_bytes_per_second: float = np.inf


MODELS = {
    "tunnel": Model(15, 275e-6, 346e6, 0.5e-3),
    "region": Model(15, 25e-6, 1175e6, 0.1e-3),
    "sites": Model(23, 25e-6, 1175e6, 15e-3, 1175e6),
    "slow-sites": Model(23, 25e-6, 1175e6, 15e-3, 117.5e6),
}


class QueueingNetwork(Network):
    def __init__(self, group, model):
        super().__init__(group, faults=Faults(stopped_positions=frozenset(range(5, group.size, 19))))
        self._model, self._idle_times, self.start_times = model, defaultdict(float), defaultdict(dict)

    def _enqueue(self, queue, seconds, *callback):
        now = self._loop.time()
        self._idle_times[queue] = max(now, self._idle_times[queue]) + seconds
        self._call_later(self._idle_times[queue] - now, *callback)

    def send_message(self, message):
        if message.stage != OPERATION_STAGE or message.sender == message.receiver:
            self._schedule(0, message.receiver, self._deliver_message, message, message.payload)
            return
        self.start_times[message.tag[:-2]].setdefault(message.sender, self._loop.time())
        model, byte_count = self._model, len(message.payload) + 100
        seconds = (model.frame_seconds + byte_count / model.bytes_per_second) / 2
        deliver = self._dispatch, message.receiver, self._deliver_message, message, message.payload
        forward = self._call_later, model.one_way_seconds, self._enqueue, message.receiver, seconds, *deliver
        if (site := message.sender // SITE_SIZE) != message.receiver // SITE_SIZE:
            forward = self._enqueue, ("uplink", site), byte_count / model.uplink_bytes_per_second, *forward
        self._enqueue(message.sender, seconds, *forward)


def predict_milliseconds(group, model, byte_count, stripe_count):
    def run_reshares(values):
        for _ in range(RESHARE_COUNT):
            values = reshare(values * values, reembed_slots)
        return values

    network = QueueingNetwork(group, model)
    with fix_stripe_count(stripe_count):
        network.run(bind_function(run_reshares, np.zeros((group.size, byte_count), np.uint8)))
    times = [np.median(list(each.values())) for _, each in sorted(network.start_times.items())]
    return 1000 * np.diff(times[WARMUP_COUNT:]).mean()


if __name__ == "__main__":
    for name in sys.argv[1:] or MODELS:
        group = GroupParameters(150, 15, MODELS[name].fault_threshold).add_surplus()
        for byte_count in (2**8, 2**12, 2**15, 2**17):
            counts = {choose_stripe_count(group, byte_count), *REDUCED_STRIPE_COUNTS[1 + (byte_count > 2**15) :]}
            times = {each: predict_milliseconds(group, MODELS[name], byte_count, each) for each in sorted(counts)}
            times[group.stripe_count] = predict_milliseconds(group, MODELS[name], byte_count, group.stripe_count)
            cells = (f"{count} stripes {time:.1f} ms" for count, time in times.items())
            print(f"{name}, {byte_count} bytes, chosen {choose_stripe_count(group, byte_count)}:", ", ".join(cells))
