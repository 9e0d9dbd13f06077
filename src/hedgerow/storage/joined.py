"""A folder in which small objects may lie joined, thousands to a file. Only a backup writes such files.

A file starts with a sorted list of its objects, and its name says which epochs they are of. It never grows, and a
deletion only zeroes a part. docs/reference/format.md specifies it.
"""

import errno
import os
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hedgerow.storage.folder import FolderObjects, read_without_waiting
from hedgerow.storage.object_logs.records import LogFile
from hedgerow.storage.objects import (
    NAME_LENGTH,
    Absent,
    Bytes,
    Damaged,
    Place,
    epoch_of,
    epoch_prefix,
    object_name,
)
from hedgerow.storage.syncing import sync_folder

Index: TypeAlias = NDArray[Any]

_FILE = re.compile(r"([0-9a-f]{8})-([0-9a-f]{8})-([0-9a-f]{8})-[0-9a-f]{16}")
_NAME_BYTES = NAME_LENGTH // 2
_ENTRY = np.dtype([("name", f"S{_NAME_BYTES}"), ("offset", "<u4"), ("length", "<u4")])
_INDEXES_KEPT = 64
_TRIES = 4


class Joined(NamedTuple):
    file: str
    first_epoch: int
    last_epoch: int
    entries: int


class _Contents(NamedTuple):
    """The objects that a file still has, in order. A damaged entry costs only its own object."""

    status: tuple[int, int]
    names: Index
    offsets: Index
    lengths: Index
    slots: Index

    def find(self, names: Sequence[str]) -> Index:
        """The positions of those that are here."""
        wanted = np.frombuffer(bytes.fromhex("".join(names)), self.names.dtype)
        at = np.searchsorted(self.names, wanted)
        inside = at < len(self.names)
        found: Index = at[inside][self.names[at[inside]] == wanted[inside]]
        return found

    def extent(self, name: str) -> tuple[int, int] | None:
        at = self.names.searchsorted(wanted := bytes.fromhex(name))
        return (
            (self.offsets.item(at), self.lengths.item(at))
            if self.names[at : at + 1].tobytes() == wanted
            else None
        )


def join(objects: Mapping[str, Bytes]) -> tuple[str, bytes]:
    """The name and the bytes of a file with these objects."""
    names = sorted(objects)
    index = np.zeros(len(names), _ENTRY)
    index["name"] = np.frombuffer(bytes.fromhex("".join(names)), _ENTRY["name"])
    index["length"] = [len(objects[name]) for name in names]
    index["offset"] = index.nbytes + np.cumsum(index["length"]) - index["length"]
    numbers = epoch_of(names[0]), epoch_of(names[-1]), len(names)
    file = "-".join([*map(epoch_prefix, numbers), os.urandom(8).hex()])
    return file, b"".join([index.tobytes(), *(objects[name] for name in names)])


