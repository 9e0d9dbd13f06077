"""A stored run on its way into a local file. It is searched meanwhile, and each search first fetches what it reads."""

import asyncio
import os
import weakref
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from pathlib import Path

import numpy as np

from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.errors import Unavailable
from hedgerow.format import index_runs
from hedgerow.format.claims import I64, Claims
from hedgerow.format.index_runs import StoredRun
from hedgerow.index.run import HEADER_BYTES, Damaged, Run
from hedgerow.storage.gathering import get_many
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.util.tasks import spawn

_GAP_BLOCKS = 2
"""To read so few more costs less than another read."""
_DENSE_FRACTION = 1 / 20
"""With so many of its blocks needed, an object is read whole. A span whose piece is lost costs k reads of its size."""
_READ_BLOCKS = 512
"""Scattered blocks are read together, up to this many."""
_URGENT_READS = 8
_YIELD_SECONDS = 1
"""A read in the background waits this long at most for those that searches need."""


class Lanes:
    """Orders the reads of one holder's downloads."""

    def __init__(self) -> None:
        self.is_open = asyncio.Event()
        """While it is clear, searches that would need a read are refused, and the background waits."""
        self._slots = asyncio.Semaphore(_URGENT_READS)
        self._urgent, self._is_quiet = 0, asyncio.Event()
        self.is_open.set()
        self._is_quiet.set()

    @asynccontextmanager
    async def urgently(self) -> AsyncIterator[None]:
        self._urgent += 1
        self._is_quiet.clear()
        try:
            async with self._slots:
                yield
        finally:
            self._urgent -= 1
            if not self._urgent:
                self._is_quiet.set()

    async def give_way(self) -> None:
        await self.is_open.wait()
        with suppress(TimeoutError):
            async with asyncio.timeout(_YIELD_SECONDS):
                await self._is_quiet.wait()


