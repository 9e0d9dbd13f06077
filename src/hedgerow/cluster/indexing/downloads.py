"""A stored run on its way into a local file. It is searched meanwhile, and each search first fetches what it reads."""

import asyncio
import os
import weakref
from collections.abc import Coroutine, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from itertools import pairwise
from pathlib import Path
from time import thread_time

import numpy as np

from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.errors import Unavailable
from hedgerow.format import index_runs
from hedgerow.format.claims import I64, Claims, Mask, Squeezed
from hedgerow.format.index_runs import StoredRun
from hedgerow.index.interface import Slots, members
from hedgerow.index.run import HEADER_BYTES, Damaged, Run, Sought
from hedgerow.storage.gathering import get_many
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.util.tasks import spawn

_HOT = "tags", "spilled_tags", "coverage"
OF_OTHERS = 2
"""The first rank of the parts that have only other holders' slots."""
_GAP_BLOCKS = 2
"""To read so few more costs less than another read."""
_DENSE_FRACTION = 1 / 20
"""Once searches have needed so many of its blocks, a part is read whole. A span whose piece is lost costs k reads."""
_READ_BLOCKS = 512
"""Scattered blocks are read together, up to this many."""
_FEW_CLAIMS = 256
"""A search for so few fetches its blocks by itself, and waits for no larger one."""
PARTS_AT_ONCE, _SCATTERED_AT_ONCE = 8, 16


class Lanes:
    """The reads that one holder's searches wait for. A small search does not queue behind a large one's parts."""

    def __init__(self) -> None:
        self.parts, self.scattered = asyncio.Semaphore(PARTS_AT_ONCE), asyncio.Semaphore(_SCATTERED_AT_ONCE)
        self.scattered_blocks, self.survey_seconds = 0, 0.0


