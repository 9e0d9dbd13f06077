"""The requests of backups and restores. All need an administrator, and all are safe to repeat."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Annotated, Any, TypeAlias, TypeVar

import msgspec
import pyarrow as pa

from hedgerow.api.limits import COMMIT_ID
from hedgerow.api.request import DATA_BYTES, LISTS_BYTES, NAMES_BYTES, Access, Cost, Request
from hedgerow.collect.published import SEGMENTS_AT_ONCE
from hedgerow.errors import InvalidInput
from hedgerow.storage.objects import NAME, Bytes

T = TypeVar("T")

OBJECTS_A_READ = 1024

ObjectName: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"^{NAME.pattern}\Z")]
Nonce: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}\Z")]
Number: TypeAlias = Annotated[int, msgspec.Meta(ge=1, lt=10**12)]
Exchange: TypeAlias = Callable[[Request[Any], pa.Table | None], Awaitable[tuple[Any, pa.Table | None]]]
"""Sends a request to one store, and tries again for as long as is reasonable."""


class Transfer(Request[T], frozen=True):
    @property
    def access(self) -> Access:
        return "admin"


class ReadRefs(Transfer[dict[str, bytes]], frozen=True):
    """The whole ref store at one instant, but for its tokens."""

    answer = dict[str, bytes]
    cost = Cost("listing", NAMES_BYTES)


class ReadObjects(Transfer[None], frozen=True):
    """The answer has the first few, at least one. Null stands for an object that is absent or damaged."""

    cost = Cost("scan", NAMES_BYTES)
    names: Annotated[list[ObjectName], msgspec.Meta(min_length=1, max_length=OBJECTS_A_READ)]


class HoldObjects(Transfer[None], frozen=True):
    """Renews a hold on the objects of all epochs up to this one. Epoch 0 gives it up."""

    cost = Cost("heartbeat", NAMES_BYTES)
    hold: Nonce
    epoch: int


class CountUnread(Transfer[list[int | None]], frozen=True):
    """For the first few of these ascending segments, the clips that only sources have. None if it is collected."""

    answer = list[int | None]
    cost = Cost("scan", NAMES_BYTES)
    segments: Annotated[list[Number], msgspec.Meta(min_length=1, max_length=SEGMENTS_AT_ONCE)]
    absorbed: Annotated[str, msgspec.Meta(pattern=rf"^({COMMIT_ID.pattern})?\Z")]
    """The head of that branch, if there was one."""


class BeginRestore(Transfer[bool], frozen=True):
    """Takes an empty store out of service, or takes over its restore. False if it holds just this cut already."""

    answer = bool
    cost = Cost("ref", LISTS_BYTES)
    nonce: Nonce
    cut: bytes


class FindLacking(Transfer[list[bool]], frozen=True):
    """The answer is about the first few, since each object that is there must be read."""

    answer = list[bool]
    cost = Cost("listing", NAMES_BYTES)
    names: Annotated[list[ObjectName], msgspec.Meta(max_length=4096)]


class RestoreObject(Transfer[None], frozen=True):
    cost = Cost("upload", DATA_BYTES)
    nonce: Nonce
    name: ObjectName
    cut: bytes = b""
    """A store that was filled from this cut takes its objects at any time."""


class RestoreRefs(Transfer[None], frozen=True):
    cost = Cost("upload", LISTS_BYTES)
    nonce: Nonce
    changes: dict[str, bytes | None]


class FinishRestore(Transfer[None], frozen=True):
    """Writes the records that were kept for last, and returns the store to service."""

    cost = Cost("ref", LISTS_BYTES)
    nonce: Nonce
    cut: bytes
    store: bytes
    epoch: bytes


def as_data(*contents: Bytes | None) -> pa.Table:
    """Objects as the Arrow data of a request or an answer. A lone one is not copied."""
    if len(contents) != 1 or contents[0] is None:
        return pa.table({"object": pa.array(contents, pa.large_binary())})
    buffer = pa.py_buffer(contents[0])
    offsets = pa.array([0, buffer.size], pa.int64()).buffers()[1]
    return pa.table({"object": pa.Array.from_buffers(pa.large_binary(), 1, [None, offsets, buffer])})


def from_data(data: pa.Table) -> Bytes:
    if len(contents := all_from_data(data)) != 1 or contents[0] is None:
        raise InvalidInput("the data is not one object")
    return contents[0]


def all_from_data(data: pa.Table) -> list[Bytes | None]:
    with suppress(pa.ArrowException):
        data.validate(full=True)
        if data.schema.types == [pa.large_binary()] and 0 < len(data) <= OBJECTS_A_READ:
            if len(data) == 1 and data[0][0].is_valid:
                return [memoryview(data[0][0].as_buffer()).cast("B")]
            return list(data[0].to_pylist())
    raise InvalidInput("the data is not one object, or a few")
