"""The rule of a resume: inside an epoch, the training loader proves its place or is refused.

There are three proofs. The loader's steps are a dataset's own items, and it began where the checkpoint left it. Or
the loader has a state of its own, which Lightning restored. Or the program moved every dataset by `seek`.
"""

import math
from typing import Any, NamedTuple

from hedgerow.errors import InvalidInput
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

    @classmethod
    def of(cls, step: int, steps: float, passes: list[Pass]) -> "Epoch":
        began = max(passes, key=lambda each: (each.is_direct, each.start > 0, each.stride > 0, each.epoch))
        return cls(step, steps, began, {}).having(passes)

    @classmethod
    def saved(cls, fields: dict[str, Any]) -> "Epoch":
        step, steps, began = fields["step"], fields["steps"], Pass(**fields["began"])
        if not began.identity and (math.isfinite(steps) or began[:2] == (0, 0)):
            step = min(step, began.start // began.stride)  # 0.7.0 did not count first batches that were None.
        return cls(step, steps, began, fields.get("datasets", {}))

    def having(self, passes: list[Pass]) -> "Epoch":
        return self._replace(datasets={each.identity: each.epoch for each in passes} | self.datasets)

    def at(self, step: int) -> Pass:
        return self.began._replace(start=self.began.start + (step - self.step) * self.began.stride)


def require_same(before: Epoch, now: Epoch, is_first_rank: bool, held: set[int]) -> None:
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
        is_other = bool(old - new - held and new - old)
        # Only the first rank's shard is in the checkpoint.
        is_other |= bool(
            is_first_rank and began.is_direct and then.ranks == began.ranks and then.rank != began.rank
        )
    if is_other:
        raise InvalidInput(_OTHER_BATCHES)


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


def require_moved(began: Pass, epoch: int, step: int) -> None:
    """For a dataset that was under way in this epoch of its own, and cannot find its place."""
    if not began.stride:
        raise InvalidInput(_STARTS_AGAIN)
    if not (began.start or began.is_moved) or began.epoch < epoch:
        raise InvalidInput(
            f"Lightning resumes after {step} steps of an epoch, and only a plain DataLoader of one dataset finds its"
            f" place by itself: call seek(epoch, done) on each dataset in train_dataloader, {_OR_ELSE}"
        )


def stale_seek(began: Pass, skipped: str) -> InvalidInput:
    return InvalidInput(
        f"Lightning resumes at the start of an epoch, and seek{began[:2]} skips {skipped} of it: a"
        " checkpoint from an epoch's last step resumes in the next epoch, where done is 0"
    )
