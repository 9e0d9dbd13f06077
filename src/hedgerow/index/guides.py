"""Summaries of many runs in memory, so that a probe costs the same however many there are."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import reduce
from operator import or_
from time import monotonic
from weakref import WeakKeyDictionary, WeakSet

from hedgerow.format.claims import Squeezed
from hedgerow.index import _native, table
from hedgerow.index.chain import Sieve, Sources
from hedgerow.index.interface import Slots
from hedgerow.index.run import Damaged, Lanes, Parts, Run, Sought, new_seed
from hedgerow.index.table import Memtable
from hedgerow.util import memory
from hedgerow.util.memory_files import memory_file

# ------------------------------------------------------------------------------------------------------------
# A guide tells a probe for ids which runs to look in, so that it costs the same however many there are.
#
# So a lasting shard can leave many runs unmerged. A guide is only in memory, and `native/guide.c` gives its layout.
# A run's lanes have a mark for each of its ids. A guide speaks only for the very files that were read into it or merged
# from those, so nothing that happens to the log or to other files can make it wrong. See `journal/one-guide.md`.

LANES = 64
_LEAST_RUNS = 2
_SLACK = 1.1
"""A full table has a little more than its room."""
_LEAST_TABLES, _STEP_TABLES = 32, 256
"""In full tables of a folder's size: the least room of a guide, and how much it gains until it merely doubles."""
_ID_BYTES = 3
_MEMORY_SHARE = 1 / 8
"""The kernel cannot evict a guide, so it takes no more of the machine's memory. The oldest runs then do without."""


def guided_sizes() -> range:
    """The numbers of claims of runs that are large enough for a lane, and that are merged only many at a time."""
    return range(table.FULL_CLAIMS, int(table.FULL_CLAIMS * table.MOST_SCALE * _SLACK))


class Guide:
    def __init__(self, slots: Slots, ids: int) -> None:
        self._slots, self._ids_left, self._used = slots, ids, 0
        self.native = _native.new_guide(slots, ids)

    def has_room(self, ids: int, lanes: int = 1) -> bool:
        return ids <= self._ids_left and self._used + lanes <= LANES

    def take_lane(self, ids: int) -> Lanes:
        self._ids_left -= ids
        self._used += 1
        return self.native, 1 << self._used - 1

    def add(self, *runs: Run) -> None:
        self.fill(lanes := self.deal(runs))
        for run, lane in lanes.items():
            run.lane = lane

    def deal(self, runs: Sequence[Run]) -> dict[Run, Lanes]:
        """Runs of the same segments, which a large merge makes for each slot, share a lane."""
        groups = _by_segments(runs)
        lanes = [self.take_lane(_ids_in(group)) for group in groups]
        return {run: lane for group, lane in zip(groups, lanes, strict=True) for run in group}

    def fill(self, lanes: dict[Run, Lanes]) -> None:
        """It takes long, so call it in a thread. Raises `Damaged`."""
        runs = [(it.native, it.first, it.last, it.slots & self._slots, 0, *lanes[it]) for it in lanes]
        try:
            _native.fill_lanes(tuple(runs))
        except _native.Damaged as error:
            raise Damaged([*lanes][int(str(error))].path) from None


