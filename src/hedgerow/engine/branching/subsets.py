"""A subset: a commit that holds all of its parent but the samples that a filter rejects.

No filter rejects a removed sample, so it keeps each removal, with the hidden keys, and a merge of it brings them.
It has not seen what it leaves out, so a merge of it takes none of that away, and a merge into it brings the rest.
For few rows, the index says where their values lie, and no other segment is read. For many, all are gone through.
A cluster's fronts then divide them.
"""

from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from typing import NamedTuple, cast

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from hedgerow.api.limits import is_key_column, key_column
from hedgerow.api.release import RELEASE
from hedgerow.engine.branching import choosing
from hedgerow.engine.branching.choosing import Choice
from hedgerow.engine.cells import lookup, old, row_revisions
from hedgerow.engine.coordination import helpers, scheduling
from hedgerow.engine.coordination.answers import Part
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import AddressSet, RowSet
from hedgerow.engine.graph import fact_sets
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing.batch import CLOCKS_AGREE, TICK, clock_after, set_back_after
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.operations.preparing import PACK_BYTES, store_nodes
from hedgerow.errors import Unavailable
from hedgerow.format import facts, masks, tree
from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Mask, among, claimed_addresses, distinct, joined
from hedgerow.format.notes import MERGED
from hedgerow.format.pack import Manifest, Node, Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN, SHADOWS
from hedgerow.storage.objects import epoch_of
from hedgerow.util.tasks import map_eagerly, map_limited, pace

# ------------------------------------------------------------------------------------------------------------
# A subset's tree. It is stored as it grows, in packs that have no commit, so that it takes little memory.

_STATE_BYTES = 32


class GrowingTree:
    def __init__(self, attempt: Attempt, epoch: int, pack_bytes: int) -> None:
        self._attempt, self._epoch, self._pack_bytes = attempt, epoch, pack_bytes
        self._root: Pointer | None = None
        self._leaves: dict[int, tree.OpenLeaf] = {}
        self._states: dict[int, int] = {}
        self._masks: dict[int, bytes] = {}
        self._size_bytes = 0
        self.packs: list[str] = []

    async def begin_leaf(self, numbers: I64, states: I64) -> None:
        """Leave these out. A segment that was seen got no shadow from its rivals, so each counts as contested."""
        left_out = np.zeros_like(tree.EMPTY_LEAF.states)
        left_out[numbers & tree.LEAF_MASK] = states & SHADOWS | CONTESTED
        await self._make_room(len(left_out))
        self._leaves[int(numbers[0]) >> tree.LEAF_BITS] = tree.EMPTY_LEAF._replace(states=left_out)

    async def put(self, number: int, state: int, mask: bytes = b"") -> None:
        await self._make_room(_STATE_BYTES + len(mask))
        self._states[number] = state
        if mask:
            self._masks[number] = mask

    def version(self, source: Version, manifest: Manifest) -> Version:
        """The source with this tree and manifest. What is not stored yet is left for `flushed`."""
        manifest, base = (
            replace(manifest, states=self._states, masks=self._masks),
            replace(source.base, root=self._root),
        )
        return Version(source.nodes, manifest, base, source.shared, drafted=self._leaves)

    async def _make_room(self, size_bytes: int) -> None:
        if self._size_bytes >= self._pack_bytes:
            engine, nodes = self._attempt.engine, list[Node]()
            pending = self._states, self._masks, nodes, self._leaves
            root, _ = await tree.rewrite(engine.commits, self._root, *pending)
            self.packs.append(name := await store_nodes(engine, self._attempt.fence, self._epoch, nodes))
            self._root, self._leaves, self._states, self._masks, self._size_bytes = name + root, {}, {}, {}, 0
        self._size_bytes += size_bytes


# ------------------------------------------------------------------------------------------------------------
# A subset: a commit that holds all of its parent but the samples that a filter rejects.

_POSITIONS_A_PART = 1 << 22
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
    epoch, nodes = max(attempt.fence.epoch, epoch_of(parent_id)), list[Node]()
    grown = GrowingTree(attempt, epoch, PACK_BYTES)
    if isinstance(where, Claims):
        subset = await _Subset(engine, source, await choosing.all_but(engine, source, where)).prepared()
        version = await subset.build(grown)
    else:
        subset = await _of_filter(engine, parent_id, source, where)
        if subset.parts > 1 and helpers.available.get():
            engine.searches.put((_Subset, parent_id, where), subset, subset.size_bytes)
            with helpers.helping(helpers.Task("subset", parent_id, where), subset.parts):
                version = await subset.build(grown, is_shared=True)
        else:
            version = await subset.build(grown)
    notes = source.notes.without(MERGED)  # It lacks some of what its parent has merged.
    manifest = await version.flushed(parent.depth + 1, nodes, notes)
    lost = sum(source.count(name) - version.count(name) for name in source.types if is_key_column(name))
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
        packs=grown.packs,
        clock=clock_after(parent, own_time),
        own_time=own_time,
        set_back=set_back_after(parent, stamp, own_time),
        lineage=await fact_sets.of_child(engine.commits, parent, [fact], nodes),
    )
    return (await engine.commits.write(epoch, [commit], nodes))[0]


