"""Arrays of *entries*. An entry is a key in binary, and then how long what is stored under it is, in two bytes."""

from collections.abc import Iterable
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from hedgerow.storage.coding.fragments import HEADER_BYTES, WHOLE
from hedgerow.storage.coding.pieces import BYTES_A_PIECE
from hedgerow.storage.objects import NAME_LENGTH

Entries: TypeAlias = NDArray[np.bytes_]
Mask: TypeAlias = NDArray[np.bool_]

ENTRY, KEY, ENCODING, NAME = (np.dtype(f"S{size}") for size in (28, 26, 25, 24))
"""An entry, and its starts: the key, the name with its k, and the name."""
END = b"\xff" * NAME.itemsize
"""It sorts after every entry."""
BATCH_BYTES = 4 << 20

_FIELDS = np.dtype(
    [("epoch", ">u4"), ("start", ">u2"), ("rest", "V18"), ("k", "u1"), ("number", "u1"), ("units", ">u2")]
)
_UNIT_BYTES = 4096
_WHOLE = bytes(WHOLE).hex()


def entries_in(data: bytes) -> Entries:
    return np.frombuffer(data, ENTRY)


def entries_of(kept: NDArray[np.void]) -> Entries:
    """From a listing of the disk. They are sorted, with each key once."""
    entries: Entries = kept["name"].astype(ENTRY)
    fields, bodies = entries.view(_FIELDS), kept["length"].astype(np.intp) - HEADER_BYTES * (kept["k"] > 1)
    fields["k"], fields["number"] = kept["k"], kept["number"]
    fields["units"] = np.clip(-(-bodies // _UNIT_BYTES), 1, 0xFFFF)
    return one_for_each(entries)


def pack(keys: Iterable[str]) -> Entries:
    """With no lengths."""
    digits = "".join(key if len(key) > NAME_LENGTH else key + _WHOLE for key in keys)
    return np.frombuffer(bytes.fromhex(digits), KEY).astype(ENTRY)


def unpack(entries: Entries) -> list[str]:
    """Their keys."""
    return (entries.astype(KEY).tobytes().hex(" ", KEY.itemsize) + " ").replace(_WHOLE + " ", " ").split()


def joined(parts: Iterable[Entries]) -> Entries:
    return np.concatenate([np.empty(0, ENTRY), *parts])


def distinct(entries: Entries) -> Entries:
    """Sorted, and each once. They mostly come in sorted runs, which `np.unique` does not profit from."""
    entries = np.sort(entries, kind="stable")
    return np.concatenate([entries[:1], entries[1:][entries[1:] != entries[:-1]]])


def one_for_each(entries: Entries, by: np.dtype[np.bytes_] = KEY) -> Entries:
    """Sorted. It is the last, which for an object is parity, and so never short."""
    found = (entries := distinct(entries)).astype(by)
    return np.concatenate([entries[:-1][found[:-1] != found[1:]], entries[-1:]])


def are_among(entries: Entries, sorted_others: Entries, by: np.dtype[np.bytes_] = KEY) -> Mask:
    if not len(sorted_others):
        return np.zeros(len(entries), np.bool_)
    starts = entries.astype(by)
    nearest = sorted_others[np.minimum(np.searchsorted(sorted_others, starts), len(sorted_others) - 1)]
    found: Mask = nearest.astype(by) == starts
    return found


def of_names(sorted_entries: Entries, names: Entries) -> Entries:
    """Those of the same objects as `names`, at a cost that goes by `names`."""
    firsts = distinct(names_of(names)).astype(ENTRY)
    lasts = firsts.copy()
    lasts.view(_FIELDS)["k"] = 0xFF
    starts = np.searchsorted(sorted_entries, firsts)
    counts = np.searchsorted(sorted_entries, lasts) - starts
    found: Entries = sorted_entries[
        np.repeat(starts - np.cumsum(counts) + counts, counts) + np.arange(counts.sum())
    ]
    return found


def without(entries: Entries, sorted_others: Entries) -> Entries:
    """Those whose keys the others lack."""
    return entries[~are_among(entries, sorted_others)]


def by_epoch(entries: Entries) -> list[tuple[int, Entries]]:
    """Sorted, and each key once."""
    entries = one_for_each(entries)
    epochs, starts = np.unique(epochs_of(entries), return_index=True)
    return list(zip(epochs.tolist(), np.split(entries, starts)[1:], strict=True))


def batches(entries: Entries, times: int = 1) -> list[Entries]:
    """Runs of about `BATCH_BYTES`, whose whole objects are at most so many `times` that."""
    starts = np.cumsum(sizes := lengths_of(entries) * np.maximum(ks_of(entries), times) // times) - sizes
    return np.split(entries, np.flatnonzero(np.diff(starts // BATCH_BYTES)) + 1) if len(entries) else []


def numbered(entries: Entries, positions: NDArray[np.uint16]) -> Entries:
    """The fragments of the same objects and ks that belong at these positions, one for each slot."""
    entries = entries.copy()
    entries.view(_FIELDS)["number"] = positions[slots_of(entries)] * (ks_of(entries) > 1)
    return entries


def start_of(epoch: int) -> bytes:
    """It sorts just before the epoch's entries."""
    return epoch.to_bytes(4) if epoch < epoch_at(END) else END


def epoch_at(start: bytes) -> int:
    return int.from_bytes(start[:4])


def names_of(entries: Entries) -> Entries:
    return entries.astype(NAME)


def epochs_of(entries: Entries) -> NDArray[np.intp]:
    return _field(entries, "epoch")


def slots_of(entries: Entries) -> NDArray[np.intp]:
    return _field(entries, "start") >> 4


def ks_of(entries: Entries) -> NDArray[np.intp]:
    return np.maximum(_field(entries, "k"), 1)


def numbers_of(entries: Entries) -> NDArray[np.intp]:
    return _field(entries, "number")


def lengths_of(entries: Entries) -> NDArray[np.intp]:
    """Roughly, in bytes."""
    return _field(entries, "units") * _UNIT_BYTES


def are_long(entries: Entries) -> Mask:
    """Whether the object would have more pieces, if its layout and the live machines allowed."""
    return np.asarray(lengths_of(entries) > BYTES_A_PIECE)


def _field(entries: Entries, name: str) -> NDArray[np.intp]:
    return np.asarray(entries.view(_FIELDS)[name], np.intp)
