"""Finds a row's clip by its name, in whichever folder or tar it lies.

If a table gives no path, or no audio is where it points, each clip is found by name in the folders and tars
under the corpus or `--audio-root`. Of several, the one in a folder named like the table wins. Other doubts
are reported, as where names start again in each folder. A table's gzipped tars are unpacked in `TMPDIR`. For
a table with no paths, named without its folder, only loose files within three levels are tried. Its first id
must name one, and be a word of six characters or more.
"""

from __future__ import annotations

import os
import threading
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from pathlib import Path
from typing import NamedTuple

from hedgerow.corpus import mirror, text, tree, versions
from hedgerow.corpus.formats.tars import Member, Tar, first_names
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import Guess, Reading, Recording, Span, Unreadable
from hedgerow.corpus.names import is_audio_file, words_of
from hedgerow.corpus.tree import Locator

NEAR_DEPTH = 3
NAMES_COMPARED = 20  # to see whether names start again in another folder
TELLING_NAME = 6  # characters; a shorter name, or a number, may be some other file's by chance
_SPLITS = {"train", "dev", "test", "valid", "validation", "val", "eval"}


class _Clip(NamedTuple):
    place: str  # within the index's folder; a tar counts as a folder
    tar: str = ""
    offset: int = 0
    size: int = 0


class Clips:
    """The audio files and the members of tars under a folder. `near` keeps to the files of a few levels."""

    def __init__(self, folder: Path, reading: Reading, near: bool) -> None:
        self.folder, self._map = folder, Lookup()
        self.words: set[str] = set()  # in the names of the folders that hold any
        self.gzipped: set[str] = set()
        self.manifests: list[set[str]] = []  # a cache: the words in the path of each
        self.count = 0
        self._claimed: set[str] = set()
        self._firsts, self._run = Lookup(), ("", 0)  # a few names of each folder
        self.owned = Lookup()  # the clips that a manifest has found in a folder named like itself
        self.folders_with = lru_cache(256)(self._folders_with)
        for below, files in tree.walk(folder, reading.options, NEAR_DEPTH if near else -1):
            base = os.path.join(below.relative_to(folder), "").removeprefix("./")
            before = self.count
            for name in files if text.is_text(base) else ():
                if is_audio_file(name) and text.is_text(name):
                    self._add(_Clip(base + name))
                elif not near and text.is_text(name) and any(map(is_audio_file, first_names(below / name))):
                    self._add_tar(base + name, reading)
            self.words.update(words_of(base) if self.count > before else ())

    def _add(self, clip: _Clip) -> None:
        self.count += 1
        self._map.add(f"{tree.stem(clip.place)}/{clip.place}/{self.count}", clip)
        folder, _, name = clip.place.rpartition("/")
        self._run = folder, self._run[1] + 1 if folder == self._run[0] else 1
        if self._run[1] <= NAMES_COMPARED:
            self._firsts.add(f"{folder}//{name}", name)

    def first_names(self, folder: str) -> list[str]:
        return self._firsts.starting(f"{folder}//")[:NAMES_COMPARED]

    def _folders_with(self, name: str) -> set[str]:
        places = (clip.place.rpartition("/") for clip in self.named(tree.stem(name)))
        return {folder for folder, _, file in places if file == name}

    def _add_tar(self, name: str, reading: Reading) -> None:
        self.words.update(words_of(name))
        with Tar(self.folder / name) as tar:
            members = list(tar.members())
        if tar.compressed:
            self.gzipped.add(name)
        if tar.damage:
            reading.note(str(tar.damage))
            del members[-1:]
        for member in members:
            if member.size >= 0 and is_audio_file(member.name) and tree.stem(member.name)[:1] != ".":
                self._add(_Clip(f"{name}/{member.name}", name, member.offset, member.size))
            else:
                reading.note(f"only the audio files in {self.folder / name} were read")

    def named(self, stem: str, below: str = "") -> list[_Clip]:
        return [_Clip(*clip) for clip in self._map.starting(f"{stem}/{below}")] if stem else []

    def claim(self, clip: _Clip) -> None:
        self._claimed.add(clip.tar)
        self._map.add(f"/{clip.place}", True)

    def unclaimed(self) -> Iterator[str]:
        """The clips that no row took, in tars that rows took others from."""
        for _, clip in self._map.items() if self._claimed else ():
            if clip is not True and clip[1] in self._claimed and not self._map.get(f"/{clip[0]}"):
                yield str(self.folder / clip[0])


