"""Keeps three copies of each share on machines that answer. It acts in the `home` of the journal's leader."""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import ARCHIVE, CALLS_OUT, CRAMPED, HELD, IS_MARKED
from hedgerow.cluster.map import changes, shares
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.index.interface import Slots
from hedgerow.util.tasks import spawn

_ROUND_SECONDS = 1
_SILENT_ROUNDS = 5
"""A holder that is silent for so many rounds is absent. Rounds are counted, and not seconds, so that a pause of this
process condemns nobody."""
_URGENT_ROUNDS, _URGENT_SECONDS = 2, 0.25
"""All writes wait for a share whose holders are all silent. So it gets new ones after fewer and quicker rounds."""
_STUCK_ROUNDS = 30
"""A holder whose machine answers is absent once its index has got nowhere for so many rounds. Its process may be
starting."""
_STEADY_ROUNDS = 60
_SIZING_ROUNDS = 60
_LAG_ROUNDS = 3
"""A holder is whole if it has what the log had this long ago."""
_START_SECONDS = 20
"""For this long after it starts, it gives holders more time, since the other machines may be starting too."""

logger = logging.getLogger(__name__)


@dataclass
class _Watched:
    is_marked: bool | None = None
    positions: dict[Slots, int] = field(default_factory=dict)
    cramped: list[Slots] = field(default_factory=list)
    silent_rounds: int = 0
    """The rounds in a row in which it did not answer, or was stuck and said that it cannot call out."""
    stuck_rounds: int = 0
    steady_rounds: int = _STEADY_ROUNDS
    is_given_up: bool = False
    """Whether it has been silent since a share of the index was found lost."""

    @property
    def is_absent(self) -> bool:
        return self.is_given_up or self.silent_rounds >= _SILENT_ROUNDS or self.stuck_rounds >= _STUCK_ROUNDS

    def has(self, slots: Slots, end: int) -> bool:
        return all(self.positions.get(it, -1) >= end for it in self.with_archive(slots))

    def with_archive(self, slots: Slots) -> list[Slots]:
        """The archive's share, once there is one, goes where slot 0 does."""
        return [slots, ARCHIVE] if slots & 1 and ARCHIVE in self.positions else [slots]


class Balancer:
    def __init__(
        self, peers: Peers, is_leading: Callable[[], bool], logged: Callable[[], Awaitable[int]]
    ) -> None:
        """`logged` gives the number of the log's last segment."""
        self._peers, self._live = peers, peers.live
        self._is_leading = is_leading
        self._logged = logged
        self._ends: deque[int] = deque(maxlen=_LAG_ROUNDS)
        self._watched: dict[str, _Watched] = {}
        self._rounds = 0

    async def run(self) -> NoReturn:
        now = asyncio.get_running_loop().time
        started = now()
        while True:
            due = now() + _ROUND_SECONDS
            if self._is_leading():
                with suppress(Unavailable):
                    await self._step(is_starting=now() - started < _START_SECONDS)
                if self._longest_outage() == 1 and now() - started >= _START_SECONDS:
                    due = min(due, now() + _URGENT_SECONDS)
            else:
                self._watched.clear()
                self._ends.clear()
            await asyncio.sleep(due - now())

    async def _step(self, is_starting: bool) -> None:
        self._ends.append(await self._logged())
        self._rounds += 1
        machines = self._live.map.machines
        nodes = {it.id: self._live.node(it.id) for it in machines if it.state not in ("joining", "retired")}
        watched = self._watched = {id: self._watched.get(id) or _Watched() for id in nodes}
        await asyncio.gather(*(self._watch(nodes[id], it) for id, it in watched.items()))
        if machines != self._live.map.machines:
            return
        is_urgent = self._longest_outage() >= (_SILENT_ROUNDS if is_starting else _URGENT_ROUNDS)
        for it in watched.values():
            it.is_given_up |= is_urgent and it.silent_rounds >= _URGENT_ROUNDS
            it.steady_rounds = 0 if it.is_absent else it.steady_rounds + 1
        unheard = [it for it in watched.values() if it.is_marked is None]
        if not is_urgent and any(is_starting or not it.is_absent for it in unheard):
            return
        old = self._live.map
        fitness = shares.Fitness(
            {id for id, it in watched.items() if it.is_marked},
            {id for id, it in watched.items() if it.is_absent},
            {id for id, it in watched.items() if it.steady_rounds < _STEADY_ROUNDS},
            any(share.slots in watched[id].cramped for share in old.index for id in share.holders),
        )
        if 2 * sum(id in fitness.absent for id in old.voters) > len(old.voters):
            return  # The journal has a quorum, so the trouble is here.
        new = shares.stepped(old, fitness, lambda id, slots: watched[id].has(slots, self._ends[0]))
        if new != (old.index, old.next_index) and await self._live.commit(changes.with_index(old, *new)):
            logger.info("the index is on %s", _described(self._live.map))

    def _longest_outage(self) -> int:
        """The rounds for which all holders of some share have been silent."""
        silences = {id: it.silent_rounds for id, it in self._watched.items()}
        shares = self._live.map.index
        return max((min((silences.get(id, 0) for id in it.holders), default=0) for it in shares), default=0)

    async def _watch(self, node: Node, it: _Watched) -> None:
        def is_standing_before(end: int) -> bool:
            owed = [share.slots for share in self._live.map.index if node.id in share.holders]
            shares = [each for slots in owed for each in it.with_archive(slots)]
            return any(before.get(slots, 0) == it.positions.get(slots, 0) < end for slots in shares)

        before, it.positions = it.positions, {}
        silent_rounds = it.silent_rounds = it.silent_rounds + 1
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_ROUND_SECONDS):
                it.is_marked, it.silent_rounds = await IS_MARKED.call(self._peers, node, None), 0
                if node.index:
                    it.positions = await HELD.call(self._peers, node, None)
                    if not self._rounds % _SIZING_ROUNDS:
                        spawn(self._size(node, it))
                    if is_standing_before(self._ends[-1]) and not await CALLS_OUT.call(
                        self._peers, node, None
                    ):
                        it.silent_rounds = silent_rounds
        # One that is still copying shows no position until it has every slot.
        is_stuck = (node.index and not it.positions) or is_standing_before(self._ends[0])
        it.stuck_rounds = it.stuck_rounds + 1 if is_stuck else 0
        it.is_given_up &= it.silent_rounds > 0

    async def _size(self, node: Node, it: _Watched) -> None:
        """Ask which of a node's shares are too large for it. That may take longer than a round, so nothing waits for
        it."""
        with suppress(Unavailable):
            it.cramped = await CRAMPED.call(self._peers, node, None)


def _described(map: Map) -> str:
    now, coming = (" | ".join(" ".join(it.holders) for it in each) for each in (map.index, map.next_index))
    return f"{now}, and is being made on {coming}" if coming else now
