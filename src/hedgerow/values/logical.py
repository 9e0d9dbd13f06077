"""Logical types: one Arrow type stands for all the encodings of the same values, whatever pandas has added."""

from __future__ import annotations

import re
from collections.abc import Iterable, Sequence

import pyarrow as pa
from pyarrow import types

from hedgerow.errors import InvalidInput

# Arrow's IPC format stops at 64 levels, and a map takes two.
MAX_DEPTH = 24

_PLAIN = {
    encoding.id: plain
    for plain, encodings in (
        (pa.string(), (pa.string(), pa.large_string(), pa.string_view())),
        (pa.binary(), (pa.binary(), pa.large_binary(), pa.binary_view())),
    )
    for encoding in encodings
}
_LISTS = {kind(pa.null()).id for kind in (pa.list_, pa.large_list, pa.list_view, pa.large_list_view)}
_LEAVES = {
    t.id
    for t in (
        *(pa.null(), pa.bool_(), pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.binary(1)),
        *(pa.uint8(), pa.uint16(), pa.uint32(), pa.uint64(), pa.float16(), pa.float32(), pa.float64()),
        *(kind(1) for kind in (pa.decimal32, pa.decimal64, pa.decimal128, pa.decimal256)),
        *(pa.timestamp("s"), pa.date32(), pa.date64(), pa.time32("s"), pa.time64("us"), pa.duration("s")),
        pa.month_day_nano_interval(),
    )
}


def logical_type(t: pa.DataType) -> pa.DataType:
    """The plain type that holds `t`'s values: no encoding, metadata or non-null constraint."""
    return _logical(t, 0)


def storage_type(t: pa.DataType) -> pa.DataType:
    """A logical type without its outermost extension."""
    return t.storage_type if isinstance(t, pa.BaseExtensionType) else t


def bare_type(t: pa.DataType) -> pa.DataType:
    """A logical type without extensions at any depth."""
    t = storage_type(t)
    return _with_members(t, [bare_type(member) for member in _members(t)]) if t.num_fields else t


def sorted_type(t: pa.DataType) -> pa.DataType:
    """A logical type with the fields of its structs in the order of their names."""
    if not t.num_fields:
        return t
    t = _with_members(t, [sorted_type(member) for member in _members(t)])
    return pa.struct(sorted(t, key=lambda field: field.name)) if types.is_struct(t) else t


def field_order(t: pa.StructType, other: pa.StructType) -> Sequence[int]:
    """Where each field of `t` is in a struct with the same names. Those that share a name match in turn."""
    if t.names == other.names:
        return range(t.num_fields)
    ours, theirs = (sorted(range(each.num_fields), key=each.names.__getitem__) for each in (t, other))
    return [there for _, there in sorted(zip(ours, theirs, strict=True))]


def _logical(t: pa.DataType, depth: int) -> pa.DataType:
    if depth > MAX_DEPTH:
        raise InvalidInput(f"a type is nested more than {MAX_DEPTH} levels deep")
    if t.id in _PLAIN:
        return _PLAIN[t.id]
    if t.id in _LEAVES:
        return t
    if isinstance(t, pa.BaseExtensionType):
        return _extension(t, _logical(t.storage_type, depth + 1))
    if types.is_dictionary(t) or types.is_run_end_encoded(t):
        return _logical(t.value_type, depth + 1)
    if t.id in _LISTS or types.is_fixed_size_list(t) or types.is_struct(t) or types.is_map(t):
        return _with_members(t, [_logical(member, depth + 1) for member in _members(t)])
    raise InvalidInput(f"the type {t} is not supported")


def _extension(t: pa.BaseExtensionType, storage: pa.DataType) -> pa.DataType:
    """Keep the extensions that Arrow itself defines. Any other exists only in a process that registered it."""
    if isinstance(t, pa.FixedShapeTensorType):
        permutation = t.permutation if t.permutation != list(range(len(t.shape))) else None
        return pa.fixed_shape_tensor(storage.value_type, t.shape, t.dim_names or None, permutation)
    if isinstance(t, pa.JsonType):
        return pa.json_()
    is_arrows = t.extension_name.startswith("arrow.") and not isinstance(t, pa.ExtensionType)
    return t if is_arrows and t.storage_type == storage == bare_type(storage) else storage


def unify(a: pa.DataType, b: pa.DataType) -> pa.DataType | None:
    """The logical type that holds both, or None if they clash.

    At any depth, a null type takes the other, and a storage type takes its extension. Structs keep `a`'s order.
    """
    if types.is_null(b) or a == b:
        return a
    if types.is_null(a):
        return b
    for extension, plain in (a, b), (b, a):
        if isinstance(extension, pa.BaseExtensionType) and not isinstance(plain, pa.BaseExtensionType):
            return extension if unify(extension.storage_type, plain) == extension.storage_type else None
    if a.id != b.id or a.num_fields == 0:
        return None
    if types.is_struct(a):
        if sorted(a.names) != sorted(b.names):
            return None
        b = pa.struct([b.field(at) for at in field_order(a, b)])
    if types.is_fixed_size_list(a) and a.list_size != b.list_size:
        return None
    members = [unify(x, y) for x, y in zip(_members(a), _members(b), strict=True)]
    return None if any(member is None for member in members) else _with_members(a, members)


def reads_otherwise(old: pa.DataType, new: pa.DataType) -> bool:
    """Whether values of one type take on an extension in a wider one, as the integer 2 becomes `True`."""
    if old == new or types.is_null(old):
        return False
    if isinstance(new, pa.BaseExtensionType):
        return True
    places = field_order(old, new) if types.is_struct(old) else range(old.num_fields)
    return any(reads_otherwise(old.field(at).type, new.field(there).type) for at, there in enumerate(places))


def _members(t: pa.DataType) -> list[pa.DataType]:
    if types.is_map(t):
        return [t.key_type, t.item_type]
    return [t.field(i).type for i in range(t.num_fields)]


def _with_members(t: pa.DataType, members: list[pa.DataType]) -> pa.DataType:
    if types.is_struct(t):
        return pa.struct(list(zip(t.names, members, strict=True)))
    if types.is_map(t):
        if types.is_null(members[0]):
            raise InvalidInput("the keys of a map cannot have the null type")
        return pa.map_(*members)
    return pa.list_(members[0], t.list_size if types.is_fixed_size_list(t) else -1)


# ------------------------------------------------------------------------------------------------------------
# What pandas adds to a table, and is no part of its data.

_UNNAMED_INDEX = re.compile(r"__index_level_\d+__")


def index_columns(names: Iterable[str], metadata: dict[bytes, bytes] | None) -> list[str]:
    """Those that Arrow made of a DataFrame's index. One with a name of its own, such as `id`, is data."""
    return list(filter(_UNNAMED_INDEX.fullmatch, names)) if metadata and b"pandas" in metadata else []


def without_index(table: pa.Table) -> pa.Table:
    if not (index := index_columns(names := table.column_names, table.schema.metadata)):
        return table
    return table.select([at for at, name in enumerate(names) if name not in index])
