"""A subset: a commit that holds all of its parent but the samples that a filter rejects.

No filter rejects a removed sample, so it keeps each removal, with the hidden keys, and a merge of it brings them.
It has not seen what it leaves out, so a merge of it takes none of that away, and a merge into it brings the rest.
Making one takes a bit of memory for each row. Its tree is stored as it grows, in packs that have no commit.
"""

import asyncio
from collections import Counter
from datetime import datetime
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hedgerow.api.column_names import is_key_column, key_column
from hedgerow.engine.cells import lookup, row_revisions, withdrawals
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.preparing import PACK_BYTES, store_nodes
from hedgerow.engine.graph import fact_sets
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing.batch import CLOCKS_AGREE, TICK, clock_after, set_back_after
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.reading.passing import Passing
from hedgerow.engine.reading.scan_order import held_positions
from hedgerow.format import facts, masks, tree
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Claims, Mask, claimed_addresses, grouped
from hedgerow.format.notes import MERGED
from hedgerow.format.pack import Node, Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN, SHADOWS
from hedgerow.storage.objects import epoch_of
from hedgerow.util.tasks import map_eagerly, map_limited

_STATE_BYTES = 32
_SEGMENTS_AT_ONCE = 16
_SPANS_AT_ONCE = 8


async def make(
    attempt: Attempt, name: str, where: bytes | Claims, where_text: str, line: str, now: datetime
) -> Pointer:
    """In place of a filter, the claims of some ids leave those out, be they shown or removed."""
    engine, intent = attempt.engine, attempt.intent
    parent_id = await attempt.resolve(name)
    parent, source = await engine.commits.get(parent_id), await engine.commits.version(parent_id)
    forgotten = _Rows(source.manifest.last)
    if isinstance(where, Claims):
        chosen = await _all_but(engine, source, where, forgotten)
    else:
        passing = await Passing.of(engine, parent_id, source, where)
        await passing.check()
        chosen = await _choose(source, passing)
    epoch = max(attempt.fence.epoch, epoch_of(parent_id))
    subset, nodes = _Subset(attempt, epoch, source, chosen, forgotten), list[Node]()
    notes = source.notes.without(MERGED)  # It lacks some of what its parent has merged.
    manifest = await (await subset.build()).flushed(parent.depth + 1, nodes, notes)
    lost = sum(
        source.count(column) - subset.counts[column] for column in source.types if is_key_column(column)
    )
    stamp = max(now, parent.time + TICK)
    own_time = now if parent.time - now > CLOCKS_AGREE else None
    fact = facts.encode(facts.Filter(parent.depth + 1, where_text)) if where_text else facts.GAP
    commit = StoredCommit(
        parents=(parent_id,),
        op_id=intent.op_id,
        author=intent.author,
        message=intent.message,
        time=stamp,
        added=0,
        unchanged=0,
        line=line,
        depth=parent.depth + 1,
        forks={},  # So merging it records no branch as merged.
        segments=[],
        manifest=manifest,
        removed=source.manifest.rows - manifest.rows + lost,
        source=name,
        token=intent.permit.token,
        packs=subset.packs,
        clock=clock_after(parent, own_time),
        own_time=own_time,
        set_back=set_back_after(parent, stamp, own_time),
        lineage=await fact_sets.of_child(engine.commits, parent, [fact], nodes),
    )
    return (await engine.commits.write(epoch, [commit], nodes))[0]


class _Rows:
    """A set of addresses, at a bit each. Segments are added in order."""

    def __init__(self, last: int) -> None:
        self._starts, self._sizes = np.zeros((2, last + 1), np.int64)
        self._bits = bytearray(1)

    def add(self, number: int, positions: I64) -> None:
        if len(positions):
            held = np.zeros(positions[-1] + 1, bool)
            held[positions] = True
            self._starts[number], self._sizes[number] = 8 * len(self._bits), len(held)
            self._bits += np.packbits(held, bitorder="little").tobytes()

    def has(self, addresses: I64) -> Mask:
        numbers, positions = addresses >> POSITION_BITS, addresses & POSITION_MASK
        at = (self._starts[numbers] + positions) * (positions < self._sizes[numbers])
        found: Mask = np.frombuffer(self._bits, np.uint8)[at >> 3] >> (at & 7).astype(np.uint8) & 1 != 0
        return found


