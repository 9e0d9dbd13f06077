"""What a holder that is copying a share asks of other machines."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from itertools import takewhile

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import HELD, holders_of
from hedgerow.cluster.replicas.haste import MAKE_WAY
from hedgerow.errors import Unavailable
from hedgerow.index.slots import Slots
from hedgerow.util.tasks import map_limited

_ASKING_SECONDS = 0.5


class Fellows:
    def __init__(self, peers: Peers, share: Slots) -> None:
        self._peers, self._live, self._share = peers, peers.live, share

    async def positions_ahead(self) -> list[int]:
        """Those of the share's holders that answer, and come before this one."""
        return await self._positions(takewhile(self._live.me.id.__ne__, self._holders()))

    async def positions(self) -> list[int]:
        """Those of all its other holders that answer."""
        return await self._positions(filter(self._live.me.id.__ne__, self._holders()))

    async def hold_up_repair(self) -> None:
        """For a moment, on all machines."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_ASKING_SECONDS):
                await MAKE_WAY.each(self._peers, [it for it in self._live.active() if it.storage], None)

    def _holders(self) -> list[str]:
        return holders_of(self._live.map, self._share)

    async def _positions(self, ids: Iterable[str]) -> list[int]:
        async def ask(id: str) -> int | None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_ASKING_SECONDS):
                    return (await HELD.call(self._peers, self._live.node(id), None)).get(self._share)
            return None

        return [it for it in await map_limited(ask, ids) if it is not None]
