"""The coordinator of an embedded store: a file for each run, which the workers' processes replace in turn."""

import asyncio
import os
import secrets
import threading
import time
from contextlib import suppress
from pathlib import Path

from hedgerow.enrich.protocol import LEASE_SECONDS, Reply, RunInfo, Sync
from hedgerow.enrich.run import Run
from hedgerow.enrich.saved_runs import STATE_VERSION, restore, save
from hedgerow.errors import Unavailable
from hedgerow.folder.file_turns import is_held, take_turn
from hedgerow.storage import stalls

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
