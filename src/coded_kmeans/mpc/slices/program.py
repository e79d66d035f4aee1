"""The plan of a slice: what it loads from its batch, its local operations, and its exchanges with the leader.

The program holds no state of a run, so all runs of a batch's slices share it. A slice that is shorter than the others
is padded with zeros.
"""

import functools
import itertools
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.execution import Lifetimes
from coded_kmeans.mpc.runtime.program import Operation, OperationKind, Program, Sharing
from coded_kmeans.mpc.slices.pads import PadLayout, PadRange


class Dealt(NamedTuple):
    """This worker's flat shares of each dealing of an exchange."""

    shares: Sequence[Array]
    missed_step_count: int
    """So many following steps are dealt already. Their replies are never sent, so they need not be computed."""
    guarded_copies: list[tuple[Array, int]]
    """Copies of dealt shares, and their checksums. The transcript adds them, and the follower then compares them."""


Transcript: TypeAlias = Generator[Array, Dealt, Sequence[Array]]
"""Yields the flat shares that enter each exchange, and is sent its dealings. Returns the outputs."""


Schedule: TypeAlias = Literal["any leader", "single epoch", "own slices"]
"""With leader masks, a worker leads at most one run: of any slice, or in a preparation the slice at its position."""


class Retention(NamedTuple):
    """How an opening uses the values that only the leader holds. Each is recalled at most once."""

    combine: Callable[..., Array]
    """Takes the slots and the recalled arrays, and returns the argument of `translate`."""
    recall_keys: Sequence[int]
    key: int | None
    """If set, the leader retains the combined array under this key."""


@dataclass(frozen=True)
class Exchange:
    """One round trip. The leader decodes the `reply`, and deals `translate` of its slots[slot, column]."""

    stage: str
    reply: Part
    translate: Callable[[Array], Array]
    dealings: tuple[Part, ...]
    pads: PadRange | None = None
    is_opening: bool = False
    """Whether the leader learns the mapped slots. The pads then hide only the rest of the polynomials."""
    retention: Retention | None = None


@dataclass(frozen=True, kw_only=True)
class Interaction(Operation):
    """An operation with exchanges. `start` takes the session and the inputs, which it has read when it returns."""

    start: Callable[..., Transcript]


class Load(NamedTuple):
    """`select` takes the index of a slice and the shares of the batch's `sources`, and returns those of `sharing`."""

    sharing: Sharing
    select: Callable[..., Array]
    sources: Sequence[Sharing]
    is_per_leader: bool = False
    """Whether `select` takes the position of the run's leader instead."""


def _select_columns(width: int, slice_index: int, shares: Array) -> Array:
    selected = shares[..., slice_index * width :][..., :width]
    if missing_count := width - selected.shape[-1]:
        return np.concatenate([selected, np.zeros((*shares.shape[:-1], missing_count), shares.dtype)], axis=-1)
    return selected


class SliceProgram(Program):
    """The program of each of `slice_count` slices of `batch`. The index of an exchange is its *step*."""

    def __init__(
        self, batch: Program, slice_count: int, copy_count: int = 1, schedule: Schedule = "any leader"
    ) -> None:
        """The slices form `copy_count` equal ranges, whose results the caller compares."""
        super().__init__(batch.group)
        self.copy_count, self.schedule = copy_count, schedule
        self.batch, self.slice_count, self.stage = batch, slice_count, batch.stage
        self.pad_layout = PadLayout(batch.group)
        self.loads: list[Load] = []
        self.exchanges: list[Exchange] = []
        self.retention_keys = itertools.count()
        self.retained_loads: dict[int, tuple[Sharing, slice]] = {}
        """By key, the rows of a worker's own array in the batch that it retains when it begins to lead."""
        self.reshare_steps: dict[Sharing, range] = {}
        """The steps whose dealings alone determine a sharing."""

    def load(self, select: Callable[..., Array], sources: Sequence[Sharing], template: Sharing) -> Sharing:
        """Return an input with the field, degree and shape of `template`. All runs of a slice get the same (leak)."""
        self.loads.append(Load(template.derive(program=self), select, sources))
        return self.loads[-1].sharing

    def load_whole(self, values: Sharing) -> Sharing:
        """Return `values` in every slice."""
        return self.load(lambda _, shares: shares, [values], values)

    def load_rows(self, values: Sharing, row_count: int = 1) -> Sharing:
        """Return each slice's own `row_count` entries along the first axis of `values`."""
        template = values.derive(shape=(row_count, *values.shape[1:]))
        return self.load(lambda index, shares: shares[index * row_count :][:row_count], [values], template)

    def load_leader_row(self, values: Sharing) -> Sharing:
        """Return the entry of `values` at the position of the run's leader. It must serve one run (leak)."""
        if self.schedule == "any leader":
            raise ValueError(f"with schedule {self.schedule!r}, a worker may lead several runs")
        sharing = values.derive(program=self, shape=values.shape[1:])
        self.loads.append(Load(sharing, lambda leader, shares: shares[leader], [values], is_per_leader=True))
        return sharing

    def load_columns(self, values: Sharing, width: int) -> Sharing:
        """Return each slice's own `width` entries along the last axis of `values`."""
        template = values.derive(shape=(*values.shape[:-1], width))
        return self.load(functools.partial(_select_columns, width), [values], template)

    def duplicate_slices(self) -> None:
        """Append a copy of every slice, with the same inputs. No `load` may follow."""
        count, self.slice_count, self.copy_count = self.slice_count, 2 * self.slice_count, 2

        def select_original(select: Callable[..., Array], slice_index: int, *shares: Array) -> Array:
            return select(slice_index % count, *shares)

        self.loads = [load._replace(select=functools.partial(select_original, load.select)) for load in self.loads]

    def add_interaction(
        self,
        start: Callable[..., Transcript],
        inputs: Sequence[Sharing],
        outputs: Sequence[Sharing],
        exchanges: Sequence[Exchange],
        kind: OperationKind = "effect",
    ) -> range:
        """Append an operation whose transcript has `exchanges`, and return their steps."""
        steps = range(len(self.exchanges), len(self.exchanges) + len(exchanges))
        self.operations.append(Interaction(self.stage, kind, None, inputs, outputs, start=start))
        self.exchanges += exchanges
        return steps

    @functools.cached_property
    def lifetimes(self) -> Lifetimes:
        """Like the other cached properties, this requires the complete program."""
        return Lifetimes(self)

    @functools.cached_property
    def result_steps(self) -> frozenset[int]:
        """The steps that determine all outputs, or none if an output also depends on earlier ones.

        Without outputs, the last step tells a follower that is behind to free the run.
        """
        if not self.outputs:
            return frozenset([len(self.exchanges) - 1])
        steps = [self.reshare_steps.get(output, ()) for output in self.outputs.values()]
        return frozenset(step for each in steps for step in each) if all(steps) else frozenset()
