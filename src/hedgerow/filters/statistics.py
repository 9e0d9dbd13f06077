"""Statistics of a column in each of some segments, and which of those segments a filter can skip.

A segment has its least and greatest values, leaving out nulls and NaN. If it has few distinct integers or texts, it
also has a 32-bit fingerprint of each. Whatever is unknown is null, and rules out nothing.
"""

from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from pyarrow import types
from xxhash import xxh32_intdigest

from hedgerow.filters import comparisons, fitting, steps
from hedgerow.filters.comparisons import MIRRORED
from hedgerow.filters.terms import Call, Term
from hedgerow.format.claims import Mask

_ROWS_A_FINGERPRINT = 16
_SAMPLE_ROWS = 1024
_MOST_BOUND_BYTES = 64
_MOST_LISTED = 4096
_FINGERPRINTS = pa.list_(pa.uint32())
_RULES_OUT = {
    "less": [("low", "greater_equal")],
    "less_equal": [("low", "greater")],
    "greater": [("high", "less_equal")],
    "greater_equal": [("high", "less")],
    "equal": [("low", "greater"), ("high", "less")],
}
"""For a comparison with a value, those of a bound with it that prove that no row passes. None holds for NaN."""
_MAY_FAIL = "cast", "divide", "_checked"


class _Test(NamedTuple):
    column: str
    function: str
    values: pa.Array


class _Join(NamedTuple):
    is_and: bool


_Step: TypeAlias = _Test | _Join | bool
"""For a stack. A constant says whether rows may pass."""


def summary(values: pa.Array) -> pa.RecordBatch:
    """The one row of statistics for a segment's values."""
    low = high = pa.nulls(1, values.type)
    listed = None
    if _has_fingerprints(values.type) and len(pc.unique(values[:_SAMPLE_ROWS])) * 2 <= _SAMPLE_ROWS:
        rows, values = len(values), pc.unique(values).drop_null()
        if len(values) * _ROWS_A_FINGERPRINT <= rows:
            listed = _fingerprints(values)
    with suppress(pa.ArrowNotImplementedError):
        bounds = [pa.repeat(each, 1) for each in pc.min_max(values).values()]
        if max(each.nbytes for each in bounds) <= _MOST_BOUND_BYTES:
            low, high = bounds
    return pa.record_batch({"low": low, "high": high, "fingerprints": pa.array([listed], _FINGERPRINTS)})


class Skipping:
    """The part of a filter that statistics can answer.

    A filter that may fail on some row skips nothing, or else its refusal would depend on what was known.
    """

    def __init__(self, terms: list[Term], schema: pa.Schema) -> None:
        """`schema` has the columns that may have statistics."""
        may_fail = any(isinstance(it, Call) and it.function.endswith(_MAY_FAIL) for it in terms)
        self._steps: list[_Step] = [True] if may_fail else _plan(terms, schema)
        self.columns = list(dict.fromkeys(it.column for it in self._steps if isinstance(it, _Test)))

    def may_pass(self, statistics: Mapping[str, pa.RecordBatch], count: int) -> Mask:
        """For each of `count` segments, given a row for it in the statistics of each of `columns`."""
        stack: list[Mask] = []
        for step in self._steps:
            if isinstance(step, _Test):
                stack.append(~_rules_out(step, statistics[step.column]))
            elif isinstance(step, _Join):
                stack.append(stack.pop() & stack.pop() if step.is_and else stack.pop() | stack.pop())
            else:
                stack.append(np.full(count, step))
        return stack[0]


def _plan(terms: list[Term], schema: pa.Schema) -> list[_Step]:
    stack: list[tuple[Term, list[_Step]]] = []
    for term in terms:
        plan: list[_Step] = [True]
        if isinstance(term, Call):
            operands = [stack.pop() for _ in range(term.arity)][::-1]
            if term.function in ("and", "and_kleene", "or", "or_kleene"):
                plan = _joined(term.function.startswith("and"), operands[0][1], operands[1][1])
            elif test := _test(term, [each for each, _ in operands], schema):
                plan = [test]
        elif isinstance(term, pa.Array) and term.type == pa.bool_():
            plan = [term.true_count > 0]
        stack.append((term, plan))
    return stack[0][1]


def _joined(is_and: bool, left: list[_Step], right: list[_Step]) -> list[_Step]:
    for one, other in (left, right), (right, left):
        if isinstance(one[0], bool):
            return other if one[0] == is_and else one
    return [*left, *right, _Join(is_and)]


def _test(call: Call, operands: list[Term], schema: pa.Schema) -> _Test | None:
    function = call.function
    if function == "is_in" and call.options:
        column, values = operands[0], call.options["value_set"].values
    elif function in _RULES_OUT:
        column, values = operands
        if isinstance(column, pa.Array):
            column, values, function = values, column, MIRRORED[function]
    else:
        return None
    if not (isinstance(column, steps.Column) and isinstance(values, pa.Array)) or column.path[1:]:
        return None
    if (name := column.path[0]) not in schema.names or values.null_count:
        return None
    type = schema.field(name).type
    if not comparisons.has_rule(type) or (function == "is_in" and not _match(type, values)):
        return None
    return _Test(name, function, values)


def _rules_out(test: _Test, statistics: pa.RecordBatch) -> Mask:
    _, function, values = test
    found: Mask = np.zeros(len(statistics), bool)
    bounds = pa.table(statistics.select(["low", "high"]))
    if rules := _RULES_OUT.get(function):
        terms: list[Term] = []
        for bound, comparison in rules:
            terms += [steps.Column([bound]), values, Call(comparison, 2, None)]
        terms += [Call("or_kleene", 2, None)] * (len(rules) - 1)
        expression = fitting.fit(terms, bounds.schema).expression
        found |= fitting.evaluate(expression, bounds).fill_null(False).to_numpy()
    if function in ("equal", "is_in") and _match(bounds["low"].type, values):
        lists = statistics["fingerprints"]
        offsets = lists.offsets.to_numpy()
        hits = np.flatnonzero(np.isin(lists.values.to_numpy(), _fingerprints(values)))
        lacks = np.diff(hits.searchsorted(offsets)) == 0
        found |= lacks & lists.is_valid().to_numpy(zero_copy_only=False)
    return found


def _has_fingerprints(type: pa.DataType) -> bool:
    return bool(types.is_integer(type) or type == pa.string())


def _match(type: pa.DataType, values: pa.Array) -> bool:
    """Whether each of these values has the same fingerprint as its equal in a column of this type."""
    are_alike = types.is_integer(values.type) if types.is_integer(type) else values.type in comparisons.TEXTS
    return _has_fingerprints(type) and are_alike and len(values) <= _MOST_LISTED


def _fingerprints(values: pa.Array) -> NDArray[np.uint32]:
    if not types.is_integer(values.type):
        return np.fromiter(map(xxh32_intdigest, values.cast(pa.large_binary()).to_pylist()), np.uint32)
    words = values.to_numpy().astype(np.uint64)
    found: NDArray[np.uint32] = (words ^ words >> np.uint64(32)).astype(np.uint32)
    return found
