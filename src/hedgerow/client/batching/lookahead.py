"""Asks a cluster for the rows of several batches in one request, with a read plan in the place of their clips.

Each batch then costs the fronts almost nothing but its clips, which are fetched only when its turn is near.
A few batches' clips are fetched together, since a request for a few clips costs a holder more than their bytes do.
"""

import os
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice, pairwise
from time import monotonic

import numpy as np
import pyarrow as pa

from hedgerow.client.batching.mixture import Mixture
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.session import Session
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.service import messages
from hedgerow.service.ranges import PLAN, holders_of, planned_bytes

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
