"""Large bodies, in and out. One whose client is slow gives up its place at the gate, and waits in a nameless file.

Slow clients may together keep a part of each gate, so the disk is used only in a crowd of them.
"""

import asyncio
import os
import tempfile
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from http import HTTPStatus
from typing import IO

import numpy as np

from hedgerow.cluster.front.admission import Gate, Place
from hedgerow.cluster.front.exchanges import Exchange
from hedgerow.errors import Unavailable
from hedgerow.service import wire
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.objects import Bytes
from hedgerow.storage.reserve import RESERVE_BYTES, reserve_bytes
from hedgerow.util.tasks import spawn

TICK_SECONDS = 0.025
_FAST_BYTES = 2 << 20
"""A client is slow if in a tick it moves less than this, and less than a quarter of its body."""
_KEPT_SHARE = 1 / 4
_STEP_BYTES = 512 << 10
_HEAP_BYTES = 1 << 20
_FEW_SPOOLS = 64
_CROWDED_STEP_BYTES = 16 << 10
"""Each spooled transfer keeps one step in memory. With more than `_FEW_SPOOLS`, a step is less than its connection's
own buffers."""
SPOOL_BYTES = 4 << 30
"""Beyond this, or on a disk with little room, slow clients keep their places."""
_LEFT_FREE_BYTES = 2 * RESERVE_BYTES
"""Spools leave this much of the disk free. On a small disk that shrinks with the reserve."""


@dataclass(slots=True)
class _Moving:
    place: Place
    size_bytes: int
    moved_bytes: int | None = None
    """The connection's count at the last tick."""


class Transfers:
    def __init__(self, folder: str) -> None:
        self._folder = folder
        self._moving: dict[Exchange, _Moving] = {}
        self._spooled_bytes = self._spools = 0
        self._is_watching = False

    async def receive(self, http: Exchange, place: Place, size_bytes: int) -> Bytes:
        """Read a request's body. Its place is held before and after, but given up meanwhile if the body is spooled."""
        body = _room(size_bytes)
        self._watch(http, place, size_bytes)
        try:
            received = await http.fill(body)
        finally:
            self._moving.pop(http, None)
        if received == size_bytes:
            return body
        async with self._spool([body[:received]], size_bytes) as file:
            if file is None:
                await http.fill(body[received:])
                return body
            body = _room(self._step(size_bytes))
            place.leave()
            while received < size_bytes:
                received += (count := await http.fill(body[: size_bytes - received]))
                await asyncio.to_thread(file.write, body[:count])
            await place.gate.admit(place, is_back=True)
            file.seek(0)
            await asyncio.to_thread(file.readinto, body := _room(size_bytes))  # type: ignore[attr-defined]
        return body

    async def send(self, http: Exchange, place: Place, parts: list[Bytes]) -> None:
        """Send a large answer. This empties `parts`, so that what has been sent or spooled is freed."""
        size_bytes, pieces = sum(map(len, parts)), http.begin_answer(HTTPStatus.OK, parts)
        parts.clear()
        place.keep(size_bytes)
        self._watch(http, place, size_bytes)
        try:
            await http.write(pieces)
        finally:
            self._moving.pop(http, None)
        if not (left_bytes := sum(map(len, pieces))):
            place.leave()
            return await http.write(pieces)
        with suppress(Unavailable):
            async with self._spool(pieces, left_bytes) as file:
                if file is None:
                    return await http.write(pieces)
                pieces.clear()
                place.leave()
                file.seek(0)
                while http.is_open and (piece := await asyncio.to_thread(file.read, self._step(size_bytes))):
                    await http.write(deque([piece]))
                return
        http.abort()

    @asynccontextmanager
    async def _spool(self, pieces: Iterable[Bytes], size_bytes: int) -> AsyncIterator[IO[bytes] | None]:
        """A file that starts with these pieces, or None if there is no room for one of this size."""
        self._spooled_bytes += size_bytes
        self._spools += 1
        file = None
        try:
            if self._spooled_bytes <= SPOOL_BYTES:
                file = await asyncio.to_thread(self._open, pieces, size_bytes)
            del pieces
            yield file
        except OSError as error:
            raise Unavailable(f"a slow transfer could not be kept on disk: {error}") from None
        finally:
            self._spooled_bytes -= size_bytes
            self._spools -= 1
            if file:
                await asyncio.to_thread(file.close)

    def _step(self, size_bytes: int) -> int:
        return min(size_bytes // 4, _STEP_BYTES if self._spools <= _FEW_SPOOLS else _CROWDED_STEP_BYTES)

    def _open(self, pieces: Iterable[Bytes], size_bytes: int) -> IO[bytes] | None:
        with suppress(OSError):
            disk = disk_usage(self._folder)
            if disk.free - size_bytes >= _LEFT_FREE_BYTES * reserve_bytes(disk.total) // RESERVE_BYTES:
                file = tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
                os.posix_fallocate(file.fileno(), 0, size_bytes)
                file.writelines(pieces)
                return file
        return None

    def _watch(self, http: Exchange, place: Place, size_bytes: int) -> None:
        self._moving[http] = _Moving(place, size_bytes)
        if not self._is_watching:
            self._is_watching = True
            spawn(self._send_slow_ones_aside())

    async def _send_slow_ones_aside(self) -> None:
        while self._moving:
            await asyncio.sleep(TICK_SECONDS)
            kept = Counter[Gate]()
            for http, moving in list(self._moving.items()):
                before, moving.moved_bytes, gate = moving.moved_bytes, http.moved_bytes, moving.place.gate
                if before is None or not http.waits_for_client:
                    continue
                if http.moved_bytes - before < min(moving.size_bytes / 4, _FAST_BYTES):
                    if kept[gate] + moving.place.held <= _KEPT_SHARE * gate.capacity_bytes:
                        kept[gate] += moving.place.held
                    else:
                        del self._moving[http]
                        http.interrupt()
        self._is_watching = False


def _room(size_bytes: int) -> memoryview:
    """Memory for a body. A small one avoids Arrow's allocator, whose alignment keeps glibc from reusing the hole that
    the last body left."""
    return np.empty(size_bytes, np.uint8).data if size_bytes <= _HEAP_BYTES else wire.allocate(size_bytes)
