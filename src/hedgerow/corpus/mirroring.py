"""Filling a `Mirror` with the part of a bucket that an import names.

Each clip becomes an empty file in `TMPDIR`, and other files are fetched. For a named manifest, that covers
all beside or below it, less what `--skip` names.
"""

from __future__ import annotations

import io
import tempfile
from collections import deque
from collections.abc import Collection
from contextvars import copy_context
from dataclasses import replace
from pathlib import Path
from typing import IO

from hedgerow.client.links.sources import SCHEME
from hedgerow.client.reading.streams import prefetch
from hedgerow.corpus import tree, versions
from hedgerow.corpus.detect import expand
from hedgerow.corpus.formats import arrow, tars
from hedgerow.corpus.mirror import Mirror, get
from hedgerow.corpus.model import Options
from hedgerow.corpus.names import is_audio_file
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.payloads import stays_inside
from hedgerow.storage.mounts import disk_usage

_AT_ONCE = 16
_STEP_BYTES = 8 << 20
_AHEAD_BYTES = 4096
"""Usually enough for all that lies between two clips of a tar."""
_SELF_CONTAINED = (*tars.TARS, ".parquet", *arrow.SUFFIXES)


def fill(mirror: Mirror, patterns: Collection[str], options: Options) -> None:
    sizes = {}
    try:
        for named in (url.rstrip("/") for pattern in patterns for url in expand(pattern)):
            top = Path(mirror.path(named))
            skipping = replace(options, skip=tree.anchored(options.skip, [top, top.parent]))
            for url, size in _needed(mirror, named):
                if options.skip and (skipped := _skipped(path := Path(mirror.path(url)), top, skipping)):
                    mirror.skip(url if skipped == path else f"{mirror.url(str(skipped))}/")
                else:
                    sizes[url] = size
        _make(mirror, sizes)
    except OSError as error:
        raise InvalidInput(mirror.shown(f"cannot read the corpus in its bucket: {error}")) from None


def _skipped(path: Path, named: Path, options: Options) -> Path | None:
    """The highest folder above it that the user skips, or else itself, if it is skipped."""
    below = (each for each in (*reversed(path.parents), path) if not named.is_relative_to(each))
    return next((each for each in below if tree.is_skipped(each.parent, each.name, options)), None)


def _make(mirror: Mirror, sizes: dict[str, int]) -> None:
    others = [each for each in sizes.items() if not is_audio_file(each[0])]
    _require_room(sum(size for url, size in others if not url.lower().endswith(".tar")))
    for folder in {url[: url.rindex("/") + 1] for url in sizes}:
        mirror.make(folder, 0)
    # Some tools mark a folder with an empty object.
    mirror.unplaced |= {url: None for url, size in sizes.items() if not mirror.make(url, size) and size}
    context = copy_context()
    wanted = [each for each in others if each[1] and each[0] not in mirror.unplaced]
    deque(prefetch(lambda each: context.copy().run(mirror.fill, each), wanted, _AT_ONCE), 0)


def _require_room(size_bytes: int) -> None:
    if size_bytes and size_bytes > disk_usage(tempfile.gettempdir()).free:
        raise InvalidInput(
            f"the corpus has {size_bytes / 1e9:,.1f} GB of files that are neither audio nor plain tars, and TMPDIR has "
            "no room for them; import fewer at once, or use --skip"
        )


def _needed(mirror: Mirror, url: str) -> list[tuple[str, int]]:
    """A folder's objects, or a shard alone, or all that lie beside or below a manifest."""
    if not stays_inside(url.removeprefix(SCHEME)):
        raise InvalidInput(f"{url}: not a plain path in a bucket")
    if found := mirror.all_below(f"{url}/"):
        return found
    if "/" not in url.removeprefix(SCHEME) or (size := mirror.size(url)) is None:
        raise NotFound(f"{url}: no such file or folder")
    return (
        [(url, size)]
        if url.lower().endswith(_SELF_CONTAINED)
        else mirror.all_below(url[: url.rindex("/") + 1])
    )


def copy(url: str, path: str, size: int) -> bool:
    """Fills an object's hole, but for the audio in a tar. Returns whether all of it was copied."""
    with open(path, "r+b", 0) as file:
        source = _Copying(url, size, file)
        if url.lower().endswith(".tar") and tars.read_all_but_audio(io.BufferedReader(source, _AHEAD_BYTES)):
            return False
        source.seek(0)
        while source.read(min(size, _STEP_BYTES)):
            pass
    return True


class _Copying(io.RawIOBase):
    """An object. Whatever is read of it is written to the same place in a file."""

    def __init__(self, url: str, size: int, file: IO[bytes]) -> None:
        self._url, self._size, self._file = url, size, file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = 0) -> int:
        return self._file.seek(offset, whence)

    def readinto(self, room: memoryview) -> int:  # type: ignore[override]
        size = max(min(len(room), self._size - (at := self._file.tell())), 0)
        if len(data := get(self._url, at, size)) != size:
            raise versions.changed(self._url)
        room[:size] = data
        if self._file.write(data) != size:
            raise OSError("the temporary folder is full: set TMPDIR")
        return size
