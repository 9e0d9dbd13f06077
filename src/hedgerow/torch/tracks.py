"""Follows one loader with a state, so that it can be taken back to any batch that it has given.

Each of several has its own track, since one that repeats its batch proves nothing of another.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from operator import itemgetter
from typing import Any, NamedTuple

import torch

from hedgerow.torch.feeds import Feed
from hedgerow.torch.marks import Mark
from hedgerow.torch.states import Frozen, Generators, shuffles_of
from hedgerow.torch.tallies import Tally
from hedgerow.torch.witnesses import Witness, checksums, parts_of


class Entry(NamedTuple):
    """What is known of one batch. Each state is in a list of one."""

    mark: Mark = Mark(0, [], {}, {}, {})
    state: Frozen | None = None
    """The loader's, just before it."""
    early: Frozen | None = None
    """And just after its pass's first batch."""
    steps: int = 0
    """How many batches that pass had given with it."""
    contents: Callable[[], list[int]] = list
    """If it may be shuffled, checksums of the batch's parts that the one before lacks. Augmentation may change some."""
    shuffles: Sequence[torch.Tensor] = ()
    seeds: Sequence[torch.Tensor] = ()
    """The states of the loader's generators as the pass began."""
    drawn: Sequence[torch.Tensor] = ()
    """And just after the batch."""

    @classmethod
    def saved(cls, state: object, fields: dict[str, Any]) -> "Entry":
        return cls(**fields)._replace(
            mark=Mark.saved(fields["mark"]),
            state=Frozen([state]),
            early=fields["early"] and Frozen(fields["early"]),
            contents=fields["contents"].copy,
        )

    def plain(self) -> dict[str, Any]:
        """All but its state."""
        early = self.early and self.early.thawed()
        return self._asdict() | {
            "mark": self.mark.plain(),
            "state": None,
            "early": early,
            "contents": self.contents(),
        }


class Ending(NamedTuple):
    """How an epoch left a loader."""

    state: Frozen | None
    """At the end of the pass that gave its last batch."""
    tail: tuple[str, ...]
    """What Lightning did with it after that batch, to find the epoch's end: each is "begin" or "fetch"."""

    @classmethod
    def saved(cls, state: object, tail: Sequence[str]) -> "Ending":
        return cls(Frozen(state) if state else None, tuple(tail))

    def plain(self) -> tuple[object, ...]:
        return self.state and self.state.thawed(), self.tail


class Track:
    """Lightning reads it in the loader's place."""

    def __init__(self, loader: Any, feed: Feed, is_mixed: bool) -> None:
        """If `is_mixed`, a loader beside it has no state, and the feed's tally must have what all have read."""
        self.loader, self._feed, self._is_mixed = loader, feed, is_mixed
        self.shuffles, self.generators = list(shuffles_of([loader])), Generators(loader)
        self.is_first = True
        """Whether its next batch is a pass's first."""
        self._is_wanted = self._is_ready = self._has_run_out = False
        self._batches: Iterator[Any] = iter(())
        self._tally, self._witness = Tally(), Witness()
        self._seeds: Sequence[torch.Tensor] = ()
        self._latest: Frozen | None = None
        self._left: Frozen | None = None
        """Its state as it ran out, before it was begun again beside a longer one."""
        self._given: tuple[Frozen | None, object] | None = None
        self._parts: list[object] = []
        self._again: Mark | None = None
        self._tail: list[str] = []

    def close(self) -> None:
        self._batches, self._given, self._parts = iter(()), None, []
        for shuffle in self.shuffles:
            shuffle.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return itemgetter(0), ([self.loader],)

    def __len__(self) -> int:
        return len(self.loader)

    def __iter__(self) -> "Track":
        if not self._is_ready:
            if self._is_wanted and self._has_run_out and "begin" not in self._tail:
                self._left = self.frozen()
            self._tail.append("begin")
            self.begin()
        self._is_ready = False
        return self

    def __next__(self) -> object:
        state = self.frozen() if self._is_wanted else None
        if not self._has_run_out:
            self._tail.append("fetch")
        self._given = state, (batch := self.fetch())
        return batch

    def begin(self) -> None:
        self._batches = iter(())  # The old pass's workers end before new ones are forked.
        self._tally, self._witness = Tally(), Witness()
        self._seeds, self.is_first, self._has_run_out = self.generators.states(), True, False
        if not self._is_mixed:
            self._feed.tally = Tally()
        with self._counting():
            self._batches = iter(self.loader)

    def fetch(self) -> object:
        try:
            with self._counting():
                return next(self._batches)
        except StopIteration:
            self._has_run_out = True
            raise

    @contextmanager
    def _counting(self) -> Iterator[None]:
        others = Tally().drain(self._feed.tally) if self._is_mixed else None
        try:
            yield
        finally:
            self._tally.add(own := Tally().drain(self._feed.tally))
            if others:
                self._feed.tally.drain(others).drain(own)

    def after(self, last: Mark, batch: object) -> Mark:
        tally = Tally().drain(self._tally)
        return last.after(tally, self.is_first).witnessed(self._witness, tally, (batch,))

    def go_on(self, entry: Entry, again: Mark) -> None:
        """Lightning's next pass is the one that has just given this batch again."""
        self._again, self._seeds, self._is_ready, self.is_first = again, entry.seeds, True, False

    def expect(self, is_wanted: bool) -> None:
        """Before each of Lightning's fetches. Only a loader that may read a dataset of ours has its state taken."""
        self._is_wanted, self._given = is_wanted, None

    def entry(self, earlier: Entry) -> Entry:
        """After that fetch. One that has run out beside others stays at its last batch."""
        if not self._given:
            return earlier
        (state, batch), before = self._given, self._parts
        mark = self.after(earlier.mark.resumed_as(self._again) if self._again else earlier.mark, batch)
        steps = 1 if self.is_first else earlier.steps + 1
        self._parts = parts = parts_of(batch) if state and mark.may_be_shuffled() else []
        self._given, self._again, self._tail, self.is_first = None, None, [], False
        return Entry(
            mark,
            state,
            earlier.early if steps > 2 else state if steps == 2 else None,
            steps,
            lambda: sorted(checksums(parts) - checksums(before)),
            [each.state for each in self.shuffles],
            self._seeds,
            self.generators.states(),
        )

    def ending(self) -> Ending:
        return Ending(self._left if "begin" in self._tail else self.frozen(), tuple(self._tail))

    def frozen(self) -> Frozen | None:
        """A run that saves no checkpoint needs no state that works. One that does meets the error there."""
        with suppress(Exception):
            self._latest = Frozen([self.loader.state_dict()], self._latest)
            return self._latest
        return None
