"""`Filter`: a condition on rows, and its evaluation."""

from functools import cached_property

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.filters import steps, terms
from hedgerow.filters.bits import SPAN_ROWS, WIDE_SPAN_ROWS, are_narrow
from hedgerow.filters.text import parse_where
from hedgerow.format.claims import Mask


class Filter:
    def __init__(self, where: object) -> None:
        self.expression = parse_where(where) if isinstance(where, str) else where
        if not isinstance(self.expression, pc.Expression):
            raise InvalidInput(
                f"where must be text, such as \"lang == 'en'\", or an Arrow expression, not {where!r:.80}"
            )
        self._terms = terms.of(self.expression)
        used = (term.path[0] for term in self._terms if isinstance(term, steps.Column))
        self.columns = list(dict.fromkeys(used)) or ["id"]

    @classmethod
    def decode(cls, encoded: bytes) -> "Filter":
        return cls(steps.decode(encoded))

    def encode(self) -> bytes:
        """The filter as data for a store, or else `InvalidInput`, which says why no store would evaluate it."""
        encoded = terms.encode(self._terms)
        if not steps.decode(encoded).equals(self.expression):
            raise InvalidInput("where is not a filter that a store evaluates: a function has unusual options")
        return encoded

    @cached_property
    def ids(self) -> pa.Array | None:
        """If it names ids, those that may pass."""
        return terms.possible_ids(self._terms)

    def check(self, schema: pa.Schema) -> None:
        for name in self.columns:
            if schema.get_field_index(name) < 0:
                raise NotFound(f"where: there is no column {name!r:.500}")
        empty = pa.Table.from_batches([], pa.schema(map(schema.field, self.columns)))
        if (type := self._evaluate(empty).type) != pa.bool_():
            raise InvalidInput(f"where must be true or false for each row, not {type}")

    def span_rows(self, schema: pa.Schema) -> int:
        """How many rows are evaluated and shared as one part. They are few if a column may hold audio or the like."""
        return SPAN_ROWS if are_narrow(map(schema.field, self.columns)) else WIDE_SPAN_ROWS

    def mask(self, rows: pa.Table) -> Mask:
        """Which rows pass. Null does not."""
        passed: Mask = self._evaluate(rows).fill_null(False).to_numpy()
        return passed

    def _evaluate(self, table: pa.Table) -> pa.ChunkedArray:
        from pyarrow import acero  # Imported late, since most processes never filter.

        plan = [
            acero.Declaration("table_source", acero.TableSourceNodeOptions(values.without_extensions(table))),
            acero.Declaration("project", acero.ProjectNodeOptions([self.expression], ["passes"])),
        ]
        try:
            return acero.Declaration.from_sequence(plan).to_table(use_threads=False).column(0)
        except pa.ArrowException as error:
            kind = NotFound if str(error).startswith("No match for") else InvalidInput
            raise kind(f"where: {error!s:.500}") from None