class Download:
    """Whatever shows that the stored run is gone, lost or no run at all is raised as `Damaged`."""

    run: Run

    def __init__(self, catalog: Catalog, stored: StoredRun, folder: Path, lanes: Lanes) -> None:
        self._catalog, self.stored, self._lanes = catalog, stored, lanes
        self._path, self._scratch = folder / stored.name, folder / f"{stored.salt:016x}.part"
        self._are_present = np.zeros(stored.block_count, bool)
        self._coming: dict[int, asyncio.Task[None]] = {}
        """For each part that is to be read whole, the task that will write it."""
        self._scattering = asyncio.Lock()
        """Searches take turns, since a question that is asked again needs the same blocks."""
        self._gathered: tuple[list[Sought], asyncio.Task[None]] | None = None
        """The large searches that wait for their turn, and the task that will fetch for them all."""
        self._turn = asyncio.Lock()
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
        ends = _blocks(0, HEADER_BYTES), _blocks(self.stored.ending, self.stored.size_bytes)
        await self._read(_stretches(np.union1d(*ends)))
        try:
            self.run = await asyncio.to_thread(Run, self._path, self._scratch)
        except Damaged:
            self.is_spoilt = True
            raise
        self.run.fetch = self._fetch_for

    def ranks(self, slots: Slots) -> list[int]:
        """For each part, how late it is needed. Those of these slots come first, and rank 0 if they are hot.

        A large search reads hot parts all over, whatever it finds. Each stretch of a run is in the order of its slots.
        """
        ranks, all_slots = np.full(self.stored.part_count, OF_OTHERS + 1), members(self.run.slots)
        for at, (start, stop) in enumerate(pairwise(self.run.parts)):
            edges = np.linspace(start, stop, len(all_slots) + 1).astype(int).tolist()
            for slot, (first, end) in zip(all_slots, pairwise(edges), strict=True):
                parts = np.unique(_blocks(first, end) // index_runs.PART_BLOCKS)
                rank = OF_OTHERS * (not slots >> slot & 1) + (self.run.parts._fields[at] not in _HOT)
                ranks[parts] = np.minimum(ranks[parts], rank)
        return [int(it) for it in ranks]

    async def fill(self, part: int, syncs: bool) -> None:
        """A sync after each part keeps others' fsyncs from ever waiting long."""
        if not self._present_in(part).all():
            await asyncio.shield(self._start_part(part, nullcontext()))
        if syncs:
            await asyncio.to_thread(os.fdatasync, self._file)

    def finish(self) -> None:
        assert self._are_present.all()
        self._scratch.rename(self._path)

    def remove(self) -> None:
        with suppress(OSError):
            self._scratch.unlink()

    async def _fetch_for(self, asked: Sequence[Sought]) -> None:
        """Large searches go together. Apart, each would survey the run, and find few parts worth reading whole."""

        async def fetch_together(gathered: list[Sought]) -> None:
            async with self._turn:
                self._gathered = None
                await self._fetch_needed(await asyncio.to_thread(_joined, gathered), in_thread=True)

        if sum([it.size for it in asked]) <= _FEW_CLAIMS:
            return await self._fetch_needed(asked, in_thread=False)
        if not self._gathered:
            self._gathered = (gathered := list[Sought]()), _shared(fetch_together(gathered))
        self._gathered[0].extend(asked)
        await asyncio.shield(self._gathered[1])

    async def _fetch_needed(self, asked: Sequence[Sought], in_thread: bool) -> None:
        def survey() -> I64:
            began = thread_time()
            needed = self.run.needed_blocks(asked, self._are_present, index_runs.BLOCK_BITS)
            self._lanes.survey_seconds += thread_time() - began
            return needed

        while self.run.fetch and len(needed := await asyncio.to_thread(survey) if in_thread else survey()):
            try:
                await self._fetch(needed)
            except OSError as error:
                raise Unavailable(f"the index cannot write its files: {error}") from None

    def _present_in(self, part: int) -> Mask:
        blocks = self.stored.blocks_of(part)
        return self._are_present[blocks.start : blocks.stop]

    async def _fetch(self, blocks: I64) -> None:
        """The read of a whole part goes on if its caller leaves, since others may wait for it too."""
        parts, counts = np.unique(blocks // index_runs.PART_BLOCKS, return_counts=True)
        most = 2 + index_runs.PART_BLOCKS * _DENSE_FRACTION
        are_dense = counts + [np.count_nonzero(self._present_in(it)) for it in parts.tolist()] > most
        reads = [self._start_part(it, self._lanes.parts) for it in parts[are_dense].tolist()]
        scattered = blocks[np.repeat(~are_dense, counts)]
        for at in range(0, len(scattered), _READ_BLOCKS):
            await self._read_scattered(scattered[at : at + _READ_BLOCKS])
        for read in reads:
            await asyncio.shield(read)

    async def _read_scattered(self, blocks: I64) -> None:
        async with self._scattering, self._lanes.scattered:
            if len(absent := blocks[~self._are_present[blocks]]):
                self._lanes.scattered_blocks += len(absent)
                await self._read(_stretches(absent))

    def _start_part(self, part: int, turn: AbstractAsyncContextManager[None]) -> asyncio.Task[None]:
        async def read() -> None:
            try:
                async with turn:
                    await self._read([self.stored.blocks_of(part)])
            finally:
                del self._coming[part]

        if part not in self._coming:
            self._coming[part] = _shared(read())
        return self._coming[part]

    async def _read(self, stretches: list[range]) -> None:
        def write(found: list[Bytes]) -> None:
            for blocks, data in zip(stretches, found, strict=True):
                offset, size_bytes = self.stored.place_of(blocks)
                if os.pwritev(self._file, self.stored.decode(data), offset) != size_bytes:
                    raise OSError("a write was cut short")

        try:
            found = await get_many(self._catalog.objects, list(map(self.stored.locate, stretches)))
        except Unavailable as error:
            self.is_spoilt |= isinstance(error, Lost)
            if self.is_spoilt or not await self._catalog.current(self.stored):
                raise Damaged(self._path) from None
            raise
        await asyncio.to_thread(write, found)
        for blocks in stretches:
            self._are_present[blocks.start : blocks.stop] = True


def _shared(work: Coroutine[None, None, None]) -> asyncio.Task[None]:
    """A task whose failure needs no notice, since all who waited for it may have left."""
    (task := spawn(work)).add_done_callback(lambda it: it.cancelled() or it.exception())
    return task


def _joined(asked: Sequence[Sought]) -> list[Claims]:
    """Those for ids, and those for values."""
    plain = [it.claims() if isinstance(it, Squeezed) else it for it in asked]
    kinds = ([it for it in plain if it.exact == exact] for exact in (True, False))
    return [Claims.of_all(it) for it in kinds if it]


def _blocks(start: int, stop: int) -> I64:
    return np.arange(start >> index_runs.BLOCK_BITS, -(-stop >> index_runs.BLOCK_BITS))


def _stretches(blocks: I64) -> list[range]:
    """Ranges that hold these, which are in order. Each lies in one part."""
    are_apart = (np.diff(blocks) > _GAP_BLOCKS + 1) | (np.diff(blocks // index_runs.PART_BLOCKS) > 0)
    firsts, lasts = blocks[np.append(True, are_apart)], blocks[np.append(are_apart, True)]
    return list(map(range, firsts.tolist(), (lasts + 1).tolist()))
