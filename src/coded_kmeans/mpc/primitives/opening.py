"""Openings: the only operations after which workers know a value that is not masked by randomness.

A test of many polynomials first compresses them to a few random linear combinations. What is then opened is either
public anyway, or has its own mask (leak).
"""

import functools
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field, split_rows
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import sample_challenge, sample_polynomials
from coded_kmeans.mpc.runtime.codeword import Codeword, receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.execution import FACTOR_SCALE
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute, concatenate
from coded_kmeans.mpc.runtime.session import ProtocolError, Session, Step

COMPRESSED_BYTES = 8
"""One F_p element or eight of GF(2**8). A nonzero array compresses to zero with probability at most 2**-56.

The challenge follows from the plan, so the array must have been fixed before the attempt was planned.
"""
COMPRESSION_ROW_COUNT = 64
MAXIMUM_COMPRESSION_WIDTH = 2**17
"""Larger arrays get more rows, so that the challenge for the columns stays small."""


def count_combinations(field: Field) -> int:
    """Return the length of the result of `compress`."""
    return COMPRESSED_BYTES // field.dtype.itemsize


def compress(values: Sharing, sample: Callable[..., Sharing] = sample_challenge) -> Sharing:
    """Return combinations[index] of all polynomials of `values`, with public random coefficients and the same degree.

    A coefficient is the product of one for its row and one for its column, which keeps the challenge small. The
    combinations depend on the data, so they must be masked before they are opened. `sample` replaces
    `sample_challenge` within a slice.
    """
    program, field, count = values.program, values.field, count_combinations(values.field)
    width = min(max(-(-values.size // COMPRESSION_ROW_COUNT), 1), MAXIMUM_COMPRESSION_WIDTH)
    row_count = max(-(-values.size // width), 1)

    def combine_rows(challenge: Array, shares: Array) -> Array:
        return field.matmul(challenge, split_rows(shares, width, row_count))

    columns = compute(
        combine_rows, sample(program, field, count, row_count), values, shape=(count, width), is_product=True
    )
    return (columns * sample(program, field, count, width)).sum(axis=1)


def _broadcast(values: Sharing, inspect: Callable[[Session, Codeword, Array], None], answer_count: int = 0) -> None:
    """Have each holder of `values` send its shares to its whole group, and pass the answers to `inspect`."""
    group, positions = values.program.group, values.program.positions
    if values.degree > group.degree:
        raise ValueError(f"an opening of degree {values.degree} would reveal the high coefficients of a product")

    async def run(session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        if shares is not None:
            session.send(
                step, 0, ((position, np.ascontiguousarray(shares)) for position in positions or session.members)
            )
            code = get_code(values.field, group)
            codeword = await receive_codeword(
                session, step, 0, code, values.degree, answer_count=answer_count, positions=positions
            )
            inspect(session, codeword, shares)
        return []

    values.program.add_operation(run, [values], [], [Hop(group.size - 1, values.size * values.field.dtype.itemsize)])


def open_and_compare(values: Sharing, expected: int, create_error: Callable[[], Exception]) -> None:
    """Open `values` to the group, and raise `create_error()` unless every slot is `expected`.

    The whole polynomials become known, so `values` must be a linear function of fresh degree-D sharings: the high
    coefficients of a product depend on the data (leak).
    """

    def compare_slots(_session: Session, codeword: Codeword, _shares: Array) -> None:
        if (codeword.evaluate() != expected).any():
            raise create_error()

    _broadcast(values, compare_slots)


def _randomize_unless_zero(arrays: Sequence[Sharing]) -> Sharing:
    combinations = functools.reduce(Sharing.__add__, map(compress, arrays))
    if combinations.degree > combinations.program.group.degree:
        combinations = reshare(combinations)
    factors = sample_polynomials(combinations.program, combinations.field, len(combinations), len(combinations))
    factors.program.check_factor(factors)
    return reshare_slot_sum((factors * combinations).sum(axis=1))


def verify_differences(program: Program) -> None:
    """Raise ProtocolError unless `program.differences` are zero, and forget them. It reveals what `require_zero` does.

    The test's own reshares need no check: an error in them cannot cancel a secret uniform value.
    """
    differences = list(program.differences)
    create_error = functools.partial(ProtocolError, f"a product or a reshare was wrong before stage {program.stage!r}")
    for field in dict.fromkeys(each.field for each in differences):
        flat = concatenate(
            [each.reshape(-1) if each.shape[1:] else each for each in differences if each.field is field]
        )
        open_and_compare(_randomize_unless_zero([flat]), 0, create_error)
    program.differences.clear()


def require_zero(arrays: Sequence[Sharing], create_error: Callable[[], Exception]) -> None:
    """Raise `create_error()` unless all slots of `arrays`, which have one field, are zero.

    Only that verdict is revealed. Each slot of their combinations is multiplied by its own secret random matrix (leak),
    and the slots are added, so the opened elements are either zero or uniform. A wrong verdict has probability 2**-55.
    """
    verdict = _randomize_unless_zero(arrays)
    verify_differences(verdict.program)
    open_and_compare(verdict, 0, create_error)


def sample_check_masks(values: Sharing) -> Sharing:
    """Return uniform degree-D masks[index] in the field of `values`, for one call of `verify_shares`."""
    return sample_polynomials(values.program, values.field, count_combinations(values.field))


def verify_shares(
    arrays: Sequence[Sharing],
    masks: Sharing | None = None,
    answer_count: int = 0,
    diagnose: Callable[[Session, Codeword], None] = lambda *_: None,
) -> None:
    """Raise ProtocolError on a worker whose shares of the degree-D `arrays`, or whose answers, are inconsistent.

    The group opens combinations of the polynomials plus `masks`, which are uniform polynomials of degree D that serve
    nothing else (leak). Each worker compares its own shares of those with the first `decoding_count` answers, or with
    `answer_count`. If that is Q, any two workers that pass have shares of the same polynomials, whoever encoded them.
    `diagnose` sees the answers first, and may raise a more specific error.
    """
    field, degree = arrays[0].field, arrays[0].program.group.degree
    if masks is not None and (masks.degree, masks.shape) != (degree, (count_combinations(field),)):
        raise ValueError(f"masks has degree {masks.degree} and shape {masks.shape}: use sample_check_masks")
    flat = concatenate([values.reshape(values.size) for values in arrays]) if len(arrays) > 1 else arrays[0]

    def compare_shares(session: Session, codeword: Codeword, shares: Array) -> None:
        diagnose(session, codeword)
        codeword.verify_own_share(session, shares)

    _broadcast(compress(flat) + (sample_check_masks(flat) if masks is None else masks), compare_shares, answer_count)


def verify_staged_shares(
    values: Sharing, answer_count: int, diagnose: Callable[[Session, Codeword], None] = lambda *_: None
) -> None:
    """As `verify_shares` in F_p, but a worker's error in the check itself has `is_worker_fault`.

    Each worker also compresses its shares with a scaled challenge, under a second mask (leak). The shares cancel in the
    scaled difference of its two answers. That is a share of the masks alone, so it has degree D for any `values`.
    """
    field, challenges = values.field, []

    def sample_and_record(*arguments: Any) -> Sharing:
        challenges.append(sample_challenge(*arguments))
        return challenges[-1]

    first = compress(values, sample_and_record) + sample_check_masks(values)
    second = compress(values, lambda *_: challenges.pop(0) * FACTOR_SCALE) + sample_check_masks(values)

    def compare_shares(session: Session, codeword: Codeword, shares: Array) -> None:
        answers = [np.frombuffer(bytes(each), field.dtype) for each in codeword.answers.values()]
        for position, answer in zip(codeword.answers, answers, strict=True):
            if answer.shape != shares.shape or answer.max() >= field.characteristic:
                raise ProtocolError(
                    f"an answer is malformed in stage {codeword.stage!r}", position, is_worker_fault=True
                )
        unscaled, scaled = np.hsplit(np.array(answers), 2)
        differences = field.subtract(scaled, field.multiply(unscaled, FACTOR_SCALE**2))
        try:
            replace(codeword, answers=dict(zip(codeword.answers, differences, strict=True))).evaluate()
        except ProtocolError as error:
            raise ProtocolError(str(error), error.suspect_position, is_worker_fault=True) from None
        diagnose(session, codeword)
        try:
            codeword.verify_own_share(session, shares)
        except ProtocolError as error:
            is_consistent = codeword.code.is_consistent(codeword.answers, codeword.degree)
            error.is_worker_fault = is_consistent and session.position in codeword.answers
            raise

    _broadcast(concatenate([first, second]), compare_shares, answer_count)


def verify_product_shares(values: Sharing) -> None:
    """As `verify_shares`, for polynomials of the product degree. The check's own masks have that degree too (leak)."""
    program, field, group = values.program, values.field, values.program.group
    combinations = compress(values)
    width = -(-len(combinations) // group.privacy_threshold)
    take_pads = program.deal.reserve_pads(ExtractedPadPool, field, group.product_degree, width)

    async def run(session: Session, step: Step, shares: Array) -> list[Array | None]:
        masked = field.add(shares, np.concatenate(take_pads().shares)[: len(shares)])
        session.send(step, 0, ((position, masked) for position in session.members))
        codeword = await receive_codeword(session, step, 0, get_code(field, group), group.product_degree)
        codeword.verify_own_share(session, masked)
        return []

    program.add_operation(run, [combinations], [], [Hop(group.size - 1, len(combinations) * field.dtype.itemsize)])
