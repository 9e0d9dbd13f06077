"""What a backup does without: objects that its store has lost, and audio that is only linked."""

import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Container
from typing import cast

from hedgerow.api.limits import ABSORBED
from hedgerow.backup import contents
from hedgerow.backup.contents import Copy, Readable, Walk
from hedgerow.backup.cut import Cut
from hedgerow.backup.protocol import CountUnread, Exchange
from hedgerow.collect.losses import LostAudio
from hedgerow.collect.mark import Marker
from hedgerow.collect.published import SEGMENTS_AT_ONCE
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.commits import Commits, Packs
from hedgerow.engine.graph.version import Version
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import StoredCommit
from hedgerow.format.published import read_ops
from hedgerow.format.records import LogPart, Ref, decode, encode
from hedgerow.storage.objects import Objects, epoch_of
from hedgerow.storage.refs import Refs

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Doing without lost objects that no branch or pin holds. The copy gives them up as a full collection would.


async def without(lost: Container[str], cut: Cut, copy: Copy) -> Cut | None:
    """The cut less those objects and the commits that need them, unless a ref does. `copy` adds to `lost`."""
    heads = await (walk := Walk(cut, None, copy)).need_named()
    changes, erased = await _erase(lost, cut, copy)
    broken: list[str] = []
    children: defaultdict[str, set[str]] = defaultdict(set)

    async def read(name: str) -> list[StoredCommit]:
        commits = [] if name in lost else await walk.commits(name)
        if name in lost or any(erased.intersection(commit.segments) for commit in commits):
            broken.append(name)
        for commit in commits:
            for parent in (*(pack.split(each)[0] for each in commit.parents), *commit.packs):
                children[parent].add(name)
        return commits

    await walk.mark(Marker(read), heads)
    while broken:
        if (name := broken.pop()) in heads:
            return None
        changes[records.GONE + name] = b""
        broken += children.pop(name, ())
    return cut.amended(changes)


async def _erase(lost: Container[str], cut: Cut, copy: Copy) -> tuple[dict[str, bytes], set[int]]:
    """The changes that erase the segments which are lost or lack a part, and their numbers."""
    changes: dict[str, bytes] = {}
    erased: set[int] = set()
    async for part in contents.parts(copy, cut):
        entries = dict(await contents.entries(copy, part))
        for number, segment in entries.items():
            if segment and (segment.object in lost or erased.intersection(segment.parts)):
                erased.add(number)
                if segment.producer == records.PART_PRODUCER:
                    changes[records.GONE + segment.object] = b""
        if erased.intersection(entries):
            kept = [None if number in erased else segment for number, segment in entries.items()]
            changes[records.log_key(max(entries))] = encode(LogPart(part.first, kept))
    return changes, erased


# ------------------------------------------------------------------------------------------------------------
# Doing without lost audio and segments that history names. The copy keeps those commits, and lacks them too.

_CACHE_BYTES = 64 << 20


class _NoRefs:
    """A copy has every pack as an object. One that is lost must not be looked for elsewhere."""

    async def get(self, *keys: str) -> list[None]:
        return [None] * len(keys)


async def find(lost: Container[str], cut: Cut, copy: Copy) -> LostAudio:
    found = LostAudio(lost)
    async for part in contents.parts(copy, cut):
        for number, segment in await contents.entries(copy, part):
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
    return await _commits(copy).version(head) if (head := await absorbed_head(copy, cut)) else None


def _commits(copy: Copy) -> Commits:
    packs = Packs(cast(Refs, _NoRefs()), cast(Objects, copy))
    packs.may_inline = False
    return Commits(packs, _CACHE_BYTES)


# ------------------------------------------------------------------------------------------------------------
# How many clips a backup lacks because only their sources have them.


async def count(source: Exchange, objects: Readable, cut: Cut) -> int:
    """`objects` has all of the cut's. If the store has collected or lost a segment since, all its rows count."""
    if not any(cut.under(records.PLACE)):
        return 0
    clips, absorbed = await _sizes(objects, cut), await absorbed_head(objects, cut)
    left = sorted(clips)
    try:
        while left:
            counts, _ = await source(CountUnread(left[:SEGMENTS_AT_ONCE], absorbed), None)
            clips.update((number, it) for number, it in zip(left, counts, strict=False) if it is not None)
            del left[: len(counts)]
    except Unavailable as error:  # Of a store that has lost rows, all else is still backed up.
        logger.warning("the backup may lack fewer linked clips than it says: %s", error)
    return sum(clips.values())


async def _sizes(objects: Readable, cut: Cut) -> dict[int, int]:
    """The rows of each published segment that has links, by its number."""
    written, swept = set(read_ops([value for _, value in cut.under(records.OP)])[1]), cut.swept().epoch
    sizes, met = dict[int, int](), 0
    async for part in contents.parts(objects, cut):
        for number, segment in await contents.entries(objects, part):
            if number > met:  # Where parts overlap, the first decides.
                met = number
                if segment and segment.has_links and (number in written or epoch_of(segment.object) <= swept):
                    sizes[number] = segment.size
    return sizes


async def absorbed_head(objects: Readable, cut: Cut) -> str:
    key = records.REF + ABSORBED
    value = cut.values.get(key) or await SortedTables(cast(Objects, objects)).get(cut.epoch.parked, key)
    return decode(value, type=Ref).head if value else ""
