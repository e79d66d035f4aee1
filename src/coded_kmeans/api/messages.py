"""The parts that all requests and responses share."""

from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.api.objects import EncodingId
from coded_kmeans.coding.group import POINT_COUNT

Groups: TypeAlias = tuple[tuple[int, ...], ...]
"""The worker index at each position of each group."""


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Done(Message, frozen=True):
    pass


class Revision(Message, frozen=True):
    """The state of the metadata before a change was first sent. No copy of that change follows a later one."""

    generation_id: Annotated[str, msgspec.Meta(max_length=64)]
    number: int
    epoch_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """The coordinator that has read it, and that coordinator's period without a possible rollback of the store."""


class GetRevision(Message, frozen=True):
    """Answered by Revision."""


class Encoding(Message, frozen=True):
    """One encoding of a segment or of the initial centers, stored under `StoreShare.encoding_id`."""

    encoding_id: EncodingId
    receipts: Annotated[bytes, msgspec.Meta(max_length=POINT_COUNT // 8)]
    """Little-endian bitmap of the positions that confirmed a durable write."""
