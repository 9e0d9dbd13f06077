"""How far a member's journal has ever reached. It is kept outside `journal/`, so that an old copy of that shows.

It is never synced, and holds up no acknowledgement. So it may say too little, but never too much.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from hedgerow.cluster.journal.consensus.chain import BLANK, Position
from hedgerow.cluster.journal.consensus.frames import frame, unframe


class HighWater:
    def __init__(self, data: str | Path) -> None:
        self._path = Path(data, "high-water")
        self._descriptor = -1

    def read(self, store: str) -> Position:
        with suppress(OSError, msgspec.DecodeError):
            for payload in unframe(self._path.read_bytes()).payloads:
                its, position = msgspec.msgpack.decode(payload, type=tuple[str, Position])
                if its == store != "":
                    return position
        return BLANK

    def keep(self, store: str, synced: Position) -> None:
        with suppress(OSError):
            if self._descriptor < 0:
                self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            os.pwrite(self._descriptor, frame(msgspec.msgpack.encode((store, synced)), 0), 0)
