"""A worker's memory: when it collects reference cycles, and keeping its huge pages after a fork."""

import asyncio
import ctypes
import gc
import re
from collections.abc import Iterator
from pathlib import Path
from time import monotonic, process_time, thread_time
from typing import NoReturn

import psutil

# ------------------------------------------------------------------------------------------------------------
# Collects reference cycles by time and by memory. Python goes by the count of objects, however large they are.
#
# An error that a future keeps is in a cycle with the frames that it passed, and so with all their payloads. But a busy
# process that meets no errors makes no cycles, and would spend a tenth of its time looking for them. So after a search
# that found next to nothing, young objects are set aside unseen for a while. See `journal/a-writes-bytes.md`.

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


# ------------------------------------------------------------------------------------------------------------
# Gives a busy worker huge pages again for what it has inherited. See `journal/huge-pages-after-a-fork.md`.
#
# A worker's first write to a page of the template's splits that huge page. Those pages hold every function, class and
# module, so nearly each step of the interpreter would then miss the TLB. Only a busy worker pays for a copy of its own.

_HUGE_BYTES = 2 << 20
_MADV_COLLAPSE = 25
"""Linux has it since 6.1. Where it fails, nothing changes."""
_BUSY_CORES = 0.1
_LOOK_SECONDS = 1.0
_MAPPING = re.compile(r"^(\w+)-(\w+) rw-p .*\n(?:[A-Z].*\n)*?AnonHugePages: +(\d+) kB", re.MULTILINE)

_inherited: list[int] = []


def note_huge_pages() -> None:
    """Call it in the template. It notes none on a machine that forbids them."""
    _inherited[:] = huge_pages_in(Path("/proc/self/smaps").read_text(errors="replace"))


def huge_pages_in(smaps: str) -> Iterator[int]:
    """Their addresses, in the mappings that consist mostly of them."""
    for start, end, huge_kb in _MAPPING.findall(smaps):
        first, last = int(start, 16), int(end, 16)
        if 2 * 1024 * int(huge_kb) >= last - first:
            yield from range(first + -first % _HUGE_BYTES, last - _HUGE_BYTES + 1, _HUGE_BYTES)


async def regain_huge_pages_once_busy() -> None:
    await asyncio.sleep(_LOOK_SECONDS)  # Every worker is busy as it starts.
    before = used = process_time()
    while used - before < _BUSY_CORES * _LOOK_SECONDS:
        await asyncio.sleep(_LOOK_SECONDS)
        before, used = used, process_time()
    await asyncio.to_thread(_collapse)  # The kernel may first have to compact memory.


def _collapse() -> None:
    advise = ctypes.CDLL(None).madvise
    for start in _inherited:
        advise(ctypes.c_void_p(start), ctypes.c_size_t(_HUGE_BYTES), _MADV_COLLAPSE)
