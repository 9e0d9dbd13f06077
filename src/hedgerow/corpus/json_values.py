"""Arrow values as plain ones: as JSON holds them, and as rows that can be compared."""

from __future__ import annotations

import base64
from collections.abc import Callable
from decimal import Decimal
from itertools import chain, pairwise
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow import values
from hedgerow.format.payloads import key_of
from hedgerow.values.conversion import as_decimal
from hedgerow.values.logical import bare_type

# ------------------------------------------------------------------------------------------------------------
# Arrow values of any type as JSON holds them, and back, with nothing lost.

_DIGITS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
_Convert = Callable[[Any], Any]


def to_json(column: pa.Array) -> list[Any]:
    """Bytes become base64, times ISO 8601, decimals text, maps lists of pairs and tensors nested lists."""
    kind = column.type
    if isinstance(kind, pa.FixedShapeTensorType):
        shape, axes = kind.shape, kind.permutation or range(len(kind.shape))
        return _each(
            lambda flat: np.fromiter(flat, object).reshape(shape).transpose(axes).tolist(),
            to_json(column.storage),
        )
    if isinstance(kind, pa.BaseExtensionType):
        return to_json(column.storage)
    if _reader(kind) is None:
        return list(column.to_pylist())
    if not types.is_nested(kind):
        if types.is_temporal(kind) and not types.is_interval(kind):  # Python's own have no nanoseconds
            column = column.view(pa.int32() if kind.bit_width == 32 else pa.int64())
        return _each(_leaf(kind)[0], column.to_pylist())
    present = column.is_valid().to_pylist()
    return [value if valid else None for value, valid in zip(_nested(column), present, strict=True)]


def _nested(column: pa.Array) -> list[Any]:
    kind = column.type
    if types.is_struct(kind):
        rows = zip(*map(to_json, column.flatten()), strict=True)
        return [dict(zip(kind.names, row, strict=True)) for row in rows]
    if types.is_fixed_size_list(kind):
        ends = [(column.offset + row) * kind.list_size for row in range(len(column) + 1)]
    else:
        ends = column.offsets.to_pylist() if len(column) else [0]
    items = to_json(column.values[ends[0] : ends[-1]])
    if types.is_map(kind):
        items = [list(pair.values()) for pair in items]
    return [items[start - ends[0] : end - ends[0]] for start, end in pairwise(ends)]


def from_json(values: list[Any], kind: pa.DataType, as_stored: bool = False) -> pa.Array:
    """Raises ValueError. `as_stored` says that the tensors were written without their permutations."""
    try:
        plain = pa.array(_each(_reader(kind, as_stored), values), bare_type(kind))
        return plain if plain.type == kind else plain.view(kind)
    except (TypeError, LookupError, AttributeError, ArithmeticError) as error:
        raise ValueError(error) from None


def _each(convert: _Convert | None, values: list[Any]) -> list[Any]:
    return [_one(convert, value) for value in values] if convert else values


def _one(convert: _Convert | None, value: Any) -> Any:
    return convert(value) if convert and value is not None else value


def _reader(kind: pa.DataType, as_stored: bool = False) -> _Convert | None:
    """From one JSON value to what Arrow takes for it. None if they are the same."""
    if isinstance(kind, pa.BaseExtensionType):
        flat = _reader(kind.storage_type, as_stored)
        if not isinstance(kind, pa.FixedShapeTensorType):
            return lambda value: _one(flat, value)
        axes = (not as_stored and kind.permutation) or list(range(len(kind.shape)))
        shape = [kind.shape[axis] for axis in axes]
        return lambda value: _one(flat, _flattened(value, shape, axes))
    if types.is_map(kind):
        key, item = _reader(kind.key_type, as_stored), _reader(kind.item_type, as_stored)
        return lambda pairs: [(_one(key, a), _one(item, b)) for a, b in pairs]
    if types.is_struct(kind):
        fields = {field.name: _reader(field.type, as_stored) for field in kind}
        if not any(fields.values()):
            return None
        return lambda record: {name: _one(read, record.get(name)) for name, read in fields.items()}
    if types.is_nested(kind):
        read = _reader(kind.value_type, as_stored)
        return (lambda values: _each(read, values)) if read else None
    return _leaf(kind)[1]


def _flattened(tensor: Any, shape: list[int], axes: list[int]) -> list[Any]:
    """In the order in which Arrow stores it. Its items may be lists themselves."""
    items = [tensor]
    for size in shape:
        if any(not isinstance(each, list) or len(each) != size for each in items):
            raise ValueError(f"a tensor does not have the shape {shape}")
        items = list(chain.from_iterable(items))
    return list(np.fromiter(items, object).reshape(shape).transpose(np.argsort(axes)).ravel())


def has_permutation(kind: pa.DataType) -> bool:
    if isinstance(kind, pa.FixedShapeTensorType):
        return bool(kind.permutation)
    return any(has_permutation(kind.field(at).type) for at in range(kind.num_fields))


def _leaf(kind: pa.DataType) -> tuple[_Convert | None, _Convert | None]:
    """How a value is written, and how it is read."""
    if types.is_binary(kind) or types.is_fixed_size_binary(kind):
        return lambda data: base64.b64encode(data).decode(), base64.b64decode
    if types.is_decimal(kind):
        return str, lambda text: as_decimal(text, kind)
    if types.is_interval(kind):
        return list, tuple
    if types.is_duration(kind):
        seconds = pa.decimal128(19, digits := _DIGITS[kind.unit])
        return (
            lambda count: f"{'-' * (count < 0)}PT{Decimal(abs(count)).scaleb(-digits).normalize():f}S",
            lambda text: int(as_decimal(text.replace("PT", "").removesuffix("S"), seconds).scaleb(digits)),
        )
    return _instants(kind) if types.is_temporal(kind) else (None, None)


def _instants(kind: pa.DataType) -> tuple[_Convert, _Convert]:
    unit: Any = "D" if types.is_date32(kind) else getattr(kind, "unit", "ms")
    before = "1970-01-01T" if types.is_time(kind) else ""
    after = "Z" if getattr(kind, "tz", None) else ""

    def write(count: int) -> str:
        whole, _, fraction = str(np.datetime64(count, unit)).removeprefix(before).partition(".")
        if types.is_date(kind):
            return whole.partition("T")[0]
        return whole + (f".{fraction}" if fraction.strip("0") else "") + after

    return write, lambda text: int(np.datetime64(before + text.removesuffix("Z"), unit).astype(np.int64))


# ------------------------------------------------------------------------------------------------------------
# Rows as plain values, so that a file's can be compared with the branch's.

Cells = dict[str, Any]
_NAME_BYTES = 16


def cells_of(table: pa.Table | pa.RecordBatch) -> list[Cells]:
    """Each row's values as JSON has them, with a digest in the place of its payload."""
    columns = []
    for name, column in zip(table.column_names, table.columns, strict=True):
        parts = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        if name == "payload" and column.type == pa.binary():
            columns.append([digest(cell.as_buffer()) for part in parts for cell in part])
        else:
            columns.append([value for part in parts for value in to_json(values.canonical(part))])
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def digest(data: bytes | pa.Buffer | None) -> bytes | None:
    """Its value name."""
    return None if data is None else key_of(memoryview(data).cast("B"))[:_NAME_BYTES]
