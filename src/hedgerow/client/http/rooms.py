"""Memory for clips, which is used again once the reader has let go of it.

Arrow's pool gives large blocks back to the kernel within milliseconds, and clearing fresh pages was a fifth of a
reader's CPU. See `journal/reading-from-holders.md`.
"""

import weakref
from collections import deque
from contextlib import suppress

import numpy as np
import pyarrow as pa

_MOST_KEPT = 8
_KEPT_SIZES = range(1 << 20, 48 << 20)


class Rooms:
    """Any thread may use it. It has no lock, since a room may come back during any allocation."""

    def __init__(self) -> None:
        self._free: deque[pa.Buffer] = deque(maxlen=_MOST_KEPT)

    def take(self, size_bytes: int) -> memoryview:
        """It is not cleared."""
        if size_bytes not in _KEPT_SIZES:
            return memoryview(pa.allocate_buffer(size_bytes)).cast("B")
        block = self._fitting(size_bytes) or pa.allocate_buffer(size_bytes * 5 // 4)
        room = np.frombuffer(block, np.uint8, size_bytes)
        weakref.finalize(room, self._free.append, block).atexit = False
        return room.data

    def drop_unused(self) -> None:
        self._free.clear()

    def _fitting(self, size_bytes: int) -> pa.Buffer | None:
        with suppress(IndexError):  # Another thread took the last.
            for _ in range(len(self._free)):
                if size_bytes <= (block := self._free.pop()).size <= 2 * size_bytes:
                    return block
                self._free.appendleft(block)
        return None
