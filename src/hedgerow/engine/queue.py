"""The queue of each branch: it checks proposals against the head, and lands a batch with one swap."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import msgspec

from hedgerow.engine.commits import Change, Commits, Version
from hedgerow.engine.log import Fence
from hedgerow.errors import Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Node, Pointer, StoredCommit
from hedgerow.format.records import OpRecord, Ref, decode, encode, ref_in
from hedgerow.outcomes import Commit
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Refs
from hedgerow.tasks import Cache, spawn

MAX_WAITING = 8192
BACKLOG = MAX_TRANSACTION_KEYS // 3
"""With this many waiting, the next batch is built and stored while the last one's swap is in flight."""
MAX_FORKS = 8
SHARED_TAIL = 32
PRIVATE_TAIL = 96
"""A longer tail goes into the tree. A private branch inherits a tail from its trunk, and seldom pays for it."""
_MAX_BATCH_TAIL = 256
_TICK = timedelta(microseconds=1)
"""A commit is later than its parents whatever the clocks say, so that time orders a log."""


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    """A planned commit. It is right on any head at which the segments of `expected` have those states."""

    name: str
    ref: Ref
    revision: int
    """The branch as the planner read it."""
    fence: Fence
    op_id: str
    request: bytes
    author: str
    message: str
    change: Change
    expected: dict[int, int]
    added: int
    unchanged: int
    segments: list[int]
    source: Pointer | None = None
    source_time: datetime | None = None
    merged: dict[str, int] = {}
    """The lines, and the depths in them, that this merge takes in."""
    reserve_seconds: float = 0
    """If it proves stale, how long to hold back proposals that would make it stale again."""


@dataclass
class _Waiting:
    proposal: Proposal
    answer: asyncio.Future[Commit | None]


class _Staged(NamedTuple):
    """A stored pack, and the transaction that moves the ref to it and records each op id."""

    parent: Ref
    moved: Ref
    landed: dict[int, Commit]
    guards: dict[str, int]
    """All but that of the ref."""
    changes: dict[str, bytes]


class _Flight(NamedTuple):
    """A batch that is being landed."""

    head: asyncio.Future[Ref | None]
    """Once its swap is sent, the ref that it would make. It is None if the batch ends without one."""
    task: asyncio.Task[None]


