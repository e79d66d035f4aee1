"""What a process reports to its monitoring endpoint. Everything in it is public."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple, Protocol


class Sample(NamedTuple):
    name: str
    """A counter if it ends in `_total`, otherwise a gauge."""
    value: float
    labels: Mapping[str, str] | None = None


class MonitoredService(Protocol):
    def collect_samples(self) -> Iterator[Sample]: ...

    async def check_health(self) -> None:
        """Raise UnavailableError unless the process can do its work."""
