"""Making one canonical array from runs of the values in pages, with one copy of each byte."""

from collections.abc import Callable
from enum import IntEnum
from functools import lru_cache
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pyarrow import types

from hedgerow.errors import InvalidInput
from hedgerow.values import _assembly
from hedgerow.values.layout import TOO_LARGE, canonical, stride
from hedgerow.values.logical import storage_type

Page: TypeAlias = tuple[int, int, Any]
"""The address of its first value, that after its last, and a light page, a batch of one column, or None for nulls."""
_I64: TypeAlias = NDArray[np.int64]
_HEAP_BYTES = 1 << 20
_HEAP = pa.system_memory_pool()


def allocate(size: int) -> pa.Buffer:
    """For a request's own buffers. Arrow's pool soon gives its pages back, so each request would fault them in."""
    return pa.allocate_buffer(size, _HEAP if size <= _HEAP_BYTES else None)


class Layout(IntEnum):
    """The buffers of one level of a type, apart from its validity."""

    NOTHING = 0
    BITS = 1
    FIXED = 2
    BYTES = 3
    LIST = 4
    GROUP = 5
    """A struct or a fixed-size list."""


def assemble(
    type: pa.DataType,
    pages: list[Page],
    runs: tuple[_I64, _I64, _I64],
    length: int,
    allocate: Callable[[int], pa.Buffer] = pa.allocate_buffer,
) -> pa.Array:
    """An array of a logical type, from ascending pages of that type.

    `runs` holds, for each run in order, its first index in the array, its first address and its length.
    Whatever lies between the runs is null.
    """
    firsts, stored, lengths = (np.ascontiguousarray(each, np.int64) for each in runs)
    try:
        level, met_nulls = _assembly.assemble(shape(type), pages, firsts, stored, lengths, length, allocate)
    except OverflowError:
        raise InvalidInput(TOO_LARGE) from None
    # Whatever lay under a page's own nulls was copied too.
    return canonical(_array(type, *level)) if met_nulls else _array(type, *level)


def as_page(array: pa.Array) -> pa.Buffer:
    return pa.record_batch([array], [""]).serialize()


def as_dictionary(text: pa.StringArray) -> pa.DictionaryArray:
    """Several times as quick as Arrow's encoding. Where thousands of values differ, each row gets its own entry."""
    codes = np.frombuffer(pa.allocate_buffer(4 * len(text)), np.int32)  # Arrow's pool reuses its pages.
    entries = text.fill_null("") if text.null_count else text
    _, offsets, data = entries.buffers()
    if len(text) and (firsts := _assembly.encode(offsets[4 * entries.offset :], data or b"", codes)):
        entries = entries.take(np.frombuffer(firsts, np.int32))
    else:
        codes = np.arange(len(text), dtype=np.int32)
    are_null = text.is_null().to_numpy(zero_copy_only=False) if text.null_count else None
    return pa.DictionaryArray.from_arrays(pa.array(codes, mask=are_null), entries, safe=False)


def _array(t: pa.DataType, length: int, buffers: list[Any], levels: list[Any]) -> pa.Array:
    if isinstance(t, pa.BaseExtensionType):
        return t.wrap_array(_array(t.storage_type, length, buffers, levels))
    children = [_array(t.field(at).type, *level) for at, level in enumerate(levels)]
    return pa.Array.from_buffers(t, length, buffers, children=children or None)


@lru_cache(4096)
def shape(t: pa.DataType) -> tuple[Layout, int, tuple[Any, ...]]:
    t = storage_type(t)
    members = tuple(shape(t.field(at).type) for at in range(t.num_fields))
    if types.is_list(t) or types.is_map(t):
        return Layout.LIST, 0, members
    if types.is_string(t) or types.is_binary(t):
        return Layout.BYTES, 0, members
    if types.is_nested(t):
        return Layout.GROUP, stride(t), members
    layout = Layout.NOTHING if types.is_null(t) else Layout.BITS if types.is_boolean(t) else Layout.FIXED
    return layout, stride(t), members
