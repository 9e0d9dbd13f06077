"""The keeper's list of what is on its disk. It outlasts the keeper, so a start costs the same at any age.

A scan looks at the epochs that writers have noted as changed, and patrols some of the others for losses. It lists only
those whose folders or logs have changed. Calls block, and must come from one thread at a time.
"""

import asyncio
import os
import re
import sqlite3
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar, TypeVarTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_hexdigest

from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.catalog_file import CatalogFile, Epoch, Summary
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor
from hedgerow.cluster.replicas.names import (
    Entries,
    Mask,
    by_epoch,
    entries_of,
    epoch_at,
    epochs_of,
    joined,
    lengths_of,
    names_of,
    pack,
    unpack,
    without,
)
from hedgerow.cluster.replicas.repair.plans import are_in_place, era_of
from hedgerow.storage import own_files
from hedgerow.storage.coding.fragments import KEY, name_of
from hedgerow.storage.object_logs.listing import LOG
from hedgerow.storage.object_logs.records import LARGEST_BYTES
from hedgerow.storage.object_logs.writes import DropBehind
from hedgerow.storage.objects import EPOCH, epoch_of
from hedgerow.storage.syncing import sync_folder
from hedgerow.util.tasks import Cache

T = TypeVar("T")
Ts = TypeVarTuple("Ts")
CACHED_BYTES = 64 << 20
_ARRAY_BYTES = 300
RELISTED_ENTRIES = 10_000
"""An epoch with fewer entries is listed again before each batch is fetched. For a larger one, that would take longer
than the fetching."""
WEIGHED_AT_ONCE = 5_000
PATROLLED_AT_ONCE = 1024
RECOUNTED_AT_ONCE = 256
MEASURED_AT_ONCE = 2_000
MEASURE_SECONDS = 2
"""A file that is cut short leaves its folder's stamp as it was. So this often, some are weighed again."""
NOTES_LEFT = 4
"""The newest epochs stay noted as changed, which spares their writers a sync."""
INTAKE_SECONDS = 5
FEEDS_KEPT = 64
SETTLED_SECONDS = 2
"""A file's times are coarse: until they are this old, a second change could leave them as they were."""
EMPTIED = "emptied"
"""This note says that the disk is new, or has lost objects. It stays until the node is whole."""
NO_EPOCH = 1 << 32
_NO_FOLDER = b""


class CopiesLost(Exception):
    """Copies went from the disk without being deleted."""


