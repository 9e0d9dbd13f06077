"""What a process sends to the others, and where a request waits for them."""

import os
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from hedgerow.util.memory_files import OwnTable

_NAME = "hedgerow-traffic"
_MOST_UNSUMMED = 256


class Traffic(NamedTuple):
    """What a process has sent to other nodes since it started, without what TLS and TCP add."""

    sends: int = 0
    """Writes to a connection. One may carry many messages, or a part of a large one."""
    messages: int = 0
    calls: int = 0
    """The messages that want an answer."""
    bytes: int = 0


SENDS, MESSAGES, CALLS, BYTES = range(len(Traffic._fields))


_table = OwnTable(_NAME, 8 * len(Traffic._fields))
counts = _table.view.cast("Q")
"""The counts lie in a file, so that a supervisor can read them from a process that is too busy to answer."""
count_apart = _table.renew
"""A forked process calls this, or it would add to its parent's counts."""


def traffic_of(pid: int) -> Traffic:
    """A process's counts. They are all zero if it counts nothing, or has ended."""
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if _NAME in os.readlink(file):
                    return Traffic(*memoryview(file.read_bytes()).cast("Q"))
    return Traffic()


class Waits:
    """The calls that have ended, of the task that set this in `waits` and of the tasks that it started."""

    def __init__(self) -> None:
        self.began = monotonic()
        self._ended: dict[tuple[str, str], tuple[int, float, float, str]] = {}
        self._latest: list[tuple[str, str, str, float]] = []
        """The calls that are not summed yet. Few requests are ever logged, so that is put off."""

    def add(self, role: str, method: str, node: str, seconds: float) -> None:
        self._latest.append((role, method, node, seconds))
        if len(self._latest) > _MOST_UNSUMMED:
            self._sum()

    def _sum(self) -> None:
        for role, method, node, seconds in self._latest:
            calls, total, longest, slowest = self._ended.get((role, method), (0, 0.0, -1.0, ""))
            if seconds > longest:
                longest, slowest = seconds, node
            self._ended[role, method] = calls + 1, total + seconds, longest, slowest
        self._latest.clear()

    def __str__(self) -> str:
        """The longest waits first. Calls may overlap, so their times can add up to more than the request's."""
        self._sum()
        return ", ".join(
            f"{role} {method} {total:.3f} s in {calls} (longest {longest:.3f} s, on {node})"
            for (role, method), (calls, total, longest, node) in sorted(
                self._ended.items(), key=lambda item: -item[1][1]
            )
        )


waits: ContextVar[Waits | None] = ContextVar("waits", default=None)
