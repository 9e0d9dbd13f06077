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

from msgspec.structs import replace

from hedgerow.engine.coordination import lease
from hedgerow.engine.landing import notices
from hedgerow.engine.landing.notices import LONGEST_SECONDS, WATCH_SECONDS, Notice
from hedgerow.errors import HedgerowError
from hedgerow.format import records
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import spawn

_SHARE = 1 / 16
_GLANCE_SECONDS = 0.1

logger = logging.getLogger(__name__)


@dataclass
class Offer:
    """An operation that is under way in this process, and that both gives and takes help."""

    errand: Callable[[], bytes]
    """Its own request, or nothing if that cannot be passed on."""
    run: Callable[[bytes], Awaitable[object]]
    """Serves another's."""
    is_posted: bool = False


class Errands:
    def __init__(self, is_helping: bool = False) -> None:
        self.is_helping = is_helping
        """Whether this belongs to an engine that is running another's errand."""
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

    async def post(self, refs: Refs, name: str, notice: Notice) -> None:
        if notice.seconds > LONGEST_SECONDS and (offer := self._offers.get(notice.op_id)):
            notice = replace(notice, errand=offer.errand())
            offer.is_posted |= bool(notice.errand)
        await notices.post(refs, name, notice)

    async def outlast(self, refs: Refs, notice: Notice, holds: Callable[[], bool]) -> None:
        if not (notice.errand and self._offers):
            return await notices.outlast(refs, notice, holds)
        helping = spawn(_help(refs, notice, next(iter(self._offers.values()))))
        try:
            await notices.outlast(refs, notice, holds)
        finally:
            helping.cancel()
        await asyncio.wait([helping])  # Its leases go, though this program may be about to end.


async def _help(refs: Refs, notice: Notice, offer: Offer) -> None:
    """Only once the holder has shown life: a request whose program was ended long ago must not land now."""
    turn = f"{records.LEASE}errand/turn/{notice.op_id}"
    try:
        with suppress(HedgerowError, TimeoutError):
            seen = await refs.get(notice.lease)
            while (now := await refs.get(notice.lease)) in (seen, [None]):
                seen = now
                await asyncio.sleep(_GLANCE_SECONDS)
            while (await refs.get(turn))[0] or not await refs.commit({turn: 0}, {turn: records.encode(0)}):
                await asyncio.sleep(WATCH_SECONDS)
            async with lease.Lease(refs, turn) as mine:
                mine.hold(0)
                async with asyncio.timeout(max(LONGEST_SECONDS, _SHARE * notice.seconds)):
                    await offer.run(notice.errand)
    except Exception:
        logger.exception("the operation %r of another process failed here", notice.op_id)
