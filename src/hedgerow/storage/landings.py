"""Shows which commits are stamped and have yet to land, to readers that cannot write.

A writer locks a range of the store's folder itself, which takes no room, and needs no right to write to be seen.
The range starts at the branch and the time, and is as long as the writer's process id. It goes if the writer is killed.
Most shared file systems show it only on the writer's host.
"""

import asyncio
import os
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage import byte_locks
from hedgerow.storage.byte_locks import Range

WAIT_SECONDS = 5.0
_POLL_SECONDS = 0.005
_BRANCH_BITS, _MILLISECOND_BITS = 17, 45


class Landings:
    def __init__(self, folder: Path | None = None) -> None:
        """With no folder it does nothing: in a cluster, every reader can seal."""
        self._folder = folder

    @contextmanager
    def announce(self, branch: str) -> Iterator[None]:
        """Enter it before the clock is read for a commit."""
        with ExitStack() as stack:
            if self._folder:
                with suppress(OSError):  # No write fails for the sake of these readers.
                    stack.callback(os.close, folder := os.open(self._folder, os.O_RDONLY))
                    mine = Range(_first_byte(branch) + int(time.time() * 1000), os.getpid())
                    byte_locks.try_lock(folder, mine, shared=True)
                    stack.callback(byte_locks.unlock, folder, mine)  # A forked child has the descriptor too.
            yield

    async def outlast(self, branch: str, until: datetime) -> None:
        """Wait for those that began by that time. Any that begins from now on has a later stamp."""
        if not self._folder:
            return
        earlier = Range(_first_byte(branch), max(0, int(until.timestamp() * 1000)) + 1)
        last, since = None, time.monotonic()
        with ExitStack() as stack, suppress(OSError):
            stack.callback(os.close, folder := os.open(self._folder, os.O_RDONLY))
            while theirs := byte_locks.held(folder, earlier):
                if theirs != last:
                    last, since = theirs, time.monotonic()
                elif time.monotonic() - since > WAIT_SECONDS:
                    raise Unavailable(
                        f"process {theirs.length}, which may be paused, has yet to land a commit of that time"
                        f" on {branch!r}"
                    )
                await asyncio.sleep(_POLL_SECONDS)


def _first_byte(branch: str) -> int:
    return zlib.crc32(branch.encode()) % (1 << _BRANCH_BITS) << _MILLISECOND_BITS
