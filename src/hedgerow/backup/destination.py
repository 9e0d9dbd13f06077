"""A backup's folder, as its runs write and check it, and as readers open it.

The system notes the time of any change to a file, and no program can set that back. So each joined file, and each
epoch's folder, has a sum over names, sizes and times, and only one whose sum has changed is read again.

That covers the files of a run that crashed or failed, too. Linux keeps a page that it failed to write as if it were
written, and earlier releases did not sync each file. So such a file counts only once it has been read from the disk.
"""

import asyncio
import os
import sys
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias, TypeVar

from xxhash import xxh3_64_intdigest

from hedgerow.backup.cut import CHECKED
from hedgerow.backup.passes import singly
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format.records import decode, encode
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.joined import Joined, JoinedObjects, join
from hedgerow.storage.objects import Bytes, Span, epoch_of
from hedgerow.storage.refs import Guard, Refs
from hedgerow.storage.syncing import sync_file_system, sync_folder, syncs_whole

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# A backup's objects, with a cheap way to tell that those of earlier runs are still as they were written.

Group: TypeAlias = int | str
"""An epoch, for the objects that have files of their own, or the name of a joined file."""

LEAST_JOINED = 64
"""Fewer small objects than this keep their own files, until later runs have brought enough."""
MOST_JOINED = 16384
_SMALL_BYTES = 2 << 20
_JOINED_BYTES = 64 << 20
_MODULUS = 1 << 64
_SEED = 1
"""The sums of 0.5.0 must not count. They may vouch for files that only the cache held, or for a part of a history."""


