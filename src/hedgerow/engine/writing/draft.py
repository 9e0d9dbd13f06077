"""A commit in the making: it adopts whole segments where it can, and compares values where it must.

A draft is planned against one head and may land on a later one. It *watches* every segment that claims an id
or value that it concerns. A write that lands meanwhile and touches one of those is either watched itself, or
later in the log, and then it raises the shadow of a watched segment. Either way the queue sees the change.
"""

from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import revisions, values
from hedgerow.engine import lookup, narrowing
from hedgerow.engine.batch import Proposal
from hedgerow.engine.commits import Change, Version
from hedgerow.engine.operation import Attempt, Stale
from hedgerow.engine.segments import Types
from hedgerow.engine.writing.conflicts import Clash, Conflicts
from hedgerow.format import segment as segments
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Matches, claim_addresses, distinct
from hedgerow.format.pack import Pointer
from hedgerow.format.segment import Segment
from hedgerow.outcomes import Commit
from hedgerow.revisions import Policy, Revisions
from hedgerow.tasks import offload

_COMPARE_BYTES = 2 * segments.TARGET_BYTES
"""How much of what the branch holds is read at once. However small a write, what it meets may be huge."""


class Candidate(NamedTuple):
    """A segment that is in the log, with all its rivals that are earlier there."""

    number: int
    segment: Segment
    rivals: list[int]


