"""Gives a busy worker huge pages again for what it has inherited. See `journal/huge-pages-after-a-fork.md`.

A worker's first write to a page of the template's splits that huge page. Those pages hold every function, class and
module, so nearly each step of the interpreter would then miss the TLB. Only a busy worker pays for a copy of its own.
"""

import asyncio
import ctypes
import re
from collections.abc import Iterator
from pathlib import Path
from time import process_time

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
