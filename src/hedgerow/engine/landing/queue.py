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
from hedgerow.engine.landing import reservation
from hedgerow.engine.landing.batch import MOST_LATE_SECONDS, Batch, Proposal, build, stage
from hedgerow.engine.landing.reservation import (
    LONGEST_SECONDS,
    RESERVED,
    WATCH_SECONDS,
    Errands,
    Notice,
    Reservations,
    post_notice,
)
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import Ref, decode, encode, ref_in
from hedgerow.storage.refs import LEADER_TERM, Entry, Guard, Refs, satisfies
from hedgerow.util.tasks import Cache, spawn

# ------------------------------------------------------------------------------------------------------------
# Swapping a branch's head for a batch's, until that succeeds or none of the batch is right any more.
#
# A batch may be built on one that is still in flight. Its swap is then guarded by the value that the one ahead gives
# the ref, since the revision is not known yet. That value names the pack of the one ahead, so it shows that that one
# landed.

_NO_REVISION = -1
_PATIENCE_SECONDS = 2.0
_MOST_MARGIN = 16


@dataclass(eq=False)
class Flight:
    """A batch on its way, as the next one sees it."""

    on_built: Callable[[], None]
    is_served: Callable[[str], bool]
    """Whether an op id has a reservation or a proposal in the same queue."""
    came: dict[int, float]
    """When each proposal came to the queue, by its `id`."""
    met_rival: bool = False
    """Whether it found a head that this process did not land."""
    moved: Ref | None = None
    """The branch after it, from when it is built and unless its first swap fails."""
    sent: asyncio.Event = field(default_factory=asyncio.Event)
    ended: asyncio.Event = field(default_factory=asyncio.Event)


class _Losses:
    """The swaps that a batch has lost in a row, since other processes moved the branch while it was built."""

    def __init__(self, patience_seconds: float) -> None:
        self._patience_seconds = patience_seconds
        self._count, self._seconds, self._last_seconds, self._margin = 0, 0.0, 0.0, 1
        self._revision: int | None = None

    def tried(self, revision: int, seconds: float) -> None:
        self._revision, self._last_seconds = revision, seconds

    def turn_needed(self, revision: int) -> float:
        """Given the branch's revision now: for how long the others must wait, once racing has proved of no use."""
        if self._revision in (None, revision):
            return 0
        self._count, self._seconds, self._revision = self._count + 1, self._seconds + self._last_seconds, None
        if self._count < 2 or self._seconds < self._patience_seconds:
            return 0
        self._margin = min(2 * self._margin, _MOST_MARGIN)
        return WATCH_SECONDS + self._margin * self._last_seconds


