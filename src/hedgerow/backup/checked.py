"""A backup's objects, with a cheap way to tell that those of earlier runs are still as they were written.

The system notes the time of any change to a file, and no program can set that back. So each epoch has a sum over its
files' names, sizes and times, and only an epoch whose sum has changed is read again.
"""

import asyncio
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from hedgerow.backup.cut import CHECKED
from hedgerow.format.records import decode, encode
from hedgerow.storage.audit import audit
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.refs import Refs

_MODULUS = 1 << 64


class CheckedObjects(FolderObjects):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._sums: dict[int, int] = {}
        """Over the files that are known to be sound."""
        self._unsound: set[str] = set()

    async def inspect(self, refs: Refs, reads_all: bool) -> bool:
        """Whether all is as the last whole run left it. Call it before any change."""
        (entry,) = await refs.get(CHECKED)
        recorded = decode(entry.value, type=dict[int, int]) if entry else {}
        is_unchanged = entry is not None
        for epoch in sorted({*recorded, *await self.epochs()}):
            prints = await asyncio.to_thread(self._prints, await self.names(epoch))
            if reads_all or sum(prints.values()) % _MODULUS != recorded.get(epoch, 0):
                is_unchanged = False
                copies = await audit(self, list(prints))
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
        held = await asyncio.to_thread(lambda: set(filter(self.holds, names)) - self._unsound)
        for epoch in set(map(epoch_of, held)):  # A run that was killed may not have synced them.
            await self.sync(epoch)
        return [name for name in dict.fromkeys(names) if name not in held]

    async def put(self, name: str, data: Bytes) -> None:
        await super().put(name, data)
        self._unsound.discard(name)
        self._add(epoch_of(name), sum((await asyncio.to_thread(self._prints, [name])).values()))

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
                it = os.stat(self.file(name))
                prints[name] = xxh3_64_intdigest(
                    f"{name} {it.st_size} {it.st_mtime_ns} {it.st_ctime_ns}".encode()
                )
        return prints
