"""A node's answers to puts, reads and questions. Its `blobs` role gives them, and so does each process to itself."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Found, Reports, Taken
from hedgerow.cluster.replicas.stragglers import SoftSemaphore
from hedgerow.storage.coding.fragments import held_of, name_of
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.util.tasks import spawn

SHARED_NAMES = 64
"""A longer question gains little from sharing a look, and would delay the others."""
_LOOK_SECONDS = 1
"""A look that takes longer may have hung on one file, so the next begins beside it."""


class _Question(NamedTuple):
    names: Sequence[str]
    answer: asyncio.Future[Reports]


class Holder:
    def __init__(self, disk: Disk, live: LiveMap) -> None:
        self._disk = disk
        self._live = live
        self._waiting: dict[bool, list[_Question]] = {}
        self._turns = {verifies: SoftSemaphore(1, _LOOK_SECONDS) for verifies in (False, True)}

    async def take(
        self, since: int, kept: Mapping[str, Bytes], *, is_again: bool, spare_seconds: float = 0
    ) -> Taken:
        """Store what a writer will count, unless it wrote for a layout that has been fenced off.

        The fence is read after the write. So whoever raises it, and then lists the disk, misses no put that counts.
        """
        if (fence := self._live.map.layout.since) <= since:
            if is_again:  # A log would keep both records for good.
                keys, damaged, _ = await self._disk.objects.look(set(map(name_of, kept)), verifies=True)
                kept = {
                    key: it for key, it in kept.items() if key in damaged or key not in keys[name_of(key)]
                }
            await self._disk.objects.start_puts(kept, spare_seconds)
            fence = self._disk.fence()
        return Taken(fence, self._disk.free_share())

    async def report(self, names: Sequence[str], *, verifies: bool) -> Reports:
        """What this node has of these objects. What is damaged or has gone is noted for repair.

        Questions that come during one look share the next, so a crowd of them costs little more than one.
        """
        if len(names) > SHARED_NAMES:
            return await self._look(names, verifies)
        if verifies not in self._waiting:
            spawn(self._answer_waiting(verifies))
        answer: asyncio.Future[Reports] = asyncio.get_running_loop().create_future()
        self._waiting.setdefault(verifies, []).append(_Question(names, answer))
        return await answer

    async def _answer_waiting(self, verifies: bool) -> None:
        async with self._turns[verifies].take():
            if questions := [it for it in self._waiting.pop(verifies) if not it.answer.done()]:
                answering = spawn(self._answer(questions, verifies))
                await asyncio.wait([it.answer for it in questions])
                answering.cancel()  # All who asked may have left.

    async def _answer(self, questions: list[_Question], verifies: bool) -> None:
        names = sorted({name for it in questions for name in it.names})
        try:
            reports = await self._look(names, verifies)
        except Exception as error:
            if len(questions) > 1:  # It may be the fault of one name.
                for question in questions:
                    await self._answer([question], verifies)
            elif not questions[0].answer.done():
                questions[0].answer.set_exception(error)
            return
        found = dict(zip(names, reports.found, strict=True))
        for asked, answer in questions:
            if not answer.done():
                answer.set_result(Reports(reports.whole_at, [found[name] for name in asked]))

    async def _look(self, names: Sequence[str], verifies: bool) -> Reports:
        disk, version, was_whole = self._disk, self._version(), self._disk.is_whole()
        keys, damaged, unseen = await disk.objects.look(names, verifies=verifies)

        def finish() -> Reports:
            for key in damaged:
                disk.want(key)
            missed = disk.missed(keys)
            if lacking := [name for name in keys if not keys[name]]:
                # Repair stores a fragment before it clears the note, and may have done both since the look.
                missed = missed if missed is None else missed | disk.objects.keys_of(lacking).keys()
            deleted = set[str]().union(*map(disk.deleted, set(map(epoch_of, lacking))))
            found = [
                Found(
                    [held_of(key) for key in keys[name] if key not in damaged],
                    [held_of(key) for key in keys[name] if key in damaged],
                    name in (missed or ()) or epoch_of(name) in unseen,
                    name in deleted and not keys[name],
                )
                for name in names
            ]
            is_whole = was_whole and missed is not None and disk.is_whole()
            return Reports(version if is_whole and version == self._version() else None, found)

        return await asyncio.to_thread(finish)

    def _version(self) -> int:
        """The version of the map under which this node reports. It is 0 in a move until the disk is fenced, since a put
        for an older layout may yet land."""
        map = self._live.map
        return map.version if len(map.layouts) == 1 or self._disk.fence() >= map.layout.since else 0
