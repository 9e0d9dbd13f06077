"""The queue of each branch: it lands all the proposals that are waiting with one pack and one swap."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from hedgerow.api.outcomes import Commit
from hedgerow.engine.data.recall import Recall
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.landing.batch import Batch, Proposal, build, stage
from hedgerow.engine.landing.reservation import Reservations
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import Ref, ref_in
from hedgerow.storage.refs import REIGN, Refs, satisfies
from hedgerow.util.tasks import Cache, spawn

MAX_WAITING = 8192
MAX_BATCH = 256
"""The commits in one pack."""
_MAX_BATCH_TAIL = 256


@dataclass
class _Waiting:
    proposal: Proposal
    answer: asyncio.Future[Commit | None]
    grants: int
    """How many reservations had been granted when it came."""


@dataclass
class _Queue:
    reservations: Reservations
    changed: asyncio.Event
    waiting: deque[_Waiting] = field(default_factory=deque)

    def take_batch(self) -> list[_Waiting]:
        """The first proposals that fit one pack, leaving those that a reservation holds back."""
        batch: list[_Waiting] = []
        held: list[_Waiting] = []
        tail = 0
        while self.waiting and len(batch) < MAX_BATCH and tail < _MAX_BATCH_TAIL:
            proposal = self.waiting[0].proposal
            if self.reservations.holds_back(proposal, self.waiting[0].grants):
                held.append(self.waiting.popleft())
                continue
            tail += _MAX_BATCH_TAIL if proposal.plan.change.prepared else proposal.plan.change.tail_size()
            batch.append(self.waiting.popleft())
        self.waiting.extendleft(reversed(held))
        return batch


class Queues:
    def __init__(self, refs: Refs, commits: Commits, recall: Recall) -> None:
        self._refs = refs
        self._commits = commits
        self._recall = recall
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
        waiting = _Waiting(proposal, asyncio.get_running_loop().create_future(), queue.reservations.grants)
        queue.waiting.append(waiting)
        queue.changed.set()
        if (commit := await asyncio.shield(waiting.answer)) is None:
            await queue.reservations.turn(proposal)
        return commit

    async def _run(self, name: str, queue: _Queue) -> None:
        while queue.waiting or queue.reservations:
            if batch := queue.take_batch():
                await self._answer(name, queue, batch)
            else:
                queue.changed.clear()
                await queue.changed.wait()
        del self._queues[name]

    async def _answer(self, name: str, queue: _Queue, taken: list[_Waiting]) -> None:
        try:
            batch = await self._land_all(name, [waiting.proposal for waiting in taken])
        except Exception as error:
            for waiting in taken:
                waiting.answer.set_exception(error)
            return
        for proposal in batch.proposals if batch else ():
            queue.reservations.release(proposal.op_id)
        for waiting in taken:
            waiting.answer.set_result(commit := batch.commits.get(id(waiting.proposal)) if batch else None)
            if commit is None:
                queue.reservations.request(waiting.proposal)

    async def _land_all(self, name: str, proposals: list[Proposal]) -> Batch | None:
        """Try until the batch lands, or none of it is right any more."""
        known = [(proposal.ref, proposal.revision) for proposal in proposals]
        ref, revision = max([*known, self._heads.get(name) or known[0]], key=lambda head: head[1])
        is_first_try = True
        while proposals and (batch := await build(self._commits, ref, revision, proposals)):
            guards, changes = await stage(self._commits, self._refs, batch, is_first_try)
            is_first_try = False
            if landed := await self._refs.commit({records.REF + name: revision, **guards}, changes):
                self._heads.put(name, (batch.moved, landed), 1)
                self._recall.wrote(name, changes[records.REF + name], landed, batch.moved.shared)
                self._commits.packs.landed(batch.pack.name, batch.pack.data)
                return batch
            # Something that a guard names has changed. Only the proposals that it concerns leave the batch.
            fence = min(proposal.fence for proposal in proposals)
            ops = [records.OP + proposal.op_id for proposal in proposals]
            guessed = [key for proposal in proposals for key in proposal.guesses]
            current, is_open, reign, *rest = await self._refs.get(
                records.REF + name, *fence.guard(), REIGN, *ops, *guessed
            )
            done, entries = rest[: len(ops)], dict(zip(guessed, rest[len(ops) :], strict=True))
            if current is None or (found := ref_in(current)) is None:
                break  # It is deleted or parked. The planners find out which.
            ref, revision = found, current.revision
            proposals = [
                p
                for p, record in zip(proposals, done, strict=True)
                if not record
                and (is_open or p.fence != fence)
                and (not p.reign or (reign and p.reign == reign.revision))
                and all(satisfies(entries[key], at) for key, at in p.guesses.items())
            ]
        return None
