"""The parts of an Arrow expression. pyarrow shows them only in the form in which it pickles one.

That is a batch of one row, which holds the constants and options. Its schema's metadata lists the terms in order.
"""

import struct
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeAlias

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.errors import InvalidInput
from hedgerow.filters import steps
from hedgerow.filters.comparisons import TEXTS, call


class Call(NamedTuple):
    function: str
    arity: int
    options: pa.StructScalar | None

    def function_options(self) -> pc.FunctionOptions | None:
        if self.options is None:
            return None
        batch, sink = pa.record_batch({"": pa.repeat(self.options, 1)}), pa.BufferOutputStream()
        with pa.ipc.new_file(sink, batch.schema) as file:
            file.write(batch)
        return pc.FunctionOptions.deserialize(sink.getvalue())

    def skips_nulls(self) -> bool:
        """Of `is_in`."""
        return self.options is not None and self.options["null_matching_behavior"].as_py() != 0


Term: TypeAlias = steps.Column | Call | pa.Array
"""An array holds one constant. A call comes after its operands."""

_MAX_DEPTH = 4096
"""Arrow recurses through an expression, and some three times this overflows the usual stack."""
_ID = steps.Column(["id"])


def of(expression: pc.Expression) -> list[Term]:
    try:
        _, (pickled,) = expression.__reduce__()
    except pa.ArrowException:
        raise InvalidInput(f"where must refer to columns by name: {expression!s:.200}") from None
    batch = pa.ipc.open_file(pickled).get_batch(0)
    terms: list[Term] = []
    arities, options, pairs = [0], None, _metadata(batch.schema)
    for key, value in pairs:
        arities[-1] += key not in ("options", "end")
        if key == "call":
            arities.append(0)
            if len(arities) > _MAX_DEPTH:
                raise InvalidInput(f"where may be {_MAX_DEPTH:,} calls deep: list values with isin")
        elif key == "options":
            options = batch.column(int(value))[0]
        elif key == "end":
            terms.append(Call(value, arities.pop(), options))
            options = None
        elif key == "literal":
            terms.append(batch.column(int(value)))
        else:
            path = [value] if key == "field_ref" else [next(pairs)[1] for _ in range(int(value))]
            terms.append(steps.Column(path))
    return terms


def expression(terms: list[Term], column: Callable[[list[str]], pc.Expression]) -> pc.Expression:
    stack: list[pc.Expression] = []
    for term in terms:
        if isinstance(term, Call):
            operands = [stack.pop() for _ in range(term.arity)][::-1]
            stack.append(call(term.function, *operands, options=term.function_options()))
        else:
            stack.append(column(term.path) if isinstance(term, steps.Column) else pc.scalar(term[0]))
    return stack[0]


def encode(terms: list[Term]) -> bytes:
    """As steps, which `steps.decode` has yet to judge."""
    with steps.refusing():
        return msgspec.msgpack.encode(list(map(_step, terms)))


def possible_ids(terms: list[Term]) -> pa.Array | None:
    """Ids among which are those of all the rows that pass, if the filter names any."""
    stack: list[tuple[Term, pa.Array | None]] = []
    for term in terms:
        ids = None
        if isinstance(term, Call):
            operands = [stack.pop() for _ in range(term.arity)][::-1]
            listed = [each for _, each in operands if each is not None]
            on_id = any(isinstance(each, steps.Column) and each == _ID for each, _ in operands)
            if term.function == "equal" and on_id:
                ids = next((_texts(each) for each, _ in operands if isinstance(each, pa.Array)), None)
            elif term.function == "is_in" and on_id and term.options:
                ids = _texts(term.options["value_set"].values)
            elif term.function in ("and", "and_kleene"):
                ids = min(listed, key=len, default=None)
            elif term.function in ("or", "or_kleene") and len(listed) == term.arity:
                ids = pa.concat_arrays(listed)
            elif term.function == "if_else" and (branches := [each for _, each in operands[1:]]):
                ids = None if any(each is None for each in branches) else pa.concat_arrays(branches)
            elif term.function == "is_null" and on_id:
                ids = pa.array([], pa.string())
        elif isinstance(term, pa.Array) and term.type == pa.bool_() and not term.true_count:
            ids = pa.array([], pa.string())
        stack.append((term, ids))
    return stack[0][1]


def _texts(values: pa.Array) -> pa.Array | None:
    return values.cast(pa.string()).drop_null() if values.type in TEXTS else None


def _step(term: Term) -> steps.Step:
    if isinstance(term, steps.Column):
        return term
    if not isinstance(term, Call):
        return steps.Constant(*steps.pack(term))
    options: dict[str, Any] = dict(term.options or {})
    if term.function == "is_in":
        return steps.Among(*steps.pack(options["value_set"].values), term.skips_nulls())
    if term.function == "cast":
        return steps.Cast(steps.describe(options["to_type"].type), not options["allow_int_overflow"].as_py())
    if term.function not in steps.FUNCTIONS:
        raise ValueError(f"it calls {term.function!r}")
    return steps.Call(
        term.function, {name: options[name].as_py() for name in sorted(options) if name[0] != "_"}
    )


def _metadata(schema: pa.Schema) -> Iterator[tuple[str, str]]:
    """`schema.metadata` drops repeated keys, so follow the fields that Arrow's `.fbs` files number."""
    message = pa.ipc.read_message(schema.serialize()).metadata.to_pybytes()

    def read(format: str, at: int) -> int:
        return int(struct.unpack_from(format, message, at)[0])

    def follow(at: int) -> int:
        return at + read("<I", at)

    def field(table: int, number: int) -> int:
        return follow(table + read("<H", table - read("<i", table) + 4 + 2 * number))

    def text(at: int) -> str:
        return str(message[at + 4 : at + 4 + read("<I", at)], "utf-8")

    pairs = field(field(follow(0), 2), 2)
    for index in range(read("<I", pairs)):
        pair = follow(pairs + 4 + 4 * index)
        yield text(field(pair, 0)), text(field(pair, 1))
