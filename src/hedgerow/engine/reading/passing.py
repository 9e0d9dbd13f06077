"""Which rows of a commit pass a filter, a span of rows at a time.

It tests only the rows that it can neither take over from another commit's answer, nor rule out by statistics.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow import values
from hedgerow.api.limits import MAX_READ_ROWS, is_key_column, producer_and_key
from hedgerow.engine.cells import lookup
from hedgerow.engine.coordination import scheduling
from hedgerow.engine.coordination.answers import Part
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import reads
from hedgerow.engine.reading.scan_order import first_positions, held_positions
from hedgerow.engine.reading.selection import select
from hedgerow.engine.reading.skipping import Skipper
from hedgerow.errors import HedgerowError, InvalidInput, Unavailable
from hedgerow.filters import bits
from hedgerow.filters.filter import Filter
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    Mask,
    claim_ids,
    claimed_addresses,
    distinct,
    grouped,
)
from hedgerow.format.payloads import LINK
from hedgerow.format.states import MASKED, ROWS
from hedgerow.util.caching import cached_property
from hedgerow.util.tasks import Cache, map_limited, offload

# ------------------------------------------------------------------------------------------------------------
# Taking a filter's answer over from another commit, for the segments of rows that the two hold alike.
#
# What a row shows follows from the states and masks of its own segment and of the segments of its values. So a
# segment of rows is tested again only if one of those differs, and the work goes with the difference between the
# commits.

_MOST_LEAVES = 64
_MOST_VALUE_SEGMENTS = 64


@dataclass(frozen=True)
class Earlier:
    """A commit's rows as stretches that another has too, in the same order and with the same values."""

    question: str
    """The other commit's."""
    rows: int
    """How many it has."""
    starts: I64
    stops: I64
    shifts: I64
    """What to add to a position in each stretch, to find the row in the other commit."""

    @classmethod
    async def of(
        cls, engine: Engine, version: Version, producers: frozenset[str], commit_id: str, question: str
    ) -> "Earlier | None":
        """None if the other commit is too unlike this version, or can no longer be read."""
        with suppress(HedgerowError):
            other = await engine.commits.version(commit_id)
            if (numbers := await _changed(engine, version, other, producers)) is None:
                return None
            ours, theirs = [await Version.states(it, numbers) & ROWS for it in (version, other)]
            firsts = await first_positions(version, numbers)
            starts, stops = np.append(0, firsts + ours), np.append(firsts, version.manifest.rows)
            shifts, kept = np.append(0, np.cumsum(theirs - ours)), starts < stops
            if kept.any():
                return cls(question, other.manifest.rows, starts[kept], stops[kept], shifts[kept])
        return None

    def shared_rows(self) -> int:
        return int((self.stops - self.starts).sum())

    def is_prefix(self) -> bool:
        """Whether all the other commit's rows are the first of this one, as after an import."""
        return not self.shifts.any() and self.shared_rows() == self.stops[-1] == self.rows

    async def own_tallies(self, engine: Engine, span: int) -> dict[int, int]:
        return await engine.answers.tallies(self.question, -(-self.rows // span))

    def unmoved(self, known: dict[int, int], span: int, rows: int) -> dict[int, int]:
        """Those of its tallies whose spans have the same rows in both commits. This one has so many `rows`."""
        unmoved = self.shifts == 0
        return {
            number: known[number]
            for start, stop in zip(self.starts[unmoved].tolist(), self.stops[unmoved].tolist(), strict=True)
            for number in range(
                -(-start // span), -(-stop // span) if stop == rows == self.rows else stop // span
            )
            if number in known
        }

    async def fill(self, engine: Engine, span: int, rows: range, passed: Mask, untested: Mask) -> None:
        """Copy what is known about these rows to `passed`, and clear them in `untested`."""
        masks: dict[int, Mask | None] = {}
        for at in range(self.stops.searchsorted(rows.start, "right"), self.starts.searchsorted(rows.stop)):
            shift = int(self.shifts[at])
            start, stop = (
                max(int(self.starts[at]), rows.start) + shift,
                min(int(self.stops[at]), rows.stop) + shift,
            )
            for number in range(start // span, -(-stop // span)):
                first = number * span
                if number not in masks:
                    part = await engine.answers.known(self.question, number)
                    masks[number] = bits.decode(part.data, min(span, self.rows - first)) if part else None
                if (mask := masks[number]) is not None:
                    low, high = max(start, first), min(stop, first + span)
                    own = slice(low - shift - rows.start, high - shift - rows.start)
                    passed[own], untested[own] = mask[low - first : high - first], False


async def _changed(engine: Engine, version: Version, other: Version, producers: frozenset[str]) -> I64 | None:
    """In order, the segments whose rows, or these producers' values for them, may differ between the two."""
    if len(await version.leaves_between(other)) > _MOST_LEAVES:
        return None
    numbers, ours, theirs = np.concatenate([await version.beyond(other), await other.beyond(version)], axis=1)
    have_rows = (ours | theirs) & ROWS != 0
    found, rest = [numbers[have_rows]], distinct(numbers[~have_rows])
    if producers and len(rest):
        kinds = await engine.segments.kinds.get(rest)
        own = [kind for kind in distinct(kinds).tolist() if engine.segments.kind(kind).producer in producers]
        if len(rest := rest[np.isin(kinds, own)]) > _MOST_VALUE_SEGMENTS:
            return None
        segments = list((await engine.segments.entries(rest.tolist())).values())
        for segment, claims in zip(segments, await engine.log.claims_of_values(segments), strict=True):
            found.append(distinct(claimed_addresses(segment.producer or "", claims) >> POSITION_BITS))
    return distinct(np.concatenate(found))


# ------------------------------------------------------------------------------------------------------------
# Which rows of a commit pass a filter, a span of rows at a time.

_READ_BYTES = 32 << 20
_SPANS_AT_ONCE = 8
_LEAST_GAP = 1 << 15
"""Fewer rows than this are quicker to test again than to read around."""
_FEW_SPANS = 2
_FEW_ADDED = 1 << 12
_NEAR = 16
"""A commit that must test over one in this many of its rows or spans becomes the one that later commits start from."""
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
        self._commit_id, self._where = commit_id, where
        self.name = self._name_at(commit_id)
        self._earlier: Cache[tuple[list[str], Earlier | None]] = Cache(1)
        self._is_checked = False
        self.parts = -(-version.manifest.rows // self._span)

    @classmethod
    async def of(cls, engine: Engine, commit_id: str, version: Version, where: bytes) -> "Passing":
        return cls(engine, commit_id, version, where, await offload(64 * len(where), _decode, where))

    async def check(self) -> None:
        if not self._is_checked:
            await asyncio.to_thread(self._filter.check, self._schema)
            self._is_checked = True

    async def tallies(self) -> dict[int, int]:
        """Those that are known, or take next to no work."""
        answers, rows = self._engine.answers, self._version.manifest.rows
        known = await answers.tallies(self.name, self.parts)
        if len(known) == self.parts:
            return known
        starts, earlier = await self._start()
        self._is_checked |= bool(starts)  # Only a filter that suits these types leaves a hint.
        await self.check()
        taken = await self._taken_over(earlier, known) if earlier else {}
        if self.parts - len(known | taken) > _FEW_SPANS or not taken:
            known |= dict.fromkeys((await self._skipper.empty_spans(self._span)).tolist(), 0)
        left = [number for number in range(self.parts) if number not in known and number not in taken]
        is_near = earlier is not None and (rows - earlier.shared_rows()) * _NEAR <= rows
        if (is_near and taken and len(left) <= max(_FEW_SPANS, self.parts // _NEAR)) or not left:
            known |= taken
        elif self._commit_id not in starts:  # All its spans then come to be on the board.
            await answers.post(self._hint, 0, Part(0, " ".join([self._commit_id, *starts[:1]]).encode()))
        if known and self.parts - len(known) <= _FEW_SPANS:
            left = [number for number in range(self.parts) if number not in known]
            known |= {
                n: part.tally for n, part in zip(left, await map_limited(self._part, left), strict=True)
            }
        answers.keep_if_whole(self.name, self.parts, known)
        return known

    async def mask(self, number: int) -> Mask:
        return bits.decode((await self._part(number)).data, len(self._rows(number)))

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
        known = await self.tallies()
        numbers = [number for number in range(self.parts) if known.get(number) != 0]
        for first in range(0, len(numbers), _SPANS_AT_ONCE):
            masks = await map_limited(self.mask, some := numbers[first : first + _SPANS_AT_ONCE])
            yield np.concatenate(
                [np.flatnonzero(it) + n * self._span for n, it in zip(some, masks, strict=True)]
            )

    async def work(self, number: int) -> Part:
        await self.check()
        rows = self._rows(number)
        passed, untested = np.zeros(len(rows), bool), np.ones(len(rows), bool)
        if earlier := (await self._start())[1]:
            await earlier.fill(self._engine, self._span, rows, passed, untested)
        await self._skipper.rule_out(rows, untested)
        for start, stop in _stretches(untested):
            passed[start:stop] = await self._test(rows[start:stop])
        return Part(int(np.count_nonzero(passed)), bits.encode(passed))

    async def _taken_over(self, earlier: Earlier, known: dict[int, int]) -> dict[int, int]:
        """The tallies that follow from another commit's. A few rows added to its last span need none of its bits."""
        theirs, rows = await earlier.own_tallies(self._engine, self._span), self._version.manifest.rows
        taken, last = earlier.unmoved(theirs, self._span, rows), earlier.rows // self._span
        added = range(earlier.rows, self._rows(last).stop)
        if 0 < len(added) <= _FEW_ADDED and last in theirs and last not in known and earlier.is_prefix():
            try:
                async with self._engine.answers.turn(self.name):
                    taken[last] = theirs[last] + int(np.count_nonzero(await self._test(added)))
            except scheduling.Unwanted:
                raise Unavailable("the client has stopped waiting") from None
        return taken

    async def _test(self, rows: range) -> Mask:
        passed, done, turn = np.zeros(len(rows), bool), 0, scheduling.current_turn.get()
        while done < len(rows):
            if turn.is_over():
                await turn.renew()
            async for mask in self._masks(rows[done:], turn):
                passed[done : (done := done + len(mask))] = mask
        return passed

    async def _part(self, number: int) -> Part:
        return await self._engine.answers.part(self.name, number, self.work)

    def _name_at(self, commit_id: str) -> str:
        return blake3(f"passing {_MEANING} {commit_id} {self._span} ".encode() + self._where).hexdigest(20)

    @cached_property
    def _hint(self) -> str:
        """The question whose one part names the latest commits that have answered this filter on these types."""
        return self._name_at(f"{self._engine.store.name} {blake3(self._schema.serialize()).hexdigest()}")

    @cached_property
    def _skipper(self) -> Skipper:
        return Skipper(self._engine, self._version, self._filter, self._schema)

    async def _start(self) -> tuple[list[str], Earlier | None]:
        """The commits that the hint names, and the first of the others that has any of the same rows."""

        async def find() -> tuple[tuple[list[str], Earlier | None], int]:
            hint = await self._engine.answers.board.get(self._hint, 0)
            starts, found = hint.data.decode().split() if hint else [], None
            producers = frozenset(producer_and_key(it)[0] for it in self._schema.names if is_key_column(it))
            for other in starts:
                if other != self._commit_id and not found:
                    found = await Earlier.of(
                        self._engine, self._version, producers, other, self._name_at(other)
                    )
            return (starts, found), 1

        return await self._earlier.load(None, find)

    async def _masks(self, rows: range, turn: scheduling.Turn) -> AsyncIterator[Mask]:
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


def _stretches(wanted: Mask) -> list[list[int]]:
    """The starts and stops of a few stretches that cover these rows."""
    edges = np.flatnonzero(np.diff(wanted, prepend=False, append=False))
    is_kept = np.ones(len(edges), bool)
    is_kept[1:-1] = np.repeat(edges[2::2] - edges[1:-1:2] >= _LEAST_GAP, 2)
    found: list[list[int]] = edges[is_kept].reshape(-1, 2).tolist()
    return found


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
    return positions + await first_positions(version, numbers)
