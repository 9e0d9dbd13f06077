"""Tells clients of changes to the nodes, and keeps them from a cluster that has gone back to an earlier map."""

from hedgerow.api.hosts import MAP_HEADER, MapNews
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.setup import serving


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
