"""Taking away first revisions without reading them, which is nearly all that undoing a whole key does.

A removal of a first revision stores only its address, and the addresses of a whole segment take a few bytes. So what is
stored here means just what `keys.join` would store, and nothing else needs a rule for it.

A segment that a version holds whole and uncontested has no rival there, so all of its values stand. Of any other, the
index tells which do.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.keys import Patch, store_patches, together
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, run_starts
from hedgerow.format.segment import LINK, MAX_ROWS, Segment
from hedgerow.format.states import LIVE, MASKED, SEEN, is_unrivalled
from hedgerow.util.tasks import map_limited, pace

_GROUPS_A_BATCH = 16
_BATCHES_AT_ONCE = 2
_MANY_CLAIMS = 2048
"""A segment with more is scattered, and is erased by itself. Its removal is then its twin in the index."""


class Values(NamedTuple):
    """Some of the positions of segments that have the same keys, in the order of their rows."""

    producer: str
    keys: list[str]
    are_removals: bool
    rows: I64
    stored: I64

    def take(self, which: I64 | Mask) -> "Values":
        return self._replace(rows=self.rows[which], stored=self.stored[which])


class _Group(NamedTuple):
    """Segments of one kind, of which one removal could take the place."""

    segments: dict[int, Segment]
    is_whole: bool

    @property
    def any(self) -> Segment:
        return next(iter(self.segments.values()))


class Eraser(NamedTuple):
    """It erases the first revisions that stand, with their rows, in each of some versions."""

    draft: Draft
    standing_in: Sequence[Version]
    otherwise: Callable[[Values], Awaitable[None]]
    """It is given all the others."""
    new_since: Version | None = None
    """If given, this earlier version must hold their rows, and have nothing for their cells."""
    keys: Collection[str] | None = None
    """Those to erase, if not all."""

    async def erase(self, segments: dict[int, Segment]) -> None:
        numbers = np.fromiter(segments, np.int64)
        is_whole = np.logical_and.reduce([is_unrivalled(await it.states(numbers)) for it in self.standing_in])
        if self.new_since:  # Whatever else it had for these cells would be a rival in a later version.
            is_whole &= await self.new_since.states(numbers) & (LIVE | SEEN) == 0
        by_producer: dict[str, list[_Group]] = {}
        for group in _groups(segments, {*numbers[is_whole].tolist()}):
            by_producer.setdefault(group.any.producer or "", []).append(group)
        batches = [
            (producer, groups[start : start + _GROUPS_A_BATCH])
            for producer, groups in by_producer.items()
            for start in range(0, len(groups), _GROUPS_A_BATCH)
        ]
        await map_limited(lambda each: self._erase_batch(*each), batches, _BATCHES_AT_ONCE)

    async def _erase_batch(self, producer: str, groups: list[_Group]) -> None:
        """The groups share their reads and look-ups, which would cost more than storing their removals does."""
        await pace.give_way()
        engine = self.draft.engine
        segments = {number: each for group in groups for number, each in group.segments.items()}
        claims = await engine.log.claims_of_values(list(segments.values()))
        every = RowSet.claimed(producer, Claims.of_all(claims))
        words, masks = every.words, every.masks
        bounds = pairwise([0, *accumulate(each.size for each in claims)])
        rows = {n: RowSet(words[a:b], masks[a:b]) for n, (a, b) in zip(segments, bounds, strict=True)}
        firsts = await value_revisions.firsts_among(engine.segments, segments)
        if self.draft.is_copied:  # A bare link could not say so.
            firsts.clear()
        doubted = await _without_whole({*self.standing_in, *filter(None, [self.new_since])}, words)
        await map_limited(
            lambda each: self._erase(producer, each, rows, firsts, doubted), groups, len(groups)
        )

    async def _erase(
        self,
        producer: str,
        chosen: _Group,
        all_rows: dict[int, RowSet],
        firsts: set[int],
        doubted: list[Version],
    ) -> None:
        """`firsts` are the segments of first revisions. Only the `doubted` versions may lack any of the rows."""
        await pace.give_way()
        group, one = chosen.segments, chosen.any
        keys = [key for key in one.keys if self.keys is None or key in self.keys]
        rows = {n: all_rows[n] for n in sorted(group, key=lambda n: all_rows[n].first)}
        firsts = firsts.intersection(group)
        if (
            chosen.is_whole
            and len(firsts) == len(group)
            and all(a.last < b.first for a, b in pairwise(rows.values()))
        ):
            united = RowSet.union(list(rows.values()))
            lacking = await _without_whole(doubted, united.words)
            if all([(await version.holds(united.addresses)).all() for version in lacking]):
                return await self._erase_whole(producer, keys, united, {n: group[n].size for n in rows})
        stored = [np.arange(group[number].size) + (number << POSITION_BITS) for number in rows]
        addresses = np.concatenate([each.addresses for each in rows.values()])
        found = Values(producer, keys, one.is_removal, addresses, np.concatenate(stored))
        found = found.take(np.argsort(addresses, kind="stable"))
        is_erased = np.isin(found.stored >> POSITION_BITS, list(firsts))
        if firsts and (is_erased := is_erased & await self._are_erasable(found)).any():
            await self._erase_some(found.take(is_erased))
        if not is_erased.all():
            await self.otherwise(found.take(~is_erased))

    async def _erase_whole(self, producer: str, keys: list[str], rows: RowSet, sizes: dict[int, int]) -> None:
        """`sizes` are those of segments that are in the order of their rows.

        The index need not be asked. Any other rival of the removal is a later one of these, and knows them. So it is
        contested wherever it is held, and raises their shadows if it lands first.
        """
        draft, numbers, count = self.draft, np.fromiter(sizes, np.int64), sum(sizes.values())
        draft.lose_whole(producer, keys, count)
        if not (draft.conflicts.total or draft.clashes):
            links = values.counting([(number << POSITION_BITS, size) for number, size in sizes.items()])
            columns = dict.fromkeys(keys, pa.nulls(count)) | {key + LINK: links for key in keys}
            await draft.keep(await draft.stage(producer, keys, columns, rows.claims(producer), True, numbers))
            await draft.watch(numbers)

    async def _are_erasable(self, found: Values) -> Mask:
        expected = [(version, found.stored) for version in dict.fromkeys(self.standing_in)]
        expected += [(self.new_since, np.zeros_like(found.stored))] if self.new_since else []
        are_erasable = np.ones(len(found.rows), bool)
        for version, stored in expected:
            are_erasable &= await version.holds(found.rows)
            args = self.draft.engine, version, found.producer, found.keys, found.rows
            for standing, _ in together(await lookup.find_values(*args, with_removals=True)):
                are_erasable &= standing == stored
        return are_erasable

    async def _erase_some(self, erased: Values) -> None:
        draft, (producer, keys, _, rows, stored) = self.draft, erased
        draft.lose_whole(producer, keys, len(rows))
        if not (draft.conflicts.total or draft.clashes):
            absent, links, overlaid = (
                pa.nulls(len(rows)),
                pa.array(stored),
                stored[run_starts(stored >> POSITION_BITS)],
            )
            made = [Patch(key, rows, {key: absent, key + LINK: links}, True, overlaid) for key in keys]
            await store_patches(draft, producer, made)


async def _without_whole(versions: Iterable[Version], words: I64) -> list[Version]:
    """The versions that do not hold whole every segment of rows in which one of these words lies."""
    if not (versions := list(versions)):
        return []
    holders = (holders := words >> POSITION_BITS - 6)[run_starts(holders)]
    return [each for each in versions if (await each.states(holders) & (LIVE | MASKED) != LIVE).any()]


def _groups(segments: dict[int, Segment], whole: set[int]) -> Iterator[_Group]:
    filling: dict[tuple[object, bool], tuple[dict[int, Segment], int]] = {}
    for number, segment in sorted(segments.items()):
        if segment.claim_count > _MANY_CLAIMS:
            yield _Group({number: segment}, number in whole)
            continue
        kind = (segment.producer, segment.keys, segment.is_removal), number in whole
        group, size = filling.get(kind, ({}, 0))
        if group and size + segment.size > MAX_ROWS:
            yield _Group(group, number in whole)
            group, size = {}, 0
        group[number], filling[kind] = segment, (group, size + segment.size)
    yield from (_Group(group, is_whole) for (_, is_whole), (group, _) in filling.items())
