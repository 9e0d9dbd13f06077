"""For each pack and segment, how many packs link to it. So a full collection reads only new packs, and garbage.

A pack **links** to its commits' parents, the other packs that they keep, their segments, and the parts of those.
It names them by their hashes, so links never change and make no cycle. A pack is **counted** once, when its epoch has
been swept, and its links are taken off once, when it is gone. Then whatever no ref reaches has a count of 0, or is
linked only from packs that no ref reaches. So all garbage is found from the few with 0, the **loose** ones.

It is stored as a map from texts to numbers, 0 if absent. `recent` has the latest values. The rest lie under
any `root`, in nodes like those of a table of refs, but of any epochs. These are its keys.

p and a pack's name, or s and a segment's number (12 digits): How many counted packs link to it, less 1 once
it is counted itself.

? and such a key: 1 if it is loose.

u and a pack's name: 1 if it was lost before its links were counted.

l and an object's name: 1 if it holds a ledger.

e, an epoch (8 hex digits), and < or >: The first, or the last, of that epoch's counted entries in the log.

!epoch and !entry: The first epoch that is not counted, and the last entry that is.

!machines: A checksum of the map and of the voters' lives, at the last collection.
"""

from collections import Counter
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass, field
from itertools import groupby
from typing import TypeAlias

import msgspec

from hedgerow.collect import deletion, epochs, keys, logparts, mark
from hedgerow.collect.mark import Linked
from hedgerow.collect.tracing import Tracer
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.sorted_tables import SortedTables, TableEditor
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import SortedTable, decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Lost, epoch_of, epoch_prefix, hash_of
from hedgerow.util.tasks import Cache, map_eagerly

# ------------------------------------------------------------------------------------------------------------
# A sorted map of whole numbers that full collections hand on. Reading or changing a few costs the same at any size.
#
# The latest changes lie in its record, and the rest in a table that shares most of its objects with the one before.

INLINE_KEYS = 2000
_MOST_INLINE_KEYS = 30_000
"""While there is no room for objects."""
_CACHE_BYTES = 32 << 20


class Miscounted(Exception):
    """The counts cannot be used any more, and must be made again from the whole history."""


class Stored(msgspec.Struct, frozen=True, array_like=True):
    root: str = ""
    recent: dict[str, int] = {}


