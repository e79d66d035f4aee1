"""The role in which a worker sends a hop, for the faults that aim at one."""

import asyncio

from coded_kmeans.api.tasks import AssignTask, UpdateTask
from coded_kmeans.mpc.conversion.owners import PivotExchange
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, TAG_BYTES
from coded_kmeans.mpc.slices.messages import HEADER, SEEDS, SHARES
from coded_kmeans.mpc.slices.runner import PAD_STAGE

LEADER_ROLES = {AssignTask: "leader", UpdateTask: "update leader"}


def get_hop_role(attempt, tag, stage):
    """Call this within `WorkerAttempt.send`. Only batches have a `leader` or an `anchor`."""
    if len(tag) > TAG_BYTES:
        is_dealing = HEADER.unpack(tag[PREFIX_BYTES:])[2] & (SHARES | SEEDS)
        return LEADER_ROLES.get(type(attempt.plan.task)) if is_dealing else None
    if (task := asyncio.current_task()) and task.get_coro().cr_code is PivotExchange._serve_as_owner.__code__:
        return "pivot owner"
    return "anchor" if stage == PAD_STAGE and isinstance(attempt.plan.task, AssignTask) else None
