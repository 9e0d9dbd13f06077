"""Makes a batch of objects as the map wants them: it reads, gives, reads back, and only then orders drops."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace
from xxhash import xxh3_128_digest

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Loss, Map
from hedgerow.cluster.map.safety import Room
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Effect, NodeStatus
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import plans
from hedgerow.cluster.replicas.repair.making import Maker, Sighting, decoded, encoded
from hedgerow.cluster.replicas.repair.messages import DROP, GIVE, READ_BACK, Gift, Receipt, Versioned
from hedgerow.errors import Unavailable
from hedgerow.format.payloads import PART_BYTES
from hedgerow.storage.coding.fragments import Held, held_of, key_of, name_of
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.objects import Bytes, Damaged, Lost
from hedgerow.storage.reserve import reserve_bytes
from hedgerow.util.tasks import Cache, map_limited, offload

logger = logging.getLogger(__name__)
DELETION_SECONDS = 10
"""An object that outlasts a note of its deletion by this long is moved like any other. A restore has brought it back,
or a machine missed the deletion, and the collector will come again."""
_SIZES_KEPT = 10_000

digest = xxh3_128_digest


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


# ------------------------------------------------------------------------------------------------------------
# The last step before a machine leaves that was given up, or may have last copies.
#
# No list shows an object of which the others have nothing. So each that the store has published is looked for by name.

Published: TypeAlias = Callable[[], AsyncIterator[str]]

_NAMES_A_LOOK = 1024


class Missed(NamedTuple):
    stuck: int = 0
    stranded: int = 0
    """How many objects cannot be read though all machines that stay have answered. Only an operator can give these
    up."""
    loss: Loss = Loss()
    """The stranded objects, and those that were given up before."""


def is_due(map: Map) -> bool:
    return any(
        it.state == "retiring" and (it.is_given_up or it.may_have_last_copies)
        for it in map.machines
        if it.storage
    )


async def call_roll(
    map: Map, team: Collection[str], published: Published, maker: Maker, placer: Placer
) -> Missed:
    """Look for every published object, and count those that the move would leave behind. It places what it can, since a
    leaving machine may have come back."""
    stuck, stranded, names = set[str](), set[str](), list[str]()

    async def look_for() -> None:
        for name, sighting in (await maker.look(map, names)).items():
            if not _is_accounted_for(map, sighting):
                left = await placer.place(map, team, {name: sighting}, are_published=True)
                stuck.update(left.unread, left.deferred)
                stranded.update(left.stranded)
        names.clear()

    lost_records = 0
    try:
        async for name in published():
            names.append(name)
            if len(names) == _NAMES_A_LOOK:
                await look_for()
    except Lost:
        lost_records = 1
    await look_for()
    loss = Loss.of(stranded)
    new = 0 if loss == map.forfeited else len(stranded.difference(map.forfeited.names))
    return Missed(len(stuck), max(new, lost_records), loss)


async def review_forfeited(live: LiveMap, maker: Maker) -> None:
    """Take objects that are back, or deleted, off the map's list of forfeited ones. One machine does this for all.

    An object that is back must not be given up again unasked.
    """
    map, left = live.map, list[str]()
    first = next((it.id for it in map.machines if it.id in map.layout.machines and not it.is_away), None)
    if not (old := map.forfeited).names or live.me.id != first:
        return
    for name, sighting in (await maker.look(map, list(old.names))).items():
        is_listed = bool(plans.decoding(sighting.holdings))
        is_back = is_listed and not sighting.traces and name in (await maker.read({name: sighting}))[0]
        if not (is_back or (sighting.is_deleted and not is_listed)):
            left.append(name)
    if len(left) < len(old.names):
        with suppress(Unavailable):
            await live.commit(replace(changes.renewed(map), forfeited=Loss.of(left)))


def _is_accounted_for(map: Map, sighting: Sighting) -> bool:
    if not plans.decoding(sighting.holdings):
        return sighting.is_deleted
    staying = {id: held for id, held in sighting.holdings.items() if id in map.layout.machines}
    return bool(plans.decoding(staying)) and not sighting.traces


# ------------------------------------------------------------------------------------------------------------
# How much of a disk a mover's gifts may take. A move must neither stop the writes, nor wait for room that it frees.

LEAST_ROOM_BYTES = 2 * PART_BYTES
"""A part of a payload may come with a smaller object."""


def disk_of(folder: Path) -> str:
    """It tells file systems apart, also those of different machines."""
    return f"{_boot_id()}/{folder.stat().st_dev}"


@cache
def _boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def room_in(status: NodeStatus) -> Room:
    reserved_bytes = reserve_bytes(status.disk_total_bytes) + LEAST_ROOM_BYTES
    return Room(status.stored_bytes, status.disk_free_bytes, reserved_bytes, status.disk)


def rooms_of(disk: Disk, stored_bytes: int) -> dict[Effect, int]:
    room, reserve = disk.objects.room(), reserve_bytes(disk_usage(disk.objects.path).total)
    return {
        "frees": room + reserve // 2,
        "moves": room - LEAST_ROOM_BYTES,
        "adds": min(room - LEAST_ROOM_BYTES, Room(stored_bytes, room + reserve).spare_bytes),
    }
