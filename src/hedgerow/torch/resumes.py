"""The rule of a resume under Lightning, and gathering what each rank saves for it.

Only a plain loader resumes inside an epoch: its steps are one dataset's own items, so Lightning's count of them is a
place in that dataset. Any other loader resumes at an epoch's end if it has no state and left no pass open.
It is otherwise refused, unless it is `unchecked`. See `journal/only-a-plain-loader-resumes.md`.
"""

import math
import pickle
from collections.abc import Iterable, Iterator
from datetime import timedelta
from typing import Any, NamedTuple

import torch.distributed

from hedgerow.errors import InvalidInput
from hedgerow.torch.cursors import Pass
from hedgerow.util.names import public

_UNCHECKED = "_hedgerow_unchecked"
_OR_ELSE = "or resume from the end of an epoch"
_KEEP_IT = "give fit hedgerow.torch.unchecked(loader) and keep the place yourself"
_BE_PLAIN = (
    "Only a plain DataLoader of one Batches or IterableDataset has a place that hedgerow can find. Move a wrapper's"
    f" work to collate_fn, mix sources in Batches, {_KEEP_IT}"
)
HAS_A_STATE = (
    "Lightning resumes a loader that has a state of its own, so rows could be repeated and skipped."
    f" {_BE_PLAIN}, or use a loader with no state"
)
MAY_OUTLAST = (
    "the checkpoint does not record that this loader's passes ended with their epoch, and one that outlasts an epoch"
    f" would begin again and repeat rows. {_BE_PLAIN}: if it begins anew in each epoch, it has none to keep"
)
NOT_PLAIN = f"Lightning resumes inside an epoch, where this loader would repeat and skip rows. {_BE_PLAIN}, {_OR_ELSE}"
NO_PLACE = (
    "Lightning resumes inside an epoch, and the checkpoint has no place in it. Only hedgerow 0.8.0 and later save one,"
    " for a plain DataLoader, which with several workers needs batch_size=None and in_order=True. Call"
    f" seek(epoch, done) and {_KEEP_IT}, {_OR_ELSE}"
)
STALE_STATE = (
    "Lightning resumes at the start of an epoch, and the loader's state, from the last step of the one before, skips"
    f" all of it: let state_dict give the next epoch's start there, {_OR_ELSE}"
)


@public("hedgerow.torch")
def unchecked(loader: Any) -> Any:
    """The loader, for Lightning's `fit`, with no check of where it resumes: the program answers for its place.

    Its datasets are still told each epoch. It may be a list, dict or `CombinedLoader` of several.
    """
    if type(loader) is dict:
        return {name: unchecked(each) for name, each in loader.items()}
    if type(loader) in (list, tuple):
        return type(loader)(map(unchecked, loader))
    if type(loader).__name__ == "CombinedLoader":
        loader.flattened = unchecked(list(loader.flattened))
        return loader
    if not isinstance(loader, Iterable) and not hasattr(loader, "__getitem__"):
        raise InvalidInput(f"unchecked takes a training loader, not {loader!r:.80}")
    if hasattr(loader, "load_state_dict") and not hasattr(loader, "__dict__"):
        raise InvalidInput(
            f"unchecked marks a loader that has a state, so {type(loader).__name__} needs a __dict__"
        )
    marked = loader if hasattr(loader, "__dict__") else _Markable(loader)
    vars(marked)[_UNCHECKED] = True
    return marked


def is_unchecked(loader: object) -> bool:
    return _UNCHECKED in getattr(loader, "__dict__", ())


class _Markable:
    """Stands in for a loader that takes no attribute, such as a generator."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __iter__(self) -> Iterator[Any]:
        items: Iterator[Any] = iter(self._loader)
        return items

    def __len__(self) -> int:
        return len(self._loader)


class Epoch(NamedTuple):
    """What was so at the first step that a process took in one of Lightning's epochs."""

    step: int
    steps: float
    """Infinite if the loader has no length and no limit."""
    began: Pass
    is_outlasted: bool = False
    """Whether a later epoch took its steps from this pass, and began none of its own."""

    @classmethod
    def saved(cls, fields: dict[str, Any]) -> "Epoch":
        began = Pass(**{name: fields["began"].get(name, 0) for name in Pass._fields})
        return cls(fields["step"], fields["steps"], began, fields.get("is_outlasted", False))

    @property
    def has_a_place(self) -> bool:
        return bool(self.began.is_direct and self.began.identity)

    def at(self, step: int) -> Pass:
        return self.began._replace(start=self.began.start + (step - self.step) * self.began.stride)


def require_same_place(before: Epoch, now: Epoch, step: int, is_own: bool) -> None:
    """For a plain loader inside an epoch. `is_own` says whether this rank saved `before`."""
    then, began = before.began, now.began
    # Lightning ends an epoch when its own count reaches the loader's length, whatever is left.
    if math.isfinite(now.steps) and (before.steps, then.ranks) != (now.steps, began.ranks):
        raise InvalidInput(
            f"the checkpoint is from inside an epoch of {before.steps} steps on {then.ranks} ranks, and"
            f" Lightning's count would not fit one of {now.steps} on {began.ranks}: resume on"
            f" {then.ranks}, or from the end of an epoch"
        )
    if is_own and (
        then.identity != began.identity or (then.ranks == began.ranks and then.rank != began.rank)
    ):
        raise InvalidInput(
            "the checkpoint is from inside an epoch of other batches, so its place means nothing among these:"
            f" restore the dataset's pins and arguments, {_OR_ELSE}"
        )
    if began[:2] != (wanted := before.at(step)[:2]):
        raise InvalidInput(
            f"Lightning resumes after {step} steps, at {wanted} as (epoch, done), but the dataset is at"
            f" {began[:2]}: resume on {then.ranks} ranks from there, {_OR_ELSE}"
        )


def stale_seek(began: Pass, skipped: str) -> InvalidInput:
    return InvalidInput(
        f"Lightning resumes at the start of an epoch, and seek{began[:2]} skips {skipped} of it: a"
        " checkpoint from an epoch's last step resumes in the next epoch, where done is 0"
    )


# ------------------------------------------------------------------------------------------------------------
# Brings each rank's part of a checkpoint to the first rank, which writes it.
#
# They pass through the process group's store. A collective would lose the checkpoint of a rank that saves alone, as one
# does after an exception.

_PATIENCE = timedelta(seconds=60)
_HASTE = timedelta(seconds=3)


def gathered(trainer: Any, part: dict[str, Any], step: int, is_urgent: bool) -> dict[int, dict[str, Any]]:
    """On the first rank, the parts of all the others, or of none. On any other, its own."""
    if trainer.world_size == 1 or not (
        torch.distributed.is_available() and torch.distributed.is_initialized()
    ):
        return {}
    store = torch.distributed.PrefixStore(
        f"hedgerow/{step}", torch.distributed.distributed_c10d._get_default_store()
    )
    others = range(1, trainer.world_size)
    try:
        if rank := trainer.global_rank:
            store.set(str(rank), pickle.dumps(part))
            return {rank: part}
        store.wait(list(map(str, others)), _HASTE if is_urgent else _PATIENCE)
        parts = {rank: pickle.loads(store.get(str(rank))) for rank in others}
        for rank in others:
            store.delete_key(str(rank))
        return parts
    except RuntimeError:  # A rank is not saving, or is gone.
        return {}
