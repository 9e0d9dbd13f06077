"""An import reads a file several times, and must find it the same each time, or stop.

That holds for a failure too: what could not be read to decide about a row is not read later to store it.
"""

from __future__ import annotations

import errno
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVar

from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import BadRow
from hedgerow.errors import SourceChanged

T = TypeVar("T")

ABSENT = errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG
LASTING = (*ABSENT, errno.EACCES, errno.EPERM, errno.EISDIR, errno.EINVAL)
_PAUSES_SECONDS = 0.1, 0.5


class _Seen:
    def __init__(self, versions: Lookup) -> None:
        self.versions, self.has_failures = versions, False


_seen: ContextVar[_Seen | None] = ContextVar("seen", default=None)


@contextmanager
def noting() -> Iterator[None]:
    """For one import. Its threads need a copy of this context."""
    with Lookup() as versions:
        before = _seen.set(_Seen(versions))
        try:
            yield
        finally:
            _seen.reset(before)


def note(source: str, version: str, sign: str = "") -> bool:
    """Whether this is the version that was seen first, by that sign. An empty one says nothing."""
    if not version or not (seen := _seen.get()):
        return True
    return seen.versions.add(key := sign + ascii(source), version) or bool(seen.versions.get(key) == version)


def is_noted(source: str, sign: str) -> bool:
    return bool((seen := _seen.get()) and seen.versions.get(sign + ascii(source)))


def require(source: str, version: str, sign: str = "") -> None:
    if not note(source, version, sign):
        raise changed(source)


def stat(path: str | os.PathLike[str], descriptor: int | None = None) -> os.stat_result:
    """Of a file, which may be open, as it was at first sight."""
    info = patiently(path, lambda: os.stat(path if descriptor is None else descriptor))
    require(name := os.fspath(path), f"{info.st_size} {info.st_mtime_ns}")
    # Another file differs in both. FUSE may number one file anew, and a chmod moves its ctime.
    if not any([note(name, str(info.st_ino), "inode"), note(name, str(info.st_ctime_ns), "ctime")]):
        raise changed(name)
    return info


def changed(source: str) -> SourceChanged:
    return SourceChanged(f"{source} changed while it was read; run the command again", place=source)


def unreadable(source: object, error: OSError) -> SourceChanged:
    cause = f"cannot read {source}: {error.strerror or error}; it is safe to run the command again"
    return SourceChanged(cause, place=str(source))


def patiently(path: object, read: Callable[[], T]) -> T:
    """Tries again after a fault that may pass, and then stops the import. One that lasts is raised as it is."""
    pauses = iter(_PAUSES_SECONDS)
    while True:
        try:
            return read()
        except OSError as error:
            if error.errno in LASTING:
                raise
            if (pause := next(pauses, None)) is None:
                raise unreadable(path, error) from None
        time.sleep(pause)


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
