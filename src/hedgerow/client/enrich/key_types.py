"""One type for each key, though the store cuts the batches and each is typed by its own values."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import pyarrow as pa
from pyarrow import types

from hedgerow import values
from hedgerow.api.column_names import key_column
from hedgerow.errors import InvalidInput
from hedgerow.values.logical import MAX_DEPTH


def named_type(key: str, type: object) -> pa.DataType:
    """An Arrow type, or a name such as `float32` or `list<int16>`."""
    if isinstance(type, pa.DataType):
        return values.logical_type(type)
    if inner := re.fullmatch(r"list<(.{1,200})>", str(type)):
        return pa.list_(named_type(key, inner[1]))
    try:
        return values.logical_type(pa.type_for_alias(str(type)))
    except ValueError:
        raise InvalidInput(f"the type of {key!r} must be an Arrow type, not {type!r:.80}") from None


def with_own_integers(result: Any, wanted: Mapping[str, pa.DataType]) -> Any:
    """Arrow takes Python's integers for int64, which lacks half of uint64, and which it casts to no narrow decimal."""
    for key, type in wanted.items() if isinstance(result, dict) else ():
        if re.search("uint64|decimal", str(type)) and _are_integers(cells := result.get(key)):
            with suppress(TypeError, OverflowError, pa.ArrowException):
                if (typed := pa.array(cells, type)).to_pylist() == cells:
                    result = result | {key: typed}
    return result


def _are_integers(cells: object, depth: int = 0) -> bool:
    if not isinstance(cells, list) or depth > MAX_DEPTH:
        return False
    return all(it is None or type(it) is int or _are_integers(it, depth + 1) for it in cells)


def with_types(result: pa.Table, wanted: Mapping[str, pa.DataType]) -> pa.Table:
    for key, type in wanted.items():
        try:
            column = values.converted(result[key], type)
        except InvalidInput as error:
            raise InvalidInput(f"what fn returned for {key!r} is no {type}: {error}") from None
        result = result.set_column(result.schema.get_field_index(key), key, column)
    return result


def beside(producer: str, result: pa.Table, others: Mapping[str, pa.DataType]) -> pa.Table:
    """The result as it can be stored with other values of its keys: its integers become their floats."""
    for key, theirs in others.items():
        ours = values.logical_type(result[key].type)
        if values.unify(floated := _floated(ours, theirs), theirs) is None:
            raise InvalidInput(
                f"fn returned {ours} for {key_column(producer, key)!r}, whose other values are {theirs}. Give"
                " the key one type with types= (--types), after detaching any values that have another"
            )
        if floated != ours:
            try:
                result = with_types(result, {key: floated})
            except InvalidInput as error:
                raise InvalidInput(f"{error}. Give the key a type that can, with types= (--types)") from None
    return result


def joined(producer: str, parts: list[pa.Table]) -> pa.Table:
    """The parts of a batch that was split, as one."""
    if len(parts) < 2:
        return parts[0] if parts else pa.table({})
    common = {field.name: pa.null() for field in parts[0].schema}
    for part in parts:
        for key, so_far in common.items():
            own = values.logical_type(part[key].type)
            common[key] = values.unify(_floated(so_far, own), _floated(own, so_far)) or so_far
    return pa.concat_tables(with_types(beside(producer, part, common), common) for part in parts)


def _floated(ours: pa.DataType, theirs: pa.DataType) -> pa.DataType:
    """`ours`, with the floats of `theirs` in the place of int64, which is what Python's integers become."""
    if ours == pa.int64() and types.is_floating(theirs):
        return theirs
    if types.is_list(ours) and types.is_list(theirs):
        return pa.list_(_floated(ours.value_type, theirs.value_type))
    if types.is_struct(ours) and types.is_struct(theirs):
        members = {field.name: field.type for field in theirs}
        return pa.struct([(it.name, _floated(it.type, members.get(it.name, it.type))) for it in ours])
    return ours
