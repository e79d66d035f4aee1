"""The slots that a leader retains from an opening for a later exchange of the same run.

Both translations of the later exchange would repeat an error in them, and deal a consistent sharing of wrong values.
The run's later openings would then differ from those of another run with the same masks (leak). So they have
a checksum.
"""

import functools
from collections.abc import Callable
from dataclasses import replace

from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.slices.program import Exchange


class RetainedSlots:
    """There is one object per run."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._entries: dict[int, tuple[Array, int]] = {}

    def bind_exchange(self, exchange: Exchange) -> Exchange:
        """Return `exchange` with a `translate` that takes only its own slots. Call it once per exchange, in order."""
        translate = exchange.translate
        if exchange.recall_key is not None:
            translate = functools.partial(self._recall_slots, translate, *self._entries.pop(exchange.recall_key))
        if exchange.retention_key is not None:
            translate = functools.partial(self._retain_slots, translate, exchange.retention_key)
        return exchange if translate is exchange.translate else replace(exchange, translate=translate)

    def _retain_slots(self, translate: Callable[..., Array], key: int, slots: Array) -> Array:
        """Keep the checksum of the first translation. The leader verifies `slots` against the replies after it."""
        if key not in self._entries:
            self._entries[key] = slots, compute_checksum(slots)
        return translate(slots)

    def _recall_slots(self, translate: Callable[..., Array], retained: Array, checksum: int, slots: Array) -> Array:
        secrets = translate(retained, slots)
        if compute_checksum(retained) != checksum:
            raise self._session.create_self_check_error("a retained opening")
        return secrets
