"""Guides tell a probe for ids which runs to look in, so that a lasting shard can leave many runs unmerged.

To merge is to write each claim to the disk again. A guide is only in memory. `native/guide.c` gives its layout.
"""

from collections.abc import Iterable
from weakref import WeakKeyDictionary

from hedgerow.index import _native, table
from hedgerow.index.run import Damaged, Run
from hedgerow.index.slots import Slots

LANES = 16
_LEAST_RUNS = 2
_SLACK = 1.1
"""A full table has a little more than its room."""


def guided_sizes() -> range:
    """The numbers of claims of runs that are worth a lane, and fit in one."""
    return range(table.FULL_CLAIMS, int(table.FULL_CLAIMS * table.MOST_SCALE * _SLACK))


class Guide:
    def __init__(self, slots: Slots, ids: int) -> None:
        self.room = 1 << int(ids / _SLACK).bit_length()
        self.used = 0
        self._native = _native.new_guide(slots, self.room)

    def add(self, run: Run) -> None:
        """It takes long, so call it in a thread."""
        lane, self.used = self.used, self.used + 1
        try:
            _native.fill_lane(self._native, lane, run.native)
        except _native.Damaged:
            raise Damaged(run.path) from None
        run.lane = self._native, lane


class Guides:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._guides: WeakKeyDictionary[Run, Guide] = WeakKeyDictionary()

    def assign(self, runs: Iterable[Run]) -> tuple[Guide, list[Run]] | None:
        """Choose some runs that are due to be added to a guide. Those of a guide that is outgrown move to a larger."""
        sizes = guided_sizes()
        fit = [run for run in runs if run.id_count and run.size < sizes.stop and run.slots == self._slots]
        fit.sort(key=lambda run: run.first)
        # Small runs are soon merged away, unless a large one follows.
        while fit and fit[-1].size not in sizes:
            fit.pop()
        if not (chosen := [run for run in fit if run not in self._guides]):
            return None
        guide = next((self._guides[run] for run in reversed(fit) if run in self._guides), None)
        if guide and guide.used < LANES and chosen[0].id_count <= guide.room * _SLACK:
            chosen = chosen[:1]
        else:
            if guide and guide.used < LANES:
                chosen = [run for run in fit if self._guides.get(run, guide) is guide]
            if len(chosen := chosen[:LANES]) < _LEAST_RUNS:
                return None
            guide = Guide(self._slots, max(run.id_count for run in chosen))
        self._guides.update(dict.fromkeys(chosen, guide))
        return guide, chosen
