"""Sites: sets of hosts that share an uplink, and that can fail together (journal/sites.md)."""

from typing import Annotated

import msgspec


class SiteProperties(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `[[sites]]` table of the inventory. None means unknown."""

    name: str
    uplink_megabits_per_second: Annotated[float, msgspec.Meta(ge=0.001, le=1e9)] | None = None
    """What all hosts together can send to other sites, and receive from them."""
    round_trip_milliseconds: Annotated[float, msgspec.Meta(ge=0, le=1e5)] | None = None
    """To a typical other site. That between two sites is taken as the mean of their values."""


class SiteHost(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    address: str
    private_address: str | None = None
    """Replaces `address` for the other hosts of the site."""


class Site(SiteProperties, frozen=True, kw_only=True):
    hosts: tuple[SiteHost, ...]

    @property
    def private_routes(self) -> dict[str, str]:
        return {host.address: host.private_address for host in self.hosts if host.private_address}