async def _choose(source: Version, passing: Passing) -> _Rows:
    chosen, ahead, spans = _Rows(source.manifest.last), np.zeros(0, bool), range(passing.parts)
    async for numbers, states in source.live():
        for number in numbers[states & ROWS != 0].tolist():
            positions = await held_positions(source, number)
            while len(ahead) < len(positions):
                ahead = np.concatenate([ahead, *await map_limited(passing.mask, spans[:_SPANS_AT_ONCE])])
                spans = spans[_SPANS_AT_ONCE:]
            chosen.add(number, positions[ahead[: len(positions)]])
            ahead = ahead[len(positions) :]
        await asyncio.sleep(0)
    return chosen


async def _all_but(engine: Engine, source: Version, claims: Claims, forgotten: _Rows) -> _Rows:
    """The rows of all other ids. It adds the rows and revisions of these to `forgotten`."""
    found, chosen = [np.zeros(0, np.int64)], _Rows(source.manifest.last)
    for start in range(0, len(claims.keys), MAX_ROWS):
        part = claims.take(slice(start, start + MAX_ROWS))
        found += await lookup.find(source, await lookup.probe(engine, source, part), len(part.keys))
    addresses = np.setdiff1d(np.concatenate(found), 0)
    for number, at in grouped(addresses >> POSITION_BITS):
        forgotten.add(number, addresses[at] & POSITION_MASK)
    async for numbers, states in source.live():
        for number in numbers[states & ROWS != 0].tolist():
            positions = await held_positions(source, number)
            chosen.add(number, positions[~forgotten.has(number << POSITION_BITS | positions)])
        await asyncio.sleep(0)
    return chosen


class _Live(NamedTuple):
    number: int
    state: int
    segment: Segment


