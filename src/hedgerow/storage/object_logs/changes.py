"""Which epochs have changed, so that the keeper need not look at all of them: an empty file for each.

A writer makes sure of the file after its write, and before it answers. The keeper looks at an epoch after it removes
the file. So it misses no write that was acknowledged.
"""

import os
import re
from collections.abc import Iterable
from pathlib import Path

from hedgerow.storage import own_files
from hedgerow.storage.objects import EPOCH, epoch_prefix
from hedgerow.storage.syncing import sync_folder

_RECEIPT = re.compile(r"taken-[0-9a-f]{32}-[0-9]+")


class Changes:
    def __init__(self, objects: Path) -> None:
        self._folder = objects / "changed"

    def is_noted(self, epoch: int) -> bool:
        try:
            return os.stat(f"{self._folder}/{epoch_prefix(epoch)}").st_size > 0
        except OSError:
            return False

    def note(self, epoch: int) -> None:
        """The file gets a length once it is durable."""
        if not self.is_noted(epoch):
            self._make_folder()
            with open(self._folder / epoch_prefix(epoch), "ab") as file:
                sync_folder(self._folder)
                file.truncate(1)

    def epochs(self) -> list[int]:
        return sorted(int(path.name, 16) for path in own_files.files(self._folder, EPOCH))

    def leave(self, receipt: str) -> None:
        """A receipt says which catalog, in which state, may answer for these objects."""
        self._make_folder()
        (self._folder / f"taken-{receipt}").touch()
        sync_folder(self._folder)

    def take(self, epochs: Iterable[int], receipt: str) -> None:
        """Remove these notes, for which only the catalog of this receipt now answers."""
        for earlier in self.receipts() - {receipt}:
            (self._folder / f"taken-{earlier}").unlink()
        sync_folder(self._folder)
        for epoch in epochs:
            (self._folder / epoch_prefix(epoch)).unlink(missing_ok=True)

    def receipts(self) -> set[str]:
        return {path.name.removeprefix("taken-") for path in own_files.files(self._folder, _RECEIPT)}

    def _make_folder(self) -> None:
        if not self._folder.is_dir():
            self._folder.mkdir(exist_ok=True)
            sync_folder(self._folder.parent)
