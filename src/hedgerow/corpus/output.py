"""An export's folder, which cannot be taken for whole until it is.

In a folder that cannot be renamed, such as a mount point, the files appear one by one, and then
`.export.unfinished` is deleted.
"""

from __future__ import annotations

import hashlib
import os
import re
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from itertools import islice
from pathlib import Path

from hedgerow.corpus import sound
from hedgerow.corpus.model import Tally
from hedgerow.corpus.names import UNFINISHED
from hedgerow.errors import AlreadyExists
from hedgerow.storage import syncing

CLIPS_PER_FOLDER = 1000


def require_empty(folder: Path, but: str = "") -> None:
    if folder.exists() and (not folder.is_dir() or any(path.name != but for path in folder.iterdir())):
        raise _taken(folder)


def _taken(folder: Path) -> AlreadyExists:
    if os.path.lexists(folder / UNFINISHED):
        return _unfinished(folder)
    return AlreadyExists(f"{folder} is not an empty folder; an export never overwrites")


def _unfinished(folder: Path) -> AlreadyExists:
    return AlreadyExists(f"{folder} holds an export that has not finished; if none is running, delete it")


def _aside(folder: Path) -> Path:
    """Where the folder lies while its files get their names. Only the run that made this claims or moves it."""
    folder = folder.resolve()
    return folder.parent / f".export-{hashlib.sha256(os.fsencode(folder.name)).hexdigest()[:12]}"


@contextmanager
def _kept_in_place(folder: Path) -> Iterator[None]:
    try:
        (aside := _aside(folder)).mkdir()
    except FileExistsError:
        raise _unfinished(aside) from None
    except OSError:  # Its parent is not ours, so no run of ours moves it.
        yield
        return
    try:
        yield
    finally:
        aside.rmdir()