class CheckedObjects(JoinedObjects):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.may_join = False
        self._sums: dict[Group, int] = {}
        """Over the files that are known to be sound."""
        self._unsound: dict[str, Group] = {}
        self._loose: dict[str, int] = {}
        """The sizes of the small objects that have sound files of their own."""
        self._waiting: dict[str, Bytes] = {}
        self._waiting_bytes = 0
        self._writing, self._mending = asyncio.Lock(), asyncio.Lock()
        self._is_closed = False
        self._writes_under_way = 0
        self._write_ended = threading.Condition()

    def close(self) -> None:
        """Wait for the writes that have begun, and begin no more. Cancelling a task does not stop its thread."""
        with self._write_ended:
            self._is_closed = True
            self._write_ended.wait_for(lambda: not self._writes_under_way)

    async def inspect(self, refs: Refs, reads_all: bool) -> bool:
        """Whether all is as the last whole run left it. Call it before any put."""
        (entry,) = await refs.get(CHECKED)
        recorded = decode(entry.value, type=dict[Group, int]) if entry else {}
        joined = {_group(it.file): it for it in await self._in_thread("read", self.joined_files)}
        self._sums = await self._in_thread("read", lambda: self._survey(joined.values()))
        changed = [
            it for it in self._sums | recorded if reads_all or self._sums.get(it, 0) != recorded.get(it, 0)
        ]
        if any(map(self._sums.get, changed)) and syncs_whole(self.path):
            await self._in_thread("write", lambda: sync_file_system(self.path))
        for group in filter(self._sums.get, changed):
            if unsound := await self._unsound_on_disk(group if isinstance(group, int) else joined[group]):
                if isinstance(group, int):
                    await self._forget(unsound)
                self._unsound |= dict.fromkeys(unsound, group)
                recorded[group] = -1  # Should this run fail, the next must not trust the group.
                if entry:
                    await refs.commit({}, {CHECKED: encode(recorded)})
        return entry is not None and not changed

    async def record(self, refs: Refs) -> None:
        """Call it once the backup is whole."""
        doubted = {group for group in self._unsound.values() if isinstance(group, str)}
        sums = {group: it for group, it in self._sums.items() if it and group not in doubted}
        await refs.commit({}, {CHECKED: encode(sums)})

    async def lacking(self, names: Sequence[str]) -> list[str]:
        unknown = [name for name in dict.fromkeys(names) if name not in self._waiting]
        held = await self._in_thread("read", lambda: self.holding(unknown) - self._unsound.keys())
        await self._in_thread("write", lambda: self._sync_folders(set(map(epoch_of, held))))
        return [name for name in unknown if name not in held]

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if (data := self._waiting.get(name)) is None:
            return await super().get(name, span)
        return data[span.offset : span.offset + span.length] if span else data

    async def put(self, name: str, data: Bytes) -> None:
        await super().put(name, data)
        self._add(epoch_of(name), sum((await asyncio.to_thread(self._prints, [name])).values()))
        if self._unsound.pop(name, None) is not None:
            async with self._mending:
                await self._in_thread("write", lambda: self.remove_joined([name]))

    async def put_unsynced(self, found: list[tuple[str, Bytes]]) -> None:
        """Call `sync_all` before anything refers to them."""
        sound = (each for each in found if self.may_join and each[0] not in self._unsound)
        small = {name: data for name, data in sound if len(data) <= _SMALL_BYTES}
        await singly(self.put)([each for each in found if each[0] not in small])
        async with self._writing:
            self._waiting |= small
            self._waiting_bytes += sum(map(len, small.values()))
            if len(self._waiting) >= MOST_JOINED or self._waiting_bytes >= _JOINED_BYTES:
                await self.sync_all()

    async def sync_all(self) -> None:
        if len(self._waiting) >= LEAST_JOINED or self._waiting_bytes >= _JOINED_BYTES:
            await self._in_thread("write", lambda: self._write_joined(self._waiting))
        else:
            await singly(self.put)(list(self._waiting.items()))
        self._waiting, self._waiting_bytes = {}, 0

    async def join_loose(self) -> None:
        """Join the small files of earlier runs and releases, as far as there is room."""
        names = sorted(self._loose, reverse=True) if self.may_join else []
        with suppress(Unavailable):
            while len(names) >= LEAST_JOINED:
                found, size_bytes = dict[str, Bytes](), 0
                while names and len(found) < MOST_JOINED and size_bytes < _JOINED_BYTES:
                    size_bytes += self._loose[name := names.pop()]
                    found[name] = await self.get(name)
                await self._replace_loose(found)

    async def delete(self, names: Sequence[str]) -> None:
        await self._forget({name for name in names if not isinstance(self._unsound.pop(name, None), int)})
        await super().delete(names)

    def remove_joined(self, names: Sequence[str]) -> list[str]:
        for file in (changed := super().remove_joined(names)):
            self._sums[_group(file)] = _print(_group(file), os.stat(file)) if os.path.exists(file) else 0
        return changed

    async def _in_thread(self, purpose: str, work: Callable[[], T]) -> T:
        def write() -> T:
            with self._write_ended:
                if self._is_closed:
                    raise Unavailable(f"the backup to {self.path.parent} has ended")
                self._writes_under_way += 1
            try:
                return work()
            finally:
                with self._write_ended:
                    self._writes_under_way -= 1
                    self._write_ended.notify()

        return await super()._in_thread(purpose, write if purpose == "write" else work)

    async def _replace_loose(self, found: Mapping[str, Bytes]) -> None:
        await self._in_thread(
            "write", lambda: self.remove_joined(list(found))
        )  # A run that was killed left both.
        await self._in_thread("write", lambda: self._write_joined(found))
        await self._forget(found)
        await self._in_thread("write", lambda: self.remove_loose(list(found)))

    def _write_joined(self, objects: Mapping[str, Bytes]) -> None:
        file, data = join(objects)
        self.write_joined(str(self.joined_folder / file), epoch_of(min(objects)), data)
        self._sums[file] = _print(file, os.stat(self.joined_folder / file))

    def _sync_folders(self, epochs: set[int]) -> None:
        """A run that was killed may not have."""
        for folder in (*map(self.epoch_folder, epochs), str(self.joined_folder)) if epochs else ():
            with suppress(FileNotFoundError):
                sync_folder(folder)

    def _survey(self, joined: Iterable[Joined]) -> dict[Group, int]:
        self.tidy()
        sums: dict[Group, int] = {_group(it.file): _print(_group(it.file), os.stat(it.file)) for it in joined}
        for epoch in self.loose_epochs():
            sums[epoch] = sum(self._prints(self.loose_names(epoch)).values()) % _MODULUS
        return sums

    async def _unsound_on_disk(self, group: int | Joined) -> set[str]:
        """Call it after a sync, since a page that has yet to be written stays in the cache."""

        def uncached() -> list[str]:
            if isinstance(group, int):
                _drop_cached(map(self.file, names := self.loose_names(group)))
                return names
            _drop_cached([group.file])
            return self.names_in(group)

        found = await verify_copies(self, await self._in_thread("read", uncached))
        return {name for name, copies in found.items() if not copies.is_readable}

    async def _forget(self, names: Iterable[str]) -> None:
        for name, its in (await asyncio.to_thread(self._prints, list(names))).items():
            self._add(epoch_of(name), -its)
            self._loose.pop(name, None)

    def _add(self, epoch: int, amount: int) -> None:
        self._sums[epoch] = (self._sums.get(epoch, 0) + amount) % _MODULUS

    def _prints(self, names: Sequence[str]) -> dict[str, int]:
        """Of those that have files of their own. It notes which are small."""
        prints = {}
        for name in names:
            with suppress(FileNotFoundError):
                prints[name] = _print(name, status := os.stat(self.file(name)))
                if status.st_size <= _SMALL_BYTES:
                    self._loose[name] = status.st_size
        return prints


def _drop_cached(files: Iterable[str]) -> None:
    for path in files if sys.platform == "linux" else ():
        # One that cannot be opened cannot be read either, and so is replaced.
        with suppress(FileNotFoundError, PermissionError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _group(file: str) -> str:
    return os.path.basename(file)


def _print(name: str, it: os.stat_result) -> int:
    return xxh3_64_intdigest(f"{name} {it.st_size} {it.st_mtime_ns} {it.st_ctime_ns}".encode(), _SEED)


# ------------------------------------------------------------------------------------------------------------
# A backup's folder as its readers have it. Nothing that they do can change what the next run builds on.


class SealedRefs(SqliteRefs):
    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        raise _refusal()


class SealedObjects(JoinedObjects):
    async def put(self, name: str, data: Bytes) -> None:
        raise _refusal()

    async def delete(self, names: Sequence[str]) -> None:
        raise _refusal()

    async def put_mark(self, name: str) -> None:
        raise _refusal()


def _refusal() -> Unauthorized:
    return Unauthorized(
        "this folder is a backup, which only `hedgerow backup` changes. To write, restore it: "
        "to another store, or in place with `hedgerow restore FOLDER --store FOLDER`"
    )