class Counts:
    """An absent key has 0."""

    def __init__(self, engine: Engine, stored: Stored, revision: int) -> None:
        self.is_new = not revision
        self._engine = engine
        self._tables = SortedTables(engine.objects, _CACHE_BYTES)
        self._root, self._recent = stored.root, dict(stored.recent)
        self._revision = revision
        self._has_room = True

    @classmethod
    async def load(cls, engine: Engine) -> "Counts":
        return cls(engine, *await keys.load(engine.refs, keys.COUNTS, Stored()))

    def update(self, values: Mapping[str, int]) -> None:
        self._recent.update(values)

    async def get(self, wanted: Sequence[str]) -> list[int]:
        async def stored(key: str) -> int:
            return _number(await self._tables.get([SortedTable(self._root, 0)], key))

        unknown = sorted({key for key in wanted if key not in self._recent}) if self._root else []
        with _whole():
            found = dict(zip(unknown, await map_eagerly(stored, unknown, keys.LANES), strict=True))
        return [self._recent.get(key) or found.get(key, 0) for key in wanted]

    async def suffixes(self, prefix: str) -> list[str]:
        """The keys that have this prefix, without it, in order."""
        found = {key: value async for key, value in self._tabled(prefix)}
        found.update(each for each in self._recent.items() if each[0].startswith(prefix))
        return sorted(key.removeprefix(prefix) for key, value in found.items() if value)

    async def objects(self) -> AsyncIterator[list[str]]:
        with _whole():
            if self._root:
                async for names in self._tables.objects(self._root):
                    yield names

    async def save(self, guard: Callable[[], Mapping[str, int]]) -> None:
        """If there is no room for them, the saved counts are dropped, and the next collection counts all again."""
        if not self._root:
            self._recent = {key: value for key, value in self._recent.items() if value}
        if len(self._recent) > INLINE_KEYS and self._has_room:
            with _whole():
                await self._move_to_table(guard())
            if self._has_room:
                return
        fits = len(self._recent) <= _MOST_INLINE_KEYS
        await self._swap(guard(), Stored(self._root, self._recent) if fits else None)

    async def _tabled(self, prefix: str) -> AsyncIterator[tuple[str, int]]:
        with _whole():
            async for run in self._tables.merged([SortedTable(self._root, 0)] * bool(self._root), prefix, []):
                for key, value in run:
                    if not key.startswith(prefix):
                        return
                    yield key, _number(value)

    async def _move_to_table(self, guard: Mapping[str, int]) -> None:
        refs = self._engine.refs
        changes = [(key, encode(value) if value else b"") for key, value in sorted(self._recent.items())]
        async with Lease(refs) as lease:
            fence = await epochs.current(refs)
            lease.hold(fence.epoch)
            editor, root = TableEditor(self._tables, self._engine.objects, fence.epoch), None
            with suppress(Unavailable), _whole():
                root = await editor.edit(self._root, changes)
            if root is None:
                self._has_room = False
                return
            async with deletion.noting_untidy(refs, [*editor.stored, *editor.replaced]):
                await keys.write_in_lanes(
                    refs, ((keys.PUBLISHED + it, b"") for it in editor.stored), fence.guard()
                )
                await self._swap(guard, Stored(root))
                self._root, self._recent = root, {}
                await deletion.delete(self._engine, sorted(set(editor.replaced) - set(editor.stored)))

    async def _swap(self, guard: Mapping[str, int], stored: Stored | None) -> None:
        """A try that arrives late fails. One whose reply was lost counts."""
        refs, value = self._engine.refs, encode(stored, order="sorted") if stored else None
        revision = await refs.commit({**guard, keys.COUNTS: self._revision}, {keys.COUNTS: value})
        revision = revision or await keys.swap(refs, {**guard, keys.COUNTS: value or 0}, {keys.COUNTS: value})
        self._revision = revision if value else 0


def _number(value: bytes | None) -> int:
    return decode(value, type=int) if value else 0


@contextmanager
def _whole() -> Iterator[None]:
    try:
        yield
    except Lost as error:
        raise Miscounted(f"a part of the counts is lost: {error}") from error


# ------------------------------------------------------------------------------------------------------------
# For each pack and segment, how many packs link to it. So a full collection reads only new packs, and garbage.

# The keys of the counts. docs/reference/format.md describes them.
_PACK, _SEGMENT = "p", "s"
"""Their values are one less than the count, so that the usual count takes no room."""
_LOOSE, _UNREAD, _LEDGER, _SPAN = "?", "u", "l", "e"
_NEXT_EPOCH, _LAST_ENTRY, _MACHINES = "!epoch", "!entry", "!machines"

_PACKS_A_SAVE = 200_000
_PACKS_AT_ONCE = 4096
_LEDGER_BYTES = 16 << 20

Choice: TypeAlias = Callable[[list[str], bool], Awaitable[Collection[str]]]
"""Given some packs that nothing holds, or parts if the flag is set, it says which may go."""


@dataclass
class Garbage:
    packs: set[str] = field(default_factory=set)
    parts: set[str] = field(default_factory=set)
    segments: dict[int, str] = field(default_factory=dict)
    """The objects by their numbers, with those of the parts."""
    dropped: Counter[str] = field(default_factory=Counter)
    """The links of its packs."""
    erased: list[int] = field(default_factory=list)
    """Loose segments that went earlier."""
    twins: list[int] = field(default_factory=list)
    """Loose segments whose objects have other entries too, which are held. They go when the last of those does."""


