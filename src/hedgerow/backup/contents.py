"""Which objects a cut needs. No pack is opened: op records name the packs, and the log names the segments."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeAlias, cast

import pyarrow as pa

from hedgerow.backup.cut import Cut
from hedgerow.collect.ledger import Ledger, Names
from hedgerow.collect.sweep import read_op
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.format import records
from hedgerow.format.records import LogPart, Root, SortedTable, decode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes, Objects, Span, epoch_of

Need: TypeAlias = Callable[[Sequence[str]], Awaitable[None]]

_ARCHIVE_COLUMNS = {"key": pa.string(), "value": pa.binary()}
_PARTS_COMPARED = 64


async def walk(cut: Cut, base: Cut | None, objects: Objects, need: Need) -> None:
    """Call `need` with every object of the cut, except most of those that an earlier cut, `base`, had.

    Those that name others are then read from `objects`. They come first, since the collector often replaces them.
    """
    await _Walk(cut, base, objects, need).run()


async def table_objects(objects: Objects, tables: Iterable[SortedTable]) -> list[str]:
    return [
        name
        for table in tables
        async for names in SortedTables(objects).objects(table.root)
        for name in names
    ]


class _Walk:
    def __init__(self, cut: Cut, base: Cut | None, objects: Objects, need: Need) -> None:
        self._cut = cut
        self._base = base
        self._known = base.values if base else {}
        self._objects = objects
        self._need = need
        self._first_epoch = base.oldest_open() if base else 0
        """Earlier epochs had published all their packs by `base`. Those of later ones could not yet be gone."""
        self._packs, self._gone, self._others = Names(), Names(), Names()

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        await self._need([name])
        return await self._objects.get(name, span)

    async def run(self) -> None:
        tables = set(self._cut.epoch.parked) - set(self._base.epoch.parked if self._base else ())
        await self._need(await table_objects(cast(Objects, self), sorted(tables, key=lambda it: it.root)))
        for _, value in self._new(*records.ROOTS):
            await self._need(decode(value, type=Root).objects)
        archive = await self._follow_log()
        await self._need([segment.object for segment in archive])
        segments = Segments(cast(Log, None), self._objects, 0)  # It is given the entries.
        for segment in archive:
            columns = await segments.read(segment, _ARCHIVE_COLUMNS)
            self._note(zip(columns["key"].to_pylist(), columns["value"].to_pylist(), strict=True))
        self._note(self._new(*records.SETTLED))
        for epoch in sorted({*self._packs.epochs(), *self._others.epochs()}):
            await self._need(sorted(self._packs.of(epoch) - self._gone.of(epoch) | self._others.of(epoch)))

    def _new(self, *prefixes: str) -> list[tuple[str, bytes]]:
        return [(key, value) for key, value in self._cut.under(*prefixes) if self._known.get(key) != value]

    async def _follow_log(self) -> list[Segment]:
        """Returns the new segments of the archive. Parts may overlap and disagree, so each one is read."""
        parts = [decode(value, type=LogPart) for _, value in self._new(records.LOG)]
        await self._need([part.entries for part in parts if isinstance(part.entries, str)])
        known_end, archive = self._base.log_end if self._base else 0, {}
        for part in parts:
            for number, segment in await _entries(self._objects, part):
                if number > known_end and segment.producer == records.ARCHIVE_PRODUCER:
                    archive[number] = segment
                elif number > known_end:
                    self._others.add(segment.object)
        return list(archive.values())

    def _note(self, settled: Iterable[tuple[str, bytes]]) -> None:
        for key, value in settled:
            if key.startswith(records.OP):
                if (name := read_op(value)[0]) and epoch_of(name) >= self._first_epoch:
                    self._packs.add(name)
            elif key.startswith(records.GONE):
                self._gone.add(key.removeprefix(records.GONE))
            elif key.startswith(records.LEDGER) and isinstance(held := decode(value, type=Ledger | str), str):
                self._others.add(held)


async def logs_agree(cut: Cut, base: Cut, objects: Objects) -> bool:
    """Whether the cut has the same segments as `base` at the end of the latter's log, where both still have one."""
    theirs: dict[int, Segment] = {}
    for _, value in sorted(base.under(records.LOG))[-_PARTS_COMPARED:]:
        if not isinstance((part := decode(value, type=LogPart)).entries, str):
            theirs.update(await _entries(objects, part))
    start, last = records.log_key(min(theirs, default=0)), max(theirs, default=0)
    for part in (decode(value, type=LogPart) for key, value in cut.under(records.LOG) if key >= start):
        ours = await _entries(objects, part) if part.first <= last else []
        if any(theirs.get(number, segment).object != segment.object for number, segment in ours):
            return False
    return True


async def _entries(objects: Objects, part: LogPart) -> list[tuple[int, Segment]]:
    held = part.entries
    listed = decode(await objects.get(held), type=list[Segment | None]) if isinstance(held, str) else held
    return [(number, segment) for number, segment in enumerate(listed, part.first) if segment]
