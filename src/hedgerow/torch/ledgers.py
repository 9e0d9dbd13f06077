"""Marks each batch that Lightning takes from the training loader, and takes a loader with a state back to one.

Lightning has no hook between making the loader and beginning its pass, nor around a fetch. So this extends the step
in which it restores the loaders' states, and there the `CombinedLoader` that it reads them through.
"""

import pickle
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from importlib import import_module
from typing import Any, NamedTuple

import torch

from hedgerow.errors import InvalidInput
from hedgerow.torch import resumes
from hedgerow.torch.feeds import Feed, is_torchdatas
from hedgerow.torch.marks import Mark
from hedgerow.torch.tallies import Tally
from hedgerow.torch.witnesses import Witness, checksums, parts_of

_MOST_REPEATED = 2
"""A loader that counts a batch only when the next is asked for has a state that is one behind."""


class Entry(NamedTuple):
    mark: Mark
    states: bytes | None = None
    """Those of the loaders just before the batch, pickled since they may go on changing."""
    shuffles: list[torch.Tensor] | None = None
    """Those of `_generators`, as the pass began."""
    contents: Callable[[], list[int]] = list
    """If it may be shuffled, checksums of the batch's parts that the one before lacks. Augmentation may change some."""


class Ledger:
    def __init__(self, feed: Feed) -> None:
        self._feed, self._loop = feed, feed.trainer.fit_loop
        self._trained = Entry(Mark(0, [], {}, {}, {}))
        self._ahead: deque[Entry] = deque()
        self._steps: int | None = None
        self._is_first = True
        self._watched: Any = None
        self._shuffles: list[torch.Tensor] = []
        self._last_batch: list[object] = []
        self._again: Mark | None = None
        self._witness = Witness()
        self.parts: list[tuple[int, int | None]] = []
        """`Feed.parts`, before the loader had begun any."""
        self.sampler_epoch = 0
        """Lightning tells the samplers only after it has begun a resumed pass."""
        self.is_inside = False
        """Whether a pass that begins now resumes an epoch."""
        self.was_cut = False
        """Whether the checkpoint's states are those of a pass that a limit ended."""
        self.is_replayed = False
        """Whether the present pass began by giving the checkpoint's last batch again."""
        self.is_empty = False
        """Whether it ended before its first batch."""
        self._loop._load_combined_loader_states = self._prepare

    def close(self) -> None:
        vars(self._loop).pop("_load_combined_loader_states", None)
        self._unwatch()

    @property
    def mark(self) -> Mark:
        """That of the last batch that was trained on."""
        self._settle()
        return self._trained.mark

    @property
    def next_mark(self) -> Mark | None:
        return self._ahead[0].mark if self._ahead else None

    def saved(self) -> dict[str, Any]:
        mark, states = self.mark, self._trained.states
        return {
            "mark": mark.plain(),
            "states": states and pickle.loads(states),
            "shuffles": self._trained.shuffles,
            "contents": self._trained.contents(),
        }

    def load(self, saved: dict[str, Any]) -> None:
        self._trained = Entry(
            Mark.saved(saved["mark"]),
            saved["states"] and pickle.dumps(saved["states"]),
            saved["shuffles"],
            saved["contents"].copy,
        )

    def start(self) -> None:
        self._steps = self._feed.all_steps()
        if (
            self.is_replayed
        ):  # Lightning may have come by its own only since, and would load them in a later epoch.
            self._loop._combined_loader_states_to_load = []

    def is_unrestored(self) -> bool:
        """Whether the pass began before Lightning had the loaders' states."""
        return bool(self._loop._combined_loader_states_to_load)

    def end_epoch(self) -> None:
        self._trained = Entry(self.mark.aged())

    def _settle(self) -> None:
        while self._steps is not None and self._steps < self._feed.all_steps():
            self._steps += 1
            if self._ahead:
                self._trained = self._ahead.popleft()

    def _prepare(self) -> None:
        self._watch(self._loop._combined_loader)
        self.parts = self._feed.parts()
        for loader in self._watched.flattened if self.sampler_epoch and self._is_ours() else ():
            import_module(type(self._loop).__module__)._set_sampler_epoch(loader, self.sampler_epoch)
        if self._goes_back():
            self._loop._combined_loader_states_to_load = []
        type(self._loop)._load_combined_loader_states(self._loop)

    def _watch(self, loader: Any) -> None:
        self._unwatch()
        kind = type(loader)

        def begin(_: Any) -> Any:
            if self._feed.is_fetching():
                self._begin(lambda: kind.__iter__(loader), lambda: kind.__next__(loader))
                return loader
            return kind.__iter__(loader)

        def fetch(_: Any) -> Any:
            return (
                self._fetch(lambda: kind.__next__(loader))
                if self._feed.is_fetching()
                else kind.__next__(loader)
            )

        if self._feed.direct() is None and not self._feed.takes_an_iterator():
            loader.__class__ = type(
                kind.__name__, (kind,), {"__iter__": begin, "__next__": fetch, "_was": kind}
            )
        self._watched = loader

    def _unwatch(self) -> None:
        if hasattr(self._watched, "_was"):
            self._watched.__class__ = self._watched._was
        self._watched = None

    def _is_ours(self) -> bool:
        return self._feed.has_read or bool(self.parts)

    def _has_states(self) -> bool:
        return all(
            hasattr(loader, "state_dict") and hasattr(loader, "load_state_dict")
            for loader in self._watched.flattened
        )

    def _goes_back(self) -> bool:
        is_watched = hasattr(self._watched, "_was")
        return bool(self.is_inside and self._trained.states and is_watched and self._has_states())

    def _begin(self, begin: Callable[[], object], fetch: Callable[[], Any]) -> None:
        self._settle()
        self._ahead.clear()
        self._feed.tally, self._witness = Tally(), Witness()
        self._is_first, self.is_empty, self.is_replayed = not self.is_inside, False, self._goes_back()
        generators = list(_generators(self._watched.flattened))
        if not self.is_replayed:
            self._shuffles = [generator.get_state() for generator in generators]
            if self.was_cut and not self.is_unrestored() and all(map(_only_counts, self._watched.flattened)):
                begin()  # That pass is left, as in an unbroken run.
                for loader in self._watched.flattened:
                    if getattr(loader.sampler, "next_yielded", None):  # torchdata's has yet to use its state.
                        loader.sampler.next_yielded = None
            self.was_cut = False
            begin()
            return
        self._watched._load_state_dicts(self.saved()["states"])
        self._shuffles = self._trained.shuffles or []
        # Before a pass's first batch, a state may still be that of the last pass's end.
        for _ in range(1 + self.mark.is_first):
            for generator, state in zip(generators, self._shuffles, strict=False):
                generator.set_state(state.cpu())
            begin()
            if self._repeats(fetch):
                return
        raise InvalidInput(resumes.NOT_REPEATED)

    def _repeats(self, fetch: Callable[[], Any]) -> bool:
        """The checkpoint has the first rank's mark, so that one decides for all."""
        again, trainer = Mark(0, [], {}, {}, {}), self._feed.trainer
        for _ in range(_MOST_REPEATED):
            is_same = False
            with suppress(StopIteration):
                batch = fetch()
                again = self._after(again, batch)
                is_same = self.mark.is_repeated_by(again, batch)
                if is_same and (contents := self._trained.contents()):
                    is_same = not checksums(parts_of(batch[0])).isdisjoint(contents)
            if trainer.strategy.broadcast(is_same):
                self._again = again
                return True
        return False

    def _fetch(self, fetch: Callable[[], Any]) -> object:
        self._settle()
        is_wanted = (self._is_ours() or not self._trained.mark.number) and self._has_states()
        states = _pickled(self._watched) if is_wanted else None
        try:
            batch = fetch()
        except StopIteration:
            self.is_empty = not self._ahead
            raise
        last = (self._ahead[-1] if self._ahead else self._trained).mark
        last, self._again = last.resumed_as(self._again) if self._again else last, None
        mark, before = self._after(last, batch), self._last_batch
        self._last_batch = parts = parts_of(batch[0]) if states and mark.may_be_shuffled() else []
        self._ahead.append(
            Entry(mark, states, self._shuffles, lambda: sorted(checksums(parts) - checksums(before)))
        )
        self._is_first = False
        return batch

    def _after(self, last: Mark, batch: object) -> Mark:
        tally = Tally().drain(self._feed.tally)
        return last.after(tally, self._is_first).witnessed(self._witness, tally, batch)


def _generators(loaders: list[Any]) -> Iterator[torch.Generator]:
    """Those of the samplers that Lightning divides among the ranks. Its wrapper hides them from a loader's state."""
    for loader in loaders:
        with suppress(AttributeError):
            sampler = getattr(loader.batch_sampler, "sampler", loader.sampler)
            if isinstance(generator := sampler.dataset._sampler.generator, torch.Generator):
                yield generator


def _only_counts(loader: Any) -> bool:
    return is_torchdatas(loader) and not hasattr(loader.dataset, "state_dict")


def _pickled(loader: Any) -> bytes | None:
    """A run that saves no checkpoint needs no state that works. One that does meets the error there."""
    with suppress(Exception):
        return pickle.dumps(loader._state_dicts())
    return None
