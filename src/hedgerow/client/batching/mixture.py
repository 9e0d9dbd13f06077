"""Snapshots mixed by weight into one stream of rows."""

import math
from collections.abc import Iterable, Mapping, Sequence
from fractions import Fraction
from numbers import Real

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.ordering.stream import Stream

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
