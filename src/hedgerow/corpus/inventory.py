"""Accounts for every file under the folders that are imported: it was read, or it is named as unread."""

from __future__ import annotations

import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain, compress, filterfalse, islice
from pathlib import Path

import numpy as np
import pyarrow as pa

from hedgerow.corpus import sound, tree
from hedgerow.corpus.formats import TARS, parquet
from hedgerow.corpus.formats.tars import first_names
from hedgerow.corpus.lookup import Hashes, Lookup
from hedgerow.corpus.model import Audio, Chunk, Command, Problem, Reading, Span, recording_of
from hedgerow.corpus.names import is_audio_file, is_checksum, is_named_text
from hedgerow.corpus.packing import POINTER, START_BYTES, is_pointer
from hedgerow.errors import InvalidInput

NAMES_SHOWN = 20  # for each suffix; the rest are counted
TEXTS_OPENED = 200  # for each suffix, to see whether they hold transcripts

_NO_TRANSCRIPTS = re.compile(
    r"(?i)(readme|licen[cs]e|(utt|spk|reco)2).*|.*\.(scp|rttm|uem|ya?ml|py|sh|log|m3u)"
)
_BETWEEN_WORDS = re.compile(r"""[\s,;|"'()\[\]{}:]+""")


class Inventory:
    """Give it the first pass's chunks, and then `close` it. It keeps 8 bytes for each file that was read."""

    def __init__(self, folders: list[Path], reading: Reading) -> None:
        self._folders, self._reading = folders, reading
        self._real = lru_cache(4096)(os.path.realpath)
        self._read = Hashes()
        self._links: set[str] | None = None  # the targets of links that were read
        self._clips = Lookup()
        self._others: dict[str, list[str]] = defaultdict(list)
        self._counts = Counter[str]()

    def enter(self, audio: Iterable[Audio] = ()) -> None:
        """Records the files of this audio, and those that the reader has used since the last call."""
        used = self._reading.used
        if self._folders:
            paths = [row if type(row) is str else recording_of(row) for row in audio]
            files = [path for path in paths if type(path) is str]
            for other in paths if len(files) < len(paths) else ():
                if isinstance(other, Span | Command):
                    files += [other.path] if isinstance(other, Span) else other.text.split()
            self._read.add(self._keys([*files, *map(str, used)]))
        used.clear()

    def _keys(self, paths: list[str]) -> list[tuple[str, str]]:
        real = self._real
        parts = (path.rpartition("/") for path in paths if "\0" not in path)
        return [(real(folder), name) for folder, _, name in parts]

    def close(self, chunks: Iterable[Chunk | Problem], silent: bool) -> None:
        """Raises if rows would land without the audio or the transcripts that lie beside them.

        `silent` says that there are rows, and that none has audio.
        """
        self.enter()
        for folder in self._folders:
            for path in self._unread(folder):
                if _holds_clips(path):
                    if self._is_linked(path):
                        continue
                    self._clips.add(os.fsencode(path).decode(errors="replace"), None)
                else:
                    self._list(path)
        for clips in self._reading.clips.values() if self._folders else ():
            for path in clips.unclaimed():
                self._clips.add(os.fsencode(path).decode(errors="replace"), None)
        if self._reading.options.audio and silent and (first := next(self._clips.items(), None)):
            raise InvalidInput(
                f"{first[0]} is audio, but no row names any; say which column does with --audio-column, "
                "or use --no-audio"
            )
        if text := self._transcripts(chunks):
            cause = self._reading.refused.get(Path(text), "its layout is not one that is read")
            raise InvalidInput(
                f"{text} seems to hold text for clips that would be imported without any ({cause}); import a "
                f"manifest that has both, or leave it out with --skip '*{Path(text).suffix or Path(text).name}'"
            )

    def _unread(self, folder: Path) -> Iterator[str]:
        files, folders = tree.entries(folder, self._reading.options)
        real = self._real(str(folder))
        missed = np.flatnonzero(~self._read.has((real, name) for name in files))
        names = [files[place] for place in missed.tolist()] + [
            f"{name}/" for name in folders if name[0] == "."
        ]
        yield from (os.path.join(folder, name) for name in sorted(names))
        for child in tree.subfolders(folder, sorted(name for name in folders if name[0] != ".")):
            yield from self._unread(child)

    def _is_linked(self, path: str) -> bool:
        """Whether the file was read under another name."""
        if self._links is None:
            clips = (clip for top in self._folders for clip in tree.clips_under(top, self._reading.options))
            links = [clip for clip in clips if os.path.islink(clip)]
            self._links = set(map(os.path.realpath, compress(links, self._read.has(self._keys(links)))))
        real = os.path.realpath(path)
        return real in self._links or bool(self._read.among(self._keys([real])))

    def _list(self, path: str) -> None:
        suffix = os.path.splitext(path)[1].lower()
        self._counts[suffix] += 1
        if self._counts[suffix] <= TEXTS_OPENED:
            self._others[suffix].append(path)

    def _transcripts(self, chunks: Iterable[Chunk | Problem]) -> str | None:
        """An unread file that seems to be about clips that have no transcript, by its name or by its words."""
        paths = [path for paths in self._others.values() for path in paths if _may_be_transcripts(path)]
        lines = {path: _lines(path) for path in paths}
        if not any(lines[path] or _is_named_transcripts(path) for path in paths):
            return None
        titles = {path: Path(path).stem.lower() for path in paths}
        words = {tree.stem(word) for said in lines.values() for line in said for word in line}
        whole, starts = set(titles.values()), set[str]().union(*map(_starts, titles.values()))
        bare, begin, begun = set(), set(), set()  # titles begin a clip's name, or are begun by it
        for name in (name for chunk in chunks for name in _without_text(chunk)):
            bare.add(name if name in words else "")
            begin |= whole & _starts(name.lower())
            begun |= starts & {name.lower()}
        for path, said in lines.items() if bare else ():
            about = [line for line in said if not bare.isdisjoint(map(tree.stem, line))]
            with_words = sum(any(map(str.isalpha, line - bare)) for line in about)
            names_clips = any(
                is_audio_file(word) and tree.stem(word) in bare for line in about for word in line
            )
            if (
                _is_named_transcripts(path)
                or (said and (titles[path] in begin or _starts(titles[path]) & begun))
                or (with_words and 2 * with_words >= len(said))
                or (names_clips and Path(path) in self._reading.refused)
            ):
                return path
        return None

    def unread(self) -> list[Path]:
        """The first files of each suffix that were not read, and hold no clips."""
        return [Path(path) for paths in self._others.values() for path in paths]

    def lost(self, is_error: bool) -> Iterator[Problem]:
        """The unread clips. If they are no error, they join the other files in `notes`."""
        with self._clips:
            tarred = (os.fsdecode(path) for _, path in self._reading.tarred.items() if path)
            unskipped = (
                path for path in tarred if not tree.is_skipped(*os.path.split(path), self._reading.options)
            )
            for path in chain((path for path, _ in self._clips.items()), unskipped):
                if is_error:
                    cause = (
                        "it holds audio that no manifest names; name the manifests to import, or use --skip"
                    )
                    yield Problem(path, 0, cause)
                else:
                    self._list(path)

    def notes(self) -> Iterator[str]:
        for suffix, paths in self._others.items():
            more = self._counts[suffix] - NAMES_SHOWN
            rest = f", and {more:,} more named *{suffix}" if more > 0 else ""
            yield f"not read: {', '.join(paths[:NAMES_SHOWN])}{rest}"
            if pointer := next((path for path in paths if is_pointer(_start(path, START_BYTES))), None):
                yield f"{pointer} is {POINTER}"
        refused = self._reading.refused
        unread = compress(refused.items(), ~self._read.has(self._keys(list(map(str, refused)))))
        for path, cause in islice(unread, NAMES_SHOWN):
            if path.suffix.lower() != ".txt":
                yield f"not a manifest: {cause}"


