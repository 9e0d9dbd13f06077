"""The types in which to compare stored values. A null of a fixed-size type takes as much memory as a value."""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.segments import Segments, Types
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.segment import decode_type
from hedgerow.tasks import map_eagerly

_MOST_NULL_BYTES = 8 << 20


async def groups(
    segments: Segments, stored: Mapping[str, I64], types: Types, offered: Mapping[str, pa.DataType] = {}
) -> list[tuple[I64, Types]]:
    """Divide positions into ascending groups, each with types that take no more room than its data does.

    `stored` gives for each column the address at each position, or 0. `types` are the schema's, and serve as they
    are if that is cheap. Otherwise a group's types hold just what its segments store, and values of those `offered`.
    """
    count = len(next(iter(stored.values()), ()))
    if count * sum(map(values.padding_bytes, types.values())) <= _MOST_NULL_BYTES:
        return [(np.arange(count), types)] if count else []
    together: dict[int, list[str]] = {}
    for name, addresses in stored.items():
        together.setdefault(id(addresses), []).append(name)
    shapes = [await _shapes(segments, stored[names[0]], names) for names in together.values()]
    kinds, inverse = np.unique([labels for labels, _ in shapes], axis=1, return_inverse=True)
    found: list[tuple[I64, Types]] = []
    for number, kind in enumerate(kinds.T.tolist()):
        held = {
            name: t for label, (_, each) in zip(kind, shapes, strict=True) for name, t in each[label].items()
        }
        narrow = {name: values.unify(held[name], offered.get(name, pa.null())) for name in types}
        found.append((np.flatnonzero(inverse == number), narrow))
    return found


async def _shapes(segments: Segments, addresses: I64, names: list[str]) -> tuple[I64, list[Types]]:
    """The distinct ways in which segments store these columns, and which of them applies at each address."""
    numbers, inverse = np.unique(addresses >> POSITION_BITS, return_inverse=True)
    entries = await segments.entries(numbers[numbers > 0].tolist())
    headers = dict(zip(entries, await map_eagerly(segments.header, list(entries.values()), 16), strict=True))
    shapes: dict[tuple[bytes, ...], int] = {}
    labels = []
    for number in numbers.tolist():
        columns = headers[number].columns if number else {}
        shape = tuple(columns[name].type if name in columns else b"" for name in names)
        labels.append(shapes.setdefault(shape, len(shapes)))
    return np.array(labels)[inverse], [
        {name: decode_type(t) if t else pa.null() for name, t in zip(names, shape, strict=True)}
        for shape in shapes
    ]
