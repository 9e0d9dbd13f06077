"""Making `fork` safe while another thread imports a module. The child would otherwise wait for that import for ever.

Python gives each module a lock, and leaves it taken in a child that lacks the thread. This package, Arrow and NumPy
all import on first use. So a fork waits for such imports, and the child forgets any that is unfinished even so.
"""

import os
import sys
import threading
import time
from importlib import _bootstrap
from types import FrameType
from typing import Any
from weakref import WeakSet

_MOST_SECONDS = 5.0
"""The import may be waiting for the thread that forks."""
_stuck: WeakSet[Any] = WeakSet()


def _others_locks() -> dict[str, Any]:
    locks = {name: held() for name, held in _bootstrap._module_locks.copy().items()}  # type: ignore[attr-defined]
    return {name: lock for name, lock in locks.items() if lock and lock.owner != threading.get_ident()}


def _imports_for_us(frame: FrameType | None) -> bool:
    is_importing = False
    while frame:
        module = str(frame.f_globals.get("__name__"))
        is_importing |= frame.f_globals is vars(_bootstrap) or frame.f_code.co_name == "<module>"
        if is_importing and module.partition(".")[0] == "hedgerow":
            return True
        frame = frame.f_back
    return False


def _awaited() -> list[Any]:
    locks = (lock for lock in _others_locks().values() if lock not in _stuck)
    return [lock for lock in locks if _imports_for_us(sys._current_frames().get(lock.owner))]


def _wait_for_imports() -> None:
    deadline = time.monotonic() + _MOST_SECONDS
    while locks := _awaited():
        if time.monotonic() > deadline:
            _stuck.update(locks)
            return
        time.sleep(0.005)


def _forget_imports() -> None:
    for name in _others_locks():
        _bootstrap._module_locks.pop(name, None)  # type: ignore[attr-defined]
        if getattr(getattr(sys.modules.get(name), "__spec__", None), "_initializing", False):
            del sys.modules[name]


os.register_at_fork(before=_wait_for_imports, after_in_child=_forget_imports)
