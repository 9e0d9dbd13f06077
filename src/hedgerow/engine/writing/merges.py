"""Merging: the target takes in each segment that is live in the source and that it has not seen."""

import asyncio

import numpy as np
import pyarrow as pa

from hedgerow.engine import lookup
from hedgerow.engine.commits import Version
from hedgerow.engine.operation import Attempt
from hedgerow.engine.writing.conflicts import type_conflict
from hedgerow.engine.writing.draft import Candidate, Draft
from hedgerow.engine.writing.merged import lines_taken
from hedgerow.format import tree
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    Claims,
    Mask,
    Matches,
    claim_ids,
    claimed_addresses,
    distinct,
)
from hedgerow.format.pack import Base, Manifest, Pointer
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.outcomes import Commit
from hedgerow.revisions import Policy
from hedgerow.tasks import map_limited

_SEGMENTS_AT_ONCE = 4


async def merge(attempt: Attempt, source: str, into: str, policy: Policy) -> Commit:
    if not attempt.is_retry and (commit := await _merge_one_write(attempt, source, into)):
        return commit
    draft, source_id = await plan(attempt, source, into, policy)
    ref, _ = attempt.branch(into)
    commits = attempt.engine.commits
    merged = lines_taken(await commits.get(source_id), await commits.get(ref.head), ref.line)
    return await draft.land(source_id, merged)


async def plan(attempt: Attempt, source: str, into: str, policy: Policy) -> tuple[Draft, Pointer]:
    """A draft of the merge that has no conflicts, and the source's commit."""
    action = f"the merge of {source!r} into {into!r}"
    ref, _ = attempt.branch(into)
    source_id = await attempt.resolve(source)
    draft, version = await asyncio.gather(
        Draft.begin(attempt, into), attempt.engine.commits.version(source_id)
    )
    if clashes := draft.take_types(version.types):
        raise type_conflict(action, clashes, ref.head, source_id)
    await _Merge(draft, version, policy).plan()
    await draft.check(action)
    return draft, source_id


async def _merge_one_write(attempt: Attempt, source: str, into: str) -> Commit | None:
    """Land the usual merge, of a branch of the target with one write that had no rivals, without reading the target.

    It is planned against an empty version, so the queue refuses it if the target knows of its segments at all.
    """
    ref, _ = attempt.branch(into)
    commits = attempt.engine.commits
    source_id = await attempt.resolve(source)
    write = await commits.get(source_id)
    states = [write.manifest.states.get(number, 0) & ~tree.ROWS for number in write.segments]
    forked_here = len(write.parents) == 1 and write.forks.get(ref.line) == write.depth - 1
    if not forked_here or set(states) != {tree.LIVE | tree.SEEN}:
        return None
    draft = Draft(attempt, into, Version(commits, Manifest(), Base()))
    draft.take_types(write.manifest.types)
    for number, segment in (await attempt.engine.segments.entries(write.segments)).items():
        draft.adopt(Candidate(number, segment, []), written=False)
    commit = await draft.land(source_id, [(write.line, write.depth)])
    attempt.engine.merged.put((write.line, source_id), attempt.fence, 1)
    return commit