class Catalog:
    def __init__(self, disk: Disk, map: Map, id: str) -> None:
        self._disk = disk
        self._changes = disk.objects.changes
        self._layout, self._id = map.layout, id
        self._drops = Drops(disk.notes)
        self._drop_behind = DropBehind(disk.objects.log_file)
        self._intake = deque[tuple[float, int]]()
        """When new entries were listed, and their bytes."""
        self._cache = Cache[Entries](CACHED_BYTES)
        self._patrol_before = self._measure_before = NO_EPOCH
        self._measure_at = 0.0
        self._has_seen_deletions = False
        for folder in disk.notes, disk.objects.path:
            folder.mkdir(parents=True, exist_ok=True)
        disk.adopt_earlier_logs()
        self._inode = disk.objects.path.stat().st_ino
        self._file = self._resume() or self._begin()
        self.summary = summary = self._file.summary
        summary.earlier = [*summary.earlier, Cursor(summary.feed_id, summary.end)][-FEEDS_KEPT:]
        summary.feed_id, summary.scans = os.urandom(16), 0
        self._take_notes([])

    def close(self) -> None:
        self._file.close()

    def scan(self, map: Map, followed: Mapping[str, Cursor]) -> None:
        """List what has changed on the disk, turn to this map, and save how far the other nodes' feeds have been
        followed under it."""
        if self._disk.objects.path.stat().st_ino != self._inode:
            raise CopiesLost(f"{self._disk.objects.path} was replaced")
        self._disk.set_fence(map.layout.since)
        self._layout = map.layout
        if map.layout.since != self.summary.era[1]:
            self.summary.uncounted_before = NO_EPOCH
        self._drop(list(self._drops.take(map.version)))
        self._file.watch(noted := self._changes.epochs())
        if old := noted[:-NOTES_LEFT]:
            self._take_notes(old)
        self._visit_watched()
        self._drop_behind.drop()
        while self._intake and self._intake[0][0] < time.monotonic() - INTAKE_SECONDS:
            self._intake.popleft()
        self._patrol()
        self._recount()
        self._weigh()
        if time.monotonic() >= self._measure_at:
            self._measure()
        self._disk.sync_wanted()  # The feeds will not offer those again.
        self.summary.version, self.summary.era, self.summary.followed = (
            map.version,
            era_of(map),
            dict(followed),
        )
        self.summary.scans += 1
        self._save()
        self._file.check_saved()

    def entries(self, epoch: int) -> Entries:
        """An epoch's entries, sorted."""
        if (names := self._cache.get(epoch)) is None:
            if (
                len(names := np.sort(self._file.entries(epoch), kind="stable"))
                != self._file.epoch(epoch).objects
            ):
                raise sqlite3.DatabaseError(f"the catalog has lost names of epoch {epoch}")
            self._remember(epoch, names)
        return names

    def intake(self) -> float:
        """About how many bytes a second this disk was taking from writers, up to the last scan."""
        return sum(size_bytes for _, size_bytes in self._intake) / INTAKE_SECONDS

    def epoch_before(self, epoch: int) -> int:
        """The last epoch before this one, or 0 if there is none."""
        return next((it.number for it in self._file.epochs(f"number < {epoch}", 1)), 0)

    def misplacing(self) -> list[int]:
        return sorted(epoch.number for epoch in self._file.epochs("misplaced"))

    def misplaced(self, epoch: int) -> Entries:
        return (entries := self.entries(epoch))[~are_in_place(entries, self._layout, self._id)]

    def count_from(self, start: bytes) -> int:
        epoch = epoch_at(start)
        return self._file.objects_after(epoch) + int(np.sum(self.entries(epoch) >= np.bytes_(start)))

    def offer_again(self, key: str) -> None:
        """Put a restored key at the end of the feed, since a follower may have passed over it while it was lost."""
        self._forget(epoch_of(key), pack([key]))
        self._list(epoch_of(key))

    def lacking(self, offered: Entries) -> Entries:
        """The offered entries that are neither here nor deleted, in order."""
        lacking = []
        for epoch, group in by_epoch(offered):
            if len(unknown := without(group, self.entries(epoch))):
                if len(self.entries(epoch)) < RELISTED_ENTRIES:
                    self._list(epoch)
                    unknown = without(unknown, self.entries(epoch))
                elif held := self._disk.objects.holding(unpack(unknown)):
                    # The next scan lists them, before it saves a place beyond them.
                    self._file.watch([epoch])
                    unknown = without(unknown, np.sort(pack(held)))
                if len(unknown) and (deleted := self._disk.deleted(epoch)):
                    is_deleted = np.array([name_of(key) in deleted for key in unpack(unknown)])
                    self._has_seen_deletions |= bool(is_deleted.any())
                    unknown = unknown[~is_deleted]
                lacking.append(unknown)
        return joined(lacking)

    def are_recoded(self, lacking: Entries) -> Mask:
        """Whether we hold each one's object with a higher k, and in its place."""
        held = joined(self.entries(epoch) for epoch in np.unique(epochs_of(lacking)).tolist())
        held = joined([held[are_in_place(held, self._layout, self._id)], np.zeros(1, held.dtype)])
        return np.asarray(names_of(held[np.searchsorted(held[:-1], lacking)]) == names_of(lacking))

    def _resume(self) -> CatalogFile | None:
        """The last keeper's catalog, unless either it or the objects have been replaced without the other."""
        with suppress(sqlite3.Error):
            file = CatalogFile(self._disk.catalog)
            before, ours, after = (_receipt(file.summary, ahead) for ahead in (-1, 0, 1))
            if {ours} <= self._changes.receipts() <= {before, ours, after}:
                return file
            file.close()
        return None

    def _begin(self) -> CatalogFile:
        self._disk.want_vanished()
        if self._disk.wanted() or not (self._changes.receipts() or self._was_whole_before_receipts()):
            (self._disk.notes / EMPTIED).touch()
        own_files.remove(self._disk.notes / "catalog", EPOCH)  # These two are of earlier releases.
        (self._disk.notes / "feed").unlink(missing_ok=True)
        file = CatalogFile(self._disk.catalog, Summary(os.urandom(16).hex()))
        sync_folder(self._disk.notes.parent)
        file.watch(self._disk.objects.list_epochs())
        return file

    def _was_whole_before_receipts(self) -> bool:
        """Whether a release up to 0.4.0, which left no receipts, had this disk whole."""
        listed = {int(it.name, 16) for it in own_files.files(self._disk.notes / "catalog", EPOCH)}
        was_whole = (self._disk.notes / "whole").exists()
        return was_whole and bool(listed) and listed.issubset(self._disk.objects.list_epochs())

    def _take_notes(self, epochs: list[int]) -> None:
        """Leave a new receipt with the objects, save the catalog, and only then clear these epochs' notes and the old
        receipt.

        In this order, the saved catalog's receipt is with the objects at every moment.
        """
        self.summary.takings += 1
        self._changes.leave(receipt := _receipt(self.summary))
        self._file.save(durably=True)
        self._changes.take(epochs, receipt)
        self._has_seen_deletions = False

    def _save(self, *, durably: bool = False) -> None:
        """Save the catalog, with a new receipt if it has seen deletions. Nothing else would show that objects from
        before those are not its own."""
        if self._has_seen_deletions:
            self._take_notes([])
        else:
            self._file.save(durably=durably)

    def _visit_watched(self) -> None:
        for count, epoch in enumerate(reversed(self._file.epochs("is_watched")), 1):
            self._visit(epoch)
            if count % 256 == 0:  # One long transaction would make a log as large as the file.
                self._save()

    def _patrol(self) -> None:
        """Look at the next epochs, from the newest back. It goes on for as long as it finds changes."""
        while True:
            epochs = self._file.epochs(f"number < {self._patrol_before}", PATROLLED_AT_ONCE)
            changed = [self._visit(epoch) for epoch in epochs if not epoch.is_watched]
            if len(epochs) < PATROLLED_AT_ONCE:
                break
            self._patrol_before = epochs[-1].number
            if not any(changed):
                return
        self._patrol_before = NO_EPOCH
        self._file.watch(self._disk.objects.list_epochs(), if_new=True)

    def _visit(self, epoch: Epoch) -> bool:
        """List an epoch again if it may have changed, and return whether so."""
        stamp = self._stamp(epoch.number)
        if has_changed := stamp is None or stamp != epoch.stamp:
            self._list(epoch.number)
            self._file.update(epoch.number, stamp=stamp, is_watched=stamp is None, is_weighed=False)
        elif epoch.is_watched:
            self._file.update(epoch.number, is_watched=False)
        return has_changed

    def _list(self, epoch: int) -> None:
        self._disk.objects.secure(epoch, self._disk.want_torn)
        listed = entries_of(self._disk.objects.list_kept(epoch))
        known = self.entries(epoch)
        new = without(listed, known)
        if len(known) + len(new) > len(listed):
            # A listing can skip a file that is being replaced.
            gone = [name for name in unpack(without(known, listed)) if not self._disk.objects.holds(name)]
            deleted = self._disk.deleted(epoch)
            if lost := [key for key in gone if name_of(key) not in deleted]:
                raise CopiesLost(f"{len(lost)} copies are gone from the disk, such as {min(lost)}")
            self._has_seen_deletions = True
            self._forget(epoch, pack(gone))
        self._add(epoch, new)
        if len(lengths := lengths_of(new)):
            # Entries of older epochs come from repair, which must not slow itself.
            if epoch + 1 >= self.epoch_before(NO_EPOCH):
                self._intake.append((time.monotonic(), int(lengths.sum())))
            self._drop_behind.note(epoch, int(lengths[lengths <= LARGEST_BYTES].sum()))

    def _drop(self, keys: list[str]) -> None:
        """Remove copies that a mover has ordered dropped. Their going is neither a loss nor a deletion."""
        if keys:
            for epoch, entries in by_epoch(pack(keys)):
                self._forget(epoch, entries)
            self._save(durably=True)
            self._disk.objects.remove(keys)
            for key in set(keys).intersection(self._disk.wanted()):
                self._disk.stop_wanting(key)
            for epoch in sorted(set(map(epoch_of, keys))):
                if not self._file.epoch(epoch).misplaced:
                    self._disk.objects.gather(epoch)

    def _recount(self) -> None:
        epochs = self._file.epochs(f"number < {self.summary.uncounted_before}", RECOUNTED_AT_ONCE)
        for epoch in epochs:
            self._file.update(epoch.number, misplaced=len(self.misplaced(epoch.number)))
        self.summary.uncounted_before = epochs[-1].number if epochs else 0

    def _weigh(self) -> None:
        """Add up the bytes of some epochs that have changed. In a new catalog, the total takes several scans."""
        room = WEIGHED_AT_ONCE
        while room > 0 and (due := self._file.epochs("NOT is_weighed", 1)):
            room -= self._weigh_epoch(due[0].number)

    def _measure(self) -> None:
        """Weigh the next epochs that have files again, from the newest back."""
        room, epoch = MEASURED_AT_ONCE, self._measure_before
        while room > 0 and (epoch := self._file.epoch_with_files_before(epoch)):
            room -= self._weigh_epoch(epoch)
        self._measure_before, self._measure_at = epoch or NO_EPOCH, time.monotonic() + MEASURE_SECONDS

    def _weigh_epoch(self, epoch: int) -> int:
        """Add up an epoch's bytes, and note for repair any file whose size has changed. Returns how many entries were
        looked at."""
        log_bytes, sizes = 0, {}
        with suppress(FileNotFoundError), os.scandir(self._disk.objects.epoch_folder(epoch)) as files:
            for file in files:
                with suppress(FileNotFoundError):
                    if file.name == LOG:
                        log_bytes = file.stat().st_blocks * 512
                    elif KEY.fullmatch(file.name):
                        sizes[file.name] = file.stat().st_size
        for name in self._file.resized(epoch, sizes):
            self._disk.want(name)
        self._file.update(epoch, stored_bytes=log_bytes + sum(sizes.values()), is_weighed=True)
        return 1 + bool(log_bytes) + len(sizes)

    def _forget(self, epoch: int, gone: Entries) -> None:
        kept = without(self.entries(epoch), gone := np.sort(gone))
        self._file.remove(epoch, gone)
        self._record(epoch, kept)

    def _add(self, epoch: int, new: Entries) -> None:
        if len(new):
            known = self.entries(epoch)
            self._file.append(epoch, new)
            self._record(epoch, np.insert(known, np.searchsorted(known, new), new))

    def _record(self, epoch: int, names: Entries) -> None:
        self._remember(epoch, names)
        misplaced = len(self.misplaced(epoch))
        self._file.update(epoch, objects=len(names), misplaced=misplaced, stamp=None, is_watched=True)

    def _remember(self, epoch: int, names: Entries) -> None:
        self._cache.put(epoch, names, min(names.nbytes + _ARRAY_BYTES, CACHED_BYTES))

    def _stamp(self, epoch: int) -> bytes | None:
        found = []
        with suppress(FileNotFoundError):
            found.append(os.stat(folder := self._disk.objects.epoch_folder(epoch)))
            found.append(os.stat(f"{folder}/{LOG}"))
        if any(abs(time.time() - each.st_ctime) <= SETTLED_SECONDS for each in found):
            return None
        parts = [(each.st_ino, each.st_ctime_ns, each.st_size) for each in found]
        return msgspec.msgpack.encode(parts) if found else _NO_FOLDER


