"""The table in which a node's fronts show each other their loads. The supervisor holds it, and gives each a row."""

import math
import os
import struct
from typing import NamedTuple

from hedgerow.util.memory_files import mapped, memory_file

_VARIABLE = "HEDGEROW_FRONT_ROW"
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
    return [{_VARIABLE: f"{path} {row}"} for row in range(count)]


class Loads:
    """There is no lock: a row that is read half written misplaces a connection at worst."""

    def __init__(self, place: str | None = None) -> None:
        """A front with no supervisor is alone in its table."""
        path, row = (place or os.environ.get(_VARIABLE) or front_environments(1)[0][_VARIABLE]).split()
        self._table, self.row = mapped(os.open(path, os.O_RDWR)), int(row)

    def show(self, load: Load) -> None:
        _ROW.pack_into(self._table, self.row * _ROW.size, *load)

    def all(self) -> list[Load]:
        return list(map(Load._make, _ROW.iter_unpack(self._table)))