class _Merge:
    def __init__(self, draft: Draft, source: Version, policy: Policy) -> None:
        self._draft = draft
        self._engine = draft.engine
        self._source = source
        self._policy = policy
        self._unseen: dict[int, bool] = {}
        """Each segment to take in, and whether either side knows of a rival to it."""
        self._displaced: list[int] = []
        """The source's row segments whose rows have other addresses in the target."""

    async def plan(self) -> None:
        for number, ours, theirs in await self._source.live_beyond(self._draft.target):
            if not theirs & tree.SEEN:
                self._unseen[number] = bool(ours & tree.CONTESTED) or max(ours, theirs) >= tree.SHADOW
            elif ours & tree.ROWS:
                self._displaced.append(number)
        segments = sorted((await self._engine.segments.entries(list(self._unseen))).items())
        for number, segment in segments:
            if segment.producer is None:
                await self._take_rows(number, segment)
        with_rows = (
            await self._draft.target.apply(self._draft.change) if self._displaced else self._draft.target
        )
        await map_limited(
            lambda item: self._take_values(*item, with_rows),
            [item for item in segments if item[1].producer],
            _SEGMENTS_AT_ONCE,
        )

    async def _take_rows(self, number: int, segment: Segment) -> None:
        if not self._unseen[number]:
            return self._draft.adopt(Candidate(number, segment, []), written=False)
        claims, matches = await self._look_up(segment)
        if await self._adopt(number, segment, matches):
            return
        table = pa.table(
            await self._engine.segments.read(segment, await self._engine.segments.types(segment))
        )
        await self._draft.join_rows(table, claims, addresses_of(number, segment), matches)
        self._draft.absorb(number)
        self._displaced.append(number)

    async def _take_values(self, number: int, segment: Segment, with_rows: Version) -> None:
        """Adopt the segment, or join those of its revisions that no later segment of the source overlays."""
        assert segment.producer
        claims = await self._engine.segments.claims(segment) if self._displaced else None
        moved = claims and self._is_displaced(claimed_addresses(segment.producer, claims)).any()
        if not (moved or self._unseen[number]):
            return self._draft.adopt(Candidate(number, segment, []), written=False)
        claims, matches = await self._look_up(segment, claims)
        if not moved and await self._adopt(number, segment, matches):
            return
        addresses = claimed_addresses(segment.producer, claims)
        found = await lookup.find_values(
            self._engine, self._source, segment.producer, segment.keys, addresses, matches
        )
        translated = await self._translate(addresses, with_rows)
        groups: dict[bytes, list[str]] = {}
        for key in segment.keys:
            stands = found[key] >> POSITION_BITS == number
            # A row has no address in the target only if the merge has a conflict, and so wrote no rows.
            groups.setdefault(np.flatnonzero(stands & (translated != 0)).tobytes(), []).append(key)
        groups.pop(b"", None)
        for which, keys in groups.items():
            positions = np.frombuffer(which, np.int64)
            positions = positions[np.argsort(translated[positions])]
            stored = addresses_of(number, segment)[positions]
            types = await self._engine.segments.types(segment)
            theirs = {key: await lookup.read_revisions(self._engine, key, types[key], stored) for key in keys}
            probed = matches if not moved and len(positions) == len(addresses) else None
            await self._draft.join_values(
                segment.producer, translated[positions], theirs, stored, self._policy, probed
            )
        self._draft.absorb(number)

    async def _look_up(self, segment: Segment, claims: Claims | None = None) -> tuple[Claims, Matches]:
        """A segment's claims, and all that they meet on either side."""

        async def probe() -> tuple[Claims, Matches]:
            known = claims or await self._engine.segments.claims(segment)
            upto = max(self._source.manifest.last, self._draft.target.manifest.last)
            return known, await self._engine.index.probe(known, upto)

        # If it does overlap, its header is the next thing needed.
        return (await asyncio.gather(probe(), self._engine.segments.header(segment)))[0]

    async def _adopt(self, number: int, segment: Segment, matches: Matches) -> bool:
        """Adopt a segment whole, unless it overlaps the target or another segment of this merge."""
        candidate = await self._draft.examine(number, segment, distinct(matches.numbers()).tolist())
        if not self._unseen.keys().isdisjoint(candidate.rivals) or await self._draft.is_opposed(candidate):
            return False
        self._draft.adopt(candidate, written=False)
        return True

    async def _translate(self, addresses: I64, with_rows: Version) -> I64:
        """The target's addresses for the source's rows, found through their ids where they differ."""
        translated = addresses.copy()
        if len(moved := np.flatnonzero(self._is_displaced(addresses))):
            ids = (await self._engine.segments.take(addresses[moved], {"id": pa.string()}))["id"]
            matches = await lookup.probe(self._engine, with_rows, claim_ids(self._engine.store.secret, ids))
            translated[moved] = await lookup.find_rows(with_rows, matches, len(moved))
        return translated

    def _is_displaced(self, addresses: I64) -> Mask:
        return np.isin(addresses >> POSITION_BITS, self._displaced)