@dataclass
class Output:
    folder: Path
    shard_bytes: int
    tally: Tally
    text_column: str | None  # "" says that there is none
    texts: Sequence[str]  # the columns that may hold a manifest's transcript, best first
    has_audio: Callable[[], bool]
    _names: list[str] = field(default_factory=list)
    _clips: int = 0
    _clip_paths: bytearray = field(default_factory=bytearray)  # one a line, which takes the least memory
    # All is written in this hidden folder. No other run has its name, so it proves that the claim still holds.
    _draft: str = field(default_factory=lambda: f".{os.urandom(8).hex()}.partial")

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Publishes what the block writes, or else deletes it, and nothing more."""
        self.claim()
        try:
            syncing.sync_folder(self.folder)
            with _synced_afterwards(self.folder.resolve()):
                yield
            (self.folder / self._draft).stat()  # or else the folder is no longer this run's to move
        except BaseException:
            self._discard()
            raise
        self._publish()

    def claim(self) -> None:
        """Keeps other exports out of the folder, and imports."""
        require_empty(self.folder)
        if not self.folder.parent.is_dir():
            syncing.make_folder(self.folder.parent)
        with _kept_in_place(self.folder):
            syncing.make_folder(self.folder)
            try:
                (self.folder / UNFINISHED).touch(exist_ok=False)
            except FileExistsError:
                raise _taken(self.folder) from None
        try:
            require_empty(self.folder, but=UNFINISHED)
            (self.folder / self._draft).mkdir()
        except (AlreadyExists, OSError) as error:
            (self.folder / UNFINISHED).unlink()
            raise _taken(self.folder) if isinstance(error, AlreadyExists) else error from None

    def _discard(self, files: int = 0, folders: Sequence[str] = ()) -> None:
        """Takes back what was published, and deletes the draft and the mark. With no draft, they are another run's."""
        with suppress(OSError):
            (self.folder / self._draft).stat()
            (self.folder / UNFINISHED).touch()
            for name, draft in islice(self._files(), files):
                if not draft.exists():
                    (self.folder / name).rename(draft)
            for name in reversed(folders):
                with suppress(OSError):  # It was not made, or holds someone else's file.
                    (self.folder / name).rmdir()
            shutil.rmtree(self.folder / self._draft)
            syncing.sync_folder(self.folder)
            (self.folder / UNFINISHED).unlink()

    def _drafted(self, name: str) -> Path:
        return self.folder / self._draft / f".{name}.partial"

    def file(self, name: str) -> Path:
        """Where to write a shard or a manifest, which is hidden until the end."""
        self._names.append(name)
        return self._drafted(name)

    def clip(self, sample: str, data: bytes) -> str:
        """Saves audio and returns its path within the folder. Its number makes that unique."""
        folder, number = divmod(self._clips, CLIPS_PER_FOLDER)
        if not self._clips:
            self._drafted("audio").mkdir()
        if number == 0:
            (self._drafted("audio") / f"{folder:05}").mkdir()
        self._clips += 1
        name = re.sub(r"[^A-Za-z0-9_-]+", "_", sample)[:100]
        path = f"{folder:05}/{number:03}-{name}.{sound.suffix_of(data) or 'bin'}"
        with open(f"{self._drafted('audio')}/{path}", "xb") as file:
            file.write(data)
        self._clip_paths += f"{path}\n".encode()
        return f"audio/{path}"

    def _files(self) -> Iterator[tuple[str, Path]]:
        """Each one's name and draft, with the audio first."""
        audio = self._drafted("audio")
        for line in re.finditer(rb".+", self._clip_paths):
            path = line[0].decode()
            yield f"audio/{path}", audio / path
        for name in self._names:
            yield name, self._drafted(name)

    def _require_free(self, folder: Path, name: str) -> None:
        if os.path.lexists(folder / name):
            raise AlreadyExists(f"{self.folder / name} has appeared; an export never overwrites")

    def _publish(self) -> None:
        """Files get their names one by one, so the folder is moved aside meanwhile, and returns in one step."""
        folder = self.folder.resolve()
        aside = _aside(folder)
        audio = [f"audio/{first // CLIPS_PER_FOLDER:05}" for first in range(0, self._clips, CLIPS_PER_FOLDER)]
        files, folders = 0, []
        try:
            here = _moved(folder, aside)
            for name in ["audio"] * bool(audio) + audio:  # Some mounted buckets rename only files.
                self._require_free(here, name)
                folders.append(name)
                (here / name).mkdir()
            for name, draft in replace(self, folder=here)._files():
                self._require_free(here, name)
                files += 1
                draft.rename(here / name)
            for name in [*folders, ""]:
                syncing.sync_folder(here / name)
            if here == aside:
                syncing.make_folder(aside.rename(folder))  # which syncs its parent
            (folder / self._draft).stat()  # or else the mark is another run's
            (folder / UNFINISHED).unlink()
            syncing.sync_folder(folder)
        except BaseException:
            is_aside = os.path.exists(aside / self._draft)
            replace(self, folder=aside if is_aside else folder)._discard(files, folders)
            if is_aside:
                try:
                    aside.rename(folder)
                except OSError:
                    with suppress(OSError):
                        aside.rmdir()
                    raise
            raise
        with suppress(OSError):  # The export is whole, and the draft has only empty folders.
            shutil.rmtree(folder / self._draft)
            syncing.sync_folder(folder)


def _moved(folder: Path, aside: Path) -> Path:
    """Where the folder now is. It stays if it is a mount point, or if its parent is not ours."""
    with suppress(OSError):
        aside.mkdir()
        try:
            return folder.rename(aside)
        except BaseException:
            with suppress(OSError):  # Ctrl-C may come after the move.
                aside.rmdir()
            raise
    return folder


@contextmanager
def _synced_afterwards(folder: Path) -> Iterator[None]:
    if syncing.syncs_whole(folder):
        with syncing.synced_afterwards(folder):
            yield
    else:
        yield
        for path in folder.rglob("*"):
            syncing.sync_folder(path)  # which serves for a file too
