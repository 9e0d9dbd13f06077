"""Snapshots mixed by weight into one stream of rows, and reading that stream ahead of its batches."""

import math
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from fractions import Fraction
from functools import partial
from itertools import islice, pairwise
from numbers import Real
from time import monotonic

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.session import Session
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.ordering.durations import coalesced, columns_of
from hedgerow.ordering.stream import Stream
from hedgerow.service import messages
from hedgerow.service.audio import PLAN, holders_of, planned_bytes

Sources = Snapshot | Sequence[tuple[Snapshot, float]]


class Mixture:
    """A source's share of the rows is its share of the weight. The stream ends when each has given all its rows."""

    def __init__(self, sources: Sources) -> None:
        pairs = weighted(sources)
        self.snapshots = [snapshot for snapshot, _ in pairs]
        counts = [snapshot.count() for snapshot in self.snapshots]
        if len(pairs) > 1 and 0 in counts:
            raise InvalidInput(f"source {counts.index(0)} has no rows to mix")
        weights = [Fraction(weight) for _, weight in pairs]
        scale = max(count / weight for count, weight in zip(counts, weights, strict=True))
        self.stream = Stream(counts, [round(scale * weight) for weight in weights])

    def schema(self, columns: Sequence[str] | None) -> pa.Schema:
        """By default, the columns of the first source. Every source must have them, in types that do not clash."""
        schema = self.snapshots[0].take([], columns).schema
        for snapshot in self.snapshots[1:]:
            for at, theirs in enumerate(snapshot.take([], schema.names).schema):
                ours = schema.field(at)
                if (unified := values.unify(ours.type, theirs.type)) is None:
                    raise InvalidInput(
                        f"{ours.name!r} is {ours.type} in one source and {theirs.type} in another"
                    )
                schema = schema.set(at, ours.with_type(unified))
        return schema

    def divide(self, rows: I64) -> Iterable[tuple[int, I64]]:
        """The sources of these rows, each with the positions that `take` reads from it."""
        return [(0, rows)] if len(self.snapshots) == 1 else self.stream.divide(np.sort(rows))

    def take(
        self, rows: I64, schema: pa.Schema, at_hand: Mapping[int, pa.Table | None] | None = None
    ) -> pa.Table:
        """These rows, in this order. Those of some sources may have been read already."""
        tables = [
            (at_hand or {}).get(source) or self.snapshots[source].take(positions, schema.names)
            for source, positions in self.divide(rows)
        ]
        if len(self.snapshots) == 1:
            return tables[0]
        order = np.argsort(rows, kind="stable")
        widened = [
            pa.table([values.canonical(table[field.name], field.type) for field in schema], schema=schema)
            for table in tables
        ]
        return pa.concat_tables(widened).take(np.argsort(order))


def positive(what: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, Real) or not 0 < float(value) < math.inf:
        raise InvalidInput(f"{what} must be a number above 0, not {value!r:.80}")
    return float(value)


def weighted(sources: object) -> list[tuple[Snapshot, float]]:
    if isinstance(sources, Snapshot):
        return [(sources, 1.0)]
    pairs = []
    for pair in sources if isinstance(sources, Sequence) and sources else [None]:
        match pair:
            case (Snapshot() as snapshot, weight):
                pairs.append((snapshot, positive("a weight", weight)))
            case _:
                raise InvalidInput(
                    f"sources must be a snapshot or a list of (snapshot, weight), not {sources!r:.200}"
                )
    return pairs


# ------------------------------------------------------------------------------------------------------------
# Whether the sources of a mix have a clip in common: one id, with one duration.

_MOST_COMPARED_ROWS = 1 << 20
_IDS_AT_ONCE = 1 << 15  # The index looks up this many, where more would be a scan.


def share_clips(snapshots: Sequence[Snapshot], column: str) -> bool | None:
    """None if the sources other than the largest have too many rows to read and hold at the start."""
    *others, largest = sorted(snapshots, key=Snapshot.count)
    if sum(map(Snapshot.count, others)) > _MOST_COMPARED_ROWS:
        return None
    ours = pa.concat_tables(_clips(each, column) for each in others)
    theirs = (_clips(largest, column, where) for where in _filters(ours, largest))
    clips = pa.concat_tables([ours, *theirs])
    return len(clips.group_by(clips.column_names).aggregate([])) < len(clips)


def _filters(clips: pa.Table, snapshot: Snapshot) -> Iterator[pc.Expression | None]:
    """Together they pass each row of the snapshot that has one of these ids, once."""
    if snapshot.count() <= _MOST_COMPARED_ROWS:
        yield None
        return
    ids = clips["id"].unique()
    for at in range(0, len(ids), _IDS_AT_ONCE):
        yield pc.field("id").isin(ids[at : at + _IDS_AT_ONCE])


def _clips(snapshot: Snapshot, column: str, where: pc.Expression | None = None) -> pa.Table:
    found = snapshot.scan(["id", *columns_of(snapshot.schema, column)], where=where).read_all()
    return pa.table({"id": found["id"], "seconds": coalesced(found.drop_columns("id"))})


