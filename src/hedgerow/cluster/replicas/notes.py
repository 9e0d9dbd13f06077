"""A node's notes of the objects that it has deleted, and of those that are lost."""

import errno
import fcntl
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import groupby
from pathlib import Path
from typing import BinaryIO

from hedgerow.storage import own_files
from hedgerow.storage.copies import Verdict
from hedgerow.storage.objects import EPOCH, NAME, epoch_of, epoch_prefix
from hedgerow.storage.syncing import sync_folder

# ------------------------------------------------------------------------------------------------------------
# A node's notes of the names that it has deleted. Without one, an object's going would count as a loss.
#
# Each epoch's are in a file. On a full disk they are written over the zeros of a spare file, which takes no new block,
# and move from there when there is room.

KEPT_SECONDS = 30 * 86400
SPARE_BYTES = 1 << 20
"""The spare file holds several calls' worth of names, and each deletion frees room for the next."""


class Deletions:
    def __init__(self, folder: Path, spare: Path) -> None:
        self._folder = folder
        self._spare = spare

    def of(self, epoch: int) -> set[str]:
        """The names of this epoch that were deleted. The spare file is read first, since names move from it to the
        epoch's."""
        found = set[str]()
        with suppress(FileNotFoundError), self._spare.open("rb", buffering=0) as file:
            found = {name for name in _names(_used(file)) if epoch_of(name) == epoch}
        with suppress(FileNotFoundError):
            found.update((self._folder / epoch_prefix(epoch)).read_text(errors="replace").split())
        return found

    def note(self, names: Sequence[str]) -> None:
        try:
            self._append(names)
        except OSError:
            with self._locked_spare() as file:
                used, new = _used(file), _lines(names)
                if len(used) + len(new) > os.fstat(file.fileno()).st_size:
                    raise OSError(errno.ENOSPC, "there is no room to note a deletion") from None
                _overwrite(file, new, len(used))
        else:
            with suppress(OSError):
                self._empty_spare()

    def forget_all(self) -> None:
        with suppress(FileNotFoundError), self._locked_spare() as file:
            _overwrite(file, bytes(len(_used(file))), 0)
        for path in own_files.files(self._folder, EPOCH):
            path.unlink()
        with suppress(FileNotFoundError):
            sync_folder(self._folder)

    def are_any(self) -> bool:
        with suppress(FileNotFoundError), self._spare.open("rb", buffering=0) as file:
            if _used(file):
                return True
        return bool(own_files.files(self._folder, EPOCH))

    def tidy(self) -> None:
        """Forgets old notes, and makes the spare file ready if there is room."""
        for path in own_files.files(self._folder, EPOCH):
            if time.time() - path.stat().st_mtime > KEPT_SECONDS:
                path.unlink()
        with suppress(OSError):
            with self._spare.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, SPARE_BYTES)
            self._empty_spare()

    def _append(self, names: Sequence[str]) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)
        for epoch, group in groupby(sorted(names), epoch_of):
            with open(self._folder / epoch_prefix(epoch), "ab") as file:
                file.write(_lines(list(group)))
                file.flush()
                os.fdatasync(file.fileno())
        sync_folder(self._folder)

    def _empty_spare(self) -> None:
        with self._locked_spare() as file:
            if used := _used(file):
                self._append(_names(used))
                _overwrite(file, bytes(len(used)), 0)

    @contextmanager
    def _locked_spare(self) -> Iterator[BinaryIO]:
        with self._spare.open("r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield file


def _lines(names: Sequence[str]) -> bytes:
    return "".join(f"\n{name}" for name in names).encode()


def _names(lines: bytes) -> list[str]:
    return list(filter(NAME.fullmatch, lines.decode(errors="replace").split()))


def _used(spare: BinaryIO) -> bytes:
    """All before the first zero. Nearly always that is nothing."""
    if not any(os.pread(spare.fileno(), 1, 0)):
        return b""
    return os.pread(spare.fileno(), SPARE_BYTES, 0).partition(b"\0")[0]


def _overwrite(spare: BinaryIO, data: bytes, offset: int) -> None:
    if os.pwrite(spare.fileno(), data, offset) < len(data):
        raise OSError(errno.ENOSPC, "there is no room to note a deletion")
    os.fdatasync(spare.fileno())


# ------------------------------------------------------------------------------------------------------------
# A node's notes of objects of which no node has any copy. Only `status` reads them.

_ONLY_IN_HISTORY = b"only in history"


class Losses:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def names(self) -> list[str]:
        return [path.name for path in own_files.files(self._folder, NAME)]

    def only_in_history(self) -> set[str]:
        """Those that no branch or pin showed at the last `check`."""
        found = set()
        for name in self.names():
            with suppress(FileNotFoundError):
                if (self._folder / name).read_bytes() == _ONLY_IN_HISTORY:
                    found.add(name)
        return found

    def note(self, name: str) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)
        (self._folder / name).touch()

    def judge(self, name: str, verdict: Verdict) -> None:
        if verdict == "not lost":
            self.forget(name)
        else:
            self._folder.mkdir(parents=True, exist_ok=True)
            (self._folder / name).write_bytes(_ONLY_IN_HISTORY if verdict == "only in history" else b"")

    def forget(self, name: str) -> None:
        (self._folder / name).unlink(missing_ok=True)
