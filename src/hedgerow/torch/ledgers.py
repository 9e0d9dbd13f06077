"""Marks each batch that Lightning takes from the training loader, and takes a loader with a state back to one.

Lightning has no hook between making the loader and beginning its pass, nor around a fetch. So this extends the step
in which it restores the loaders' states, and there the `CombinedLoader` that it reads them through.
"""

import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any, Literal, NamedTuple

from hedgerow.errors import InvalidInput
from hedgerow.torch import resumes
from hedgerow.torch.callers import caller
from hedgerow.torch.endings import end_other_pass, end_pass
from hedgerow.torch.feeds import Feed, Ours, is_stream, is_torchdatas, length_of
from hedgerow.torch.marks import Mark
from hedgerow.torch.positions import Pass, Position, checksum
from hedgerow.torch.replays import Replay
from hedgerow.torch.tallies import Tally
from hedgerow.torch.tracks import Ending, Entry, Track
from hedgerow.torch.undoing import attributes_as_now
from hedgerow.torch.witnesses import Witness

_TRIAL_STEPS = 32


class _Preparation(NamedTuple):
    """A trainer may be pickled for a spawned worker, which gets Lightning's own step."""

    run: Callable[[], None]
    loop: Any

    def __call__(self) -> None:
        self.run()

    def __reduce__(self) -> tuple[Any, ...]:
        return partial, (type(self.loop)._load_combined_loader_states, self.loop)


class _Step(NamedTuple):
    """What is known of one of Lightning's batches."""

    mark: Mark = Mark(0, [], {}, {}, {})
    entries: tuple[Entry, ...] = ()
    """One for each loader that has a state."""
    epoch: int = 0
    """The one that its datasets were told."""
    spent: tuple[bool, ...] = ()
    """Which of several loaders had run out, and begun again. An epoch with no length ends once all have."""

    def has_states(self) -> bool:
        return bool(self.entries) and all(each.state for each in self.entries)

    def aged(self) -> "_Step":
        entries = tuple(each._replace(mark=each.mark.aged()) for each in self.entries)
        return self._replace(mark=self.mark.aged(), entries=entries)


