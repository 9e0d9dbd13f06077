"""hedgerow: a versioned store for training samples. Start with `connect`.

Each folder imports only from those below it, which `.importlinter` checks.

    cli                         the `hedgerow` command
    cluster                     a node's processes, and how they reach each other
    corpus, torch, ray, bench   files in and out, PyTorch and Ray datasets, and the benchmark
    client                      `Store`, `Branch` and `Snapshot`
    folder                      a store in a folder, which runs inside the caller's process
    service                     the requests that a store serves, and their handlers
    backup, collect, enrich     backups, the garbage collector, and the rules of enrichment
    engine                      writes, merges and reads: the same in a folder and in a cluster
    index                       which segments hold an id
    filters, ordering           conditions on rows, and orders for training
    format                      the stored bytes
    storage, values             the interfaces `Refs` and `Objects`; Arrow values
    api, errors, util           what all of these share
"""

from importlib import import_module
from typing import TYPE_CHECKING

from hedgerow.errors import (
    AlreadyExists,
    Conflict,
    EnrichmentFailed,
    HedgerowError,
    InvalidInput,
    LeftBehind,
    NotFound,
    NotMerged,
    OpIdReused,
    SourceChanged,
    Unauthorized,
    Unavailable,
    WrongStore,
)

# Python refuses to import its thread pools once the main thread has ended, which may be before the first use.
from hedgerow.util import forks, threads  # noqa: F401

if TYPE_CHECKING:
    from hedgerow.api.differences import Change, Origin
    from hedgerow.api.outcomes import Checked, Collected, Commit, Copied, Finding, RefInfo
    from hedgerow.api.report import EnrichmentReport
    from hedgerow.client.reading.changes import Review
    from hedgerow.client.snapshot import Snapshot
    from hedgerow.client.store import Branch, Store, accept_refs, connect, restore
    from hedgerow.enrich.protocol import RunInfo
else:
    _MODULES = {
        "Snapshot": "client.snapshot",
        **dict.fromkeys(("Branch", "Store", "accept_refs", "connect", "restore"), "client.store"),
        **dict.fromkeys(("Checked", "Collected", "Commit", "Copied", "Finding", "RefInfo"), "api.outcomes"),
        "EnrichmentReport": "api.report",
        **dict.fromkeys(("Change", "Origin"), "api.differences"),
        "Review": "client.reading.changes",
        "RunInfo": "client.pickles",
        "_unpickled": "client.session",
    }

    def __getattr__(name: str) -> object:
        """These names need NumPy and Arrow, so they are loaded on first use."""
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        # The package first, or two threads could each hold a module that the other's import needs.
        import_module(f"{__name__}.{_MODULES[name].partition('.')[0]}")
        return globals().setdefault(name, getattr(import_module(f"{__name__}.{_MODULES[name]}"), name))

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})


__all__ = [
    "AlreadyExists",
    "Branch",
    "Change",
    "Checked",
    "Collected",
    "Commit",
    "Conflict",
    "Copied",
    "EnrichmentFailed",
    "EnrichmentReport",
    "Finding",
    "HedgerowError",
    "InvalidInput",
    "LeftBehind",
    "NotFound",
    "NotMerged",
    "OpIdReused",
    "Origin",
    "RefInfo",
    "Review",
    "RunInfo",
    "Snapshot",
    "SourceChanged",
    "Store",
    "Unauthorized",
    "Unavailable",
    "WrongStore",
    "accept_refs",
    "connect",
    "restore",
]
