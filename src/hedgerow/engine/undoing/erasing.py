"""Taking away first revisions without reading them, which is nearly all that undoing a whole key does.

A removal of a first revision stores only its address, and the addresses of a whole segment take a few bytes. So what is
stored here is just what `keys.join` would store, and nothing else needs a rule for it.

A segment that a version holds whole and uncontested has no rival there, so each of its values stands. Of any other
segment, the index tells which do.
"""

from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.drafting import patches
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.keys import together
from hedgerow.engine.drafting.patches import Patch
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claimed_addresses, run_starts
from hedgerow.format.segment import LINK, MAX_ROWS, Segment, addresses_of
from hedgerow.format.states import LIVE, MASKED, SEEN, is_unrivalled
from hedgerow.util.pace import pace
from hedgerow.util.tasks import map_limited

_GROUPS_AT_ONCE = 8
_MANY_CLAIMS = 2048
"""A segment with more is scattered, and is erased by itself. Its removal is then its twin in the index."""


class Values(NamedTuple):
    """Some of the positions of segments that have the same keys, in the order of their rows."""

    producer: str
    keys: list[str]
    are_removals: bool
    rows: I64
    stored: I64

    def take(self, which: Mask) -> "Values":
        return self._replace(rows=self.rows[which], stored=self.stored[which])


class Eraser(NamedTuple):
    """It erases the first revisions that stand, with their rows, in each of some versions."""

    draft: Draft
    standing_in: Sequence[Version]
    otherwise: Callable[[Values], Awaitable[None]]
    """It is given all the others."""
    new_since: Version | None = None
    """If given, this version must hold their rows, and have nothing for their cells."""
    keys: Collection[str] | None = None
    """Those to erase, if not all."""

    async def erase(self, segments: dict[int, Segment]) -> None:
        await map_limited(self._erase, _groups(segments), _GROUPS_AT_ONCE)

    async def _erase(self, group: dict[int, Segment]) -> None:
        await pace.give_way()
        segments, found = self.draft.engine.segments, await self._values(group)
        await segments.headers(group.values())
        others = [n for n, each in group.items() if not await value_revisions.are_all_first(segments, each)]
        if (
            len(others) == len(group) or self.draft.is_copied
        ):  # A bare link could not say that it is a copy's.
            return await self.otherwise(found)
        is_erased = await self._are_erasable(found, np.fromiter(group, np.int64))
        if others:
            is_erased &= ~np.isin(found.stored >> POSITION_BITS, others)
        if is_erased.all():
            return await self._store(found, np.fromiter(group, np.int64) << POSITION_BITS)
        if is_erased.any():
            await self._store(erased := found.take(is_erased), erased.stored)
        await self.otherwise(found.take(~is_erased))

    async def _values(self, group: dict[int, Segment]) -> Values:
        first = next(iter(group.values()))
        producer = first.producer
        assert producer
        claims = await self.draft.engine.log.claims_of_values(list(group.values()))
        parts = [
            (claimed_addresses(producer, own), addresses_of(*entry))
            for own, entry in zip(claims, group.items(), strict=True)
        ]
        rows, stored = map(np.concatenate, zip(*sorted(parts, key=lambda part: part[0][0]), strict=True))
        if (rows[1:] < rows[:-1]).any():
            order = np.argsort(rows, kind="stable")
            rows, stored = rows[order], stored[order]
        keys = [key for key in first.keys if self.keys is None or key in self.keys]
        return Values(producer, keys, first.is_removal, rows, stored)

    async def _are_erasable(self, found: Values, numbers: I64) -> Mask:
        expected = [(version, found.stored) for version in dict.fromkeys(self.standing_in)]
        is_known = all([is_unrivalled(await version.states(numbers)).all() for version, _ in expected])
        if (
            earlier := self.new_since
        ):  # Whatever else it had for these cells would be a rival in a later version.
            is_known &= not (await earlier.states(numbers) & (LIVE | SEEN)).any()
            expected.append((earlier, np.zeros_like(found.stored)))
        are_erasable, holders = np.ones(len(found.rows), bool), found.rows >> POSITION_BITS
        holders = holders[run_starts(holders)]
        for version, stored in expected:
            if (await version.states(holders) & (LIVE | MASKED) != LIVE).any():
                are_erasable &= await version.holds(found.rows)
            if not is_known:
                args = self.draft.engine, version, found.producer, found.keys, found.rows
                for standing, _ in together(await lookup.find_values(*args, with_removals=True)):
                    are_erasable &= standing == stored
        return are_erasable

    async def _store(self, erased: Values, overlaid: I64) -> None:
        """`overlaid` has an address in each of their segments."""
        draft, (producer, keys, _, rows, stored) = self.draft, erased
        draft.lose_whole(producer, keys, len(rows))
        if not (draft.conflicts.total or draft.clashes):
            absent, links = pa.nulls(len(rows)), pa.array(stored)
            made = [Patch(key, rows, {key: absent, key + LINK: links}, True, overlaid) for key in keys]
            await patches.store(draft, producer, made)


def _groups(segments: dict[int, Segment]) -> Iterator[dict[int, Segment]]:
    """Those with the same keys, as many at a time as one segment could take the place of."""
    filling: dict[object, tuple[dict[int, Segment], int]] = {}
    for number, segment in sorted(segments.items()):
        if segment.claim_count > _MANY_CLAIMS:
            yield {number: segment}
            continue
        group, size = filling.get(kind := (segment.producer, segment.keys, segment.is_removal), ({}, 0))
        if group and size + segment.size > MAX_ROWS:
            yield group
            group, size = {}, 0
        group[number], filling[kind] = segment, (group, size + segment.size)
    yield from (group for group, _ in filling.values())
