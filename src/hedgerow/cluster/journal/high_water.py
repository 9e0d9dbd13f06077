"""How far a member's journal has ever reached. It is kept outside `journal/`, so that an old copy of that shows.

It is synced after the journal, and before the acknowledgement. So even after a power cut it has all that the member has
acknowledged, and nothing that the journal never had. `journal/marks-for-pins.md` says why the two syncs cannot overlap.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from time import monotonic

import msgspec

from hedgerow.cluster.journal.consensus.chain import BLANK, Position
from hedgerow.cluster.journal.consensus.frames import frame, unframe
from hedgerow.cluster.journal.consensus.messages import Synced, Write
from hedgerow.storage.syncing import sync_folder

_LOOK_SECONDS = 1
"""If the file is deleted, it is made again within this time. It is not checked at every write, since each call delays a
commit."""


class HighWater:
    def __init__(self, data: str | Path, tail: Position) -> None:
        """`tail` is the journal's end. The last process may have ended before it noted that, and this one can
        acknowledge it."""
        self._path = Path(data, "high-water")
        self._descriptor = -1
        self._tail, self._noted = tail, BLANK
        self._look_at = 0.0

    def read(self, store: str) -> Position:
        with suppress(OSError, msgspec.DecodeError):
            for payload in unframe(self._path.read_bytes()).payloads:
                its, position = msgspec.msgpack.decode(payload, type=tuple[str, Position])
                if its == store != "":
                    return position
        return BLANK

    def keep(self, synced: Sequence[Write]) -> None:
        """Note how far these writes reach, before their letters are sent. A member that cannot write this file goes on
        without it."""
        for write in synced:
            if end := write.batches[-1].end if write.batches else write.snapshot and write.snapshot.position:
                self._tail = end
        letters = (letter for write in synced for _, letter in write.letters)
        if self._tail != self._noted and any(isinstance(it, Synced) for it in letters):
            with suppress(OSError):
                self._write(synced[-1].standing.store)

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1

    def _write(self, store: str) -> None:
        if self._descriptor >= 0 and monotonic() >= self._look_at:
            self._look_at = monotonic() + _LOOK_SECONDS
            if not os.fstat(self._descriptor).st_nlink:
                self.close()
        if self._descriptor < 0:
            self._noted = BLANK
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        os.pwrite(self._descriptor, frame(msgspec.msgpack.encode((store, self._tail)), 0), 0)
        if self._noted == BLANK:
            sync_folder(self._path.parent)
        self._noted = self._tail
