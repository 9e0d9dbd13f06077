"""The rows and values in which two versions differ. Only what one of them holds and the other does not is read.

Whatever stands at an address that both hold is equal, so every difference has a side that stands at one of its own.
The exception is a row that was removed or replaced, whose keys come and go with it. Those are compared with the row.
"""

from collections.abc import AsyncIterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.differences import DIFF_SCHEMA, MAX_CELLS, Part
from hedgerow.api.limits import is_key_column
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.rowset import ranges
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import reads
from hedgerow.errors import InvalidInput
from hedgerow.format import payloads
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, claimed_addresses, distinct
from hedgerow.format.payloads import APART
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.util.tasks import map_eagerly, map_limited, pace

_KEYS_A_PART = 4
_BYTES_A_CELL = 4096
_SEGMENTS_A_PAGE = 2048


async def parts(
    engine: Engine, old: Version, new: Version, after: int, aliases: Mapping[int, int] = {}
) -> list[Part]:
    """The next parts to compare, from the segments numbered above `after`. The last few may go by higher numbers."""
    differing = distinct(np.concatenate([(await old.beyond(new)).live(), (await new.beyond(old)).live()]))
    names, aliased = differing.copy(), np.isin(differing, list(aliases))
    names[aliased] = [aliases[number] for number in differing[aliased].tolist()]
    order = np.argsort(names, kind="stable")
    page = order[names[order] > after][:_SEGMENTS_A_PAGE]
    segments = await engine.segments.entries(numbers := differing[page].tolist())
    return [
        Part(name, first, _weight(segment, first))
        for name, segment in zip(names[page].tolist(), map(segments.__getitem__, numbers), strict=True)
        for first in ([0] if segment.claims_ids else range(0, len(segment.keys), _KEYS_A_PART))
    ]


async def shown(
    engine: Engine, version: Version, ids: pa.ChunkedArray, columns: list[str] | None
) -> pa.Table:
    """`reads.get`, by default of the rows' columns. A payload is not read, but given by its size and hash."""
    if columns is None:
        columns = [name for name in version.schema().names if not is_key_column(name)]
    if "payload" not in columns:
        return await reads.get(engine, version, ids, columns)
    table = await reads.get(engine, version, ids, ["id", *(n for n in columns if n not in ("id", "payload"))])
    if not len(table):
        return table
    rows = await reads.locate(engine, version, values.canonical(table["id"]))
    found: list[dict[str, object] | None] = [None] * len(rows)
    async for group, stored in layouts.read(engine.segments, rows, ["id", "payload"]):
        inline, apart = (
            stored.get(name, pa.nulls(len(group))).cast(pa.binary()) for name in ("payload", APART)
        )
        sizes = np.diff(payloads.offsets(inline)) + payloads.sizes(apart)
        for at, size, name in zip(group, sizes, payloads.name(stored).stand_ins.to_pylist(), strict=True):
            found[at] = name and {"size": size, "hash": name.hex()}
    return table.append_column(
        "payload", pa.array(found, pa.struct({"size": pa.int64(), "hash": pa.string()}))
    )


async def compare(engine: Engine, old: Version, new: Version, wanted: Sequence[Part]) -> pa.Table:
    """The differences that these parts account for. Each difference belongs to one part."""
    refusal = (
        f"a comparison takes parts that one of the commits holds, of at most {MAX_CELLS:,} values in all"
    )
    numbers = [part.segment for part in wanted]
    if not all(0 < number <= max(old.manifest.last, new.manifest.last) for number in numbers):
        raise InvalidInput(refusal)
    if not (await old.are_live(numbers) | await new.are_live(numbers)).all():
        raise InvalidInput(refusal)
    segments = await engine.segments.entries(numbers)
    keys = [_keys(segments[part.segment], part.first_key) for part in wanted]
    if sum(segments[n].size * (len(held) or 1) for n, held in zip(numbers, keys, strict=True)) > MAX_CELLS:
        raise InvalidInput(refusal)

    # Segments of one kind are compared at once, since a comparison costs about as much for a few values as for one.
    kinds: dict[tuple[str | None, tuple[str, ...]], dict[int, Segment]] = {}
    for number, held in zip(numbers, keys, strict=True):
        if (segment := segments[number]).producer != ROW_PRODUCER:
            kinds.setdefault((segment.producer, held), {})[number] = segment

    async def find(kind: tuple[str | None, tuple[str, ...]]) -> list[pa.RecordBatch]:
        await pace.give_way()
        (producer, held), members, found = kind, kinds[kind], []
        sizes = np.array([segment.size for segment in members.values()])
        stored = ranges(np.array(list(members)) << POSITION_BITS, sizes)
        in_old, in_new = await old.holds(stored), await new.holds(stored)
        rows = await _rows_of(engine, producer, list(members.values())) if producer else stored
        sides = (
            (_Side(engine, old, new, False), in_old & ~in_new),
            (_Side(engine, new, old, True), in_new & ~in_old),
        )
        for side, own in sides:
            if own.any():
                batches = (
                    side.values(producer, held, rows[own], stored[own]) if producer else side.rows(rows[own])
                )
                found += [batch async for batch in batches]
        return found

    batches = [batch for found in await map_limited(find, kinds, 4) for batch in found]
    return pa.Table.from_batches(batches, DIFF_SCHEMA).combine_chunks()


