"""Follows the other nodes' feeds, fetches what this node lacks, and decides when it is whole.

During a move it is the mover that gives each machine its share. A node then fetches only what it may have
acknowledged, and follows the feeds again from their starts when the move has ended.
"""

import asyncio
import logging
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import repeat

import numpy as np

from hedgerow.api.timeouts import GONE_SECONDS
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import SLOTS, Layout, Machine, Map
from hedgerow.cluster.replicas.messages import Cursor
from hedgerow.cluster.replicas.names import (
    END,
    Entries,
    entries_in,
    epoch_at,
    epochs_of,
    joined,
    ks_of,
    numbered,
    slots_of,
    start_of,
)
from hedgerow.cluster.replicas.repair.catalog import Catalog, CatalogThread
from hedgerow.cluster.replicas.repair.census import Census, unheard, within
from hedgerow.cluster.replicas.repair.fetching import Fetcher
from hedgerow.cluster.replicas.repair.messages import FEED, LIST, FeedPage, FeedRequest, ListRequest
from hedgerow.cluster.replicas.repair.plans import NOWHERE, era_of, positions, zone_positions
from hedgerow.cluster.replicas.rounds import BACKLOG_SECONDS
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.replicas.writing import RESTART_SECONDS
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import map_limited, retry, side_by_side

LATE_SECONDS = 3 * BACKLOG_SECONDS
"""A whole node gives a copy this long to come from its writer, who sends none to a node that is far behind."""
STALLED_SECONDS = 4
"""A node that answers, but for this long neither offers more nor finishes, is as good as silent."""
CATCH_UP_POLL_SECONDS = 0.2
POLL_SECONDS = 1.0
CATCH_UP_POLLS_A_SECOND = 40
POLLS_A_SECOND = 2
"""In a large cluster each source is asked less often, so that a node's polls stay within these."""
_EPOCHS_A_CENSUS = 16

logger = logging.getLogger(__name__)


@dataclass
class Source:
    """How far we have followed one other node."""

    node: Node
    cursor: Cursor
    kept: Cursor
    """The cursor that is saved, from which to go on after a restart."""
    feed_id: bytes = b""
    silent_since: float | None = None
    is_whole: bool = False
    lacking: set[str] = field(default_factory=set)
    scans_when_first_seen: dict[bool, int] = field(default_factory=dict)
    """Its count of scans when we first saw it whole (True) and not whole (False)."""
    drained_at_scans: int = -1
    idle_since: float | None = None
    """Since when it has answered, with nothing new."""

    @property
    def answers(self) -> bool:
        return self.silent_since is None

    def is_long_silent(self) -> bool:
        return self.silent_since is not None and time.monotonic() - self.silent_since > GONE_SECONDS

    def is_worth_awaiting(self) -> bool:
        """Whether this source may yet offer more. A node whose disk is read-only answers for ever and saves no scan, so
        a stalled one is not awaited. That costs only extra copies."""
        is_stalled = self.idle_since is not None and time.monotonic() - self.idle_since > STALLED_SECONDS
        return self.answers and not (is_stalled or self.is_drained(while_whole=False))

    def is_drained(self, *, while_whole: bool) -> bool:
        """Whether we have our part of all that it held when we began. That takes two of its scans, since the first to
        end may have started earlier."""
        seen = self.scans_when_first_seen
        return any(self.drained_at_scans >= seen[whole] + 2 for whole in seen if whole or not while_whole)