class Tally:
    def __init__(
        self, engine: Engine, tracer: Tracer, counts: Counts, guard: Callable[[], Mapping[str, int]]
    ) -> None:
        self.counts = counts
        self._engine = engine
        self._tracer = tracer
        self._guard = guard
        self._ledgers: Cache[bytes] = Cache(_LEDGER_BYTES)
        self._unheld: dict[str, Linked] = {}
        """The links of the packs that have seemed to be garbage."""

    async def doubt_old_epochs(self, before: int) -> None:
        """Any may have garbage if the counts are new, or if a machine may have come with an old disk."""
        if await self.counts.get([_MACHINES]) != [machines := await deletion.machines_stamp(self._engine)]:
            await deletion.note_untidy(self._engine.refs, range(1, before), deletion.DOUBT)
            self.counts.update({_MACHINES: machines})

    async def count(self, before: int, heads: Collection[str]) -> None:
        """Count the packs of the epochs before this one, which must be swept, and the log. It saves on its way."""
        lost, changes = await self.counts.suffixes(_UNREAD), Counter[str]()
        self.counts.update({_UNREAD + name: 0 for name in lost})
        await self._count_links(lost, before, changes)
        first, unsaved = max(1, *await self.counts.get([_NEXT_EPOCH])), 0
        new_heads = {
            e: set(its) for e, its in groupby(sorted(h for h in heads if epoch_of(h) >= first), epoch_of)
        }
        async with aclosing(
            mark.of_epochs(self._engine, self._tracer.objects, range(first, before))
        ) as epochs:
            async for epoch in epochs:
                number = epoch.published.epoch
                packs = await self._count_epoch(epoch, new_heads.get(number, set()), before, changes)
                self.counts.update({_NEXT_EPOCH: number + 1})
                self.counts.update({_LEDGER + epoch.object: 1} if epoch.object else {})
                if (unsaved := unsaved + 1 + packs) >= _PACKS_A_SAVE:
                    await self._add(changes)
                    await self.counts.save(self._guard)
                    unsaved, changes = 0, Counter()
        await self._count_log((await keys.load(self._engine.refs, records.LOG_END, 0))[0], changes)
        await self._add(changes)

    async def garbage(
        self, heads: Collection[str], before: int, choice: Choice, most_packs: float
    ) -> Garbage:
        """What is held neither by these packs, nor by one that may not go. It has no segment from `before` on."""
        held, loose = set[str](), await self.counts.suffixes(_LOOSE)
        untraced = set(unread := await self.counts.suffixes(_UNREAD))
        await self._hold([Linked(tuple(heads))], held)
        while True:
            garbage = await self._unheld_packs(loose, held, set(unread), choice, most_packs)
            if not (staying := sorted(untraced - garbage.packs)):
                break
            untraced.difference_update(staying)
            await self._hold([Linked.by(name, await self._tracer.trace(name)) for name in staying], held)
        segments = Counter(await self._segment_links([self._unheld[name] for name in garbage.packs]))
        garbage.dropped.update(segments)
        await self._add_segments(garbage, {*segments, *_of_kind(_SEGMENT, loose)}, held, before, choice)
        return garbage

    async def release(self, garbage: Garbage) -> None:
        """Call it once the packs are gone, and before the segments are erased, whose entries have links."""
        await self._add({node: -count for node, count in garbage.dropped.items()})
        ended = [*(_PACK + name for name in garbage.packs), *map(_segment, garbage.erased)]
        self.counts.update(dict.fromkeys(ended, 0))
        self.counts.update({_LOOSE + node: 0 for node in (*ended, *map(_segment, garbage.twins))})
        unread = garbage.packs.intersection(await self.counts.suffixes(_UNREAD))
        self.counts.update({_UNREAD + name: 0 for name in unread})
        self._unheld.clear()
        await self.counts.save(self._guard)

    async def spans(self, epochs: Iterable[int]) -> list[range]:
        """Stretches of the log that have all the entries of these epochs, which must be counted. None overlap."""
        bounds = await self.counts.get([key for epoch in epochs for key in _span_keys(epoch)])
        spans: list[range] = []
        for first, last in sorted(filter(any, zip(bounds[::2], bounds[1::2], strict=True))):
            joined = spans.pop() if spans and first <= spans[-1].stop else range(first, first)
            spans.append(range(joined.start, max(joined.stop, last + 1)))
        return spans

    async def knows(self, names: Sequence[str]) -> set[str]:
        """Those that hold a ledger, or are packs with a link, whether or not a ledger lists them."""
        ledgers, packs = [await self.counts.get([kind + name for name in names]) for kind in (_LEDGER, _PACK)]
        return {name for name, *found in zip(names, ledgers, packs, strict=True) if max(found) > 0}

    async def _count_epoch(
        self, epoch: mark.Epoch, heads: set[str], before: int, changes: Counter[str]
    ) -> int:
        published, listed, found = epoch.published, epoch.published.packs(), epoch.links
        self._ledgers.put(published.epoch, published.pack_hashes, len(published.pack_hashes) + 100)
        known = {name: linked for name, linked in found.items() if linked}
        packs, unlisted = sorted(listed - (found.keys() - known.keys())), sorted(heads - listed)
        if len(packs) < len(listed) and not self.counts.is_new:  # A collection died before it saved.
            await deletion.note_untidy(self._engine.refs, [published.epoch])
        changes.subtract([_PACK + name for name in packs])
        changes.update(_PACK + name for name in unlisted)
        await self._count_links(packs + unlisted, before, changes, known)
        return len(packs)

    async def _count_links(
        self, names: list[str], before: int, changes: Counter[str], known: Mapping[str, Linked] = {}
    ) -> None:
        """A pack whose op record an earlier release lost is in no ledger. It is counted when met, and stays."""
        waiting, met = list(names), set(names)
        while batch := waiting[-_PACKS_AT_ONCE:]:
            del waiting[-_PACKS_AT_ONCE:]
            found = {name: known[name] for name in batch if name in known}
            found |= await self._read([name for name in batch if name not in found])
            self.counts.update({_UNREAD + name: 1 for name in batch if name not in found})
            packs = [name for linked in found.values() for name in linked.packs]
            segments = await self._segment_links(found.values())
            changes.update([*(_PACK + name for name in packs), *segments])
            await self._count_log(int(max(segments)[1:]) if segments else 0, changes)
            others = sorted(name for name in set(packs) - met if epoch_of(name) < before)
            met.update(others)
            waiting += [name for name in others if hash_of(name) not in await self._listed(epoch_of(name))]

    async def _listed(self, epoch: int) -> bytes:
        async def read() -> tuple[bytes, int]:
            hashes = (await anext(epochs.read_ledgers(self._engine, [epoch]))).pack_hashes
            return hashes, len(hashes) + 100

        return await self._ledgers.load(epoch, read)

    async def _count_log(self, last: int, changes: Counter[str]) -> None:
        (counted,), bounds = await self.counts.get([_LAST_ENTRY]), dict[int, list[int]]()
        if last <= counted:
            return
        async for number, segment in logparts.entries(self._engine, counted + 1, last):
            if segment:
                bounds.setdefault(epoch_of(segment.object), [number, number])[1] = number
                changes[_segment(number)] -= segment.producer != records.ARCHIVE_PRODUCER
        for epoch, (first, end) in bounds.items():
            earlier, _ = await self.counts.get(span := _span_keys(epoch))
            self.counts.update(dict(zip(span, (earlier or first, end), strict=True)))
        self.counts.update({_LAST_ENTRY: last})

    async def _add(self, changes: Mapping[str, int]) -> None:
        nodes = [node for node, change in changes.items() if change]
        for node, old in zip(nodes, await self.counts.get(nodes), strict=True):
            self.counts.update({node: (new := old + changes[node])})
            if min(old, new) < 0:
                self.counts.update({_LOOSE + node: int(new < 0)})

    async def _read(self, names: Sequence[str]) -> dict[str, Linked]:
        """It leaves out those that are lost."""
        return {name: Linked.by(name, commits) for name, commits in (await self._tracer.read(names)).items()}

    async def _segment_links(self, packs: Collection[Linked]) -> list[str]:
        await mark.add_parts(self._engine, packs)
        return [_segment(number) for linked in packs for number in (*linked.segments, *(linked.parts or ()))]

    async def _hold(self, wave: list[Linked], held: set[str]) -> None:
        """Add what these link to, and go on through the packs that are too new to be counted."""
        (counted,), met = await self.counts.get([_NEXT_EPOCH]), list[Linked]()
        while wave:
            met += wave
            packs = {name for linked in wave for name in linked.packs if _PACK + name not in held}
            held.update(_PACK + name for name in packs)
            found = await self._read(new := sorted(name for name in packs if epoch_of(name) >= counted))
            wave = [found.get(name) or Linked.by(name, await self._tracer.trace(name)) for name in new]
        held.update(await self._segment_links(met))

    async def _unheld_packs(
        self, loose: list[str], held: set[str], unread: set[str], choice: Choice, most: float
    ) -> Garbage:
        garbage, suspects = Garbage(), _of_kind(_PACK, loose)
        while len(garbage.packs) < most and (
            free := await self._without_links(set(suspects) - held, garbage)
        ):
            names = sorted(await choice([node[1:] for node in free], False))
            self._unheld |= {name: Linked.by(name, ()) for name in unread.intersection(names)}
            self._unheld |= await self._read([name for name in names if name not in self._unheld])
            if lost := [name for name in names if name not in self._unheld]:
                raise Miscounted(f"the pack {lost[0]} was lost after its links were counted")
            suspects = [_PACK + other for name in names for other in self._unheld[name].packs]
            garbage.packs.update(names)
            garbage.dropped.update(suspects)
        return garbage

    async def _without_links(self, nodes: Iterable[str], garbage: Garbage) -> list[str]:
        """Those to which only the garbage links."""
        stored = zip(ordered := sorted(nodes), await self.counts.get(ordered), strict=True)
        left = {node: 1 + value - garbage.dropped[node] for node, value in stored}
        if min(left.values(), default=0) < 0:
            raise Miscounted(f"more packs link to {min(left, key=left.__getitem__)} than were counted")
        return [node for node, count in left.items() if not count]

    async def _add_segments(
        self, garbage: Garbage, suspects: set[str], held: set[str], before: int, choice: Choice
    ) -> None:
        """An append that was repeated makes two entries. An object goes only with all of its own."""

        async def free(nodes: Iterable[str]) -> list[int]:
            return [int(node[1:]) for node in await self._without_links(set(nodes) - held, garbage)]

        found, others = dict[int, Segment](), dict[int, Segment]()
        async for number, segment in logparts.chosen(self._engine, await free(suspects)):
            if segment is None:
                garbage.erased.append(number)
            elif epoch_of(segment.object) < before:
                found[number] = segment
        names = {it.object for it in found.values()}
        for span in await self.spans(set(map(epoch_of, names))):
            async for number, segment in logparts.entries(self._engine, span.start, span[-1]):
                if segment and segment.object in names and number not in found:
                    others[number] = segment
        found |= {number: others.pop(number) for number in await free(map(_segment, others))}
        shared = {it.object for it in others.values()}
        parts = {it.object for it in found.values() if it.producer == records.PART_PRODUCER} - shared
        garbage.parts = set(await choice(sorted(parts), True))
        garbage.twins = [number for number, it in found.items() if it.object in shared]
        staying = shared | (parts - garbage.parts)
        garbage.segments = {number: it.object for number, it in found.items() if it.object not in staying}


def _segment(number: int) -> str:
    return f"{_SEGMENT}{number:012d}"


def _span_keys(epoch: int) -> list[str]:
    return [_SPAN + epoch_prefix(epoch) + end for end in "<>"]


def _of_kind(kind: str, nodes: Iterable[str]) -> list[str]:
    return [node for node in nodes if node.startswith(kind)]
