"""Sharings that come from no input: secret random ones, public random ones and public constants."""

import math
from collections.abc import Callable

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.runtime.dealing import verify_polynomials
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step


def sample_polynomials(program: Program, field: Field, *shape: int) -> Sharing:
    """Return uniform polynomials of degree D in the dealing group. T workers know nothing but their own shares."""
    group, count = program.group, math.prod(shape)
    take_pads = program.deal.reserve_pads(ExtractedPadPool, field, group.degree, -(-count // group.privacy_threshold))

    async def run(session: Session, _: Step) -> list[Array | None]:
        return [np.concatenate(take_pads().shares)[:count].reshape(shape) if session.position < group.size else None]

    program.add_operation(run, [], [output := Sharing(program, field, group.degree, shape)])
    return output


def sample_challenge(program: Program, field: Field, *shape: int, is_bit: bool = False) -> Sharing:
    """Return public uniform elements, or bits, as polynomials of degree 0. Each attempt draws its own."""

    async def run(session: Session, step: Step) -> list[Array | None]:
        def sample_elements() -> Array:
            elements = field.sample(session.create_challenge_stream(step), *shape)
            return elements & 1 if is_bit else elements

        return [await session.channel.compute(sample_elements, math.prod(shape) * field.dtype.itemsize)]

    program.add_operation(run, [], [output := Sharing(program, field, 0, shape)], kind="function")
    return output


def generate_constants(
    program: Program, field: Field, generate: Callable[[], Array], shape: tuple[int, ...] | None = None
) -> Sharing:
    """Return polynomials of degree 0 with the public values of `generate`.

    Pass their `shape` if it grows with the rows: a coordinator builds programs of any size to predict their cost.
    The executor calls it twice and compares. A flipped bit in a stored factor would put a share into a syndrome (leak).
    """

    async def run(_session: Session, _step: Step) -> list[Array | None]:
        return [np.asarray(generate(), field.dtype)]

    output = Sharing(program, field, 0, generate().shape if shape is None else shape)
    program.add_operation(run, [], [output], kind="function")
    return output


def encode_constant(program: Program, field: Field, value: int, *shape: int) -> Sharing:
    """Return polynomials of degree 0 that have the public `value` in every slot."""
    return generate_constants(program, field, lambda: np.full(shape, value, field.dtype), shape)


def encode_public(program: Program, field: Field, slots: Array) -> Sharing:
    """Return the polynomials of degree L - 1 that have the public slots[slot, column].

    They become factors (leak), and a second run would repeat an error in `slots` or in the cached interpolation.
    """
    code, checksum = get_code(field, program.group), compute_checksum(slots)

    async def run(session: Session, _: Step) -> list[Array | None]:
        point = session.members.index(session.position)
        (shares,) = code.evaluate(code.slot_points, (point,), slots)
        verify_polynomials(session, code, len(slots) - 1, {point: shares}, slots)
        if compute_checksum(slots) != checksum:
            raise session.create_self_check_error("a constant")
        return [shares]

    program.add_operation(
        run, [], [output := Sharing(program, field, len(slots) - 1, slots.shape[1:])], kind="function"
    )
    return output
