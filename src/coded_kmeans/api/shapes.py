"""Shapes: the thresholds and groups under which shares are stored (journal/reconfiguration.md)."""

import msgspec


class Shape(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """No share belongs to two shapes. A change of any field transfers the retained results to fresh sharings."""

    number: int
    """0, or the number of the first configuration that had this shape as its target."""
    privacy_threshold: int
    fault_threshold: int
    groups: tuple[tuple[int, ...], ...]
    """The worker index at each position of each group, before any replacement."""
    replaced_workers: tuple[int, ...] = ()
    """Those that spares have replaced under earlier shapes. They may be untrusted, so they are not spares."""

    @property
    def group_size(self) -> int:
        return len(self.groups[0])

    @property
    def group_count(self) -> int:
        return len(self.groups)

    @property
    def members(self) -> tuple[int, ...]:
        return sum(self.groups, ())
