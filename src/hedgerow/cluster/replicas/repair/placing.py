"""Makes a batch of objects as the map wants them: it reads, gives, reads back, and only then orders drops."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from xxhash import xxh3_128_digest

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.messages import Effect
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import plans
from hedgerow.cluster.replicas.repair.making import Maker, Sighting, decoded, encoded
from hedgerow.cluster.replicas.repair.messages import DROP, GIVE, READ_BACK, Gift, Receipt, Versioned
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.keys import Held, held_of, key_of, name_of
from hedgerow.storage.objects import Bytes, Damaged, Lost
from hedgerow.util.tasks import Cache, map_limited, offload

DELETION_SECONDS = 10
"""An object that outlasts a note of its deletion by this long is moved like any other. A restore has brought it back,
or a machine missed the deletion, and the collector will come again."""
_SIZES_KEPT = 10_000

digest = xxh3_128_digest
logger = logging.getLogger(__name__)


@dataclass
class Left:
    """The names of the objects that were not placed."""

    unread: set[str] = field(default_factory=set)
    """The objects that cannot be read now, or seem to be being deleted."""
    deferred: set[str] = field(default_factory=set)
    """The objects of which some machine did not take its fragment."""
    stranded: set[str] = field(default_factory=set)
    """The objects that are beyond repair, and of whose remains the end of the move may take some away."""
    crowded: set[str] = field(default_factory=set)
    """The ids of the machines that had no room."""
    failed: set[str] = field(default_factory=set)
    """The ids of the machines whose calls failed."""


class Placer:
    def __init__(self, peers: Peers, maker: Maker) -> None:
        self.are_users_busy = False
        self.refused_sizes = Cache[int](_SIZES_KEPT)
        """The true sizes of objects that were read and then found no room. A listing may show only a short last piece,
        and so too small a size."""
        self._peers = peers
        self._maker = maker
        self._seen_deleted: dict[str, float] = {}

    async def place(
        self,
        map: Map,
        team: Collection[str],
        sightings: Mapping[str, Sighting],
        *,
        are_published: bool = False,
    ) -> Left:
        """Place these objects, and return those that are left. Only the `team` is given anything, and a failure affects
        only the objects that it concerns."""
        left, due = Left(unread=self._being_deleted(sightings)), dict[str, Sighting]()
        for name, it in sightings.items():
            if name in left.unread or (not are_published and it.is_leftover(map, name)):
                continue
            if not are_published and it.can_await_the_dead(map):
                left.stranded.update([name] * bool(it.given_up(map)))
            elif are_published or not plans.can_wait(map, name, it.among(map, team)):
                due[name] = it
        objects, failures = await self._maker.read(due)
        await self._spread(map, team, objects, due, left)
        for name, error in failures.items():
            awaits_the_dead = due[name].is_too_damaged_without_the_dead(map)
            if not isinstance(error, Lost) and (are_published or not awaits_the_dead):
                left.unread.add(name)
                continue
            is_kept = not isinstance(error, Damaged) or await self._salvage(
                map, name, due[name].among(map, team)
            )
            if due[name].given_up(map) or not is_kept:
                left.stranded.add(name)
        return left

    async def _spread(
        self,
        map: Map,
        team: Collection[str],
        objects: Mapping[str, Bytes],
        sightings: Mapping[str, Sighting],
        left: Left,
    ) -> None:
        kept, lacking, surplus = (defaultdict[str, list[str]](list) for _ in range(3))
        effects = defaultdict[str, dict[str, Effect]](dict)
        for name, data in objects.items():
            if not (plan := plans.plan(map, name, len(data), holdings := sightings[name].among(map, team))):
                left.deferred.add(name)
                continue
            for id, held in plan.kept.items():
                kept[id].append(key := key_of(name, held))
                effects[id][key] = plan.effect(id, holdings[id])
                if held not in holdings[id]:
                    lacking[id].append(key)
            for id, all_held in sightings[name].holdings.items() if plan.is_final else ():
                surplus[id] += [key_of(name, held) for held in all_held if held != plan.kept.get(id)]
        stored, digests, unsound = await offload(
            sum(len(it) for it in objects.values()), _made, objects, kept
        )
        left.deferred |= unsound
        undeletes = [name for name in objects if name in self._seen_deleted]

        async def give(id: str, keys: list[str], replaces: bool = False) -> list[str]:
            gift = Gift({key: stored[key] for key in keys}, replaces, undeletes, effects[id])
            receipt = await self._send(id, gift)
            are_busy.append(receipt.are_users_busy)
            for name in (name_of(key) for key in receipt.crowded_out):
                left.deferred.add(name)
                self.refused_sizes.put(name, len(objects[name]), 1)
            left.crowded.update([id] * bool(receipt.crowded_out))
            return []

        are_busy: list[bool] = []
        # Those that may use the reserve come last, or they would keep it for an object that is then deferred.
        for frees in False, True:
            some = {
                id: [it for it in keys if (effects[id][it] == "frees") == frees]
                for id, keys in lacking.items()
            }
            await _ask_each(some, give, left)
        self.are_users_busy = any(are_busy)
        # Reading back comes after every gift. So a machine that loses its fragment afterwards finds the others', and
        # makes it again.
        read_back = partial(self._read_back, map, digests)
        if wrong := await _ask_each(kept, read_back, left):
            await _ask_each(wrong, partial(give, replaces=True), left)
            wrong = await _ask_each(kept, read_back, left)
        for name in set(undeletes) - left.deferred:
            self._seen_deleted.pop(name, None)
        # A holder's note of a deletion shows only in that it refuses a gift.
        self._seen_deleted.update(
            refused := {name_of(key): time.monotonic() for keys in wrong.values() for key in keys}
        )
        left.unread.update(refused)
        unsafe = left.unread | left.deferred
        await self._drop(
            map, {id: [it for it in keys if name_of(it) not in unsafe] for id, keys in surplus.items()}
        )

    async def _salvage(self, map: Map, name: str, holdings: Mapping[str, list[Held]]) -> bool:
        """Most pages of a damaged object can still be read, so what retiring machines have of it is kept as it is.

        False if no machine that stays is free to take some of that.
        """
        row, is_kept = [id for id in map.layout.row(slot_of(name)) if id in holdings], True
        for leaving in (it.id for it in map.machines if it.state == "retiring" and it.id in holdings):
            keys = [key_of(name, held) for held in holdings[leaving]]
            found = await self._maker.fetch(leaving, keys)
            is_kept &= len(found) == len(keys)
            for key, data in found.items():
                wrong = partial(self._read_back, map, {key: digest(data)}, keys=[key])
                having = [id for id in row if held_of(key) in holdings[id]]
                if not all([await wrong(id) for id in having]):
                    continue
                if not (free := [id for id in row if id not in having]):
                    is_kept = False
                    continue
                heir = min(free, key=lambda id: len(holdings[id]))
                await self._send(heir, Gift({key: data}, False, [name], {key: "moves"}, may_be_damaged=True))
                if await wrong(heir):
                    raise Unavailable(f"{heir} has not kept what is left of {name}")
                holdings[heir].append(held_of(key))
        return is_kept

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

    async def _send(self, id: str, gift: Gift) -> Receipt:
        node = self._peers.live.node(id)
        return await self._maker.patience.wait(node, GIVE.call(self._peers, node, gift))

    async def _read_back(self, map: Map, digests: Mapping[str, bytes], id: str, keys: list[str]) -> list[str]:
        """The keys under which a disk does not have what was made."""
        node, request = self._peers.live.node(id), Versioned(map.version, keys)
        found = await self._maker.patience.wait(node, READ_BACK.call(self._peers, node, request))
        return [key for key, each in zip(keys, found, strict=True) if each != digests[key]]

    async def _drop(self, map: Map, keys: Mapping[str, list[str]]) -> None:
        async def drop(id: str) -> None:
            node = self._peers.live.node(id)
            with suppress(Unavailable):
                await self._maker.patience.wait(
                    node, DROP.call(self._peers, node, Versioned(map.version, keys[id], map.voters_term))
                )

        await asyncio.gather(*(drop(id) for id in keys if keys[id]))


async def _ask_each(
    keys: Mapping[str, list[str]], ask: Callable[[str, list[str]], Awaitable[list[str]]], left: Left
) -> dict[str, list[str]]:
    """Ask each machine about its keys, but for those of deferred objects. One that fails defers the rest."""

    async def ask_one(id: str) -> list[str]:
        own = [key for key in keys[id] if name_of(key) not in left.deferred]
        try:
            return await ask(id, own) if own else []
        except Unavailable:
            left.deferred.update(map(name_of, own))
            left.failed.add(id)
            return []

    return {id: found for id, found in zip(keys, await map_limited(ask_one, keys), strict=True) if found}


def _made(
    objects: Mapping[str, Bytes], kept: Mapping[str, list[str]]
) -> tuple[dict[str, bytes], dict[str, bytes], set[str]]:
    """What to store under each key, its digest, and the objects that some of their fragments fail to give again."""
    unsound = set[str]()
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
                logger.error("the fragments that were made of %s do not give it back", name)
                unsound.add(name)
    return stored, {key: digest(data) for key, data in stored.items()}, unsound
