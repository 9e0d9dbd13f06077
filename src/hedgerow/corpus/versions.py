"""An import reads a file several times, and must find it the same each time, or stop.

That holds for a failure too: what could not be read to decide about a row is not read later to store it.
"""

from __future__ import annotations

import errno
import io
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import TypeVar

from hedgerow.client.links.sources import Retries
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import BadRow
from hedgerow.errors import SourceChanged

T = TypeVar("T")

ABSENT = errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG
LASTING = (*ABSENT, errno.EACCES, errno.EPERM, errno.EISDIR, errno.EINVAL)


class _Seen:
    def __init__(self, versions: Lookup, patience: Retries) -> None:
        self.versions, self.has_failures, self.patience = versions, False, patience


_seen: ContextVar[_Seen | None] = ContextVar("seen", default=None)


@contextmanager
def noting(timeout: float) -> Iterator[None]:
    """For one import. Its threads need a copy of this context."""
    with Lookup() as versions:
        before = _seen.set(_Seen(versions, Retries(timeout)))
        try:
            yield
        finally:
            _seen.reset(before)


def note(source: str, version: str) -> bool:
    """Whether this is the version that was seen first."""
    if not (seen := _seen.get()):
        return True
    return seen.versions.add(key := ascii(source), version) or bool(seen.versions.get(key) == version)


def require(source: str, version: str) -> None:
    if not note(source, version):
        raise changed(source)


def of_object(url: str, etag: str) -> str:
    """Only its ETag shows that an object is still the one that was listed."""
    if not etag:
        raise SourceChanged(
            f"the server of {url} sends no ETag, so a change during the import would go unseen; "
            "copy the corpus to a disk, and import it from there",
            place=url,
        )
    return etag


def stat(path: str | os.PathLike[str], descriptor: int | None = None) -> os.stat_result:
    """Of a file, which may be open, as it was at first sight.

    Any write moves the ctime, and no program can put that back. The inode does not count, since FUSE may renumber it.
    """
    info = patiently(path, lambda: os.stat(path if descriptor is None else descriptor))
    require(os.fspath(path), f"{info.st_size} {info.st_mtime_ns} {info.st_ctime_ns}")
    return info


def changed(source: str) -> SourceChanged:
    return SourceChanged(f"{source} changed while it was read; run the command again", place=source)


def unreadable(source: object, error: OSError) -> SourceChanged:
    cause = f"cannot read {source}: {error.strerror or error}; it is safe to run the command again"
    return SourceChanged(cause, place=str(source))


def patience() -> Retries:
    return seen.patience if (seen := _seen.get()) else Retries(0)


def patiently(path: object, read: Callable[[], T]) -> T:
    """Tries again after a fault that may pass, and then stops the import. One that lasts is raised as it is."""
    try:
        return patience().read("", read)
    except OSError as error:
        if error.errno in LASTING:
            raise
        raise unreadable(path, error) from None


class _PatientFile(io.RawIOBase):
    def __init__(self, file: io.FileIO) -> None:
        self._file = file

    def readinto(self, room: memoryview) -> int | None:  # type: ignore[override]
        return patiently(self._file.name, lambda: self._file.readinto(room))

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = 0) -> int:
        return self._file.seek(offset, whence)

    def fileno(self) -> int:
        return self._file.fileno()

    def close(self) -> None:
        self._file.close()
        super().close()


def opened(path: str | os.PathLike[str]) -> io.BufferedReader:
    """A file that is opened and read `patiently`."""
    return io.BufferedReader(_PatientFile(patiently(path, lambda: open(path, "rb", 0))))


def contents(path: str | os.PathLike[str]) -> bytes:
    """All of a file, as it was at first sight."""
    stat(path)
    data = patiently(path, Path(path).read_bytes)
    stat(path)
    return data


def has_failures() -> bool:
    return bool((seen := _seen.get()) and seen.has_failures)


def failure(source: object) -> str | None:
    if not (seen := _seen.get()) or not seen.has_failures:
        return None
    cause: bytes | None = seen.versions.get(f"!{source!a}")
    return cause.decode(errors="surrogatepass") if cause else None


@contextmanager
def failing_alike(source: object) -> Iterator[None]:
    """Once a block has raised BadRow, each later one for that source does."""
    if cause := failure(source):
        raise BadRow(cause)
    try:
        yield
    except BadRow as error:
        if seen := _seen.get():
            seen.versions.add(f"!{source!a}", str(error).encode(errors="surrogatepass"))
            seen.has_failures = True
        raise