class Draft:
    def __init__(self, attempt: Attempt, branch: str, target: Version) -> None:
        self.attempt = attempt
        self.engine = attempt.engine
        self.branch = branch
        self.target = target
        self.change = Change()
        self.conflicts = Conflicts()
        self.added = 0
        self.unchanged = 0
        self._watched: set[int] = set()
        self._written: list[int] = []

    @classmethod
    async def begin(cls, attempt: Attempt, branch: str) -> "Draft":
        ref, _ = attempt.branch(branch)
        return cls(attempt, branch, await attempt.engine.commits.version(ref.head))

    def take_types(self, types: dict[str, bytes]) -> dict[str, tuple[pa.DataType, pa.DataType]]:
        """Widen the schema. Returns the columns that clash, with the branch's type and the other."""
        self.change.types, clashes = self.target.widened(types)
        return {name: (self.target.type(name), segments.decode_type(types[name])) for name in clashes}

    def type(self, column: str) -> pa.DataType:
        widened = self.change.types.get(column)
        return segments.decode_type(widened) if widened else self.target.type(column)

    def row_types(self) -> dict[str, pa.DataType]:
        return {name: self.type(name) for name in self.target.types | self.change.types if "/" not in name}

    async def stage(
        self, producer: str | None, keys: tuple[str, ...], columns: Mapping[str, pa.Array], claims: Claims
    ) -> Candidate:
        """Store a segment and give it its place in the log. It is garbage unless it is adopted."""
        fence = self.attempt.fence
        size_bytes = sum(column.nbytes for column in columns.values())
        args = fence.epoch, self.attempt.intent.op_id, producer, keys, columns, claims
        segment, data = await offload(size_bytes, segments.encode, *args)
        self.engine.index.announce(segment, data)
        await self.engine.objects.put(segment.object, data)
        if (number := await self.engine.homes.append(segment, fence)) is None:
            raise Stale
        self.engine.log.remember(number, segment)
        upto = max(number - 1, self.target.manifest.last)
        return await self.examine(number, segment, await self.engine.index.overlapping(segment, claims, upto))

    async def examine(self, number: int, segment: Segment, met: Iterable[int]) -> Candidate:
        """Find a segment's rivals among those that a probe for its claims met, which reached the branch's last."""
        others = await self.engine.log.get(other for other in met if other != number)
        rivals = [
            other
            for other, entry in others.items()
            if entry.producer == segment.producer
            and (segment.producer is None or not set(entry.keys).isdisjoint(segment.keys))
        ]
        self._watched.update(rivals)
        return Candidate(number, segment, rivals)

    async def is_opposed(self, candidate: Candidate) -> bool:
        """Whether the branch already has some of what the candidate holds."""
        return bool(candidate.rivals) and bool((await self.target.are_live(candidate.rivals)).any())

    def adopt(self, candidate: Candidate, *, written: bool) -> None:
        """Take in a segment of which the branch has nothing."""
        segment = candidate.segment
        self._make_live(candidate, written)
        self.added += segment.size * (len(segment.keys) or 1)
        for key in segment.keys:
            self._count(f"{segment.producer}/{key}", segment.size)

    def absorb(self, number: int) -> None:
        """Note that a segment's content is joined in, so that later merges can skip it."""
        self.change.flags[number] = tree.SEEN
        self._watched.add(number)

    async def join_rows(
        self, table: pa.Table, claims: Claims, stored: I64, matches: Matches | None = None
    ) -> None:
        """Add the rows whose ids are new, and compare the others. `stored` is where each lies already, or 0."""
        addresses = await lookup.find_rows(self.target, await self._probe(claims, matches), table.num_rows)
        if len(known := np.flatnonzero(addresses)):
            schema, offered = self.row_types(), {field.name: field.type for field in table.schema}
            for part, types in await self._parts(dict.fromkeys(schema, addresses[known]), schema, offered):
                at = known[part]
                await self._compare_rows(table.take(at), addresses[at], stored[at], types)
        new = np.flatnonzero(addresses == 0)
        if len(new) and not self.conflicts.total:
            table = table.take(new) if len(known) else table
            columns = {name: values.canonical(table[name]) for name in table.column_names}
            self.adopt(await self.stage(None, (), columns, claims.take(new)), written=True)

    async def join_values(
        self,
        producer: str,
        addresses: I64,
        source: Mapping[str, Revisions],
        stored: I64,
        policy: Policy,
        matches: Matches | None = None,
    ) -> None:
        """Join revisions at ascending row addresses. `stored` is where each lies already, or 0."""
        matches = await self._probe(claim_addresses(producer, addresses), matches)
        found = await lookup.find_values(self.engine, self.target, producer, list(source), addresses, matches)
        schema = {key: self.type(f"{producer}/{key}") for key in source}
        offered = {key: given.values.type for key, given in source.items()}
        for part, types in await self._parts(found, schema, offered):
            ours = {key: where[part] for key, where in found.items()}
            theirs = {key: given.take(part) for key, given in source.items()}
            theirs = {
                key: r._replace(values=values.canonical(r.values, types[key])) for key, r in theirs.items()
            }
            await self._join_part(producer, addresses[part], ours, theirs, stored[part], policy)

    async def _join_part(
        self,
        producer: str,
        addresses: I64,
        found: Mapping[str, I64],
        source: Mapping[str, Revisions],
        stored: I64,
        policy: Policy,
    ) -> None:
        groups: dict[bytes, dict[str, Revisions]] = {}
        for key, theirs in source.items():
            column, present = f"{producer}/{key}", found[key] != 0
            ours = await lookup.read_revisions(self.engine, key, theirs.values.type, found[key])
            joined = await offload(len(addresses) << 9, revisions.join, ours, present, theirs, policy)
            self.added += joined.added
            self.unchanged += len(addresses) - joined.added
            self._count(column, len(addresses) - int(np.count_nonzero(present)))
            at = joined.conflicts[: self.conflicts.room]
            sides = ours.values.take(at), theirs.values.take(at), found[key][at], stored[at]
            self.conflicts.add(len(joined.conflicts), Clash(producer, key, addresses[at], *sides))
            if len(joined.positions):
                groups.setdefault(addresses[joined.positions].tobytes(), {})[key] = joined.revisions
        for where, group in () if self.conflicts.total else groups.items():
            columns = {
                name: values.canonical(c) for key, r in group.items() for name, c in r.columns(key).items()
            }
            claims = claim_addresses(producer, np.frombuffer(where, np.int64))
            self._make_live(await self.stage(producer, tuple(group), columns, claims), written=True)

    async def check(self, action: str) -> None:
        if self.conflicts.total:
            raise await self.conflicts.refusal(self.engine, action)

    async def land(self, source: Pointer | None = None, merged: Iterable[tuple[str, int]] = ()) -> Commit:
        """Commit a draft that has passed `check`."""
        assert not self.conflicts.total
        attempt, intent = self.attempt, self.attempt.intent
        expected = dict(zip(self._watched, (await self.target.states(self._watched)).tolist(), strict=True))
        source_time = (await self.engine.commits.get(source)).time if source else None
        proposal = Proposal(
            self.branch, *attempt.branch(self.branch), attempt.fence,
            intent.op_id, intent.request, intent.author, intent.message,
            self.change, expected, self.added, self.unchanged, self._written,
            source, source_time, dict(merged), attempt.reserve_seconds, attempt.lease,
        )  # fmt: skip
        if (commit := await self.engine.homes.land(proposal)) is None:
            raise Stale
        return commit

    async def _probe(self, claims: Claims, matches: Matches | None) -> Matches:
        """Watch what these claims meet. The caller may have probed for them already."""
        if matches is None:
            matches = await lookup.probe(self.engine, self.target, claims)
        self._watched.update(distinct(matches.numbers()).tolist())
        return matches

    async def _parts(
        self, columns: Mapping[str, I64], schema: Types, offered: Types
    ) -> list[tuple[I64, Types]]:
        """Divide positions into parts to compare at once, with their types. `columns` is as in `narrowing`."""
        sizes = np.zeros(len(next(iter(columns.values()))), np.int64)
        # Keys that are stored together share one array, and their segments' widths cover them all.
        for stored in {id(stored): stored for stored in columns.values()}.values():
            present = np.flatnonzero(stored)
            sizes[present] += await self.engine.segments.widths.get(stored[present] >> POSITION_BITS)
        return [
            (group[start:stop], types)
            for group, types in await narrowing.groups(self.engine.segments, columns, schema, offered)
            for start, stop in pairwise(segments.part_bounds(sizes[group], _COMPARE_BYTES))
        ]

    async def _compare_rows(self, theirs: pa.Table, addresses: I64, stored: I64, types: Types) -> None:
        ours = await self.engine.segments.take(addresses, types)
        absent = pa.nulls(len(addresses))
        given = {
            n: values.canonical(theirs[n] if n in theirs.column_names else absent, t)
            for n, t in types.items()
        }
        unequal = {name: mask for name in types if (mask := ~values.equal(ours[name], given[name])).any()}
        differing = np.flatnonzero(np.logical_or.reduce(list(unequal.values()))) if unequal else addresses[:0]
        self.unchanged += len(addresses) - len(differing)
        if unequal:
            at = differing[: self.conflicts.room]
            here, there = [
                pa.StructArray.from_arrays([s[n].take(at) for n in unequal], list(unequal))
                for s in (ours, given)
            ]
            self.conflicts.add(
                len(differing), Clash(None, None, addresses[at], here, there, addresses[at], stored[at])
            )

    def _make_live(self, candidate: Candidate, written: bool) -> None:
        number, segment, rivals = candidate
        rows = 0 if segment.producer else segment.size
        self.change.flags[number] = rows | tree.LIVE | tree.SEEN | (tree.CONTESTED if rivals else 0)
        self.change.shadows += rivals
        self._watched.add(number)
        if written:
            self._written.append(number)

    def _count(self, column: str, more: int) -> None:
        if more:
            self.change.counts[column] = self.change.counts.get(column, 0) + more
