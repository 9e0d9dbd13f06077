"""What a backup no longer needs once it has gone from one cut to the next, told from their difference alone.

It gives up on any difference that collections do not explain. The run then follows the whole cut.
"""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeAlias

from msgspec import DecodeError

from hedgerow.backup import contents, log, operations
from hedgerow.backup.contents import Copy, Walk
from hedgerow.backup.cut import Cut
from hedgerow.backup.log import Readable
from hedgerow.engine.data import segment_log
from hedgerow.format import pack, records, shelves
from hedgerow.format.records import Root, decode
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
    block, unswept = segment_log.BLOCK, base.swept().log
    near = {number // block + step for number in walk.replaced for step in (0, 1)}
    wanted = {shelves.key_of(index * block) for index in near}
    wanted.update(shelf for shelf in cut.log if shelf >= shelves.key_of(unswept))
    names = set(walk.replaced.values())
    for shelf in sorted(wanted):
        for last, part in (await log.stretch(copy, cut, shelf)).items():
            if names and (last >= unswept or last // block in near):
                names -= {segment.object for _, segment in await log.entries(copy, part) if segment}
    return {number: name for number, name in walk.replaced.items() if name in names}


async def _upkeep(base: Cut, cut: Cut, copy: Readable) -> set[str]:
    """The blocks of the log, roots and tables of `base` that the cut does not share."""
    names = {part.entries async for part in log.parts(copy, base, cut) if isinstance(part.entries, str)}
    for _, value in base.changed_from(cut, *records.ROOTS):
        names.update(decode(value, type=Root).objects)
    if tables := set(base.epoch.parked) - set(cut.epoch.parked):
        names.update(await contents.table_objects(copy, tables))
        names.difference_update(await contents.table_objects(copy, cut.epoch.parked))
    return names
