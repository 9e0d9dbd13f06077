"""Equality and hashes of tables and of single values."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa
from blake3 import blake3
from numpy.typing import NDArray
from pyarrow import types

from hedgerow.values.layout import Ints, Mask, Parts, build, plain_buffers, select, split, stride
from hedgerow.values.light import LIGHT_TYPES, Flat, length_range
from hedgerow.values.logical import bare_type, field_order, logical_type, sorted_type, unify

# ------------------------------------------------------------------------------------------------------------
# Hashes of tables and of single values. docs/reference/digest.md specifies both, and neither may ever change.

NAME_BYTES = 16

_TABLE_PREFIX = b"hedgerow table 1\n"
_NULL, _PRESENT = b"\0", b"\1"
_NUMBERS = [f"{kind}{bits}" for kind in ("int", "uint", "float") for bits in (16, 32, 64)] + ["int8", "uint8"]
_SIMPLE_SPELLINGS = {
    pa.null().id: "null",
    pa.bool_().id: "bool",
    pa.string().id: "string",
    pa.binary().id: "binary",
    pa.date32().id: "date32",
    pa.date64().id: "date64",
    pa.month_day_nano_interval().id: "interval",
    **{pa.type_for_alias(name).id: name for name in _NUMBERS},
}
_SIMPLE_TYPES = {t.id: t for t in LIGHT_TYPES.values()}


class Hasher:
    """Hashes a table's names, logical types and values, however its rows are split between `update` calls."""

    def __init__(self, schema: pa.Schema) -> None:
        self._names: list[str] = schema.names
        self._types = [logical_type(t) for t in schema.types]
        self._rows = 0
        # Each stream has a hash to itself: one for them all would show where the batches end.
        self._hashes = [[blake3() for _ in _streams(split(pa.nulls(0), t))] for t in self._types]

    def update(self, data: pa.RecordBatch | pa.Table) -> None:
        """Appends rows. The columns are those of the schema, in any encoding and order of fields."""
        if data.schema.names != self._names:
            raise ValueError(f"expected the columns {self._names}, not {data.schema.names}")
        self._rows += data.num_rows
        for column, t, hashes in zip(data.columns, self._types, self._hashes, strict=True):
            for chunk in column.chunks if isinstance(column, pa.ChunkedArray) else [column]:
                for state, stream in zip(hashes, _streams(split(chunk, t)), strict=True):
                    state.update(stream.data)

    def hexdigest(self) -> str:
        """The hash of the rows so far, as 64 hexadecimal digits."""
        columns = zip(self._names, self._types, self._hashes, strict=True)
        return _finish(
            self._rows, [(name, t, [each.digest() for each in hashes]) for name, t, hashes in columns]
        )


def table_hash(columns: Mapping[str, pa.Array | Flat], types: Sequence[pa.DataType]) -> str:
    """What a `Hasher` gives for these columns, as these logical types."""
    hashed = [(name, t, _digests(array, t)) for (name, array), t in zip(columns.items(), types, strict=True)]
    return _finish(len(next(iter(columns.values()))), hashed)


def _digests(array: pa.Array | Flat, t: pa.DataType) -> list[bytes]:
    buffers: list[pa.Buffer | bytes] | None
    if isinstance(array, Flat):
        buffers = [array.offsets, array.data] if array.offsets else [array.data]
    elif not (buffers := array.type == t and plain_buffers(array)):
        return [blake3(stream.data).digest() for stream in _streams(split(array, t))]
    found = [_repeated(_PRESENT, count := len(array))]
    if len(buffers) == 2:
        shortest, longest = length_range(array)
        if shortest == longest:
            found.append(_repeated(longest.to_bytes(8, "little"), count))
        else:
            found.append(blake3(_lengths(np.frombuffer(buffers[0], np.int32)).data).digest())
    return [*found, blake3(memoryview(buffers[-1]).cast("B")).digest()]


@lru_cache(256)
def _repeated(item: bytes, count: int) -> bytes:
    """Such streams are a third of the bytes of a table of ids and numbers, and its columns and batches share them."""
    return blake3(item * count).digest()


def _finish(rows: int, columns: list[tuple[str, pa.DataType, list[bytes]]]) -> str:
    parts = [
        (_simple_field(name, t.id) or _field(name, t).encode()) + b"".join(digests)
        for name, t, digests in columns
    ]
    return blake3(b"".join([_TABLE_PREFIX, rows.to_bytes(8, "little"), *parts])).hexdigest()


def _streams(parts: Parts) -> Iterator[NDArray[np.uint8]]:
    yield parts.present().view(np.uint8)
    if parts.offsets is not None:
        yield _lengths(parts.offsets)
    if parts.data is not None:
        yield parts.data
    for child in parts.children:
        yield from _streams(child)


