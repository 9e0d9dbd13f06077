"""A backup's objects, with a cheap way to tell that those of earlier runs are still as they were written.

The system notes the time of any change to a file, and no program can set that back. So each epoch has a sum over its
files' names, sizes and times, and only an epoch whose sum has changed is read again.

That covers the files of a run that crashed or failed, too. So a long run writes small ones in place, and syncs once.
Linux keeps a page that it failed to write as if it were written, and may have told another program of the failure.
So a file that was not synced by itself counts only once it has been read back from the disk.
"""

import asyncio
import os
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from hedgerow.backup.cut import CHECKED
from hedgerow.backup.passes import singly
from hedgerow.errors import Unavailable
from hedgerow.format.records import decode, encode
from hedgerow.storage import rights
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.refs import Refs
from hedgerow.storage.syncing import sync_file_system, syncs_whole

SYNCED_PUTS = 512
"""A shorter run syncs each file, since syncing a file system also waits for other programs' writes."""
_SMALL_BYTES = 1 << 20
_MODULUS = 1 << 64
_SEED = 1
"""The sums of 0.5.0 must not count. They may vouch for files that only the cache held, or for a part of a history."""


class CheckedObjects(FolderObjects):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._sums: dict[int, int] = {}
        """Over the files that are known to be sound."""
        self._unsound: set[str] = set()
        self._puts = 0
        self._unsynced: list[str] = []
        self._writing = asyncio.Lock()
        """Threads that make files in one folder only slow each other."""

    async def inspect(self, refs: Refs, reads_all: bool) -> bool:
        """Whether all is as the last whole run left it. Call it before any put."""
        self._sums.clear()
        (entry,) = await refs.get(CHECKED)
        recorded = decode(entry.value, type=dict[int, int]) if entry else {}
        is_unchanged, is_synced = entry is not None, False
        for epoch in sorted({*recorded, *await self.epochs()}):
            prints = await asyncio.to_thread(self._prints, await self.names(epoch))
            if reads_all or sum(prints.values()) % _MODULUS != recorded.get(epoch, 0):
                if prints and not is_synced:
                    await self._sync_file_system()
                    is_synced = True
                is_unchanged = False
                if unsound := await self._unsound_on_disk(list(prints)):
                    self._unsound |= unsound
                    prints = {name: prints[name] for name in prints.keys() - unsound}
                    recorded[epoch] = -1  # Should this run fail, the next must not trust the epoch.
                    if entry:
                        await refs.commit({}, {CHECKED: encode(recorded)})
            self._add(epoch, sum(prints.values()))
        return is_unchanged

    async def record(self, refs: Refs) -> None:
        """Call it once the backup is whole."""
        await refs.commit({}, {CHECKED: encode({epoch: it for epoch, it in self._sums.items() if it})})

    async def lacking(self, names: Sequence[str]) -> list[str]:
        held = await asyncio.to_thread(lambda: self.holding(names) - self._unsound)
        for epoch in set(map(epoch_of, held)):  # A run that was killed may not have synced them.
            await self.sync(epoch)
        return [name for name in dict.fromkeys(names) if name not in held]

    async def put(self, name: str, data: Bytes) -> None:
        await super().put(name, data)
        self._unsound.discard(name)
        self._add(epoch_of(name), sum((await asyncio.to_thread(self._prints, [name])).values()))

    async def put_unsynced(self, found: list[tuple[str, Bytes]]) -> None:
        """Call `sync_all` before anything refers to them."""
        self._puts += len(found)
        small = {}
        if self._puts > SYNCED_PUTS and syncs_whole(self.path):
            small = {
                name: data for name, data in found if len(data) < _SMALL_BYTES and name not in self._unsound
            }
        await singly(self.put)([each for each in found if each[0] not in small])
        if small:
            self._unsynced += small
            async with self._writing:
                prints = await self._in_thread("write", lambda: self._write_in_place(small))
            for name, its in prints.items():
                self._add(epoch_of(name), its)

    async def sync_all(self) -> None:
        if self._unsynced:
            await self._sync_file_system()
            if unsound := await self._unsound_on_disk(self._unsynced):
                raise Unavailable(f"{self.file(min(unsound))} did not reach the disk; run it again")

    async def _sync_file_system(self) -> None:
        if syncs_whole(self.path):
            await self._in_thread("write", lambda: sync_file_system(self.path))

    async def _unsound_on_disk(self, names: Sequence[str]) -> set[str]:
        """Call it after a sync, since a page that has yet to be written stays in the cache."""
        await self._in_thread("read", lambda: self._drop_cached(names))
        return {name for name, copies in (await verify_copies(self, names)).items() if not copies.is_readable}

    def _drop_cached(self, names: Sequence[str]) -> None:
        for name in names if sys.platform == "linux" else ():
            # One that cannot be opened cannot be read either, and so is replaced.
            with suppress(FileNotFoundError, PermissionError), open(self.file(name), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _write_in_place(self, objects: dict[str, Bytes]) -> dict[str, int]:
        for epoch in set(map(epoch_of, objects)):
            if not os.path.isdir(self.epoch_folder(epoch)):
                self._prepare(epoch)
        self._check_room(sum(map(len, objects.values())))
        prints = {}
        for name, data in objects.items():
            descriptor = os.open(self.file(name), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
            try:
                rights.match(descriptor, Path(self.epoch_folder(epoch_of(name))))
                self._fill(descriptor, memoryview(data))
                prints[name] = _print(name, os.fstat(descriptor))
            finally:
                os.close(descriptor)
        return prints

    async def delete(self, names: Sequence[str]) -> None:
        for name, its in (await asyncio.to_thread(self._prints, list({*names} - self._unsound))).items():
            self._add(epoch_of(name), -its)
        await super().delete(names)

    def _add(self, epoch: int, amount: int) -> None:
        self._sums[epoch] = (self._sums.get(epoch, 0) + amount) % _MODULUS

    def _prints(self, names: Sequence[str]) -> dict[str, int]:
        prints = {}
        for name in names:
            with suppress(FileNotFoundError):
                prints[name] = _print(name, os.stat(self.file(name)))
        return prints


def _print(name: str, it: os.stat_result) -> int:
    return xxh3_64_intdigest(f"{name} {it.st_size} {it.st_mtime_ns} {it.st_ctime_ns}".encode(), _SEED)
