"""An input whose object the arbiter names after the attempt has started (journal/early-batches.md)."""

from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.messages import INPUT_STEP, InputDecision
from coded_kmeans.mpc.runtime.program import Operation, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

WAIT_STAGE = "wait for input"


def defer_read(values: Sharing, names: list[str]) -> None:
    """Move the `read_objects` of the empty list `names`, which gave `values`, to their first use.

    The program must be complete. Its `early_operations` and the wait for the name then precede that read.
    """
    program = values.program

    async def receive_name(session: Session, _: Step) -> list[Array | None]:
        decision = await session.receive_decision(INPUT_STEP)
        assert isinstance(decision, InputDecision)
        names.append(decision.name)
        return []

    read = program.operations.pop(
        next(index for index, each in enumerate(program.operations) if values in each.outputs)
    )
    index = next((index for index, each in enumerate(program.operations) if values in each.inputs), 0)
    wait = Operation(WAIT_STAGE, "effect", receive_name, (), ())
    program.operations[index:index] = [*program.early_operations, wait, read]
