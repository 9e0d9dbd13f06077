"""Which pages a forked worker takes for its own, and when."""

import asyncio
from itertools import accumulate

from hedgerow.cluster.worker import memory

SMAPS = """\
00100000-00700000 rw-p 00000000 00:00 0    [heap]
Size:               6144 kB
AnonHugePages:      4096 kB
VmFlags: rd wr mr mw me ac hg
00800000-00a00000 r-xp 00000000 fe:00 12   /usr/lib/libc.so.6
AnonHugePages:      2048 kB
00a00000-00c00000 rw-p 00000000 00:00 0
AnonHugePages:         0 kB
40000000-80000000 rw-p 00000000 00:00 0
AnonHugePages:      4096 kB
"""


def test_only_mappings_that_were_mostly_huge_pages_are_noted():
    assert list(memory.huge_pages_in(SMAPS)) == [0x200000, 0x400000]


def test_a_worker_keeps_sharing_them_until_it_is_busy(monkeypatch):
    cpu_seconds, left = accumulate([5, 0, 0, 0, 1, 0]), []
    monkeypatch.setattr(memory, "_LOOK_SECONDS", 0.001)
    monkeypatch.setattr(memory, "process_time", cpu_seconds.__next__)
    monkeypatch.setattr(memory, "_collapse", lambda: left.append(len(list(cpu_seconds))))
    asyncio.run(memory.regain_huge_pages_once_busy())
    assert left == [1]
