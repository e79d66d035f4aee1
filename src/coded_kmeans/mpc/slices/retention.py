"""The values that only a run's leader holds: those that it retains between exchanges, and those of its stored mask.

Both translations of a later exchange would repeat an error in them, and deal a consistent sharing of wrong values.
So they have a checksum.
"""

import functools
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.slices.program import Exchange, Retention


class RetainedArray(NamedTuple):
    array: Array
    checksum: int


class LeaderMemory:
    """There is one object per run. `entries` has, by key, the arrays that no exchange has recalled yet."""

    def __init__(self, session: Session, entries: dict[int, RetainedArray]) -> None:
        self._session, self.entries = session, entries

    @property
    def byte_count(self) -> int:
        return sum(each.array.nbytes for each in self.entries.values())

    def join_entries(self) -> list[Array | None]:
        """Return the rows of all entries as one array, and its checksum[1, byte]."""
        arrays, checksums = zip(*self.entries.values(), strict=True)
        checksum = compute_checksum(joined := np.concatenate(arrays))
        copies = np.split(joined, np.cumsum(list(map(len, arrays)))[:-1])
        self._verify_arrays(list(map(RetainedArray, copies, checksums)))
        return [joined, np.array([[checksum]], np.uint64).view(np.uint8)]

    def bind_exchange(self, exchange: Exchange) -> Exchange:
        """Return `exchange` with a `translate` that takes its slots. Call it once per exchange, in order."""
        if (retention := exchange.retention) is None:
            return exchange
        recalled = [self.entries.pop(key) for key in retention.recall_keys]
        return replace(exchange, translate=functools.partial(self._translate, exchange.translate, retention, recalled))

    def _translate(
        self, translate: Callable[[Array], Array], retention: Retention, recalled: list[RetainedArray], slots: Array
    ) -> Array:
        """The leader calls this twice, and verifies `slots` against the replies in between."""
        combined = retention.combine(slots, *(each.array for each in recalled))
        if retention.key is not None:
            checksum = compute_checksum(combined)
            if self.entries.setdefault(retention.key, RetainedArray(combined, checksum)).checksum != checksum:
                raise self._session.create_self_check_error("a value to retain")
        self._verify_arrays(recalled)
        return translate(combined)

    def _verify_arrays(self, retained: list[RetainedArray]) -> None:
        if any(compute_checksum(array) != checksum for array, checksum in retained):
            raise self._session.create_self_check_error("a retained value")