async def _rows_of(engine: Engine, producer: str, segments: list[Segment]) -> I64:
    """The row that each of their positions has values for."""
    keys, details, _ = zip(*await map_eagerly(engine.segments.claims, segments, 16), strict=True)
    return claimed_addresses(producer, Claims(np.concatenate(keys), np.concatenate(details), exact=False))


def _weight(segment: Segment, first: int) -> int:
    """A part's cells, or more if its values are large."""
    cells = segment.size * (len(_keys(segment, first)) or 1)
    return min(max(cells, segment.data_bytes // _BYTES_A_CELL), MAX_CELLS)


def _keys(segment: Segment, first: int) -> tuple[str, ...]:
    return () if segment.claims_ids else segment.keys[first:][:_KEYS_A_PART]


class _Side(NamedTuple):
    """Compares what `ours` alone holds. If each side has something of its own for a cell, the new side reports it."""

    engine: Engine
    ours: Version
    theirs: Version
    is_new: bool

    async def rows(self, here: I64) -> AsyncIterator[pa.RecordBatch]:
        there, is_revised = await self._locate(here)
        reports = (there == 0) | self.is_new
        here, there, is_revised = here[reports], there[reports], is_revised[reports]
        yield await self._report(here, here, there, None, None)
        if is_revised.any():
            here, there = here[is_revised], there[is_revised]
            for producer, keys in self.ours.keys_by_producer(self.theirs.types).items():
                await pace.give_way()
                ours = await lookup.find_values(self.engine, self.ours, producer, keys, here)
                theirs = await lookup.find_values(self.engine, self.theirs, producer, keys, there)
                async for key in pace.each(keys):
                    yield await self._report(here, ours[key], theirs[key], producer, key)

    async def values(
        self, producer: str, keys: Sequence[str], rows: I64, stored: I64
    ) -> AsyncIterator[pa.RecordBatch]:
        engine = self.engine
        located, wanted = rows.copy(), await self.ours.holds(rows)
        if len(moved := np.flatnonzero(wanted & ~await self.theirs.holds(rows))):
            located[moved], is_revised = await self._locate(rows[moved])
            wanted[moved] = ~is_revised
        ours = await lookup.find_values(engine, self.ours, producer, keys, rows, with_removals=True)
        theirs = await lookup.find_values(engine, self.theirs, producer, keys, located, with_removals=True)
        for key in keys:
            here, there = ours[key], theirs[key]
            reports = wanted & (here == stored) & (self.is_new or (there == 0) | await self.ours.holds(there))
            here, there = [
                side[reports] * await engine.segments.have_values(side[reports]) for side in (here, there)
            ]
            yield await self._report(rows[reports], here, there, producer, key)

    async def _locate(self, rows: I64) -> tuple[I64, Mask]:
        """The other version's address for the id of each of our rows, or 0, and which were removed or replaced."""
        _, (ours, theirs) = await lookup.find_again(self.engine, rows, self.ours, self.theirs)
        return theirs.rows, (ours.revisions | theirs.revisions) != 0

    async def _report(
        self, rows: I64, here: I64, there: I64, producer: str | None, key: str | None
    ) -> pa.RecordBatch:
        """The differences between what is stored at two addresses for each row. Address 0 is absent."""
        at = np.flatnonzero(await layouts.differ(self.engine.segments, here, there, key and [key], bool(key)))
        kinds = ["changed", "added", "removed"] if self.is_new else ["changed", "removed", "added"]
        changes = pa.array(kinds).take((there[at] == 0) + 2 * (here[at] == 0))
        owner = [pa.repeat(pa.scalar(text, pa.string()), len(at)) for text in (producer, key)]
        return pa.record_batch(
            [await lookup.ids_at(self.engine, rows[at]), *owner, changes], schema=DIFF_SCHEMA
        )
