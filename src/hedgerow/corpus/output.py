"""An export's folder, which cannot be taken for whole until it is."""

from __future__ import annotations

import os
import re
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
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
        return AlreadyExists(f"{folder} holds an export that has not finished; if none is running, delete it")
    return AlreadyExists(f"{folder} is not an empty folder; an export never overwrites")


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

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Publishes what the block writes, or else leaves the folder empty for another try."""
        self.claim()
        try:
            syncing.sync_folder(self.folder)
            yield
            _sync_all(self.folder.resolve())
        except BaseException:
            self._discard()
            raise
        self._publish()

    def claim(self) -> None:
        """Keeps other exports out of the folder, and imports."""
        syncing.make_folder(self.folder)
        try:
            (self.folder / UNFINISHED).touch(exist_ok=False)
        except FileExistsError:
            raise _taken(self.folder) from None
        try:
            require_empty(self.folder, but=UNFINISHED)
        except AlreadyExists:
            (self.folder / UNFINISHED).unlink()
            raise _taken(self.folder) from None

    def _discard(self) -> None:
        """Empties the claimed folder of what this export wrote. The mark goes last, and stays if anything else does."""
        with suppress(OSError):
            for name in self._names:
                (self.folder / name).unlink(missing_ok=True)
                (self.folder / f".{name}.partial").unlink(missing_ok=True)
            if (self.folder / "audio").exists():
                shutil.rmtree(self.folder / "audio")
            syncing.sync_folder(self.folder)
            (self.folder / UNFINISHED).unlink()

    def file(self, name: str) -> Path:
        """Where to write a shard or a manifest, which is hidden until the end."""
        self._names.append(name)
        return self.folder / f".{name}.partial"

    def clip(self, sample: str, data: bytes) -> str:
        """Saves audio and returns its path within the folder. Its number makes that unique."""
        folder, number = divmod(self._clips, CLIPS_PER_FOLDER)
        if number == 0:
            (self.folder / f"audio/{folder:05}").mkdir(parents=True)
        self._clips += 1
        name = re.sub(r"[^A-Za-z0-9_-]+", "_", sample)[:100]
        path = f"audio/{folder:05}/{number:03}-{name}.{sound.suffix_of(data) or 'bin'}"
        with open(f"{self.folder}/{path}", "xb") as file:
            file.write(data)
        return path

    def _publish(self) -> None:
        """Files get their names one by one, so the folder is moved aside meanwhile, and returns in one step."""
        folder = self.folder.resolve()
        try:
            aside = folder.rename(folder.parent / f".export-{os.urandom(6).hex()}")
        except OSError:  # It is a mount point, or its parent is not ours.
            aside = folder
        try:
            for name in self._names:
                (aside / f".{name}.partial").rename(aside / name)
            syncing.sync_folder(aside)
        except BaseException:
            replace(self, folder=aside)._discard()
            if aside != folder:
                aside.rename(folder)
            raise
        (aside / UNFINISHED).unlink()
        syncing.sync_folder(aside)
        if aside != folder:
            syncing.make_folder(aside.rename(folder))  # which syncs its parent


def _sync_all(folder: Path) -> None:
    if syncing.syncs_whole(folder):
        return syncing.sync_file_system(folder)
    for path in folder.rglob("*"):
        syncing.sync_folder(path)  # which serves for a file too
