"""Finds the objects that are not as the map wants them, and has them placed. Every keeper runs one.

During a move, each slot belongs to the first machine of its row that is at work. That machine walks its slots in the
order of names, and reports how far it has come under this version of the map. Whoever sees that all slots are done
ends the move. Nothing else is saved: a walk starts again from the watermark, and passes quickly over what is in place.

Between moves, a machine sees to what it holds out of place: as a spare, with a low k, or on an old disk.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import nullcontext, suppress
from typing import NoReturn

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import LEAST_OWNERS, SLOTS, Layout, Map
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import MARKS, PUT_MARK, STATUS, Effect, NodeStatus, Walked
from hedgerow.cluster.replicas.names import (
    END,
    NAME,
    Entries,
    Mask,
    are_long,
    batches,
    epoch_at,
    ks_of,
    lengths_of,
    one_for_each,
    slots_of,
    start_of,
    unpack,
)
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import placing, plans
from hedgerow.cluster.replicas.repair.catalog import Catalog, CatalogThread
from hedgerow.cluster.replicas.repair.census import Census, unheard
from hedgerow.cluster.replicas.repair.making import Maker
from hedgerow.cluster.replicas.repair.messages import LIST, ListRequest
from hedgerow.cluster.replicas.repair.placing import Left, Missed, Placer, Published
from hedgerow.cluster.replicas.repair.plans import Holdings, fragment_at, positions
from hedgerow.cluster.replicas.throttle import give_way
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.coding.fragments import HEADER_BYTES, held_of, name_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.util.tasks import map_limited, side_by_side

BATCHES_AT_ONCE = 3
BUSY_REST_RATIO = 1
"""While users put or read, the mover places one batch at a time, and rests this many times as long after each."""
REST_SECONDS = 1.0
BUSY_TIDY_REST_SECONDS = 10
"""The rest between two passes of tidying while users are busy. What is only out of place is safe, and a pass calls
every machine several times."""
PEAK_BYTES_A_SECOND, PEAK_TIDY_REST_SECONDS = 24 << 20, 30
"""While its disk takes so many bytes a second, the mover rests this long before it tidies a batch. At a lower rate the
rest shrinks by the square. At a peak it is the slow machines that put objects out of place, and to tidy those would
slow all machines further."""
LEAST_ROOM_TO_WAIT = 0.05
"""With less than this share of the disk free, the mover waits out no peak, so that what is out of place is dropped
soon."""
IDLE_REST_RATIO = 20
ROLL_CALL_REST_RATIO = 4
LONGEST_REST_SECONDS = 20
CROWDED_OUT_SECONDS = 900
POLL_SECONDS = 0.2
POLLS_A_SECOND = 30
LAGGARD_SECONDS = 5
"""A machine that answers, but whose keeper takes longer than this to follow a new map, counts as away."""
STOPPED_SECONDS = 20
WATERMARK_SECONDS = 30
"""The time between two steps of the watermark. Each is a new version of the map, which costs each mover about a
second."""
TIMES_SOONER = 6
"""The watermark steps so much sooner for a while after the walks were set back, as by a node that keeps restarting."""

logger = logging.getLogger(__name__)


class Mover:
    def __init__(
        self,
        peers: Peers,
        catalog: CatalogThread,
        disk: Disk,
        maker: Maker,
        is_garbage: Callable[[str], Awaitable[bool]],
        published: Published | None,
    ) -> None:
        self.walked = Walked()
        self.passed = start_of(0)
        """How far all walks have come, at the most, towards the last layout."""
        self.stuck = 0
        self.crowded: list[str] = []
        self.failing: list[str] = []
        self._peers = peers
        self._live = peers.live
        self._catalog = catalog
        self._disk = disk
        self._maker = maker
        self._is_garbage = is_garbage
        self._published = published
        self._roll = 0, Missed()
        """The map's version at the last final check, and that check's result."""
        self._cleared, self._roll_at = 0, 0.0
        """The `since` of the layout for which a final check found every object, and the time of the next check."""
        self._heard: dict[str, NodeStatus] = {}
        self._failed: set[str] = set()
        """The machines that get nothing more in this pass."""
        self._has_placed = False
        self._crowded_out: dict[int, tuple[object, Mapping[str, Mapping[Effect, int]], float]] = {}
        self._watermark, self._watermark_seen_at = (0, 0), 0.0
        self._set_back_at = -math.inf
        self._placer = Placer(peers, maker)
        self._scans: dict[str, tuple[int, float]] = {}
        """Each keeper's count of scans, and since when that has stood still."""
        self._busy_turn, self._peak_turn = asyncio.Lock(), asyncio.Lock()
        self._version, self._version_seen_at = 0, 0.0

    def missed(self, map: Map) -> Missed:
        return self._roll[1] if self._roll[0] == map.version else Missed()

    async def run(self) -> None:
        await side_by_side(self._work_forever(), self._end_moves())

    async def _work_forever(self) -> NoReturn:
        while True:
            await give_way(self._live.me)
            map, began, rest_seconds = self._live.map, time.monotonic(), REST_SECONDS
            self._failed, self._has_placed = set(), False
            try:
                if len(map.layouts) > 1:
                    team = await self._team(map)
                    began = time.monotonic()  # To wait for the team is no work, and earns no rest.
                    await self._walk(map, team)
                    ratio = (
                        IDLE_REST_RATIO if (self.crowded or self.failing) and not self._has_placed else 0.0
                    )
                else:
                    await self._tidy(map)
                    ratio = 0.5 if self._has_placed else IDLE_REST_RATIO
                    if self._has_placed and any(it.are_users_busy for it in self._heard.values()):
                        rest_seconds = BUSY_TIDY_REST_SECONDS
                rest_seconds += min(ratio * (time.monotonic() - began), LONGEST_REST_SECONDS)
            except Unavailable as error:
                logger.debug("cannot move objects now: %s", error)
                rest_seconds += min(IDLE_REST_RATIO * (time.monotonic() - began), LAGGARD_SECONDS)
            with suppress(TimeoutError):
                async with asyncio.timeout(rest_seconds):
                    await self._live.newer(map.version)

    async def _walk(self, map: Map, team: tuple[str, ...]) -> None:
        if self.walked[:2] != (map.version, team):
            self.walked = Walked(map.version, team, start_of(map.watermark))
        slots, start, left = share_of(map.layout, team, self._live.me.id), self.walked.end, Left()
        while start != END and slots.any():
            self._require_current(map)
            census = await self._census(map, start, slots)
            await self._walk_page(census, team, left)
            start = census.end
        self.stuck, self.crowded = len(left.unread), sorted(left.crowded - self._failed)
        self.failing = sorted(self._failed)

    async def _walk_page(self, census: Census, team: Collection[str], so_far: Left) -> None:
        """Place the untidy objects of one page. The walk goes on past an object that could not be placed, but then
        reports no more progress."""
        runs = {run[:1].astype(NAME).tobytes(): run for run in batches(one_for_each(census.untidy(), NAME))}

        def report() -> None:
            if not (so_far.unread or so_far.deferred):
                self.walked = self.walked._replace(end=next(iter(runs), census.end))

        async def place(first: bytes) -> None:
            left = await self._place(census.map, team, runs[first])
            so_far.unread.update([name for name in sorted(left.unread) if not await self._is_garbage(name)])
            so_far.deferred = so_far.deferred or left.deferred  # One batch's will do, and all may be many.
            so_far.crowded |= left.crowded
            if left.stranded:
                await self._doubt_leavers(census.map)
            del runs[first]
            report()

        report()
        await map_limited(place, list(runs), BATCHES_AT_ONCE)

    async def _doubt_leavers(self, map: Map) -> None:
        """Note in the map that the retiring machines may have last copies. A walk may then pass over what only they
        could complete, since the final check will not."""
        if ids := [
            it.id
            for it in map.machines
            if it.storage and it.state == "retiring" and not it.may_have_last_copies
        ]:
            await self._live.change(lambda newest: changes.passed_over(newest, ids))

    async def _census(self, map: Map, start: bytes, slots: Mask) -> Census:
        """A page of all catalogs, which has every object that an older layout has acknowledged, or ever will.

        Such an object is in more than f zones, and a keeper lists its disk after it has fenced off older puts.
        """
        nodes = [self._live.node(id) for id in map.zones()]
        pages = await self._maker.stragglers.each(
            LIST, nodes, ListRequest(start, epoch_at(END), slots.tobytes())
        )
        heard = {id for id, page in pages.items() if page.whole and page.version >= map.version}
        are_few = any(len(unheard(map, layout, heard)) > layout.f for layout in map.layouts[:-1])
        if are_few or any(
            it.stays and not it.is_away and it.id not in heard for it in map.possible_holders()
        ):
            raise Unavailable("too few machines are whole to tell what there is to move")
        return Census.of(map, {id: page for id, page in pages.items() if page.version >= map.version})

    async def _end_moves(self) -> NoReturn:
        since = 0
        while True:
            if (map := self._live.map).layout.since != since:
                since, self.passed = map.layout.since, start_of(0)
            if len(map.layouts) == 1:
                self.stuck = 0
                await self._live.newer(map.version)
                continue
            with suppress(Unavailable):
                await self._advance(map)
            await asyncio.sleep(max(POLL_SECONDS, len(map.machines) / POLLS_A_SECOND))

    async def _advance(self, map: Map) -> None:
        if (watermark := (map.layout.since, map.watermark)) != self._watermark:
            self._watermark, self._watermark_seen_at = watermark, time.monotonic()
        end = walked_by_all(map, statuses := await self._statuses(map))
        if epoch_at(end) < epoch_at(self.passed):
            self._set_back_at = time.monotonic()
        self.passed = max(self.passed, end)
        if end == END:
            if not await self._leaves_nothing(map, statuses):
                return
            with suppress(InvalidInput):  # The voters or the index have yet to move.
                finished = self._finished(map)
                await self._pass_on_marks(map)
                await self._live.commit(finished)
                return
        is_calm = time.monotonic() - self._set_back_at > WATERMARK_SECONDS
        seconds = WATERMARK_SECONDS / (1 if is_calm else TIMES_SOONER)
        is_due = end == END or time.monotonic() - self._watermark_seen_at > seconds
        if is_due and epoch_at(end) > max(map.watermark, 1):
            await self._live.commit(changes.advanced(map, epoch_at(end)))

    def _finished(self, map: Map) -> Map:
        """The map at the move's end. If an old loss remains, that does not wait for the index to move.

        A new copy of the index may be waiting for that loss, which it cannot prove while a leaving machine is silent.
        """
        is_short = self._cleared == map.layout.since and self._roll[1].loss.names
        holds_index = any(map.index_shares(it.id) for it in map.machines if not it.stays)
        return changes.forfeited(map, map.forfeited) if is_short and holds_index else changes.finished(map)

    async def _leaves_nothing(self, map: Map, statuses: Mapping[str, NodeStatus]) -> bool:
        """Whether this mover knows that the leaving machines take no last copy along. In doubt, the mover with the
        first id runs the final check."""
        if not (self._published and placing.is_due(map)) or self._cleared == map.layout.since:
            return True
        if self._live.me.id != min(
            (id for id, it in statuses.items() if it.version == map.version), default=""
        ):
            self._roll = 0, Missed()
        elif time.monotonic() >= self._roll_at:
            began, team = time.monotonic(), await self._team(map)
            await self._pass_on_marks(map)  # It may be an operator who ends the move.
            try:
                missed = await placing.call_roll(map, team, self._published, self._maker, self._placer)
            except Unavailable as error:
                logger.warning("cannot tell yet whether the move would lose anything: %s", error)
                missed = Missed(stuck=1)
            now = time.monotonic()
            self._roll, self._roll_at = (
                (map.version, missed),
                now + REST_SECONDS + ROLL_CALL_REST_RATIO * (now - began),
            )
            if not (missed.stuck or missed.stranded):
                self._cleared, self._roll_at = map.layout.since, 0
        return self._cleared == map.layout.since

    async def _pass_on_marks(self, map: Map) -> None:
        """Copy the store's marks to the machines that have none. An idle store is not stamped again, and its marks must
        not leave with the machines that had them."""
        marks = await self._maker.stragglers.each(MARKS, [self._live.node(id) for id in map.zones()], None)
        unmarked = [self._live.node(id) for id, listed in marks.items() if not listed.found]
        for mark in sorted({mark for listed in marks.values() for mark in listed.found}):
            await self._maker.stragglers.each(PUT_MARK, unmarked, mark)

    async def _tidy(self, map: Map) -> None:
        """Place what this machine holds out of place, between moves. An object waits until all its owners are up."""

        async def place(run: Entries) -> Left:
            await self._wait_out_peak(map)
            return await self._place(map, team, run)

        if not (epochs := await self._catalog.call(Catalog.misplacing)):
            return
        await self._wait_out_peak(map)
        layout, team = map.layout, await self._team(map)
        away = [positions(layout, id) for id in layout.machines if id not in team]
        first_away = np.min([positions(layout), *away], axis=0)
        for epoch in epochs:
            entries = one_for_each(await self._catalog.call(Catalog.misplaced, epoch), NAME)
            ks = np.where(are_long(entries), layout.fitting_k, np.minimum(ks_of(entries), layout.fitting_k))
            due = entries[first_away[slots_of(entries)] >= np.maximum(ks + layout.f, LEAST_OWNERS)]
            state = map.version, team, hash(due.tobytes())
            if not self._still_lacks_room(epoch, state):
                runs = await map_limited(place, batches(due), BATCHES_AT_ONCE)
                full = set[str]().union(*(left.crowded for left in runs)) & self._heard.keys()
                if full and not self._failed and sum(len(left.deferred) for left in runs) == len(due):
                    rooms = {id: self._heard[id].rooms for id in full}
                    self._crowded_out[epoch] = state, rooms, time.monotonic() + CROWDED_OUT_SECONDS

    async def _wait_out_peak(self, map: Map) -> None:
        async with self._peak_turn:
            for seconds in range(1, PEAK_TIDY_REST_SECONDS + 1):
                share = await self._catalog.call(Catalog.intake) / PEAK_BYTES_A_SECOND
                if (
                    seconds > PEAK_TIDY_REST_SECONDS * share**2
                    or self._disk.free_share() < LEAST_ROOM_TO_WAIT
                ):
                    return
                self._require_current(map)
                await asyncio.sleep(1)

    def _still_lacks_room(self, epoch: int, state: object) -> bool:
        """Whether to ask again about all that waits for a full disk would be in vain."""
        then, rooms, until = self._crowded_out.get(epoch, (None, {}, 0))
        if (
            then == state
            and time.monotonic() < until
            and all(
                id in self._heard and self._heard[id].rooms[effect] <= max(room, 0)
                for id in rooms
                for effect, room in rooms[id].items()
            )
        ):
            return True
        self._crowded_out.pop(epoch, None)
        return False

    async def _place(self, map: Map, team: Collection[str], entries: Entries) -> Left:
        await give_way(self._live.me)
        async with self._busy_turn if self._placer.are_users_busy else nullcontext():
            self._require_current(map)
            began, keys, crowded = time.monotonic(), unpack(entries), dict[str, list[str]]()
            sightings = await self._maker.look(map, [name_of(key) for key in keys])
            for key, size_bytes in zip(keys, (lengths_of(entries) * ks_of(entries)).tolist(), strict=True):
                sighting = sightings[name := name_of(key)]
                if len(map.layouts) == 1 and self._is_for_another(map.layout, team, key, sighting.holdings):
                    del sightings[name]
                elif full := self._without_room(map, name, size_bytes, sighting.among(map, team)):
                    crowded[name] = full
                    del sightings[name]
            left = await self._placer.place(map, team, sightings)
            self._has_placed |= bool(sightings.keys() - left.unread - left.deferred - left.stranded)
            self._failed |= left.failed
            left.deferred.update(crowded)
            left.crowded.update(*crowded.values())
            if self._placer.are_users_busy:
                await asyncio.sleep(BUSY_REST_RATIO * (time.monotonic() - began))
            return left

    def _require_current(self, map: Map) -> None:
        if self._live.map.version != map.version:
            raise Unavailable("the map has changed")

    def _without_room(self, map: Map, name: str, size_bytes: int, holdings: Holdings) -> list[str]:
        """The machines that would refuse their fragments of this object for lack of room. If there are any, it is not
        read, and no other disk is filled in vain."""

        def room(id: str, effect: Effect) -> float:
            return (
                0 if id in self._failed else self._heard[id].rooms[effect] if id in self._heard else math.inf
            )

        size_bytes = self._placer.refused_sizes.get(name) or size_bytes
        if all(room(id, "adds") >= size_bytes for id in holdings) or not plans.decoding(holdings):
            return []
        if plans.can_wait(map, name, holdings) or not (plan := plans.plan(map, name, size_bytes, holdings)):
            return []
        lacking = {
            id: held for id, held in plan.kept.items() if held not in holdings[id] or id in self._failed
        }
        return [
            id
            for id, held in lacking.items()
            if room(id, plan.effect(id, holdings[id]))
            < Cut(size_bytes, held.k).piece_bytes + HEADER_BYTES * (held.k > 1)
        ]

    def _is_for_another(self, layout: Layout, team: Collection[str], key: str, holdings: Holdings) -> bool:
        """Whether another machine is to recode this object. All its holders see that its k is low, and the first of its
        owners to have such a fragment does it."""
        me, k = self._live.me.id, held_of(key).k
        owners = enumerate(layout.owners(slot_of(key), k))
        holders = [id for at, id in owners if id in team and fragment_at(at, k) in holdings.get(id, ())]
        return me in holders[1:] and len(holdings[me]) <= len(holdings[holders[0]])

    async def _team(self, map: Map) -> tuple[str, ...]:
        """The machines of the last layout that are at work under this map."""
        while True:
            statuses = await self._statuses(map)
            team = tuple(
                sorted(id for id, it in statuses.items() if it.version >= map.version and not it.hung)
            )
            if len(team) == len(statuses) or self._age_seconds(map) > LAGGARD_SECONDS:
                return team
            await asyncio.sleep(POLL_SECONDS)

    async def _statuses(self, map: Map) -> dict[str, NodeStatus]:
        """The status of each machine of the last layout, without those whose keepers have stopped in the middle of a
        move."""
        nodes = [self._live.node(id) for id in map.layout.machines]
        statuses, now = await self._maker.stragglers.each(STATUS, nodes, None), time.monotonic()
        self._heard = statuses
        for id, status in statuses.items():
            if not status.scans or self._scans.get(id, (0, now))[0] != status.scans:
                self._scans[id] = status.scans, now
        return {id: it for id, it in statuses.items() if now - self._scans[id][1] < STOPPED_SECONDS}

    def _age_seconds(self, map: Map) -> float:
        if map.version > self._version:
            self._version, self._version_seen_at = map.version, time.monotonic()
        return time.monotonic() - self._version_seen_at


def share_of(layout: Layout, team: Collection[str], id: str) -> Mask:
    """The slots that a machine walks. One whose row has none of the team is everybody's."""
    first = np.min([positions(layout), *(positions(layout, each) for each in team)], axis=0)
    return np.asarray((positions(layout, id) == first) & (id in team))


def walked_by_all(map: Map, statuses: Mapping[str, NodeStatus]) -> bytes:
    """The name up to which every slot has been walked. Machines may differ on who is at work, so each counts for the
    slots that it took to be its own."""
    done = np.zeros(SLOTS, np.bool_)
    for id, status in sorted(statuses.items(), key=lambda pair: pair[1].walked.end, reverse=True):
        if status.walked.version == map.version:
            done |= share_of(map.layout, status.walked.team, id)
            if done.all():
                return status.walked.end
    return start_of(map.watermark)
