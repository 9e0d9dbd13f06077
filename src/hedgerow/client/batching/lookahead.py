"""Asks a cluster for the rows of several batches in one request, with a read plan in the place of their clips.

Each batch then costs the fronts almost nothing but its clips, which are fetched only when its turn is near.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from time import monotonic

import numpy as np
import pyarrow as pa

from hedgerow.client.batching.mixture import Mixture
from hedgerow.client.reading.streams import prefetch
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.service import messages

_MOST_BATCHES = 32
_MOST_ROWS = 4096
_MOST_BYTES = 4 << 20
_MOST_SECONDS = 15.0
"""For the batches of one request to be used. Two requests are ahead, and their grants must outlast that."""

_Ahead = dict[int, pa.Table]
"""For some of a batch's sources, its rows as they came."""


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
            count = min(count // 2 if is_slow else 2 * count, self._fitting, _MOST_ROWS // len(first))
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
                for ahead, positions in parts:
                    if len(positions) <= len(table):
                        ahead[source] = table.slice(0, len(positions))
                    table = table.slice(min(len(positions), len(table)))
        if size_bytes:
            self._fitting = min(int(len(batches) * _MOST_BYTES / size_bytes), _MOST_BATCHES)
        return list(zip(batches, aheads, strict=True))

    def _take(self, rows: I64, ahead: _Ahead) -> pa.Table:
        snapshots = self._mixture.snapshots
        filled = {source: snapshots[source].session.filled(table) for source, table in ahead.items()}
        return self._mixture.take(rows, self._schema, filled)
