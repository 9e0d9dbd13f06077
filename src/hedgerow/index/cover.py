"""A cover: the chain of each of a shard's slots, and what follows from those."""

from bisect import bisect
from collections.abc import Collection
from functools import reduce
from itertools import accumulate, takewhile
from operator import or_
from typing import NamedTuple
from weakref import WeakKeyDictionary, ref

import numpy as np

from hedgerow.format.claims import I64, NO_SEGMENTS
from hedgerow.index import chain, interface
from hedgerow.index.chain import Chain, Piece, Sources
from hedgerow.index.interface import Slots
from hedgerow.index.run import Run
from hedgerow.index.table import Memtable

FAN_IN = 4
GUIDED_FAN_IN = 32
MOST_SHARED_CLAIMS = 1 << 25
"""A larger merge is made a slot at a time, so that it needs little spare disk and memory."""
MOST_RUN_CLAIMS = 2_000_000_000
"""In one slot. A run counts them in 32 bits."""

_sound_after: WeakKeyDictionary[Run, set[tuple[ref[Piece], ...]]] = WeakKeyDictionary()
"""The chains that are known to have the holders that a run needs."""


class Merge(NamedTuple):
    runs: tuple[Run, ...]
    slots: Slots


class Cover:
    def __init__(self, held: Slots, pieces: Collection[Piece]) -> None:
        self._held = held
        self.chains = {
            group: chain.shortest(piece for piece in pieces if piece.slots & group)
            for group in interface.divide(held, (piece.slots for piece in pieces))
        }
        self.pieces = {link.piece: None for links in self.chains.values() for link in links}.keys()
        reaches = {group: chain.reach(links) for group, links in self.chains.items()}
        self._reach = min(reaches.values())
        self.lagging = reduce(or_, (group for group, reach in reaches.items() if reach == self._reach))
        """The slots that have read the least of the log. Usually all have read the same."""
        self._behind = [links for group, links in self.chains.items() if group & self.lagging]
        joins = [*reaches.values(), *(piece.first - 1 for piece in pieces if piece.slots & self.lagging)]
        self.limit = min((number for number in joins if number > self._reach), default=0)
        """Where those slots will meet the others, or a run that they have already, if they will."""
        last, *others = {links[-1].piece if links else None for links in self._behind}
        is_open = (
            isinstance(last, Memtable) and not others and last.slots == self.lagging and not last.is_full
        )
        self.open_table = last if is_open and isinstance(last, Memtable) else None
        """The table that takes the next segment, if there is one."""
        used = ((link, group) for group, links in self.chains.items() for link in links)
        self.sources = Sources(used, self.open_table)

    @property
    def position(self) -> int:
        return self.open_table.last if self.open_table else self._reach

    def closed_tables(self) -> list[Memtable]:
        return [
            piece for piece in self.pieces if isinstance(piece, Memtable) and piece is not self.open_table
        ]

    def size(self) -> int:
        """About how many claims it has."""
        return sum(
            _density(link.piece) * group.bit_count() for group, links in self.chains.items() for link in links
        )

    def holder(self, signature: bytes) -> int:
        """A segment with this signature whose claims are there in all the lagging slots, or 0."""
        found = chain.holder(self._behind[0], signature) if signature else 0
        return found if found and all(chain.holder(it, signature) == found for it in self._behind[1:]) else 0

    def misfits(self) -> list[Piece]:
        """A piece with a twin whose holder is not there, and any run that would lend that twin other claims."""
        for links in self.chains.values():
            for end, (piece, _) in enumerate(links, 1):
                if len(piece.roster.needed) and not _has_holders(links[:end]):
                    return [piece, *chain.impostors(links[:end])]
        return []

    def next_merge(self, guided: range = range(0)) -> Merge | None:
        """The cheapest for each run that it saves. A large one holds up the others for one slot at most.

        Runs with a number of claims that is `guided` cost probes little.
        """
        guided = range(*(claims // self._held.bit_count() for claims in (guided.start, guided.stop)))
        due: dict[tuple[Run, ...], Slots] = {}
        for group, links in self.chains.items():
            saved = takewhile(lambda link: isinstance(link.piece, Run) and not link.piece.fetch, links)
            runs = tuple(link.piece for link in saved if isinstance(link.piece, Run))
            if runs := runs[due_to_merge(list(map(_density, runs)), guided)]:
                due[runs] = due.get(runs, 0) | group
        if not due:
            return None
        runs = min(due, key=lambda each: sum(map(_density, each)) / (len(each) - 1))
        is_large = sum(map(_density, runs)) * self._held.bit_count() > MOST_SHARED_CLAIMS
        return Merge(runs, due[runs] & -due[runs] if is_large else due[runs])

    def needed_after(self, merge: Merge) -> I64:
        """The holders on which later pieces rely."""
        later = [it for it in self.pieces if it.slots & merge.slots and it.last > merge.runs[-1].last]
        return np.concatenate([NO_SEGMENTS, *(piece.roster.needed for piece in later)])


def redundant(held: Slots, runs: Collection[Run]) -> set[Run]:
    """Those runs that add nothing to the others, in any of these slots."""
    useless = set(runs)
    for group in interface.divide(held, (each.slots for each in runs)):
        own = [each for each in runs if each.slots & group]
        links = chain.shortest(own)
        useless -= {*(link.piece for link in links), *(it for it in own if it.last > chain.reach(links))}
    return useless


def due_to_merge(sizes: list[int], guided: range = range(0)) -> slice:
    """The first stretch of a chain whose oldest run is small beside the rest. It is empty if there is none."""
    sums = [0, *accumulate(sizes)]
    for start, size in enumerate(sizes):
        stop = bisect(sums, sums[start] + MOST_RUN_CLAIMS) - 1
        if size < guided.start:
            stop = next((at for at in range(start, stop) if sizes[at] >= guided.start), stop)
        newer = sums[stop] - sums[start + 1]
        most = FAN_IN + (GUIDED_FAN_IN if guided and size >= guided.stop else 0)
        is_small = size * (FAN_IN - 1) <= newer or (stop - start > most and size <= newer)
        if stop - start >= GUIDED_FAN_IN if size in guided else is_small:
            return slice(start, stop)
    return slice(0, 0)


def _density(piece: Piece) -> int:
    """About how many claims it has in a slot."""
    return piece.size // piece.slots.bit_count() + 1


def _has_holders(links: Chain) -> bool:
    last, before = links[-1].piece, tuple(ref(link.piece) for link in links[:-1])
    known = _sound_after.setdefault(last, set()) if isinstance(last, Run) else set()
    if before not in known and chain.has_holders(links):
        known.add(before)
    return before in known
