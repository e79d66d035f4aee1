"""Programs: the operations of one attempt, in order, with the sharings that flow between them.

A `Sharing` stands for an array of polynomials, of which each worker will hold one value each. It carries the field, the
degree and the shape, so a wrong combination fails while the program is built. Each polynomial has L slots; they are no
axis of the shape, and local operations act on all slots alike.

An operation is declared once, by `Program.add_operation`: its inputs, its outputs, its hops and its code. Its position
among the steps is its step number. The cost of a program is the sum of the declared hops.
"""

import functools
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal, TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import Points
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.runtime.cost import Cost, Hop, SliceMemory, add_hops
from coded_kmeans.mpc.runtime.deal import Deal
from coded_kmeans.mpc.runtime.session import ProtocolError, Session, Step

Shape: TypeAlias = tuple[int, ...]
Runner: TypeAlias = Callable[..., Awaitable[Sequence[Array | None]]]
"""Takes the session, the step and this worker's shares of each input. Returns its shares of each output.

None stands for shares that the worker does not hold, as in the other group of a transfer.
"""
OperationKind: TypeAlias = Literal["effect", "function", "product", "gates"]
"""A function may run twice, with the same result. A product is a function that multiplies two of its inputs.

Gates multiply their inputs too, but run once.
"""


@dataclass(frozen=True, eq=False)
class Sharing:
    """An array of polynomials over `field` of at most `degree`. Operators append local operations to `program`.

    They broadcast and index as in numpy. A sum has the higher of its operands' degrees, and a product their sum.
    """

    program: "Program"
    field: Field
    degree: int
    shape: Shape

    def __post_init__(self) -> None:
        if self.degree > self.program.group.product_degree:
            raise ValueError(f"degree {self.degree} exceeds {self.program.group.product_degree}: reshare a factor")

    @property
    def size(self) -> int:
        """The number of polynomials."""
        return math.prod(self.shape)

    def matches_shares(self, shares: Array) -> bool:
        """Return whether `shares` have this shape and field."""
        return (shares.shape, shares.dtype) == (self.shape, self.field.dtype)

    def derive(self, **changes: Any) -> "Sharing":
        """Return a new sharing of this type, with `changes` to its attributes, to be an operation's output."""
        return replace(self, **changes)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, index: Any) -> "Sharing":
        return rearrange(lambda shares: shares[index], self)

    def reshape(self, *shape: int) -> "Sharing":
        """As `numpy.ndarray.reshape`."""
        return rearrange(lambda shares: shares.reshape(shape), self)

    def swap_axes(self, first: int, second: int) -> "Sharing":
        """As `numpy.ndarray.swapaxes`."""
        return rearrange(lambda shares: shares.swapaxes(first, second), self)

    def sum(self, axis: int) -> "Sharing":
        """Add the polynomials along `axis`. Slots are not added."""
        shape = self.shape[:axis] + self.shape[axis + 1 :]
        return compute(lambda shares: self.field.sum(shares, axis), self, shape=shape)

    def _combine(self, kernel: Callable[..., Array], other: "Sharing | int", is_product: bool = False) -> "Sharing":
        if isinstance(other, int):
            return compute(lambda shares: kernel(shares, other), self, shape=self.shape)
        return compute(kernel, self, other, shape=np.broadcast_shapes(self.shape, other.shape), is_product=is_product)

    def __add__(self, other: "Sharing | int") -> "Sharing":
        return self._combine(self.field.add, other)

    def __sub__(self, other: "Sharing | int") -> "Sharing":
        return self._combine(self.field.subtract, other)

    def __rsub__(self, other: int) -> "Sharing":
        return self._combine(lambda shares, value: self.field.subtract(value, shares), other)

    def __mul__(self, other: "Sharing | int") -> "Sharing":
        """Multiply slot by slot. Degrees add, and the high coefficients of a product depend on the data."""
        return self._combine(self.field.multiply, other, is_product=True)

    def __matmul__(self, other: "Sharing") -> "Sharing":
        """Return the matrix product, slot by slot. As with `*`, it must be reshared before anybody sees it."""
        return compute(self.field.matmul, self, other, shape=(len(self), other.shape[1]), is_product=True)