def _start(path: str, size: int) -> bytes:
    try:
        if os.path.isfile(path):
            with open(path, "rb") as file:
                return file.read(size)
    except OSError:
        pass
    return b""


def _holds_clips(path: str) -> bool:
    name = os.path.basename(path).lower()
    if (is_audio_file(name) and name[0] != ".") or sound.suffix_of(_start(path, 64)):
        return True
    if name.endswith(TARS) and os.path.isfile(path):
        return not (names := first_names(path)) or any(map(is_audio_file, names))
    try:
        return name.endswith(".parquet") and os.path.isfile(path) and parquet.holds_audio(path)
    except (OSError, ValueError, pa.ArrowException):
        return True  # it cannot be shown to hold none


def _may_be_transcripts(path: str) -> bool:
    name = os.path.basename(path)
    return name[:1] not in ("", ".") and not _NO_TRANSCRIPTS.fullmatch(name)


def _starts(name: str) -> set[str]:
    """`a_1` and `a_1_mic2` are both starts of the second."""
    return {name[: end.start()] for end in re.finditer(r"(?<=.)(?:[-_. ]|$)", name)}


def _is_named_transcripts(path: str) -> bool:
    return re.search(r"(?i)transcript|\btrans\b", os.path.basename(path)) is not None


def _lines(path: str) -> list[set[str]]:
    """The words on each of the first lines of a text. A number counts only where an id would be."""
    data = _start(path, 4096)
    wide = data.startswith((b"\xff\xfe", b"\xfe\xff"))
    text = data.decode("utf-16" if wide else "utf-8-sig", "replace")
    lines = [] if "\0" in text else [line for line in text.splitlines()[:50] if not is_checksum(line)]
    words = (list(filter(None, _BETWEEN_WORDS.split(line))) for line in lines)
    return [{line[0], *filterfalse(str.isdigit, line)} for line in words if line]


def _without_text(chunk: Chunk | Problem) -> Iterator[str]:
    """The ids and the files' stems of the rows that have audio and no transcript."""
    if isinstance(chunk, Problem):
        return
    bare = np.ones(len(chunk), bool)
    for name in chunk.table.column_names:
        if is_named_text(name):
            bare &= chunk.table[name].is_null().to_numpy()
    ids = chunk.table["id"].to_pylist() if bare.any() else []
    for row in np.flatnonzero(bare).tolist():
        if (recording := recording_of(chunk.audio[row])) is not None:
            yield ids[row]
            yield tree.stem(recording if isinstance(recording, str) else ids[row])
