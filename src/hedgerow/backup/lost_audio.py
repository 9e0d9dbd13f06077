"""Doing without lost audio and segments that history names. The copy keeps those commits, and lacks them too."""

from collections.abc import AsyncIterator, Container
from typing import cast

from hedgerow.api.limits import ABSORBED
from hedgerow.backup import contents, linked, log
from hedgerow.backup.contents import Copy
from hedgerow.backup.cut import Cut
from hedgerow.collect.lost_parts import LostAudio
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.packs import Packs
from hedgerow.engine.graph.version import Version
from hedgerow.format import records
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs

_CACHE_BYTES = 64 << 20


class _NoRefs:
    """A copy has every pack as an object. One that is lost must not be looked for elsewhere."""

    async def get(self, *keys: str) -> list[None]:
        return [None] * len(keys)


async def find(lost: Container[str], cut: Cut, copy: Copy) -> LostAudio:
    found = LostAudio(lost)
    async for part in log.parts(copy, cut):
        for number, segment in await log.entries(copy, part):
            found.meet(number, segment)
    return found


async def holds_segments(lost: LostAudio, cut: Cut, copy: Copy) -> bool:
    """Whether a branch or pin has rows or values in a segment that is lost."""
    if lost.segments:
        absorbed = await _absorbed(cut, copy)
        async for _, version in _refs(cut, copy):
            if await lost.needs_segments(version, absorbed):
                return True
    return False


async def refs_showing(lost: LostAudio, cut: Cut, copy: Copy) -> list[str]:
    """The branches and pins that have a row with such audio now. The copy must have all else."""
    objects = cast(Objects, copy)
    segments = Segments(cast(Log, None), objects, 0)  # It is given the entries.
    rows, _ = await lost.rows(segments, await _absorbed(cut, copy))
    if not len(rows):
        return []
    return sorted([name async for name, version in _refs(cut, copy) if (await version.holds(rows)).any()])


async def _refs(cut: Cut, copy: Copy) -> AsyncIterator[tuple[str, Version]]:
    commits = _commits(copy)
    async for name, head in contents.heads(cut, copy, cut.under(records.REF), cut.epoch.parked):
        if name != ABSORBED:
            yield name, await commits.version(head)


async def _absorbed(cut: Cut, copy: Copy) -> Version | None:
    return await _commits(copy).version(head) if (head := await linked.absorbed_head(copy, cut)) else None


def _commits(copy: Copy) -> Commits:
    packs = Packs(cast(Refs, _NoRefs()), cast(Objects, copy))
    packs.may_ride = False
    return Commits(packs, _CACHE_BYTES)
