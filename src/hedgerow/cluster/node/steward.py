"""Makes the changes of the map that need no operator. Each voter's `home` watches, and the leader's acts."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import NoReturn

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import LEAST_OWNERS, Machine, Map
from hedgerow.cluster.map.room import Room, overfilled
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import InvalidInput, Unavailable

_POLL_SECONDS = 0.5
_ROUNDS = 60
"""In the time after which a machine is given up."""
_LONGEST_ROUND_SECONDS = 30

logger = logging.getLogger(__name__)


class Steward:
    def __init__(
        self,
        live: LiveMap,
        is_leading: Callable[[], bool],
        is_well: Callable[[Node], Awaitable[bool]],
        room: Callable[[Node], Awaitable[Room | None]],
        dead_seconds: float,
    ) -> None:
        self._live = live
        self._is_leading = is_leading
        self._is_well = is_well
        self._room = room
        self._dead_seconds = dead_seconds
        self._since: dict[str, tuple[bool, float]] = {}
        """By id: whether it is well, and since when."""
        self._said: set[str] = set()

    async def run(self) -> NoReturn:
        round_seconds = min(self._dead_seconds / _ROUNDS, _LONGEST_ROUND_SECONDS)
        while True:
            map = self._live.map
            if self._live.me.refs:
                with suppress(Unavailable):
                    await self.step()
            is_awaited = any(it.state == "joining" for it in map.machines)
            seconds = max(_POLL_SECONDS, 0 if is_awaited else round_seconds)
            with suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    while (await self._live.newer(map.version)).machines == map.machines:
                        map = self._live.map

    async def step(self) -> None:
        nodes, before = list(self._live.nodes.values()), self._since
        answers = await asyncio.gather(*map(self._is_well, nodes))
        now = asyncio.get_running_loop().time()
        self._since = {
            node.id: before[node.id]
            if node.id in before and before[node.id][0] == is_well
            else (is_well, now)
            for node, is_well in zip(nodes, answers, strict=True)
        }
        try:
            old = await self._live.fresh()
        except Unavailable:
            self._since = {}  # This node may be the one that is cut off.
            raise
        if (
            self._is_leading()
            and (change := await self._next(old, now))
            and await self._live.commit(change[0])
        ):
            logger.warning("%s", change[1])
            self._said.clear()

    async def _next(self, map: Map, now: float) -> tuple[Map, str] | None:
        well = {id for id, (is_well, since) in self._since.items() if is_well and since < now}
        gone = {
            id for id, (is_well, at) in self._since.items() if not is_well and now - at >= self._dead_seconds
        }
        joining = [it for it in map.machines if it.state == "joining"]
        for group in ([it for it in joining if not it.succeeds], *([it] for it in joining if it.succeeds)):
            if group and well.issuperset(ids := [it.id for it in group]):
                with suppress(InvalidInput):  # Too many others have died since they were recorded.
                    return changes.admitted(
                        map, ids
                    ), f"{', '.join(it.name for it in group)} joined the cluster"
        for it in map.machines:
            if it.state == "dead" and it.id in well:
                return changes.marked(
                    map, it.id, is_dead=False
                ), f"{it.name} is back, and takes its share again"
            if it.state == "active" and it.id in gone:
                nodes = [node for node in self._live.active() if node.id in well]
                found = zip(nodes, await asyncio.gather(*(self._room(node) for node in nodes)), strict=True)
                if not (reason := obstacle(map, it, {node.id: room for node, room in found if room})):
                    return changes.marked(
                        map, it.id, is_dead=True
                    ), f"{it.name} is dead: others take its share"
                if it.id not in self._said:
                    self._said.add(it.id)
                    logger.warning("%s is dead, and must be replaced: %s", it.name, reason)
        if not changes.is_in_shape(map) and well.issuperset(self._live.nodes):
            return changes.reshaped(map), "the objects of an earlier release are being coded and spread anew"
        return None


def obstacle(map: Map, dead: Machine, rooms: Mapping[str, Room]) -> str | None:
    """Why the others cannot take a machine's share. `rooms` are by id, of those that are well."""
    if not dead.storage:
        return None
    zones, layout = map.zones(), map.layout
    heard = {zones[id] for id in layout.machines if id in rooms}
    if len(heard) <= layout.f or len({zones[id] for id in layout.machines if id not in rooms}) > layout.f:
        return "the others may not have all that it held"
    if dead.zone not in heard and len(heard) < LEAST_OWNERS:
        return "every other zone has a whole copy already"
    if full := overfilled(changes.marked(map, dead.id, is_dead=True), rooms):
        return f"there is no room for its share on {', '.join(full)}"
    return None
