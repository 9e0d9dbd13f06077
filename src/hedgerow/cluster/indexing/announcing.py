"""A front tells every holder of its segments' claims, while it stores them.

In a busy cluster they wait for its next question to that holder. So the holders that nobody asks hear in bulk.
"""

import asyncio
from collections import Counter
from collections.abc import Iterable
from functools import partial

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import (
    ANNOUNCE,
    ARCHIVE,
    OVERHEAD_BYTES,
    Announcement,
    holders_of,
    words_producer,
)
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.format.claims import squeeze
from hedgerow.format.records import ARCHIVE_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.index.feed import in_slots
from hedgerow.index.slots import ALL, Slots
from hedgerow.storage.objects import Bytes

_HELD_BEATS, _LONGEST_HOLD_SECONDS = 10, 0.3
"""Claims are held back for so many rounds, and at most so long. That is less than a front waits before it asks another
holder."""
_EARLY_SHARE = 0.6
"""After this much of that time, claims leave with the next round, whose holder then needs no message of its own."""
_UNSETTLED_SECONDS = 10
_HELD_BYTES = 512 << 10
"""Claims are sent at once when so many bytes of them are held back for one share."""


class _Held:
    """The claims in one share that some holder has yet to be told."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        self.claims: list[tuple[str, bytes]] = []
        self.told = Counter[str]()
        """How many of the claims each holder has been told, by its id."""
        self.size_bytes = 0


class Announcer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._loop = asyncio.get_running_loop()
        self._hearers = peers.live.derived(partial(_hearers, peers.live))
        self._held: dict[Slots, _Held] = {}
        self._due_at = 0.0
        self._unsettled_until: dict[Slots, float] = {}
        self._timer: asyncio.Handle | None = None

    def announce(self, segment: Segment, packed: Bytes, beat_seconds: float) -> None:
        producer, is_full = words_producer(segment), False
        for slots, nodes in self._hearers().items():
            if segment.producer != ARCHIVE_PRODUCER if slots == ARCHIVE else segment.is_indexed_apart:
                continue
            if squeezed := squeeze(producer, in_slots(segment, packed, slots or ALL), slots or ALL):
                held = self._held.get(slots) or self._held.setdefault(slots, _Held(nodes))
                held.claims.append((segment.object, squeezed))
                held.size_bytes += len(squeezed) + OVERHEAD_BYTES
                is_full |= held.size_bytes >= _HELD_BYTES
        if is_full or not beat_seconds:
            self.release()
        elif not self._timer:
            seconds = min(_HELD_BEATS * beat_seconds, _LONGEST_HOLD_SECONDS)
            self._due_at = self._loop.time() + seconds * _EARLY_SHARE
            self._timer = self._loop.call_later(seconds, self.release)

    def take(self, slots: Slots, node: Node) -> dict[str, bytes]:
        """What a holder has yet to be told, for a question to bring.

        For a while after the share's first holder was passed over, the others are told now too. Fronts may differ in
        whom they ask, and their questions wait there for these claims.
        """
        if not (held := self._held.get(slots)):
            return {}
        now = self._loop.time()
        if node.id != held.nodes[0].id:
            self._unsettled_until[slots] = now + _UNSETTLED_SECONDS
        if now < self._unsettled_until.get(slots, 0):
            self._tell(slots, held, [it for it in held.nodes if it.id != node.id])
        told, held.told[node.id] = held.told[node.id], len(held.claims)
        return dict(held.claims[told:])

    def release_if_due(self) -> None:
        if self._timer and self._loop.time() >= self._due_at:
            self.release()

    def release(self) -> None:
        if self._timer:
            self._timer.cancel()
        everything, self._held, self._timer = self._held, {}, None
        for slots, held in everything.items():
            self._tell(slots, held, held.nodes)

    def _tell(self, slots: Slots, held: _Held, nodes: Iterable[Node]) -> None:
        alike: dict[int, list[Node]] = {}
        for node in nodes:
            if (told := held.told[node.id]) < len(held.claims):
                alike.setdefault(told, []).append(node)
                held.told[node.id] = len(held.claims)
        for told, some in alike.items():
            ANNOUNCE.tell(self._peers, some, Announcement(slots, dict(held.claims[told:])))


def _hearers(live: LiveMap, map: Map) -> dict[Slots, list[Node]]:
    """The nodes that are told of each share's claims. That includes those that are still making the share."""
    shares = ARCHIVE, *(it.slots for it in (*map.index, *map.next_index))
    holders = {slots: holders_of(map, slots) for slots in shares}
    return {slots: [live.node(id) for id in ids] for slots, ids in holders.items() if ids}
