"""A run: the claims of a range of segments, packed for probing in a mapped file. `native/run.h` gives its layout."""

import mmap
import os
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from hedgerow.format.claims import Claims
from hedgerow.index import _native
from hedgerow.index.table import Table

SUFFIX = ".run2"
"""Each layout has its own."""
OLD_SUFFIX = ".run"

T = TypeVar("T")


class Run:
    """It holds every claim, in the shard's slots, of the segments from `first` to `last`."""

    def __init__(self, path: Path, found_at: Path | None = None) -> None:
        self.path = path
        self.first, self.last = span_of(path)
        file = os.open(found_at or path, os.O_RDONLY)
        weakref.finalize(self, os.close, file).atexit = False
        length = os.fstat(file).st_size
        self.size = min(int.from_bytes(os.pread(file, 8, 8), "little"), length // 8) + 1
        """About how many claims it holds."""
        self.source: _native.Source = _map(file), file, self.first, self.last


class Damaged(Exception):
    def __init__(self, run: Run) -> None:
        super().__init__(f"the index run of segments {run.first} to {run.last} is damaged")
        self.run = run


def span_of(path: Path) -> tuple[int, int]:
    first, last = path.stem.split("-")
    return int(first), int(last)


def write(chain: Sequence[Run | Table], scratch: Path, *, durable: bool, dropped: bytes = b"") -> Run:
    """Join a chain into one run, through the file `scratch` into a file beside it.

    `dropped` has a byte for each segment, which is set if its claims are to be left out.
    """
    scratch.unlink(missing_ok=True)  # ext4 writes a file out at once if it was truncated.
    try:
        with scratch.open("xb", buffering=0) as file:
            _call(_native.write, chain, dropped if any(dropped) else b"", file.fileno(), durable)
            if durable:
                os.fsync(file.fileno())
        # Once it has its name, another process may merge it away.
        run = Run(scratch.with_name(f"{chain[0].first}-{chain[-1].last}{SUFFIX}"), scratch)
        scratch.rename(run.path)
        return run
    finally:
        scratch.unlink(missing_ok=True)


def probe(chain: Sequence[Run | Table], claims: Claims) -> bytes:
    """The encoded `Matches` of these claims."""
    keys, details = np.ascontiguousarray(claims.keys), np.ascontiguousarray(claims.details)
    return _call(_native.probe, chain, keys, details, claims.exact)


def _call(function: Callable[..., T], chain: Sequence[Run | Table], *args: Any) -> T:
    """Neighbours in a chain may overlap. Each is used only beyond the end of the one before."""
    try:
        return function([each.source for each in chain], *args)
    except _native.Damaged as error:
        damaged = chain[int(str(error))]
        assert isinstance(damaged, Run)
        raise Damaged(damaged) from None


def _map(file: int) -> mmap.mmap | bytes:
    try:
        data = mmap.mmap(file, 0, prot=mmap.PROT_READ)
    except ValueError:  # The file is empty.
        return b""
    data.madvise(mmap.MADV_RANDOM)  # Reading ahead would evict the pages that other probes need.
    return data
