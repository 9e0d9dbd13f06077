"""A node's feed: the entries of its catalog, in the order in which its keeper noticed them.

The other nodes follow it, each from where it left off, so repair costs what has changed. The feed gets a new id at
each start, since the disk may be an old one, and remembers how far it agrees with its earlier selves.
"""

import numpy as np

from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.replicas.catalog_file import Summary, reading
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor, Era
from hedgerow.cluster.replicas.names import epoch_at, joined
from hedgerow.cluster.replicas.repair.duties import are_owned, era_of, have_the_usual_k
from hedgerow.cluster.replicas.repair.messages import FeedPage, FeedRequest

PAGE_NAMES = 50_000


class Feed:
    def __init__(self, live: LiveMap, disk: Disk) -> None:
        self._live = live
        self._disk = disk
        self._followers: dict[tuple[str, Era], Cursor] = {}
        """Where each last asked to go on from."""

    def read(self, request: FeedRequest) -> FeedPage:
        at = np.frombuffer(request.positions, np.uint16)
        with reading(self._disk.catalog) as catalog:
            summary = catalog.saved_summary()
            settled, unsettled = self._settled(summary, request), set[int]()
            entries, room, end = [], PAGE_NAMES, summary.end
            for position, batch in catalog.batches_after(
                position_in(summary, request.cursor) if len(at) else end
            ):
                entries.append(batch[are_owned(batch, at, request.f)])
                # An owner passes over a low k if it has a higher one, though that may not cover the object yet.
                if len(entries[-1]) < len(batch) and (
                    position > settled or not have_the_usual_k(batch, self._live.map.layout).all()
                ):
                    unsettled.add(epoch_at(batch[:1].tobytes()))
                if (room := room - len(batch)) <= 0:
                    end = position
                    break
        return FeedPage(
            cursor=Cursor(summary.feed_id, end),
            entries=joined(entries).tobytes(),
            unsettled=sorted(unsettled),
            more=end < summary.end,
            settled=settled,
            scans=summary.scans,
            whole=self._disk.is_whole(),
            era=summary.era,
            version=summary.version,
        )

    def _settled(self, summary: Summary, request: FeedRequest) -> int:
        if request.era != era_of(map := self._live.map):
            return 0
        self._followers[request.node, request.era] = request.cursor
        others = set(map.layout.machines) - {request.node, self._live.me.id}
        cursors = (self._followers.get((id, request.era), Cursor()) for id in others)
        return min((position_in(summary, cursor) for cursor in cursors), default=0)


def position_in(summary: Summary, cursor: Cursor) -> int:
    """How much of the present feed a follower has had."""
    ends = dict([*summary.earlier, Cursor(summary.feed_id, summary.end)])
    return min(cursor.position, ends.get(cursor.feed_id, 0))