class Ledger:
    def __init__(self, feed: Feed) -> None:
        self._feed, self._loop = feed, feed.trainer.fit_loop
        self._trained = _Step()
        self._ahead: deque[_Step] = deque()
        self._steps: int | None = None
        self._is_first = True
        self._watched: Any = None
        self._tracks: list[Track] = []
        self._is_mixed = False
        """Whether a loader has no state."""
        self._has_ended = False
        """Whether the epoch of the last trained batch has."""
        self._endings: list[Ending] = []
        self._is_as_left = False
        """Whether the loaders have begun no pass since that batch."""
        self._takes: list[int] = []
        """How many batches the first step of this pass took, and the fewest that a later one did."""
        self._early: list[object] = []
        self._has_begun = False
        self._is_over = False
        """Whether the present pass is that of an epoch which has ended."""
        self._layout = self._saved_layout = 0, 0, 0
        """Checksums of what a state is good for: the kinds of loaders, their ranks and datasets, and their shapes."""
        self._saved_names: set[int] = set()
        self._witness = Witness()
        self.parts: list[tuple[int, int | None]] = []
        """`Feed.parts`, before the loader had begun any."""
        self.sampler_epoch = 0
        """Lightning tells the samplers only after it has begun a resumed pass."""
        self.is_inside = False
        """Whether a pass that begins now resumes an epoch."""
        self.first_pass: Literal["spent", "new"] | None = None
        """In a resume between two epochs, which of them Lightning begins a pass for."""
        self.has_own_states = False
        """Whether the checkpoint is of as many ranks, and has each one's part."""
        self._is_left_to_lightning = False
        """Whether Lightning would restore the first rank's states, as it does from an epoch's last step."""
        self.unmarked: tuple[Pass, int] | None = None
        """For a checkpoint of 0.7.0, where a pass began, and the steps that it took from there."""
        self.is_carried_over = False
        """Whether the loaders were taken through the end of the checkpoint's epoch."""
        self.was_cut = False
        """Whether the checkpoint's states are those of a pass that a limit ended."""
        self.is_replayed = False
        """Whether the present pass began by giving the checkpoint's last batch again."""
        self.is_empty = False
        """Whether it ended before its first batch."""
        self._loop._load_combined_loader_states = _Preparation(self._prepare, self._loop)

    def close(self) -> None:
        vars(self._loop).pop("_load_combined_loader_states", None)
        self._unwatch()

    @property
    def mark(self) -> Mark:
        """That of the last batch that was trained on."""
        self._settle()
        return self._trained.mark.aged() if self._has_ended else self._trained.mark

    @property
    def next_mark(self) -> Mark | None:
        return self._ahead[0].mark if self._ahead else None

    def saved(self, is_last: bool) -> dict[str, Any]:
        """`is_last` says whether the last trained batch was its epoch's."""
        self._settle()
        if is_last or self._has_ended:
            self._note_endings()
        mark, entries, epoch, spent = self._trained
        entries = entries if self._trained.has_states() else ()
        first, fewest = (*self._takes, 1, 1)[:2]
        return {
            "mark": mark.plain(),
            "states": [each.state.thawed()[0] for each in entries if each.state] or None,
            "entries": [each.plain() for each in entries],
            "endings": [each.plain() for each in self._endings],
            "told": epoch,
            "spent": spent,
            "has_ended": self._has_ended,
            "layout": self._layout,
            "holds_batches": first > fewest,
        }

    def load(self, saved: dict[str, Any], rank: int | None) -> None:
        """`rank` is this one's, if that is another's part."""
        mark = Mark.saved(saved["mark"])
        self._trained = _Step(
            mark if rank is None else mark.on_rank(rank),
            tuple(map(Entry.saved, saved["states"] or (), saved["entries"])),
            saved["told"],
            tuple(saved["spent"]),
        )
        self._endings = [Ending.saved(*each) for each in saved["endings"]]
        self._has_ended, self._saved_layout = saved["has_ended"], tuple(saved["layout"])
        self._saved_names = set(saved["datasets"])

    def start(self) -> None:
        self._steps = self._feed.all_steps()
        if self.is_carried_over and self._is_reloaded():
            self._loop._last_train_dl_reload_epoch = -math.inf  # Only `train_dataloader` knows what it keeps.
        if self.is_replayed or self.is_carried_over:
            # Lightning may have come by its own only since, and would load them in a later epoch.
            self._loop._combined_loader_states_to_load = []

    def look_ahead(self) -> None:
        """A step that fetches for itself has yet to do so, and only a batch shows where its datasets begin."""
        if self._is_ours() and not self._ahead:
            with suppress(StopIteration):
                self._early = [self._feed.fetch_uncounted()]

    def is_unrestored(self) -> bool:
        """Whether the pass began before Lightning had the loaders' states."""
        return bool(self._loop._combined_loader_states_to_load)

    def has_carried(self, began: Pass) -> bool:
        """Whether a loader's state has chosen where this dataset begins a new epoch."""
        if not self.is_carried_over:
            return False
        pairs = zip(self._tracks, self._trained.entries, strict=False)
        kept = [entry.mark for track, entry in pairs if self._may_keep(track.loader)]
        return len(kept) == len(self._watched.flattened) or any(
            it.places_of(began.identity, began.rank) for it in kept
        )

    def end_epoch(self) -> None:
        self._settle()
        self._has_ended = True
        self._note_endings()

    def _note_endings(self) -> None:
        if self._is_as_left and self._trained.has_states():
            self._endings = [each.ending() for each in self._tracks]

    def _settle(self) -> None:
        while self._steps is not None and self._steps < self._feed.all_steps():
            self._steps += 1
            taken = len(self._ahead) if len(self._ahead) > 1 and self._feed.takes_an_iterator() else 1
            if self._ahead:
                self._takes = [*self._takes[:1], min([taken, *self._takes[1:]])]
                self._trained, self._has_ended = [self._ahead.popleft() for _ in range(taken)][-1], False
                self._endings, self._is_as_left = [], True

    def _prepare(self) -> None:
        self._watch(self._loop._combined_loader)
        self.parts = self._feed.parts()
        loaders = list(filter(_has_a_state, self._watched.flattened))
        shapes = [
            (length_of(it), getattr(it, "num_workers", 0), getattr(it, "batch_size", 0)) for it in loaders
        ]
        self._layout = (
            checksum([type(each).__name__ for each in loaders]),
            checksum(caller().ranks, [name for name, _ in self.parts]),
            checksum(shapes),
        )
        if self.sampler_epoch and self._is_ours():
            self._tell_samplers(self.sampler_epoch)
        self._is_left_to_lightning = bool(
            self._loop.restarting and self._loop._combined_loader_states_to_load
        )
        if self._goes_back() or self._carries_over():
            self._loop._combined_loader_states_to_load, self.was_cut = [], False
        elif self.is_inside and self._is_mixed and self._is_left_to_lightning:
            self._load_beside_seeks(self._loop._combined_loader_states_to_load)
        type(self._loop)._load_combined_loader_states(self._loop)

    def _load_beside_seeks(self, states: list[object]) -> None:
        """Beside a loader with no state, each stream has its `seek`. torchdata's count would skip as many again."""
        if len(states) == len(self._tracks):
            entries = self._trained.entries if self._can_replay() else [Entry()] * len(states)
            for track, entry, state in zip(self._tracks, entries, states, strict=True):
                loader = track.loader
                is_counted = _only_counts(loader) and is_stream(loader.dataset)
                is_sought = isinstance(loader.dataset, Ours) and loader.dataset._next_start()
                if not (is_counted and (entry.mark.places or is_sought)):
                    loader.load_state_dict(state)
            self._loop._combined_loader_states_to_load = []

    def _tell_samplers(self, epoch: int) -> None:
        for loader in self._watched.flattened:
            import_module(type(self._loop).__module__)._set_sampler_epoch(loader, epoch)

    def _watch(self, loader: Any) -> None:
        self._unwatch()
        kind = type(loader)

        def begin(loader: Any) -> Any:
            if self._feed.is_fetching():
                self._begin(partial(begin_with, loader), lambda: kind.__next__(loader))
                return loader
            return kind.__iter__(loader)

        def begin_with(loader: Any, stand_ins: Sequence[object] = ()) -> None:
            loaders, tracks = loader._flattened, iter(self._tracks)
            loader._flattened = stand_ins or [next(tracks) if _has_a_state(it) else it for it in loaders]
            try:
                kind.__iter__(loader)
            finally:
                loader._flattened = loaders

        def fetch(loader: Any) -> Any:
            return (
                self._fetch(lambda: kind.__next__(loader))
                if self._feed.is_fetching()
                else kind.__next__(loader)
            )

        def reduce(loader: Any, _: int) -> tuple[Any, ...]:
            return object.__new__, (kind,), vars(loader)

        if self._feed.direct() is None:
            self._is_mixed = not all(map(_has_a_state, loader.flattened))
            self._tracks = [
                Track(it, self._feed, self._is_mixed) for it in loader.flattened if _has_a_state(it)
            ]
            loader.__class__ = type(
                kind.__name__,
                (kind,),
                {"__iter__": begin, "__next__": fetch, "__reduce_ex__": reduce, "_was": kind},
            )
        self._watched = loader

    def _unwatch(self) -> None:
        if hasattr(self._watched, "_was"):
            self._watched.__class__ = self._watched._was
        for track in self._tracks:
            track.close()
        self._watched, self._tracks, self._is_as_left = None, [], False

    def _is_ours(self) -> bool:
        return self._feed.has_read or bool(self.parts)

    def _can_replay(self) -> bool:
        return self._trained.has_states() and len(self._tracks) == len(self._trained.entries)

    def _goes_back(self) -> bool:
        return self.is_inside and self._can_replay() and not self._is_mixed

    def _carries_over(self) -> bool:
        """Whether these are the loaders of the epoch that has ended, and may keep something of it."""
        if self._has_begun or not (self.first_pass and self._can_replay()):
            return False
        if self._is_unchanged() or all(
            _only_counts(it.loader) and is_stream(it.loader.dataset) for it in self._tracks
        ):
            return True  # If only so that Lightning gives the old passes' states to no new one.
        is_akin = self._layout[0] == self._saved_layout[0] and self._saved_names & dict(self.parts).keys()
        if not is_akin or self._is_reloaded() or self._is_left_to_lightning:
            return False
        return any(self._may_keep(each.loader) for each in self._tracks)

    def _may_keep(self, loader: Any) -> bool:
        """torchdata would read the whole epoch of a stream with no state again, for nothing."""
        return not _only_counts(loader) or (self._is_unchanged() and not is_stream(loader.dataset))

    def _is_unchanged(self) -> bool:
        return self.has_own_states and self._layout == self._saved_layout

    def _is_reloaded(self) -> bool:
        every = self._feed.trainer.reload_dataloaders_every_n_epochs
        return bool(every and self.first_pass == "new" and self.sampler_epoch % every == 0)

    def _begin(self, begin: Callable[..., object], fetch: Callable[[], Any]) -> None:
        def begin_anew() -> None:
            if self._is_mixed:
                self._feed.tally, self._witness = Tally(), Witness()
            begin()

        def read(steps: int) -> Mark | None:
            begin_anew()
            mark = Mark(0, [], {}, {}, {})
            with suppress(StopIteration):
                for _ in range(steps):
                    mark = self._after(mark, fetch())
                return mark
            return None

        self._settle()
        self._ahead.clear()
        self._takes, self._early, self._is_over, self._is_as_left = [], [], False, False
        self._is_first, self.is_empty, self.is_replayed = not self.is_inside, False, self._goes_back()
        if self.is_replayed or self._carries_over():
            # Lightning asks a pass for its length, even if it is over or refused.
            begin(
                [
                    iter(()) if size is None else range(size)
                    for size in map(length_of, self._watched.flattened)
                ]
            )
        if self.is_replayed:
            self._go_back()
        elif self.unmarked and self.is_inside and not self._tracks:
            self._make_mark(read, *self.unmarked)
        elif self._carries_over():
            self._carry_over()
            self._is_over = self.first_pass == "spent" or self._is_reloaded()
        elif self.was_cut and not self.is_unrestored() and all(map(_only_counts, self._watched.flattened)):
            begin()  # That pass is left, as in an unbroken run.
            for loader in self._watched.flattened:
                if getattr(loader.sampler, "next_yielded", None):  # torchdata's has yet to use its state.
                    loader.sampler.next_yielded = None
        self.was_cut, self._has_begun = False, True
        if not self._is_over:
            begin_anew()
        if self.is_inside and len(self._spent()) == len(self._trained.spent):
            self._spent()[:] = self._trained.spent

    def _go_back(self) -> None:
        for track, entry in zip(self._tracks, self._trained.entries, strict=True):
            if not (again := Replay(track, entry).run()):
                raise InvalidInput(resumes.NOT_REPEATED)
            track.go_on(entry, again)

    def _make_mark(self, read: Callable[[int], Mark | None], began: Pass, steps: int) -> None:
        """Read the epoch again, if the program's `seek` is known, and the loader reads alike each time."""
        self.unmarked, feed = None, self._feed
        seeks = [start for _, start in self.parts if start is not None]
        # The checkpoint says where only one dataset began.
        is_known = any(seeks) and not (began.start and len(seeks) > 1)
        if not is_known or feed.holds_a_pass() or feed.takes_an_iterator():
            return
        undo = attributes_as_now(feed.wrappers())  # One may have been told its place for one pass only.

        def trial(steps: int) -> Mark | None:
            try:
                return read(steps)
            finally:
                undo()

        with feed.rewound(began.start):
            one, other = (trial(min(steps, _TRIAL_STEPS)) for _ in range(2))
            is_as_then = all(it.ranks == began.ranks and it.start in (0, began.start) for it in feed.passes())
            if one and other and one.streams() == other.streams() and is_as_then:
                mark = trial(steps) if steps > _TRIAL_STEPS else one
                self._trained = _Step(Mark.saved(mark.plain())) if mark else self._trained
        feed.end_epoch()

    def _carry_over(self) -> None:
        """End the old passes as the checkpoint's run did. Only a loader knows what of one lasts into the next."""
        position, fits = self._feed.position, self.has_own_states and self._layout[1] == self._saved_layout[1]
        self._feed.position = Position(self._trained.epoch, time.monotonic_ns(), True)
        self._tell_samplers(self.sampler_epoch - (self.first_pass == "new"))
        endings = self._endings or [Ending(None, ())] * len(self._tracks)
        for track, entry, ending in zip(self._tracks, self._trained.entries, endings, strict=True):
            if not self._may_keep(track.loader):
                continue
            if not self._is_unchanged():
                if not end_other_pass(Replay(track, entry), ending, fits):
                    raise InvalidInput(resumes.STATE_DOES_NOT_FIT)
            elif not (end_pass(Replay(track, entry), ending) or self._is_reloaded()):
                raise InvalidInput(resumes.NOT_CARRIED_OVER)
        outdated = time.monotonic_ns()
        self._tell_samplers(self.sampler_epoch)
        self._feed.position, self.is_carried_over = position._replace(outdated=outdated), True
        self._feed.end_epoch()

    def _fetch(self, fetch: Callable[[], Any]) -> object:
        if self._is_over:
            raise StopIteration
        if self._early:
            return self._early.pop()
        self._settle()
        for track in self._tracks:
            track.expect(self._is_ours() or not self._trained.mark.number)
        try:
            batch = fetch()
        except StopIteration:
            self.is_empty = not self._ahead
            raise
        last = self._ahead[-1] if self._ahead else self._trained.aged() if self._has_ended else self._trained
        earlier = last.entries if len(last.entries) == len(self._tracks) else [Entry()] * len(self._tracks)
        entries = tuple(map(Track.entry, self._tracks, earlier))
        if not self._is_mixed:
            mark = Mark(last.mark.number + 1, [it for each in entries for it in each.mark.places], {}, {}, {})
        else:
            mark = self._after(last.mark, batch)
        self._ahead.append(_Step(mark, entries, self._feed.position.epoch, tuple(self._spent())))
        self._is_first = False
        return batch

    def _spent(self) -> list[bool]:
        return getattr(self._watched._iterator, "_consumed", [])

    def _after(self, last: Mark, batch: Any) -> Mark:
        tally = Tally().drain(self._feed.tally)
        return last.after(tally, self._is_first).witnessed(self._witness, tally, batch)


def _has_a_state(holder: object) -> bool:
    return hasattr(holder, "state_dict") and hasattr(holder, "load_state_dict")


def _only_counts(loader: Any) -> bool:
    return is_torchdatas(loader) and not hasattr(loader.dataset, "state_dict")
