"""Keeps a second node out of a data folder. Both would acknowledge writes into one journal."""

import asyncio
import fcntl
import os
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import BinaryIO, NoReturn

from hedgerow.errors import InvalidInput

_POLL_SECONDS = 0.5


class FolderLock(AbstractContextManager["FolderLock"]):
    def __init__(self, folder: Path) -> None:
        self.path = folder / "lock"
        self._file: BinaryIO | None = None
        self._take()

    async def keep(self) -> NoReturn:
        """The folder may be emptied under the node. This raises if another node then takes it first."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            await asyncio.to_thread(self._take)

    def __exit__(self, *_: object) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def _take(self) -> None:
        with suppress(OSError):
            if self._file and os.path.samestat(os.fstat(self._file.fileno()), self.path.stat()):
                return
        with suppress(OSError):  # A node must run on a disk that is full, read-only or gone for now.
            file = self.path.open("ab")
            self.__exit__()
            self._file = file
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                self.__exit__()
                raise InvalidInput(
                    f"another node is running on {self.path.parent}: stop it, or give each its own `data`"
                ) from None
            file.truncate(1)  # `tar` opens no file that is empty, nor `rsync` one that is old. See `anchor`.
            os.utime(file.fileno())
