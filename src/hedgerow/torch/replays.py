"""Takes loaders with a state back to just before the last batch that was trained on, and has them give it again."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

import torch

from hedgerow.torch.marks import Mark
from hedgerow.torch.states import Frozen, Generators, Shuffle
from hedgerow.torch.witnesses import checksums, parts_of

_MOST_REPEATED = 2
"""A loader that counts a batch only when the next is asked for has a state that is one behind."""
_MOST_DRAWS = 24
"""By then, a row that is drawn from just two has all but surely been missed once."""


class Entry(NamedTuple):
    """What is known of one batch."""

    mark: Mark
    states: Frozen | None = None
    """Those of the loaders just before it."""
    shuffles: list[torch.Tensor] | None = None
    contents: Callable[[], list[int]] = list
    """If it may be shuffled, checksums of the batch's parts that the one before lacks. Augmentation may change some."""
    epoch: int = 0
    """The one that its datasets were told."""
    spent: tuple[bool, ...] = ()
    """Which of several loaders had run out, and begun again. An epoch with no length ends once all have."""
    steps: int = 0
    """How many batches its pass had given with it."""
    early: Frozen | None = None
    """The states just after that pass's first batch."""
    seeds: Sequence[torch.Tensor] = ()
    """The states of the loaders' generators as that pass began."""
    drawn: Sequence[torch.Tensor] = ()
    """And just after the batch."""


class Replay(NamedTuple):
    entry: Entry
    loader: Any
    """Lightning's `CombinedLoader`."""
    shuffles: list[Shuffle]
    generators: Generators
    begin: Callable[[], object]
    fetch: Callable[[], Any]
    after: Callable[[Mark, Any], Mark]

    def run(self) -> Mark | None:
        """The batch's new mark, if it came again."""
        for shuffle, state in zip(self.shuffles, self.entry.shuffles or (), strict=False):
            shuffle.state, shuffle.repeats = state, True
        try:
            again = self._run()
        finally:
            for shuffle in self.shuffles:
                shuffle.repeats = False
        self.generators.restore(self.entry.drawn, is_inside=True)
        return again

    def _run(self) -> Mark | None:
        """The same indexes may lead to other rows by chance. They lead elsewhere for good if one comes every time."""
        mark, lasting = self.entry.mark, None
        for _ in range(_MOST_DRAWS):
            self.generators.restore(self.entry.seeds)
            self.load(self.entry.states)
            again, is_same = self._draw()
            # Before a pass's first batch, a state may be that of the last one's end.
            if mark.is_first and not again:
                again, is_same = self._draw()
            if is_same or not again:
                return again
            strangers = again.all_rows() - mark.all_rows()
            if lasting and not lasting & strangers:
                return again
            if not (lasting := strangers & (lasting or strangers)):
                break
        return None

    def _draw(self) -> tuple[Mark | None, bool]:
        """The mark of a batch with its rows or indexes, and whether that is the same."""
        mark, again = self.entry.mark, Mark(0, [], {}, {}, {})
        self.begin()
        for _ in range(_MOST_REPEATED):
            try:
                batch = self.fetch()
            except StopIteration:
                break
            again = self.after(again, batch)
            is_same = mark.is_repeated_by(again, batch)
            if is_same and (contents := self.entry.contents()):
                is_same = not checksums(parts_of(batch[0])).isdisjoint(contents)
            if is_same or mark.has_the_indexes_of(again):
                return again, is_same
        return None, False

    def load(self, states: Frozen | None) -> None:
        self.loader._load_state_dicts(states and states.thawed())

    def drain(self, most: int) -> int:
        """How many more batches the pass gives, up to so many."""
        return sum(1 for _ in islice(iter(self.fetch, None), most))

    def first(self, states: Frozen | None = None) -> Mark | None:
        """That of a new pass's first batch, from these states or the loaders' present ones."""
        self.load(states)
        return self.read(1)

    def read(self, steps: int) -> Mark | None:
        """That of a new pass's batch of this number, if it has so many."""
        self.begin()
        mark = Mark(0, [], {}, {}, {})
        with suppress(StopIteration):
            for _ in range(steps):
                mark = self.after(mark, self.fetch())
            return mark
        return None
