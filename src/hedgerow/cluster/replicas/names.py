"""Arrays of object names in binary."""

from collections.abc import Iterable
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Names: TypeAlias = NDArray[np.bytes_]

RECORD = np.dtype("S24")


def pack(names: Iterable[str]) -> Names:
    return np.frombuffer(bytes.fromhex("".join(names)), RECORD)


def unpack(names: Names) -> list[str]:
    return names.tobytes().hex(" ", RECORD.itemsize).split()


def distinct(names: Names) -> Names:
    """Sorted, and each once. Names mostly come in sorted runs, which `np.unique` does not profit from."""
    names = np.sort(names, kind="stable")
    return np.concatenate([names[:1], names[1:][names[1:] != names[:-1]]])


def without(names: Names, sorted_others: Names) -> Names:
    if not len(sorted_others):
        return names
    nearest = sorted_others[np.minimum(np.searchsorted(sorted_others, names), len(sorted_others) - 1)]
    absent: NDArray[np.bool_] = nearest != names
    return names[absent]


def by_epoch(names: Names) -> list[tuple[int, Names]]:
    """Sorted, and each once."""
    names = distinct(names)
    epochs, starts = np.unique(names.view(">u4")[:: RECORD.itemsize // 4], return_index=True)
    return list(zip(epochs.tolist(), np.split(names, starts)[1:], strict=True))


def slots_of(names: Names) -> NDArray[np.uint16]:
    """`slot_of`, for many names."""
    slots: NDArray[np.uint16] = names.view(">u2")[2 :: RECORD.itemsize // 2] >> 4
    return slots
