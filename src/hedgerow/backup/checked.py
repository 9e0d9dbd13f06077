"""A backup's objects, with a cheap way to tell that those of earlier runs are still as they were written.

The system notes the time of any change to a file, and no program can set that back. So each epoch has a sum over its
files' names, sizes and times, and only an epoch whose sum has changed is read again.

That covers the files of a run that crashed, too. So a long run writes small ones in place, and syncs once.
"""

import asyncio
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from hedgerow.backup.cut import CHECKED
from hedgerow.backup.passes import singly
from hedgerow.format.records import decode, encode
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.refs import Refs
from hedgerow.storage.syncing import sync_file_system, syncs_whole

SYNCED_PUTS = 512
"""A shorter run syncs each file, since syncing a file system also waits for other programs' writes."""
_SMALL_BYTES = 1 << 20
_MODULUS = 1 << 64


class CheckedObjects(FolderObjects):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._sums: dict[int, int] = {}
        """Over the files that are known to be sound."""
        self._unsound: set[str] = set()
        self._puts = 0
        self._has_unsynced = False
        self._writing = asyncio.Lock()
        """Threads that make files in one folder only slow each other."""

    async def inspect(self, refs: Refs, reads_all: bool) -> bool:
        """Whether all is as the last whole run left it. Call it before any change."""
        (entry,) = await refs.get(CHECKED)
        recorded = decode(entry.value, type=dict[int, int]) if entry else {}
        is_unchanged = entry is not None
        for epoch in sorted({*recorded, *await self.epochs()}):
            prints = await asyncio.to_thread(self._prints, await self.names(epoch))
            if reads_all or sum(prints.values()) % _MODULUS != recorded.get(epoch, 0):
                is_unchanged, self._has_unsynced = False, True
                copies = await verify_copies(self, list(prints))
                if unsound := {name for name in prints if not copies[name].good}:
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
            self._has_unsynced = True
            async with self._writing:
                prints = await self._in_thread("write", lambda: self._write_in_place(small))
            for name, its in prints.items():
                self._add(epoch_of(name), its)

    async def sync_all(self) -> None:
        if self._has_unsynced and syncs_whole(self.path):
            await self._in_thread("write", lambda: sync_file_system(self.path))

    def _write_in_place(self, objects: dict[str, Bytes]) -> dict[str, int]:
        for epoch in set(map(epoch_of, objects)):
            os.makedirs(self.epoch_folder(epoch), exist_ok=True)
        self._check_room(sum(map(len, objects.values())))
        prints = {}
        for name, data in objects.items():
            descriptor = os.open(self.file(name), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
            try:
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
    return xxh3_64_intdigest(f"{name} {it.st_size} {it.st_mtime_ns} {it.st_ctime_ns}".encode())
