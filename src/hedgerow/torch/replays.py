"""Takes loaders with a state back to just before the last batch that was trained on, and has them give it again."""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch

from hedgerow.torch.marks import Mark
from hedgerow.torch.states import Frozen, Shuffle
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


class Replay(NamedTuple):
    entry: Entry
    loader: Any
    """Lightning's `CombinedLoader`."""
    shuffles: list[Shuffle]
    begin: Callable[[], object]
    fetch: Callable[[], Any]
    after: Callable[[Mark, Any], Mark]

    def run(self) -> tuple[Mark | None, bool]:
        """The batch's new mark if it came again, and otherwise whether the pass has ended."""
        for shuffle, state in zip(self.shuffles, self.entry.shuffles or (), strict=False):
            shuffle.state, shuffle.repeats = state, True
        try:
            return self._run()
        finally:
            for shuffle in self.shuffles:
                shuffle.repeats = False

    def _run(self) -> tuple[Mark | None, bool]:
        """The same indexes may lead to other rows by chance. They lead elsewhere for good if one comes every time."""
        mark, lasting = self.entry.mark, None
        for _ in range(_MOST_DRAWS):
            self.loader._load_state_dicts(self.entry.states and self.entry.states.thawed())
            again, is_same, has_ended = self._draw()
            if (
                mark.is_first and not again
            ):  # Before a pass's first batch, a state may be that of the last one's end.
                again, is_same, has_ended = self._draw()
            if is_same or not again:
                return again, has_ended
            strangers = again.all_rows() - mark.all_rows()
            if lasting and not lasting & strangers:
                return again, False
            if not (lasting := strangers & (lasting or strangers)):
                break
        return None, False

    def _draw(self) -> tuple[Mark | None, bool, bool]:
        """The mark of a batch with its rows or indexes, whether that is the same, and whether the pass ended."""
        mark, again = self.entry.mark, Mark(0, [], {}, {}, {})
        self.begin()
        for _ in range(_MOST_REPEATED):
            try:
                batch = self.fetch()
            except StopIteration:
                return None, False, True
            again = self.after(again, batch)
            is_same = mark.is_repeated_by(again, batch)
            if is_same and (contents := self.entry.contents()):
                is_same = not checksums(parts_of(batch[0])).isdisjoint(contents)
            if is_same or mark.has_the_indexes_of(again):
                return again, is_same, False
        return None, False, False
