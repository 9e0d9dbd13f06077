"""Doing without lost objects that no branch or pin holds. The copy gives them up as a full collection would."""

from collections import defaultdict
from collections.abc import Container

from hedgerow.backup import log
from hedgerow.backup.contents import Copy, Walk
from hedgerow.backup.cut import Cut
from hedgerow.collect.mark import Mark
from hedgerow.format import pack, records
from hedgerow.format.pack import StoredCommit
from hedgerow.format.records import LogPart, encode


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

    await walk.mark(Mark(read), heads)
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
    async for part in log.parts(copy, cut):
        entries = dict(await log.entries(copy, part))
        for number, segment in entries.items():
            if segment and (segment.object in lost or erased.intersection(segment.parts)):
                erased.add(number)
                if segment.producer == records.PART_PRODUCER:
                    changes[records.GONE + segment.object] = b""
        if erased.intersection(entries):
            kept = [None if number in erased else segment for number, segment in entries.items()]
            changes[records.log_key(max(entries))] = encode(LogPart(part.first, kept))
    return changes, erased
