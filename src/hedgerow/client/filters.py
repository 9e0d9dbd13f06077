"""Filters. They run in the client, so that no node ever has to trust an expression."""

import re
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client.streams import Source
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.claims import I64, Mask

_CHUNK_BYTES = 64
_CHUNKS_AT_ONCE = 1 << 15


class Filter:
    def __init__(self, where: Any, schema: pa.Schema) -> None:
        from pyarrow.compute import Expression  # Imported late, since most workers never filter.

        if not isinstance(where, Expression):
            raise InvalidInput(
                f'where must be an Arrow expression, such as pc.field("id") == "a": {where!r:.80}'
            )
        if "FieldPath(" in str(where):
            raise InvalidInput(f"where must refer to columns by name: {where!s:.200}")
        self.where = where
        try:
            outcome = self._evaluate(pa.Table.from_batches([], schema))
        except pa.ArrowException as error:
            reason = str(error).partition(" in id: ")[0]
            if missing := re.fullmatch(r"No match for FieldRef\.Name\((.*)\)", reason):
                raise NotFound(f"where: there is no column {missing[1]!r:.500}") from None
            raise (NotFound if "No match for" in reason else InvalidInput)(f"where: {reason:.500}") from None
        if outcome.type != pa.bool_():
            raise InvalidInput(f"where must be true or false for each row, not {outcome.type}")
        self.columns = self._used(schema, schema.names) or ["id"]

    def masks(self, source: Source) -> Iterator[Mask]:
        """For each batch of rows in turn, which of them pass. Null does not."""
        for batch in source.between(0, source.rows, self.columns):
            yield self.mask(pa.table(batch))

    def mask(self, rows: pa.Table) -> Mask:
        try:
            passed: Mask = self._evaluate(rows).fill_null(False).to_numpy()
        except pa.ArrowException as error:
            raise InvalidInput(f"where: {error!s:.500}") from None
        return passed

    def positions(self, source: Source) -> Iterator[I64]:
        start = 0
        for mask in self.masks(source):
            yield np.flatnonzero(mask) + start
            start += len(mask)

    def _evaluate(self, table: pa.Table) -> pa.ChunkedArray:
        from pyarrow import acero

        steps = [
            acero.Declaration("table_source", acero.TableSourceNodeOptions(values.without_extensions(table))),
            acero.Declaration("project", acero.ProjectNodeOptions([self.where])),
        ]
        return acero.Declaration.from_sequence(steps).to_table(use_threads=False).column(0)

    def _used(self, schema: pa.Schema, suspects: list[str]) -> list[str]:
        """Arrow does not say which columns an expression uses, so find those without which it fails."""
        dropped = set(suspects)
        rest = [field for field in schema if field.name not in dropped]
        try:
            self._evaluate(pa.Table.from_batches([], pa.schema([*rest, ("", pa.null())])))
        except pa.ArrowInvalid:
            half = len(suspects) // 2
            return (
                self._used(schema, suspects[:half]) + self._used(schema, suspects[half:])
                if half
                else suspects
            )
        return []


class Passed:
    """The rows that pass a filter, at a bit for each row of the commit."""

    def __init__(self, masks: Iterable[Mask], rows: int) -> None:
        bits = np.zeros((rows // (8 * _CHUNK_BYTES) + 1) * _CHUNK_BYTES, np.uint8)
        start = 0
        for mask in masks:
            packed = np.packbits(np.concatenate([np.zeros(start % 8, bool), mask]))
            bits[start // 8 :][: len(packed)] |= packed
            start += len(mask)
        self._chunks = bits.reshape(-1, _CHUNK_BYTES)
        counts = np.bitwise_count(self._chunks.view(np.uint64)).sum(axis=1, dtype=np.int64)
        self._before = np.concatenate([[0], np.cumsum(counts)])
        self.count = int(self._before[-1])

    def positions(self, indexes: I64) -> I64:
        """Where the rows with these indexes, among those that pass, are in the commit."""
        found = np.empty(len(indexes), np.int64)
        for start in range(0, len(indexes), _CHUNKS_AT_ONCE):
            part = indexes[start : start + _CHUNKS_AT_ONCE]
            holders = self._before.searchsorted(part, "right") - 1
            chunks, which = np.unique(holders, return_inverse=True)
            counts = self._before[chunks + 1] - self._before[chunks]
            members = np.flatnonzero(np.unpackbits(self._chunks[chunks]).view(bool))
            picked = members[(np.cumsum(counts) - counts)[which] + part - self._before[holders]]
            found[start : start + len(part)] = picked + (holders - which) * 8 * _CHUNK_BYTES
        return found
