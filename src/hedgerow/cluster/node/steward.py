"""Makes the changes of the map that need no operator. Each voter's `home` watches, and the leader's acts."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from typing import NoReturn

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import LEAST_OWNERS, Map
from hedgerow.cluster.map.safety import Condition, objection
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable

EXCUSED_SECONDS = 60
"""A move waits this long for a silent machine."""
_POLL_SECONDS = 0.5
_ROUNDS = 60
"""The steward looks so many times within the time after which a silent machine is dead."""
_LONGEST_ROUND_SECONDS = 30

logger = logging.getLogger(__name__)


class Steward:
    def __init__(
        self,
        live: LiveMap,
        is_leading: Callable[[], bool],
        is_well: Callable[[Node], Awaitable[bool]],
        conditions: Callable[[], Awaitable[Mapping[str, Condition]]],
        dead_seconds: float,
        keeps_zones: bool = True,
    ) -> None:
        self._live = live
        self._is_leading = is_leading
        self._is_well = is_well
        self._conditions = conditions
        self._dead_seconds = dead_seconds
        self._keeps_zones = keeps_zones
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
        conditions = None
        for after, what, is_guarded in self._due(map, now):
            if is_guarded:
                conditions = conditions or await self._conditions()
                if reason := objection(map, after, conditions):
                    self._say_once(f"held back ({what}): {reason}")
                    continue
            return after, what
        return None

    def _due(self, map: Map, now: float) -> Iterator[tuple[Map, str, bool]]:
        """Each change that is due, the most urgent first, with its line for the log and whether it could do harm."""
        well = {id for id, (is_well, since) in self._since.items() if is_well and since < now}
        silences = {id: now - since for id, (is_well, since) in self._since.items() if not is_well}
        for group, after in changes.admissions(map):
            if well.issuperset(it.id for it in group):
                yield after, f"{', '.join(it.name for it in group)} joined the cluster", True
        for it in map.machines:
            if it.is_away and it.id in well:
                yield changes.returned(map, it.id), f"{it.name} is back, and takes its share again", False
            elif it.state == "active" and silences.get(it.id, -1) >= self._dead_seconds:
                others = {map.zones()[id] for id in map.layout.machines if id in well}
                if it.storage and len(others) < max(map.layout.f + 1, LEAST_OWNERS * (it.zone not in others)):
                    self._say_once(
                        f"{it.name} is dead, and must be replaced: no zone is left to take its share"
                    )
                else:
                    dead = changes.marked(map, it.id, is_dead=True)
                    yield dead, f"{it.name} is dead: others take its share", it.storage
        awaited = (it for it in map.machines if it.id in map.layout.machines and not it.is_excused)
        late = {it.id: it.name for it in awaited if silences.get(it.id, 0) >= EXCUSED_SECONDS}
        if late and len(map.layouts) > 1:
            yield changes.excused(map, late), f"the move goes on without {', '.join(late.values())}", False
        map = map if self._keeps_zones else changes.without_default_zones(map)
        if not changes.is_in_shape(map) and well.issuperset(self._live.nodes):
            yield (
                changes.reshaped(map),
                "the objects of an earlier release are being coded and spread anew",
                True,
            )

    def _say_once(self, words: str) -> None:
        if words not in self._said:
            self._said.add(words)
            logger.warning("%s", words)
