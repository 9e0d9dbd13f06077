"""Tables that a node's processes share in memory: the fronts' loads, and the latest read of the refs."""

import math
import os
import struct
from time import monotonic
from typing import NamedTuple

from xxhash import xxh3_64_digest

from hedgerow.util.memory_files import mapped, memory_file

# ------------------------------------------------------------------------------------------------------------
# The table in which a node's fronts show each other their loads. The supervisor holds it, and gives each a row.

_ROW_VARIABLE = "HEDGEROW_FRONT_ROW"
_ROW = struct.Struct("ddddd6p")


class Load(NamedTuple):
    at: float
    """In `time.monotonic` seconds."""
    cores: float
    """The share of a core that the process has just used, or waited for."""
    peak_cores: float
    """The most that it has used lately. A stall elsewhere makes every front look idle for a moment."""
    writes: float
    """Small writes a second, over the last several."""
    shed_at: float = -math.inf
    """When it last sent a writer on because it was overloaded."""
    inbox: bytes = b""
    """Where to hand it connections, while it takes more writers."""


def front_environments(count: int) -> list[dict[str, str]]:
    """Make a table. A front that starts with one of these variables finds its row."""
    path = f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-loads', max(count, 1) * _ROW.size)}"
    return [{_ROW_VARIABLE: f"{path} {row}"} for row in range(count)]


class Loads:
    """There is no lock: a row that is read half written misplaces a connection at worst."""

    def __init__(self, place: str | None = None) -> None:
        """A front with no supervisor is alone in its table."""
        path, row = (
            place or os.environ.get(_ROW_VARIABLE) or front_environments(1)[0][_ROW_VARIABLE]
        ).split()
        self._table, self.row = mapped(os.open(path, os.O_RDWR)), int(row)

    def show(self, load: Load) -> None:
        _ROW.pack_into(self._table, self.row * _ROW.size, *load)

    def all(self) -> list[Load]:
        return list(map(Load._make, _ROW.iter_unpack(self._table)))


# ------------------------------------------------------------------------------------------------------------
# The latest read of the refs by any of a node's processes. The supervisor holds it, in memory.
#
# Each process looks every second. Asking the leader each time was most of what an idle one did.

FRESH_SECONDS = 0.5
_LOOKS_VARIABLE = "HEDGEROW_LOOKS"
_SUM_BYTES = 8
_HEAD = struct.Struct("dQ")
"""When the look began, in `time.monotonic` seconds, and the length of what it found."""
_MOST_BYTES = 16 << 10


def look_environment() -> dict[str, str]:
    """Make the place. The processes that start with this variable share it."""
    return {_LOOKS_VARIABLE: f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-looks', _MOST_BYTES)}"}


class Looks:
    """There is no lock: one that is read half written fails its checksum, as one that is too long does."""

    def __init__(self, path: str | None = None) -> None:
        """A process with no supervisor shares with nobody."""
        self._file = os.open(
            path or os.environ.get(_LOOKS_VARIABLE) or look_environment()[_LOOKS_VARIABLE], os.O_RDWR
        )

    def share(self, began: float, found: bytes) -> None:
        look = _HEAD.pack(began, len(found)) + found
        os.pwrite(self._file, xxh3_64_digest(look) + look, 0)

    def fresh(self) -> bytes | None:
        stored = os.pread(self._file, _MOST_BYTES, 0)
        began, length = _HEAD.unpack_from(stored, _SUM_BYTES)
        look = stored[_SUM_BYTES : _SUM_BYTES + _HEAD.size + length]
        is_fresh = 0 <= monotonic() - began <= FRESH_SECONDS
        return look[_HEAD.size :] if is_fresh and xxh3_64_digest(look) == stored[:_SUM_BYTES] else None
