"""Times one shard of the index alone, on the claims and probes of the benchmark's cycles.

python benchmarks/index_runs.py FOLDER MILLIONS_OF_CLAIMS

Half the cycles import 10,000 ids, a quarter attach scattered values and a quarter neighbouring ones. Probes are timed
during the last half of the load, since the number of runs rises and falls. Meanwhile another process syncs small writes
to the same disk, as the journal does. At the end the shard restarts, and is probed with nothing in memory but its
table and the parts of its runs that every probe reads.
"""

import asyncio
import ctypes
import mmap
import multiprocessing
import os
import resource
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil

from hedgerow.format.claims import Claims, claim_addresses, pack_claims
from hedgerow.index.feed import Feed
from hedgerow.index.run import SUFFIX, Run
from hedgerow.index.shard import Shard

SIZE = 10_000
CLAIMS_A_CYCLE = 7540
PAUSES, PROBES_A_PAUSE = 30, 15
PROBES_A_CYCLE = {
    "absent ids": 0.5,
    "scattered ids": 0.25,
    "neighbouring ids": 0.25,
}


def hashes(rows: np.ndarray) -> Claims:
    """Two random-looking words for each row."""
    keys = rows.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    keys = (keys ^ keys >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)
    return Claims(keys, ~keys * np.uint64(0x94D049BB133111EB), exact=True)