class Swaps:
    def __init__(self, refs: Refs, commits: Commits, recall: Recall, errands: Errands) -> None:
        self.patience_seconds = _PATIENCE_SECONDS
        """How long a batch races other processes for the branch, before it asks them to wait."""
        self._refs = refs
        self._commits = commits
        self._recall = recall
        self._errands = errands
        self._heads: Cache[tuple[Ref, int]] = Cache(4096)
        self._took: Cache[float] = Cache(4096)
        """For each branch, the seconds from the stamping of its last batch until that was ready to swap."""

    async def land(self, proposals: list[Proposal], flight: Flight, ahead: Flight | None) -> Batch | None:
        """Land these proposals, and return the batch of those that did."""
        try:
            if ahead:
                if batch := await self._land_behind(proposals, flight, ahead):
                    return batch
            else:
                ref, revision = self._newest_head(proposals)
                flight.met_rival = self._is_a_rivals(proposals[0].name, revision) and bool(
                    self._heads.get(proposals[0].name)
                )
                batch = await build(self._commits, ref, revision, proposals, flight.came)
                if batch is None or await self._swap(batch, revision, flight):
                    return batch
            return await self._land_again(proposals, flight)
        finally:
            flight.sent.set()
            flight.ended.set()

    def _newest_head(self, proposals: list[Proposal]) -> tuple[Ref, int]:
        known = [(proposal.ref, proposal.revision) for proposal in proposals]
        return max([*known, self._heads.get(proposals[0].name) or known[0]], key=lambda head: head[1])

    def _is_a_rivals(self, name: str, revision: int) -> bool:
        return not (own := self._heads.get(name)) or own[1] < revision

    async def _land_behind(self, proposals: list[Proposal], flight: Flight, ahead: Flight) -> Batch | None:
        """Land on the head that the batch ahead will make. If that fails, this returns only once that batch has ended,
        since a proposal that is stale on its head may be right without it."""
        if ref := ahead.moved:
            batch = await build(self._commits, ref, _NO_REVISION, proposals, flight.came)
            if batch and await self._swap(batch, encode(ref), flight, ahead):
                return batch
        await ahead.ended.wait()
        return None

    async def _land_again(self, proposals: list[Proposal], flight: Flight) -> Batch | None:
        """Read the refs and try again, after a guard has failed. Only the proposals that the change concerns leave the
        batch."""
        name, outlasted, sealed, losses = proposals[0].name, None, None, _Losses(self.patience_seconds)
        while proposals:
            began = time.monotonic()
            fence = min(proposal.fence for proposal in proposals)
            ops = [records.OP + proposal.op_id for proposal in proposals]
            guessed = [key for p in proposals for key in p.guesses]
            current, posted, is_open, leader_term, *rest = await self._refs.get(
                records.REF + name, RESERVED + name, *fence.guard(), LEADER_TERM, *ops, *guessed
            )
            done, entries = rest[: len(ops)], dict(zip(guessed, rest[len(ops) :], strict=True))
            self._recall.saw_landings(entries)
            if current is None or (ref := ref_in(current)) is None:
                break  # It is deleted or parked. The planners find out which.
            flight.met_rival |= self._is_a_rivals(name, current.revision)
            if posted and posted != outlasted and await self._wait_for(posted, proposals, flight):
                outlasted = posted
                continue
            proposals = [
                p
                for p, record in zip(proposals, done, strict=True)
                if not record
                and (is_open or p.fence != fence)
                and (not p.leader_term or (leader_term and p.leader_term == leader_term.revision))
                and all(satisfies(entries[key], at) for key, at in p.guesses.items())
            ]
            if not proposals:
                break
            if seconds := losses.turn_needed(current.revision):
                first = proposals[0]
                if seconds > LONGEST_SECONDS and first.op_id not in self._errands:
                    break  # Its planner may have a deputy.
                await self._errands.post(self._refs, name, Notice(first.op_id, first.lease, seconds))
                continue
            if sealed and [ref.sealed] != sealed and not posted:
                await post_notice(self._refs, name, self._notice_to_readers(proposals[0]))
                sealed = None
                continue
            sealed = [ref.sealed]
            batch = await build(self._commits, ref, current.revision, proposals, flight.came)
            if batch is None or await self._swap(
                batch, current.revision, posted=posted, is_over=posted == outlasted
            ):
                return batch
            losses.tried(current.revision, time.monotonic() - began)
        return None

    def _notice_to_readers(self, proposal: Proposal) -> Notice:
        """A notice that makes readers wait for the next swap, after their seals have failed two."""
        return Notice(
            proposal.op_id, proposal.lease, 2 * max(MOST_LATE_SECONDS, self._took.get(proposal.name) or 0)
        )

    async def _wait_for(self, posted: Entry, proposals: list[Proposal], flight: Flight) -> bool:
        """Wait out another queue's notice. False if its operation is here, where its reservation does as well."""
        notice = decode(posted.value, type=Notice)

        def is_foreign() -> bool:
            return not flight.is_served(notice.op_id) and all(p.op_id != notice.op_id for p in proposals)

        if not is_foreign():
            return False
        await self._errands.outlast(self._refs, proposals[0].name, posted, is_foreign)
        return True

    def _was_held_up(self, name: str, batch: Batch) -> bool:
        """Whether a batch took so long that it must be stamped anew. Each further try may take twice as long, so a slow
        store still gets on."""
        usual, took = self._took.get(name) or 0, time.monotonic() - batch.stamped_at
        self._took.put(name, took, 1)
        return took > max(MOST_LATE_SECONDS, 2 * usual)

    async def _swap(
        self,
        batch: Batch,
        guard: Guard,
        first: Flight | None = None,
        ahead: Flight | None = None,
        *,
        posted: Entry | None = None,
        is_over: bool = False,
    ) -> bool:
        """Publish a batch if the branch still meets `guard`.

        `first` is given with a batch's first try. A notice that is `posted` is deleted if its operation is in the
        batch, or if it `is_over`.
        """
        name, landed = batch.proposals[0].name, None
        try:
            if first:
                first.moved = batch.moved
                first.on_built()
            guards, changes = await stage(self._commits, self._refs, batch, first is not None)
            if ahead:
                await ahead.sent.wait()
            if first:
                first.sent.set()
            if self._was_held_up(name, batch):
                return False
            ended: dict[str, None] = {}
            if posted and (is_over or records.OP + decode(posted.value, type=Notice).op_id in changes):
                ended = {RESERVED + name: None}
            standing = posted.revision if posted else 0
            if guards.setdefault(RESERVED + name, standing) != standing:
                return False  # It is an errand, which needs its own notice.
            landed = await self._refs.commit({**guards, records.REF + name: guard}, {**changes, **ended})
        finally:
            if first and not landed:
                first.moved = None
        if landed:
            self._heads.put(name, (batch.moved, landed), 1)
            self._recall.wrote(name, changes[records.REF + name], landed, batch.moved.shared)
            self._commits.packs.landed(batch.pack.name, batch.pack.data)
        return bool(landed)


# ------------------------------------------------------------------------------------------------------------
# The queue of each branch: it lands all the proposals that are waiting with one pack and one swap.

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
        self, refs: Refs, errands: Errands, stale: _Waiting, notice: reservation.Notice | None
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