class Download:
    """Whatever shows that the stored run is gone, lost or no run at all is raised as `Damaged`."""

    run: Run

    def __init__(self, catalog: Catalog, stored: StoredRun, folder: Path, lanes: Lanes) -> None:
        self._catalog, self.stored, self._lanes = catalog, stored, lanes
        self._path, self._scratch = folder / stored.name, folder / f"{stored.salt:016x}.part"
        self._are_present = np.zeros(stored.block_count, bool)
        self._coming: dict[int, asyncio.Task[None]] = {}
        """For each block that is being read, the task that will write it."""
        self._file = -1
        self.is_spoilt = False
        """Whether the objects cannot give the run, though they are listed."""

    @property
    def missing_fraction(self) -> float:
        return 1 - np.count_nonzero(self._are_present) / len(self._are_present)

    async def open(self) -> None:
        """Fetch the two ends of the file, which describe the run."""

        def create() -> None:
            self._scratch.unlink(missing_ok=True)  # An earlier try may still be searched.
            self._file = os.open(self._scratch, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666)
            weakref.finalize(self, os.close, self._file)
            os.ftruncate(self._file, self.stored.size_bytes)

        await asyncio.to_thread(create)
        ends = self._blocks(0, HEADER_BYTES), self._blocks(self.stored.ending, self.stored.size_bytes)
        await self._fetch(np.union1d(*ends))
        try:
            self.run = await asyncio.to_thread(Run, self._path, self._scratch)
        except Damaged:
            self.is_spoilt = True
            raise
        self.run.fetch = self._fetch_for

    def steps(self) -> Iterator[tuple[int, range]]:
        """All blocks, in pieces that lie in one object. Each has a rank, which is low if every search reads it."""
        parts = self.run.parts
        ranked = [
            (parts.tags, parts.id_entries),
            (parts.spilled_tags, parts.value_entries),
            (parts.coverage, parts.ending),
            (parts.id_entries, parts.spilled_tags),
            (parts.value_entries, parts.coverage),
        ]
        for rank, (start, stop) in enumerate(ranked):
            yield from ((rank, each) for each in _stretches(self._blocks(start, stop)))

    async def fill(self, blocks: range) -> None:
        """It is synced at once, so that others' fsyncs never wait long."""
        if not self._are_present[blocks.start : blocks.stop].all():
            await self._lanes.give_way()
            await self._fetch(np.arange(blocks.start, blocks.stop), is_urgent=False)
            await asyncio.to_thread(os.fdatasync, self._file)

    def finish(self) -> None:
        assert self._are_present.all()
        self._scratch.rename(self._path)

    def remove(self) -> None:
        with suppress(OSError):
            self._scratch.unlink()

    async def _fetch_for(self, asked: Sequence[Claims]) -> None:
        bits = index_runs.BLOCK_BITS
        while len(needed := self.run.needed_blocks(asked, self._are_present, bits)):
            if not self._lanes.is_open.is_set():
                raise Unavailable("another holder is copying that share of the index first")
            try:
                await self._fetch(needed)
            except OSError as error:
                raise Unavailable(f"the index cannot write its files: {error}") from None

    def _blocks(self, start: int, stop: int) -> I64:
        return np.arange(start >> index_runs.BLOCK_BITS, -(-stop >> index_runs.BLOCK_BITS))

    def _widened(self, blocks: I64) -> I64:
        parts, counts = np.unique(blocks // index_runs.PART_BLOCKS, return_counts=True)
        dense = parts[counts > 2 + index_runs.PART_BLOCKS * _DENSE_FRACTION].tolist()
        return np.unique(np.concatenate([blocks, *(np.array(self.stored.blocks_of(it)) for it in dense)]))

    async def _fetch(self, blocks: I64, is_urgent: bool = True) -> None:
        """A read goes on if its caller leaves, since others may wait for it too."""
        absent = blocks[~self._are_present[blocks]].tolist()
        reads = {self._coming[it] for it in absent if it in self._coming}
        unasked = np.array([it for it in absent if it not in self._coming], np.int64)
        for batch in _batches(_stretches(self._widened(unasked))):
            reads.add(read := spawn(self._read(batch, is_urgent)))
            read.add_done_callback(lambda it: it.cancelled() or it.exception())
            self._coming |= {block: read for each in batch for block in each if block not in self._coming}
        for read in reads:
            await asyncio.shield(read)

    async def _read(self, batch: list[range], is_urgent: bool) -> None:
        def write(found: list[Bytes]) -> None:
            for blocks, data in zip(batch, found, strict=True):
                offset, size_bytes = self.stored.place_of(blocks)
                if os.pwritev(self._file, self.stored.decode(data), offset) != size_bytes:
                    raise OSError("a write was cut short")

        try:
            async with self._lanes.urgently() if is_urgent else nullcontext():
                found = await get_many(self._catalog.objects, list(map(self.stored.locate, batch)))
            await asyncio.to_thread(write, found)
            for blocks in batch:
                self._are_present[blocks.start : blocks.stop] = True
        except Unavailable as error:
            self.is_spoilt |= isinstance(error, Lost)
            if self.is_spoilt or not await self._catalog.current(self.stored):
                raise Damaged(self._path) from None
            raise
        finally:
            for block in (it for blocks in batch for it in blocks):
                if self._coming.get(block) is asyncio.current_task():
                    del self._coming[block]


def _stretches(blocks: I64) -> list[range]:
    """Ranges that hold these, which are in order. Each lies in one object."""
    are_apart = (np.diff(blocks) > _GAP_BLOCKS + 1) | (np.diff(blocks // index_runs.PART_BLOCKS) > 0)
    return [range(it[0], it[-1] + 1) for it in np.split(blocks, np.flatnonzero(are_apart) + 1) if len(it)]


def _batches(stretches: list[range]) -> Iterator[list[range]]:
    batch, count = list[range](), 0
    for each in stretches:
        if batch and count + len(each) > _READ_BLOCKS:
            yield batch
            batch, count = [], 0
        batch.append(each)
        count += len(each)
    if batch:
        yield batch
