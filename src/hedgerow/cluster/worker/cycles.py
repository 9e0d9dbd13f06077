"""Collects reference cycles by time and by memory. Python goes by the count of objects, however large they are.

An error that a future keeps is in a cycle with the frames that it passed, and so with all their payloads.
"""

import asyncio
import gc
from typing import NoReturn

import psutil

_ALLOCATIONS = 20_000
_SECONDS = 1
_GROWTH_SHARE, _LEAST_GROWTH_BYTES = 1 / 2, 256 << 20
"""What was in use during a collection of the young is freed only by a full one, which holds the loop for long."""


async def collect_cycles() -> NoReturn:
    gc.freeze()
    gc.set_threshold(_ALLOCATIONS)
    process = psutil.Process()

    def own_bytes() -> int:
        memory = process.memory_info()
        return int(memory.rss - memory.shared)

    least_bytes = own_bytes()
    while True:
        await asyncio.sleep(_SECONDS)
        gc.collect(1)
        try:
            least_bytes = min(least_bytes, used_bytes := own_bytes())
            if used_bytes - least_bytes > max(_GROWTH_SHARE * least_bytes, _LEAST_GROWTH_BYTES):
                gc.collect()
                least_bytes = own_bytes()
        except (OSError, psutil.Error):  # It has no descriptor to spare.
            pass
