"""Finding the segments of rows in which no row can pass a filter, by the statistics of their columns.

No write computes statistics. The first filter that could use a segment's does, and posts them on the board. They cover
the whole segment, and so hold for every commit, whatever its mask. A column's parts are numbered by where the rows that
needed them lay. That only says where to look: each row of a part names its segment.
"""

from contextlib import suppress

import numpy as np
import pyarrow as pa
from blake3 import blake3
from xxhash import xxh32_intdigest

from hedgerow import values
from hedgerow.engine.coordination import scheduling
from hedgerow.engine.coordination.answers import Part
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import selection
from hedgerow.engine.reading.scan_order import Held, held_between
from hedgerow.errors import Unavailable
from hedgerow.filters import statistics
from hedgerow.filters.bits import SPAN_ROWS, are_narrow
from hedgerow.filters.filter import Filter
from hedgerow.format.claims import I64, NO_SEGMENTS, Mask, among
from hedgerow.format.segment import Segment, encode_type
from hedgerow.format.states import CHECK_SHIFT, ROWS
from hedgerow.util.tasks import map_eagerly, offload

LEAST_ROWS = 256
"""A smaller segment is as quick to test as to look up."""
_MOST_VALUE_BYTES = 256
_MOST_UNHELD = 4
"""A segment is not summarized for a commit that holds under one in this many of its rows."""
_OTHERS_A_PART = 128
_FORM = 1
"""Raise it whenever `statistics.summary` changes, since a folder keeps its board from one release to the next."""
_CHECK_BITS = 63 - CHECK_SHIFT