@dataclass
class _Queue:
    waiting: deque[_Waiting] = field(default_factory=deque)
    arrived: asyncio.Event = field(default_factory=asyncio.Event)
    reserved_for: Proposal | None = None
    reserved_until: float = 0

    def is_reserved(self) -> bool:
        return self.reserved_for is not None and time.monotonic() < self.reserved_until

    def reserve(self, stale: Proposal) -> None:
        """A far slower operation takes over, since quick ones could otherwise hold it in turn for ever."""
        held_seconds = self.reserved_for.reserve_seconds if self.reserved_for and self.is_reserved() else 0
        if stale.reserve_seconds > 2 * held_seconds:
            self.reserved_for, self.reserved_until = stale, time.monotonic() + stale.reserve_seconds

    def take_batch(self) -> list[_Waiting]:
        """The first proposals that fit one transaction, leaving those that a reservation holds back."""
        batch: list[_Waiting] = []
        held: list[_Waiting] = []
        keys, tail = 2, 0
        while self.waiting and tail < _MAX_BATCH_TAIL:
            proposal = self.waiting[0].proposal
            if self._holds_back(proposal):
                held.append(self.waiting.popleft())
                continue
            keys += 1 + len(proposal.merged)
            if keys > MAX_TRANSACTION_KEYS:
                break
            change = proposal.change
            tail += len(change.flags) + len(change.shadows) + len(change.types) + len(change.counts)
            batch.append(self.waiting.popleft())
        self.waiting.extendleft(reversed(held))
        return batch

    def _holds_back(self, proposal: Proposal) -> bool:
        if self.reserved_for is None or not self.is_reserved():
            return False
        if proposal.op_id == self.reserved_for.op_id:
            self.reserved_for = None
            return False
        watched = self.reserved_for.expected.keys()
        return not (watched.isdisjoint(proposal.change.flags) and watched.isdisjoint(proposal.change.shadows))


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
            queue = self._queues[proposal.name] = _Queue()
            spawn(self._run(proposal.name, queue))
        if len(queue.waiting) >= MAX_WAITING:
            raise Unavailable(f"the queue of {proposal.name!r} is full")
        waiting = _Waiting(proposal, asyncio.get_running_loop().create_future())
        queue.waiting.append(waiting)
        queue.arrived.set()
        return await asyncio.shield(waiting.answer)

    async def _run(self, name: str, queue: _Queue) -> None:
        flight: _Flight | None = None
        while flight or queue.waiting or queue.is_reserved():
            if flight and len(queue.waiting) < BACKLOG:
                await flight.task
                flight = None
            elif batch := queue.take_batch():
                head: asyncio.Future[Ref | None] = asyncio.get_running_loop().create_future()
                flight = _Flight(head, spawn(self._answer(name, queue, batch, head, flight)))
                await head
            else:
                queue.arrived.clear()
                timer = asyncio.get_running_loop().call_later(0.05, queue.arrived.set)
                await queue.arrived.wait()
                timer.cancel()
        del self._queues[name]

    async def _answer(
        self,
        name: str,
        queue: _Queue,
        batch: list[_Waiting],
        head: asyncio.Future[Ref | None],
        ahead: _Flight | None,
    ) -> None:
        def swapping(moved: Ref | None) -> None:
            if not head.done():
                head.set_result(moved)

        try:
            landed = await self._land_batch(name, [waiting.proposal for waiting in batch], ahead, swapping)
        except Exception as error:
            for waiting in batch:
                waiting.answer.set_exception(error)
        else:
            for waiting in batch:
                proposal = waiting.proposal
                waiting.answer.set_result(landed.get(id(proposal)))
                if id(proposal) not in landed:
                    queue.reserve(proposal)
        swapping(None)

    async def _land_batch(
        self, name: str, batch: list[Proposal], ahead: _Flight | None, swapping: Callable[[Ref], None]
    ) -> dict[int, Commit]:
        """The commits of the proposals that landed, by their `id`."""
        staged = None
        if ahead:
            expected = ahead.head.result()
            staged = expected and await self._stage(name, expected, 0, batch)
            await ahead.task
        known = [(proposal.ref, proposal.revision) for proposal in batch]
        ref, revision = max([*known, self._heads.get(name) or known[0]], key=lambda head: head[1])
        while True:
            if not (staged and staged.parent == ref) and not (
                staged := await self._stage(name, ref, revision, batch)
            ):
                return {}
            swapping(staged.moved)
            if swapped := await self._refs.commit(
                {records.REF + name: revision, **staged.guards}, staged.changes
            ):
                self._heads.put(name, (staged.moved, swapped), 1)
                return staged.landed
            # Something that a guard names has changed. Only the proposals that it concerns leave the batch.
            staged, fence = None, min(proposal.fence for proposal in batch)
            ops = [records.OP + proposal.op_id for proposal in batch]
            current, is_open, *done = await self._refs.get(records.REF + name, *fence.guard(), *ops)
            if current is None or (found := ref_in(current)) is None:
                return {}  # It is deleted or parked. The planners find out which.
            ref, revision = found, current.revision
            batch = [
                p
                for p, record in zip(batch, done, strict=True)
                if not record and (is_open or p.fence != fence)
            ]

    async def _build(
        self, ref: Ref, batch: list[Proposal]
    ) -> tuple[list[Proposal], list[StoredCommit], list[Node]]:
        """Chain a commit for each proposal that is right on top of those before it."""
        parent_id, parent = ref.head, await self._commits.get(ref.head)
        version = await self._commits.version(ref.head)
        forks = parent.forks
        if parent.line != ref.line:
            forks = dict([*forks.items(), (parent.line, parent.depth)][-MAX_FORKS:])
        now = max(
            datetime.now(UTC), parent.time + _TICK, *(p.source_time + _TICK for p in batch if p.source_time)
        )
        accepted: dict[str, Proposal] = {}
        commits: list[StoredCommit] = []
        for p in batch:
            if p.ref.line != ref.line or p.op_id in accepted or not await _holds(p, version):
                continue
            accepted[p.op_id] = p
            version = await version.apply(p.change)
            parents = (parent_id, p.source) if p.source else (parent_id,)
            parent = StoredCommit(
                parents, p.op_id, p.author, p.message, now + len(commits) * _TICK, p.added, p.unchanged,
                ref.line, parent.depth + 1, forks, p.segments, version.manifest,
            )  # fmt: skip
            parent_id = pack.pointer("", len(commits))
            commits.append(parent)
        nodes: list[Node] = []
        if commits and version.tail_size() > (SHARED_TAIL if ref.shared else PRIVATE_TAIL):
            commits[-1] = msgspec.structs.replace(parent, manifest=await version.flushed(nodes))
        return list(accepted.values()), commits, nodes

    async def _stage(self, name: str, ref: Ref, revision: int, proposals: list[Proposal]) -> _Staged | None:
        """Store the pack of those proposals that are right on this head, if any are."""
        batch, commits, nodes = await self._build(ref, proposals)
        if not batch:
            return None
        epoch = max(epoch_of(ref.head), *(proposal.fence.epoch for proposal in batch))
        ids, (guards, changes) = await asyncio.gather(
            self._commits.write(epoch, commits, nodes), self._marks(batch)
        )
        landed = [await self._commits.describe(commit_id) for commit_id in ids]
        for proposal, commit in zip(batch, landed, strict=True):
            guards[records.OP + proposal.op_id] = 0
            changes[records.OP + proposal.op_id] = encode(
                OpRecord(proposal.request, commit, proposal.segments)
            )
        shared = ref.shared or any(proposal.source or proposal.revision != revision for proposal in batch)
        moved = Ref(
            "branch", ids[-1], ref.line, landed[-1].time, shared, merged=ref.merged, tabled=ref.tabled
        )
        guards |= min(proposal.fence for proposal in batch).guard()
        changes[records.REF + name] = encode(moved)
        return _Staged(ref, moved, dict(zip(map(id, batch), landed, strict=True)), guards, changes)

    async def _marks(self, batch: list[Proposal]) -> tuple[dict[str, int], dict[str, bytes]]:
        """The guards and changes that record how far each source is merged."""
        depths = dict(
            sorted((records.MERGED + line, depth) for p in batch for line, depth in p.merged.items())
        )
        guards, changes = {}, {}
        for key, mark in zip(depths, await self._refs.get(*depths) if depths else [], strict=True):
            if mark is None or decode(mark.value, type=int) < depths[key]:
                guards[key], changes[key] = mark.revision if mark else 0, encode(depths[key])
        return guards, changes


async def _holds(proposal: Proposal, version: Version) -> bool:
    for number, state in proposal.expected.items():
        if await version.state(number) != state:
            return False
    return not version.widened(proposal.change.types)[1]
