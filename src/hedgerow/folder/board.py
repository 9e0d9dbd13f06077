"""The board of a folder: a directory for each question, with a file for each part and one for their tallies.

Nothing is synced, so all that is read is checked. A part's file is made empty to claim it.
"""

import os
import re
import struct
import time
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_digest

from hedgerow.engine.coordination.answers import CLAIM_SECONDS, Part
from hedgerow.storage import own_files

KEPT_QUESTIONS = 160
_QUESTION, _FILES = re.compile(r"[0-9a-f]{40}"), re.compile(r"tallies|[0-9]+")
_TALLY = struct.Struct("<II")
"""A tally, and its complement."""
_ALL = (1 << 32) - 1


class FolderBoard:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    async def tallies(self, question: str) -> dict[int, int]:
        with suppress(OSError, struct.error):
            pairs = _TALLY.iter_unpack((self._folder / question / "tallies").read_bytes())
            with suppress(OSError):
                os.utime(self._folder / question)
            return {number: tally for number, (tally, check) in enumerate(pairs) if tally ^ check == _ALL}
        return {}

    async def get(self, question: str, number: int) -> Part | None:
        with suppress(OSError):
            stored = (self._folder / question / str(number)).read_bytes()
            if stored[:8] == xxh3_64_digest(stored[8:], number):
                return Part(int.from_bytes(stored[8:12], "little"), stored[12:])
        return None

    async def claim(self, question: str, number: int) -> bool:
        path = self._folder / question / str(number)
        with suppress(OSError):
            with suppress(FileExistsError):
                path.parent.mkdir(parents=True)
                self._forget_oldest()
            try:
                path.touch(exist_ok=False)
            except FileExistsError:
                if abs(time.time() - path.stat().st_mtime) < CLAIM_SECONDS:
                    return False
                path.touch()
        return True

    async def put(self, question: str, number: int, part: Part | None) -> None:
        path = self._folder / question / str(number)
        with suppress(OSError):
            if part is None:
                return path.unlink()
            with open(os.open(path.with_name("tallies"), os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                os.pwrite(file.fileno(), _TALLY.pack(part.tally, part.tally ^ _ALL), number * _TALLY.size)
            body = part.tally.to_bytes(4, "little") + part.data
            path.write_bytes(xxh3_64_digest(body, number) + body)

    def _forget_oldest(self) -> None:
        questions = own_files.folders(self._folder, _QUESTION)
        for old in sorted(questions, key=lambda path: path.stat().st_mtime)[:-KEPT_QUESTIONS]:
            own_files.remove(old, _FILES)
