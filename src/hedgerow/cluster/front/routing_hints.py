"""What a front tells clients about where to send their requests: changes to the nodes, and that this one is busy."""

import random
from math import inf

from hedgerow.api.hosts import BUSY_HEADER, MAP_HEADER, MapNews
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.setup import serving

# ------------------------------------------------------------------------------------------------------------
# Tells clients of changes to the nodes, and keeps them from a cluster that has gone back to an earlier map.


class Herald:
    def __init__(self, live: LiveMap) -> None:
        self._live = live
        self._texts = live.derived(self._describe)

    async def answer(self, seen: bytes) -> bytes:
        """The header for a client that has `seen` a map. It is empty if there is no news."""
        if not seen or seen == self._texts()[0]:
            return b""
        if (known := MapNews.parse(seen)).origin == self._live.map.origin:
            await self._live.at_least(known.version, known.voters_term)
        return b"%b: %b\r\n" % (MAP_HEADER, self._texts()[1]) if self._live.map.origin else b""

    def _describe(self, map: Map) -> tuple[bytes, bytes]:
        addresses = tuple(node.address("front") for node in serving(self._live.active()))
        news = MapNews(map.origin, map.version, addresses, map.voters_term)
        return news._replace(addresses=()).text(), news.text()


# ------------------------------------------------------------------------------------------------------------
# Asks clients to write through other nodes, while this one leads a wide cluster under load.
#
# Every operation waits for the leader several times, so whatever delays its machine delays them all. It is only a hint:
# the front serves whoever stays, and closes no connection. See `journal/sparing-the-leader.md`.

WIDE_NODES = 7
"""A cluster with fewer serving nodes needs the fronts of all of them."""
SETTLING_SECONDS = 3.0
"""A new leader keeps its writers for one to two times this long, so that they do not dial during the failover."""
_LINE = BUSY_HEADER + b": 1\r\n"


class BusyHint:
    def __init__(self, live: LiveMap, refs: JournalRefs) -> None:
        self._live, self._refs = live, refs
        self._is_wide = live.derived(lambda _: len(serving(live.active())) >= WIDE_NODES)
        self._settling_seconds = SETTLING_SECONDS * random.uniform(1, 2)
        self._followed_at = -inf
        """When this front last answered while another node led."""

    def header(self, now: float) -> bytes:
        """For the answer to an operation. The leader keeps a beat only under load."""
        if not (leader := self._refs.leader) or leader.id != self._live.me.id:
            self._followed_at = now
        has_settled = now - self._followed_at > self._settling_seconds
        return _LINE if has_settled and self._refs.rounds.has_beat and self._is_wide() else b""