class JoinedObjects(FolderObjects):
    """An object that has a file of its own is read from there. Every put makes one."""

    def __init__(self, path: str | Path) -> None:
        super().__init__(path)
        self.joined_folder = self.path / "joined"
        self._listed: list[str] = []
        self._files: tuple[list[Joined], dict[int, list[Joined]]] = [], {}
        """With those that span each epoch."""
        self._contents: dict[str, _Contents] = {}

    def joined_files(self) -> list[Joined]:
        listed = os.listdir(self.joined_folder) if os.path.isdir(self.joined_folder) else []
        if listed != self._listed:
            parsed = filter(None, map(_FILE.fullmatch, listed))
            files = (
                Joined(f"{self.joined_folder}/{it[0]}", *(int(n, 16) for n in it.groups())) for it in parsed
            )
            self._files = sorted(files, key=lambda it: (it.last_epoch - it.first_epoch, it)), {}
            self._listed = listed
        return self._files[0]

    def names_in(self, joined: Joined) -> list[str]:
        """As the file lists them now, whatever was remembered."""
        self._contents.pop(joined.file, None)
        with suppress(FileNotFoundError), self._open(joined) as (_, contents):
            return _texts(contents.names)
        return []

    def place(self, name: str) -> Place | None:
        for joined in self._spanning(epoch_of(name)):
            if (contents := self._contents.get(joined.file)) and (extent := contents.extent(name)):
                return os.fsencode(joined.file), extent[0]
        return super().place(name)

    def holds(self, name: str) -> bool:
        return bool(self.holding([name]))

    def holding(self, names: Iterable[str]) -> set[str]:
        names, held = list(names), set[str]()
        for joined, own in self._by_file(names).items():
            with suppress(FileNotFoundError), self._open(joined) as (_, contents):
                held.update(_texts(contents.names[contents.find(own)]))
        return held | super().holding(set(names) - held)

    def list_epochs(self) -> list[int]:
        epochs = set(super().list_epochs())
        for joined in self.joined_files():
            with suppress(FileNotFoundError), self._open(joined) as (_, contents):
                epochs.update(np.unique(_epochs(contents.names)).tolist())
        return sorted(epochs)

    def list_names(self, epoch: int) -> list[str]:
        names = super().list_names(epoch)
        self.joined_files()
        for joined in self._spanning(epoch):
            with suppress(FileNotFoundError), self._open(joined) as (_, contents):
                names += _texts(contents.names[_epochs(contents.names) == epoch])
        return list(dict.fromkeys(names))

    def remove(self, names: Sequence[str]) -> None:
        self.remove_joined(names)
        super().remove(names)

    loose_epochs, loose_names = FolderObjects.list_epochs, FolderObjects.list_names
    remove_loose = FolderObjects.remove

    def remove_joined(self, names: Sequence[str]) -> list[str]:
        """Returns the files that it changed. It needs no room, unless one has other hard links."""
        changed = []
        for joined, own in self._by_file(names).items():
            with suppress(FileNotFoundError):
                if self._erase(joined, own):
                    changed.append(joined.file)
        return changed

    def write_joined(self, file: str, epoch: int, data: Bytes) -> None:
        """It is made durable as an object of that epoch is, and then moved."""
        self._write(draft := object_name(epoch, data), data)
        self._make_subfolder(self.joined_folder)
        os.rename(self.file(draft), file)
        sync_folder(self.joined_folder)
        self.remove_loose([draft])

    def _erase(self, joined: Joined, names: Sequence[str]) -> bool:
        """A file with other links is replaced by a copy first, since they may be an older backup's."""
        for _ in range(_TRIES):
            with self._open(joined, os.O_RDWR) as (descriptor, contents):
                if not len(found := contents.find(names)):
                    return False
                opened, named = LogFile(descriptor, 0, True), os.stat(joined.file)
                if named.st_nlink > 1:
                    self.write_joined(joined.file, joined.first_epoch, opened.read(0, opened.size))
                elif os.path.samestat(opened.status, named):  # Or else another process has just replaced it.
                    for at in found:
                        _zero(descriptor, contents.slots.item(at) * _ENTRY.itemsize, _ENTRY.itemsize)
                    os.fdatasync(descriptor)  # So that no entry outlives its object.
                    _zero_gaps(descriptor, contents, found, joined.entries * _ENTRY.itemsize)
                    self._contents.pop(joined.file, None)
                    if len(found) == len(contents.names):
                        os.unlink(joined.file)
                    return True
        raise OSError(errno.ESTALE, "a file of joined objects keeps being linked or replaced")

    def _read_now(self, name: str, offset: int, length: int | None) -> Bytes | None:
        if (data := super()._read_now(name, offset, length)) is None and self._contents:
            known = [joined for joined in self._spanning(epoch_of(name)) if joined.file in self._contents]
            with suppress(OSError):
                return self._read_joined(known, name, offset, length, read_without_waiting)
        return data

    def _read(self, name: str, offset: int, length: int | None) -> Bytes:
        """Its own file goes only once a joined one has it, so this order cannot miss it."""
        try:
            return super()._read(name, offset, length)
        except Absent:
            for _ in range(2):
                files = self._spanning(epoch_of(name))
                if (data := self._read_joined(files, name, offset, length, _read_at)) is not None:
                    return data
                self.joined_files()
            raise

    def _read_joined(
        self,
        files: list[Joined],
        name: str,
        offset: int,
        length: int | None,
        read: Callable[[int, int, int], Bytes],
    ) -> Bytes | None:
        for joined in files:
            with suppress(FileNotFoundError), self._open(joined) as (descriptor, contents):
                if extent := contents.extent(name):
                    left = max(0, extent[1] - offset)
                    return read(descriptor, extent[0] + offset, left if length is None else min(left, length))
        return None

    def _spanning(self, epoch: int) -> list[Joined]:
        """As of the last listing."""
        files, by_epoch = self._files
        if (found := by_epoch.get(epoch)) is None:
            if len(by_epoch) >= _INDEXES_KEPT:
                by_epoch.clear()
            found = by_epoch[epoch] = [it for it in files if it.first_epoch <= epoch <= it.last_epoch]
        return found

    def _by_file(self, names: Sequence[str]) -> dict[Joined, list[str]]:
        """The names that each file may have."""
        found: dict[Joined, list[str]] = {}
        for epoch, group in groupby(sorted(set(names)), epoch_of) if self.joined_files() else ():
            own = list(group)
            for joined in self._spanning(epoch):
                found.setdefault(joined, []).extend(own)
        return found

    @contextmanager
    def _open(self, joined: Joined, flags: int = os.O_RDONLY) -> Iterator[tuple[int, _Contents]]:
        descriptor = os.open(joined.file, flags)
        try:
            status, contents = os.fstat(descriptor), self._contents.get(joined.file)
            if not contents or contents.status != (status.st_size, status.st_ctime_ns):
                contents = _read_contents(descriptor, joined, status)
                for oldest in list(self._contents)[: -_INDEXES_KEPT + 1]:
                    self._contents.pop(oldest, None)
                self._contents[joined.file] = contents
            yield descriptor, contents
        finally:
            os.close(descriptor)


