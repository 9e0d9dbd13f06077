"""Those who wait for a long notice try to do its operation's work, so their wait does not grow with its slowness.

The notice carries the request, as an *errand*. A process that waits serves it under the same op id, beside the holder,
and the first to publish wins. One process tries at a time, for a share of the notice's time. If that is too short for
it, the notice is at most so many times as long as the work would take there.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from hedgerow.engine.coordination import lease
from hedgerow.engine.landing import notices
from hedgerow.engine.landing.notices import LONGEST_SECONDS, RESERVED, WATCH_SECONDS, Notice
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Entry, Refs, satisfies
from hedgerow.util.tasks import spawn

_SHARE = 1 / 16
_GLANCE_SECONDS = 0.1

logger = logging.getLogger(__name__)


class Mandate(NamedTuple):
    """What a process that runs an errand may publish."""

    digest: bytes
    """Only the request with this hash."""
    guards: dict[str, int]
    """And only while the notice stands, however long that process is paused."""


@dataclass
class Offer:
    """An operation that is under way in this process, and that both gives and takes help."""

    errand: Callable[[], Awaitable[bytes]]
    """Its own request, or nothing if that cannot be passed on."""
    run: Callable[[bytes, Mandate], Awaitable[object]]
    """Serves another's."""
    digest: bytes = b""
    is_posted: bool = False


class Errands:
    def __init__(self, mandate: Mandate | None = None) -> None:
        self.mandate = mandate
        """It has one if its engine is running another's errand."""
        self._offers: dict[str, Offer] = {}

    def __contains__(self, op_id: str) -> bool:
        return op_id in self._offers

    @contextmanager
    def offering(self, op_id: str, offer: Offer) -> Iterator[None]:
        self._offers.setdefault(op_id, offer)
        try:
            yield
        finally:
            if self._offers.get(op_id) is offer:
                del self._offers[op_id]

    def begin(self, op_id: str, digest: bytes) -> None:
        """Call it before an operation's attempts, with the hash of its request."""
        if self.mandate and self.mandate.digest != digest:
            raise Unavailable(f"the errand {op_id!r} reads here as another request than its holder's")
        if offer := self._offers.get(op_id):
            offer.digest = digest

    async def before_retry(self, refs: Refs) -> None:
        if self.mandate:
            guards = self.mandate.guards
            if not all(map(satisfies, await refs.get(*guards), guards.values())):
                raise Unavailable("the errand is no longer posted")

    async def post(self, refs: Refs, name: str, notice: Notice) -> None:
        if self.mandate:
            return  # It has its holder's notice.
        if notice.seconds > LONGEST_SECONDS and (offer := self._offers.get(notice.op_id)):
            notice = replace(notice, errand=await offer.errand(), digest=offer.digest)
            offer.is_posted |= bool(notice.errand)
        await notices.post(refs, name, notice)

    async def outlast(self, refs: Refs, name: str, posted: Entry, holds: Callable[[], bool]) -> None:
        notice = records.decode(posted.value, type=Notice)
        if not (notice.errand and self._offers):
            return await notices.outlast(refs, notice, holds)
        mandate = Mandate(notice.digest, {RESERVED + name: posted.revision})
        helping = spawn(_help(refs, notice, mandate, next(iter(self._offers.values()))))
        try:
            await notices.outlast(refs, notice, holds)
        finally:
            helping.cancel()
        await asyncio.wait([helping])  # Its leases go, though this program may be about to end.


async def _help(refs: Refs, notice: Notice, mandate: Mandate, offer: Offer) -> None:
    """Only once the holder has shown life: a request whose program was ended long ago must not land now."""
    turn = f"{records.LEASE}errand/turn/{notice.op_id}"
    try:
        with suppress(HedgerowError, TimeoutError):
            seen = await refs.get(notice.lease)
            while (now := await refs.get(notice.lease)) in (seen, [None]):
                seen = now
                await asyncio.sleep(_GLANCE_SECONDS)
            await _take(refs, turn)
            async with lease.Lease(refs, turn) as mine:
                mine.hold(0)
                async with asyncio.timeout(max(LONGEST_SECONDS, _SHARE * notice.seconds)):
                    await offer.run(notice.errand, mandate)
    except Exception:
        logger.exception("the operation %r of another process failed here", notice.op_id)


async def _take(refs: Refs, turn: str) -> None:
    """Once it is free, or its holder is silent. It only saves work, so two may have it."""
    while True:
        (held,) = await refs.get(turn)
        if held and await lease.watch(refs, turn, held, lease.SILENCE_SECONDS, WATCH_SECONDS) != held:
            continue
        if await refs.commit({turn: held.revision if held else 0}, {turn: records.encode(0)}):
            return
