"""A run's state as bytes, for a folder's file or for the node that takes the run over."""

import io
import pickle
from contextlib import suppress
from typing import Any

from hedgerow.enrich.dead_links import DeadLinks
from hedgerow.enrich.lease_clock import LeaseClock
from hedgerow.enrich.protocol import Sync
from hedgerow.enrich.run import Run

STATE_VERSION = 2
"""It rises when a run's state changes shape, so that two releases leave each other's states alone."""
_STATE_CLASSES = {
    Run.__module__: ("Run", "_Worker"),
    DeadLinks.__module__: ("DeadLinks", "Misses"),
    LeaseClock.__module__: ("LeaseClock",),
    Sync.__module__: ("Job", "Scope", "Samples", "Survey", "Batch", "Verdict"),
    "collections": ("OrderedDict", "deque"),
    "datetime": ("datetime", "timedelta", "timezone"),
}
"""Only leases are kept, so a state that names a class which has since moved just starts its run afresh."""


class _StateOnly(pickle.Unpickler):
    """Whoever can write a state must not be able to run code in its readers."""

    def find_class(self, module: str, name: str) -> Any:
        if name not in _STATE_CLASSES.get(module, ()):
            raise pickle.UnpicklingError(f"{module}.{name} is not part of a run")
        return super().find_class(module, name)


def save(run: Run) -> bytes:
    return pickle.dumps(run)


def restore(state: bytes) -> Run | None:
    """None for anything but a whole state."""
    with suppress(Exception):
        if isinstance(run := _StateOnly(io.BytesIO(state)).load(), Run):
            return run
    return None