def _receipt(summary: Summary, ahead: int = 0) -> str:
    return f"{summary.id}-{summary.takings + ahead}"


class CatalogThread:
    """A catalog, with the one thread that may use it."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "catalog")
        self._catalog: Catalog | None = None

    async def open(self, disk: Disk, map: Map, id: str) -> Mapping[str, Cursor]:
        """Returns how far the other nodes' feeds had been followed."""

        def work() -> Mapping[str, Cursor]:
            self._catalog = Catalog(disk, map, id)
            return self._catalog.summary.followed if self._catalog.summary.era == era_of(map) else {}

        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    async def call(self, work: Callable[[Catalog, *Ts], T], *arguments: *Ts) -> T:
        assert self._catalog
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, self._catalog, *arguments)

    def close(self) -> None:
        self._thread.shutdown(cancel_futures=True)
        if self._catalog:
            self._catalog.close()


# ------------------------------------------------------------------------------------------------------------
# Orders to drop fragments, which a node's `blobs` role leaves for its keeper. One that is lost is given again.

_ORDER = re.compile(r"[0-9]+-[0-9a-f]{16}")
"""The version of the map, and the checksum of the keys in the file."""


class Drops:
    def __init__(self, notes: Path) -> None:
        self._folder = notes / "drops"

    def order(self, version: int, keys: list[str]) -> None:
        """Several processes leave orders at once, so each draft has a name of its own."""
        self._folder.mkdir(parents=True, exist_ok=True)
        draft, data = self._folder / f"new-{os.urandom(8).hex()}", "\n".join(keys).encode()
        try:
            draft.write_bytes(data)
            draft.replace(self._folder / f"{version}-{xxh3_64_hexdigest(data)}")
        finally:
            draft.unlink(missing_ok=True)

    def take(self, version: int) -> Iterator[str]:
        """The keys to drop under this map. Under a newer map than an order's, others may have counted on them."""
        for path in own_files.files(self._folder, _ORDER):
            ordered_at, checksum = path.name.split("-")
            data = path.read_bytes()
            path.unlink()
            if is_current(int(ordered_at), version) and xxh3_64_hexdigest(data) == checksum:
                yield from data.decode().split()


def is_current(ordered_at: int, version: int) -> bool:
    return ordered_at >= version
