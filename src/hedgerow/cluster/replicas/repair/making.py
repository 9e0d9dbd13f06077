"""Reads objects in batches from whatever fragments there are, and makes other fragments of them."""

import asyncio
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import FETCH, SKIM, Reports
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.reading import Reader
from hedgerow.cluster.replicas.repair.census import unheard
from hedgerow.cluster.replicas.repair.messages import GIVE, Gift
from hedgerow.cluster.replicas.repair.plans import decoding
from hedgerow.cluster.replicas.stragglers import Patience, Stragglers
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import Held, held_of, key_of, name_of
from hedgerow.storage.objects import Bytes, Damaged, epoch_of, is_intact
from hedgerow.util.tasks import map_limited, offload, spawn

_SINGLE_READS_AT_ONCE = 4
_LOOK_SECONDS = 30


@dataclass(slots=True)
class Sighting:
    """What the machines that answered list of one object. They have verified none of it."""

    holdings: dict[str, list[Held]]
    traces: list[str]
    is_deleted: bool
    """Whether any machine has noted the object's deletion."""
    whole: set[str]

    def among(self, map: Map, team: Collection[str]) -> dict[str, list[Held]]:
        """The holdings, as if the last layout's other machines had not answered."""
        return {id: held for id, held in self.holdings.items() if id in team or id not in map.layout.machines}

    def is_leftover(self, map: Map, name: str) -> bool:
        """Whether too few can ever have had it for a put to end: it is torn, under way, or being deleted.

        Of the zones that are not whole, at most f have lost anything. Machines outside a layout count too, unless
        they are given up: an earlier move may have passed what only a dead one could complete.
        """
        possible_holders = (
            it for it in map.possible_holders() if it.id not in self.whole and not it.is_given_up
        )
        if decoding(self.holdings) or any(not it.is_away or self._may_leave(map) for it in possible_holders):
            return False
        zones, given_up = map.zones(), {it.id for it in map.machines if it.is_given_up}
        for k in {1, *(k for held in self.holdings.values() for k, _ in held)}:
            empty = {id for id, held in self.holdings.items() if all(it.k != k for it in held)} - set(
                self.traces
            )
            others = {zones[id] for id in zones.keys() - empty - given_up}
            for layout in map.layouts_of(epoch_of(name)):
                may_have, may_have_had = (
                    len(unheard(map, layout, ids) | others) for ids in (empty, empty & self.whole)
                )
                if may_have >= k and may_have_had >= k + layout.f:
                    return False
        return True

    def can_await_the_dead(self, map: Map) -> bool:
        """Whether only a dead machine could complete it, and the move's end takes none of it away."""
        living = {it.id for it in map.machines if it.storage and it.state == "active" and not it.is_away}
        return living <= self.whole and not (self._may_leave(map) or decoding(self.holdings))

    def is_too_damaged_without_the_dead(self, map: Map) -> bool:
        """`can_await_the_dead`, for one that could not be read though enough fragments are listed."""
        sound = replace(self, holdings=self.holdings | {id: [] for id in self.traces})
        is_any_away = any(it.is_away and it.id not in self.holdings for it in map.machines if it.storage)
        return is_any_away and not self._may_leave(map) and sound.can_await_the_dead(map)

    def given_up(self, map: Map) -> set[str]:
        """The silent machines for which the move does not wait."""
        return {it.id for it in map.machines if it.is_given_up} & map.zones().keys() - self.holdings.keys()

    def _may_leave(self, map: Map) -> bool:
        """Whether a retiring machine might take some of it along."""
        leaving = [it for it in map.machines if it.storage and it.state == "retiring"]
        return any(self.holdings.get(it.id, not it.is_given_up) for it in leaving)


