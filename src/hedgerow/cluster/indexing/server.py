"""A machine's shares of the index, as other nodes see them. It takes and drops them as the map says.

No answer rests on the map. A question names its slots and how far the log must have been read, and a holding answers
only once it has read that far in just those slots.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import NoReturn, TypeVar

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler, Hint
from hedgerow.cluster.indexing import archive, folders, protocol
from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.cluster.indexing.co_holders import PASS_ON, PROGRESS, CoHolders, Passed, Progress, Returned
from hedgerow.cluster.indexing.helping import Helpers
from hedgerow.cluster.indexing.holding import Answerer, Holding
from hedgerow.cluster.indexing.protocol import ARCHIVE, Addressed, Announcement
from hedgerow.engine.identity import Replaced
from hedgerow.errors import Unavailable
from hedgerow.index.feed import Log
from hedgerow.index.interface import Slots
from hedgerow.util.tasks import side_by_side, spawn

T = TypeVar("T")
Asked = TypeVar("Asked", protocol.Questions, protocol.Crowd)

_CALLING_SECONDS = 0.7
"""How long a holder tries to show that it can call out. The answer must come within one round of the share
balancer's."""


class ShardServer:
    def __init__(self, peers: Peers, history: str, incarnation: str, log: Log, catalog: Catalog) -> None:
        self._peers, self._live = peers, peers.live
        self._history, self._incarnation = history, incarnation
        self._log, self._helpers, self._catalog = log, Helpers(peers, incarnation, log), catalog
        self._is_archive_apart = False
        self._holdings = {slots: self._open(slots) for slots in self._given() - {ARCHIVE}}
        folders.remove(
            self._live.me, but=[folders.path_of(self._live.me, history, it) for it in self._given()]
        )

    def handlers(self) -> Mapping[str, Handler]:
        return {
            **protocol.ASK.served_by(partial(self._answer, Answerer.answer)),
            **protocol.CROWD.served_by(partial(self._answer, Answerer.crowd)),
            **PASS_ON.served_by(self._answer_passed),
            **PROGRESS.served_by(self._progress),
            **protocol.REBUILD.served_by(lambda asked: self._holding(asked).rebuild()),
            **protocol.WORK_OUT.served_by(self._helpers.answer),
            **protocol.POSITION.served_by(lambda _: self._least(Holding.watch)),
            **protocol.REACHED.served_by(lambda _: self._least(attrgetter("shard.position"))),
            **protocol.CALLS_OUT.served_by(self._calls_out),
            **protocol.HELD.served_by(self._held),
        }

    def hints(self) -> Mapping[str, Hint]:
        return protocol.ANNOUNCE.heard_by(self._hear)

    async def follow(self) -> NoReturn:
        """Follow the map, and the log in each share."""
        followed: set[Slots] = set()
        async with asyncio.TaskGroup() as group:
            while True:
                for slots in (self._given() | self._holdings.keys()) - followed:
                    followed.add(slots)
                    group.create_task(self._follow_share(slots))
                await self._live.newer(self._live.map.version)

    async def _follow_share(self, slots: Slots) -> NoReturn:
        async def follow() -> None:
            self._holdings[slots] = self._holdings.get(slots) or self._open(slots)
            await self._holdings[slots].follow()

        async def take_over() -> None:
            await archive.take_over(self._catalog)
            self._is_archive_apart = True

        async def act(is_given: bool) -> None:
            if is_given and slots == ARCHIVE:
                await archive.wait_for_archive(self._catalog.refs)
                await side_by_side(follow(), take_over())
            elif is_given:
                await follow()
            elif slots in self._holdings:
                dropping = spawn(self._holdings.pop(slots).drop())
                try:
                    await asyncio.shield(dropping)
                finally:
                    while not dropping.done():  # Before the share is taken again, into the same folder.
                        with suppress(asyncio.CancelledError):
                            await asyncio.shield(dropping)

        await self._live.run_with(lambda: slots in self._given(), act)

    def _given(self) -> set[Slots]:
        shares = self._live.map.index_shares(self._live.me.id)
        return shares | {ARCHIVE for slots in shares if slots & 1}

    def _open(self, slots: Slots) -> Holding:
        catalog, log = archive.sources_of(slots, self._catalog, self._log)
        co_holders = CoHolders(self._peers, self._incarnation, slots)
        return Holding(self._peers, self._history, slots, log, self._helpers, catalog, co_holders)

    async def _answer(self, work: Callable[[Answerer, Asked], Awaitable[T]], asked: Asked) -> T:
        await self._live.confirm(asked.voters_term)
        return await work(self._holding(asked).answerer, asked)

    async def _answer_passed(self, asked: Passed) -> Returned:
        await self._live.confirm(asked.voters_term)
        return await self._holding(asked).answer_passed(asked)

    async def _progress(self, asked: Addressed) -> Progress:
        return self._holding(asked).progress()

    def _holding(self, asked: Addressed) -> Holding:
        if asked.incarnation != self._incarnation:
            raise Replaced
        if asked.slots == ARCHIVE and ARCHIVE not in self._holdings and ARCHIVE in self._given():
            # Another holder has been quicker to see the archive.
            self._holdings[ARCHIVE] = self._open(ARCHIVE)
        if asked.slots not in self._holdings:
            raise Unavailable(f"{self._live.me.name} does not hold that share of the index")
        return self._holdings[asked.slots]

    def _hear(self, announced: Announcement) -> None:
        if holding := self._holdings.get(announced.slots):
            holding.feed.hear(announced.claims)

    async def _least(self, position: Callable[[Holding], int]) -> int | None:
        """The least position among the shares for which this node answers. The archive's counts only once it has taken
        over."""
        shares = self._live.map.index
        shares += protocol.archive_shares(shares) if self._is_archive_apart else ()
        owed = [self._holdings.get(it.slots) for it in shares if self._live.me.id in it.holders]
        return min((position(it) if it else 0 for it in owed), default=None)

    async def _calls_out(self, _: None) -> bool:
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_CALLING_SECONDS):
                return bool(await self._live.fresh())
        return False

    async def _held(self, _: None) -> dict[Slots, int]:
        return {slots: it.position for slots, it in self._holdings.items()}