async def posed(engine: Engine, commit_id: Pointer, source: Version, where: bytes) -> "_Subset":
    """For a process that helps another to make it."""

    async def prepare() -> tuple[_Subset, int]:
        return (subset := await _of_filter(engine, commit_id, source, where)), subset.size_bytes

    return cast(_Subset, await engine.searches.load((_Subset, commit_id, where), prepare))


async def _of_filter(engine: Engine, commit_id: Pointer, source: Version, where: bytes) -> "_Subset":
    choice = await choosing.by_filter(engine, commit_id, source, where)
    about = f"subset {RELEASE} {commit_id} {len(choice.chosen)} ".encode() + where
    return await _Subset(engine, source, choice, blake3(about).hexdigest(20)).prepared()


class _Live(NamedTuple):
    number: int
    state: int
    segment: Segment


class _Few(NamedTuple):
    """What the index has found for few rows."""

    segments: I64
    """In order, all of which the subset may hold anything."""
    values: AddressSet
    counts: Counter[str]


class _Kept(msgspec.Struct, array_like=True):
    """What a subset holds of some segments."""

    segments: list[tuple[int, int, bytes]] = []
    """Their numbers, states and any masks."""
    counts: dict[str, int] = {}

    def count(self, column: str, more: int) -> None:
        self.counts[column] = self.counts.get(column, 0) + more


