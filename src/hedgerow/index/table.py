"""A table: the claims of the newest segments, hashed in memory until there are enough for a run."""

import mmap
import weakref
from collections import deque

from hedgerow.index import _native
from hedgerow.storage.objects import Bytes

FULL_CLAIMS = 1 << 20
FULL_SEGMENTS = 1024
"""A table is full at either size, which bounds what a restart must read again."""

_spare: deque[mmap.mmap] = deque(maxlen=1)
"""The memory of a table that is gone. Faulting in fresh memory would cost more than filling it."""


class Table:
    """It holds every claim, in the shard's slots, of the segments from `first` to `last`."""

    def __init__(self, first: int) -> None:
        self.first, self.last, self.size = first, first - 1, 0
        try:
            self._memory = _spare.pop()
        except IndexError:
            self._memory = mmap.mmap(-1, _native.TABLE_BYTES, mmap.MAP_PRIVATE)
        _native.clear(self._memory)
        weakref.finalize(self, _spare.append, self._memory).atexit = False

    @property
    def is_full(self) -> bool:
        return self.size >= FULL_CLAIMS or self.last + 1 - self.first >= FULL_SEGMENTS

    @property
    def source(self) -> "_native.Source":
        return self._memory, -1, self.first, self.last

    def add(self, stored_claims: Bytes) -> None:
        """Take in the next segment. Other threads may be probing."""
        self.size += _native.add(self._memory, self.last + 1 - self.first, stored_claims)
        self.last += 1
