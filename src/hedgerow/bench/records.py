"""What the drivers measure and write down, and hand to the first machine."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from enum import IntEnum
from typing import Any, TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt

from hedgerow.util.tcp import TcpMeter

# ------------------------------------------------------------------------------------------------------------
# What the drivers write down, and hand to the first machine.

MOST_PROBLEMS = 20


class Outcome(IntEnum):
    ABANDONED = 0
    """The merge was never sent."""
    IN_DOUBT = 1
    """The merge was sent, and got no answer."""
    MERGED = 2
    REFUSED = 3


STEPS = ("late", "branch", "write", "merge_call", "delete")
"""Durations within a cycle. `late` is the time that it waited for a thread of the driver."""

CYCLE = np.dtype(
    [("job", "<i4"), ("attempt", "u1"), ("overlaps", "?"), ("outcome", "u1"), ("commit", "<u8")]
    + [(name, "<i8") for name in ("added", "unchanged", "arrow_bytes")]
    + [(name, "<f8") for name in ("due", "sent", "answered")]
    + [(name, "<f4") for name in ("merge", "cycle", *STEPS)]
)
"""`due` (to write), `sent` and `answered` (the merge) count from the run's start. `commit` hashes the id."""

Cycles: TypeAlias = npt.NDArray[Any]


class Usage(msgspec.Struct, frozen=True):
    """What one driver has used."""

    cpu_seconds: float = 0.0
    generator_seconds: float = 0.0
    sent_bytes: int = 0
    sent_packets: int = 0


class NodeUsage(msgspec.Struct, frozen=True):
    name: str
    cpu_seconds: float = 0.0
    rss_bytes: int = 0
    written_bytes: int = 0
    stored_bytes: int = 0
    cpu_by_role: dict[str, float] = {}
    sent: dict[str, int] = {}
    refs_leading: bool | None = None
    asked: float | None = None
    """When it was read. None if the node gave no usage."""


class Pinned(msgspec.Struct, frozen=True):
    """The pin made under load, as it read then."""

    name: str
    commit: str
    rows: int
    asked: float
    answered: float


class Crossing(msgspec.Struct, frozen=True):
    """An acknowledged merge of one trunk into another."""

    source: int
    into: int
    commit: str
    asked: float


class Account(msgspec.Struct):
    """One driver's account of a run. Only the first driver pins, crosses trunks and watches the nodes."""

    cycles: bytes = b""
    usage: list[Usage] = []
    """Read at the two ends of the measured window, as are `nodes`."""
    nodes: list[list[NodeUsage]] = []
    pinned: Pinned | None = None
    crossings: list[Crossing] = []
    problems: list[str] = []
    abandoned: int = 0
    """The branches that were written, and by their script never merged. They are not cycles."""
    steps: dict[str, list[tuple[float, float, int]]] = {}
    """For each kind of neighbour, when each step began and ended, and its bytes."""
    stopped: list[str] = []
    """The kind of each neighbour that a silent store or a wrong answer stopped."""

    def complain(self, problem: str) -> None:
        if len(self.problems) < MOST_PROBLEMS:
            self.problems.append(problem)


def cycles_of(accounts: list[Account]) -> Cycles:
    return np.frombuffer(b"".join(account.cycles for account in accounts), CYCLE)


# ------------------------------------------------------------------------------------------------------------
# A driver's own costs, taken from the operating system and not from the client's word.


class Meter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._generator_seconds = 0.0
        self._tcp = TcpMeter()

    @contextlib.contextmanager
    def generating(self) -> Iterator[None]:
        """Counts the CPU time of the block as the generator's."""
        before = time.thread_time()
        yield
        with self._lock:
            self._generator_seconds += time.thread_time() - before

    def read(self) -> Usage:
        """Totals so far. Read often: a closed connection counts only up to its last reading."""
        sent = self._tcp.read([os.getpid()])
        return Usage(time.process_time(), self._generator_seconds, sent.bytes, sent.packets)