class _Subset:
    """What it holds of each segment. A part is a range of numbers within a leaf, and any process can work one out."""

    def __init__(self, engine: Engine, source: Version, choice: Choice, name: str = "") -> None:
        self._engine, self._source, (self._chosen, self._forgotten) = engine, source, choice
        self.name = name
        self._anchors = NO_SEGMENTS
        """In order, where the kept ids have their keys, if they have a revision."""
        self._few: _Few | None = None
        self._step = tree.LEAF_MASK + 1
        self.parts = 0
        """How many there are to share."""

    async def prepared(self) -> "_Subset":
        source, revising = self._source, await self._revising()
        self._anchors = joined(await map_limited(self._anchors_in, revising, 4))
        if _are_few(len(self._chosen) + len(self._anchors), source):
            values, counts = await self._find_values()
            revised = np.array([each.number for each in revising], np.int64)
            self._few = _Few(joined([self._chosen.segments, values.segments, revised]), values, counts)
            return self
        positions = source.manifest.rows * (1 + len(source.keys_by_producer()))
        step = max(source.manifest.last * _POSITIONS_A_PART // max(positions, 1), _SEGMENTS_AT_ONCE)
        self._step = min(1 << step.bit_length() - 1, self._step)
        self.parts = source.manifest.last // self._step + 1
        return self

    @property
    def size_bytes(self) -> int:
        return (
            self._chosen.size_bytes + self._anchors.nbytes + (self._few.values.size_bytes if self._few else 0)
        )

    async def build(self, grown: GrowingTree, is_shared: bool = False) -> Version:
        engine, source, counts = self._engine, self._source, Counter(self._few.counts if self._few else {})
        may_have_notes = await _may_have_old_notes(engine, source)
        async for numbers, states in source.live(LIVE | SEEN | CONTESTED):
            if len(numbers):
                await grown.begin_leaf(numbers, states)
            for number in await old.notes_among(engine, numbers, states) if may_have_notes else ():
                await grown.put(number, SEEN)
            for part in distinct(numbers[states & LIVE != 0] // self._step).tolist():
                kept = await (self._shared(part) if is_shared else self._kept(part, pace.give_way))
                counts.update(kept.counts)
                for each in kept.segments:
                    await grown.put(*each)
        manifest = replace(
            source.manifest,
            rows=len(self._chosen),
            counts=source.manifest.counts | {name: counts[name] for name in source.types if name != "id"},
            is_counted=True,
            attaches=source.manifest.attaches + 1,
            removals=source.manifest.removals + 1,
        )
        return grown.version(source, manifest)

    async def work(self, part: int) -> Part:
        return Part(0, msgspec.msgpack.encode(await self._kept(part, scheduling.step)))

    async def _shared(self, part: int) -> _Kept:
        return msgspec.msgpack.decode(
            (await self._engine.answers.part(self.name, part, self.work)).data, type=_Kept
        )

    async def _kept(self, part: int, pause: Callable[[], Awaitable[None]]) -> _Kept:
        first, kept = part * self._step, _Kept()
        states = (await self._source.leaf(first >> tree.LEAF_BITS))[first & tree.LEAF_MASK :][: self._step]
        at = np.flatnonzero(states & LIVE)
        at = at[among(first + at, self._few.segments)] if self._few else at
        live = await self._entries(first + at, states[at])
        for start in range(0, len(live), _SEGMENTS_AT_ONCE):
            await pause()
            some = live[start : start + _SEGMENTS_AT_ONCE]
            for each, held in zip(some, await self._held(some, kept), strict=True):
                if count := int(np.count_nonzero(held)):
                    state = each.state & ~ROWS | count * (each.segment.producer is None)
                    mask = masks.encode(masks.cuts_of(held)) if count < len(held) else b""
                    kept.segments.append(
                        (each.number, state & ~SEEN | MASKED | CONTESTED if mask else state, mask)
                    )
        return kept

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

    async def _find_values(self) -> tuple[AddressSet, Counter[str]]:
        """Ask the index for all the revisions of the chosen rows and of the anchors, and count those that show."""
        engine, source, found, counts = self._engine, self._source, AddressSet(), Counter[str]()
        addresses = joined([self._chosen.addresses(), self._anchors])

        async def find(producer: str, keys: list[str], part: I64) -> I64:
            rows, is_chosen = RowSet.of(part), self._chosen.has(part)
            matches = await lookup.probe_live(engine, rows.claims(producer), source)
            for group, runs in await lookup.find_runs(engine, source, producer, keys, rows, matches):
                count = int(np.count_nonzero(runs.expanded(len(part))[is_chosen]))
                counts.update({key_column(producer, key): count for key in group})
            return await lookup.find_all(engine, source, producer, rows, matches)

        async def find_producer(producer: str, keys: list[str]) -> None:
            parts = (addresses[start : start + MAX_ROWS] for start in range(0, len(addresses), MAX_ROWS))
            await found.add(joined([await find(producer, keys, part) for part in parts]))

        await map_limited(
            lambda it: find_producer(*it), source.keys_by_producer().items(), _PRODUCERS_AT_ONCE
        )
        return found, counts

    async def _entries(self, numbers: I64, states: I64) -> list[_Live]:
        entries = await self._engine.segments.entries(numbers.tolist())
        return [
            _Live(n, state, entries[n]) for n, state in zip(numbers.tolist(), states.tolist(), strict=True)
        ]

    async def _held(self, some: list[_Live], kept: _Kept) -> list[Mask]:
        """Which positions of each to hold. It counts what shows there."""
        unread = {each.number: each.segment for each in some if not (self._few or each.segment.claims_ids)}
        claims = dict(zip(unread, await self._engine.log.claims_of_values([*unread.values()]), strict=True))

        async def held(live: _Live) -> Mask:
            number, _, segment = live
            if segment.producer is None:
                rows = self._chosen.positions(number, segment.size)
                for column in await self._engine.segments.row_columns(segment):
                    kept.count(column, int(np.count_nonzero(rows)))
                return rows
            if segment.producer == ROW_PRODUCER:
                return await self._revisions(live)
            if self._few:
                return self._few.values.positions(number, segment.size)
            return await self._values(live, claims[number], kept)

        return await map_eagerly(held, some, _SEGMENTS_AT_ONCE)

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

    async def _values(self, live: _Live, claims: Claims, kept: _Kept) -> Mask:
        number, state, segment = live
        assert segment.producer
        rows = claimed_addresses(segment.producer, claims)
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
            for key, count in counts.items():
                kept.count(key_column(segment.producer, key), int(count))
        return shown | held & among(rows, self._anchors) if len(self._anchors) else shown


def _are_few(rows: int, source: Version) -> bool:
    """Whether it is quicker to ask the index for their values than to go through all segments, and fits in memory."""
    return rows <= min(max(MAX_ROWS, source.manifest.rows // _LEAST_TIMES_FEWER), _MOST_LOOKED_UP)


async def _may_have_old_notes(engine: Engine, source: Version) -> bool:
    with suppress(Unavailable):  # A subset needs no object that it does not read.
        return await old.goes_back_to(engine, source, old.LAST_UNMARKED_FORMAT)
    return True
