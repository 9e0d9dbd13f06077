"""From links to their bytes. Every answer of a store passes through `filled`, so no reader ever sees a link."""

import os
from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.client.links import sources
from hedgerow.client.links.sources import Retries
from hedgerow.errors import InvalidInput, SourceChanged
from hedgerow.format import payloads
from hedgerow.format.payloads import LINK, Link, unread_bytes
from hedgerow.util.threads import Interest, Pool
from hedgerow.values.layout import TOO_LARGE

_MOST_BYTES = 2**31 - 1
READS_AT_ONCE = 32
"""In one process."""


class Unread(NamedTuple):
    """A value of `UNREAD`."""

    id: str
    link: bytes
    root: str | None


def listed(column: pa.ChunkedArray) -> list[Unread]:
    return list(map(Unread, *(each.to_pylist() for each in column.drop_null().flatten())))


def filled(answer: pa.Table, timeout: float) -> pa.Table:
    """Raises `SourceChanged`."""
    ends = np.append(0, np.cumsum(unread_bytes(answer)))
    if ends[-1] > _MOST_BYTES:
        raise InvalidInput(TOO_LARGE)
    is_linked, data = answer[LINK].is_valid().combine_chunks(), pa.allocate_buffer(ends[-1])
    room, starts = np.frombuffer(data, np.uint8), ends[:-1][np.asarray(is_linked)].tolist()

    def put(at: int, found: bytes | SourceChanged) -> None:
        if isinstance(found, SourceChanged):
            raise found
        room[starts[at] : starts[at] + len(found)] = np.frombuffer(found, np.uint8)

    _fetch_each(listed(answer[LINK]), put, Retries(timeout))
    buffers = [is_linked.buffers()[1], pa.py_buffer(ends.astype(np.int32)), data]
    column = pa.Array.from_buffers(pa.binary(), len(answer), buffers)
    if answer["payload"].null_count < len(answer):
        column = pc.coalesce(column, answer["payload"])
    at = answer.column_names.index("payload")
    return answer.set_column(at, "payload", values.canonical(column)).drop_columns(LINK)


def fetch(wanted: Sequence[Unread], patience: Retries) -> list[bytes | SourceChanged]:
    """Each payload, or why it cannot be had."""
    found: list[bytes | SourceChanged] = [b""] * len(wanted)
    _fetch_each(wanted, found.__setitem__, patience)
    return found


def _fetch_each(
    wanted: Sequence[Unread], put: Callable[[int, bytes | SourceChanged], None], patience: Retries
) -> None:
    reader, todo = cache(partial(sources.reader, patience=patience)), iter(list(enumerate(wanted)))
    interest = Interest()

    def work() -> None:
        try:
            for at, each in todo:
                put(at, _read(reader, each))
        finally:
            list(todo)  # After a failure, the other lanes start nothing more.

    try:
        pool = _threads(os.getpid())
        for lane in [pool.submit(interest.bound(work)) for _ in range(min(READS_AT_ONCE, len(wanted)))]:
            lane.result()
    finally:
        interest.give_up()
        list(todo)


def _read(reader: Callable[[str], sources.Read], unread: Unread) -> bytes | SourceChanged:
    link = Link.decode(unread.link)
    try:
        if unread.root is None:
            raise OSError(f"no place is named {link.place!r}")
        if payloads.key_of(data := reader(unread.root)(link.path, link.offset, link.size)) == link.key:
            return data
        cause = "has changed"
    except OSError as error:
        cause = f"cannot be read: {error.strerror or error}"
    place = f"{unread.root or link.place}/{link.path}"
    return SourceChanged(
        f"the audio of {unread.id!r} is linked to {place}, in the place {link.place!r}, and that {cause}",
        unread.id,
        place,
    )


@cache
def _threads(pid: int) -> Pool:
    return Pool(READS_AT_ONCE, "hedgerow-links")
