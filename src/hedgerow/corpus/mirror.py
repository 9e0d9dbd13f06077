"""A corpus in a bucket is read through a temporary folder that mirrors it, so every format works as on a disk.

The mirror has each object but the audio. An audio file there is a hole of the same size, and so is the audio in a
tar. Whoever reads audio asks `remote` first.
"""

from __future__ import annotations

import os
import tempfile
from collections.abc import Callable, Mapping
from functools import cache
from typing import Self

from hedgerow.client.links import sources
from hedgerow.client.links.buckets import SCHEME, Bucket
from hedgerow.corpus.model import BadRow

_open: list[Mirror] = []


class Mirror:
    def __init__(self, places: Callable[[], Mapping[str, str]]) -> None:
        self.places = cache(places)
        self.copied: set[str] = set()
        """The files that it has whole."""
        self._folder: tempfile.TemporaryDirectory[str] | None = None
        self._top = "\0"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._folder:
            _open.remove(self)
            self._folder.cleanup()

    @property
    def is_used(self) -> bool:
        return self._folder is not None

    def path(self, url: str) -> str:
        if not self._folder:
            self._folder = tempfile.TemporaryDirectory(prefix="hedgerow-")
            self._top = os.path.join(os.path.realpath(self._folder.name), "")
            _open.append(self)
        return self._top + url.removeprefix(SCHEME)

    def path_if_placed(self, url: str) -> str | None:
        """For a URL in a manifest, which may be a stranger's."""
        return self.path(url) if url.startswith(SCHEME) and sources.place_of(url, self.places()) else None

    def url(self, path: str) -> str | None:
        path = os.path.normpath(path)
        return SCHEME + path.removeprefix(self._top) if path.startswith(self._top) else None

    def shown(self, text: str) -> str:
        """With URLs in the place of its own paths."""
        return text.replace(self._top, SCHEME)


def remote(path: object) -> str | None:
    """The URL from which this file's audio must be read, if it is a mirror's."""
    for mirror in tuple(_open):
        if isinstance(path, str) and (url := mirror.url(path)) and mirror.path(url) not in mirror.copied:
            return url
    return None


def read(url: str, offset: int, size: int) -> bytes:
    """Less, if the object ends."""
    bucket, _, key = url.removeprefix(SCHEME).partition("/")
    try:
        return Bucket(bucket).read(key, offset, size)
    except OSError as error:
        raise BadRow(f"cannot read {url}: {error}") from None