@dataclass(frozen=True)
class Operation:
    """A step with a `run`, or a local operation with a `kernel`, which maps input shares to output shares."""

    stage: str
    kind: OperationKind
    run: Runner | None
    inputs: Sequence[Sharing]
    outputs: Sequence[Sharing]
    hops: Sequence[Hop] = ()
    kernel: Callable[..., Sequence[Array | None]] | None = None
    check: Callable[..., bool] | None = None
    """Takes the kernel's output and inputs, and returns whether they match. It replaces the kernel's second run."""
    hop_count: int | None = None
    """Its consecutive one-way trips, if they are not one for each of `hops`."""
    memory_bytes: int | None = None
    """What a worker holds for it. By default that is all its messages, as on a worker that has fallen behind."""

    @property
    def sent_bytes(self) -> float:
        """The mean payload of one worker."""
        return sum(hop.message_count * hop.message_bytes for hop in self.hops)


class Program:
    """Built from public parameters only, and run at most once, because it owns its dealt randomness."""

    def __init__(self, group: GroupParameters, verifies_products: bool = False) -> None:
        self.group = group
        self.positions: Points = ()
        """The position of the worker at each point of `group`. Empty if that is `Session.members`."""
        self.verifies_products = verifies_products
        """Whether the checks of `primitives.recomputation` replace the syndromes that a group with E = 0 lacks."""
        self.differences: list[Sharing] = []
        """Sharings that are zero unless an answer was wrong, and that `verify_differences` has yet to test."""
        self.defers_exchanges = False
        """Whether reshares and openings wait for `primitives.exchanges.schedule_exchanges`."""
        self.deal = Deal(group)
        self.operations: list[Operation] = []
        self.early_operations: list[Operation] = []
        """They run only before the wait for a deferred input. Otherwise a later operation does their work."""
        self.outputs: dict[str, Sharing] = {}
        """The results, by the name under which they are stored."""
        self.stage = "read"
        """The label, in metrics and errors, of the operations that are added next."""
        self.slice_memory = SliceMemory()

    def create_receiver_view(self, group: GroupParameters, positions: Points) -> "Program":
        """Return a program for the sharings of `group` at `positions`. It appends to this one, and must not deal."""
        view = Program(group)
        view.operations, view.stage, view.positions = self.operations, self.stage, positions
        return view

    def add_operation(
        self,
        run: Runner,
        inputs: Sequence[Sharing],
        outputs: Sequence[Sharing],
        hops: Sequence[Hop] = (),
        kind: OperationKind = "effect",
        hop_count: int | None = None,
        memory_bytes: int | None = None,
    ) -> None:
        """Append an operation that computes the new sharings `outputs` from `inputs`, and sends `hops`."""
        self.operations.append(
            Operation(self.stage, kind, run, inputs, outputs, hops, hop_count=hop_count, memory_bytes=memory_bytes)
        )

    def prepare_input(self, values: Sharing) -> Sharing:
        """Return the sharing that stands for the stored `values` in the computation."""
        return values

    def check_factor(self, values: Sharing) -> None:
        """Add any check of the reshared or sampled `values`, which may become factors, that no syndrome has made."""

    def read_objects(self, names: Sequence[str], field: Field, shape: Shape, is_required: bool = True) -> Sharing:
        """Return the stored degree-D objects `names`, joined along the last axis of `shape`.

        Unless they are required, a worker that lacks one holds no shares of the result.
        """
        return self.prepare_input(self.read_unchecked(names, field, shape, is_required))

    def read_sum(self, names: Iterable[str], field: Field, shape: Shape) -> Sharing:
        """Return the sum of the stored degree-D objects `names`, each of `shape`."""
        objects = (self.read_unchecked([name], field, shape) for name in names)
        return self.prepare_input(functools.reduce(Sharing.__add__, objects))

    def read_unchecked(self, names: Sequence[str], field: Field, shape: Shape, is_required: bool = True) -> Sharing:
        """As `read_objects`, for a caller that calls `prepare_input` itself."""

        async def run(session: Session, _: Step) -> list[Array | None]:
            if session.position >= self.group.size:  # The receiving group of a transfer has no inputs.
                return [None]
            parts = []
            for data in await session.channel.read_objects(names, is_required):
                if data is None:
                    return [None]
                parts.append(np.frombuffer(data, field.dtype))
            if (size := sum(map(len, parts))) != math.prod(shape):  # For example, a trailer was overwritten.
                raise ProtocolError(f"stored shares have {size} elements, expected shape {shape}", session.position)
            parts = [part.reshape(*shape[:-1], -1) for part in parts]
            return [
                await session.channel.compute(lambda: np.concatenate(parts, -1), sum(part.nbytes for part in parts))
            ]

        output = Sharing(self, field, self.group.degree, shape)
        self.add_operation(run, [], [output], kind="function", memory_bytes=output.size * field.dtype.itemsize)
        return output

    def predict_cost(self) -> Cost:
        """Return one worker's traffic in the deal and in all operations."""
        operations = [Operation("deal", "effect", None, (), (), self.deal.list_hops(), hop_count=1), *self.operations]
        return add_hops(
            [hop for operation in operations for hop in operation.hops],
            sum(operation.hop_count or len(operation.hops) for operation in operations),
            round(sum(operation.memory_bytes or operation.sent_bytes for operation in self.operations)),
            self.slice_memory,
        )


