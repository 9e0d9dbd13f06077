"""A corpus in a bucket is read through a temporary folder that mirrors it, so every format works as on a disk.

The mirror has each object that was named, but the audio. An audio file there is a hole of the same size, and so is
the audio in a tar. Whoever reads audio asks `remote` first. What lies outside the named folders is absent until it is
asked for, through `tree`.
"""

from __future__ import annotations

import errno
import os
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache
from itertools import islice
from typing import Self

from hedgerow.client.links import sources
from hedgerow.client.links.sources import SCHEME, Bucket
from hedgerow.corpus import versions
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import BadRow
from hedgerow.corpus.names import is_audio_file
from hedgerow.format.payloads import stays_inside

_PAGE = 1000
_NO_PATH = errno.ENAMETOOLONG, errno.EISDIR, errno.ENOTDIR, errno.EEXIST, errno.ENOENT
_open: list[Mirror] = []


class Mirror:
    """Its URLs of folders end in a slash. What asks the bucket raises `OSError`."""

    def __init__(
        self, places: Callable[[], Mapping[str, str]], copy: Callable[[str, str, int], bool]
    ) -> None:
        """`copy` fills a hole, given its URL, its path and its size, and says whether it did so wholly."""
        self.places, self._copy = cache(places), copy
        self.copied: dict[str, bool] = {}
        """The files that are no mere holes, each with whether it is whole."""
        self.unplaced: dict[str, None] = {}
        """The objects whose keys cannot be paths, and that nothing has read."""
        self.skipped: dict[str, list[str]] = {}
        """By folder, what `--skip` kept out of it but audio. A reader may still ask for those by name."""
        self._skipped_folders: set[str] = set()
        self._folder: tempfile.TemporaryDirectory[str] | None = None
        self._top = "\0"
        self._sizes = Lookup()  # of all that any listing gave
        self._folders: dict[str, bool] = {}  # each with whether audio was seen in it
        self._listings: dict[str, Iterator[tuple[str, int]] | None] = {}  # of single folders; None once ended
        self._named: set[str] = set()  # the folders that were listed with all below them
        self._shown: set[str] = set()
        self._made: set[str] = set()
        self.unlisted: set[str] = set()
        """The folders that the bucket would not list."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._sizes.__exit__()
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

    def all_below(self, folder: str) -> list[tuple[str, int]]:
        found = list(self._list(folder, ""))
        self._named.add(folder)
        return found

    def size(self, url: str) -> int | None:
        """None if there is no such object. A folder may be vast, so each question lists only a page more of it."""
        is_known = self._sizes.get(url) is not None
        with suppress(PermissionError):  # A policy may allow only a longer prefix.
            is_known = is_known or self._list_more(url[: url.rindex("/") + 1])
        if not is_known:
            any(each == url for each, _ in islice(self._list(url, "/"), _PAGE))
        found: int | None = self._sizes.get(url)
        return found

    def has_folder(self, folder: str) -> bool:
        if folder not in self._folders:
            self._list_more(folder)
        return folder in self._folders

    def has_seen_audio(self, folder: str) -> bool:
        return self._folders.get(folder, False)

    def show(self, folder: str) -> None:
        """Gives it its entries, as holes and empty folders."""
        is_whole = self._is_named(folder) and self._skipped_folders.isdisjoint(_folders_of(folder))
        if folder not in self._shown and not is_whole:
            for url, size in sorted(self._list(folder, "/"), key=lambda each: not each[0].endswith("/")):
                if not os.path.lexists(self.path(url)):
                    self.make(url, size)
            self._shown.add(folder)

    def skip(self, url: str) -> None:
        if url not in self._skipped_folders and not is_audio_file(url):
            folder = url.rstrip("/").rpartition("/")[0]
            self.skipped.setdefault(f"{folder}/", []).append(url[len(folder) + 1 :])
        if url.endswith("/"):
            self._skipped_folders.add(url)

    def make(self, url: str, size: int) -> bool:
        """A hole or a folder. False if its key cannot be a path."""
        if not stays_inside(url.removeprefix(SCHEME).removesuffix("/")):
            return False
        folder, name = os.path.split(path := self.path(url))
        try:
            if folder not in self._made:
                os.makedirs(folder, exist_ok=True)
                self._made.add(folder)
            if name:
                with open(path, "wb", 0) as file:
                    file.truncate(size)
        except OSError as error:
            if error.errno not in _NO_PATH:
                raise
            return False
        return bool(name) or not size

    def fill(self, listed: tuple[str, int]) -> None:
        url, size = listed
        self.copied[self.path(url)] = self._copy(url, self.path(url), size)

    def _is_named(self, folder: str) -> bool:
        return not self._named.isdisjoint(_folders_of(folder))

    def _list_more(self, folder: str) -> bool:
        """Whether all that lies directly in it is now known."""
        if self._is_named(folder):
            return True
        rest = self._listings.pop(folder, self._list(folder, "/"))  # One that fails is not put back.
        self._listings[folder] = rest if rest and len(list(islice(rest, _PAGE))) == _PAGE else None
        return not self._listings[folder]

    def _list(self, start: str, delimiter: str) -> Iterator[tuple[str, int]]:
        name, _, prefix = start.removeprefix(SCHEME).partition("/")
        for key, size, tag in Bucket(name, versions.patience()).listing(prefix, delimiter):
            self._sizes.add(url := f"{SCHEME}{name}/{key}", size)
            if size or tag:  # A folder has neither.
                versions.note(url, versions.of_object(url, tag))
            for folder in _folders_of(url):
                self._folders.setdefault(folder, False)
            self._folders[folder] |= is_audio_file(key)
            yield url, size


def _folders_of(url: str) -> Iterator[str]:
    """From the bucket down."""
    end = len(SCHEME)
    while end := url.find("/", end) + 1:
        yield url[:end]


def of(path: object) -> tuple[Mirror, str] | None:
    """The mirror that a path lies in, and its URL."""
    for mirror in tuple(_open):
        if isinstance(path, str | os.PathLike) and (url := mirror.url(os.fspath(path))):
            return mirror, url
    return None


def bucket_of(path: object) -> str | None:
    return found[1].split("/")[2] if (found := of(path)) else None


def remote(path: object) -> str | None:
    """The URL from which this file's audio must be read, if it is a mirror's."""
    found = of(path) if _open else None
    return found[1] if found and not found[0].copied.get(found[0].path(found[1])) else None


def get(url: str, offset: int, size: int) -> bytes:
    """Of the object as it was at first sight. Less, if it ends."""
    bucket, _, key = url.removeprefix(SCHEME).partition("/")
    return Bucket(bucket, versions.patience()).read(
        key, offset, size, lambda tag: versions.require(url, versions.of_object(url, tag))
    )


def read(path: str, offset: int, size: int) -> bytes:
    """The same, for a row whose file is `remote`. A fault that is not the object's own stops the import."""
    found = of(path)
    assert found
    found[0].unplaced.pop(url := found[1], None)
    try:
        return get(url, offset, size)
    except (FileNotFoundError, PermissionError) as error:
        raise BadRow(f"cannot read {url}: {error}") from None
    except OSError as error:
        raise versions.unreadable(url, error) from None
