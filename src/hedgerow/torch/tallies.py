"""What the datasets have given to a trainer's loader, since its last batch.

A worker's tally travels with each of its batches, and counts once the rank's iterator hands that batch on.
"""

import threading
from collections import deque
from typing import NamedTuple

_MOST_READS = 4096
MOST_SHOWN = 1 << 17


class Stream(NamedTuple):
    """One pass of an iterable dataset. It is the same in all workers."""

    identity: int
    rank: int
    serial: int
    """It tells apart equal datasets of one process."""
    epoch: int
    start: int
    time: int
    unit: int
    """How much `start` grows with each item."""
    batch_size: int
    workers: int


class Read(NamedTuple):
    """Rows of an indexed dataset."""

    identity: int
    rows: list[int]
    sampled: list[int] | None
    """The indexes that a loader's sampler gave, or None if the program looked the rows up."""


class Shown(NamedTuple):
    """What tells apart the rows of one item of a stream."""

    stream: Stream
    worker: int
    number: int
    column: str
    values: list[object]


class Tally:
    def __init__(self) -> None:
        self.given: dict[tuple[Stream, int], tuple[int, int]] = {}
        """How many items and rows each worker has given, since the stream began."""
        self.reads: deque[Read] = deque(maxlen=_MOST_READS)
        self.shown: deque[Shown] = deque(maxlen=MOST_SHOWN)
        self.is_aside = False
        """Whether another thread reads, which may be any way ahead."""
        self._thread = threading.get_ident()

    def count(self, stream: Stream, worker: int, items: int, rows: int) -> None:
        self._note_thread()
        self.given[stream, worker] = items, rows

    def read(self, read: Read) -> None:
        self._note_thread()
        self.reads.append(read)

    def _note_thread(self) -> None:
        if threading.get_ident() != self._thread:
            self.is_aside = True

    def add(self, other: "Tally") -> None:
        """The other keeps what it has, and no thread adds to it."""
        self.given |= other.given
        self.reads.extend(other.reads)
        self.shown.extend(other.shown)
        self.is_aside |= other.is_aside

    def drain(self, other: "Tally") -> "Tally":
        """Takes what the other has, though a thread be adding to it. A lock could hang a forked child."""
        for key in list(other.given):
            self.count(*key, *other.given.pop(key))
        for _ in range(len(other.reads)):
            self.read(other.reads.popleft())
        self.shown.extend(other.shown.popleft() for _ in range(len(other.shown)))
        self.is_aside |= other.is_aside
        return self
