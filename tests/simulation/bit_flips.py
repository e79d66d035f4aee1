"""Replacements of the methods of `WorkerAttempt` that flip bits, for simulated and for real workers."""

import numpy as np

from coded_kmeans.fields.field import DIGEST_BYTES
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, TAG_BYTES
from coded_kmeans.mpc.slices.messages import HEADER, REPLY
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from coded_kmeans.worker.attempt import WorkerAttempt

SEAMS = ("sent", "received", "computed")


def list_arrays(value):
    """Return the arrays of field elements in a kernel's result."""
    if isinstance(value, memoryview):
        value = np.frombuffer(value, np.uint8)
    if isinstance(value, np.ndarray):
        return [value] if value.size and value.flags.writeable and value.dtype in (np.uint8, np.uint64) else []
    if isinstance(value, list | tuple):
        return [array for item in value for array in list_arrays(item)]
    return list_arrays(value.values) if isinstance(getattr(value, "values", None), np.ndarray) else []


def flip_bit(data, random):
    flipped = bytearray(data)
    flipped[random.randrange(len(flipped))] ^= 1 << random.randrange(8)
    return flipped


def get_stage(attempt):
    return (attempt._stage or ("prepare",))[0]


def get_sender_role(tag, stage, payload):
    """Return the role of a message's sender in slices, or None."""
    if len(tag) > TAG_BYTES:
        return "follower" if HEADER.unpack(tag[PREFIX_BYTES:])[-1] == REPLY else "leader"
    is_epoch_check = len(payload) == 2 * DIGEST_BYTES
    return "anchor" if stage == PAD_STAGE and not is_epoch_check else None


def create_flipping_methods(is_flip_due, random):
    """Return the methods by name. `is_flip_due` receives the seam, the attempt and the peer's worker index or None.

    At the seam "sent", it may read the attempt's `sender_role`.
    """
    send, receive, compute = WorkerAttempt.send, WorkerAttempt.receive, WorkerAttempt.compute

    def send_with_flips(attempt, tag, messages, stage):
        workers, sent = attempt.plan.workers, []
        for position, payload in messages:
            attempt.sender_role = get_sender_role(tag, stage, payload)
            is_due = len(payload) and is_flip_due("sent", attempt, workers[position])
            sent.append((position, flip_bit(payload, random) if is_due else payload))
        send(attempt, tag, sent, stage)

    def receive_with_flips(attempt, worker_index, tag, payload):
        is_due = len(payload) and is_flip_due("received", attempt, worker_index)
        receive(attempt, worker_index, tag, flip_bit(payload, random) if is_due else payload)

    async def compute_with_flips(attempt, kernel, byte_count):
        result = await compute(attempt, kernel, byte_count)
        if (arrays := list_arrays(result)) and is_flip_due("computed", attempt, None):
            array = random.choice(arrays)
            bit = array.dtype.type(1 << random.randrange(8 * array.itemsize))
            array.flat[random.randrange(array.size)] ^= bit
        return result

    return {"send": send_with_flips, "receive": receive_with_flips, "compute": compute_with_flips}
