"""The queue of each branch: it lands all the proposals that are waiting with one pack and one swap."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeAlias

from hedgerow.api.outcomes import Commit
from hedgerow.engine.data.recall import Recall
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.landing import notices
from hedgerow.engine.landing.batch import Proposal
from hedgerow.engine.landing.errands import Errands
from hedgerow.engine.landing.reservation import Reservations
from hedgerow.engine.landing.swaps import Flight, Swaps
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import spawn

MAX_WAITING = 8192
MAX_BATCH = 256
"""The commits in one pack."""
_MAX_BATCH_TAIL = 256
"""A batch ends once its changes add so many entries to the manifest's tail."""


Answer: TypeAlias = Callable[[Commit | Exception | None], None]


@dataclass(slots=True)
class _Waiting:
    proposal: Proposal
    answer: Answer
    grants: int
    """How many reservations had been granted when it came."""
    came: float


@dataclass
class _Queue:
    reservations: Reservations
    wake: Callable[[], None]
    waiting: deque[_Waiting] = field(default_factory=deque)
    flights: list[Flight] = field(default_factory=list)
    rival_at: float = -math.inf
    """When another process was last seen to have moved the branch."""
    is_awake: bool = False
    awaits_round: bool = False
    is_due: bool = False
    """Whether the waiting proposals may be taken now, since the round in which they gathered has ended."""

    def serves(self, op_id: str) -> bool:
        return op_id in self.reservations or any(each.proposal.op_id == op_id for each in self.waiting)

    def take_batch(self) -> list[_Waiting]:
        """The first proposals that fit one pack, leaving those that a reservation holds back."""
        batch: list[_Waiting] = []
        held: list[_Waiting] = []
        tail = 0
        while self.waiting and len(batch) < MAX_BATCH and tail < _MAX_BATCH_TAIL:
            proposal = self.waiting[0].proposal
            if self.reservations and self.reservations.holds_back(proposal, self.waiting[0].grants):
                held.append(self.waiting.popleft())
                continue
            tail += _MAX_BATCH_TAIL if proposal.plan.change.prepared else proposal.plan.change.tail_size()
            batch.append(self.waiting.popleft())
        self.waiting.extendleft(reversed(held))
        return batch

    async def refuse(
        self, refs: Refs, errands: Errands, stale: _Waiting, notice: notices.Notice | None
    ) -> None:
        """Tell a proposal's planner that it is stale, but only once it is worth planning again."""
        if notice and time.monotonic() - self.rival_at < notice.seconds:
            await errands.post(refs, stale.proposal.name, notice)
        await self.reservations.turn(stale.proposal)
        # Those batches left before its reservation began.
        if stale.proposal.reserve_seconds and self.flights:
            await self.flights[-1].ended.wait()
        stale.answer(None)


class Queues:
    def __init__(self, refs: Refs, commits: Commits, recall: Recall, errands: Errands) -> None:
        self.most_flights = 1
        """How many of a branch's batches may be in flight at once. More than one pays only if swaps arrive in order."""
        self.when_due: Callable[[Callable[[], object]], object] | None = None
        """If set, proposals gather until this calls back, since fewer packs are cheaper to read. One that asks for a
        reservation does not wait."""
        self._refs = refs
        self._errands = errands
        self.swaps = Swaps(refs, commits, recall, errands)
        self._queues: dict[str, _Queue] = {}

    def lengths(self) -> dict[str, int]:
        return {name: len(queue.waiting) for name, queue in self._queues.items()}

    def longest_line(self) -> int:
        """The most operations that wait for a reservation at any one branch."""
        return max((queue.reservations.line for queue in self._queues.values()), default=0)

    async def land(self, proposal: Proposal) -> Commit | None:
        """The durable commit, or None if the proposal is stale and nothing was done."""
        answer: asyncio.Future[Commit | None] = asyncio.get_running_loop().create_future()
        self.submit(proposal, partial(_settle, answer))
        return await answer

    def submit(self, proposal: Proposal, answer: Answer) -> None:
        """`land`, for a caller who would otherwise need a task."""
        if (queue := self._queues.get(proposal.name)) is None:
            wake = partial(self._wake, proposal.name)
            queue = self._queues[proposal.name] = _Queue(Reservations(self._refs, wake), wake)
        if len(queue.waiting) >= MAX_WAITING:
            return answer(Unavailable(f"the queue of {proposal.name!r} is full"))
        queue.waiting.append(_Waiting(proposal, answer, queue.reservations.grants, time.monotonic()))
        if not self.when_due or proposal.reserve_seconds:
            self._end_round(queue)
        elif not queue.awaits_round:
            queue.awaits_round = True
            self.when_due(partial(self._end_round, queue))

    def _end_round(self, queue: _Queue) -> None:
        queue.awaits_round, queue.is_due = False, bool(queue.waiting)
        queue.wake()

    def _wake(self, name: str) -> None:
        """Take a batch at the end of this turn of the loop, so that it has all the proposals that come in the turn."""
        # With no proposal waiting, all that is left is to delete the queue. Its last flight wakes it for that.
        if (queue := self._queues.get(name)) and not queue.is_awake and (queue.waiting or not queue.flights):
            queue.is_awake = True
            asyncio.get_running_loop().call_soon(self._launch, name, queue)

    def _launch(self, name: str, queue: _Queue) -> None:
        queue.is_awake, flights = False, queue.flights
        has_room = len(flights) < self.most_flights and all(flight.moved for flight in flights)
        if has_room and queue.is_due and (taken := queue.take_batch()):
            queue.is_due = bool(queue.waiting)
            ahead = flights[-1] if flights else None
            came = {id(each.proposal): each.came for each in taken}
            flights.append(flight := Flight(queue.wake, queue.serves, came))
            spawn(self._answer(queue, taken, flight, ahead))
        elif not (queue.waiting or queue.reservations or flights):
            del self._queues[name]

    async def _answer(
        self, queue: _Queue, taken: list[_Waiting], flight: Flight, ahead: Flight | None
    ) -> None:
        try:
            batch = await self.swaps.land([waiting.proposal for waiting in taken], flight, ahead)
        except Exception as error:
            for waiting in taken:
                waiting.answer(error)
            return
        finally:
            queue.flights.remove(flight)
            queue.rival_at = time.monotonic() if flight.met_rival else queue.rival_at
            queue.wake()
        for proposal in batch.proposals if batch else ():
            queue.reservations.release(proposal.op_id)
        for waiting in taken:
            if commit := batch and batch.commits.get(id(waiting.proposal)):
                waiting.answer(commit)
            else:
                notice = queue.reservations.request(waiting.proposal)
                spawn(queue.refuse(self._refs, self._errands, waiting, notice))


def _settle(answer: asyncio.Future[Commit | None], result: Commit | Exception | None) -> None:
    """Give the future its result, unless its caller has gone and cancelled it."""
    if answer.done():
        return
    if isinstance(result, Exception):
        answer.set_exception(result)
    else:
        answer.set_result(result)
