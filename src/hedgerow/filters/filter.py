"""`Filter`: a condition on rows, and its evaluation."""

import pickle
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.filters import fitting, statistics, steps, terms
from hedgerow.filters.bits import MAX_LOCATED, SPAN_ROWS, WIDE_SPAN_ROWS, are_narrow
from hedgerow.filters.text import parse_where
from hedgerow.format.claims import Mask
from hedgerow.util.caching import cached_property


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
        self._fitted: tuple[pa.Schema, fitting.Fitted] | None = None

    @classmethod
    def decode(cls, encoded: bytes) -> "Filter":
        return cls(steps.decode(encoded))

    def encode(self) -> bytes:
        """The filter as data for a store, or else `InvalidInput`, which says why no store would evaluate it."""
        encoded = terms.encode(self._terms)
        if not steps.decode(encoded).equals(self.expression):
            raise InvalidInput("where is not a filter that a store evaluates: a function has unusual options")
        return encoded

    def identity(self) -> bytes:
        """The same in each process that says the same."""
        try:
            return steps.in_order(self.encode())
        except InvalidInput:
            return pickle.dumps(self.expression)

    @cached_property
    def ids(self) -> pa.Array | None:
        """If it names ids, and few enough to look up, those that may pass."""
        ids = terms.possible_ids(self._terms)
        return ids if ids is not None and len(ids) <= MAX_LOCATED else None

    def with_columns(self, column: Callable[[list[str]], pc.Expression]) -> pc.Expression:
        """Its expression, with what `column` gives for the path of each column."""
        return terms.expression(self._terms, column)

    def skipping(self, schema: pa.Schema) -> statistics.Skipping:
        """What it can rule out by the statistics of these columns."""
        return statistics.Skipping(self._terms, schema)

    def check(self, schema: pa.Schema) -> None:
        """What a filter means is judged here and not in `encode`, so that a pin of any release can be replayed."""
        for name in self.columns:
            if schema.get_field_index(name) < 0:
                raise NotFound(f"where: there is no column {name!r:.500}")
        self.mask(pa.Table.from_batches([], pa.schema(map(schema.field, self.columns))))

    def span_rows(self, schema: pa.Schema) -> int:
        """How many rows are evaluated and shared as one part. They are few if a column may hold audio or the like."""
        return SPAN_ROWS if are_narrow(map(schema.field, self.columns)) else WIDE_SPAN_ROWS

    def mask(self, rows: pa.Table) -> Mask:
        """Which rows pass. Null does not."""
        return np.concatenate(list(self.masks(rows)))

    def masks(self, rows: pa.Table) -> Iterator[Mask]:
        """`mask` in slices, none of which needs much memory, or takes long unless it `has_long_steps`."""
        fitted, rows = self._fit(rows)
        about = f" on {', '.join(map(repr, self.columns))}"
        for part in fitted.cost.slices(rows):
            yield fitting.evaluate(fitted.expression, part, about).fill_null(False).to_numpy()

    def has_long_steps(self, rows: pa.Table) -> bool:
        fitted, rows = self._fit(rows)
        return fitted.cost.has_long_steps(rows)

    def _fit(self, rows: pa.Table) -> tuple[fitting.Fitted, pa.Table]:
        rows = rows.select(self.columns)
        schema, fitted = self._fitted or (None, None)
        if fitted is None or schema != rows.schema:
            self._fitted = rows.schema, (fitted := fitting.fit(self._terms, rows.schema))
        return fitted, values.without_extensions(rows)
