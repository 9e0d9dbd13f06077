"""The clock by which a folder's files are dated. On a shared disk it is the server's, which every host can read."""

import asyncio
import os
import time
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryFile

from hedgerow.storage import stalls


async def disk_lead(store: Path) -> timedelta:
    """How far that clock is ahead of this host's. It is zero if no file can be made."""

    def measure() -> float:
        try:
            with TemporaryFile(dir=store / "objects") as file:
                dated, after = os.fstat(file.fileno()).st_mtime, time.time()
        except OSError:
            return 0
        return dated - min(max(dated, before), after)  # A pause is no difference.

    before = time.time()
    with stalls.waiting(store, "write"):
        return timedelta(seconds=await asyncio.to_thread(measure))