def _read_contents(descriptor: int, joined: Joined, status: os.stat_result) -> _Contents:
    data, start = bytearray(), joined.entries * _ENTRY.itemsize
    for at in range(0, min(start, status.st_size), step := 4096):
        try:
            data += _read_at(descriptor, at, min(step, start - at))
        except Damaged:
            data += bytes(step)
    index = np.frombuffer(data, _ENTRY, len(data) // _ENTRY.itemsize)
    offsets, epochs = index["offset"].astype(np.int64), _epochs(index["name"].copy())
    is_inside = (offsets >= start) & (offsets + index["length"] <= status.st_size)
    slots = np.flatnonzero(is_inside & (joined.first_epoch <= epochs) & (epochs <= joined.last_epoch))
    slots = slots[np.argsort(index["name"][slots], kind="stable")]
    columns = index["name"][slots], offsets[slots], index["length"][slots], slots
    return _Contents((status.st_size, status.st_ctime_ns), *columns)


def _zero_gaps(descriptor: int, contents: _Contents, erased: Index, start: int) -> None:
    """Zero from each erased object to the nearest that stay. So no damaged entry can take its neighbours with it."""
    starts, lengths = np.delete(contents.offsets, erased), np.delete(contents.lengths, erased)
    order = np.argsort(starts)
    gap_starts = np.maximum.accumulate(np.concatenate([[start], (starts + lengths)[order]]))
    gap_ends = np.concatenate([starts[order], [contents.status[0]]])
    for gap in np.unique(np.searchsorted(gap_ends[:-1], contents.offsets[erased], "right")):
        if (size := gap_ends.item(gap) - gap_starts.item(gap)) > 0:
            _zero(descriptor, gap_starts.item(gap), size)


def _zero(descriptor: int, start: int, size: int) -> None:
    LogFile(descriptor, 0, True).erase(start, start + size)


def _read_at(descriptor: int, offset: int, size: int) -> bytes:
    try:
        return os.pread(descriptor, size, offset)
    except OSError as error:
        if error.errno == errno.EIO:
            raise Damaged("a file of joined objects cannot be read") from error
        raise


def _epochs(names: Index) -> Index:
    return names.view(">u4")[:: _NAME_BYTES // 4]


def _texts(names: Index) -> list[str]:
    return names.tobytes().hex(" ", _NAME_BYTES).split()