class Follower:
    """Follows all the other nodes, for as long as the map's layouts stay the same."""

    def __init__(
        self,
        map: Map,
        peers: Peers,
        catalog: CatalogThread,
        fetcher: Fetcher,
        followed: Mapping[str, Cursor],
        whole: asyncio.Event,
    ) -> None:
        self._me = me = peers.live.me.id
        cursors = {id: followed.get(id, Cursor()) for id in map.zones() if id != me}
        self.sources = [Source(peers.live.node(id), it, it) for id, it in cursors.items()]
        self.waiting_for: list[str] = []
        self.era = era_of(map)
        self._map = map
        self._peers = peers
        self._catalog = catalog
        self._fetcher = fetcher
        self._whole = whole
        self._stragglers = Stragglers(peers)
        self._is_moving = len(map.layouts) > 1
        self._positions = positions(map.layout, me)[
            : 0 if self._is_moving or me not in map.layout.machines else None
        ]
        self._unsettled: set[int] = set()
        """Until we are whole, the epochs in which we may have been a spare."""
        self._compared = start_of(0)
        """We have our fragment of each scarce object before this."""
        self._has_begun = False

    def is_anyone_catching_up(self) -> bool:
        return any(source.answers and not source.is_whole for source in self.sources)

    def is_at_last_margin(self) -> bool:
        """Whether this node has yet to catch up, and with it f zones may lack what they acknowledged."""
        zones = self._map.zones()
        failed = {zones[it.node.id] for it in self.sources if not (it.answers and it.is_whole)}
        return not self._whole.is_set() and len({zones.get(self._me), *failed}) >= self._map.layout.f

    def followed(self) -> dict[str, Cursor]:
        return {source.node.id: source.kept for source in self.sources}

    async def run(self) -> None:
        await side_by_side(self._become_whole(), *map(self._follow, self.sources))

    async def _become_whole(self) -> None:
        if not self._whole.is_set():
            await self._catch_up()
            self.waiting_for = []
            self._whole.set()

    async def _catch_up(self) -> None:
        """Wait until we hold all that this disk may have acknowledged and then lost, or nobody counts on it."""
        await asyncio.sleep(RESTART_SECONDS if self.sources else 0)
        if self._is_moving and self._layouts():
            self._map = await retry(self._recall_movers, repeat(POLL_SECONDS), Unavailable)
        self._has_begun = True
        for source in self.sources:
            source.idle_since = None
        while True:
            await asyncio.sleep(CATCH_UP_POLL_SECONDS / 2)
            with suppress(Unavailable):
                if await self._is_caught_up() and await self._fetch_spares():
                    return

    async def _recall_movers(self) -> Map:
        """Give the map a new version, which voids the movers' orders and progress. They may have counted on what this
        disk had."""
        return await self._peers.live.change(changes.renewed)

    def _layouts(self) -> list[Layout]:
        return [it for it in self._map.layouts_of(epoch_at(END) - 1) if self._me in it.machines]

    def _drained(self, *, while_whole: bool) -> set[str]:
        return {it.node.id for it in self.sources if it.is_drained(while_whole=while_whole)}

    async def _is_caught_up(self) -> bool:
        heard, whole = self._drained(while_whole=False), self._drained(while_whole=True)
        self.waiting_for = [it.node.name for it in self.sources if it.node.id not in heard]
        return await self._make_do_with(heard, whole)

    async def _make_do_with(self, heard: Collection[str], whole: Collection[str]) -> bool:
        """Whether these nodes are enough to catch up from, if need be with gone machines counted as empty. The map must
        first note that those may have last copies."""

        def noted() -> set[str]:
            return {it.id for it in self._gone() if it.may_have_last_copies}

        gone = {it.id for it in self._gone()}
        if not self._are_enough(heard, whole, noted()) and self._are_enough(heard, whole, gone):
            await self._peers.live.change(lambda map: changes.passed_over(map, gone))
        return self._are_enough(heard, whole, noted())

    def _gone(self) -> list[Machine]:
        silent = {it.node.id for it in self.sources if it.is_long_silent()}
        silent &= set[str]().union(*(it.machines for it in self._layouts()))
        return [
            it for it in self._peers.live.map.machines if it.id in silent and (it.is_away or it.is_given_up)
        ]

    def _are_enough(self, heard: Collection[str], whole: Collection[str], empty: Collection[str]) -> bool:
        """Whether these nodes must have all that we acknowledged. That reached f other zones too, so one of them still
        has it, and so do any that are whole.

        Up to f zones that are gone count as `empty`. Otherwise a node that restarts beside one would never be whole,
        and no move could take its share.
        """

        def is_enough_in(layout: Layout) -> bool:
            def without(*ids: Collection[str]) -> int:
                return len(unheard(self._map, layout, set[str]().union(*ids)) - {self._map.zones()[self._me]})

            return without(whole) < layout.f or (without(heard) <= layout.f and not without(heard, empty))

        return all(map(is_enough_in, self._layouts()))

    async def _fetch_spares(self) -> bool:
        """Fetch our fragment of each object that is not covered without it. False if it must be tried again.

        With every zone up that is next to nothing.
        """
        while self._layouts() and self._compared != END:
            start, last_epoch = self._compared, epoch_at(END)
            if not self._is_moving:
                if not (later := [epoch for epoch in self._unsettled if epoch >= epoch_at(start)]):
                    break
                start, last_epoch = max(start, start_of(min(later))), min(later) + _EPOCHS_A_CENSUS
            if (census := await self._census(start, last_epoch)) is None:
                return False
            await self._fetch_scarce(census)
            self._compared = min(census.end, start_of(last_epoch + 1))
        return True

    async def _census(self, start: bytes, last_epoch: int) -> Census | None:
        """A page of all catalogs. None if too few answer, or if a node is back that may have most of what looks
        scarce."""
        if any(source.is_worth_awaiting() for source in self.sources):
            return None
        nodes = [self._peers.live.node(id) for id in sorted({self._me, *self._drained(while_whole=False)})]
        pages = await self._stragglers.each(LIST, nodes, ListRequest(start, last_epoch, b"\1" * SLOTS))
        whole = {id for id, page in pages.items() if page.whole}
        return Census.of(self._map, pages) if await self._make_do_with(pages, whole) else None

    async def _fetch_scarce(self, census: Census) -> None:
        def ours(entries: Entries, layout: Layout) -> Entries:
            """This node's fragments of these objects. Once zones are parted, an old row may lack our zone, and we can
            then have stood in only with a whole copy."""
            at, entries = zone_positions(self._map, layout, self._me), within(self._map, layout, entries)
            return numbered(entries[(ks_of(entries) == 1) | (at[slots_of(entries)] != NOWHERE)], at)

        async def fetch(offer: tuple[str, Entries]) -> None:
            id, entries = offer
            lacking = await self._catalog.call(
                Catalog.lacking, joined(ours(entries, it) for it in self._layouts())
            )
            await self._fetcher.fetch(self._peers.live.node(id), lacking, set())

        await map_limited(fetch, census.scarce().items())

    async def _follow(self, source: Source) -> None:
        while True:
            try:
                while await self._take_page(source):
                    pass
            except Unavailable as error:
                logger.debug("cannot follow %s: %s", source.node.name, error)
                await asyncio.sleep(POLL_SECONDS if source.lacking else 0)
            if self._whole.is_set():
                await asyncio.sleep(max(POLL_SECONDS, len(self.sources) / POLLS_A_SECOND))
            else:
                await asyncio.sleep(max(CATCH_UP_POLL_SECONDS, len(self.sources) / CATCH_UP_POLLS_A_SECOND))

    async def _take_page(self, source: Source) -> bool:
        source.node = self._peers.live.node(source.node.id)  # It may have a new address.
        had_begun = self._has_begun
        try:
            request = FeedRequest(
                self._me, self.era, source.cursor, self._positions.tobytes(), self._map.layout.f
            )
            page = await FEED.call(self._peers, source.node, request)
        except Unavailable:
            source.silent_since, source.idle_since = source.silent_since or time.monotonic(), None
            source.lacking.clear()
            raise
        source.silent_since, source.is_whole = None, page.whole
        source.idle_since = None if page.entries or page.more else source.idle_since or time.monotonic()
        if page.cursor.feed_id != source.feed_id:
            source.feed_id, source.drained_at_scans = page.cursor.feed_id, -1
            source.scans_when_first_seen.clear()
        # Until its keeper has our map, it may carry out drops that counted on what we have lost.
        if had_begun and page.era <= self.era and (page.version >= self._map.version or not self._is_moving):
            source.scans_when_first_seen.setdefault(page.whole, page.scans)
        offered = numbered(entries_in(page.entries), self._positions)
        outdated = await self._fetch_offered(
            source, offered, LATE_SECONDS * (self._whole.is_set() and not page.more)
        )
        if not self._whole.is_set():
            self._unsettled.update(page.unsettled, epochs_of(outdated).tolist())
        source.cursor = page.cursor
        if self._whole.is_set() or not self._unsettled:
            source.kept = self._to_keep(source.kept, page)
        if not page.more:
            source.drained_at_scans = page.scans
        return page.more

    def _to_keep(self, kept: Cursor, page: FeedPage) -> Cursor:
        """The cursor to save. A spare may yet be sent a copy that it has passed over, so after a restart it goes back
        to the first that some owner lacked."""
        feed_id, position = page.cursor
        if len((layout := self._map.layout).owners(0, 1)) == len(layout.machines):
            return page.cursor
        position = min(position, page.settled)
        return (
            Cursor(feed_id, position)
            if position > (kept.position if kept.feed_id == feed_id else 0)
            else kept
        )

    async def _fetch_offered(self, source: Source, offered: Entries, grace_seconds: float) -> Entries:
        """Fetch what we lack of these entries. Returns those that it left, because we hold their objects in more
        pieces."""
        lacking = await self._catalog.call(Catalog.lacking, offered) if len(offered) else offered
        if len(lacking) and grace_seconds:
            await asyncio.sleep(grace_seconds)
            lacking = await self._catalog.call(Catalog.lacking, lacking)
        is_outdated = (
            await self._catalog.call(Catalog.are_recoded, lacking) if len(lacking) else np.zeros(0, np.bool_)
        )
        source.lacking.clear()
        await self._fetcher.fetch(source.node, lacking[~is_outdated], source.lacking)
        return lacking[is_outdated]
