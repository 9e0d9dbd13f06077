"""The latest look at the refs that any of a node's processes has taken. The supervisor holds it, in memory.

Each process looks every second. Asking the leader each time was most of what an idle one did.
"""

import os
import struct
from time import monotonic

from xxhash import xxh3_64_digest

from hedgerow.util.memory_files import memory_file

FRESH_SECONDS = 0.5
_VARIABLE = "HEDGEROW_LOOKS"
_SUM_BYTES = 8
_HEAD = struct.Struct("dQ")
"""When the look began, in `time.monotonic` seconds, and the length of what it found."""
_MOST_BYTES = 16 << 10


def look_environment() -> dict[str, str]:
    """Make the place. The processes that start with this variable share it."""
    return {_VARIABLE: f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-looks', _MOST_BYTES)}"}


class Looks:
    """There is no lock: one that is read half written fails its checksum, as one that is too long does."""

    def __init__(self, path: str | None = None) -> None:
        """A process with no supervisor shares with nobody."""
        self._file = os.open(path or os.environ.get(_VARIABLE) or look_environment()[_VARIABLE], os.O_RDWR)

    def share(self, began: float, found: bytes) -> None:
        look = _HEAD.pack(began, len(found)) + found
        os.pwrite(self._file, xxh3_64_digest(look) + look, 0)

    def fresh(self) -> bytes | None:
        stored = os.pread(self._file, _MOST_BYTES, 0)
        began, length = _HEAD.unpack_from(stored, _SUM_BYTES)
        look = stored[_SUM_BYTES : _SUM_BYTES + _HEAD.size + length]
        is_fresh = 0 <= monotonic() - began <= FRESH_SECONDS
        return look[_HEAD.size :] if is_fresh and xxh3_64_digest(look) == stored[:_SUM_BYTES] else None
