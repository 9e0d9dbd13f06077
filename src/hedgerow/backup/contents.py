"""What a cut contains: its log, and the objects that it needs.

The log names the segments. Op records name the packs, so that all can be asked for at once, and those of commits that
no ref holds too. But records can be lost, so the packs are also followed from the refs, through their parents.
"""

from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from functools import lru_cache
from itertools import islice
from typing import Protocol, cast

import pyarrow as pa

from hedgerow.backup.cut import Cut
from hedgerow.collect.epochs import Ledger
from hedgerow.collect.mark import Marker, linked_packs
from hedgerow.collect.names import Names
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import HedgerowError
from hedgerow.format import pack, records, shelves
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.published import read_op
from hedgerow.format.records import LogPart, Ref, Root, SortedTable, decode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes, Objects, Span, epoch_of

# ------------------------------------------------------------------------------------------------------------
# The log of a cut. It reads a shelf only if that may have a part that is wanted.


class Readable(Protocol):
    async def get(self, name: str, span: Span | None = None) -> Bytes: ...


async def parts(objects: Readable, cut: Cut, but: Cut | None = None) -> AsyncIterator[LogPart]:
    """In the order of their keys, less those that another cut has too."""
    for shelf, values in sorted(cut.log.items()):
        if not but or but.log.get(shelf) != values:
            known = await stretch(objects, but, shelf) if but else {}
            for last, part in (await stretch(objects, cut, shelf)).items():
                if known.get(last) != part:
                    yield part


async def nearest(objects: Readable, cut: Cut, number: int) -> AsyncIterator[LogPart]:
    """All the parts, roughly by their distance from this entry."""
    start = number - shelves.ENTRIES // 2
    for shelf in sorted(cut.log, key=lambda key: abs(int(key.removeprefix(shelves.SHELF)) - start)):
        for part in sorted(
            (await stretch(objects, cut, shelf)).values(), key=lambda it: abs(it.first - number)
        ):
            yield part


async def stretch(objects: Readable, cut: Cut, shelf: str) -> dict[int, LogPart]:
    """The parts that belong to the shelf with this key, whether or not they are on it, by their last entries."""
    values, found = dict(cut.log.get(shelf, {})), dict[int, LogPart]()
    if shelf in values:
        record = decode(values.pop(shelf), type=shelves.Shelf)
        found = record.parts_in(await objects.get(*record.objects))
    found |= {shelves.last_in(key): decode(value, type=LogPart) for key, value in values.items()}
    return dict(sorted(found.items()))


async def entries(objects: Readable, part: LogPart) -> Iterable[tuple[int, Segment | None]]:
    held = part.entries
    listed = decode(await objects.get(held), type=list[Segment | None]) if isinstance(held, str) else held
    return enumerate(listed, part.first)


# ------------------------------------------------------------------------------------------------------------
# Which objects a cut needs.

NAMES_AT_ONCE = 4096
_ARCHIVE_COLUMNS = {"key": pa.string(), "value": pa.binary()}


class Copy(Readable, Protocol):
    """An object can be read once it has been needed."""

    at_hand: dict[str, Bytes]
    """Some of the objects that the last `need` brought."""

    async def need(self, names: Sequence[str]) -> None: ...

    def is_new(self, name: str) -> bool:
        """Whether this run has brought the object."""


async def table_objects(objects: Readable, tables: Iterable[SortedTable]) -> list[str]:
    reader = SortedTables(cast(Objects, objects))
    return [name for table in tables async for names in reader.objects(table.root) for name in names]


async def archived(objects: Readable, segment: Segment) -> Iterable[tuple[str, bytes]]:
    """The keys and values in a segment of the archive."""
    segments = Segments(cast(Log, None), cast(Objects, objects), 0)  # It is given the entry.
    columns = await segments.read(segment, _ARCHIVE_COLUMNS)
    return zip(columns["key"].to_pylist(), columns["value"].to_pylist(), strict=True)


async def heads(
    cut: Cut, objects: Readable, changed: Iterable[tuple[str, bytes]], tables: Sequence[SortedTable]
) -> AsyncIterator[tuple[str, Pointer]]:
    """The name and commit of each of these refs, and of those that lie in these newest tables."""

    def live(refs: Iterable[tuple[str, bytes]]) -> Iterable[tuple[str, Pointer]]:
        return (
            (key.removeprefix(records.REF), decode(value, type=Ref).head)
            for key, value in refs
            if value != records.TOMBSTONE
        )

    for each in live(changed):
        yield each
    async for run in SortedTables(cast(Objects, objects)).merged(tables, records.REF, []):
        for each in live((key, value) for key, value in run if key not in cut.values):
            yield each


