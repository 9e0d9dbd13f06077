"""The keeper's list of the copies on its disk: a file of names for each epoch, made anew at every start.

A scan lists only the epochs whose folders or logs have changed. Calls block, and must come from one thread at a time.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.feed import (
    RECORD,
    FeedWriter,
    Names,
    distinct,
    epochs_of,
    pack,
    slots_of,
    unpack,
)
from hedgerow.storage import own_files
from hedgerow.storage.object_logs.listing import LOG
from hedgerow.storage.objects import EPOCH, NAME, epoch_prefix
from hedgerow.util.tasks import Cache

CACHED_BYTES = 64 << 20
_ARRAY_BYTES = 300
WEIGHED_AT_ONCE = 5_000
SETTLED_SECONDS = 2
"""A file's times are coarse: until they are this old, a second change could leave them as they were."""


class CopiesLost(Exception):
    """Copies went from the disk without being deleted."""


class Catalog:
    def __init__(self, disk: Disk, owned_slots: NDArray[np.bool_]) -> None:
        self.counts: dict[int, int] = {}
        self.misplaced_counts: dict[int, int] = {}
        self._disk = disk
        self._owned_slots = owned_slots
        self._stamps: dict[int, list[tuple[int, int]] | None] = {}
        self._bytes: dict[int, int] = {}
        self._unweighed: set[int] = set()
        self._cache = Cache[Names](CACHED_BYTES)
        self._folder = disk.catalog
        own_files.remove(self._folder, EPOCH)
        self._folder.mkdir(parents=True, exist_ok=True)
        disk.objects.path.mkdir(exist_ok=True)
        self._inode = disk.objects.path.stat().st_ino
        self._feed = FeedWriter(disk, [])

    def scan(self) -> None:
        if self._disk.objects.path.stat().st_ino != self._inode:
            raise CopiesLost(f"{self._disk.objects.path} was replaced")
        for epoch in sorted({*self._disk.objects.list_epochs(), *self.counts}):
            stamp = self._stamp(epoch)
            if stamp is None or stamp != self._stamps.get(epoch):
                self._scan_epoch(epoch)
                self._stamps[epoch] = stamp
                self._unweighed.add(epoch)
        if self._feed.length > 2 * sum(self.counts.values()) + 10_000:
            self._feed = FeedWriter(self._disk, map(self._listed, sorted(self.counts)))
        self._feed.end_scan()

    def names(self, epoch: int) -> Names:
        """An epoch's names, sorted."""
        if (names := self._cache.get(epoch)) is None:
            names = np.fromfile(self._file(epoch), RECORD) if epoch in self.counts else np.empty(0, RECORD)
            names.sort(kind="stable")
            self._remember(epoch, names)
        return names

    def weigh(self) -> int:
        """The bytes of the copies. After a start, the total takes some calls to add up."""
        room = WEIGHED_AT_ONCE
        while self._unweighed and room > 0:
            epoch, sizes = self._unweighed.pop(), []
            with suppress(FileNotFoundError), os.scandir(self._disk.objects.epoch_folder(epoch)) as files:
                for file in files:
                    with suppress(FileNotFoundError):
                        if file.name == LOG:
                            sizes.append(file.stat().st_blocks * 512)
                        elif NAME.fullmatch(file.name):
                            sizes.append(file.stat().st_size)
            self._bytes[epoch] = sum(sizes)
            room -= 1 + len(sizes)
        return sum(self._bytes.values())

    def misplaced(self, epoch: int) -> list[str]:
        return unpack(self._not_owned(self.names(epoch)))

    def drop(self, epoch: int, names: list[str]) -> None:
        """Remove copies that were handed over. Their going is then neither a loss nor a deletion."""
        if names and epoch in self.counts:
            self._forget(epoch, pack(names))
            self._stamps[epoch] = None
            self._disk.objects.remove(names)

    def lacking(self, offered: Names) -> list[str]:
        """The offered names that are neither here nor deleted. Those that are here enter the catalog."""
        lacking: list[str] = []
        if not len(offered):
            return lacking
        offered = distinct(offered)
        for group in np.split(offered, np.flatnonzero(np.diff(epochs_of(offered))) + 1):
            epoch = int(epochs_of(group)[0])
            unknown = _without(group, self.names(epoch))
            if names := unpack(unknown):
                here = self._disk.objects.holding(names)
                self._add(epoch, np.sort(pack(here)))
                if len(here) < len(names):
                    lacking += set(names) - here - self._disk.deleted(epoch)
        return lacking

    def _listed(self, epoch: int) -> Names:
        return np.sort(pack(self._disk.objects.list_names(epoch)))

    def _scan_epoch(self, epoch: int) -> None:
        listed = self._listed(epoch)
        known = self.names(epoch)
        new = _without(listed, known)
        if len(known) + len(new) > len(listed):
            # A listing can skip a file that is being replaced.
            gone = pack(
                name for name in unpack(_without(known, listed)) if not self._disk.objects.holds(name)
            )
            if lost := set(unpack(gone)) - self._disk.deleted(epoch):
                raise CopiesLost(f"{len(lost)} copies are gone from the disk, such as {min(lost)}")
            self._forget(epoch, gone)
        self._add(epoch, new)

    def _forget(self, epoch: int, gone: Names) -> None:
        kept = _without(self.names(epoch), np.sort(gone))
        self._file(epoch).write_bytes(kept.tobytes())
        self._unweighed.add(epoch)
        self._record(epoch, kept)

    def _add(self, epoch: int, new: Names) -> None:
        if len(new):
            known = self.names(epoch)
            with open(self._file(epoch), "ab") as file:
                file.write(new.tobytes())
            self._feed.append(new)
            self._record(epoch, np.insert(known, np.searchsorted(known, new), new))
            self._stamps[epoch] = None

    def _record(self, epoch: int, names: Names) -> None:
        self._remember(epoch, names)
        self.counts[epoch] = len(names)
        self.misplaced_counts[epoch] = len(self._not_owned(names))
        if not len(names):
            del self.counts[epoch], self.misplaced_counts[epoch]
            self._file(epoch).unlink()

    def _remember(self, epoch: int, names: Names) -> None:
        self._cache.put(epoch, names, min(names.nbytes + _ARRAY_BYTES, CACHED_BYTES))

    def _not_owned(self, names: Names) -> Names:
        return names[~self._owned_slots[slots_of(names)]]

    def _stamp(self, epoch: int) -> list[tuple[int, int]] | None:
        found = []
        with suppress(FileNotFoundError):
            found.append(os.stat(folder := self._disk.objects.epoch_folder(epoch)))
            found.append(os.stat(f"{folder}/{LOG}"))
        settled = found and all(abs(time.time() - each.st_ctime) > SETTLED_SECONDS for each in found)
        return [(each.st_ino, each.st_ctime_ns) for each in found] if settled else None

    def _file(self, epoch: int) -> Path:
        return self._folder / epoch_prefix(epoch)


def _without(names: Names, sorted_others: Names) -> Names:
    if not len(sorted_others):
        return names
    nearest = sorted_others[np.minimum(np.searchsorted(sorted_others, names), len(sorted_others) - 1)]
    absent: NDArray[np.bool_] = nearest != names
    return names[absent]
