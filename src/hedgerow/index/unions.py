"""Unions: for a producer that is being written, the coverage of many runs in one, in memory.

An attach that meets no bit of it need not search those runs. A union speaks only for the very files that were read into
it, and for none until it is whole. So nothing that happens to the log or to other files can make it wrong.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from time import monotonic
from weakref import WeakKeyDictionary, WeakSet

from hedgerow.format.claims import Squeezed
from hedgerow.index import _native
from hedgerow.index.chain import Sieve, Sources
from hedgerow.index.run import Damaged, Parts, Run, Sought, new_seed
from hedgerow.index.slots import Slots
from hedgerow.util.memory_files import memory_file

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
