"""Appending to the log in a folder, whose processes race for its end.

One that keeps losing *hands in* its entries, under a key that fails every other append. Whoever meets that key appends
them first. So a slow process gets its turn, and nobody waits for it.
"""

import time
from bisect import bisect
from itertools import accumulate
from typing import TypeAlias

from hedgerow.engine.data import segment_log
from hedgerow.engine.data.segment_log import PART_BYTES, Fence, bytes_of
from hedgerow.format.records import LOG_END, LOG_WAITING, LogPart, decode, encode, log_key
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import BULK_KEYS, Entry, Refs
from hedgerow.util.tasks import Batcher, Waiting

_PATIENCE_SECONDS = 1.0
_LEAST_TRIES = 3

_Append: TypeAlias = Waiting[tuple[Segment, Fence], int | None]


class Sequencer:
    """Appends in batches. Several may run at once; they only lose swaps to each other."""

    def __init__(self, refs: Refs) -> None:
        self._refs = refs
        self._appends: Batcher[tuple[Segment, Fence], int | None] = Batcher(self._append_all)
        self._end: tuple[int, int] | None = None
        """The last number, and the revision of `LOG_END`."""

    async def append(self, segment: Segment, fence: Fence) -> int | None:
        """The segment's number, or None if its epoch has closed."""
        return await self._appends.submit((segment, fence))

    async def _append_all(self, waiting: list[_Append]) -> None:
        while waiting:
            most = waiting[: segment_log.BLOCK]
            sizes = accumulate(bytes_of(each.item[0]) + sum(map(len, each.item[0].keys)) for each in most)
            count = max(1, bisect(list(sizes), PART_BYTES))
            await self._append_part(waiting[:count])
            waiting = waiting[count:]

    async def _append_part(self, batch: list[_Append]) -> None:
        began, tries = time.monotonic(), 0
        while batch:
            segments, fence = [each.item[0] for each in batch], min(each.item[1] for each in batch)
            if self._end:
                is_starving = tries >= _LEAST_TRIES and time.monotonic() - began > _PATIENCE_SECONDS
                if first := await (self._hand_in if is_starving else self._swap)(segments, fence):
                    for number, waiting in enumerate(batch, first):
                        waiting.answer.set_result(number)
                    return
                tries += 1
            end, handed_in, is_open = await self._refs.get(LOG_END, LOG_WAITING, *fence.guard())
            self._end = _end_in(end)
            if handed_in:
                await self._append_handed_in(handed_in)
            if not is_open:
                for waiting in batch:
                    if waiting.item[1] == fence:
                        waiting.answer.set_result(None)
                batch = [waiting for waiting in batch if waiting.item[1] != fence]

    async def _swap(self, segments: list[Segment], fence: Fence, handed_in: int = 0) -> int:
        """Try once. Returns the first number, or 0. `handed_in` is the revision of `LOG_WAITING`, if they are its."""
        assert self._end
        (last, revision), self._end = self._end, None
        part, last = LogPart(last + 1, [*segments]), last + len(segments)
        guards = {LOG_END: revision, LOG_WAITING: handed_in, **fence.guard()}
        changes: dict[str, bytes | None] = {LOG_END: encode(last), log_key(last): encode(part)}
        if landed := await self._refs.commit(guards, changes | {LOG_WAITING: None} if handed_in else changes):
            self._end = last, landed
        return part.first if landed else 0

    async def _append_handed_in(self, handed_in: Entry) -> None:
        segments, fence = decode(handed_in.value, type=tuple[list[Segment], Fence])
        if await self._swap(segments, fence, handed_in.revision):
            return
        if not (await self._refs.get(*fence.guard()))[0]:
            await self._refs.commit({LOG_WAITING: handed_in.revision}, {LOG_WAITING: None})

    async def _hand_in(self, segments: list[Segment], fence: Fence) -> int:
        """Returns the first number, or 0 if another's were waiting or the epoch has closed."""
        assert self._end
        before = self._end[0]
        if not (mine := await self._refs.commit({LOG_WAITING: 0}, {LOG_WAITING: encode((segments, fence))})):
            return 0
        while True:
            end, handed_in = await self._refs.get(LOG_END, LOG_WAITING)
            self._end = _end_in(end)
            if not handed_in or handed_in.revision != mine:
                return await self._find(segments, before, self._end[0])
            await self._append_handed_in(handed_in)

    async def _find(self, segments: list[Segment], after: int, last: int) -> int:
        """The first number of the part with just these. While their epoch is open, it stays as it was written."""
        start, wanted = log_key(after + 1), [segment.object for segment in segments]
        while page := await self._refs.scan(start, log_key(last + 1), BULK_KEYS):
            for _, stored in page:
                part = decode(stored.value, type=LogPart)
                if not isinstance(part.entries, str) and [it and it.object for it in part.entries] == wanted:
                    return part.first
            start = page[-1][0] + "\0"
        return 0


def _end_in(entry: Entry | None) -> tuple[int, int]:
    return (decode(entry.value, type=int), entry.revision) if entry else (0, 0)
