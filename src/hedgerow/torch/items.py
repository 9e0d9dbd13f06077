"""Arrow tables as the items of a dataset: a dict for each row, or a dict of columns."""

from typing import Any

import numpy as np
import pyarrow as pa
import torch
from pyarrow import types

from hedgerow import values
from hedgerow.errors import InvalidInput


def as_rows(table: pa.Table) -> list[dict[str, Any]]:
    columns = [_as_list(column) for column in table.columns]
    names = table.column_names
    return [dict(zip(names, row, strict=True)) for row in zip(*columns, strict=True)]


def as_columns(table: pa.Table) -> dict[str, Any]:
    """A tensor for numbers, and for fixed-size lists and tensors of them. Anything else gives a list."""
    return {name: _as_column(name, table[name]) for name in table.column_names}


def _as_column(name: str, column: pa.ChunkedArray) -> Any:
    kind = values.bare_type(column.type)
    while types.is_fixed_size_list(kind):
        kind = kind.value_type
    if not _is_number(kind):
        return _as_list(column)
    tensor = _as_tensor(column.combine_chunks())
    if tensor is None:
        raise InvalidInput(
            f"{name!r} has nulls, which a tensor of {kind} cannot hold:"
            f" keep the rows where pc.field({name!r}).is_valid(), or read rows rather than batches"
        )
    return tensor


def _is_number(kind: pa.DataType) -> bool:
    return bool(types.is_integer(kind) or types.is_floating(kind) or types.is_boolean(kind))


def _as_tensor(array: pa.Array) -> torch.Tensor | None:
    """A null float is NaN. Any other null gives None."""
    kind = array.type
    if isinstance(kind, pa.BaseExtensionType):
        flat = _as_tensor(array.storage)
        return _shaped(flat, kind) if flat is not None and isinstance(kind, pa.FixedShapeTensorType) else flat
    if types.is_fixed_size_list(kind):
        items = _as_tensor(array.values.slice(array.offset * kind.list_size, len(array) * kind.list_size))
        return None if items is None else items.reshape(len(array), kind.list_size, *items.shape[1:])
    if array.null_count and not types.is_floating(kind):
        return None
    return torch.from_numpy(array.to_numpy(zero_copy_only=False).copy())


def _shaped(rows: torch.Tensor, kind: pa.FixedShapeTensorType) -> torch.Tensor:
    return rows.reshape(len(rows), *kind.shape).permute(0, *(axis + 1 for axis in _axes(kind)))


def _axes(kind: pa.FixedShapeTensorType) -> list[int]:
    """Arrow gives the shape as stored, and the permutation that makes the logical one of it."""
    return list(kind.permutation or range(len(kind.shape)))


def _as_list(column: pa.ChunkedArray) -> list[Any]:
    """Python values, but for the tensors among them, which Arrow would give as flat lists."""
    if not _has_tensor(column.type):
        return list(column.to_pylist())
    return [_as_value(scalar) for scalar in column]


def _has_tensor(kind: pa.DataType) -> bool:
    members = (kind.field(at).type for at in range(kind.num_fields))
    return isinstance(kind, pa.FixedShapeTensorType) or any(map(_has_tensor, members))


def _as_value(scalar: pa.Scalar) -> Any:
    kind = scalar.type
    if not scalar.is_valid or not _has_tensor(kind):
        return scalar.as_py()
    if types.is_struct(kind):
        return {name: _as_value(field) for name, field in scalar.items()}
    if types.is_map(kind):
        return [(_as_value(entry[0]), _as_value(entry[1])) for entry in scalar.values]
    if not isinstance(kind, pa.FixedShapeTensorType):
        return [_as_value(item) for item in scalar.values]
    items = scalar.value.values
    if _is_number(kind.value_type) and (flat := _as_tensor(items)) is not None:
        return _shaped(flat[None], kind)[0]
    return np.fromiter(items.to_pylist(), object).reshape(kind.shape).transpose(_axes(kind)).tolist()
