"""Throttling repair and moves while the index is computed again on a machine that is short of processors.

All writes wait for the index. The work is the same in either order, so repair ends little later.
But a refill does not give way while the cluster can take no further failure. It pauses only for the few seconds in
which a share of the index that has no holder left gets one copy back, since both read from the same few machines.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.settings.config import Node

MAKE_WAY = Method[None, None]("blobs", "make_way")

_FRESH_SECONDS = 5
_WAY_SECONDS = 1.5
_LONGEST_REST_SECONDS = 20
"""One step of repair waits at most this long, since the index may need an object that only repair can make."""
_STARVED_RATIO = 1


@contextmanager
def hurrying(node: Node) -> Iterator[None]:
    """Wrap a step of the index's work. If it waited for a processor longer than it ran, repair on this machine gives
    way."""
    before = _times()
    yield
    ran, waited = (now - then for now, then in zip(_times(), before, strict=True))
    if waited > _STARVED_RATIO * ran or _is_hurried(node):
        with suppress(OSError):
            _note(node).touch()


def make_way(node: Node) -> None:
    """Have even a refill pause. The caller repeats this for as long as it needs the links."""
    with suppress(OSError):
        _note(node, "make-way").touch()


async def give_way(node: Node, is_urgent: Callable[[], bool] = bool) -> None:
    """Call this before each step of repair. It waits while the index needs the machine."""
    for _ in range(_LONGEST_REST_SECONDS):
        if (not _is_hurried(node) or is_urgent()) and not _is_fresh(_note(node, "make-way"), _WAY_SECONDS):
            return
        await asyncio.sleep(1)


def _is_hurried(node: Node) -> bool:
    return _is_fresh(_note(node), _FRESH_SECONDS)


def _is_fresh(note: Path, seconds: float) -> bool:
    with suppress(OSError):
        return abs(time.time() - note.stat().st_mtime) < seconds
    return False


def _note(node: Node, name: str = "haste") -> Path:
    return Path(node.data, "repair", name)


def _times() -> list[int]:
    """How long this thread has run, and how long it has waited for a processor."""
    with suppress(OSError):
        return list(map(int, Path("/proc/thread-self/schedstat").read_text().split()[:2]))
    return [0, 0]
