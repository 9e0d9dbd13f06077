"""The files that a folder's processes share: the states of enrichment runs, and the board of answers."""

import asyncio
import fcntl
import os
import re
import secrets
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from xxhash import xxh3_64_digest

from hedgerow.engine.coordination.answers import CLAIM_SECONDS, Part
from hedgerow.enrich.protocol import LEASE_SECONDS, Reply, RunInfo, Sync
from hedgerow.enrich.run import STATE_VERSION, Run, restore, save
from hedgerow.errors import Unavailable
from hedgerow.storage import own_files, stalls

# ------------------------------------------------------------------------------------------------------------
# The coordinator of an embedded store: a file for each run, which the workers' processes replace in turn.

_TURN_SECONDS = LEASE_SECONDS / 2
_turns: dict[int, threading.Lock] = {}
"""The lock on the file keeps out other processes, but not other threads."""


class FolderCoordinator:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    async def sync(self, message: Sync) -> Reply:
        try:
            return await asyncio.to_thread(stalls.working, self._folder, self._sync, message)
        except OSError as error:
            raise Unavailable(f"cannot keep leases in {self._folder}: {error.strerror}") from None

    async def runs(self) -> list[RunInfo]:
        runs = filter(None, map(_load, sorted(self._folder.glob("*.state"))))
        return [info for run in runs if (info := run.info(time.monotonic()))]

    def _sync(self, message: Sync) -> Reply:
        self._folder.mkdir(exist_ok=True)
        path = self._folder / f"{message.job.id()}-{STATE_VERSION}.state"
        draft = path.with_suffix(".next")
        while True:
            with _turns.setdefault(os.getpid(), threading.Lock()), take_turn(draft, _TURN_SECONDS) as file:
                now, run = time.monotonic(), _load(path)
                if run is None or run.is_over(now):
                    run = Run(message.job, now, secrets.randbits(62), inherited=False)
                reply = run.sync(message, now)
                file.write(save(run))
                file.flush()
                if not is_held(file, draft):
                    continue
                if run.is_over(now):
                    path.unlink(missing_ok=True)
                    draft.unlink(missing_ok=True)
                else:
                    os.replace(draft, path)
                return reply


def _load(path: Path) -> Run | None:
    """The files are never synced, so after a power cut one may hold anything. The run then starts afresh."""
    with suppress(OSError):
        return restore(path.read_bytes())
    return None


# ------------------------------------------------------------------------------------------------------------
# A lock for replacing a file. A process that is paused while it holds the lock loses it.
#
# The lock is on the file's next version, so a turn ends when that is renamed, or deleted by one who has waited too
# long. A process that wakes between `is_held` and its rename can leave the file empty or cut short, but never old.

_POLL_SECONDS = 0.001


@contextmanager
def take_turn(draft: Path, timeout_seconds: float) -> Iterator[BinaryIO]:
    """The empty file `draft`, locked against other processes, but not other threads."""
    while True:
        with draft.open("ab") as file:
            deadline = time.monotonic() + timeout_seconds
            while not (locked := _try_lock(file)) and time.monotonic() < deadline:
                time.sleep(_POLL_SECONDS)
            if not is_held(file, draft):
                continue
            if locked:
                file.truncate(0)
                yield file
                return
            draft.unlink(missing_ok=True)


def is_held(file: BinaryIO, draft: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(file.fileno()), draft.stat())
    return False


def _try_lock(file: BinaryIO) -> bool:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Unlike flock, a forked child does not inherit it.
    except (BlockingIOError, PermissionError):
        return False
    return True


# ------------------------------------------------------------------------------------------------------------
# The board of a folder: a directory for each question, with a file for each part and one for their tallies.
#
# Nothing is synced, so all that is read is checked. A part's file is made empty to claim it.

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
