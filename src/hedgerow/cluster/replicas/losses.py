"""A node's notes of objects of which no node has any copy. Only `status` reads them."""

from contextlib import suppress
from pathlib import Path

from hedgerow.storage import own_files
from hedgerow.storage.copies import Verdict
from hedgerow.storage.objects import NAME

_ONLY_IN_HISTORY = b"only in history"


class Losses:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def names(self) -> list[str]:
        return [path.name for path in own_files.files(self._folder, NAME)]

    def only_in_history(self) -> set[str]:
        """Those that no branch or pin showed at the last `check`."""
        found = set()
        for name in self.names():
            with suppress(FileNotFoundError):
                if (self._folder / name).read_bytes() == _ONLY_IN_HISTORY:
                    found.add(name)
        return found

    def note(self, name: str) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)
        (self._folder / name).touch()

    def judge(self, name: str, verdict: Verdict) -> None:
        if verdict == "not lost":
            self.forget(name)
        else:
            self._folder.mkdir(parents=True, exist_ok=True)
            (self._folder / name).write_bytes(_ONLY_IN_HISTORY if verdict == "only in history" else b"")

    def forget(self, name: str) -> None:
        (self._folder / name).unlink(missing_ok=True)
