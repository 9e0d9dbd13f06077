"""Sealing a branch's past, so that an answer about a time that has passed never changes.

A commit is stamped before it lands, and its writer may pause in between for any time. So a reader who finds no commit
as late as the time in question notes its own time in the ref. That fails every swap which is under way, and a commit
that is built on a sealed ref is stamped later. If the seal is far ahead of the writer's clock, the commit is only
stamped anew. So a seal that was there before a question came proves nothing.
"""

import asyncio
from datetime import datetime

from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.engine.landing.batch import CLOCKS_AGREE, MOST_LATE_SECONDS, TICK
from hedgerow.engine.landing.notices import RESERVED, Notice, outlast
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.commit_ids import resolve_commit
from hedgerow.format import VERSION, records
from hedgerow.format.pack import Pointer
from hedgerow.format.records import Ref, decode, encode, ref_in


async def sealed_head(engine: Engine, name: str, time: datetime, may_write: bool) -> Pointer:
    """The head, once all that may yet land on it must be later than `time`, or than now if that is sooner.

    A reader that may not write waits for the commits that it can see under way. For those of other hosts, it can only
    wait until a writer that is not paused would have stamped them anew.
    """
    limits.check_name("the name", name)
    if 0 < (ahead := (time - await engine.now()).total_seconds()) <= CLOCKS_AGREE.total_seconds():
        await asyncio.sleep(ahead)  # It may have passed by the caller's clock.
    time = min(time, now := await engine.now())
    outlasted, seals = None, set[datetime | None]()
    while True:
        fence, entries, (posted, store), _ = await directory.read(
            engine, [name], [RESERVED + name, records.STORE]
        )
        if (ref := ref_in(entry := entries[name])) is None:
            return await resolve_commit(engine, name)
        assert entry and store
        # The first writer of this release raises the format, and earlier releases heed no seal.
        if engine.role or decode(store.value)[0] < VERSION or await _is_settled(engine, ref, time, now):
            return ref.head
        if seals and ref.sealed and ref.sealed not in seals and ref.sealed >= time:
            return ref.head
        seals.add(ref.sealed)
        if not may_write:
            await asyncio.sleep(max(0, MOST_LATE_SECONDS - (now - time).total_seconds()))
            await engine.landings.outlast(name, time)
            return (await directory.get(engine, name) or ref).head
        if posted and posted != outlasted:  # Or readers would keep a writer from ever landing.
            await outlast(engine.refs, decode(posted.value, type=Notice), lambda: True)
            outlasted = posted
            continue
        later = max(await engine.now(), ref.sealed + TICK if ref.sealed else now)
        key, sealed = records.REF + name, replace(ref, sealed=later, leaving=False)
        guards = {key: entry.revision, RESERVED + name: posted.revision if posted else 0, **fence.guard()}
        if await engine.refs.commit(guards, {key: encode(sealed), RESERVED + name: None}):
            return ref.head


async def _is_settled(engine: Engine, ref: Ref, time: datetime, now: datetime) -> bool:
    """While the head's stamp lies in the future, the recorded clocks decide, as in `search.commit_as_of`."""
    if ref.kind != "branch":
        return True
    head = await engine.commits.get(ref.head)
    return bool(head.clock and head.clock > time) if head.time - now > CLOCKS_AGREE else head.time >= time
