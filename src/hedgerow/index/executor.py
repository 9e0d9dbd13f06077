"""Where a shard's native work runs: on its loop while that is cheap, and otherwise in threads."""

import asyncio
import resource
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from time import monotonic, thread_time
from typing import Any, NamedTuple, TypeVar

from hedgerow.index.chain import Search, Sources
from hedgerow.storage import stalls

T = TypeVar("T")

_INLINE_CLAIMS = 1 << 15
"""Larger work goes to a thread. For smaller, that costs more than it frees, unless the loop is busy."""
_TINY_CLAIMS = 512
"""To hand so few to a thread costs even a busy loop more than their work, and makes them wait for larger work."""
_BUSY_SHARE = 0.5
_BURST_SECONDS = 0.02
"""The loop of a lasting shard is busy if it has computed for that share of any time this long, at whatever work."""
_SLOW_SECONDS = 0.02
_THREADED_SECONDS = 10
"""After slow work that may have waited for the disk, all runs in threads for this long."""
_SEARCH_THREADS = 4


class _Waiting(NamedTuple):
    sources: Sources
    searches: list[Search]
    claims: int
    answer: asyncio.Future[list[bytes | None]]


class Executor:
    def __init__(self, folder: Path, is_lasting: bool) -> None:
        self._folder = folder
        self._is_lasting = is_lasting
        self._threaded_until = self._busy_until = self._counted_at = 0.0
        self._counted_seconds = thread_time()
        self._blocks_read = self._threads = 0
        self._waiting: deque[_Waiting] = deque()
        self._lane = asyncio.Lock()

    async def run(self, claims: int, work: Callable[..., T], *args: Any) -> T:
        return self._inline(work, *args) if self._is_cheap(claims) else await self.in_thread(work, *args)

    async def in_thread(self, work: Callable[..., T], *args: Any, **kwargs: Any) -> T:
        return await asyncio.to_thread(stalls.working, self._folder, work, *args, **kwargs)

    async def run_unbounded(self, work: Callable[..., T], *args: Any) -> T:
        """Work whose cost nobody knows takes turns in one thread, so it holds up only its like."""
        async with self._lane:
            return await self.in_thread(work, *args)

    async def search(self, sources: Sources, searches: list[Search]) -> list[bytes | None]:
        """Those of one turn of the loop go to the threads together."""
        if self._is_cheap(claims := sum([each.claims.size for each in searches])):
            return self._inline(sources.search, searches)
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self._hand_out)
        self._waiting.append(waiting := _Waiting(sources, searches, claims, loop.create_future()))
        return await waiting.answer

    def _is_cheap(self, claims: int) -> bool:
        now = monotonic()
        if self._is_lasting and claims > _TINY_CLAIMS:
            spent = (computed := thread_time()) - self._counted_seconds
            ends_at = max(self._busy_until, self._counted_at - _BURST_SECONDS) + spent / _BUSY_SHARE
            self._busy_until = min(ends_at, now + _BURST_SECONDS)
            self._counted_at, self._counted_seconds = now, computed
        most = _TINY_CLAIMS if now < self._busy_until else _INLINE_CLAIMS
        return claims <= most and now >= self._threaded_until

    def _inline(self, work: Callable[..., T], *args: Any) -> T:
        began = monotonic()
        result = work(*args)
        if monotonic() - began > _SLOW_SECONDS:
            before, self._blocks_read = self._blocks_read, resource.getrusage(resource.RUSAGE_SELF).ru_inblock
            if self._blocks_read > before:
                self._threaded_until = began + _THREADED_SECONDS
        return result

    def _hand_out(self) -> None:
        while self._waiting and self._threads < _SEARCH_THREADS:
            sources, batch, room = self._waiting[0].sources, [], _INLINE_CLAIMS
            while self._waiting and self._waiting[0].sources is sources and room > 0:
                batch.append(self._waiting.popleft())
                room -= batch[-1].claims
            self._threads += 1
            searches = [search for each in batch for search in each.searches]
            work = partial(stalls.working, self._folder, sources.search, searches)
            done = asyncio.get_running_loop().run_in_executor(None, work)
            done.add_done_callback(partial(self._answer, batch))

    def _answer(self, batch: list[_Waiting], done: asyncio.Future[list[bytes | None]]) -> None:
        self._threads -= 1
        failure, stop = done.exception(), 0
        for _, searches, _, answer in batch:
            start, stop = stop, stop + len(searches)
            if not answer.done():
                answer.set_exception(failure) if failure else answer.set_result(done.result()[start:stop])
        self._hand_out()
