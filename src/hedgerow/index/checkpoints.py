"""The tie between an index's files and the log from which they were made.

A checkpoint is an empty file whose name says which object the log had at some number. A segment's object is unique, so
a log that has it there has the same entries before it too.
"""

import logging
import re
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

from hedgerow.format.segment import Segment
from hedgerow.storage import own_files

CHECKPOINTS_KEPT = 8
"""The newest say nothing once their segments have been collected."""

NAME = re.compile(r"([0-9]+)-([0-9a-f]+)\.anchor")

logger = logging.getLogger(__name__)


class Checkpoints:
    def __init__(
        self, folder: Path, read_log: Callable[[int, int], Awaitable[Sequence[Segment | None]]]
    ) -> None:
        """`read_log` is `Log.read`."""
        self._folder = folder
        self._read_log = read_log

    async def add(self, number: int) -> None:
        """Call this before a file that reaches this far in the log gets its name."""
        if (entries := await self._read_log(number, 1)) and entries[0]:
            (self._folder / f"{number}-{entries[0].object}.anchor").touch()
            for *_, path in self._list()[:-CHECKPOINTS_KEPT]:
                path.unlink(missing_ok=True)

    async def trusted(self) -> int:
        """How far the files that were there before this call can be believed."""
        trusted = 0
        for number, name, _ in self._list():
            entries = await self._read_log(number, 1)
            if not entries or (entries[0] and entries[0].object != name):
                logger.info("the index was made from another log, as segment %d shows", number)
                return 0
            if entries[0]:
                trusted = number
        return trusted

    def cut(self, number: int) -> None:
        """Call this once no file reaches beyond this number."""
        for checkpointed, _, path in self._list():
            if checkpointed > number:
                with suppress(OSError):
                    path.unlink()

    def _list(self) -> list[tuple[int, str, Path]]:
        paths = own_files.files(self._folder, NAME)
        return sorted((int(it[1]), it[2], path) for path in paths if (it := NAME.fullmatch(path.name)))
