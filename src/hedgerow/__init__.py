"""hedgerow: a versioned store for training samples. Start with `connect`."""

from importlib import import_module
from typing import TYPE_CHECKING

# Python refuses to import its thread pools once the main thread has ended, which may be before the first use.
from hedgerow import threads  # noqa: F401
from hedgerow.errors import (
    AlreadyExists,
    Conflict,
    EnrichmentFailed,
    HedgerowError,
    InvalidInput,
    NotFound,
    NotMerged,
    OpIdReused,
    Unauthorized,
    Unavailable,
    WrongStore,
)

if TYPE_CHECKING:
    from hedgerow.client.snapshot import Snapshot
    from hedgerow.client.store import Branch, Store, accept_refs, connect, restore
    from hedgerow.differences import Origin
    from hedgerow.outcomes import Commit, RefInfo
    from hedgerow.report import EnrichmentReport
else:
    _MODULES = {
        "Snapshot": "client.snapshot",
        **dict.fromkeys(("Branch", "Store", "accept_refs", "connect", "restore"), "client.store"),
        **dict.fromkeys(("Commit", "RefInfo"), "outcomes"),
        "EnrichmentReport": "report",
        "Origin": "differences",
    }

    def __getattr__(name: str) -> object:
        """These names need NumPy and Arrow, so they are loaded on first use."""
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return globals().setdefault(name, getattr(import_module(f"{__name__}.{_MODULES[name]}"), name))

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})


__all__ = [
    "AlreadyExists",
    "Branch",
    "Commit",
    "Conflict",
    "EnrichmentFailed",
    "EnrichmentReport",
    "HedgerowError",
    "InvalidInput",
    "NotFound",
    "NotMerged",
    "OpIdReused",
    "Origin",
    "RefInfo",
    "Snapshot",
    "Store",
    "Unauthorized",
    "Unavailable",
    "WrongStore",
    "accept_refs",
    "connect",
    "restore",
]
