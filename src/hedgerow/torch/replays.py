"""Takes a loader with a state back to just before the last batch that was trained on, and has it give that again."""

from contextlib import suppress
from typing import NamedTuple

from hedgerow.torch.marks import Mark
from hedgerow.torch.states import Frozen
from hedgerow.torch.tracks import Entry, Track
from hedgerow.torch.witnesses import checksums, parts_of

_MOST_REPEATED = 2
"""A loader that counts a batch only when the next is asked for has a state that is one behind."""
_MOST_DRAWS = 24
"""By then, a row that is drawn from just two has all but surely been missed once."""


class Replay(NamedTuple):
    track: Track
    entry: Entry

    def run(self) -> Mark | None:
        """The batch's new mark, if it came again."""
        shuffles = self.track.shuffles
        for shuffle, state in zip(shuffles, self.entry.shuffles, strict=False):
            shuffle.state, shuffle.repeats = state, True
        try:
            again = self._run()
        finally:
            for shuffle in shuffles:
                shuffle.repeats = False
        self.track.generators.restore(self.entry.drawn, is_inside=True)
        return again

    def _run(self) -> Mark | None:
        """The same indexes may lead to other rows by chance. They lead elsewhere for good if one comes every time."""
        mark, lasting, generators = self.entry.mark, None, self.track.generators
        for _ in range(_MOST_DRAWS):
            generators.restore(self.entry.seeds)
            self.load(self.entry.state)
            again, is_same = self._draw()
            # Before a pass's first batch, a state may be that of the last one's end, or have begun to draw.
            if mark.is_first and not again:
                generators.restore(self.entry.seeds)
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
        self.track.begin()
        for _ in range(_MOST_REPEATED):
            try:
                batch = self.track.fetch()
            except StopIteration:
                break
            again = self.track.after(again, batch)
            is_same = mark.is_repeated_by(again, (batch,))
            if is_same and (contents := self.entry.contents()):
                is_same = not checksums(parts_of(batch)).isdisjoint(contents)
            if is_same or mark.has_the_indexes_of(again):
                return again, is_same
        return None, False

    def load(self, state: Frozen | None) -> None:
        if state:
            self.track.loader.load_state_dict(*state.thawed())

    def drain(self, most: int) -> int:
        """How many more batches the pass gives, up to so many."""
        for given in range(most):
            try:
                self.track.fetch()
            except StopIteration:
                return given
        return most

    def first(self, state: Frozen | None = None) -> Mark | None:
        """That of a new pass's first batch, from this state or the loader's present one."""
        self.load(state)
        self.track.begin()
        with suppress(StopIteration):
            return self.track.after(Mark(0, [], {}, {}, {}), self.track.fetch())
        return None
