"""A node's feed: the names in its catalog, in the order in which its keeper noticed them.

The other nodes follow it, each from where it left off, so repair costs what has changed. The feed gets a new id at
each start, since the disk may be an old one, and remembers how far it agrees with its earlier selves.
"""

import numpy as np

from hedgerow.cluster.replicas.catalog_file import Summary, reading
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor, FeedPage, FeedRequest
from hedgerow.cluster.replicas.names import slots_of
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node

PAGE_NAMES = 50_000


class Feed:
    def __init__(self, placement: Placement, me: Node, disk: Disk) -> None:
        self._layout = placement.layout
        self._disk = disk
        self._followers = {node.name: Cursor() for node in placement.nodes if node.name != me.name}
        """Where each last asked to go on from."""

    def read(self, request: FeedRequest) -> FeedPage:
        owned, spare = (np.frombuffer(slots, np.bool_) for slots in (request.slots, request.spare_slots))
        with reading(self._disk.catalog) as catalog:
            summary = catalog.saved_summary()
            settled = self._settled(summary, request)
            names, room, end = [], PAGE_NAMES, summary.end
            for position, batch in catalog.batches_after(position_in(summary, request.cursor)):
                names.append(batch[(owned if position <= settled else owned | spare)[slots_of(batch)]])
                if (room := room - len(batch)) <= 0:
                    end = position
                    break
        return FeedPage(
            cursor=Cursor(summary.feed_id, end),
            names=b"".join(each.tobytes() for each in names),
            more=end < summary.end,
            settled=settled,
            scans=summary.scans,
            whole=self._disk.whole_layout() is not None,
            layout=self._layout,
        )

    def _settled(self, summary: Summary, request: FeedRequest) -> int:
        if request.layout != self._layout:
            return 0
        self._followers[request.node] = request.cursor
        others = (cursor for node, cursor in self._followers.items() if node != request.node)
        return min((position_in(summary, cursor) for cursor in others), default=0)


def position_in(summary: Summary, cursor: Cursor) -> int:
    """How much of the present feed a follower has had."""
    ends = dict([*summary.earlier, Cursor(summary.feed_id, summary.end)])
    return min(cursor.position, ends.get(cursor.feed_id, 0))
