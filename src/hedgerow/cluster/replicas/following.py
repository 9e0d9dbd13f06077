"""Follows the other nodes' feeds, fetches the copies that this node lacks, and decides when it is whole."""

import asyncio
import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from time import monotonic

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.catalog import Catalog, CatalogThread
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.fetching import Fetcher
from hedgerow.cluster.replicas.messages import FEED, Cursor, FeedPage, FeedRequest
from hedgerow.cluster.replicas.names import RECORD, Names, distinct, pack, slots_of
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.reading import Reader
from hedgerow.cluster.replicas.writing import BACKLOG_SECONDS, RESTART_SECONDS
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable

LATE_SECONDS = 3 * BACKLOG_SECONDS
"""A whole node gives a copy this long to come from its writer, who sends none to a node that is far behind."""
STALLED_SECONDS = 4
"""A node that answers, but for this long neither offers more nor finishes, is as good as silent."""
SPARES_AT_ONCE = 4096
CATCH_UP_POLL_SECONDS = 0.2
POLL_SECONDS = 1.0
CATCH_UP_POLLS_A_SECOND = 40
POLLS_A_SECOND = 2
"""In a large cluster each source is asked less often, so that a node's polls stay within these."""

logger = logging.getLogger(__name__)


@dataclass
class Source:
    """How far we have followed one other node."""

    node: Node
    cursor: Cursor
    kept: Cursor
    """Where to go on from after a start."""
    feed_id: bytes = b""
    layout: str | None = ""
    """Its layout when last asked; None if it did not answer."""
    is_whole: bool = False
    lacking: set[str] = field(default_factory=set)
    scans_when_first_seen: dict[bool, int] = field(default_factory=dict)
    """Its count of scans when, in this pass, we first saw it whole (True) and not whole (False)."""
    drained_at_scans: int = -1
    spare_names: list[Names] = field(default_factory=list)
    """Until we are whole, what it has offered in the slots for which we are a spare."""

    idle_since: float | None = None
    """Since when it has answered, with nothing new."""

    def is_worth_awaiting(self) -> bool:
        """One whose disk is read-only answers for ever, and saves no scan. Not to wait costs only extra copies."""
        is_stalled = self.idle_since is not None and monotonic() - self.idle_since > STALLED_SECONDS
        return self.layout is not None and not is_stalled

    def is_drained(self, *, while_whole: bool) -> bool:
        """Whether we have all that it held when this pass began. The first scan to end may predate that."""
        seen = self.scans_when_first_seen
        return any(self.drained_at_scans >= seen[whole] + 2 for whole in seen if whole or not while_whole)