class Skipper:
    def __init__(self, engine: Engine, version: Version, filter: Filter, schema: pa.Schema) -> None:
        types = selection.row_types(pa.schema([each for each in schema if are_narrow([each])]))
        types = {name: type for name, type in types.items() if name != "payload"}
        self._version, self._skipping = version, filter.skipping(pa.schema(types))
        self._columns = {name: _Column(engine, name, types[name]) for name in self._skipping.columns}
        self._summarized = self._ruled_out = NO_SEGMENTS
        """The segments for which `empty_spans` had all the statistics, and those in which no row passes."""

    async def empty_spans(self, span: int) -> I64:
        """The spans in which no row passes, by the statistics that there are. It reads no rows."""
        found = {name: await column.posted() for name, column in self._columns.items()}
        if not any(map(len, found.values())):
            return np.zeros(0, np.int64)
        rows = self._version.manifest.rows
        held = await held_between(self._version, range(rows))
        may_pass, names = await self._may_pass(held, found), _names(held)
        are_summarized = [among(names, each["segment"].to_numpy()) for each in found.values()]
        self._summarized = held.numbers[np.logical_and.reduce(are_summarized)]
        self._ruled_out, held = held.numbers[~may_pass], held.take(may_pass)
        ends = (held.firsts // span, (held.firsts + (held.states & ROWS) - 1) // span + 1)
        opened, closed = (np.bincount(each, minlength=-(-rows // span) + 1) for each in ends)
        return np.flatnonzero(np.cumsum(opened - closed)[:-1] == 0)

    async def rule_out(self, rows: range, untested: Mask) -> None:
        """Clear the rows of this span that cannot pass. It computes the statistics that are lacking."""
        if not self._columns or np.count_nonzero(untested) < LEAST_ROWS:
            return
        held = await held_between(self._version, rows)
        starts = np.maximum(held.firsts - rows.start, 0)
        wanted = np.logical_or.reduceat(untested, starts) & (held.states & ROWS >= LEAST_ROWS)
        wanted &= held.states >> CHECK_SHIFT != 0
        if among(held.numbers[wanted], self._summarized).all():
            may_pass = ~among(held.numbers, self._ruled_out)
        else:
            number = rows.start // SPAN_ROWS
            found = {name: await it.of(number, held.take(wanted)) for name, it in self._columns.items()}
            may_pass = await self._may_pass(held, found)
        untested &= np.repeat(may_pass, np.diff(starts, append=len(rows)))

    async def _may_pass(self, held: Held, found: dict[str, pa.RecordBatch]) -> Mask:
        def judge() -> Mask:
            own = {name: _rows_for(each, _names(held)) for name, each in found.items()}
            return self._skipping.may_pass(own, len(held.numbers))

        return await offload(sum(each.nbytes for each in found.values()), judge)


class _Column:
    """Its statistics come as batches that ascend by "segment", which is a number and its object's check."""

    def __init__(self, engine: Engine, name: str, type: pa.DataType) -> None:
        self._engine, self._name, self._type = engine, name, type
        said = f"statistics {_FORM} {engine.store.name} {name!r} ".encode() + encode_type(type)
        self._question = blake3(said).hexdigest(20)
        self._none = _named(0, statistics.summary(pa.nulls(0, type)))[:0]

    async def posted(self) -> pa.RecordBatch:
        answers = self._engine.answers
        tallies = await answers.board.tallies(self._question)

        async def fetch() -> tuple[pa.RecordBatch, int]:
            parts = await map_eagerly(self._part, list(tallies), 32)
            joined = await offload(sum(each.nbytes for each in parts), _joined, [self._none, *parts])
            return joined, joined.nbytes + 100 * len(tallies) + 1000

        return await answers.derived.load((self._question, frozenset(tallies.items())), fetch)

    async def of(self, number: int, held: Held) -> pa.RecordBatch:
        """For at least those of a span's segments that are worth having any."""
        engine, known, names = self._engine, await self._part(number), _names(held)
        lacking = held.take(~np.isin(names, known["segment"].to_numpy()))
        if not len(lacking.numbers):
            return known
        widths = await selection.mean_bytes(engine, lacking.numbers, {self._name: self._type})
        sizes = await engine.segments.sizes.get(lacking.numbers)
        lacking = lacking.take(
            (widths <= _MOST_VALUE_BYTES) & (sizes <= (lacking.states & ROWS) * _MOST_UNHELD)
        )
        segments = await engine.segments.entries(lacking.numbers.tolist())

        made = await map_eagerly(lambda it: self._summarize(it, segments), _names(lacking).tolist(), 8)
        if not any(map(len, made)):
            return known
        is_used = np.isin(known["segment"].to_numpy(), names)
        known = _joined([known.filter(is_used), known.filter(~is_used)[-_OTHERS_A_PART:], *made])
        data = known.serialize().to_pybytes()
        await engine.answers.post(self._question, number, Part(xxh32_intdigest(data), data))
        await scheduling.step()
        return known

    async def _summarize(self, name: int, segments: dict[int, Segment]) -> pa.RecordBatch:
        """The rows that a commit lacks need not be readable, or be of a type that fits."""
        segment, reader = segments[name >> _CHECK_BITS], self._engine.segments
        with suppress(Unavailable):
            stored = (await reader.types(segment)).get(self._name, self._type)
            if values.unify(self._type, stored) == self._type:
                (read,) = (await reader.read(segment, {self._name: self._type})).values()
                return _named(name, await offload(read.nbytes, statistics.summary, read))
        return self._none

    async def _part(self, number: int) -> pa.RecordBatch:
        part = await self._engine.answers.board.get(self._question, number)
        return pa.ipc.read_record_batch(pa.py_buffer(part.data), self._none.schema) if part else self._none


def _names(held: Held) -> I64:
    return held.numbers << _CHECK_BITS | held.states >> CHECK_SHIFT


def _named(name: int, summary: pa.RecordBatch) -> pa.RecordBatch:
    return summary.append_column("segment", pa.array([name], pa.int64()))


def _joined(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    joined = pa.concat_batches(batches)
    return joined.take(np.unique(joined["segment"].to_numpy(), return_index=True)[1])


def _rows_for(known: pa.RecordBatch, names: I64) -> pa.RecordBatch:
    """A row for each of these segments, of nulls if it has no statistics."""
    listed = known["segment"].to_numpy()
    if np.array_equal(listed, names):
        return known
    places = listed.searchsorted(names)
    return known.take(pa.array(places, mask=np.append(listed, -1)[places] != names))
