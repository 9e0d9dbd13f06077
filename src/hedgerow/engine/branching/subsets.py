"""A subset: a commit that holds all of its parent but the samples that a filter rejects.

No filter rejects a removed sample, so it keeps each removal, with the hidden keys, and a merge of it brings them.
It has not seen what it leaves out, so a merge of it takes none of that away, and a merge into it brings the rest.
For few rows, the index says where their values lie, and no other segment is read. For many, all are gone through.
Its tree is stored as it grows, in packs that have no commit.
"""

from collections import Counter
from contextlib import suppress
from datetime import datetime
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hedgerow.api.column_names import is_key_column, key_column
from hedgerow.engine.branching import choosing
from hedgerow.engine.branching.choosing import Choice
from hedgerow.engine.cells import lookup, row_revisions, withdrawals
from hedgerow.engine.core import Engine
from hedgerow.engine.data.address_set import AddressSet
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.drafting.preparing import PACK_BYTES, store_nodes
from hedgerow.engine.graph import fact_sets
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing.batch import CLOCKS_AGREE, TICK, clock_after, set_back_after
from hedgerow.engine.operations.operation import Attempt
from hedgerow.errors import Unavailable
from hedgerow.format import facts, masks, tree
from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Mask, among, claimed_addresses, distinct, joined
from hedgerow.format.notes import MERGED
from hedgerow.format.pack import Node, Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN, SHADOWS
from hedgerow.storage.objects import epoch_of
from hedgerow.util.pace import pace
from hedgerow.util.tasks import map_eagerly, map_limited

_STATE_BYTES = 32
_SEGMENTS_AT_ONCE = 16
_PRODUCERS_AT_ONCE = 4
_LEAST_TIMES_FEWER = 32
_MOST_LOOKED_UP = 1 << 22


async def make(
    attempt: Attempt, name: str, where: bytes | Claims, where_text: str, line: str, now: datetime
) -> Pointer:
    """In place of a filter, the claims of some ids leave those out, be they shown or removed."""
    engine, intent = attempt.engine, attempt.intent
    parent_id = await attempt.resolve(name)
    parent, source = await engine.commits.get(parent_id), await engine.commits.version(parent_id)
    if isinstance(where, Claims):
        choice = await choosing.all_but(engine, source, where)
    else:
        choice = await choosing.by_filter(engine, parent_id, source, where)
    epoch = max(attempt.fence.epoch, epoch_of(parent_id))
    subset, nodes = _Subset(attempt, epoch, source, choice), list[Node]()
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


class _Live(NamedTuple):
    number: int
    state: int
    segment: Segment


