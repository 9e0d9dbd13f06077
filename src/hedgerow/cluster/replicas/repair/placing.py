"""Makes a batch of objects as the map wants them: it reads, gives, reads back, and only then orders drops."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress

from xxhash import xxh3_128_digest

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.repair import plans
from hedgerow.cluster.replicas.repair.making import Maker, Sighting, decoded, encoded
from hedgerow.cluster.replicas.repair.messages import DROP, GIVE, READ_BACK, Gift, Versioned
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.keys import held_of, key_of, name_of
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.util.tasks import map_limited, offload

DELETION_SECONDS = 10
"""An object that outlasts a note of its deletion by this long is moved like any other. A restore has brought it back,
or a machine missed the deletion, and the collector will come again."""

digest = xxh3_128_digest


class Placer:
    def __init__(self, peers: Peers, maker: Maker) -> None:
        self.are_users_busy = False
        self._peers = peers
        self._maker = maker
        self._seen_deleted: dict[str, float] = {}

    async def place(self, map: Map, team: Collection[str], sightings: Mapping[str, Sighting]) -> set[str]:
        """Only the `team` is given anything. Returns the names that must be tried again."""
        later = self._being_deleted(sightings)
        ignored = set(map.layout.machines).difference(team)
        holdings = {
            name: {id: held for id, held in sighting.holdings.items() if id not in ignored}
            for name, sighting in sightings.items()
            if name not in later and not (sighting.is_leftover(map, name) or sighting.can_await_the_dead(map))
        }
        due = {
            name: sightings[name] for name, held in holdings.items() if not plans.can_wait(map, name, held)
        }
        objects, failures = await self._maker.read(due)
        kept, lacking, surplus = (defaultdict[str, list[str]](list) for _ in range(3))
        for name, data in objects.items():
            plan = plans.plan(map, name, len(data), holdings[name])
            for id, held in plan.kept.items():
                kept[id].append(key := key_of(name, held))
                if held not in holdings[name][id]:
                    lacking[id].append(key)
            for id, all_held in sightings[name].holdings.items() if plan.is_final else ():
                surplus[id] += [key_of(name, held) for held in all_held if held != plan.kept.get(id)]
        stored, digests = await offload(sum(len(it) for it in objects.values()), _made, objects, kept)
        undeletes = [name for name in objects if name in self._seen_deleted]
        await self._give(lacking, stored, undeletes, replaces=False)
        if wrong := await self._read_back(map, kept, digests):
            await self._give(wrong, stored, undeletes, replaces=True)
            wrong = await self._read_back(map, kept, digests)
        for name in undeletes:
            self._seen_deleted.pop(name, None)
        # A holder's note of a deletion shows only in that it refuses a gift.
        refused = {name_of(key): time.monotonic() for keys in wrong.values() for key in keys}
        self._seen_deleted.update(refused)
        later.update(refused)
        await self._drop(
            map, {id: [it for it in keys if name_of(it) not in later] for id, keys in surplus.items()}
        )
        return later | {name for name, error in failures.items() if not isinstance(error, Lost)}

    def _being_deleted(self, sightings: Mapping[str, Sighting]) -> set[str]:
        now, seen = time.monotonic(), self._seen_deleted
        if seen and now - next(reversed(seen.values())) > 1000 * DELETION_SECONDS:
            seen.clear()
        noted = (
            name
            for name, it in sightings.items()
            if name in seen or (it.is_deleted and plans.decoding(it.holdings))
        )
        return {name for name in noted if now - seen.setdefault(name, now) < DELETION_SECONDS}

    async def _give(
        self,
        keys: Mapping[str, list[str]],
        stored: Mapping[str, bytes],
        undeletes: list[str],
        *,
        replaces: bool,
    ) -> None:
        async def give(id: str) -> bool:
            node, gift = (
                self._peers.live.node(id),
                Gift({key: stored[key] for key in keys[id]}, replaces, undeletes),
            )
            return await self._maker.patience.wait(node, GIVE.call(self._peers, node, gift))

        self.are_users_busy = any(await map_limited(give, keys))

    async def _read_back(
        self, map: Map, keys: Mapping[str, list[str]], digests: Mapping[str, bytes]
    ) -> dict[str, list[str]]:
        """By id, the keys under which a disk does not have what was made.

        It comes after every gift. So a machine that loses its own afterwards finds the others', and makes it again.
        """

        async def wrong(id: str) -> list[str]:
            node, request = self._peers.live.node(id), Versioned(map.version, keys[id])
            found = await self._maker.patience.wait(node, READ_BACK.call(self._peers, node, request))
            return [key for key, each in zip(keys[id], found, strict=True) if each != digests[key]]

        return {id: found for id, found in zip(keys, await map_limited(wrong, keys), strict=True) if found}

    async def _drop(self, map: Map, keys: Mapping[str, list[str]]) -> None:
        async def drop(id: str) -> None:
            node = self._peers.live.node(id)
            with suppress(Unavailable):
                await self._maker.patience.wait(
                    node, DROP.call(self._peers, node, Versioned(map.version, keys[id]))
                )

        await asyncio.gather(*(drop(id) for id in keys if keys[id]))


def _made(
    objects: Mapping[str, Bytes], kept: Mapping[str, list[str]]
) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """What to store under each key, and its digest. Every fragment has served to give its object again."""
    stored, coded = (
        encoded(objects, sorted(set[str]().union(*kept.values()))),
        defaultdict[str, list[str]](list),
    )
    for key in stored:
        if key != name_of(key):
            coded[name_of(key)].append(key)
    for name, keys in coded.items():
        k = held_of(keys[0]).k
        for start in {*range(0, len(keys) - k, k), len(keys) - k}:
            if decoded(name, {key: stored[key] for key in keys[start : start + k]}) is None:
                raise Unavailable(f"the fragments that were made of {name} do not give it back")
    return stored, {key: digest(data) for key, data in stored.items()}
