"""Whether merges go on while a fault is held, however slow the machine is. Lifting the fault would hide a stall."""

import contextlib
import time
from collections.abc import Callable

import hedgerow
from faults.client import Target

STALL_LIMIT_S = 60.0
"""A client's default timeout, after which its error fails the run too."""


def merges_go_on(target: Target, trunk: str, is_load_over: Callable[[], bool]) -> bool:
    """Waits until the trunk has moved on from its present head, or the load has had all its answers."""
    deadline, heads = time.monotonic() + STALL_LIMIT_S, set[str]()
    while len(heads) < 2 and not is_load_over():
        if (left := deadline - time.monotonic()) <= 0:
            return False
        with contextlib.suppress(hedgerow.Unavailable, hedgerow.NotFound):
            heads.add(target.connect(timeout=left).snapshot(trunk).id)
        time.sleep(0.2)
    return True
