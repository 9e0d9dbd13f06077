"""Sealing a branch's past, so that an answer about a time never changes.

A commit is stamped before it lands, and its writer may pause in between for any time. So a reader who finds no commit
as late as the time in question notes that time in the ref. That fails every swap which is under way, and all later
commits are stamped after it, whatever their writer's clock. A reader who cannot do that gets no answer.
"""

import asyncio
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.engine.landing.batch import CLOCKS_AGREE
from hedgerow.engine.landing.notices import RESERVED, Notice, outlast
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.commit_ids import resolve_commit
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.format.pack import Pointer
from hedgerow.format.records import decode, encode, ref_in

_NOW = datetime.max.replace(tzinfo=UTC)
_SOON = timedelta(seconds=30)
"""A client whose clock is ahead by less tries again until its time has come."""


async def sealed_head(engine: Engine, name: str, time: datetime, callers_now: datetime | None) -> Pointer:
    """The head, once all that may yet land on it must be later than `time`.

    The last time of all means now, by both the store's clock and the caller's.
    """
    limits.check_ref_name(name)
    now, outlasted = await engine.now(), None
    time = max(now, callers_now or now) if time == _NOW else time
    while True:
        fence, entries, (posted,), _ = await directory.read(engine, [name], [RESERVED + name])
        if (ref := ref_in(entry := entries[name])) is None:
            return await resolve_commit(engine, name)
        assert entry
        if ref.kind != "branch" or (ref.sealed and ref.sealed >= time):
            return ref.head
        if (await engine.commits.get(ref.head)).time >= time:
            return ref.head
        if time - now > CLOCKS_AGREE:
            refusal = InvalidInput if time - now > _SOON else Unavailable
            remedy = ", and this host's is ahead. Set it, or give an earlier `until`" if callers_now else ""
            raise refusal(f"{time} has yet to come: the store's clock reads {now}{remedy}")
        if time > now:  # It may have passed by the caller's clock.
            await asyncio.sleep((time - now).total_seconds())
            now = time
            continue
        if posted and posted != outlasted:  # Or readers would keep a writer from ever landing.
            await outlast(engine.refs, decode(posted.value, type=Notice), lambda: True)
            outlasted = posted
            continue
        key, sealed = records.REF + name, replace(ref, sealed=time, leaving=False)
        guards = {key: entry.revision, RESERVED + name: posted.revision if posted else 0, **fence.guard()}
        try:
            if engine.role:
                raise Unauthorized("this is a backup, or is being restored from one")
            if await engine.refs.commit(guards, {key: encode(sealed), RESERVED + name: None}):
                return ref.head
        except (Unauthorized, Unavailable) as error:
            if type(error) in (Unauthorized, Unavailable):
                error.args = (
                    f"an answer about {name!r} at {time} takes a write, but {error}. "
                    f"In place of the branch, name the commit {ref.head}, which is its head",
                )
            raise
