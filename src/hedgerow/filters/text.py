"""A filter as text: a Python expression, read as an Arrow one and never run."""

import ast
import operator
import warnings
from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.errors import InvalidInput
from hedgerow.filters.steps import MAX_STEPS

MAX_CHARACTERS = 1 << 17

_OPERATORS: dict[type[ast.AST], Callable[[Any, Any], Any]] = {
    ast.And: operator.and_,
    ast.Or: operator.or_,
    ast.Eq: operator.eq,
    ast.NotEq: operator.ne,
    ast.Lt: operator.lt,
    ast.LtE: operator.le,
    ast.Gt: operator.gt,
    ast.GtE: operator.ge,
}


def parse_where(text: str) -> pc.Expression:
    if len(text) > MAX_CHARACTERS:
        raise InvalidInput(f"where may have {MAX_CHARACTERS:,} characters, not {len(text):,}")
    try:
        with warnings.catch_warnings(action="ignore"):
            tree = ast.parse(text.strip(), mode="eval").body
        # Arrow recurses through an expression, and a chain that is flat here is deep there.
        if (
            sum(isinstance(node, ast.Name | ast.Call | ast.cmpop) + _joins(node) for node in ast.walk(tree))
            > MAX_STEPS
        ):
            raise InvalidInput("where has too many conditions: list values, as in \"id in ['a', 'b']\"")
        return _expression(tree)
    except InvalidInput:
        raise
    except (
        SyntaxError,
        ValueError,
        TypeError,
        OverflowError,
        RecursionError,
        MemoryError,
        pa.ArrowException,
    ):
        raise InvalidInput(
            f"where cannot read {text!r:.200}: compare columns with values, as in "
            "\"lang in ['en', 'de'] and field('pitch@1/f0') > 80\""
        ) from None


def _joins(node: ast.AST) -> int:
    return len(node.values) - 1 if isinstance(node, ast.BoolOp) else isinstance(node, ast.Not)


def _expression(node: ast.expr) -> pc.Expression:
    match node:
        case ast.Name(name) | ast.Call(ast.Name("field"), [ast.Constant(str(name))], []):
            return pc.field(name)
        case ast.BoolOp(op, parts):
            return reduce(_OPERATORS[type(op)], map(_expression, parts))
        case ast.UnaryOp(ast.Not(), operand):
            return ~_expression(operand)
        case ast.Compare(first, ops, others):
            return reduce(operator.and_, map(_comparison, [first, *others], ops, others))
    return _value(node)


def _comparison(left: ast.expr, op: ast.cmpop, right: ast.expr) -> pc.Expression:
    match op, right:
        case ast.Is() | ast.IsNot(), ast.Constant(None):
            found = _expression(left).is_null()
        case ast.In() | ast.NotIn(), ast.List() | ast.Tuple():
            found = _membership(_expression(left), ast.literal_eval(right))
        case _ if type(op) in _OPERATORS:
            return _OPERATORS[type(op)](_expression(left), _expression(right))
        case _:
            raise ValueError
    return ~found if isinstance(op, ast.IsNot | ast.NotIn) else found


def _membership(column: pc.Expression, values: Sequence[Any]) -> pc.Expression:
    """A null gives null, as it does with `==`, unless None is listed. So `not in` agrees with `!=`."""
    found = column.isin(values)
    return found if None in values else found | (column.is_null() & pa.scalar(None, pa.bool_()))


def _value(node: ast.expr) -> pc.Expression:
    if not isinstance(value := ast.literal_eval(node), str | bytes | int | float):
        raise ValueError  # Comparing with None would keep no row.
    return pc.scalar(value)
