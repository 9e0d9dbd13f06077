"""`Version`: the content of one commit. It says which positions of which segments are held, and the schema."""

from collections.abc import AsyncGenerator, AsyncIterator, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from itertools import repeat
from operator import add
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.limits import is_key_column, keys_by_producer
from hedgerow.format import _scattered, masks, pack, tree
from hedgerow.format.change import MASK_BYTES_AN_ENTRY, Change, Plan, Premises
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Mask, distinct, grouped
from hedgerow.format.notes import KINDS, Kind, Notes, from_text
from hedgerow.format.pack import Base, Manifest, Node, Subtree
from hedgerow.format.segment import decode_type, encode_type
from hedgerow.format.states import CONTESTED, HELD, LIVE, MASKED, ROWS, SEEN, SHADOWS, shadowed
from hedgerow.format.tree import Nodes, NoteTree, Test
from hedgerow.util.tasks import map_eagerly

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# `Notebook`: all the notes of one version. Trees that it shares with others are overridden by a short tail.


@dataclass(frozen=True)
class Notebook:
    nodes: Nodes
    roots: Mapping[str, Subtree]
    tail: Notes

    async def get(self, kind: Kind[T], key: str) -> T | None:
        if (note := kind.of(self.tail).get(key)) is not None:
            return note
        return await NoteTree(self.nodes, kind).get(self.roots.get(kind.name), key)

    async def has(self, kind: Kind[T], key: str) -> bool:
        return await self.get(kind, key) is not None

    async def all(self, kind: Kind[T]) -> dict[str, T]:
        return {key: note async for key, note, _ in self.beyond(kind, Notebook(self.nodes, {}, Notes()))}

    async def beyond(
        self, kind: Kind[T], other: "Notebook", matters: Test = lambda _: True
    ) -> AsyncGenerator[tuple[str, T, T | None], None]:
        """The keys that the other lacks, or has otherwise, with both notes. It may skip what does not matter."""
        tree, root = NoteTree(self.nodes, kind), self.roots.get(kind.name)
        recent = kind.of(self.tail) | (kind.of(other.tail) if root and matters(root) else {})
        for key in recent:
            ours, theirs = await self.get(kind, key), await other.get(kind, key)
            if ours is not None and ours != theirs:
                yield key, ours, theirs
        async for key, note in tree.beyond(root, other.roots.get(kind.name), matters):
            if key not in recent:
                yield key, note, await other.get(kind, key)

    def without(self, kind: Kind[Any]) -> "Notebook":
        roots = {name: root for name, root in self.roots.items() if name != kind.name}
        return Notebook(self.nodes, roots, replace(self.tail, **{kind.name: {}}))

    async def flushed(self, depth: int, out: list[Node]) -> dict[str, Subtree]:
        """The roots of trees that hold the tail too."""
        roots = dict(self.roots)
        for kind in KINDS:
            if changes := kind.of(self.tail):
                tree = NoteTree(self.nodes, kind)
                roots[kind.name] = await tree.rewrite(roots.get(kind.name), changes, depth, out)
        return roots


# ------------------------------------------------------------------------------------------------------------
# `Version`: the content of one commit. It says which positions of which segments are held, and the schema.

_FEW = 8
"""Up to this many states are quicker to look up one by one."""
_decode_mask = lru_cache(256)(masks.decode)


class Difference(NamedTuple):
    """Segments in order, with their states in two versions."""

    numbers: I64
    ours: I64
    theirs: I64

    def take(self, which: I64 | Mask) -> "Difference":
        return Difference(*(each[which] for each in self))

    def live(self) -> I64:
        found: I64 = self.numbers[self.ours & LIVE != 0]
        return found