def _lengths(offsets: Ints) -> NDArray[np.uint8]:
    return (offsets[1:] - offsets[:-1]).astype("<u8").view(np.uint8)


def _counted(text: str) -> str:
    return f"{len(text.encode())}:{text}"


def _field(name: str, t: pa.DataType) -> str:
    return f"{_counted(name)}={_spelling(t)};"


@lru_cache(256)
def _simple_field(name: str, type_id: int) -> bytes | None:
    return _field(name, _SIMPLE_TYPES[type_id]).encode() if type_id in _SIMPLE_TYPES else None


def _spelling(t: pa.DataType) -> str:
    if simple := _SIMPLE_SPELLINGS.get(t.id):
        return simple
    if isinstance(t, pa.FixedShapeTensorType):
        axes = zip(
            t.shape, t.permutation or range(len(t.shape)), t.dim_names or [""] * len(t.shape), strict=True
        )
        spelled = "".join(f"{size},{place},{_counted(name)};" for size, place, name in axes)
        return f"tensor({spelled}{_spelling(t.value_type)})"
    if isinstance(t, pa.BaseExtensionType):
        return f"extension({_counted(t.extension_name)},{_spelling(t.storage_type)})"
    if types.is_decimal(t):
        return f"decimal{t.bit_width}({t.precision},{t.scale})"
    if types.is_time(t):
        return f"time({t.unit})"
    if types.is_duration(t):
        return f"duration({t.unit})"
    if types.is_timestamp(t):
        return f"timestamp({t.unit},{_counted(t.tz or '')})"
    if types.is_fixed_size_binary(t):
        return f"bytes({t.byte_width})"
    if types.is_fixed_size_list(t):
        return f"vector({t.list_size},{_spelling(t.value_type)})"
    if types.is_map(t):
        return f"map({_spelling(t.key_type)},{_spelling(t.item_type)})"
    if types.is_list(t):
        return f"list({_spelling(t.value_type)})"
    return f"struct({''.join(_field(field.name, field.type) for field in t)})"


def content_names(array: pa.Array) -> pa.Array:
    """Each value's name, the mark of the types that it uses, and its `type_name`.

    Values are equal if one of these begins the other.
    """
    return with_marks(value_names(array), type_marks(array), type_name(array.type))


@lru_cache(256)
def type_name(t: pa.DataType) -> bytes:
    """A hash of a type, or nothing if it has a null type in it, and so may stand for others."""
    return b"" if _has_null_type(bare_type(logical_type(t))) else loose_type_name(t)[:8]


@lru_cache(256)
def loose_type_name(t: pa.DataType) -> bytes:
    """A longer hash of any type, in which a null type stands only for itself."""
    return blake3(_spelling(sorted_type(bare_type(logical_type(t)))).encode()).digest(16)


def _has_null_type(t: pa.DataType) -> bool:
    return types.is_null(t) or any(_has_null_type(t.field(at).type) for at in range(t.num_fields))


def value_names(array: pa.Array | pa.ChunkedArray) -> pa.Array:
    """A 16-byte name for each value. Values of one type share a name exactly when they are equal."""
    return _names(split(array, sorted_type(logical_type(array.type))))


def former_names(array: pa.Array, like: pa.DataType) -> pa.Array | None:
    """The names that format 1 gave, with a struct's fields in the order of another type, if those are other names."""
    stored = None if types.is_null(array.type) else unify(like, array.type)
    return None if stored is None or sorted_type(stored) == stored else _names(split(array, stored))


def type_marks(array: pa.Array, path: str = "") -> NDArray[np.uint64]:
    """A hash of as much of its type as each value has a use for. So widening a null type changes no mark."""
    marks = np.zeros(len(array), np.uint64)
    for label, is_used in _used_types(split(array, sorted_type(bare_type(logical_type(array.type)))), path):
        marks[is_used] ^= np.frombuffer(blake3(label.encode()).digest(8), "<u8")[0]
    return marks


