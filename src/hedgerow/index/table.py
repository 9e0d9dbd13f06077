"""A table: the claims of the newest segments, hashed in memory until there are enough for a run."""

import weakref
from collections import deque

from hedgerow.index import _native
from hedgerow.index.slots import ALL, Slots
from hedgerow.index.twins import Roster
from hedgerow.storage.objects import Bytes

FULL_CLAIMS = 1 << 20
FULL_SEGMENTS = 1024
"""A table is full at either size times its scale, which bounds what a restart must read again."""

_spare: deque[tuple[int, object]] = deque(maxlen=1)
"""The memory of a table that is gone. Faulting in fresh memory would cost more than filling it."""


class Table:
    """It holds every claim, in its slots, of the segments from `first` to `last`, except those of twins."""

    def __init__(self, first: int, slots: Slots = ALL, scale: int = 1) -> None:
        self.first, self.last, self.slots, self.size = first, first - 1, slots, 0
        self.is_sealed = False
        """Whether it is being saved."""
        self._scale = scale
        self._holders: dict[bytes, int] = {}
        self._twins: list[tuple[int, int]] = []
        self._roster: Roster | None = None
        bits = (FULL_CLAIMS * scale - 1).bit_length()
        try:
            spare_bits, spare = _spare.pop()
        except IndexError:
            spare_bits, spare = 0, None
        self.native = spare if spare_bits == bits else _native.new_table(bits)
        _native.clear(self.native, slots)
        weakref.finalize(self, _spare.append, (bits, self.native)).atexit = False

    @property
    def is_full(self) -> bool:
        share = max(self.size // FULL_CLAIMS, (self.last + 1 - self.first) // FULL_SEGMENTS)
        return share >= self._scale or self.is_sealed

    @property
    def roster(self) -> Roster:
        self._roster = self._roster or Roster.of(self._holders, self._twins)
        return self._roster

    def holder(self, signature: bytes) -> int:
        return self._holders.get(signature, 0)

    def add(self, stored_claims: Bytes = b"", exact: bool = True, signature: bytes = b"") -> None:
        """Take in the next segment. Other threads may be probing."""
        self.size += _native.add(self.native, self.last + 1 - self.first, stored_claims, exact)
        self.last, self._roster = self.last + 1, None
        if signature and signature not in self._holders:
            self._holders[signature] = self.last

    def add_twin(self, holder: int) -> None:
        self.add()
        self._twins.append((holder, self.last))
