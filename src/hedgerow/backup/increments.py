"""What a backup no longer needs once it has gone from one cut to the next, told from their difference alone.

It gives up on any difference that collections do not explain. The run then follows the whole cut.
"""

from bisect import bisect_left
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeAlias

from msgspec import DecodeError

from hedgerow.backup import contents, operations
from hedgerow.backup.contents import Copy, Readable, Walk
from hedgerow.backup.cut import Cut
from hedgerow.engine.data import segment_log
from hedgerow.format import pack, records
from hedgerow.format.records import LogPart, Root, decode, log_key
from hedgerow.storage.objects import epoch_of

Lacking: TypeAlias = Callable[[Sequence[str]], Awaitable[list[str]]]


async def dropped(base: Cut, cut: Cut, walk: Walk, copy: Copy, lacking: Lacking) -> set[str] | None:
    """Call it after the walk. The answer may have objects that the walk needed, which must stay."""
    gone = {name for epoch in walk.gone.epochs() for name in walk.gone.of(epoch)}
    heads = {pack.split(head)[0] async for _, head in contents.heads(cut, copy, cut.under(records.REF), ())}
    old = sorted(walk.old_packs - gone)
    if heads & gone or any(map(copy.is_new, old)) or await lacking(old):
        return None
    if await operations.lost_since(base, cut, copy, records.GONE):  # The store went back in time.
        return None
    erased = await _erased(base, cut, walk, copy)
    packs, explained = set[str](), set[int]()
    unread = sorted(gone - set(erased.values()))
    for name in sorted(set(unread).difference(await lacking(unread))):
        with suppress(DecodeError):  # It is a part, which the log still has.
            commits = pack.decode(name, await copy.get(name)).commits
            explained.update(number for commit in commits for number in commit.segments)
            packs.add(name)
    swept = base.swept().epoch
    if any(n not in explained and name not in gone and epoch_of(name) <= swept for n, name in erased.items()):
        return None
    return packs | set(erased.values()) | await _upkeep(base, cut, copy)


async def _erased(base: Cut, cut: Cut, walk: Walk, copy: Readable) -> dict[int, str]:
    """The objects that only the log of `base` names, by their numbers.

    Parts of the log may overlap. An object may have two entries, of which only a sweep erases just one.
    """
    listed = sorted(key for key, _ in cut.under(records.LOG))
    near = set(listed[bisect_left(listed, log_key(base.swept().log)) :])
    for index in {number // segment_log.BLOCK for number in walk.replaced}:
        start, stop = (bisect_left(listed, log_key((index + at) * segment_log.BLOCK)) for at in (0, 2))
        near.update(listed[start:stop])
    names = set(walk.replaced.values())
    for key in sorted(near):
        if names:
            entries = await contents.entries(copy, decode(cut.values[key], type=LogPart))
            names -= {segment.object for _, segment in entries if segment}
    return {number: name for number, name in walk.replaced.items() if name in names}


async def _upkeep(base: Cut, cut: Cut, copy: Readable) -> set[str]:
    """The blocks of the log, roots and tables of `base` that the cut does not share."""
    parts = (decode(value, type=LogPart) for _, value in base.changed_from(cut, records.LOG))
    names = {part.entries for part in parts if isinstance(part.entries, str)}
    for _, value in base.changed_from(cut, *records.ROOTS):
        names.update(decode(value, type=Root).objects)
    if tables := set(base.epoch.parked) - set(cut.epoch.parked):
        names.update(await contents.table_objects(copy, tables))
        names.difference_update(await contents.table_objects(copy, cut.epoch.parked))
    return names