def with_marks(names: pa.Array, marks: NDArray[np.uint64], end: bytes = b"") -> pa.Array:
    joined = np.empty((len(marks), 3 + len(end) // 8), "<u8")
    joined[:, :2] = np.frombuffer(names.buffers()[1], "<u8").reshape(-1, 2)
    joined[:, 2], joined[:, 3:] = marks, np.frombuffer(end, "<u8")
    buffers = [None, pa.py_buffer(joined)]
    return pa.Array.from_buffers(pa.binary(8 * joined.shape[1]), len(marks), buffers).cast(pa.binary())


def _used_types(parts: Parts, path: str) -> Iterator[tuple[str, Mask]]:
    """Each type within a type, and which values have something of it that is not null."""
    t = parts.type
    if types.is_struct(t):
        label = f"struct({''.join(map(_counted, t.names))})"
    elif types.is_fixed_size_list(t):
        label = f"vector({t.list_size})"
    else:
        label = "map" if types.is_map(t) else "list" if types.is_list(t) else _spelling(t)
    yield f"{path}={label}", parts.present()
    for place, child in enumerate(parts.children):
        for inner, is_used in _used_types(child, f"{path}/{place}"):
            yield inner, parts.total(is_used) > 0


def _names(parts: Parts) -> pa.Array:
    # Arrow has no hash kernel, so this is the one step that is done value by value.
    names = b"".join([blake3(value).digest(NAME_BYTES) for value in _encoded(parts).to_pylist()])
    return pa.Array.from_buffers(pa.binary(NAME_BYTES), parts.length, [None, pa.py_buffer(names)])


def _encoded(parts: Parts) -> pa.Array:
    """Each value as a self-delimiting string of bytes."""
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    n = parts.length
    if parts.data is not None and parts.offsets is None:
        flagged = np.ones((n, 1 + stride(parts.type)), np.uint8)
        flagged[:, 1:] = parts.data.reshape(n, stride(parts.type))
        whole = _cut(flagged.reshape(-1), np.arange(n + 1) * flagged.shape[1])
    else:
        pieces = [pa.repeat(_bytes(_PRESENT), n)]
        if parts.offsets is not None:
            pieces.append(_cut(_lengths(parts.offsets), np.arange(n + 1) * 8))
        if parts.data is not None:
            pieces.append(_cut(parts.data, parts.bounds()))
        for child in parts.children:
            items = _encoded(child)
            _, offsets, data = items.buffers()
            pieces.append(_cut(data, np.frombuffer(offsets, np.int64, len(items) + 1)[parts.bounds()]))
        whole = pc.binary_join_element_wise(*pieces, _bytes(b""))
    return whole if parts.valid is None else pc.if_else(parts.valid, whole, _bytes(_NULL))


def _bytes(value: bytes) -> pa.Scalar:
    return pa.scalar(value, pa.large_binary())


def _cut(data: NDArray[np.uint8] | pa.Buffer, offsets: Ints) -> pa.Array:
    buffers = [None, pa.py_buffer(offsets.astype(np.int64, copy=False)), pa.py_buffer(data)]
    return pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)


# ------------------------------------------------------------------------------------------------------------
# Equality of values: the same bits of the same logical value.


def equal(a: pa.Array | pa.ChunkedArray, b: pa.Array | pa.ChunkedArray) -> Mask:
    """Compares element by element. Null equals null, a NaN equals the same NaN, and 0.0 differs from -0.0."""
    ours, theirs = logical_type(a.type), logical_type(b.type)
    if unify(ours, theirs) is None or len(a) != len(b):
        raise ValueError(f"cannot compare {len(a)} values of {a.type} with {len(b)} of {b.type}")
    return _equal(split(a, bare_type(ours)), split(b, bare_type(theirs)))


def differ(a: pa.Array, b: pa.Array, are_attached: bool = False) -> Mask:
    """The opposite of `equal`, for any types.

    Where types clash, only a row's nulls are equal, since they stand for no value. An attached null is one.
    """
    if unify(a.type, b.type) is not None:
        return ~equal(a, b)
    if are_attached:
        return np.ones(len(a), bool)
    either: Mask = np.logical_or(*(side.is_valid().to_numpy(zero_copy_only=False) for side in (a, b)))
    return either


def _equal(a: Parts, b: Parts) -> Mask:
    if pa.null() in (a.type, b.type):  # Widening it could take far more memory than both sides have.
        return ~(a.present() | b.present())
    # What lies under a null is canonical, so two nulls pass the tests below without a special case.
    same: Mask = a.present() == b.present()
    if a.data is not None and b.data is not None:
        if a.offsets is not None:
            import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

            return same & np.asarray(pc.equal(build(a), build(b)).fill_null(True), np.bool_)
        word = f"u{math.gcd(stride(a.type), 8)}"
        shape = a.length, stride(a.type) // np.dtype(word).itemsize
        same &= (a.data.view(word) == b.data.view(word)).reshape(shape).all(1)
        return same
    if a.offsets is not None and b.offsets is not None:
        same &= np.diff(a.offsets) == np.diff(b.offsets)
    a, b, candidates = select(a, same), select(b, same), np.flatnonzero(same)
    order = field_order(a.type, b.type) if pa.types.is_struct(a.type) else [0]
    for x, y in zip(a.children, (b.children[at] for at in order), strict=True):
        same[candidates[a.total(~_equal(x, y)) > 0]] = False
    return same