class _Subset:
    def __init__(self, attempt: Attempt, epoch: int, source: Version, choice: Choice) -> None:
        self._attempt, self._engine, self._epoch = attempt, attempt.engine, epoch
        self._source, (self._chosen, self._forgotten) = source, choice
        self._anchors = NO_SEGMENTS
        """In order, where the kept ids have their keys, if they have a revision."""
        self._found: AddressSet | None = None
        """The values to hold, if the index was asked for them."""
        self._root: Pointer | None = None
        self._leaves: dict[int, tree.OpenLeaf] = {}
        self._states: dict[int, int] = {}
        self._masks: dict[int, bytes] = {}
        self._size_bytes = self._rows = 0
        self.counts: Counter[str] = Counter()
        self.packs: list[str] = []

    async def build(self) -> Version:
        source, revising = self._source, await self._revising()
        self._anchors = joined(await map_limited(self._anchors_in, revising, 4))
        wanted = None
        if _are_few(len(self._chosen) + len(self._anchors), source):
            self._found = await self._find_values()
            revised = np.array([each.number for each in revising], np.int64)
            wanted = joined([self._chosen.segments, self._found.segments, revised])
        may_have_notes = await _may_have_old_notes(self._engine, source)
        async for numbers, states in source.live(LIVE | SEEN | CONTESTED):
            self._leave_out(numbers, states)
            if may_have_notes:
                self._states |= dict.fromkeys(
                    await withdrawals.old_notes(self._engine, numbers, states), SEEN
                )
            at = np.flatnonzero(states & LIVE)
            at = at if wanted is None else at[among(numbers[at], wanted)]
            live = await self._entries(numbers[at], states[at])
            for start in range(0, len(live) or 1, _SEGMENTS_AT_ONCE):
                if self._size_bytes >= PACK_BYTES:
                    await self._store()
                await map_eagerly(self._narrow, live[start : start + _SEGMENTS_AT_ONCE], _SEGMENTS_AT_ONCE)
                await pace.give_way()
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
        base = replace(source.base, root=self._root)
        return Version(source.nodes, manifest, base, source.shared, drafted=self._leaves)

    def _leave_out(self, numbers: I64, states: I64) -> None:
        """Begin a leaf. A segment that was seen got no shadow from its rivals, so any that is left out is contested."""
        if len(numbers):
            left_out = np.zeros_like(tree.EMPTY_LEAF.states)
            left_out[numbers & tree.LEAF_MASK] = states & SHADOWS | CONTESTED
            self._leaves[int(numbers[0]) >> tree.LEAF_BITS] = tree.EMPTY_LEAF._replace(states=left_out)
            self._size_bytes += len(left_out)

    async def _revising(self) -> list[_Live]:
        """The segments of revisions of rows. Each has a rival, so no uncontested one need be looked at."""
        segments, found = self._engine.segments, list[_Live]()
        async for numbers, states in self._source.live():
            at = np.flatnonzero(states & (ROWS | CONTESTED) == CONTESTED)
            kinds = await segments.kinds.get(numbers[at])
            of_rows = [n for n in distinct(kinds).tolist() if segments.kind(n).producer == ROW_PRODUCER]
            at = at[np.isin(kinds, of_rows)]
            found += await self._entries(numbers[at], states[at])
        return found

    async def _find_values(self) -> AddressSet:
        """Ask the index for all the revisions of the chosen rows and of the anchors, and count those that show."""
        engine, source, found = self._engine, self._source, AddressSet()
        addresses = joined([self._chosen.addresses(), self._anchors])

        async def find(producer: str, keys: list[str], part: I64) -> I64:
            rows, is_chosen = RowSet.of(part), self._chosen.has(part)
            matches = await lookup.probe_live(engine, rows.claims(producer), source)
            for group, runs in await lookup.find_runs(engine, source, producer, keys, rows, matches):
                count = int(np.count_nonzero(runs.expanded(len(part))[is_chosen]))
                self.counts.update({key_column(producer, key): count for key in group})
            return await lookup.find_all(engine, source, producer, rows, matches)

        async def find_producer(producer: str, keys: list[str]) -> None:
            parts = (addresses[start : start + MAX_ROWS] for start in range(0, len(addresses), MAX_ROWS))
            await found.add(joined([await find(producer, keys, part) for part in parts]))

        await map_limited(
            lambda it: find_producer(*it), source.keys_by_producer().items(), _PRODUCERS_AT_ONCE
        )
        return found

    async def _entries(self, numbers: I64, states: I64) -> list[_Live]:
        entries = await self._engine.segments.entries(numbers.tolist())
        return [
            _Live(n, state, entries[n]) for n, state in zip(numbers.tolist(), states.tolist(), strict=True)
        ]

    async def _narrow(self, live: _Live) -> None:
        number, state, segment = live
        if segment.producer is None:
            kept = self._chosen.positions(number, segment.size)
            rows = int(np.count_nonzero(kept))
            self._rows += rows
            self.counts.update(dict.fromkeys(await self._engine.segments.row_columns(segment), rows))
            state = state & ~ROWS | rows
        elif segment.producer == ROW_PRODUCER:
            kept = await self._revisions(live)
        elif self._found is None:
            kept = await self._values(live)
        else:
            kept = self._found.positions(number, segment.size)
        if kept.any():
            self._size_bytes += _STATE_BYTES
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
        kept: Mask = shown | held & among(rows, self._anchors) if len(self._anchors) else shown
        return kept

    async def _store(self) -> None:
        """Put what is pending into the tree."""
        engine, nodes = self._engine, list[Node]()
        root, _ = await tree.rewrite(
            engine.commits, self._root, self._states, self._masks, nodes, self._leaves
        )
        self.packs.append(name := await store_nodes(engine, self._attempt.fence, self._epoch, nodes))
        self._root, self._leaves, self._states, self._masks, self._size_bytes = name + root, {}, {}, {}, 0


def _are_few(rows: int, source: Version) -> bool:
    """Whether it is quicker to ask the index for their values than to go through all segments, and fits in memory."""
    return rows <= min(max(MAX_ROWS, source.manifest.rows // _LEAST_TIMES_FEWER), _MOST_LOOKED_UP)


async def _may_have_old_notes(engine: Engine, source: Version) -> bool:
    with suppress(Unavailable):  # A subset needs no object that it does not read.
        return await withdrawals.goes_back_to(engine, source, withdrawals.LAST_UNMARKED_FORMAT)
    return True
