"""The rule of a resume: inside an epoch, the training loader proves its place or is refused.

The proof is in what the datasets gave, never in the program's word. A loader whose steps are a dataset's own items
began where the checkpoint left it. A loader with a state gives the last batch that was trained on again. In any other,
each dataset begins where it had been read to for that batch. A checkpoint of 0.7.0 has no mark of that batch, so
one is made by reading the epoch again. Where that cannot be done, a state or a `seek` is believed.
"""

import math
from typing import Any, NamedTuple

from hedgerow.errors import InvalidInput
from hedgerow.torch.marks import Mark
from hedgerow.torch.positions import Pass

_OR_ELSE = "or resume from the end of an epoch"
_OTHER_BATCHES = (
    "the checkpoint is from inside an epoch of other batches, so its place means nothing among these:"
    f" restore the dataset's pins and arguments, {_OR_ELSE}"
)
_STARTS_AGAIN = (
    "Lightning resumes inside an epoch, but the sampler of a MapDataset starts again unless its loader keeps a state,"
    " so rows would be repeated and skipped: use Batches, or a loader with state_dict and load_state_dict such as"
    f" torchdata's StatefulDataLoader, {_OR_ELSE}"
)
NOT_REPEATED = (
    "Lightning resumes inside an epoch, but the loader's state leads to other batches than the checkpoint's, so rows"
    " would be repeated and skipped: restore the datasets' pins and arguments, and give the sampler a state or a seed"
    f" for each epoch, {_OR_ELSE}"
)
NOT_CARRIED_OVER = (
    "Lightning resumes at the start of an epoch, but the loader's state does not lead to the end of the one before, so"
    " rows could be repeated and skipped: let state_dict hold all that decides the next batch, or use a loader with no"
    " state"
)
STATE_DOES_NOT_FIT = (
    "Lightning resumes at the start of an epoch with other ranks, workers, batches or datasets, which the loader's"
    " state does not fit, and each of its passes goes on from the last, so rows would be repeated: restore those, or to"
    " start the loader afresh, set checkpoint['hedgerow']['states'] to None in on_load_checkpoint"
)
HOLDS_BATCHES = (
    "Lightning resumes inside an epoch, but training_step may have held batches of dataloader_iter that it had yet to"
    f" train on, so they would be skipped: take as many in each step as in the first, {_OR_ELSE}"
)
NOT_ALL_RANKS = (
    "Lightning resumes inside an epoch, but the checkpoint does not have the place of each of these ranks' loaders:"
    f" resume on as many ranks as before, from a checkpoint that all of them saved, {_OR_ELSE}"
)
READ_AHEAD = (
    "Lightning resumes inside an epoch, but the state of a loader with no length counts a batch that was read ahead"
    f" and never trained on: use a loader with no state, and seek(epoch, done), {_OR_ELSE}"
)
UNPROVEN_STATES = (
    "Lightning resumes inside an epoch, but the checkpoint is from 0.7.0 or before, and nothing in it shows that the"
    " states of several loaders lead to their next batches: resume from the end of an epoch"
)
NOTHING_LEFT = (
    "Lightning resumes inside an epoch, but the training loader gives none of the rest: seek a dataset that cycles to"
    f" its start rather than its end, {_OR_ELSE}"
)
WALKS_AGAIN = (
    "Lightning resumes inside an epoch, but the loader reads a MapDataset from the same rows as at the epoch's start,"
    f" so they would be repeated: choose them by the batch, or by a seed that includes done, {_OR_ELSE}"
)
STALE_STATE = (
    "Lightning resumes at the start of an epoch, and the loader's state, from the last step of the one before, skips"
    f" all of it: let state_dict give the next epoch's start there, {_OR_ELSE}"
)
UNSEEN = (
    "Lightning resumes inside an epoch, but the training loader's pass began without the trainer, or in a process of"
    f" the program's own, so its place is unknown: hand fit the DataLoader itself, {_OR_ELSE}"
)