@dataclass(eq=False)
class Version:
    """It never changes."""

    nodes: tree.Nodes
    manifest: Manifest
    base: Base
    shared: Base
    drafted: Mapping[int, tree.OpenLeaf] = field(default_factory=dict, kw_only=True)
    """Leaves that override the stored ones while a large change is planned."""

    @cached_property
    def types(self) -> dict[str, bytes]:
        return {column: type for column, type in self._all_types().items() if type}

    def keys_by_producer(self, more: Iterable[str] = ()) -> dict[str, list[str]]:
        """Every key that any row has or had, those of removed rows included, and any among these columns."""
        return keys_by_producer(sorted({*self._all_types(), *more}))

    def type(self, column: str) -> pa.DataType | None:
        return decode_type(encoded) if (encoded := self._type(column)) else None

    def count(self, column: str) -> int:
        if (count := self.manifest.counts.get(column)) is None:
            count = self.base.counts.get(column)
        return self.shared.counts.get(column, 0) if count is None else count

    @cached_property
    def notes(self) -> Notebook:
        tail = self.manifest.notes or Notes()
        if text := self.shared.old_notes | self.base.old_notes | self.manifest.old_notes:
            tail = from_text(text) | tail
        return Notebook(self.nodes, self.base.notes, tail)

    def schema(self) -> pa.Schema:
        """The columns in their fixed order: id, payload, other row columns, then keys."""
        types = {"id": encode_type(pa.string())} | self.types
        order = sorted(types, key=lambda name: (name != "id", name != "payload", is_key_column(name), name))
        return pa.schema([(name, decode_type(types[name])) for name in order])

    async def state(self, number: int) -> int:
        if (state := self.manifest.states.get(number)) is not None:
            return state
        index = number >> tree.LEAF_BITS
        leaf = self.drafted.get(index) or await self.nodes.find_leaf(self.base.root, index)
        return leaf.states.item(number & tree.LEAF_MASK)

    async def stored_leaf(self, index: int) -> tree.OpenLeaf:
        return self.drafted.get(index) or await self.nodes.find_leaf(self.base.root, index)

    @cached_property
    def tail_by_leaf(self) -> dict[int, dict[int, int]]:
        return tree.by_leaf(self.manifest.states)

    async def leaf(self, index: int) -> I64:
        """The states of one leaf's segments."""
        found = (await self.stored_leaf(index)).states
        if tail := self.tail_by_leaf.get(index):
            found = found.copy()
            found[list(tail)] = list(tail.values())
        return found

    async def states(self, numbers: I64 | Iterable[int]) -> I64:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        if len(wanted) <= _FEW:
            return np.array([await self.state(number) for number in wanted.tolist()], np.int64)
        wanted = wanted.astype(np.int64, copy=False)
        leaves: dict[int, Any] = {}
        found = _scattered.states_of(wanted, self.manifest.states, leaves, tree.LEAF_BITS)
        if leaves:
            indexes = sorted(leaves.keys() - self.drafted.keys())
            stored = dict(zip(indexes, await self.nodes.find_leaves(self.base.root, indexes), strict=True))
            leaves = {index: (self.drafted.get(index) or stored[index]).states for index in leaves}
            found = _scattered.states_of(wanted, self.manifest.states, leaves, tree.LEAF_BITS)
        return np.frombuffer(found, np.int64)

    async def are_live(self, numbers: I64 | Iterable[int]) -> Mask:
        found: Mask = await self.states(numbers) & LIVE != 0
        return found

    async def holds(self, addresses: I64, states: I64 | None = None) -> Mask:
        """Whether each address is part of the content. The caller may have its segments' `states` already."""
        states = await self.states(addresses >> POSITION_BITS) if states is None else states
        held: Mask = states & LIVE != 0
        if not np.bitwise_or.reduce(states) & MASKED:
            return held
        numbers, masked = addresses >> POSITION_BITS, np.flatnonzero(states & MASKED)
        for index, group in grouped(numbers[masked] >> tree.LEAF_BITS):
            at, leaf = masked[group], await self.stored_leaf(index)
            positions = addresses[at] & POSITION_MASK
            held[at] = masks.holds(leaf.cuts, (numbers[at] & tree.LEAF_MASK) << masks.CUT_BITS | positions)
            if leaf.large or self.manifest.masks:
                apart = np.flatnonzero(np.isin(numbers[at], [*leaf.large, *self.manifest.masks]))
                for number, own in grouped(numbers[at[apart]]):
                    held[at[apart[own]]] = masks.holds(await self.cuts(number), positions[apart[own]])
        return held

    async def cuts(self, number: int, size: int = 1 << POSITION_BITS) -> I64:
        """The mask of a segment of this size, whether it is held in part, whole or not at all."""
        state = await self.state(number)
        if not state & MASKED:
            return np.array([0, state & ROWS or size]) if state & LIVE else masks.NO_CUTS
        if encoded := self.manifest.masks.get(number):
            return _decode_mask(encoded)
        leaf = await self.stored_leaf(number >> tree.LEAF_BITS)
        if number in leaf.large:
            return await self.nodes.mask(leaf.large[number])
        first = (number & tree.LEAF_MASK) << masks.CUT_BITS
        return leaf.cuts[slice(*leaf.cuts.searchsorted((first, first + masks.CUT_MASK)))] - first

    async def held(self, number: int, size: int) -> Mask:
        """Whether each position of a segment is held."""
        bounds = np.concatenate(([0], await self.cuts(number, size), [size]))
        held: Mask = (np.arange(len(bounds) - 1) & 1 != 0).repeat(bounds[1:] - bounds[:-1])
        return held

    async def leaves_apart(self, other: "Version") -> list[int]:
        """In order, its own leaves that it may not share. A leaf that only the other has can be left out."""
        stored = await tree.differing_leaves(self.nodes, self.base.root, other.base.root)
        return sorted({*stored, *self._unstored_leaves(), *other._unstored_leaves()})

    async def leaves_between(self, other: "Version") -> list[int]:
        """In order, the leaves of either version that the other may not share."""
        return sorted({*await self.leaves_apart(other), *await other.leaves_apart(self)})

    async def beyond(self, other: "Version") -> Difference:
        """The segments that are live here and not held just so by `other`, or that only this version has seen."""

        async def compare(index: int) -> I64:
            ours, theirs = await map_eagerly(lambda side: side.leaf(index), (self, other), 2)
            differs = (ours ^ theirs) & HELD != 0
            if (both_masked := ours & theirs & MASKED != 0).any():
                differs[await self._masked_otherwise(other, index, both_masked)] = True
            at = np.flatnonzero((differs & (ours & LIVE != 0)) | (ours & ~theirs & SEEN != 0))
            return np.stack([at + (index << tree.LEAF_BITS), ours[at], theirs[at]])

        found = await map_eagerly(compare, await self.leaves_apart(other), 8)
        return Difference(*np.concatenate([np.zeros((3, 0), np.int64), *found], axis=1))

    async def live(self, flags: int = LIVE) -> AsyncIterator[tuple[I64, I64]]:
        """The numbers and states of all the live segments, or of those with any of `flags`, a leaf at a time."""
        leaves = {*await tree.differing_leaves(self.nodes, self.base.root, None), *self._unstored_leaves()}
        for index in sorted(leaves):
            found = await self.leaf(index)
            at = np.flatnonzero(found & flags)
            yield at + (index << tree.LEAF_BITS), found[at]

    def has_types(self, columns: Collection[str], types: list[bytes]) -> bool:
        """Whether these columns have just these types."""
        stored = map(self.base.types.get, columns, map(self.shared.types.get, columns))
        return list(map(self.manifest.types.get, columns, stored)) == types

    def widened(self, types: dict[str, bytes]) -> tuple[dict[str, bytes], list[str]]:
        """The types that change on taking these in, and the columns whose types clash."""
        changed, clashes = {}, []
        for column, encoded in types.items():
            ours = self._type(column)
            if ours is None or (encoded and not ours):
                changed[column] = encoded
            elif encoded and ours != encoded:
                unified = values.unify(decode_type(ours), decode_type(encoded))
                if unified is None:
                    clashes.append(column)
                elif encode_type(unified) != ours:
                    changed[column] = encode_type(unified)
        return changed, clashes

    async def meets(self, premises: Premises) -> bool:
        manifest, counts, absent = self.manifest, premises.counts, premises.absent
        return (
            premises.removals == manifest.removals
            and premises.attaches in (None, manifest.attaches)
            and premises.rows in (None, manifest.rows)
            and (not counts or self._counts_of(counts) == list(counts.values()))
            and await self.listed_states(premises.states) == list(premises.states.values())
            and not (absent and any(state & LIVE for state in await self.listed_states(absent)))
        )

    async def admits(self, plan: Plan) -> bool:
        """Whether the plan is right on this version."""
        if not (change := plan.change).types:
            return await self.meets(plan.premises)
        widened, clashes = self.widened(change.types)
        return (
            await self.meets(plan.premises)
            and all(change.retyped.get(column) == self.count(column) for column in clashes)
            and (change.supersedes or not self.reads_otherwise(widened))
        )

    def reads_otherwise(self, widened: dict[str, bytes]) -> bool:
        """Whether these wider types change how any of its values reads. That takes the right to replace."""
        return any(
            values.reads_otherwise(decode_type(old), decode_type(new))
            for column, new in widened.items()
            if new and (old := self._type(column)) and self.count(column)
        )

    async def apply(self, change: Change) -> "Version":
        """The version after a change that it admits."""
        touched = list({*change.states, *change.seen, *change.shadows})
        manifest = self.after(change, dict(zip(touched, await self.listed_states(touched), strict=True)))
        return Version(self.nodes, manifest, self.base, self.shared, drafted=self.drafted)

    def after(self, change: Change, states: dict[int, int]) -> Manifest:
        """That of `apply`. `states` are those of the segments that the change names, and are changed in place."""
        old = self.manifest
        rows, last, tail_masks = old.rows, old.last, old.masks
        for number, state in change.states.items():
            before = states[number]
            rows += (state & ROWS) - (before & ROWS)
            last = max(last, number)
            state |= before & (SEEN | CONTESTED | SHADOWS)
            states[number] = shadowed(state) if before & LIVE else state
        if change.masks or tail_masks:
            tail_masks = {n: mask for n, mask in tail_masks.items() if n not in change.states} | change.masks
        for number in change.seen:
            states[number] |= SEEN
        for number in change.shadows:
            states[number] = shadowed(states[number])
        sums = map(add, self._counts_of(change.counts), change.counts.values())
        counts = dict(zip(change.counts, sums, strict=True))
        freed = self._freed(change, counts) if change.retyped or not all(counts.values()) else {}
        return Manifest(
            old.base,
            rows,
            last,
            old.states | states,
            old.types | self.widened(change.types)[0] | freed if change.types or freed else old.types,
            old.counts | counts,
            old.is_counted or change.recounts,
            old.attaches + change.changes_values,
            old.removals + bool(change.removes or change.notes or freed),
            tail_masks,
            old.old_notes,
            old.notes | change.notes if old.notes and change.notes else old.notes or change.notes,
        )

    def tail_size(self) -> int:
        tail = self.manifest
        mask_bytes = sum(map(len, tail.masks.values()))
        return (
            len(tail.states) + _entries(tail) + 4 * len(tail.notes or ()) + mask_bytes // MASK_BYTES_AN_ENTRY
        )

    async def flushed(self, depth: int, out: list[Node], notes: Notebook | None = None) -> Manifest:
        """The same content, or that with other notes, with an empty tail.

        The new nodes go to `out`, for the pack that holds the commit, which is at this depth.
        """
        tail, old, whole = self.manifest, self.base, self.shared
        root, _ = await tree.rewrite(self.nodes, old.root, tail.states, tail.masks, out, self.drafted)
        trees = await (notes or self.notes).flushed(depth, out)
        types, counts = old.types | tail.types, old.counts | tail.counts
        base = Base(root, types, counts, {}, old.shared, old.copied + _entries(old), trees)
        # The maps are stored whole once copying the overrides has cost as much.
        if whole.old_notes or base.copied + _entries(base) > _entries(whole) + 4 * _FEW:
            out.append(Base(None, whole.types | types, whole.counts | counts))
            base = Base(root, shared=pack.pointer("", len(out) - 1), notes=trees)
        out.append(base)
        pointer = pack.pointer("", len(out) - 1)
        return replace(tail, base=pointer, states={}, types={}, counts={}, masks={}, old_notes={}, notes=None)

    def _unstored_leaves(self) -> set[int]:
        return {*self.tail_by_leaf, *self.drafted}

    def _freed(self, change: Change, counts: dict[str, int]) -> dict[str, bytes]:
        """The new types of the columns that the change takes from their last rows."""
        emptied = [c for c, count in counts.items() if not count and change.counts[c] < 0 and c != "id"]
        return dict.fromkeys(emptied, b"") | {column: change.types[column] for column in change.retyped}

    def _type(self, column: str) -> bytes | None:
        if (encoded := self.manifest.types.get(column)) is None:
            encoded = self.base.types.get(column)
        return self.shared.types.get(column) if encoded is None else encoded

    def _counts_of(self, columns: Collection[str]) -> list[int]:
        stored = map(self.base.counts.get, columns, map(self.shared.counts.get, columns, repeat(0)))
        return list(map(self.manifest.counts.get, columns, stored))

    def _all_types(self) -> dict[str, bytes]:
        return self.shared.types | self.base.types | self.manifest.types

    async def listed_states(self, numbers: dict[int, int] | list[int]) -> list[int]:
        """`states`, with no NumPy for a few."""
        if len(numbers) <= _FEW:
            return [await self.state(number) for number in numbers]
        found: list[int] = (await self.states(numbers)).tolist()
        return found

    async def _masked_otherwise(self, other: "Version", index: int, both_masked: Mask) -> I64:
        """The places in a leaf of the segments that both versions mask, but not alike."""
        ours, theirs = await self.stored_leaf(index), await other.stored_leaf(index)
        first = index << tree.LEAF_BITS
        doubtful = set(distinct(np.setxor1d(ours.cuts, theirs.cuts, True) >> masks.CUT_BITS).tolist())
        for mine, others in (ours.large, theirs.large), (self.manifest.masks, other.manifest.masks):
            doubtful.update(
                n - first for n, _ in mine.items() ^ others.items() if n >> tree.LEAF_BITS == index
            )
        differing = [
            at
            for at in doubtful
            if both_masked[at]
            and not np.array_equal(await self.cuts(first + at), await other.cuts(first + at))
        ]
        return np.array(differing, np.int64)


def _entries(maps: Base | Manifest) -> int:
    return len(maps.counts) + 4 * (len(maps.types) + len(maps.old_notes))


# ------------------------------------------------------------------------------------------------------------
# Notes that undoing turns on and off. Each counts its turns, so the higher is the later.


class Switches(NamedTuple):
    """Those of one kind. Each has a name, and is on after an odd number of turns."""

    kind: Kind[int]

    async def on(self, version: Version) -> set[str]:
        return {name for name, turn in (await version.notes.all(self.kind)).items() if turn % 2}

    async def turn(self, version: Version, name: str, is_on: bool, changes: Notes) -> bool:
        """Add the note that a version needs for that, and say whether it needs one."""
        turn = await version.notes.get(self.kind, name) or 0
        if is_needed := turn % 2 != is_on:
            self.kind.of(changes)[name] = turn + 1
        return is_needed