class Walk:
    """It needs every object of the cut, except most of those that another cut, `base`, had.

    Then each pack that is not new must have all its ancestors there, and `increments` must confirm the result: the
    store may have gone back in time, and used the same epochs and numbers again.
    """

    def __init__(self, cut: Cut, base: Cut | None, copy: Copy) -> None:
        self._cut = cut
        self._base = base
        self._copy = copy
        self._swept = base.swept().epoch if base else 0
        self._known = base.values if base else {}
        self.old_packs: set[str] = set()
        """Those of epochs that `base` had swept, which new records name. It should have had all that are not gone."""
        self.replaced: dict[int, str] = {}
        """The objects of the entries in the parts of the log that only `base` has."""
        self._packs, self.gone, self._others = (
            Names(may_spill=True),
            Names(may_spill=True),
            Names(may_spill=True),
        )
        self.gone.update(cut.condemned_packs())  # Those that others reach are needed after all.
        self._erased: list[int] = []
        self._named = lru_cache(1)(lambda epoch: self._packs.of(epoch) - self.gone.of(epoch))

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        await self._copy.need([name])
        return await self._copy.get(name, span)

    async def run(self) -> None:
        mark, linked = Marker(self.commits, may_spill=True), Names(may_spill=True)

        def mark_at_hand(packs: set[str]) -> None:
            """To read them back one by one would take longer than all the rest."""
            for name in (found := sorted(packs.intersection(self._copy.at_hand))):
                commits = pack.outlines(name, self._copy.at_hand[name])
                linked.update(linked_packs(name, commits) - packs)
                for number in (number for commit in commits for number in commit.segments):
                    mark.add(number)
            mark.packs.update(found)

        heads = await self.need_named(mark_at_hand)
        for epoch in linked.epochs():
            await mark.walk(linked.of(epoch))
        await self.mark(mark, heads)
        if number := next(filter(mark.wrote, self._erased), 0):
            raise HedgerowError(
                f"a commit needs segment {number}, which the store to be copied has erased: "
                "run `hedgerow check` on it"
            )

    async def need_named(self, on_need: Callable[[set[str]], None] = lambda _: None) -> set[str]:
        """Returns the heads' packs. Objects that name others come first, since the collector often replaces them.

        `on_need` is given an epoch's named packs each time that some of them have been needed.
        """
        need = self._copy.need
        known = self._base.epoch.parked if self._base else ()
        tables = [table for table in self._cut.epoch.parked if table not in known]
        await need(await table_objects(self, tables))
        for _, value in self._new(*records.ROOTS):
            await need(decode(value, type=Root).objects)
        archive = await self._follow_log()
        await need([segment.object for segment in archive])
        for segment in archive:
            self._note(await archived(self._copy, segment))
        self._note(self._new(*records.SETTLED))
        for epoch in sorted({*self._packs.epochs(), *self._others.epochs()}):
            names = sorted(self._named(epoch) | self._others.of(epoch))
            for start in range(0, len(names), NAMES_AT_ONCE):
                await need(names[start : start + NAMES_AT_ONCE])
                on_need(self._named(epoch))
        changed = heads(self._cut, self._copy, self._new(records.REF), tables)
        return {pack.split(head)[0] async for _, head in changed}

    async def mark(self, mark: Marker, heads: set[str]) -> None:
        for epoch in self._packs.epochs():
            await mark.walk(self._named(epoch))
        await mark.walk(heads)

    async def commits(self, name: str) -> list[StoredCommit]:
        if name not in self._named(epoch_of(name)):
            await self._copy.need([name])
        if self._base and not self._copy.is_new(name):
            return []
        return list(pack.decode(name, await self._copy.get(name)).commits)

    def _new(self, *prefixes: str) -> list[tuple[str, bytes]]:
        return self._cut.changed_from(self._base, *prefixes)

    async def _follow_log(self) -> list[Segment]:
        """Returns the new segments of the archive. Parts may overlap and disagree, so each one is read."""
        blocks = Names(may_spill=True)
        async for part in parts(self._copy, self._cut, self._base):
            blocks.update([part.entries] if isinstance(part.entries, str) else ())
        names = (name for epoch in blocks.epochs() for name in sorted(blocks.of(epoch)))
        while some := list(islice(names, NAMES_AT_ONCE)):
            await self._copy.need(some)
        archive = {}
        async for part in parts(self._copy, self._cut, self._base):
            for number, segment in await entries(self._copy, part):
                if segment is None:
                    self._erased.append(number)
                elif segment.producer == records.ARCHIVE_PRODUCER:
                    archive[number] = segment
                else:
                    self._others.add(segment.object)
        if self._base:
            async for part in parts(self._copy, self._base, self._cut):
                listed = await entries(self._copy, part)
                self.replaced.update((number, segment.object) for number, segment in listed if segment)
        return [segment for number, segment in archive.items() if self.replaced.get(number) != segment.object]

    def _note(self, settled: Iterable[tuple[str, bytes]]) -> None:
        for key, value in settled:
            if self._known.get(key) == value:
                continue
            if key.startswith(records.OP):
                if name := read_op(value)[0]:
                    (self._packs if epoch_of(name) > self._swept else self.old_packs).add(name)
            elif key.startswith(records.GONE):
                self.gone.add(key.removeprefix(records.GONE))
            elif key.startswith(records.LEDGER) and isinstance(held := decode(value, type=Ledger | str), str):
                self._others.add(held)
