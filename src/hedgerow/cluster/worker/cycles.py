"""Collects reference cycles by time and by memory. Python goes by the count of objects, however large they are.

An error that a future keeps is in a cycle with the frames that it passed, and so with all their payloads. But a busy
process that meets no errors makes no cycles, and would spend a tenth of its time looking for them. So after a search
that found next to nothing, young objects are set aside unseen for a while. See `journal/a-writes-bytes.md`.
"""

import asyncio
import gc
from time import monotonic, thread_time
from typing import NoReturn

import psutil

_ALLOCATIONS = 200_000
_NEVER = 2**31 - 1
_SECONDS = 1
_FEW_OBJECTS = 100
_FRUITLESS_SHARE = 1 / 200
"""Of the time, for searches that find few."""
_LONGEST_REST_SECONDS = 10
_SUDDEN_BYTES = 32 << 20
"""Such growth in one step ends the rest."""
_GROWTH_SHARE, _LEAST_GROWTH_BYTES = 1 / 2, 256 << 20
"""What was set aside, or in use during a search, is freed only by a full collection, which holds the loop for long."""


async def collect_cycles() -> NoReturn:
    gc.freeze()
    gc.set_threshold(_ALLOCATIONS, 10, _NEVER)
    process = psutil.Process()

    def own_bytes(otherwise: int) -> int:
        try:
            memory = process.memory_info()
        except (OSError, psutil.Error):  # It has no descriptor to spare.
            return otherwise
        return int(memory.rss - memory.shared)

    least_bytes = used_bytes = own_bytes(0)
    rests_until, has_set_aside = 0.0, False
    while True:
        await asyncio.sleep(_SECONDS)
        before_bytes, used_bytes = used_bytes, own_bytes(used_bytes)
        if monotonic() < rests_until and used_bytes - before_bytes < _SUDDEN_BYTES:
            gc.freeze()
            has_set_aside = True
        else:
            began = thread_time()
            is_fruitless = gc.collect(1) < _FEW_OBJECTS
            rest_seconds = min((thread_time() - began) / _FRUITLESS_SHARE, _LONGEST_REST_SECONDS)
            rests_until = monotonic() + rest_seconds * is_fruitless
            used_bytes = used_bytes if is_fruitless else own_bytes(used_bytes)
        least_bytes = min(least_bytes, used_bytes)
        if used_bytes - least_bytes > max(_GROWTH_SHARE * least_bytes, _LEAST_GROWTH_BYTES):
            if has_set_aside:  # Otherwise it spares the pages that it shares with the template.
                gc.unfreeze()
            gc.collect()
            least_bytes = used_bytes = own_bytes(used_bytes)