def compute(
    kernel: Callable[..., Array],
    *inputs: Sharing,
    shape: Shape,
    is_product: bool = False,
    factor_count: int = 2,
    check: Callable[..., bool] | None = None,
) -> Sharing:
    """Return `kernel` of each worker's shares of `inputs`, which have one field.

    `kernel` must be affine, or with `is_product` a sum of products of `factor_count` affine terms that is linear in the
    last input. It must not modify its arguments. The result has the highest degree of `inputs`, or the sum of the
    `factor_count` highest.
    """
    if len({each.field for each in inputs}) > 1:
        raise ValueError("the inputs of a local operation must have one field")
    if is_product and len(inputs) < factor_count:
        raise ValueError(f"a product of {factor_count} factors has only {len(inputs)} inputs")

    def run_kernel(*shares: Any) -> list[Array | None]:
        return [None if any(each is None for each in shares) else kernel(*shares)]

    degrees = sorted(each.degree for each in inputs)
    output = inputs[0].derive(degree=sum(degrees[-factor_count:]) if is_product else degrees[-1], shape=shape)
    kind: OperationKind = "product" if is_product else "function"
    output.program.operations.append(
        Operation(output.program.stage, kind, None, inputs, [output], kernel=run_kernel, check=check)
    )
    return output


def rearrange(function: Callable[..., Array], *inputs: Sharing) -> Sharing:
    """As `compute`, for a `function` that only moves or repeats elements, or adds zeros of their dtype."""
    return compute(function, *inputs, shape=function(*(np.empty(each.shape, []) for each in inputs)).shape)


def concatenate(inputs: Sequence[Sharing], axis: int = 0) -> Sharing:
    """As `numpy.concatenate`."""
    return rearrange(lambda *shares: np.concatenate(shares, axis), *inputs)


def pad_rows(values: Sharing, width: int) -> Sharing:
    """Return the flat `values` in rows of `width`, padded with zeros to whole rows."""
    padding_count = -values.size % width
    return rearrange(lambda shares: np.append(shares, np.zeros(padding_count, shares.dtype)).reshape(-1, width), values)
