"""Finds a few names in the keeper's catalog, without reading their epoch again for each question."""

import threading
from pathlib import Path
from typing import NamedTuple

import numpy as np

from hedgerow.cluster.replicas.catalog_file import Reading, reading
from hedgerow.cluster.replicas.names import Entries, joined, of_names
from hedgerow.util.tasks import Cache

CACHED_BYTES = 64 << 20
_MOST_RUNS = 16
_RUN_BYTES = 300


class _Known(NamedTuple):
    """An epoch's entries in sorted runs, up to a position in one keeper's feed."""

    feed_id: bytes
    end: int
    runs: list[Entries]


class Seen:
    """Looks up objects in the catalog. Any thread may use it."""

    def __init__(self, catalog: Path) -> None:
        self._catalog = catalog
        self._epochs = Cache[_Known](CACHED_BYTES)
        self._lock = threading.Lock()

    def entries(self, epoch: int, names: Entries) -> Entries:
        """The entries of these objects, as of the catalog's last commit. Raises `Unavailable` if there is no
        catalog."""
        # One reader at a time, since SQLite cannot restart its log while readers overlap.
        with self._lock, reading(self._catalog) as catalog:
            return joined(of_names(run, names) for run in self._runs(catalog, epoch))

    def _runs(self, catalog: Reading, epoch: int) -> list[Entries]:
        summary, runs = catalog.saved_summary(), None
        if (known := self._epochs.get(epoch)) and known.feed_id == summary.feed_id:
            new = catalog.entries(epoch, after=known.end)
            runs = [*known.runs, np.sort(new, kind="stable")] if len(new) else known.runs
        # An old batch can only shrink, so the count shows whether any has changed.
        if runs is None or sum(map(len, runs)) != catalog.epoch(epoch).objects:
            runs = [np.sort(catalog.entries(epoch), kind="stable")]
        elif len(runs) > _MOST_RUNS:
            runs = [np.sort(joined(runs), kind="stable")]
        size_bytes = min(sum(run.nbytes + _RUN_BYTES for run in runs), CACHED_BYTES)
        self._epochs.put(epoch, _Known(summary.feed_id, summary.end, runs), size_bytes)
        return runs