class Epoch(NamedTuple):
    """What was so at the first step that a process took in one of Lightning's epochs."""

    step: int
    steps: float
    """Infinite if the loader has no length and no limit."""
    began: Pass
    datasets: dict[int, int]
    """The epoch of every dataset that the loader has read, by identity. A checkpoint of 0.7.0 names none."""
    parts: list[tuple[int, int | None]]
    """See `Feed.parts`."""

    @classmethod
    def of(cls, step: int, steps: float, passes: list[Pass], parts: list[tuple[int, int | None]]) -> "Epoch":
        began = max(passes, key=lambda each: (each.is_direct, each.start > 0, each.stride > 0, each.epoch))
        return cls(step, steps, began, {}, parts).having(passes)

    @classmethod
    def saved(cls, fields: dict[str, Any]) -> "Epoch":
        step, steps, began = fields["step"], fields["steps"], Pass(**fields["began"])
        if not began.identity and (math.isfinite(steps) or began[:2] == (0, 0)):
            step = min(step, began.start // began.stride)  # 0.7.0 did not count first batches that were None.
        return cls(step, steps, began, fields.get("datasets", {}), fields.get("parts", []))

    def having(self, passes: list[Pass]) -> "Epoch":
        return self._replace(datasets={each.identity: each.epoch for each in passes} | self.datasets)

    def at(self, step: int) -> Pass:
        return self.began._replace(start=self.began.start + (step - self.step) * self.began.stride)


def require_same(before: Epoch, now: Epoch, is_own: bool) -> None:
    """Lightning ends an epoch when its own count reaches the loader's length, whatever is left."""
    then, began = before.began, now.began
    counts_ranks = math.isfinite(now.steps) or not began.stride
    if counts_ranks and (before.steps, then.ranks) != (now.steps, began.ranks):
        raise InvalidInput(
            f"the checkpoint is from inside an epoch of {before.steps} steps on {then.ranks} ranks, and"
            f" Lightning's count would not fit one of {now.steps} on {began.ranks}: resume on"
            f" {then.ranks}, or from the end of an epoch"
        )
    if not before.datasets:
        is_other = bool(then.is_direct and then.sequence != began.sequence)
    else:
        old, new = before.datasets.keys(), now.datasets.keys()
        is_other = bool(old - new - dict(now.parts).keys() and new - old - dict(before.parts).keys())
        is_other |= _has_other_parts(before, now)
        is_other |= bool(is_own and began.is_direct and then.ranks == began.ranks and then.rank != began.rank)
    if is_other:
        raise InvalidInput(_OTHER_BATCHES)


def _has_other_parts(before: Epoch, now: Epoch) -> bool:
    """Whether one was replaced, or an index leads to another. A wrapper may make or drop some as it goes."""
    old, new = dict(before.parts), dict(now.parts)
    indexed = [[name for name in each if old.get(name, 0) is new.get(name, 0) is None] for each in (old, new)]
    return indexed[0] != indexed[1] or bool(old.keys() - new and new.keys() - old - before.datasets.keys())


def require_continued(mark: Mark, began: Pass, length: int | None) -> None:
    if began.stride and not mark.is_continued_by(began, length):
        place = mark.places_of(began.identity, began.rank)[-1]
        if not (starts := mark.starts(place, began.end, length)):
            raise InvalidInput(
                "Lightning resumes inside an epoch, but a wrapper held rows back, or gave out other than as many as it"
                " read and kept no ids, or its workers read unevenly, so a seek could repeat or skip rows: keep id in"
                " its batches, or give the"
                f" loader a state that holds those rows, {_OR_ELSE}"
            )
        done = starts[0] if len(starts) == 1 else f"{starts[0]} to {starts[-1]}"
        raise InvalidInput(
            f"the checkpoint's last step left a dataset at ({place.stream.epoch}, {done}) as (epoch, done), but it"
            f" now begins at {began[:2]}, so rows would be repeated or skipped: call seek with that place, {_OR_ELSE}"
        )


def require_unmoved(before: Epoch, now: Epoch, mark: Mark) -> None:
    """For the datasets that the loader had yet to read, such as the later parts of a chain."""
    starts = dict(before.parts)
    for name, start in now.parts:
        places = [place for place in mark.places if place.stream.identity == name]
        is_read = any(not place.is_old or start in mark.starts(place, 0, None) for place in places)
        if start and not is_read and start != starts.get(name, start):
            raise InvalidInput(
                f"the checkpoint's steps had read nothing of a dataset that now begins at done={start}, so rows would"
                f" be skipped: give each dataset's seek its own count, {_OR_ELSE}"
            )


def require_place(before: Epoch | None, now: Epoch, passes: list[Pass], step: int) -> None:
    """For a loader that has no state of its own."""
    began, named = now.began, before.datasets if before else {}
    if began.is_direct and before and before.began.is_direct:
        wanted = before.at(step)[:2]
    else:
        for each in passes:
            if each is began or each.identity in named:
                require_moved(
                    each._replace(is_moved=each.is_moved and each is not began),
                    named.get(each.identity, 0),
                    step,
                )
        if before or not math.isfinite(now.steps):
            return
        wanted = began.epoch, step * began.stride  # Only the `start` can show on how many ranks it was saved.
    if began[:2] != wanted:
        raise InvalidInput(
            f"Lightning resumes after {step} steps, at {wanted} as (epoch, done), but the dataset is at"
            f" {began[:2]}: resume on {before.began.ranks if before else 'the same'} ranks from there, {_OR_ELSE}"
        )


def require_counted(before: Epoch, passes: list[Pass], step: int) -> None:
    """For a checkpoint of 0.7.0 on other ranks, which cannot read the old ranks' batches again."""
    starts = {each.identity: each.start for each in passes}.values()
    if before.at(step).start not in (*starts, sum(starts)):
        raise InvalidInput(
            f"the checkpoint is from 0.7.0, and on other ranks only a seek to done={before.at(step).start}, one batch"
            f" for each step, is known to repeat and skip no rows: resume on {before.began.ranks} ranks, {_OR_ELSE}"
        )


def require_moved(began: Pass, epoch: int, step: int) -> None:
    """For a dataset that was under way in this epoch of its own, and cannot find its place."""
    if not began.stride:
        if not began.is_moved:
            raise InvalidInput(_STARTS_AGAIN)
    elif not (began.start or began.is_moved) or began.epoch < epoch:
        raise InvalidInput(
            f"Lightning resumes after {step} steps of an epoch, and only a plain DataLoader of one dataset finds its"
            f" place by itself: call seek(epoch, done) on each dataset in train_dataloader, {_OR_ELSE}"
        )


def stale_seek(began: Pass, skipped: str) -> InvalidInput:
    return InvalidInput(
        f"Lightning resumes at the start of an epoch, and seek{began[:2]} skips {skipped} of it: a"
        " checkpoint from an epoch's last step resumes in the next epoch, where done is 0"
    )