@dataclass(eq=False)
class _Gzipped:
    """Unpacks its tar when a member is first read. The copy goes with the last row that points here."""

    path: Path
    _tar: Tar | None = field(default=None, repr=False)
    _lock: threading.Lock = field(default_factory=threading.Lock, repr=False)

    def __call__(self, offset: int, size: int) -> bytes:
        with self._lock:
            self._tar = self._tar or Tar(self.path)
        return self._tar.read(Member("its audio", offset, size))

    def __del__(self) -> None:
        if self._tar:
            self._tar.__exit__()


class Finder(Locator):
    """Also looks by name, for the rows of one manifest."""

    def __init__(self, roots: list[Path], manifest: Path, reading: Reading) -> None:
        super().__init__(roots, reading.options)
        self._reading = reading
        self._top = Path(reading.options.audio_root or reading.root)
        home = "" if reading.options.audio_root else os.path.join(manifest.parent.relative_to(self._top), "")
        self._home = home.removeprefix("./")
        self._words = set(words_of(self._home + manifest.stem))
        self._near = False
        self._has_audio = lru_cache(1024)(_has_audio)
        self._gzipped: dict[str, _Gzipped] = {}
        self._closer: dict[str, bool] = {}
        self._twin_of = lru_cache(1024)(self._find_twin)

    @property
    def _clips(self) -> Clips:
        known, key = self._reading.clips, (self._top, self._near)
        clips: Clips = known.get(key) or known.setdefault(key, Clips(self._top, self._reading, self._near))
        return clips

    def has_clips_for(self, sample: object) -> bool:
        """Whether a table that names no audio is about clips. Unless told where, it takes this id to show that."""
        if not self._options.audio or self._reading.keys:
            return False
        if self._reading.in_folder or self._options.audio_root:
            return self._clips.count > 0
        self._near = True
        is_telling = isinstance(sample, str) and len(sample) >= TELLING_NAME and not sample.isdigit()
        return is_telling and self.knows(str(sample))

    def knows(self, name: str) -> bool:
        return bool(self._fitting(name, ""))

    def find(self, written: object, sample: str = "") -> Recording:
        """The path as written, unless no audio is there. An id that is not that file's name may be the clip's."""
        file = self(written)
        if type(file) is not str or type(written) is not str or not self._options.audio:
            return file
        folder, is_audio = file.rpartition("/")[0], is_audio_file(file)
        if (is_audio and self._has_audio(folder)) or tree.exists(file) is not False:
            return file
        if is_audio and (place := mirror.of(folder)) and place[0].has_seen_audio(f"{place[1]}/"):
            return file
        found = self.named(os.path.normpath(written))
        if not found and sample and tree.stem(sample) != tree.stem(written):
            found = self.named(sample)
        return Guess(found, by_id=False) if found else file

    def named(self, name: str) -> Recording | None:
        """The one clip whose path ends in this name, which need not have its suffix."""
        clips = self._fitting(name, below := self._home)
        if not clips and self._home:
            below = ""
            clips = [clip for clip in self._fitting(name, "") if not self._is_anothers(clip)]
        if self._words & self._clips.words & _SPLITS:  # names may start again in each split
            clips = [
                clip for clip in clips if _words(clip) & self._words & _SPLITS or not _words(clip) & _SPLITS
            ]
        if len(clips) > 1:
            most = max(len(_words(clip) & self._words) for clip in clips)
            clips = [clip for clip in clips if len(_words(clip) & self._words) == most]
        if len(clips) > 1:
            return only([str(self._top / clip.place) for clip in clips[:5]], name, self._top)
        if clips and (doubt := self._doubt(clips[0], name, below)):
            return Unreadable(
                f"its audio may be missing: {self._top / clips[0].place} has its name, but {doubt}; "
                "say where with --audio-root"
            )
        return self._recording(clips[0]) if clips else None

    def needed(self, name: str) -> Recording:
        return Guess(self.named(name) or only([], name, self._top / self._home), by_id=True)

    def _doubt(self, clip: _Clip, name: str, below: str) -> str | None:
        """Why the one clip that is left may be another's, whose namesake is missing."""
        if (twin := self._twin_of(clip.place.rpartition("/")[0], name.rpartition("/")[0], below)) is not None:
            return f"names start again in {self._top / twin}"
        if self._home or len(self._reading.manifests) < 2:
            return None
        if self._is_anothers(clip):
            self._reading.wants_audio_in(self._top)  # only a second pass knows what all the others took
            if self._reading.final and self._clips.owned.get(clip.place):
                return "belongs to another manifest"
        elif not self._reading.final and _words(clip) & self._words:
            self._clips.owned.add(clip.place, True)
        return None

    def _find_twin(self, folder: str, ending: str, below: str) -> str | None:
        """Another folder with clips of the same names, which suits the manifest no less."""
        names, own = self._clips.first_names(folder), len(self._words.intersection(words_of(folder)))
        shared = Counter(other for name in names for other in self._clips.folders_with(name) - {folder})
        for other, count in sorted(shared.items()):
            if f"{other}/".startswith(below) and (not ending or f"/{other}".endswith(f"/{ending}")):
                theirs = len(self._words.intersection(words_of(other)))
                if theirs > own or (theirs == own and count > max(1, len(names) // 2)):
                    return other
        return None

    def _fitting(self, name: str, below: str) -> list[_Clip]:
        clips = self._clips.named(tree.stem(name), below)
        places = (clip.place if is_audio_file(name) else clip.place.rpartition(".")[0] for clip in clips)
        return [clip for clip, place in zip(clips, places, strict=True) if f"/{place}".endswith(f"/{name}")]

    def _is_anothers(self, clip: _Clip) -> bool:
        """Whether its folder has more in common with the path of another manifest."""
        folder = clip.place.rpartition("/")[0]
        if folder not in self._closer:
            words = _words(clip)
            self._closer[folder] = any(
                len(words & other) > len(words & self._words) for other in self._rivals
            )
        return self._closer[folder]

    @cached_property
    def _rivals(self) -> list[set[str]]:
        if not (rivals := self._clips.manifests):
            paths = (path for path in self._reading.manifests if path.is_relative_to(self._top))
            rivals += [set(words_of(os.path.splitext(path.relative_to(self._top))[0])) for path in paths]
        return rivals

    def _recording(self, clip: _Clip) -> Recording:
        if not clip.tar:
            return os.path.join(self._top, clip.place)
        self._clips.claim(clip)
        tar = self._top / clip.tar
        if clip.tar not in self._clips.gzipped:
            return Span(str(tar), clip.offset, clip.size)
        self._reading.wants_audio_in(tar)  # or a first pass that is kept would keep every copy
        return Span(str(tar), clip.offset, clip.size, self._gzipped.setdefault(clip.tar, _Gzipped(tar)))


def _words(clip: _Clip) -> set[str]:
    return set(words_of(clip.place.rpartition("/")[0]))


def _has_audio(folder: str) -> bool:
    try:
        with versions.patiently(folder, lambda: os.scandir(folder or "/")) as entries:
            return any(is_audio_file(entry.name) for entry in entries)
    except OSError:
        return False


def only(files: list[str], name: str, folder: Path) -> Recording:
    if len(files) > 1:
        return Unreadable(f"its audio could be {' or '.join(files)}; choose with --audio-root or --skip")
    missing = f"audio file not found: none is named {name} under {folder}; say where with --audio-root"
    return files[0] if files else Unreadable(missing)