class Guides:
    """A shard's guide, and the larger one that replaces it once it has no room or no lane left."""

    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._guide: Guide | None = None
        self._least_first = 0
        """Runs that start before this segment found no room."""

    def lane_for(self, saved: Memtable) -> Lanes:
        """For the run that a table is about to become."""
        is_worth = saved.id_count and saved.size >= guided_sizes().start
        if self._guide and is_worth and self._guide.has_room(saved.id_count):
            return self._guide.take_lane(saved.id_count)
        return ()

    def note_saved(self, run: Run, lane: Lanes) -> None:
        run.lane = lane if self._is_current(lane) else ()

    def note_merged(self, merged: Run, runs: Sequence[Run]) -> None:
        """It has no ids but theirs, so it can have their lanes."""
        lanes = [run.lane for run in runs if run.id_count]
        if self._guide and lanes and all(map(self._is_current, lanes)):
            merged.lane = self._guide.native, reduce(or_, (it[1] for it in lanes if it))

    async def extend(self, whole_runs: Callable[[], list[Run]]) -> bool:
        """Give lanes to the runs that are due, and say whether any were. Raises `Damaged`."""
        fit = sorted((run for run in whole_runs() if run.id_count), key=lambda run: run.first)
        # Small runs are soon merged away, unless a large one follows.
        while fit and fit[-1].size < guided_sizes().start:
            fit.pop()
        if not (due := [run for run in fit if not run.lane and run.first >= self._least_first]):
            return False
        guide, least_first = self._guide, self._least_first
        if not guide or not guide.has_room(_ids_in(due), len(_by_segments(due))):
            if len(fit) < _LEAST_RUNS:
                return False
            guide, due = self._larger(fit)
            least_first = max((run.first + 1 for run in {*fit} - {*due}), default=0)
        if self._guide in (None, guide):  # After a start, many small runs need not wait for a few large ones.
            due = _smallest(due)
        await asyncio.to_thread(guide.fill, lanes := guide.deal(due))
        self._guide, self._least_first = guide, least_first
        for run in whole_runs():
            self.note_saved(run, lanes.get(run, run.lane))
        return True

    def _larger(self, runs: Sequence[Run]) -> tuple[Guide, list[Run]]:
        """An empty guide, and the newest runs that leave it room to grow."""
        most_ids = int(memory.total_bytes() * _MEMORY_SHARE) // _ID_BYTES
        chosen, ids = list[Run](), 0
        for group in _by_segments(runs)[::-1][: LANES * 3 // 4]:
            if ids + (more := _ids_in(group)) > most_ids * 3 // 4:
                break
            chosen, ids = chosen + group, ids + more
        least, step = (count * table.FULL_CLAIMS for count in (_LEAST_TABLES, _STEP_TABLES))
        room = max(least, min(4 * ids, ids + max(ids, step)))
        return Guide(self._slots, min(room, most_ids)), chosen

    def _is_current(self, lane: Lanes) -> bool:
        return bool(self._guide and lane and lane[0] is self._guide.native)


def _smallest(runs: Iterable[Run]) -> list[Run]:
    """As many as are added within a second or so, and at least one."""
    chosen, left = list[Run](), 2 * _LEAST_TABLES * table.FULL_CLAIMS
    for group in sorted(_by_segments(runs), key=_ids_in):
        if (left := left - _ids_in(group)) < 0 and chosen:
            break
        chosen += group
    return chosen


def _ids_in(runs: Iterable[Run]) -> int:
    return sum(run.id_count for run in runs)


def _by_segments(runs: Iterable[Run]) -> list[list[Run]]:
    groups: dict[tuple[int, int], list[Run]] = {}
    for run in runs:
        groups.setdefault((run.first, run.last), []).append(run)
    return list(groups.values())


# ------------------------------------------------------------------------------------------------------------
# Unions: for a producer that is being written, the coverage of many runs in one, in memory.
#
# An attach that meets no bit of it need not search those runs. A union speaks only for the very files that were read
# into it, and for none until it is whole. So nothing that happens to the log or to other files can make it wrong.

REGION_BITS = 50
"""Words have 46 bits, and count from a random seed. So a producer's nearly always lie in one region, alone."""
LEAST_LOOKS = 50_000
"""Any union costs about as much to make as this many looks for a word in a run."""
_WORDS_A_LOOK = 2
"""And it costs one more look for every so many words."""
_LOOKS_A_RUN = 32
"""What a search of a run costs, besides its words."""
_IDLE_SECONDS = 600
_MOST_REGIONS = 1024


class Union:
    def __init__(self, region: int, slots: Slots, runs: list[Run], earlier: "Union | None") -> None:
        """It takes long, so call it in a thread. Raises `Damaged`."""
        self._slots = slots
        self._words = region << REGION_BITS, (region + 1 << REGION_BITS) - 1
        unread = [run for run in runs if not (earlier and run in earlier._runs)]
        sources = [(run.native, run.first, run.last, run.slots & slots, 0) for run in unread]
        sources += [(earlier._native, 0, 0, slots, 0)] if earlier else []
        with open(memory_file("coverage", 0), "rb", buffering=0) as file:
            try:
                _native.unite(tuple(sources), slots, *self._words, new_seed(), file.fileno())
            except _native.Damaged as error:
                if (culprit := int(str(error))) < len(unread):
                    raise Damaged(unread[culprit].path) from None
                raise OSError("a union of coverage was damaged in memory") from None
            opened = _native.open_run(file.fileno(), 0, 0, slots)
        _native.load(opened[0])
        self._native: object = opened[0]
        self.word_count, self.size_bytes = opened[2], Parts(*opened[3]).ending
        self._runs: WeakSet[Run] = WeakSet(runs)
        self._sieves: WeakKeyDictionary[Sources, tuple[Sieve, float]] = WeakKeyDictionary()

    def sieve(self, sources: Sources) -> tuple[Sieve, float]:
        """Also in how many runs a word must still be looked for."""
        if sources not in self._sieves:
            united = bytes(piece in self._runs for piece in sources.pieces)
            others = [run for run in sources.runs_with_values if run not in self._runs]
            self._sieves[sources] = Sieve(self._native, *self._words, united), _depth(others, self._slots)
        return self._sieves[sources]


@dataclass
class _Region:
    union: Union | None = None
    needless_looks: float = 0
    """Those that a new union would have spared."""
    used_at: float = 0


class Unions:
    """A union is made, or made again, once the lack of it has cost as much as that will."""

    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._regions: dict[int, _Region] = {}
        """The one that has been idle the longest is first."""
        self._due: dict[int, _Region] = {}

    @property
    def are_due(self) -> bool:
        return bool(self._due)

    @property
    def size_bytes(self) -> int:
        return sum(each.union.size_bytes for each in self._regions.values() if each.union)

    def sieve(self, sources: Sources, claims: Sought) -> Sieve | None:
        """For the claims of one segment."""
        if (number := _region_of(claims)) is None or not sources.runs_with_values:
            return None
        self._regions[number] = region = self._regions.pop(number, None) or _Region()
        region.used_at = monotonic()
        self.drop_idle()
        if union := region.union:
            sieve, depth = union.sieve(sources)
        else:
            sieve, depth = None, max(0, _depth(sources.runs_with_values, self._slots) - 1)
        region.needless_looks += depth * (claims.size + _LOOKS_A_RUN)
        if region.needless_looks > LEAST_LOOKS + (union.word_count // _WORDS_A_LOOK if union else 0):
            self._due[number] = region
        return sieve

    def sieve_for_reader(self, sources: Sources, claims: Sought) -> Sieve | None:
        """A reader uses the union that writers have, and neither makes nor keeps one."""
        region = None if (number := _region_of(claims)) is None else self._regions.get(number)
        return region.union.sieve(sources)[0] if region and region.union else None

    def drop_idle(self) -> None:
        while self._regions:
            number, region = next(iter(self._regions.items()))
            if len(self._regions) <= _MOST_REGIONS and monotonic() < region.used_at + _IDLE_SECONDS:
                return
            del self._regions[number]

    async def renew(self, runs: Iterable[Run]) -> None:
        """Make one that is due. Raises `Damaged`."""
        number, region = next(iter(self._due.items()))
        made = None
        try:
            if chosen := [run for run in runs if run.value_count]:
                made = await asyncio.to_thread(Union, number, self._slots, chosen, region.union)
        finally:
            region.union, region.needless_looks = made, 0
            del self._due[number]


def _region_of(claims: Sought) -> int | None:
    """That of the first. A search that strays from it does without the union."""
    if claims.exact or not claims.size:
        return None
    return (claims.seed if isinstance(claims, Squeezed) else _native.word(int(claims.keys[0]))) >> REGION_BITS


def _depth(runs: Iterable[Run], slots: Slots) -> float:
    """How many of these have each slot, on average."""
    return sum((run.slots & slots).bit_count() for run in runs) / slots.bit_count()
