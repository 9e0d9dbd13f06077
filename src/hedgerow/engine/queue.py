"""The queue of each branch: it lands a batch of proposals with one swap, and under a backlog several at a time.

A chained batch is built on the ref that the batch ahead would make, and its swap is guarded by that value. So it
need not wait for the other's answer, and it lands only if the other has.
"""

import asyncio
from collections import deque
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from hedgerow.engine.batch import Batch, Proposal, build, stage
from hedgerow.engine.commits import Commits
from hedgerow.engine.reservation import Reservations
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import Ref, encode, ref_in
from hedgerow.outcomes import Commit
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Guard, Refs
from hedgerow.tasks import Cache, spawn

T = TypeVar("T")

MAX_WAITING = 8192
BACKLOG = MAX_TRANSACTION_KEYS // 3
"""With this many waiting, a batch is chained to the last one rather than waiting for it to land."""
MAX_FLIGHTS = 4
_STAGGER_SECONDS = 0.003
"""Swaps that leave together can reach the ref store in either order, and then the chained one fails."""
_MAX_BATCH_TAIL = 256


@dataclass
class _Waiting:
    proposal: Proposal
    answer: asyncio.Future[Commit | None]


@dataclass(eq=False)
class _Flight:
    """A batch that is being landed."""

    batch: list[_Waiting]
    head: asyncio.Future[Ref | None] = field(default_factory=asyncio.Future)
    """Once it is built, the ref that it would make. It is None if nothing should be chained to it."""
    sent: asyncio.Future[bool] = field(default_factory=asyncio.Future)
    """Whether the swap for that ref has left."""
    ended: asyncio.Future[None] = field(default_factory=asyncio.Future)
    has_missed: bool = False
    """Whether it has failed to land as it was built, so that all which is chained to it will too."""

    def proposals(self) -> list[Proposal]:
        return [waiting.proposal for waiting in self.batch]


@dataclass
class _Queue:
    reservations: Reservations
    changed: asyncio.Event
    waiting: deque[_Waiting] = field(default_factory=deque)
    flights: list[_Flight] = field(default_factory=list)

    def may_start(self) -> bool:
        return not self.flights or (
            len(self.waiting) >= BACKLOG
            and len(self.flights) < MAX_FLIGHTS
            and not any(flight.has_missed for flight in self.flights)
        )

    def take_batch(self) -> list[_Waiting]:
        """The first proposals that fit one transaction, leaving those that a reservation holds back."""
        batch: list[_Waiting] = []
        held: list[_Waiting] = []
        keys, tail = 2, 0
        while self.waiting and tail < _MAX_BATCH_TAIL:
            proposal = self.waiting[0].proposal
            if self.reservations.holds_back(proposal):
                held.append(self.waiting.popleft())
                continue
            keys += 1 + len(proposal.merged)
            if keys > MAX_TRANSACTION_KEYS:
                break
            tail += proposal.plan.change.tail_size()
            batch.append(self.waiting.popleft())
        self.waiting.extendleft(reversed(held))
        return batch


