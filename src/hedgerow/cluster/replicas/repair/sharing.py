"""Makes the fragments that a keeper asks for, and with them those of other owners who are catching up.

To make one fragment is to read all of its object. So several empty disks are refilled for the price of one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import chain

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair.making import Maker, Sighting
from hedgerow.cluster.replicas.repair.messages import GIVE, Gift
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.keys import Held, held_of, key_of, name_of
from hedgerow.util.tasks import spawn

UNANSWERED_BYTES = 32 << 20
"""A machine that has yet to take so much gets no more. It asks for what it still lacks."""


class Sharer:
    def __init__(self, peers: Peers, maker: Maker) -> None:
        self._peers = peers
        self._maker = maker
        self._unanswered_bytes: Counter[str] = Counter()

    async def make(self, keys: list[str]) -> dict[str, bytes]:
        """`Maker.make`, which also gives other owners that are catching up their fragments of the same objects."""
        others = dict[str, list[str]]()

        def more(sightings: Mapping[str, Sighting]) -> Iterable[str]:
            made = [key for key in keys if name_of(key) in sightings]
            others.update(self._others(self._peers.live.map, made, sightings))
            return chain(*others.values())

        made = await self._maker.make(keys, more)
        for id, own in others.items():
            spawn(self._give(id, {key: made[key] for key in own}))
        return {key: made[key] for key in keys if key in made}

    def _others(self, map: Map, keys: list[str], sightings: Mapping[str, Sighting]) -> dict[str, list[str]]:
        """The keys that other owners would ask for, by id. There are none during a move, when only movers give."""
        others, asked = defaultdict[str, list[str]](list), set(keys)
        for key in keys if len(map.layouts) == 1 else ():
            sighting, k = sightings[name := name_of(key)], held_of(key).k
            for number, id in enumerate(map.layout.owners(slot_of(name), k)):
                lacks = (
                    id not in sighting.whole and sighting.holdings.get(id) == [] and not sighting.is_deleted
                )
                is_wanted = lacks and (own := key_of(name, Held(k, number))) not in asked
                if is_wanted and self._unanswered_bytes[id] < UNANSWERED_BYTES:
                    others[id].append(own)
                    asked.add(own)
        return others

    async def _give(self, id: str, stored: dict[str, bytes]) -> None:
        self._unanswered_bytes[id] += (size_bytes := sum(map(len, stored.values())))
        try:
            with suppress(Unavailable):
                gift = Gift(stored, False, [], dict.fromkeys(stored, "adds"))
                await GIVE.call(self._peers, self._peers.live.node(id), gift)
        finally:
            self._unanswered_bytes[id] -= size_bytes
