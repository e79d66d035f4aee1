"""Who a certificate belongs to."""

from typing import Literal, NamedTuple, TypeAlias

Role: TypeAlias = Literal["worker", "coordinator", "holder", "admin", "metadata", "monitor"]


class Identity(NamedTuple):
    """The subject of a certificate. Workers and coordinators are named by their decimal index."""

    role: Role
    name: str
