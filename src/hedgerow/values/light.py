"""Writing a column as light pages, which `assemble` reads as it does serialized batches."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.values import _light
from hedgerow.values.assembly import Layout, allocate, assemble, shape

_START = np.zeros(1, np.int64)


class Paged(NamedTuple):
    """Page `i` holds the values from `starts[i]`, in the bytes from `offsets[i]`. Both lists end with an end."""

    starts: list[int]
    offsets: list[int]
    data: bytes | memoryview


def light_pages(array: pa.Array, page_bytes: int) -> Paged | None:
    """None if it has nulls, or a type that no light page can hold."""
    layout, width, _ = shape(array.type)
    if array.null_count or not (layout == Layout.BYTES or (layout == Layout.FIXED and width)):
        return None
    count, first, (_, *buffers) = len(array), array.offset, array.buffers()
    if layout == Layout.BYTES:
        offsets, data = buffers[0].slice(4 * first, 4 * count + 4), buffers[1] or b""
    else:
        offsets, data = b"", buffers[0].slice(width * first, width * count)
    packed, pages = _light.encode(offsets, data, width, count, page_bytes)
    bounds = memoryview(packed).cast("q").tolist()
    return Paged(bounds[: len(bounds) // 2], bounds[len(bounds) // 2 :], memoryview(pages)[: bounds[-1]])


def length_range(array: pa.Array) -> tuple[int, int]:
    """The bytes of the shortest and the longest of one or more strings or binaries."""
    return _light.length_range(array.buffers()[1].slice(4 * array.offset, 4 * len(array) + 4))


def read_light_page(type: pa.DataType, page: memoryview, count: int, most_bytes: int) -> pa.Array:
    """Raises `ValueError` if the page is malformed, or its values would take more than `most_bytes`."""

    def within_room(size: int) -> pa.Buffer:
        nonlocal most_bytes
        if (most_bytes := most_bytes - size) < 0:
            raise ValueError("a light page stands for too many bytes")
        return allocate(size)

    return assemble(type, [(0, count, page)], (_START, _START, np.array([count])), count, within_room)
