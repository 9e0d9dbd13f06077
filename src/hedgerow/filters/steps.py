"""A filter as data: steps for a stack, in MessagePack. This is all that a node accepts from a client.

No listed function makes a value much larger than those that it is given, and `cost` bounds what they do together.
The bytes are part of a request's fingerprint, so a filter's encoding must not change.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated, Any, TypeAlias

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.errors import InvalidInput
from hedgerow.filters import comparisons
from hedgerow.filters.comparisons import BINARIES, UNKNOWN, call, whole
from hedgerow.values import as_decimal

MAX_BYTES = 16 << 20
MAX_STEPS = 1024
MAX_VALUES = 1_000_000

_PLAIN = """and_kleene or_kleene and or xor invert equal not_equal less less_equal greater greater_equal is_valid is_nan
is_finite is_inf add add_checked subtract subtract_checked multiply multiply_checked divide divide_checked negate
negate_checked abs abs_checked floor ceil bit_wise_and bit_wise_or bit_wise_xor binary_length utf8_length utf8_lower
utf8_upper utf8_trim_whitespace list_value_length year month day hour"""
MATCHING = "starts_with", "ends_with", "match_substring", "match_substring_regex", "match_like"
FUNCTIONS: dict[str, Any] = (
    dict.fromkeys(_PLAIN.split())
    | dict.fromkeys(MATCHING, pc.MatchSubstringOptions)
    | {"is_null": pc.NullOptions, "if_else": None, comparisons.FUNCTION: None}
)
"""Each with the class of its options."""

_Text: TypeAlias = Annotated[str, msgspec.Meta(max_length=1024)]
_Digits: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=38)]


class Type(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    name: _Text
    """As `pa.type_for_alias` takes it, or "decimal"."""
    zone: _Text = ""
    digits: tuple[_Digits, _Digits] = (0, 0)

    def arrow(self) -> pa.DataType:
        type = pa.decimal128(*self.digits) if self.name == "decimal" else pa.type_for_alias(self.name)
        if pa.types.is_interval(type):
            raise ValueError("it has an interval")
        return pa.timestamp(type.unit, self.zone) if self.zone else type


class _Step(msgspec.Struct, frozen=True, array_like=True, tag_field="step", forbid_unknown_fields=True):
    pass


class Column(_Step, frozen=True, tag="column"):
    path: Annotated[list[_Text], msgspec.Meta(min_length=1, max_length=16)]


class Constant(_Step, frozen=True, tag="constant"):
    type: Type
    values: msgspec.Raw
    """A list of one. Times are whole numbers, and decimals are text."""


class Among(_Step, frozen=True, tag="among"):
    type: Type
    values: msgspec.Raw
    skip_nulls: bool


class Cast(_Step, frozen=True, tag="cast"):
    type: Type
    safe: bool


class Call(_Step, frozen=True, tag="call"):
    function: _Text
    options: Annotated[dict[_Text, bool | _Text], msgspec.Meta(max_length=2)]


Step: TypeAlias = Column | Constant | Among | Cast | Call

_STEPS = msgspec.msgpack.Decoder(Annotated[list[Step], msgspec.Meta(max_length=MAX_STEPS)])
_VALUES = msgspec.msgpack.Decoder(
    Annotated[list[bool | int | float | str | None], msgspec.Meta(max_length=MAX_VALUES)]
)
_BINARY_VALUES = msgspec.msgpack.Decoder(Annotated[list[bytes | None], msgspec.Meta(max_length=MAX_VALUES)])


def describe(type: pa.DataType) -> Type:
    if pa.types.is_decimal128(type):
        return Type("decimal", digits=(type.precision, type.scale))
    if pa.types.is_timestamp(type):
        return Type(f"timestamp[{type.unit}]", type.tz or "")
    return Type(str(type))


def pack(values: pa.Array) -> tuple[Type, msgspec.Raw]:
    with refusing():
        (type := describe(values.type)).arrow()
        plain = values.view(whole(values.type)) if pa.types.is_temporal(values.type) else values
        return type, msgspec.Raw(msgspec.msgpack.encode(plain.to_pylist()))


def decode(encoded: bytes) -> pc.Expression:
    if len(encoded) > MAX_BYTES:
        raise InvalidInput(f"where may have {MAX_BYTES:,} bytes, not {len(encoded):,}")
    stack: list[pc.Expression] = []
    room = MAX_VALUES + MAX_STEPS
    with refusing():
        for step in _STEPS.decode(encoded):
            match step:
                case Column(path):
                    stack.append(pc.field(*path))
                case Constant(type, raw):
                    (value,) = _unpack(type, raw)
                    if not (value.is_valid or value.type in (pa.null(), pa.bool_())):
                        raise ValueError(f"it has a null of type {value.type}")  # Some of these crash Arrow.
                    stack.append(pc.scalar(value))
                case Among(type, raw, skip_nulls):
                    if (room := room - len(values := _unpack(type, raw))) < 0:
                        raise ValueError(f"it lists more than {MAX_VALUES:,} values")
                    stack.append(pc.is_in(stack.pop(), value_set=values, skip_nulls=skip_nulls))
                case Cast(type, safe):
                    stack.append(stack.pop().cast(type.arrow(), safe))
                case Call(name, options):
                    if name not in FUNCTIONS:
                        raise ValueError(f"it calls {name!r:.80}")
                    operands = [stack.pop() for _ in range(arity(name))][::-1]
                    chosen = FUNCTIONS[name](**options) if FUNCTIONS[name] or options else None
                    if name == "if_else" and not operands[2].equals(UNKNOWN):
                        raise ValueError("it calls 'if_else'")  # It could copy a constant for each row.
                    stack.append(call(name, *operands, options=chosen))
        (expression,) = stack
    return expression


def arity(function: str) -> int:
    """Arrow does not tell that of a function in Python."""
    return comparisons.ARITY if function == comparisons.FUNCTION else int(pc.get_function(function).arity)


def in_order(encoded: bytes) -> bytes:
    """The same for filters that differ only in how they list values, as a set does from one process to the next."""
    try:
        decode(encoded)  # It bounds the values.
    except InvalidInput:
        return encoded
    return msgspec.msgpack.encode(
        [_sorted(it) if isinstance(it, Among) else it for it in _STEPS.decode(encoded)]
    )


def _sorted(step: Among) -> Among:
    values = sorted(set(map(bytes, msgspec.msgpack.decode(step.values, type=list[msgspec.Raw]))))
    return Among(
        step.type, msgspec.Raw(msgspec.msgpack.encode(list(map(msgspec.Raw, values)))), step.skip_nulls
    )


@contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
    except InvalidInput:
        raise
    except (
        msgspec.MsgspecError,
        pa.ArrowException,
        ArithmeticError,
        AttributeError,
        IndexError,
        RecursionError,
        TypeError,
        ValueError,
    ) as error:
        raise InvalidInput(f"where is not a filter that a store evaluates: {error!s:.200}") from None


def _unpack(described: Type, raw: msgspec.Raw) -> pa.Array:
    type = described.arrow()
    values: list[Any] = (_BINARY_VALUES if type in BINARIES else _VALUES).decode(raw)
    if pa.types.is_temporal(type):
        return pa.array(values, whole(type)).view(type)
    if pa.types.is_decimal(type):
        return pa.array([None if text is None else as_decimal(text[:80], type) for text in values], type)
    return pa.array(values, type)
