"""One node's copies, and the notes about them that its processes share.

    objects/               the copies; the keeper locks this folder while the node is whole
    objects/deleted/<epoch> names that repair must not bring back; they go back in time with the copies
    repair/deleting        room for more of those, which is held for when the disk is full
    repair/fence           its length is the `since` of the oldest layout for which a put counts
    repair/drops/          what movers have told the keeper to drop
    repair/wanted/<key>    a copy or fragment to make again
    repair/lost/<name>     an object of which no node has a copy
    repair/histories       those of the marks that were here when these names were deleted
    repair/catalog.sqlite  the names that the keeper has seen here, and how far it has followed the others
    repair/adopted         the logs of earlier releases have been given their synced lengths
    repair/storing         the keeper locks the byte of each epoch to which it is adding fetched copies
    repair/progress        the keeper's counts

A note that is lost costs only time, or a `check`. Being whole is a lock rather than a file, so that it ends with
the keeper, and cannot come back with an old disk.
"""

import asyncio
import fcntl
import math
import os
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import Literal

import msgspec

from hedgerow.api.timeouts import PATIENCE_SECONDS
from hedgerow.cluster.replicas.catalog_file import Seen, reading
from hedgerow.cluster.replicas.messages import Progress
from hedgerow.cluster.replicas.names import (
    Entries,
    by_epoch,
    distinct,
    entries_of,
    pack,
    unpack,
    without,
)
from hedgerow.cluster.replicas.notes import Deletions, Losses
from hedgerow.cluster.settings.config import Node
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.errors import Unavailable
from hedgerow.format import marks
from hedgerow.storage import own_files
from hedgerow.storage.coding.fragments import KEY, name_of
from hedgerow.storage.locks import Range, held_lock, try_lock
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.object_logs import HeldObjects
from hedgerow.storage.objects import EPOCH, Absent, Damaged, epoch_of
from hedgerow.storage.syncing import sync_folder

WEIGHING_SECONDS = 0.25
STORING_SECONDS = 10
"""A deletion waits this long for copies that repair is storing. If they come later, they are garbage again."""
_JOINED_BYTES = 64 << 10
MOST_VANISHED = 1000
"""At most so many vanished copies are noted for repair. Beyond that, they are a sample, which shows whether others have
them."""


