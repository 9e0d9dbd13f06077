"""The folder `index/`: a folder for each history of the store, and a note in it that shortens a start."""

import re
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from hedgerow.index import feed, run
from hedgerow.index.feed import Log, checkpoint
from hedgerow.index.run import Run
from hedgerow.storage import own_files

# ------------------------------------------------------------------------------------------------------------
# A note in the index's folder which spares a start the reading of the log wherever a run has a hole.
#
# It names some runs, and some segments that were logged after those runs' holes had been erased. A log that has one of
# those segments has gone through the same erasures.

PROOF_FILE = "witness"
PROOF_SEGMENTS = 64
"""So many, since some may be collected."""


class _Note(msgspec.Struct, array_like=True):
    seeds: set[int]
    first: int
    checkpoints: list[int]


class LogProof:
    def __init__(self, folder: Path, log: Log) -> None:
        self._path = folder / PROOF_FILE
        self._log = log
        self._noted: set[int] = set()
        self._awaiting: set[int] = set()
        self._first = 0
        """A number that the log had not reached when the awaiting runs were already in use."""

    async def unvouched(self, runs: Collection[Run]) -> list[Run]:
        """Those whose holes must be looked for in the log."""
        if not (with_holes := [run for run in runs if run.has_holes]):
            return []
        self._noted = await self._read()
        return [run for run in with_holes if run.seed not in self._noted]

    def is_due(self, position: int) -> bool:
        return bool(self._awaiting) and position >= self._first + PROOF_SEGMENTS

    def lacks(self, runs: Collection[Run]) -> bool:
        return not self._awaiting and any(run.has_holes and run.seed not in self._noted for run in runs)

    async def expect(self, runs: Collection[Run]) -> None:
        """Choose the segments that will speak for these runs, which are in use."""
        seeds, first, step = {run.seed for run in runs if run.has_holes}, max(run.last for run in runs), 1
        while entries := await self._log.read(first, 1):
            first, step = first + max(step, len(entries)), step * 2
        self._awaiting, self._first = seeds, first

    async def write(self, runs: Collection[Run]) -> None:
        """The holes are tested once more, in case the store went back before those segments came."""
        runs, self._awaiting = [run for run in runs if run.seed in self._awaiting], set()
        entries = (await self._log.read(self._first, PROOF_SEGMENTS))[:PROOF_SEGMENTS]
        erasures = feed.Erasures(self._log)
        wrong = [run for run in await self.unvouched(runs) if not await erasures.include(run.holes())]
        seeds = {run.seed for run in runs if run not in wrong}
        data = msgspec.msgpack.encode(
            _Note(seeds, self._first, [checkpoint(it) if it else 0 for it in entries])
        )
        self._noted = {run.seed for run in runs}
        with suppress(OSError):  # It only saves time.
            self._path.write_bytes(xxh3_64_digest(data) + data)

    async def _read(self) -> set[int]:
        try:
            data = self._path.read_bytes()
        except OSError:
            return set()
        if data[:8] != xxh3_64_digest(data[8:]):
            return set()
        note = msgspec.msgpack.decode(data[8:], type=_Note)
        pairs = zip(await self._log.read(note.first, PROOF_SEGMENTS), note.checkpoints, strict=False)
        return note.seeds if any(it and checkpoint(it) == noted for it, noted in pairs) else set()


# ------------------------------------------------------------------------------------------------------------
# The folder `index/`, which has a folder for each history of the store.

NAME = re.compile(r"[0-9a-f]{16}")
PARTIAL = re.compile(r"[0-9a-f]{16}\.part")
"""A run's file that is still being fetched."""
_FILES = re.compile(
    "|".join(
        [
            *(it.pattern for it in (run.NAME, run.OLD_NAME, PARTIAL)),
            PROOF_FILE,
            r"(save|merge|copy)\.(lock|tmp)",
        ]
    )
)


def remove_all(index: Path, but: str = "") -> None:
    """0.3.0 kept its files in `index` itself."""
    for folder in own_files.folders(index, NAME):
        if folder.name != but:
            own_files.remove(folder, _FILES)
    own_files.remove(index, _FILES)
