"""A filter as text: a Python expression, read as an Arrow one and never run."""

import ast
import operator
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import reduce
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.errors import InvalidInput
from hedgerow.filters import comparisons
from hedgerow.filters.steps import MAX_STEPS

MAX_CHARACTERS = 1 << 17
_MAX_COPIES = 16
_DIGITS = 76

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
            tree = _parse(text.strip())
        # Arrow recurses through an expression, and a chain that is flat here is deep there.
        if (
            sum(isinstance(node, ast.Name | ast.Call | ast.cmpop) + _joins(node) for node in ast.walk(tree))
            > MAX_STEPS
            or _copies(tree) > _MAX_COPIES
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


def rounded(text: str) -> str:
    """With each fraction as the float that releases before 0.8.0 took it for."""
    return ast.unparse(_parse(text.strip()))


def _parse(text: str) -> ast.expr:
    """With names and numbers as they are written. Python's parser normalises the ones, and rounds the others."""
    tree, lines = ast.parse(text, mode="eval").body, text.encode().splitlines()

    def written(node: ast.expr) -> str:
        return lines[node.lineno - 1][node.col_offset : node.end_col_offset].decode()

    for node in ast.walk(tree):
        if isinstance(node, ast.Name):
            node.id = written(node)
        elif isinstance(node, ast.Constant) and isinstance(node.value, float):
            node.kind = written(node)
    return tree


def _literal(node: ast.expr) -> Any:
    """A number that a float would change is a decimal, if Arrow has one for it."""
    match node:
        case ast.List(items) | ast.Tuple(items):
            return list(map(_literal, items))
        case ast.UnaryOp(ast.USub() | ast.UAdd() as sign, ast.Constant(float()) as operand):
            if isinstance(number := _literal(operand), Decimal):
                return number.copy_negate() if isinstance(sign, ast.USub) else number
        case ast.Constant(float(value), str(text)) if 10**-_DIGITS < value < 10**_DIGITS:
            exact = Decimal(text)
            if exact != Decimal(repr(value) if value < 2**53 else value) and len(f"{exact:f}") <= _DIGITS:
                return Decimal(f"{exact:f}")
    return ast.literal_eval(node)


def _joins(node: ast.AST) -> int:
    return len(node.values) - 1 if isinstance(node, ast.BoolOp) else isinstance(node, ast.Not)


def _copies(node: ast.AST) -> int:
    """How many times its innermost part may be repeated: `in` and `a < b < c` each use an operand twice."""
    if isinstance(node, ast.Compare):
        repeats = len(node.ops) > 1 or isinstance(node.ops[0], ast.In | ast.NotIn)
        return (1 + repeats) * max(map(_copies, [node.left, *node.comparators]))
    if isinstance(node, ast.BoolOp):
        return max(map(_copies, node.values))
    if isinstance(node, ast.Call):
        return max(map(_copies, [*node.args, *(each.value for each in node.keywords)]), default=1)
    return _copies(node.operand) if isinstance(node, ast.UnaryOp) else 1


def _expression(node: ast.expr) -> pc.Expression:
    match node:
        case ast.Name(name) | ast.Call(ast.Name("field"), [ast.Constant(str(name))], []):
            return pc.field(name)
        case ast.Call(ast.Name("bucket"), given, named):
            return _bucket(*given, **{str(each.arg): each.value for each in named})
        case ast.BoolOp(op, parts):
            return reduce(_OPERATORS[type(op)], map(_expression, parts))
        case ast.UnaryOp(ast.Not(), operand):
            return ~_expression(operand)
        case ast.Compare(first, ops, others):
            return reduce(operator.and_, map(_comparison, [first, *others], ops, others))
    return _value(node)


def _bucket(column: ast.expr, n: ast.expr, seed: ast.expr | None = None) -> pc.Expression:
    return comparisons.of(_expression(column), _literal(n), _literal(seed) if seed else 0)


def _comparison(left: ast.expr, op: ast.cmpop, right: ast.expr) -> pc.Expression:
    match op, right:
        case ast.Is() | ast.IsNot(), ast.Constant(None):
            found = _expression(left).is_null()
        case ast.In() | ast.NotIn(), ast.List() | ast.Tuple():
            found = _membership(_expression(left), _literal(right))
        case ast.In() | ast.NotIn(), _ if isinstance(left, ast.Constant) and isinstance(left.value, str):
            found = pc.match_substring(_expression(right), left.value)
        case _ if type(op) in _OPERATORS:
            return _OPERATORS[type(op)](_expression(left), _expression(right))
        case _:
            raise ValueError
    return ~found if isinstance(op, ast.IsNot | ast.NotIn) else found


def _membership(column: pc.Expression, values: Sequence[Any]) -> pc.Expression:
    """A null gives null, as it does with `==`, unless None is listed. So `not in` agrees with `!=`."""
    found = reduce(operator.or_, map(column.isin, _arrays(values)))
    return found if None in values else found | (column.is_null() & pa.scalar(None, pa.bool_()))


def _value(node: ast.expr) -> pc.Expression:
    if not isinstance(value := _literal(node), str | bytes | int | float | Decimal):
        raise ValueError  # Comparing with None would keep no row.
    return pc.scalar(_arrays([value])[0][0])


def _arrays(values: Sequence[Any]) -> list[pa.Array]:
    """One, unless no type holds them all exactly, as with 0.5 and 2**63."""
    if decimals := [each for each in values if isinstance(each, Decimal)]:
        rest = [each for each in values if not isinstance(each, Decimal)]
        return [pa.array(decimals), *(_arrays(rest) if rest else [])]
    with suppress(pa.ArrowInvalid, pa.ArrowTypeError, OverflowError):
        return [pa.array(values)]
    whole = [Decimal(each) for each in values if isinstance(each, int)]
    others = [each for each in values if not isinstance(each, int)]
    if not all(isinstance(each, float | None) for each in others):
        raise ValueError
    return [pa.array(whole, pa.decimal128(38)), *([pa.array(others)] if others else [])]