class Follower:
    def __init__(
        self,
        placement: Placement,
        me: Node,
        disk: Disk,
        peers: Peers,
        catalog: CatalogThread,
        followed: Mapping[str, Cursor],
    ) -> None:
        cursors = {node: followed.get(node.name, Cursor()) for node in placement.nodes}
        self.sources = [Source(node, it, it) for node, it in cursors.items() if node.name != me.name]
        self.waiting_for: list[str] = []
        self._placement = placement
        self._me = me
        self._disk = disk
        self._peers = peers
        self._catalog = catalog
        self._fetcher = Fetcher(Reader(placement, me, disk, peers), disk, peers, catalog)
        self._slots, self._spare_slots = placement.slots(me), placement.spare_slots(me)
        self._poll_seconds = max(CATCH_UP_POLL_SECONDS, len(self.sources) / CATCH_UP_POLLS_A_SECOND)
        self._is_whole = False
        self._pass = 0

    def is_anyone_catching_up(self) -> bool:
        return any(source.layout is not None and not source.is_whole for source in self.sources)

    def followed(self) -> dict[str, Cursor]:
        return {source.node.name: source.kept for source in self.sources}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for source in self.sources:
                group.create_task(self._follow(source))
            await asyncio.sleep(RESTART_SECONDS if self.sources else 0)
            # One pass can miss a copy that moves between two machines. It moves only once.
            for _ in range(2 if len(self._placement.nodes) > self._placement.copies else 1):
                await self._catch_up()
            while self._placement.has_spares and not (await self._fetch_spares() and self._is_caught_up()):
                await asyncio.sleep(CATCH_UP_POLL_SECONDS)
            self._poll_seconds = max(POLL_SECONDS, len(self.sources) / POLLS_A_SECOND)
            self._is_whole, self.waiting_for = True, []
            for source in self.sources:
                source.spare_names.clear()
            with self._disk.declared_whole(self._placement.layout):
                logger.info("%s has caught up, and is whole", self._me.name)
                while self._disk.whole_layout() == self._placement.layout:
                    await asyncio.sleep(POLL_SECONDS)
            raise OSError(f"the note in {self._disk.notes} that it is whole was damaged")

    async def _catch_up(self) -> None:
        """Wait until we hold every object that this disk may have acknowledged and then lost.

        Such an object reached a majority of zones. If a minority lost it, it is still in one of the other
        zones, and in at least one of any majority of them that are whole.
        """
        self._pass += 1
        for source in self.sources:
            source.scans_when_first_seen.clear()
            source.idle_since = None
        while not self._is_caught_up():
            await asyncio.sleep(CATCH_UP_POLL_SECONDS / 2)

    def _is_caught_up(self) -> bool:
        others = [source for source in self.sources if source.node.zone != self._me.zone]
        self.waiting_for = [s.node.name for s in others if not s.is_drained(while_whole=False)]
        whole = {s.node.name for s in others if s.is_drained(while_whole=True)}
        return not self.waiting_for or len(self._placement.zones_within(whole)) >= self._placement.majority

    async def _fetch_spares(self) -> bool:
        """Fetch what this disk may have acknowledged as a spare: whatever no majority of zones offers.

        With every zone up that is next to nothing. Returns False if it must be tried again.
        """
        silent = [source for source in self.sources if not source.is_drained(while_whole=False)]
        if any(source.is_worth_awaiting() for source in silent):
            return False
        offers = [(source.node, list(source.spare_names)) for source in self.sources]
        unfetched: list[Names] = []
        for node, names in await asyncio.to_thread(_scarce, offers, self._placement.majority):
            for start in range(0, len(names), SPARES_AT_ONCE):
                if any(source.is_worth_awaiting() for source in silent):
                    return False  # It is back, and has most of them.
                try:
                    batch = names[start : start + SPARES_AT_ONCE]
                    await self._fetcher.fetch(node, set(await self._catalog.call(Catalog.lacking, batch)))
                except Unavailable:
                    unfetched.append(names[start:])
                    break
        return not unfetched or not await self._catalog.call(Catalog.lacking, np.concatenate(unfetched))

    async def _follow(self, source: Source) -> None:
        while True:
            try:
                while await self._take_page(source):
                    pass
            except Unavailable as error:
                logger.debug("cannot follow %s: %s", source.node.name, error)
                await asyncio.sleep(POLL_SECONDS if source.lacking else 0)
            await asyncio.sleep(self._poll_seconds)

    async def _take_page(self, source: Source) -> bool:
        asked_in_pass = self._pass
        try:
            slots = self._slots.tobytes(), (self._spare_slots & (not self._is_whole)).tobytes()
            request = FeedRequest(self._me.name, self._placement.layout, source.cursor, *slots)
            page = await FEED.call(self._peers, source.node, request)
        except Unavailable:
            source.layout = source.idle_since = None
            source.lacking.clear()
            raise
        source.layout, source.is_whole = page.layout, page.whole
        source.idle_since = None if page.names or page.more else source.idle_since or monotonic()
        if page.cursor.feed_id != source.feed_id:
            source.feed_id, source.drained_at_scans = page.cursor.feed_id, -1
            source.scans_when_first_seen.clear()
            if source.spare_names:  # It may have lost some of them.
                source.cursor, source.spare_names = source.kept, []
                return True
        if asked_in_pass == self._pass:
            source.scans_when_first_seen.setdefault(page.whole, page.scans)
        offered = np.frombuffer(page.names, RECORD)
        is_owned = self._slots[slots_of(offered)]
        if not (self._is_whole or is_owned.all()):
            source.spare_names.append(offered[~is_owned])
        is_waiting = self._is_whole and not page.more
        await self._fetch_offered(source, offered[is_owned], LATE_SECONDS if is_waiting else 0)
        source.cursor = page.cursor
        source.kept = self._to_keep(source.kept, page)
        if not page.more:
            source.drained_at_scans = page.scans
        return page.more

    def _to_keep(self, kept: Cursor, page: FeedPage) -> Cursor:
        """A spare may yet be sent a copy that it has passed over, so a start goes back to what some owner lacked."""
        feed_id, position = page.cursor
        if not self._placement.has_spares:
            return page.cursor
        position = min(position, page.settled)
        return (
            Cursor(feed_id, position)
            if position > (kept.position if kept.feed_id == feed_id else 0)
            else kept
        )

    async def _fetch_offered(self, source: Source, offered: Names, grace_seconds: float = 0) -> None:
        source.lacking = set(await self._catalog.call(Catalog.lacking, offered) if len(offered) else ())
        if source.lacking and grace_seconds:
            late, source.lacking = pack(source.lacking), set()
            await asyncio.sleep(grace_seconds)
            source.lacking = set(await self._catalog.call(Catalog.lacking, late))
        if source.lacking:
            await self._fetcher.fetch(source.node, source.lacking)


def _scarce(offers: list[tuple[Node, list[Names]]], enough_zones: int) -> list[tuple[Node, Names]]:
    """For each node, those of its names that too few zones offer."""
    offered = [(node, np.concatenate(pages)) for node, pages in offers if pages]
    if not offered:
        return []
    zones = {node.zone for node, _ in offered}
    in_zones = [
        distinct(np.concatenate([names for node, names in offered if node.zone == zone])) for zone in zones
    ]
    ordered = np.sort(np.concatenate(in_zones), kind="stable")
    counts = np.searchsorted(ordered, ordered, "right") - np.searchsorted(ordered, ordered)
    scarce = ordered[counts < enough_zones]
    return [(node, np.intersect1d(names, scarce)) for node, names in offered] if len(scarce) else []