class Disk:
    def __init__(self, node: Node) -> None:
        self.objects = HeldObjects(Path(node.data, "objects"), self.want)
        self.notes = Path(node.data, "repair")
        self.catalog = self.notes / "catalog.sqlite"
        self._seen = Seen(self.catalog)
        self.losses = Losses(self.notes / "lost")
        self._wanted = self.notes / "wanted"
        self._storing = self.notes / "storing"
        self._deletions = Deletions(self.objects.path / "deleted", self.notes / "deleting")
        self._free_share, self._weigh_at = 1.0, 0.0
        self._fence = str(self.notes / "fence")
        self.used_at = -math.inf
        """When this process last served a user."""

    def fence(self) -> int:
        """A put for a layout older than this must not count."""
        try:
            return os.stat(self._fence).st_size
        except FileNotFoundError:
            return 0

    def set_fence(self, since: int) -> None:
        if self.fence() != since:
            with open(self._fence, "ab") as file:
                file.truncate(since)
                os.fsync(file.fileno())
            sync_folder(self.notes)

    def free_share(self) -> float:
        """About how much of the disk objects can still take."""
        if (now := time.monotonic()) >= self._weigh_at:
            self._weigh_at = now + WEIGHING_SECONDS
            with suppress(OSError, ZeroDivisionError):
                self._free_share = max(self.objects.room(), 0) / disk_usage(self.objects.path).total
        return self._free_share

    def is_hung(self) -> bool:
        """Whether a read of this process hangs. The keeper's scrub tries every copy."""
        return self.objects.longest_read_seconds() > PATIENCE_SECONDS

    def missed(self, found: Mapping[str, Sequence[str]]) -> set[str] | None:
        """Given the keys that were found for each name, the names of which something is lost here, if that is known.

        The keeper may yet have to notice.
        """
        if (lost := self._lost(found)) is None:
            return None
        for key in lost:
            self.want(key)
        return found.keys() & set(map(name_of, self.wanted()))

    def is_whole(self) -> bool:
        with suppress(OSError), self._opened() as folder:
            try:
                fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    @contextmanager
    def declared_whole(self) -> Iterator[None]:
        with self._opened() as folder:
            fcntl.flock(folder, fcntl.LOCK_EX)
            yield

    async def verify(self, key: str) -> Literal["good", "damaged", "missing"]:
        try:
            await self.objects.get(key)
        except Absent:
            if key in (self._lost({name_of(key): []}) or ()):
                self.want(key)
            return "missing"
        except Damaged:  # A deleted record can read so, and is not missed.
            if name_of(key) not in self.deleted(epoch_of(key)):
                self.want(key)
            return "damaged"
        return "good"

    def adopt_earlier_logs(self) -> None:
        if not (note := self.notes / "adopted").exists():
            self.objects.adopt_earlier_logs()
            own_files.remove(self.notes / "deleted", EPOCH)
            note.touch()
            sync_folder(self.notes)  # Or a torn log of this release might be adopted after a power cut.

    def want_torn(self, names: list[str]) -> None:
        """Note copies that the keeper found torn. They count as missing at once, since the node may be whole before its
        next report."""
        for name in names:
            self.want(name)
        self.sync_wanted()
        progress = self.progress()
        self.report(msgspec.structs.replace(progress, missing=progress.missing + len(names)))

    def want_vanished(self) -> None:
        """Note for repair the copies that the catalog has and the disk lacks.

        Call this before the catalog is given up, since nothing else knows of a copy that no other node offers.
        """
        room = MOST_VANISHED
        with suppress(Unavailable, OSError), reading(self.catalog) as catalog:
            for epoch in catalog.numbers():
                gone = without(catalog.entries(epoch), entries_of(self.objects.list_kept(epoch)))
                for key in sorted(self._undeleted(epoch, gone))[:room]:
                    self.want(key)
                    room -= 1
                if not room:
                    break
            self.sync_wanted()

    def want(self, key: str) -> None:
        self._wanted.mkdir(parents=True, exist_ok=True)
        (self._wanted / key).touch()

    def stop_wanting(self, key: str) -> None:
        (self._wanted / key).unlink(missing_ok=True)

    def sync_wanted(self) -> None:
        if self.wanted():
            sync_folder(self._wanted)
            sync_folder(self.notes)

    def wanted(self) -> list[str]:
        return [path.name for path in own_files.files(self._wanted, KEY)]

    async def put_fetched(
        self, objects: Mapping[str, bytes], *, replaces: bool = False, undeletes: Collection[str] = ()
    ) -> None:
        """Store these by key, but not those that were deleted while they were on their way."""
        epochs = set(map(epoch_of, objects))
        with self._storing.open("a+b") as locks:
            for epoch in epochs:
                try_lock(locks.fileno(), Range(epoch), shared=True)
            deleted = await asyncio.to_thread(lambda: set[str]().union(*map(self.deleted, epochs)))
            deleted.difference_update(undeletes)
            kept = {key: data for key, data in objects.items() if name_of(key) not in deleted}
            small = {key: data for key, data in kept.items() if not replaces and len(data) < _JOINED_BYTES}
            rest = (self.objects.put(key, data) for key, data in kept.items() if key not in small)
            await asyncio.gather(self.objects.put_new(small), *rest)

    async def delete(self, names: Sequence[str]) -> None:
        """Note the names first, so that the keeper never takes their going for a loss, nor brings them back."""
        is_noted = await self._try_to_note(names)
        with suppress(OSError):
            await self._outlast_storing(set(map(epoch_of, names)))
        await self.objects.delete(names)
        if not is_noted:  # A full disk must still be able to delete. A late note ends the count of a loss.
            await self._try_to_note(names)

    def deleted(self, epoch: int) -> set[str]:
        return self._deletions.of(epoch)

    async def forget_deletions_of_other_histories(self) -> bool:
        """Forget the deleted names if the store has begun a new history, as a restore does, which brings names back.

        Returns True if any were forgotten, and with them the catalog.
        """
        histories = {mark.history for mark in marks.parse(await self.objects.marks())}
        path, known = self.notes / "histories", set[str]()
        with suppress(FileNotFoundError):
            known = set(path.read_text(errors="replace").split())
        if histories <= known:
            return False
        if forgotten := self._deletions.are_any():
            self.catalog.unlink(missing_ok=True)
            self._deletions.forget_all()
            sync_folder(self.notes)
        write_private(path, "\n".join(sorted(known | histories)).encode())
        return forgotten

    def tidy_deletions(self) -> None:
        self._deletions.tidy()

    def progress(self) -> Progress:
        try:
            return msgspec.json.decode((self.notes / "progress").read_bytes(), type=Progress)
        except (OSError, ValueError):
            return Progress()

    def report(self, progress: Progress) -> None:
        if progress != self.progress():
            draft = self.notes / "progress.new"
            draft.write_bytes(msgspec.json.encode(progress))
            draft.replace(self.notes / "progress")

    def _lost(self, found: Mapping[str, Sequence[str]]) -> list[str] | None:
        """The keys of these names that the catalog has, and that were neither found nor deleted."""
        here, gone = distinct(pack(chain(*found.values()))), []
        try:
            for epoch, names in by_epoch(pack(found)):
                gone += self._undeleted(epoch, without(self._seen.entries(epoch, names), here))
        except Unavailable:
            return None
        return gone

    def _undeleted(self, epoch: int, entries: Entries) -> list[str]:
        deleted = self.deleted(epoch) if len(entries) else set()
        return [key for key in unpack(entries) if name_of(key) not in deleted]

    async def _outlast_storing(self, epochs: set[int]) -> None:
        deadline = time.monotonic() + STORING_SECONDS
        with self._storing.open("rb") as locks:
            for epoch in epochs:
                while held_lock(locks.fileno(), Range(epoch)) and time.monotonic() < deadline:
                    await asyncio.sleep(0.01)

    async def _try_to_note(self, names: Sequence[str]) -> bool:
        with suppress(OSError):
            await asyncio.to_thread(self._deletions.note, names)
            return True
        return False

    @contextmanager
    def _opened(self) -> Iterator[int]:
        folder = os.open(self.objects.path, os.O_RDONLY)
        try:
            yield folder
        finally:
            os.close(folder)