def claims_of(number: int, segments: int) -> Claims:
    """Each of the two producers attaches to half the rows that the whole load imports."""
    if number % 2:
        return hashes(number * SIZE + np.arange(SIZE))
    if number % 4:
        return claim_addresses("neighbouring", number * SIZE + np.arange(SIZE))
    stride = segments // 2 + 64
    return claim_addresses("scattered", np.arange(SIZE) * stride + number // 4 * 1_000_003 % stride)


class Load(Feed):
    """The log of the load. It counts the time that it takes to make it up."""

    def __init__(self, segments: int) -> None:
        super().__init__(self)
        self.segments, self.end, self.seconds = segments, 0, 0.0

    async def follow(self, first: int, upto: int) -> list[SimpleNamespace]:
        return [
            SimpleNamespace(
                number=n,
                object=str(n),
                size=SIZE,
                claim_count=SIZE,
                claims_ids=n % 2,
                claims_hash=os.urandom(16),
            )
            for n in range(first, min(first + 4, self.end + 1))
        ]

    async def collected(self, first: int, last: int) -> bytes:
        return b""

    async def claims(self, segment: SimpleNamespace, slots: int) -> memoryview:
        began = time.thread_time()
        packed, _ = pack_claims(claims_of(segment.number, self.segments))
        self.seconds += time.thread_time() - began
        return packed


def probes(rng: np.random.Generator, position: int, segments: int) -> dict[str, tuple[Claims, int]]:
    """Each kind of probe, with how many matches it must have."""
    later = int(rng.integers(position // 4 + 1, segments // 4 + 2)) * 4
    present = hashes((rng.integers(0, position // 2, SIZE) * 2 + 1) * SIZE + np.arange(SIZE))
    return {
        "absent ids": (claims_of(later + 1, segments), 0),
        "scattered ids": (present, SIZE),
        "neighbouring ids": (claims_of(int(rng.integers(position // 2)) * 2 + 1, segments), SIZE),
        "scattered values": (claims_of(later, segments), 0),
        "neighbouring values": (claims_of(later + 2, segments), 0),
        "one id": (hashes(np.array([SIZE + rng.integers(SIZE)])), 1),
    }


async def ask(shard: Shard, claims: Claims, upto: int) -> int:
    """As a cycle does: for the matches of ids, and for the rivals of values."""
    if claims.exact:
        return len((await shard.probe(claims, upto)).queries)
    return len(await shard.overlapping(0, SimpleNamespace(object=""), claims, upto))


async def idle() -> None:
    while others := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(others)
    before = 0.0
    while time.process_time() - before > 0.001:  # Threads may still be deleting files.
        before = time.process_time()
        await asyncio.sleep(0.02)


def bytes_in(folder: Path) -> int:
    total = 0
    for path in folder.iterdir():
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


async def load(folder: Path, segments: int) -> None:
    log, rng = Load(segments), np.random.default_rng(0)
    shard = Shard(folder, log, checkpointed=False, is_lasting=True)
    seconds, intake, longest, most_bytes = defaultdict(list), 0.0, 0.0, 0.0
    for stop in np.sort([segments, *rng.integers(segments // 2, segments, PAUSES)]).tolist():
        began, log.end = time.process_time(), stop
        while shard.position < stop:
            waited = time.perf_counter()
            await shard.advance()
            longest = max(longest, time.perf_counter() - waited)
            asked = time.thread_time()
            coming = [claims_of(shard.position // 4 * 4 + step, segments) for step in (4, 6)]
            log.seconds += time.thread_time() - asked
            for claims in coming:
                assert not await ask(shard, claims, shard.position)
            if shard.position > segments // 2 and shard.position % 64 < 4:
                most_bytes = max(most_bytes, bytes_in(folder) / shard.position)
        await idle()
        intake += time.process_time() - began
        for _ in range(PROBES_A_PAUSE):
            for name, (claims, matches) in probes(rng, stop, segments).items():
                began = time.process_time()
                found = await ask(shard, claims, stop)
                seconds[name].append(time.process_time() - began)
                assert found == matches
    intake = (intake - log.seconds) / segments
    claims = segments * CLAIMS_A_CYCLE
    print(f"files: {bytes_in(folder) / claims:.1f} bytes a claim, at most {most_bytes / CLAIMS_A_CYCLE:.1f}")
    print(
        f"other memory: {psutil.Process().memory_info().rss - psutil.Process().memory_info().shared >> 20} MiB"
    )
    print(f"longest wait to take a segment in: {longest * 1e3:.0f} ms")
    print(f"take in, and seek every attach's rivals: {intake * 1e3:.3f} ms of CPU a cycle")
    for name, each in seconds.items():
        print(f"probe, {name}: {np.mean(each) * 1e3:.3f} ms of CPU")
    probing = sum(share * np.mean(seconds[name]) for name, share in PROBES_A_CYCLE.items())
    print(f"probes of ids: {probing * 1e3:.3f} ms of CPU a cycle")
    written_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_oublock * 512
    print(f"{written_bytes / claims:.1f} bytes written to files for each claim")


async def restart(folder: Path, segments: int) -> None:
    log, rng, began = Load(segments), np.random.default_rng(1), time.perf_counter()
    shard, log.end = Shard(folder, log, checkpointed=False, is_lasting=True), segments
    saved = shard.position
    await shard.probe(hashes(np.arange(1)), segments)
    print(
        f"restart: {time.perf_counter() - began - log.seconds:.2f} s, and {segments - saved} segments to fetch"
    )
    runs = [Run(path) for path in folder.glob(f"*{SUFFIX}")]
    hot_bytes = sum(run.parts.ending - sum(end - start for start, end in entries_of(run)) for run in runs)
    print(f"{len(runs)} files, of which every probe reads {hot_bytes / bytes_in(folder):.0%}")
    seconds, reads = defaultdict(list), defaultdict(list)
    for _ in range(5):
        for name, (claims, _) in probes(rng, saved, segments).items():
            evict(runs)
            began, before = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF).ru_inblock
            await shard.probe(claims, segments)
            seconds[name].append(time.perf_counter() - began)
            reads[name].append((resource.getrusage(resource.RUSAGE_SELF).ru_inblock - before) // 8)
    for name, each in seconds.items():
        print(f"from the disk, {name}: {np.median(each) * 1e3:.1f} ms, {np.median(reads[name]):.0f} pages")


def entries_of(run: Run) -> list[tuple[int, int]]:
    return [(run.parts.id_entries, run.parts.spilled_tags), (run.parts.value_entries, run.parts.coverage)]


def unmap_pages() -> None:
    lines = (
        line.split() for line in Path("/proc/self/maps").read_text().splitlines() if line.endswith(SUFFIX)
    )
    for span, *_ in lines:
        start, end = (int(each, 16) for each in span.split("-"))
        ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def evict(runs: list[Run]) -> None:
    """Drop from memory all but the spans that every probe reads."""
    unmap_pages()
    for run in runs:
        with run.path.open("rb") as file:
            os.fdatasync(file.fileno())
            for start, end in entries_of(run):
                os.posix_fadvise(file.fileno(), start, end - start, os.POSIX_FADV_DONTNEED)


def sync_beside(path: Path, stop: Connection) -> None:
    seconds = []
    with path.open("wb", buffering=0) as file:
        while not stop.poll(0.005):
            began = time.perf_counter()
            file.write(bytes(4096))
            os.fsync(file.fileno())
            seconds.append(time.perf_counter() - began)
    slow = sum(each for each in seconds if each > 0.05)
    print(f"fsyncs beside it: longest {max(seconds) * 1e3:.0f} ms, {slow:.1f} s in those over 50 ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        ours, theirs = multiprocessing.Pipe()
        neighbour = multiprocessing.Process(
            target=sync_beside, args=(Path(scratch, "wal"), theirs), daemon=True
        )
        neighbour.start()
        for step in load, restart:
            asyncio.run(step(Path(scratch, "index"), int(sys.argv[2]) * 10**6 // CLAIMS_A_CYCLE))
        ours.send(None)
        neighbour.join()