class _Subset:
    def __init__(
        self, attempt: Attempt, epoch: int, source: Version, chosen: _Rows, forgotten: _Rows
    ) -> None:
        self._attempt, self._engine, self._epoch = attempt, attempt.engine, epoch
        self._source, self._chosen, self._forgotten = source, chosen, forgotten
        self._anchors = np.zeros(0, np.int64)
        """Ascending, and ending in one that no row has: where the kept ids have their hidden keys."""
        self._root: Pointer | None = None
        self._states: dict[int, int] = {}
        self._masks: dict[int, bytes] = {}
        self._size_bytes = self._rows = 0
        self.counts: Counter[str] = Counter()
        self.packs: list[str] = []

    async def build(self) -> Version:
        source, anchors = self._source, [np.array([np.iinfo(np.int64).max])]
        async for numbers, states in source.live():
            revising = [
                each for each in await self._entries(numbers, states) if each.segment.producer == ROW_PRODUCER
            ]
            anchors += await map_limited(self._anchors_in, revising, 4)
        self._anchors = np.unique(np.concatenate(anchors))
        async for numbers, states in source.live(LIVE | SEEN | CONTESTED):
            # A segment that was seen got no shadow from its rivals, so any that is left out counts as contested.
            self._states |= dict(zip(numbers.tolist(), (states & SHADOWS | CONTESTED).tolist(), strict=True))
            self._states |= dict.fromkeys(await withdrawals.old_notes(self._engine, numbers, states), SEEN)
            self._size_bytes += _STATE_BYTES * len(numbers)
            live = await self._entries(numbers[states & LIVE != 0], states[states & LIVE != 0])
            for start in range(0, len(live), _SEGMENTS_AT_ONCE):
                if self._size_bytes >= PACK_BYTES:
                    await self._store()
                await map_eagerly(self._narrow, live[start : start + _SEGMENTS_AT_ONCE], _SEGMENTS_AT_ONCE)
                await asyncio.sleep(
                    0
                )  # Other requests get their turn, even if all that this reads is at hand.
        manifest = replace(
            source.manifest,
            rows=self._rows,
            states=self._states,
            masks=self._masks,
            counts=source.manifest.counts
            | {name: self.counts[name] for name in source.types if name != "id"},
            is_counted=True,
            attaches=source.manifest.attaches + 1,
            removals=source.manifest.removals + 1,
        )
        return Version(source.nodes, manifest, replace(source.base, root=self._root), source.shared)

    async def _entries(self, numbers: I64, states: I64) -> list[_Live]:
        entries = await self._engine.segments.entries(numbers.tolist())
        return [
            _Live(n, state, entries[n]) for n, state in zip(numbers.tolist(), states.tolist(), strict=True)
        ]

    async def _narrow(self, live: _Live) -> None:
        number, state, segment = live
        if segment.producer is None:
            kept = self._chosen.has(addresses_of(number, segment))
            rows = int(np.count_nonzero(kept))
            self._rows += rows
            self.counts.update(dict.fromkeys(await self._engine.segments.row_columns(segment), rows))
            state = state & ~ROWS | rows
        else:
            kept = await (self._revisions if segment.producer == ROW_PRODUCER else self._values)(live)
        if kept.any():
            self._states[number] = state if kept.all() else state & ~SEEN | MASKED | CONTESTED
            if not kept.all():
                self._masks[number] = masks.encode(masks.cuts_of(kept))
                self._size_bytes += len(self._masks[number])

    async def _revisions(self, live: _Live) -> Mask:
        number, _, segment = live
        matches = await lookup.probe(self._engine, self._source, await self._engine.segments.claims(segment))
        rows, revisions = await lookup.find(self._source, matches, segment.size)
        is_kept: Mask = self._chosen.has(rows) | (rows == 0) & ~self._forgotten.has(revisions)
        return is_kept & await self._source.held(number, segment.size)

    async def _anchors_in(self, live: _Live) -> I64:
        stored = addresses_of(live.number, live.segment)[await self._revisions(live)]
        found = await row_revisions.anchors_of(
            self._engine.segments, lookup.Found(np.zeros_like(stored), stored)
        )
        return np.array([row for anchors in found for row in anchors.values()], np.int64)

    async def _values(self, live: _Live) -> Mask:
        """Which positions to hold. It counts the values that stand there."""
        number, state, segment = live
        assert segment.producer
        rows = claimed_addresses(segment.producer, await self._engine.segments.claims(segment))
        held = await self._source.held(number, segment.size)
        shown = held & self._chosen.has(rows)
        if shown.any() and not segment.is_removal:
            counts = dict.fromkeys(segment.keys, np.count_nonzero(shown))
            if state & CONTESTED:
                stored = addresses_of(number, segment)[shown]
                found = await lookup.find_values(
                    self._engine, self._source, segment.producer, segment.keys, rows[shown]
                )
                counts = {key: np.count_nonzero(standing == stored) for key, standing in found.items()}
            self.counts.update(
                {key_column(segment.producer, key): int(count) for key, count in counts.items()}
            )
        if len(self._anchors) == 1:
            return shown
        kept: Mask = shown | held & (self._anchors[self._anchors.searchsorted(rows)] == rows)
        return kept

    async def _store(self) -> None:
        """Put what is pending into the tree."""
        engine, nodes = self._engine, list[Node]()
        root, _ = await tree.rewrite(engine.commits, self._root, self._states, self._masks, nodes)
        self.packs.append(name := await store_nodes(engine, self._attempt.fence, self._epoch, nodes))
        self._root, self._states, self._masks, self._size_bytes = name + root, {}, {}, 0
