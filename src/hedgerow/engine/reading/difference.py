"""The rows and values in which two versions differ. Only segments that are live in one of them are read.

A live segment's values are for live rows. So whatever stands in a shared segment on both sides is equal, and every
difference has a side that stands in a segment which the other version lacks.
"""

from collections.abc import AsyncIterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.differences import DIFF_SCHEMA, MAX_CELLS, Part
from hedgerow.engine import lookup, narrowing
from hedgerow.engine.commits import Version
from hedgerow.engine.core import Engine
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claim_ids, claimed_addresses, run_starts
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.tasks import map_limited, offload

_KEYS_A_PART = 4
_SEGMENTS_A_PAGE = 2048
_COMPARED_BYTES = 32 << 20


async def parts(engine: Engine, old: Version, new: Version, after: int) -> list[Part]:
    """The next parts to compare, from the segments numbered above `after`."""
    differing = await old.live_beyond(new) + await new.live_beyond(old)
    numbers = sorted(number for number, _, _ in differing if number > after)[:_SEGMENTS_A_PAGE]
    return [
        Part(number, first, segment.size * (len(segment.keys[first : first + _KEYS_A_PART]) or 1))
        for number, segment in sorted((await engine.segments.entries(numbers)).items())
        for first in range(0, len(segment.keys) or 1, _KEYS_A_PART)
    ]


async def compare(engine: Engine, old: Version, new: Version, wanted: Sequence[Part]) -> pa.Table:
    """The differences that these parts account for. Each difference belongs to one part."""
    refusal = f"a comparison takes parts that only one commit holds, of at most {MAX_CELLS:,} values in all"
    numbers = [part.segment for part in wanted]
    if not all(0 < number <= max(old.manifest.last, new.manifest.last) for number in numbers):
        raise InvalidInput(refusal)
    in_old, in_new = await old.are_live(numbers), await new.are_live(numbers)
    if (in_old == in_new).any():
        raise InvalidInput(refusal)
    segments = await engine.segments.entries(numbers)
    keys = [segments[part.segment].keys[part.first_key :][:_KEYS_A_PART] for part in wanted]
    if sum(segments[n].size * (len(held) or 1) for n, held in zip(numbers, keys, strict=True)) > MAX_CELLS:
        raise InvalidInput(refusal)

    async def find(at: int) -> list[pa.RecordBatch]:
        side = _Side(engine, new, old, True) if in_new[at] else _Side(engine, old, new, False)
        number, segment = numbers[at], segments[numbers[at]]
        found = side.values(number, segment, keys[at]) if segment.producer else side.rows(number, segment)
        return [batch async for batch in found]

    batches = [batch for found in await map_limited(find, range(len(wanted)), 4) for batch in found]
    return pa.Table.from_batches(batches, DIFF_SCHEMA).combine_chunks()


class _Side(NamedTuple):
    """Compares segments that are live in `ours` alone."""

    engine: Engine
    ours: Version
    theirs: Version
    is_new: bool

    async def rows(self, number: int, segment: Segment) -> AsyncIterator[pa.RecordBatch]:
        here = addresses_of(number, segment)
        there = await self._locate(here)
        names = {name for name in self.ours.types | self.theirs.types if "/" not in name} - {"id"}
        changed = await self._differ(here, there * self.is_new, {name: name for name in names})
        yield await self._report(here, there == 0, changed, None, None)

    async def values(
        self, number: int, segment: Segment, keys: Sequence[str]
    ) -> AsyncIterator[pa.RecordBatch]:
        assert segment.producer
        engine, producer = self.engine, segment.producer
        rows = claimed_addresses(producer, await engine.segments.claims(segment))
        ours = await lookup.find_values(engine, self.ours, producer, keys, rows)
        located = rows.copy()
        moved = np.flatnonzero(~await self.theirs.are_live(rows >> POSITION_BITS))
        located[moved] = await self._locate(rows[moved])
        order = np.argsort(located, kind="stable")[np.count_nonzero(located == 0) :]
        theirs = await lookup.find_values(engine, self.theirs, producer, keys, located[order])
        for key in keys:
            here, there = ours[key], np.zeros(len(rows), np.int64)
            there[order] = theirs[key]
            stands = here >> POSITION_BITS == number
            # If each side's value is in a segment of its own, the new side's reports the pair.
            reports = stands & (self.is_new or await self.ours.are_live(there >> POSITION_BITS))
            changed = await self._differ(here, there * reports, {key: f"{producer}/{key}"})
            yield await self._report(rows, stands & (there == 0), changed, producer, key)

    async def _locate(self, rows: I64) -> I64:
        """The other version's address for the id of each of our rows, or 0."""
        claims = claim_ids(self.engine.store.secret, await self._ids(rows))
        matches = await lookup.probe(self.engine, self.theirs, claims)
        return await lookup.find_rows(self.theirs, matches, len(rows))

    async def _differ(self, here: I64, there: I64, columns: dict[str, str]) -> Mask:
        """Where `there` is not 0 and holds something else. `columns` maps stored names to those of the schema."""
        differ = np.zeros(len(here), bool)
        pairs = np.flatnonzero(there)
        segments = self.engine.segments
        sizes = [await segments.widths.get(side[pairs] >> POSITION_BITS) for side in (here, there)]
        starts = run_starts(np.cumsum(sizes[0] + sizes[1]) // _COMPARED_BYTES)
        for start, stop in pairwise([*starts.tolist(), len(pairs)]):
            async for group, mine in self._read(self.ours, here, pairs[start:stop], columns):
                async for at, other in self._read(self.theirs, there, group, columns):
                    for name in columns:
                        ours = (
                            mine[name] if len(at) == len(group) else mine[name].take(group.searchsorted(at))
                        )
                        differ[at] |= await offload(ours.nbytes, _unequal, ours, other[name])
        return differ

    async def _read(
        self, version: Version, addresses: I64, at: I64, columns: dict[str, str]
    ) -> AsyncIterator[tuple[I64, dict[str, pa.Array]]]:
        """The values at `addresses[at]` in groups, each with its part of `at`."""
        segments = self.engine.segments
        schema = {name: version.type(column) or pa.null() for name, column in columns.items()}
        for group, types in await narrowing.groups(segments, dict.fromkeys(schema, addresses[at]), schema):
            yield at[group], await segments.take(addresses[at[group]], types)

    async def _report(
        self, rows: I64, alone: Mask, changed: Mask, producer: str | None, key: str | None
    ) -> pa.RecordBatch:
        at = np.flatnonzero(alone | changed)
        changes = pa.array(["added" if self.is_new else "removed", "changed"]).take(changed[at].view(np.int8))
        owner = [pa.repeat(pa.scalar(text, pa.string()), len(at)) for text in (producer, key)]
        return pa.record_batch([await self._ids(rows[at]), *owner, changes], schema=DIFF_SCHEMA)

    async def _ids(self, rows: I64) -> pa.StringArray:
        return values.canonical((await self.engine.segments.take(rows, {"id": pa.string()}))["id"])


def _unequal(ours: pa.Array, theirs: pa.Array) -> Mask:
    """Of values whose types clash, only nulls are equal."""
    if values.unify(ours.type, theirs.type) is not None:
        return ~values.equal(ours, theirs)
    either: Mask = np.logical_or(*(side.is_valid().to_numpy(zero_copy_only=False) for side in (ours, theirs)))
    return either
