"""Finding the computed values that are out of date when they arrive, because their rows were undone or replaced
after the worker had read them.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import is_key_column, key_column, keys_by_producer
from hedgerow.engine.cells import lookup, row_revisions, staleness, value_revisions
from hedgerow.engine.data import layouts
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.notes import merge_notes
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.engine.operations.intake import Intake
from hedgerow.format import restrictions
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct
from hedgerow.format.derivations import Derivation
from hedgerow.index.interface import patiently


@dataclass(frozen=True)
class Reading:
    """What the values of a draft were computed from."""

    draft: Draft
    version: Version
    inputs: Sequence[str]
    """Row columns and "producer/key"s."""
    has_same_rows: bool
    """Whether the branch is the one that was read, and has undone nothing since."""

    @classmethod
    async def of(cls, draft: Draft, read_at: str, inputs: Sequence[str]) -> "Reading":
        ref, _ = draft.attempt.branch(draft.branch)
        if read_at in ("", ref.head):
            return cls(draft, draft.target, inputs, True)
        commit_id = await resolve_commit(draft.engine, read_at)
        commit = await draft.engine.commits.get(commit_id)
        draft.attempt.intent.permit.require_within(restrictions.of_line(commit.line))
        is_same = commit.line == ref.line and commit.manifest.removals == draft.target.manifest.removals
        return cls(draft, await draft.engine.commits.version(commit_id), inputs, is_same)

    async def rows(self, intake: Intake, producer: str, keys: Sequence[str]) -> I64:
        """The anchors of the rows that were read, or 0 unless they may get these keys: they are still there with the
        same payload and inputs, and no detach has named them since.

        That they stay so until the draft lands is among its premises.
        """
        engine, target = self.draft.engine, self.draft.target
        version = target if self.has_same_rows else self.version
        with patiently():
            then = now = await lookup.require_rows(engine, version, intake.columns["id"], intake.claims)
        if self.has_same_rows and not self.inputs:
            return now
        remain = np.ones(len(then), bool)
        if not self.has_same_rows:
            now = await row_revisions.translate(engine, then, self.version, target)
            remain = await target.holds(now)
            if len(at := np.flatnonzero(remain & (then != now))):
                remain[at] = values.equal(await self._name_inputs(then[at]), await self._name_inputs(now[at]))
            remain &= ~await self._were_named(producer, keys, then)
        for other, read in keys_by_producer(sorted(set(filter(is_key_column, self.inputs)))).items():
            at = np.flatnonzero(remain)
            remain[at] = await self._have_same_keys(other, read, then[at], now[at])
        self.draft.rests_on_gaps -= {key_column(producer, key) for key in keys}  # It changes those cells.
        return np.where(remain, now, 0)

    async def derive(self, producer: str, keys: Sequence[str], tested: Sequence[str]) -> None:
        """Have the draft record the inputs that can change: those of `fn`, but not the columns that were `tested`.

        `rows` lets no value in unless they are the same at the draft's head, so that stands for the commit read.
        """
        draft, own = self.draft, {key_column(producer, key) for key in keys}
        if inputs := tuple(sorted(set(self.inputs) - {"id", "payload", *tested, *own})):
            place = await staleness.place_of(draft.engine, draft.attempt.branch(draft.branch)[0].head)
            draft.derivation = Derivation(place, inputs)
            await staleness.declare(draft.engine, producer, keys, draft.derivation)

    async def were_detached(self, stored: I64) -> Mask:
        """Which of these revisions are removals that came after the reading."""
        is_removal = (stored != 0) & ~await self.draft.engine.segments.have_values(stored)
        found: Mask = is_removal & ~await self.version.holds(stored)
        return found

    async def _were_named(self, producer: str, keys: Sequence[str], rows: I64) -> Mask:
        """Which of the rows that were read have had one of these keys detached since, even if they lacked it."""
        engine, named = self.draft.engine, np.zeros(len(rows), bool)
        async for commit_id, detached in merge_notes.since(self.draft, self.version):
            if detached.names_any(producer, keys):
                version = await engine.commits.version(commit_id)
                named |= detached.covers(await row_revisions.translate(engine, rows, self.version, version))
        return named

    async def _name_inputs(self, rows: I64) -> pa.Array:
        """A name for what each row has in the input columns. Rows with one anchor are known to have one payload."""
        names = sorted({"id", *(name for name in self.inputs if not is_key_column(name))} - {"payload"})
        read = layouts.read(self.draft.engine.segments, rows, names)
        return layouts.scattered(
            [(at, row_revisions.name_rows(found)[0]) async for at, found in read], len(rows)
        )

    async def _have_same_keys(self, producer: str, keys: Sequence[str], then: I64, now: I64) -> Mask:
        engine, target, same = self.draft.engine, self.draft.target, np.ones(len(now), bool)
        read = standing = await lookup.find_values(engine, target, producer, keys, now)
        if self.version is not target:
            read = await lookup.find_values(engine, self.version, producer, keys, then)
        for key, stored in standing.items():
            await self.draft.watch(distinct(stored[stored != 0] >> POSITION_BITS))
            if not stored.all():
                self.draft.rests_on_gaps.add(key_column(producer, key))
            if len(at := np.flatnonzero(read[key] != stored)):
                names = [
                    await value_revisions.names_at(engine.segments, key, s[at]) for s in (read[key], stored)
                ]
                same[at] &= values.equal(*names)
        return same
