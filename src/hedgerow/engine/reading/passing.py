"""Which rows of a commit pass a filter, a span of rows at a time."""

import asyncio
from collections.abc import AsyncIterator
from functools import lru_cache

import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow import values
from hedgerow.api.limits import MAX_READ_ROWS
from hedgerow.engine.cells import lookup
from hedgerow.engine.coordination import turns
from hedgerow.engine.coordination.answers import Part
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import reads
from hedgerow.engine.reading.scan_order import held_positions, leaves, within
from hedgerow.engine.reading.selection import select
from hedgerow.errors import InvalidInput
from hedgerow.filters import bits
from hedgerow.filters.filter import Filter
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Mask, claim_ids, distinct, grouped
from hedgerow.format.links import LINK
from hedgerow.format.states import MASKED, ROWS
from hedgerow.util.tasks import map_limited, offload

_READ_BYTES = 32 << 20
_SPANS_AT_ONCE = 8
_MEANING = 3
"""Raise it whenever a filter comes to keep other rows, since a folder keeps answers from one release to the next."""
_decode = lru_cache(4)(Filter.decode)


class Passing:
    def __init__(
        self, engine: Engine, commit_id: str, version: Version, where: bytes, filter: Filter
    ) -> None:
        self._engine, self._version, self._filter = engine, version, filter
        self._schema = select(version, filter.columns)
        self._span = filter.span_rows(self._schema)
        self.name = blake3(f"passing {_MEANING} {commit_id} {self._span} ".encode() + where).hexdigest(20)
        self.parts = -(-version.manifest.rows // self._span)

    @classmethod
    async def of(cls, engine: Engine, commit_id: str, version: Version, where: bytes) -> "Passing":
        return cls(engine, commit_id, version, where, await offload(64 * len(where), _decode, where))

    async def check(self) -> None:
        await asyncio.to_thread(self._filter.check, self._schema)

    async def mask(self, number: int) -> Mask:
        part = await self._engine.answers.part(self.name, number, self.work)
        return bits.decode(part.data, len(self._rows(number)))

    async def positions(self) -> AsyncIterator[I64]:
        """Of all the rows that pass, in order, some at a time. If the filter names ids, it reads no other row."""
        await self.check()
        engine, version, filter = self._engine, self._version, self._filter
        if filter.ids is not None:
            named = await locate(engine, version, filter.ids)
            async for table in rows_at(engine, version, named, filter.columns):
                _require_stored(table)
                yield named[: len(table)][await asyncio.to_thread(filter.mask, table)]
                named = named[len(table) :]
            return
        for first in range(0, self.parts, _SPANS_AT_ONCE):
            masks = await map_limited(self.mask, range(self.parts)[first:][:_SPANS_AT_ONCE])
            yield np.flatnonzero(np.concatenate(masks)) + first * self._span

    async def work(self, number: int) -> Part:
        await self.check()
        rows, turn = self._rows(number), turns.current.get()
        passed, done = np.empty(len(rows), bool), 0
        while done < len(rows):
            if turn.is_over():
                await turn.renew()
            async for mask in self._masks(rows[done:], turn):
                passed[done : (done := done + len(mask))] = mask
        return Part(int(np.count_nonzero(passed)), bits.encode(passed))

    async def _masks(self, rows: range, turn: turns.Turn) -> AsyncIterator[Mask]:
        """For the first of these rows, at most until the turn is over."""
        engine, version, columns = self._engine, self._version, self._filter.columns
        pieces = await reads.pieces(engine, version, rows.start, rows.stop, columns)
        groups = np.cumsum([piece.size_bytes for piece in pieces]) // _READ_BYTES
        start = rows.start
        for group in distinct(groups).tolist():
            wanted = pieces[slice(*groups.searchsorted((group, group + 1)))]
            stop = start + sum(piece.stop - piece.start for piece in wanted)
            try:
                table = await reads.read(engine, version, wanted, columns)
            except InvalidInput:  # Larger than they seemed.
                table = await reads.at_positions(engine, version, np.arange(start, stop), columns)
            _require_stored(table)
            if await asyncio.to_thread(self._filter.has_long_steps, table) and turn.move_aside():
                return
            masks, left = self._filter.masks(table), len(table)
            while left:
                yield (mask := await asyncio.to_thread(next, masks))
                if turn.is_over():
                    return
                left -= len(mask)
            if (start := start + len(table)) < stop:
                return

    def _rows(self, number: int) -> range:
        return range(self._version.manifest.rows)[number * self._span :][: self._span]


def _require_stored(table: pa.Table) -> None:
    if LINK in table.column_names:
        raise InvalidInput(
            "the store cannot test 'payload' where it is linked: filter on another column, "
            "such as 'import/duration', or first run `hedgerow link absorb`"
        )


async def rows_at(
    engine: Engine, version: Version, positions: I64, columns: list[str]
) -> AsyncIterator[pa.Table]:
    while len(positions):
        yield (table := await reads.at_positions(engine, version, positions[:MAX_READ_ROWS], columns))
        positions = positions[len(table) :]


async def sift(
    engine: Engine, version: Version, start: int, kept: Mask, columns: list[str]
) -> pa.Table | None:
    """Where many small rows pass, it is quicker to read them all and drop the rest than to pick each."""
    pieces = await reads.pieces(engine, version, start, start + len(kept), columns)
    rows = sum(piece.stop - piece.start for piece in pieces)
    if not pieces or kept[rows:].any() or sum(piece.size_bytes for piece in pieces) > _READ_BYTES:
        return None
    table = await reads.read(engine, version, pieces, columns)
    return await offload(table.nbytes, _kept, table, kept[:rows])


def _kept(table: pa.Table, kept: Mask) -> pa.Table:
    packed = pa.py_buffer(np.packbits(kept, bitorder="little"))
    found = table.filter(pa.Array.from_buffers(pa.bool_(), len(kept), [None, packed]))
    return pa.table(list(map(values.canonical, found.columns)), schema=table.schema)


async def locate(engine: Engine, version: Version, ids: pa.Array) -> I64:
    """The ascending positions in the scan order of those of these ids that the version has."""
    matches = await lookup.probe(engine, version, claim_ids(engine.store.secret, ids))
    addresses = await lookup.find_rows(version, matches, len(ids))
    addresses = distinct(addresses[addresses != 0])
    numbers, positions = addresses >> POSITION_BITS, addresses & POSITION_MASK
    masked = np.flatnonzero(await version.states(numbers) & MASKED)
    for number, own in grouped(numbers[masked]):
        positions[masked[own]] = (await held_positions(version, number)).searchsorted(positions[masked[own]])
    indexes = numbers >> tree.LEAF_BITS
    async for index, held in leaves(version, lambda each: len(indexes[within(indexes, each.leaves)]) > 0):
        rows, at = await version.leaf(index) & ROWS, within(indexes, range(index, index + 1))
        positions[at] += (np.cumsum(rows) - rows)[numbers[at] & tree.LEAF_MASK] + held.start
    return positions
