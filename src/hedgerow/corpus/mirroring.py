"""Filling a `Mirror` with the part of a bucket that an import names."""

from __future__ import annotations

import io
import os
import shutil
import tempfile
from collections.abc import Collection, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import IO

from hedgerow.client.links.buckets import SCHEME, Bucket
from hedgerow.client.reading.streams import prefetch
from hedgerow.corpus import tree
from hedgerow.corpus.detect import expand
from hedgerow.corpus.formats import tars
from hedgerow.corpus.mirror import Mirror
from hedgerow.corpus.model import Options, Problem
from hedgerow.corpus.names import is_audio_file
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.links import stays_inside

_AT_ONCE = 16
_STEP_BYTES = 8 << 20
_AHEAD_BYTES = 4096
"""Usually enough for all that lies between two clips of a tar."""
_SELF_CONTAINED = (*tars.TARS, ".parquet")


def fill(mirror: Mirror, patterns: Collection[str], options: Options) -> list[Problem]:
    """Returns the objects whose keys cannot be paths."""
    sizes, problems = {}, []
    try:
        for named in (url.rstrip("/") for pattern in patterns for url in expand(pattern)):
            top = Path(mirror.path(named))
            skipping = replace(options, skip=tree.anchored(options.skip, [top, top.parent]))
            for url, size in _needed(named):
                if not stays_inside(url.removeprefix(SCHEME)):
                    problems += [Problem(url, 0, "its key is not a plain path, so it was not read")] * bool(
                        size
                    )
                elif not (options.skip and _is_skipped(Path(mirror.path(url)), top, skipping)):
                    sizes[url] = size
        _make(mirror, sizes)
    except OSError as error:
        raise InvalidInput(mirror.shown(f"cannot read the corpus in its bucket: {error}")) from None
    return problems


def _is_skipped(path: Path, named: Path, options: Options) -> bool:
    below = (each for each in (path, *path.parents) if not named.is_relative_to(each))
    return any(tree.is_skipped(each.parent, each.name, options) for each in below)


def _make(mirror: Mirror, sizes: dict[str, int]) -> None:
    others = [each for each in sizes.items() if not is_audio_file(each[0])]
    _require_room(sum(size for url, size in others if not url.lower().endswith(".tar")))
    for folder in {os.path.dirname(mirror.path(url)) for url in sizes}:
        os.makedirs(folder, exist_ok=True)
    for url, size in sizes.items():
        if size or not os.path.isdir(mirror.path(url)):  # Some tools mark a folder with an empty object.
            with open(mirror.path(url), "wb", 0) as file:
                file.truncate(size)
    mirror.copied.update(filter(None, prefetch(partial(_copy, mirror), others, _AT_ONCE)))


def _require_room(size_bytes: int) -> None:
    if size_bytes and size_bytes > shutil.disk_usage(tempfile.gettempdir()).free:
        raise InvalidInput(
            f"the corpus has {size_bytes / 1e9:,.1f} GB of files that are neither audio nor plain tars, and TMPDIR has "
            "no room for them; import fewer at once, or use --skip"
        )


def _needed(url: str) -> Iterator[tuple[str, int]]:
    """A folder's objects, or a shard alone, or all that lie beside or below a manifest."""
    name, _, key = url.removeprefix(SCHEME).partition("/")
    if not stays_inside(url.removeprefix(SCHEME)):
        raise InvalidInput(f"{url}: not a plain path in a bucket")
    bucket = Bucket(name)
    if not (found := list(bucket.sizes(key and f"{key}/"))):
        if (first := next(bucket.sizes(key), None)) is None or first[0] != key:
            raise NotFound(f"{url}: no such file or folder")
        found = (
            [first] if key.lower().endswith(_SELF_CONTAINED) else [*bucket.sizes(key[: key.rfind("/") + 1])]
        )
    return ((f"{SCHEME}{name}/{each}", size) for each, size in found)


def _copy(mirror: Mirror, listed: tuple[str, int]) -> str | None:
    """Returns its path, if all of it was copied."""
    url, size = listed
    if not size:
        return None
    with Path(path := mirror.path(url)).open("r+b", 0) as file:
        source = _Copying(url, size, file)
        if url.lower().endswith(".tar") and tars.read_all_but_audio(io.BufferedReader(source, _AHEAD_BYTES)):
            return None
        source.seek(0)
        while source.read(min(size, _STEP_BYTES)):
            pass
    return path


class _Copying(io.RawIOBase):
    """An object. Whatever is read of it is written to the same place in a file."""

    def __init__(self, url: str, size: int, file: IO[bytes]) -> None:
        self._bucket, _, self._key = url.removeprefix(SCHEME).partition("/")
        self._size, self._file = size, file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = 0) -> int:
        return self._file.seek(offset, whence)

    def readinto(self, room: memoryview) -> int:  # type: ignore[override]
        size = max(min(len(room), self._size - (at := self._file.tell())), 0)
        if len(data := Bucket(self._bucket).read(self._key, at, size)) != size:
            raise OSError(f"{self._key} changed while it was read")
        room[:size] = data
        if self._file.write(data) != size:
            raise OSError("the temporary folder is full: set TMPDIR")
        return size
