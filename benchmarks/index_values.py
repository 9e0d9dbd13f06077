"""What scattered values cost one shard of the index: CPU, disk, and the memory without which it would read the disk.

python benchmarks/index_values.py FOLDER MILLIONS_OF_ROWS KEYS [ROWS_A_SEGMENT]

All the keys are attached at once, to every row, 10,000 random rows at a time. Each attach asks for its rivals.
At each stage the files leave the page cache, and what later attaches bring back is counted.
"""

import asyncio
import os
import resource
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
from index_runs import bytes_in, idle, unmap_pages

from hedgerow.format.claims import POSITION_BITS, Claims, claim_addresses, pack_claims
from hedgerow.index.feed import Feed
from hedgerow.index.run import SUFFIX
from hedgerow.index.shard import Shard

SIZE = 10_000
STAGES = 0.01, 0.03, 0.1, 0.3, 1
COLD_ATTACHES = 20


class Load(Feed):
    def __init__(self, rows: int, keys: int, rows_a_segment: int = SIZE) -> None:
        super().__init__(self)
        self.keys, self.end, self.seconds = keys, 0, 0.0
        segments, positions = np.divmod(np.random.default_rng(0).permutation(rows), rows_a_segment)
        self.batches = np.sort((2 * segments + 1 << POSITION_BITS | positions).reshape(-1, SIZE))

    def claims_of(self, number: int, step: int = 1) -> Claims:
        batch, key = divmod(number - 1, self.keys)
        return claim_addresses(f"p{key}", self.batches[batch, ::step])

    async def attach(self, shard: Shard) -> None:
        began, self.end = time.thread_time(), self.end + 1
        self.packed, _ = pack_claims(claims := self.claims_of(self.end))
        self.segment = SimpleNamespace(
            object=str(self.end), size=SIZE, claim_count=SIZE, claims_ids=False, claims_hash=os.urandom(16)
        )
        self.seconds += time.thread_time() - began
        await shard.reach(self.end)
        assert set(await shard.overlapping(self.end, self.segment, claims, self.end - 1)) <= {self.end}

    async def follow(self, first: int, upto: int) -> list[SimpleNamespace]:
        return [self.segment] * (first == self.end)

    async def collected(self, first: int, last: int) -> bytes:
        return b""

    async def claims(self, segment: SimpleNamespace, slots: int) -> memoryview:
        return self.packed


def evict(folder: Path) -> None:
    unmap_pages()
    for path in folder.glob(f"*{SUFFIX}"):
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def pages_read() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_inblock // 8


async def main(folder: Path, log: Load) -> None:
    shard, seconds = Shard(folder, log, checkpointed=False, is_lasting=True), 0.0
    before = psutil.Process().memory_info()
    for stage in STAGES:
        began = time.process_time()
        while log.end < stage * len(log.batches) * log.keys - COLD_ATTACHES:
            await log.attach(shard)
        await idle()
        seconds += time.process_time() - began
        evict(folder)
        pages = pages_read()
        for _ in range(COLD_ATTACHES):
            await log.attach(shard)
        await idle()
        values, memory = log.end * SIZE, psutil.Process().memory_info()
        print(
            f"{stage:4.0%}: {(seconds - log.seconds) / log.end * 1e3:.2f} ms of CPU an attach. Bytes a value:"
            f" files {bytes_in(folder) / values:.1f},"
            f" written {resource.getrusage(resource.RUSAGE_SELF).ru_oublock * 512 / values:.1f},"
            f" unions {shard._unions.size_bytes / values:.2f},"
            f" read back {(pages_read() - pages) * 4096 / values:.2f}."
            f" Other memory: {memory.rss - memory.shared - before.rss + before.shared >> 20} MiB",
            flush=True,
        )
    for state in "cold", "warm":
        evict(folder) if state == "cold" else None
        pages, began = pages_read(), time.perf_counter()
        for number in range(1, log.keys + 1):
            claims = log.claims_of(number, 10)
            assert (await shard.probe(claims, log.end)).numbers().tolist() == [number] * len(claims.keys)
        print(
            f"finding 1,000 values, {state}: {(time.perf_counter() - began) / log.keys * 1e3:.1f} ms,"
            f" {(pages_read() - pages) // log.keys} pages"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        asyncio.run(main(Path(scratch), Load(int(sys.argv[2]) * 10**6, *map(int, sys.argv[3:]))))