class Maker:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self.reader = Reader(disk, peers)
        self.patience = Patience()
        self.stragglers = Stragglers(peers)
        self._disk = disk
        self._peers = peers
        self._failing: set[str] = set()
        """The machines whose last fetch failed. They are asked last."""

    async def look(self, map: Map, names: list[str]) -> dict[str, Sighting]:
        nodes, replies = [self._peers.live.node(id) for id in map.zones()], dict[str, Reports]()

        def note(so_far: Mapping[str, Reports]) -> bool:
            replies.update(so_far)
            return False

        with suppress(TimeoutError):  # However few answer, their objects need not wait for the rest.
            async with asyncio.timeout(_LOOK_SECONDS):
                replies |= await self.stragglers.each(SKIM, nodes, names, note)
        whole = {id for id, reply in replies.items() if (reply.whole_at or 0) >= map.layout.since}
        sightings = [Sighting({}, [], False, whole) for _ in names]
        for id, reply in replies.items():
            for sighting, found in zip(sightings, reply.found, strict=True):
                sighting.holdings[id] = found.sound
                sighting.is_deleted |= found.is_deleted
                if found.damaged or found.is_missed:
                    sighting.traces.append(id)
        return dict(zip(names, sightings, strict=True))

    async def read(
        self, sightings: Mapping[str, Sighting]
    ) -> tuple[dict[str, Bytes], dict[str, Unavailable]]:
        """The objects, each checked against its name, and why the rest cannot be read."""
        sources = {name: self._sources(name, sighting) for name, sighting in sightings.items()}
        shares = defaultdict[str, list[str]](list)
        for chosen in sources.values():
            for key, id in chosen.items():
                shares[id].append(key)
        stored, failures = dict[str, bytes](), dict[str, Unavailable]()

        async def fetch_share(id: str) -> None:
            with suppress(Unavailable):
                stored.update(await self.fetch(id, shares[id]))

        async def search(name: str) -> None:
            try:
                objects[name] = await self.reader.get(name, None)
            except Unavailable as error:
                failures[name] = error.with_traceback(None)

        await asyncio.gather(*map(fetch_share, shares))
        objects = await offload(sum(map(len, stored.values())), _decoded, sources, stored)
        await map_limited(search, [it for it in sightings if it not in objects], _SINGLE_READS_AT_ONCE)
        return objects, failures

    async def fetch(self, id: str, keys: list[str]) -> dict[str, bytes]:
        """What one machine has under these keys, unchecked."""
        found, node = dict[str, bytes](), self._peers.live.node(id)
        while keys:
            if id == self._peers.live.me.id:
                reading = self._disk.objects.read_many([(key, 0, None) for key in keys])
            else:
                reading = FETCH.call(self._peers, node, keys)
            try:
                answers = await self.patience.wait(node, reading)
            except Unavailable:
                self._failing.add(id)
                raise
            self._failing.discard(id)
            found.update((key, data) for key, data in zip(keys, answers, strict=False) if data is not None)
            keys = keys[len(answers) :]
        return found

    async def make(
        self, keys: list[str], more: Callable[[Mapping[str, Sighting]], Iterable[str]] = lambda _: ()
    ) -> dict[str, bytes]:
        """What is to be stored under each of these keys, leaving out those whose objects cannot be read.

        Given what was seen of the objects that could be, `more` names further keys of theirs.
        """
        sightings = await self.look(self._peers.live.map, sorted(set(map(name_of, keys))))
        objects, _ = await self.read({name: it for name, it in sightings.items() if decoding(it.holdings)})
        keys = [*keys, *more({name: sightings[name] for name in objects})]
        return await offload(sum(map(len, objects.values())), encoded, objects, keys)

    def _sources(self, name: str, sighting: Sighting) -> dict[str, str]:
        """The machine to read for each fragment, by key. Plain pieces are preferred to parity, which needs decoding."""
        k, me = min(decoding(sighting.holdings), default=0), self._peers.live.me.id
        offers = [
            (id in self._failing, each, id != me, random.random(), id)
            for id, held in sighting.holdings.items()
            for each in held
            if each.k == k
        ]
        chosen: dict[str, str] = {}
        for _, held, _, _, id in sorted(offers):
            if len(chosen) < k:
                chosen.setdefault(key_of(name, held), id)
        return chosen


async def sound(stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """The copies and fragments that pass their checksums."""

    def check() -> dict[str, bytes]:
        return {key: data for key, data in stored.items() if fragments.is_sound(key, data)}

    return await offload(sum(map(len, stored.values())), check)


def encoded(objects: Mapping[str, Bytes], keys: Iterable[str]) -> dict[str, bytes]:
    wanted, made = defaultdict[str, list[str]](list), dict[str, bytes]()
    for key in keys:
        wanted[name_of(key)].append(key)
    for name, own in wanted.items():
        if name in objects:
            made.update(zip(own, fragments.stored(name, objects[name], list(map(held_of, own))), strict=True))
    return made


def decoded(name: str, stored: Mapping[str, bytes]) -> Bytes | None:
    """The object, if these give it."""
    with suppress(Damaged, ValueError):
        return next((data for data in fragments.decodings(stored) if is_intact(name, data)), None)
    return None


def _decoded(sources: Mapping[str, Collection[str]], stored: Mapping[str, bytes]) -> dict[str, Bytes]:
    found = (
        (name, decoded(name, {key: stored[key] for key in keys if key in stored}))
        for name, keys in sources.items()
    )
    return {name: data for name, data in found if data is not None}


# ------------------------------------------------------------------------------------------------------------
# Makes the fragments that a keeper asks for, and with them those of other owners who are catching up.
#
# To make one fragment is to read all of its object. So several empty disks are refilled for the price of one.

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