# ------------------------------------------------------------------------------------------------------------
# Asks a cluster for the rows of several batches in one request, with a read plan in the place of their clips.
#
# Each batch then costs the fronts almost nothing but its clips, which are fetched only when its turn is near.
# A few batches' clips are fetched together, since a request for a few clips costs a holder more than their bytes do.

_MOST_BATCHES = 32
_MOST_ROWS = 4096
_MOST_BYTES = 4 << 20
_MOST_SECONDS = 15.0
"""For the batches of one request to be used. Two requests are ahead, and their grants must outlast that."""
_BYTES_A_HOLDER = 4 << 20
_MOST_BUNCH_BYTES = 36 << 20

_Ahead = dict[int, Callable[[], pa.Table | None]]
"""For some of a batch's sources, a function that gives its rows, or None if they must be read anew."""


class _Bunch:
    """The rows of some batches. Their clips are fetched by the first thread that needs any."""

    def __init__(self, session: Session, planned: pa.Table) -> None:
        self._fill: Callable[[], pa.Table | None] | None = partial(session.filled, planned)
        self._table: pa.Table | None = None
        self._lock, self._pid = threading.Lock(), os.getpid()

    def rows(self, start: int, stop: int) -> pa.Table | None:
        if self._pid != os.getpid():  # The lock's holder may have stayed in the parent.
            return None
        with self._lock:
            if self._fill:
                self._table, self._fill = self._fill(), None
        return self._table and self._table[start:stop]


class Lookahead:
    def __init__(self, mixture: Mixture, schema: pa.Schema) -> None:
        self._mixture = mixture
        self._schema = schema
        self._fitting = 4 * any(snapshot.session.is_remote for snapshot in mixture.snapshots)
        """How many batches a request may have, by the size of the last answer. Below 2, none is made."""

    def reads(self, batches: Iterable[I64]) -> Iterator[tuple[I64, Callable[[], pa.Table]]]:
        """Each batch, with a function that gives `Mixture.take` of it."""
        left = iter(batches)
        for group in prefetch(self._ask, self._groups(left), 2):
            yield from ((rows, partial(self._take, rows, ahead)) for rows, ahead in group)
        yield from ((rows, partial(self._take, rows, {})) for rows in left)

    def _groups(self, batches: Iterator[I64]) -> Iterator[list[I64]]:
        count, began = 1, monotonic()
        while self._fitting > 1 and (first := next(batches, None)) is not None:
            is_slow = monotonic() - began > _MOST_SECONDS / 2
            count = min(count // 2 if is_slow else 4 * count, self._fitting, _MOST_ROWS // len(first))
            count, began = max(count, 1), monotonic()
            if 2 * len(first) > _MOST_ROWS:
                self._fitting = 0
            yield [first, *islice(batches, count - 1)]

    def _ask(self, batches: list[I64]) -> list[tuple[I64, _Ahead]]:
        aheads: list[_Ahead] = [{} for _ in batches]
        wanted: dict[int, list[tuple[_Ahead, I64]]] = {}
        for rows, ahead in zip(batches, aheads, strict=True) if len(batches) > 1 else ():
            for source, positions in self._mixture.divide(rows):
                wanted.setdefault(source, []).append((ahead, positions))
        size_bytes = 0.0
        for source, parts in wanted.items():
            if not (snapshot := self._mixture.snapshots[source]).session.is_remote:
                continue
            asked = pa.table({"position": np.concatenate([positions for _, positions in parts])})
            with suppress(InvalidInput):  # Each batch is then read alone.
                request = messages.Take(snapshot.id, self._schema.names, is_ahead=True)
                table = snapshot.session.exchange_links(request, asked)[1]
                assert table is not None
                size_bytes += table.get_total_buffer_size() * len(asked) / len(table)
                ends = np.cumsum([len(positions) for _, positions in parts])
                reads = _bunched(snapshot.session, table, ends[ends <= len(table)].tolist())
                for (ahead, _), read in zip(parts, reads, strict=False):
                    ahead[source] = read
        if size_bytes:
            self._fitting = min(int(len(batches) * _MOST_BYTES / size_bytes), _MOST_BATCHES)
        return list(zip(batches, aheads, strict=True))

    def _take(self, rows: I64, ahead: _Ahead) -> pa.Table:
        """It empties `ahead`, so that a bunch is freed with its last batch."""
        return self._mixture.take(rows, self._schema, {source: ahead.pop(source)() for source in list(ahead)})


def _bunched(session: Session, table: pa.Table, ends: list[int]) -> Iterator[Callable[[], pa.Table | None]]:
    """A read for each batch, given where each ends in the table. Only those of a read plan share their bunches."""
    bounds, first = [0, *ends], 0
    sizes, most_bytes = np.arange(len(bounds)), 0
    if PLAN in table.column_names:
        sizes = np.append(0, planned_bytes(table).cumsum())[bounds]
        most_bytes = min(_BYTES_A_HOLDER * len(holders_of(table).addresses), _MOST_BUNCH_BYTES)
    while first < len(ends):
        last = max(int(sizes.searchsorted(sizes[first] + most_bytes, "right")) - 1, first + 1)
        bunch = _Bunch(session, table[(start := bounds[first]) : bounds[last]])
        yield from (partial(bunch.rows, a - start, b - start) for a, b in pairwise(bounds[first : last + 1]))
        first = last
