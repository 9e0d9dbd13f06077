"""Building on a backup's earlier runs: checking that the store has their operations, and deleting what is obsolete.

What is obsolete is told from the difference between two cuts. If collections do not explain all of that difference,
the run follows the whole cut.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import TypeAlias

from msgspec import DecodeError

from hedgerow.backup import contents
from hedgerow.backup.contents import Copy, Readable, Walk
from hedgerow.backup.cut import Cut
from hedgerow.collect.mark import Marker
from hedgerow.collect.names import Names
from hedgerow.engine.data import segment_log
from hedgerow.format import pack, records, shelves
from hedgerow.format.pack import StoredCommit
from hedgerow.format.records import LogPart, Root, decode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes, Lost, Objects, Span, epoch_of

# ------------------------------------------------------------------------------------------------------------
# What a backup no longer needs once it has gone from one cut to the next, told from their difference alone.

Lacking: TypeAlias = Callable[[Sequence[str]], Awaitable[list[str]]]


async def dropped(base: Cut, cut: Cut, walk: Walk, copy: Copy, lacking: Lacking) -> set[str] | None:
    """Call it after the walk. The answer may have objects that the walk needed, which must stay."""
    gone = {name for epoch in walk.gone.epochs() for name in walk.gone.of(epoch)}
    heads = {pack.split(head)[0] async for _, head in contents.heads(cut, copy, cut.under(records.REF), ())}
    old = sorted(walk.old_packs - gone)
    if heads & gone or any(map(copy.is_new, old)) or await lacking(old):
        return None
    if await lost_since(base, cut, copy, records.GONE):  # The store went back in time.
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
        for last, part in (await contents.stretch(copy, cut, shelf)).items():
            if names and (last >= unswept or last // block in near):
                names -= {segment.object for _, segment in await contents.entries(copy, part) if segment}
    return {number: name for number, name in walk.replaced.items() if name in names}


async def _upkeep(base: Cut, cut: Cut, copy: Readable) -> set[str]:
    """The blocks of the log, roots and tables of `base` that the cut does not share."""
    names = {part.entries async for part in contents.parts(copy, base, cut) if isinstance(part.entries, str)}
    for _, value in base.changed_from(cut, *records.ROOTS):
        names.update(decode(value, type=Root).objects)
    if tables := set(base.epoch.parked) - set(cut.epoch.parked):
        names.update(await contents.table_objects(copy, tables))
        names.difference_update(await contents.table_objects(copy, cut.epoch.parked))
    return names


# ------------------------------------------------------------------------------------------------------------
# Whether a store still has every operation that its backup holds.
#
# Only the op records can tell. A store that has gone back in time reaches the backup's epoch, log and stamps again.


async def lost_since(base: Cut, cut: Cut, objects: Readable, prefix: str = records.OP) -> list[str]:
    """The settled keys, less their prefix, for which `base` has a record, and `cut` has none or another.

    `objects` has those of both.
    """
    theirs = {it.object: it async for it in _archive(objects, contents.parts(objects, base, cut))}
    beside = (part async for part in contents.parts(objects, cut, base) if part.first <= base.log_end)
    async for shared in _archive(objects, beside):
        theirs.pop(shared.object, None)
    owed = set(_under(prefix, base.values.items()))
    for segment in theirs.values():
        owed.update(_under(prefix, await contents.archived(objects, segment)))
    owed.difference_update(cut.under(prefix))
    # A record that has left the ref store was archived at about the time of `base`.
    archive = _archive(objects, contents.nearest(objects, cut, base.log_end))
    while owed and (next_nearest := await anext(archive, None)):
        owed.difference_update(await contents.archived(objects, next_nearest))
    return sorted({key.removeprefix(prefix) for key, _ in owed})


def _under(prefix: str, settled: Iterable[tuple[str, bytes]]) -> Iterable[tuple[str, bytes]]:
    """An op id that starts with a tab only keeps a pack, for an operation that may never have landed."""
    return (it for it in settled if it[0].startswith(prefix) and not it[0].startswith(prefix + "\t"))


async def _archive(objects: Readable, parts: AsyncIterator[LogPart]) -> AsyncIterator[Segment]:
    async for part in parts:
        for _, segment in await contents.entries(objects, part):
            if segment and segment.producer == records.ARCHIVE_PRODUCER:
                yield segment


# ------------------------------------------------------------------------------------------------------------
# Deleting, before a run, what earlier runs left that is of no more use. It may be what fills the disk.


async def delete(objects: Objects, base: Cut | None, cut: Cut, readable: Readable) -> None:
    """Keep what the last whole backup needs, and what the new cut does. If that cannot be told, keep all."""
    with suppress(Lost):
        kept, spare = Names(may_spill=True), Names(may_spill=True)
        if base:
            await _Listing(base, readable, kept).fill(is_exact=True)
        for epoch in await objects.epochs():
            spare.update(set(await objects.names(epoch)) - kept.of(epoch))
        if spare.epochs():
            await _Listing(cut, readable, wanted := Names(may_spill=True)).fill(is_exact=False)
            for epoch in spare.epochs():
                await objects.delete(sorted(spare.of(epoch) - wanted.of(epoch)))


class _Listing:
    """A copy of a cut that only notes the names."""

    def __init__(self, cut: Cut, readable: Readable, names: Names) -> None:
        self._cut = cut
        self._readable = readable
        self._names = names
        self.at_hand: dict[str, Bytes] = {}

    async def fill(self, *, is_exact: bool) -> None:
        """Unless `is_exact`, it does without lost packs, as the run may."""
        walk = Walk(self._cut, None, self)

        async def commits(name: str) -> list[StoredCommit]:
            with suppress(*() if is_exact else (Lost,)):
                return await walk.commits(name)
            return []

        await walk.mark(Marker(commits), await walk.need_named())

    async def need(self, names: Sequence[str]) -> None:
        self._names.update(names)

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        return self._cut.packs.get(name) or await self._readable.get(name, span)

    def is_new(self, name: str) -> bool:
        return False
