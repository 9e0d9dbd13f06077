"""A reservation that other processes see too: a key that fails their swaps of the branch, and has them wait.

A queue posts one only when a plan that had its reservation, or swap after swap, was overtaken from outside. That
happens in a folder, and on a cluster's branch that has had no merge. Nothing here affects what lands, only when.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hedgerow.engine.coordination.lease import LAPSE_SECONDS
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import decode, encode
from hedgerow.storage.refs import Refs

RESERVED = "reserved/"
WATCH_SECONDS = 0.25
LONGEST_SECONDS = 2.0
"""An operation that needs a longer reservation is better done by another process."""


class Notice(msgspec.Struct, frozen=True, array_like=True):
    op_id: str
    lease: str
    seconds: float
    errand: bytes = b""
    """See `errands`."""
    digest: bytes = b""
    """The hash of the errand's request, as its op record is to have it."""


async def post(refs: Refs, name: str, notice: Notice) -> None:
    """It takes the place of none but its operation's own."""
    with suppress(Unavailable):
        (entry,) = await refs.get(key := RESERVED + name)
        if not entry or decode(entry.value, type=Notice).op_id == notice.op_id:
            await refs.commit({key: entry.revision if entry else 0}, {key: encode(notice)})


async def outlast(
    refs: Refs, notice: Notice, holds: Callable[[], bool], silence_seconds: float = LAPSE_SECONDS
) -> None:
    """Return in time, or once its operation has an answer, or its lease is given up or stands still."""
    seen, heard = None, time.monotonic()
    deadline = heard + notice.seconds
    while (left := deadline - time.monotonic()) > 0 and time.monotonic() - heard <= silence_seconds:
        await asyncio.sleep(min(left, WATCH_SECONDS))
        if not holds():
            return
        with suppress(Unavailable):
            answer, lease = await refs.get(records.OP + notice.op_id, notice.lease)
            if answer or (seen and not lease):
                return
            if lease != seen:
                seen, heard = lease, time.monotonic()
