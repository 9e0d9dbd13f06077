"""Swapping a branch's head for a batch's, until that succeeds or none of the batch is right any more.

A batch may be built on one that is still in flight. Its swap is then guarded by the value that the one ahead gives the
ref, since the revision is not known yet. That value names the pack of the one ahead, so it shows that that one landed.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from hedgerow.engine.data.recall import Recall
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.landing.batch import Batch, Proposal, build, stage
from hedgerow.format import records
from hedgerow.format.records import Ref, encode, ref_in
from hedgerow.storage.refs import REIGN, Guard, Refs, satisfies
from hedgerow.util.tasks import Cache

_NO_REVISION = -1


@dataclass(eq=False)
class Flight:
    """A batch on its way, as the next one sees it."""

    on_built: Callable[[], None]
    moved: Ref | None = None
    """The branch after it, from when it is built and unless its first swap fails."""
    sent: asyncio.Event = field(default_factory=asyncio.Event)
    ended: asyncio.Event = field(default_factory=asyncio.Event)


class Swaps:
    def __init__(self, refs: Refs, commits: Commits, recall: Recall) -> None:
        self._refs = refs
        self._commits = commits
        self._recall = recall
        self._heads: Cache[tuple[Ref, int]] = Cache(4096)

    async def land(self, proposals: list[Proposal], flight: Flight, ahead: Flight | None) -> Batch | None:
        """The batch of those that landed."""
        try:
            if ahead:
                if batch := await self._land_behind(proposals, flight, ahead):
                    return batch
            else:
                ref, revision = self._newest_head(proposals)
                batch = await build(self._commits, ref, revision, proposals)
                if batch is None or await self._swap(batch, revision, flight):
                    return batch
            return await self._land_again(proposals)
        finally:
            flight.sent.set()
            flight.ended.set()

    def _newest_head(self, proposals: list[Proposal]) -> tuple[Ref, int]:
        known = [(proposal.ref, proposal.revision) for proposal in proposals]
        return max([*known, self._heads.get(proposals[0].name) or known[0]], key=lambda head: head[1])

    async def _land_behind(self, proposals: list[Proposal], flight: Flight, ahead: Flight) -> Batch | None:
        """If it fails, it returns once the one ahead has ended. What is stale on that one's head may not be."""
        if ref := ahead.moved:
            batch = await build(self._commits, ref, _NO_REVISION, proposals)
            if batch and await self._swap(batch, encode(ref), flight, ahead):
                return batch
        await ahead.ended.wait()
        return None

    async def _land_again(self, proposals: list[Proposal]) -> Batch | None:
        """Something that a guard names has changed. Only the proposals that it concerns leave the batch."""
        while proposals:
            fence = min(proposal.fence for proposal in proposals)
            ops = [records.OP + proposal.op_id for proposal in proposals]
            guessed = [key for proposal in proposals for key in proposal.guesses]
            current, is_open, reign, *rest = await self._refs.get(
                records.REF + proposals[0].name, *fence.guard(), REIGN, *ops, *guessed
            )
            done, entries = rest[: len(ops)], dict(zip(guessed, rest[len(ops) :], strict=True))
            if current is None or (ref := ref_in(current)) is None:
                break  # It is deleted or parked. The planners find out which.
            proposals = [
                p
                for p, record in zip(proposals, done, strict=True)
                if not record
                and (is_open or p.fence != fence)
                and (not p.reign or (reign and p.reign == reign.revision))
                and all(satisfies(entries[key], at) for key, at in p.guesses.items())
            ]
            batch = await build(self._commits, ref, current.revision, proposals) if proposals else None
            if batch is None or await self._swap(batch, current.revision):
                return batch
        return None

    async def _swap(
        self, batch: Batch, guard: Guard, first: Flight | None = None, ahead: Flight | None = None
    ) -> bool:
        """`first` is given with a batch's first try."""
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
            landed = await self._refs.commit({**guards, records.REF + name: guard}, changes)
        finally:
            if first and not landed:
                first.moved = None
        if landed:
            self._heads.put(name, (batch.moved, landed), 1)
            self._recall.wrote(name, changes[records.REF + name], landed, batch.moved.shared)
            self._commits.packs.landed(batch.pack.name, batch.pack.data)
        return bool(landed)