class Queues:
    def __init__(self, refs: Refs, commits: Commits) -> None:
        self._refs = refs
        self._commits = commits
        self._queues: dict[str, _Queue] = {}
        self._heads: Cache[tuple[Ref, int]] = Cache(4096)

    def lengths(self) -> dict[str, int]:
        return {name: len(queue.waiting) for name, queue in self._queues.items()}

    async def land(self, proposal: Proposal) -> Commit | None:
        """The durable commit, or None if the proposal is stale and nothing was done."""
        if (queue := self._queues.get(proposal.name)) is None:
            changed = asyncio.Event()
            queue = self._queues[proposal.name] = _Queue(Reservations(self._refs, changed), changed)
            spawn(self._run(proposal.name, queue))
        if len(queue.waiting) >= MAX_WAITING:
            raise Unavailable(f"the queue of {proposal.name!r} is full")
        waiting = _Waiting(proposal, asyncio.get_running_loop().create_future())
        queue.waiting.append(waiting)
        if queue.may_start():
            queue.changed.set()
        if (commit := await asyncio.shield(waiting.answer)) is None:
            await queue.reservations.turn(proposal)
        return commit

    async def _run(self, name: str, queue: _Queue) -> None:
        while queue.flights or queue.waiting or queue.reservations:
            if queue.may_start() and (batch := queue.take_batch()):
                flight = _Flight(batch)
                spawn(self._answer(name, queue, flight, queue.flights[-1] if queue.flights else None))
                queue.flights.append(flight)
                await flight.head
            else:
                queue.changed.clear()
                await queue.changed.wait()
        del self._queues[name]

    async def _answer(self, name: str, queue: _Queue, flight: _Flight, ahead: _Flight | None) -> None:
        try:
            batch = await self._land_chained(name, queue, flight, ahead) if ahead else None
            if batch is None:
                batch = await self._land_alone(name, queue, flight)
        except Exception as error:
            for waiting in flight.batch:
                waiting.answer.set_exception(error)
        else:
            landed = batch.commits if batch else {}
            for waiting in flight.batch:
                waiting.answer.set_result(landed.get(id(waiting.proposal)))
            for proposal in batch.proposals if batch else ():  # It may have been stale on an earlier build.
                queue.reservations.release(proposal.op_id)
            _reserve_for_stale(queue, flight, landed)
        _settle(flight.head, None)
        _settle(flight.sent, False)
        if ahead:
            await ahead.ended  # So that the last flight is always the newest.
        flight.ended.set_result(None)
        queue.flights.remove(flight)
        queue.changed.set()

    async def _land_chained(self, name: str, queue: _Queue, flight: _Flight, ahead: _Flight) -> Batch | None:
        """Try once. If that lands nothing, wait for the batch ahead to end."""
        parent, batch = ahead.head.result(), None
        with suppress(Unavailable):  # The pack ahead may have left the cache before it was stored.
            batch = await build(self._commits, parent, 0, flight.proposals()) if parent else None
        if parent and batch:
            _announce(queue, flight, batch)
            guards, changes = await stage(self._commits, self._refs, batch)
            if await ahead.sent and await self._swap(name, flight, batch, encode(parent), guards, changes):
                return batch
        _miss(flight)
        await ahead.ended
        return None

    async def _land_alone(self, name: str, queue: _Queue, flight: _Flight) -> Batch | None:
        """Try until the batch lands, or none of it is right any more."""
        proposals = flight.proposals()
        known = [(proposal.ref, proposal.revision) for proposal in proposals]
        ref, revision = max([*known, self._heads.get(name) or known[0]], key=lambda head: head[1])
        while batch := await build(self._commits, ref, revision, proposals):
            _announce(queue, flight, batch)
            guards, changes = await stage(self._commits, self._refs, batch)
            if await self._swap(name, flight, batch, revision, guards, changes):
                return batch
            # Something that a guard names has changed. Only the proposals that it concerns leave the batch.
            _miss(flight)
            fence = min(proposal.fence for proposal in proposals)
            ops = [records.OP + proposal.op_id for proposal in proposals]
            current, is_open, *done = await self._refs.get(records.REF + name, *fence.guard(), *ops)
            if current is None or (found := ref_in(current)) is None:
                break  # It is deleted or parked. The planners find out which.
            ref, revision = found, current.revision
            proposals = [
                p
                for p, record in zip(proposals, done, strict=True)
                if not record and (is_open or p.fence != fence)
            ]
        return None

    async def _swap(
        self,
        name: str,
        flight: _Flight,
        batch: Batch,
        parent: Guard,
        guards: dict[str, int],
        changes: dict[str, bytes],
    ) -> bool:
        asyncio.get_running_loop().call_later(_STAGGER_SECONDS, _settle, flight.sent, True)
        revision = await self._refs.commit({records.REF + name: parent, **guards}, changes)
        _settle(flight.sent, revision is not None)
        newest = self._heads.get(name)
        if revision and not (newest and newest[1] > revision):
            self._heads.put(name, (batch.moved, revision), 1)
        return revision is not None


def _announce(queue: _Queue, flight: _Flight, batch: Batch) -> None:
    """Let the next batch be chained to this one, without whatever would keep its stale proposals stale."""
    _reserve_for_stale(queue, flight, batch.commits)
    _settle(flight.head, batch.moved)


def _reserve_for_stale(queue: _Queue, flight: _Flight, accepted: Container[int]) -> None:
    for proposal in flight.proposals():
        if id(proposal) not in accepted:
            queue.reservations.claim(proposal)


def _miss(flight: _Flight) -> None:
    flight.has_missed = True
    _settle(flight.head, None)
    _settle(flight.sent, False)


def _settle(future: asyncio.Future[T], result: T) -> None:
    if not future.done():
        future.set_result(result)
