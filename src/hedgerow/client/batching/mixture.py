"""Snapshots mixed by weight into one stream of rows."""

import math
from collections.abc import Sequence
from fractions import Fraction
from itertools import accumulate
from numbers import Real

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client import shuffle
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

Sources = Snapshot | Sequence[tuple[Snapshot, float]]


class Mixture:
    """A source's share of the rows is its share of the weight. The stream ends when each has given all its rows.

    A row is known by its position among those of all the sources, laid end to end.
    """

    def __init__(self, sources: Sources) -> None:
        pairs = _pairs(sources)
        self.snapshots = [snapshot for snapshot, _ in pairs]
        self._counts = [snapshot.count() for snapshot in self.snapshots]
        if len(pairs) > 1 and 0 in self._counts:
            raise InvalidInput(f"source {self._counts.index(0)} has no rows to mix")
        weights = [Fraction(weight) for _, weight in pairs]
        scale = max(count / weight for count, weight in zip(self._counts, weights, strict=True))
        self._shares = [round(scale * weight) for weight in weights]
        self._firsts = [0, *accumulate(self._counts)]
        self.length = sum(self._shares)
        if self.length >= 1 << 62:
            raise InvalidInput("the weights are so unequal that an epoch would never end")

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

    def between(self, seed: int | None, start: int, stop: int) -> I64:
        """The rows of a stretch of the stream, ascending."""
        found, left = [], self.length
        for source, (count, share) in enumerate(zip(self._counts, self._shares, strict=True)):
            low, high = start * share // left, stop * share // left
            start, stop, left = start - low, stop - high, left - share
            own_seed = None if seed is None else seed + (source << 128)
            found.append(np.sort(_cycled(count, own_seed, low, high)) + self._firsts[source])
        return np.concatenate(found)

    def take(self, rows: I64, schema: pa.Schema) -> pa.Table:
        """These rows, in this order."""
        if len(self.snapshots) == 1:
            return self.snapshots[0].take(rows, schema.names)
        order = np.argsort(rows, kind="stable")
        tables = [snapshot.take(positions, schema.names) for snapshot, positions in self.divide(rows[order])]
        widened = [
            pa.table([values.canonical(table[field.name], field.type) for field in schema], schema=schema)
            for table in tables
        ]
        return pa.concat_tables(widened).take(np.argsort(order))

    def divide(self, rows: I64) -> list[tuple[Snapshot, I64]]:
        """Ascending rows as positions in each source that has any."""
        parts = np.split(rows, rows.searchsorted(self._firsts[1:-1]))
        sources = zip(self.snapshots, parts, self._firsts, strict=False)
        return [(snapshot, part - first) for snapshot, part, first in sources if len(part)]


def _cycled(count: int, seed: int | None, start: int, stop: int) -> I64:
    """A stretch of a source's shuffled rows, repeated without end."""
    rounds, rest = divmod(stop - start, count)
    start %= count
    spans = (start, min(start + rest, count)), (0, start + rest - count)
    parts = [
        np.arange(low, high) if seed is None else shuffle.stratified(count, seed, low, high)
        for low, high in spans
        if low < high
    ]
    return np.concatenate([np.arange(rounds * count) % count, *parts])


def positive(what: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, Real) or not 0 < float(value) < math.inf:
        raise InvalidInput(f"{what} must be a number above 0, not {value!r:.80}")
    return float(value)


def _pairs(sources: object) -> list[tuple[Snapshot, float]]:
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
