"""Under Lightning, each epoch has its own order, and a resume is exact or refused.

Lightning tells a dataset nothing, so an entry point gives every `Trainer` a callback. A pass that begins while the
trainer trains asks for its `position`, and notes on its cursor where it began. The callback holds that against
Lightning's own count before the first step, and saves it in checkpoints. See `journal/lightning.md`.
"""

import math
import time
from importlib import import_module
from inspect import signature
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader

from hedgerow.errors import InvalidInput
from hedgerow.torch.cursors import Pass, Point, cursors

_KEY = "hedgerow"
_NEVER = 2**63 - 1
_MOST_EMPTY_PASSES = 100
"""Lightning begins a few. An endless wrapper would ask for ever, and is refused at its first step instead."""
_OR_ELSE = "or resume from the end of an epoch"
_TOO_EARLY = (
    "the training loader began before Lightning had loaded the checkpoint, as it does with estimated_stepping_batches"
    " under some strategies: use max_steps in its place"
)


class Position(NamedTuple):
    """Where the trainer is."""

    shared: torch.Tensor
    """Its epoch, and the time before which a choice of an earlier one is outdated. Workers that persist see both."""
    is_before_a_step: bool = False
    """Of this epoch, in this process. Lightning begins passes that it never reads, and those use up no `seek`."""
    is_spent: bool = False
    """Whether Lightning has gone back into an epoch that the checkpoint had finished. The pass is empty."""
    is_direct: bool = False
    """Whether its steps are the dataset's own items, or a plain `DataLoader`'s batches of them."""
    resumed: Pass | None = None
    """Where the checkpoint left a direct dataset."""

    @property
    def epoch(self) -> int:
        return int(self.shared[0])

    def place(self, point: Point, is_explicit: bool) -> tuple[int, int]:
        """The epoch and start of a pass."""
        if point.epoch < self.epoch and (not is_explicit or point.chosen < int(self.shared[1])):
            point = Point(self.epoch)
        return (self.resumed if self.resumed and not point.start else point)[:2]


class _Epoch(NamedTuple):
    """What was so at the first step that a process took in one of Lightning's epochs."""

    step: int
    steps: float
    """Infinite if the loader has no length and no limit."""
    began: Pass

    def at(self, step: int) -> Pass:
        return self.began._replace(start=self.began.start + (step - self.step) * self.began.stride)


class _Fit:
    def __init__(self, trainer: Any) -> None:
        self.trainer = trainer
        self.latest: _Epoch | None = None
        self._is_loaded = False
        """Whether a checkpoint has been loaded, and is yet to be checked."""
        self._is_late = False
        """Whether a pass began before the checkpoint was loaded."""
        self._shared = torch.tensor([0, _NEVER]).share_memory_()
        self._begin_epoch(trainer.current_epoch)

    def _begin_epoch(self, epoch: int, step: int = 0, is_spent: bool = False) -> None:
        """The datasets' epoch need not have Lightning's number."""
        self._shared[0], self._step, self._is_spent = epoch, step, is_spent
        self._stepped_at: int | None = None
        self._asked = 0
        for cursor in cursors:
            cursor.trained = None

    def load(self, checkpoint: dict[str, Any]) -> None:
        """Lightning goes on with its count of steps if the epoch had not ended, or if it has `max_steps`."""
        if not (counts := _counts(checkpoint)):
            return
        epochs, progress = counts[0]["current"], counts[1]
        steps, total = progress["current"], progress["total"]
        is_last = progress["is_last_batch"] and steps["ready"] == steps["processed"]
        is_open = epochs["started"] > epochs["processed"]
        goes_on = {epochs["ready"], epochs["started"]} != {
            epochs["processed"]
        } or self.trainer.max_steps != -1
        is_at_a_steps_end = total["ready"] == total["started"] == total["processed"] > total["completed"]
        is_spent = goes_on and is_last and not is_at_a_steps_end
        step = steps["processed"] if goes_on and not is_last else 0
        epoch = epochs["processed"] + (is_open and is_last) - is_spent
        if saved := checkpoint.get(_KEY):
            self.latest = _Epoch(saved["step"], saved["steps"], Pass(**saved["began"]))
            epoch = self.latest.began.epoch
            if not (step or is_spent):
                epoch = saved["next_epoch"] or epoch + (steps["processed"] > 0)
        self._is_loaded, self._is_late = True, any(cursor.trained for cursor in cursors)
        self._begin_epoch(max(epoch, 0), step, is_spent)

    def save(self, checkpoint: dict[str, Any]) -> None:
        if latest := self.latest:
            is_between = not (self._stepped_at or self._step or self._is_spent)
            next_epoch = int(self._shared[0]) if is_between else None
            checkpoint[_KEY] = latest._asdict() | {"began": latest.began._asdict(), "next_epoch": next_epoch}
            if counts := _counts(checkpoint):
                _recount(*counts, is_between, by_epochs=self.trainer.max_steps == -1)

    def position(self, dataset: object) -> Position:
        if self._stepped_at:
            return Position(self._shared)
        is_direct, latest = dataset is not None and self._dataset() is dataset, self.latest
        resumed = (
            latest.at(self._step) if self._step and is_direct and latest and latest.began.is_direct else None
        )
        self._asked += 1
        is_spent = self._is_spent and self._asked <= _MOST_EMPTY_PASSES
        return Position(self._shared, True, is_spent, is_direct, resumed)

    def step(self, step: int) -> None:
        if self._stepped_at:
            return
        self._stepped_at, before = time.monotonic_ns(), self.latest
        if passes := [began for cursor in cursors if (began := cursor.trained)]:
            began = max(passes, key=lambda each: (each.is_direct, each.start > 0, each.epoch))
            now = _Epoch(step, self.trainer.num_training_batches, began)
            if self._is_loaded:
                self._check(before, now)
            self.latest, self._is_loaded, self._is_late = now, False, False
        elif self._is_late:
            raise InvalidInput(_TOO_EARLY)

    def _check(self, before: _Epoch | None, now: _Epoch) -> None:
        """Lightning ends an epoch when its own count reaches the loader's length, whatever is left."""
        began, has_length = now.began, math.isfinite(now.steps)
        if self._is_spent or (now.step and not self._step and has_length):
            raise InvalidInput(
                f"the checkpoint is from the last of an epoch's {now.step} steps, and an epoch now has {now.steps}, so"
                f" Lightning would leave out steps of the next: restore the ranks, rows and limit, {_OR_ELSE}"
            )
        if not self._step:
            return
        if has_length and before and (before.steps, before.began.ranks) != (now.steps, began.ranks):
            raise InvalidInput(
                f"the checkpoint is from inside an epoch of {before.steps} steps on {before.began.ranks} ranks, and"
                f" Lightning's count would not fit one of {now.steps} on {began.ranks}: resume on"
                f" {before.began.ranks}, or from the end of an epoch"
            )
        if hasattr(self.trainer.train_dataloader, "load_state_dict"):
            return  # Lightning has restored it.
        if began.is_direct and before and before.began.is_direct:
            wanted = before.at(self._step)[:2]
        elif has_length and not before:  # Only the `start` can show on how many ranks it was saved.
            wanted = began.epoch, self._step * began.stride
        elif began.start:
            return
        else:
            raise InvalidInput(
                f"Lightning resumes after {self._step} steps of an epoch, and only a plain DataLoader of one dataset"
                f" finds its place by itself: call seek(epoch, done) in train_dataloader, {_OR_ELSE}"
            )
        if began[:2] != wanted:
            raise InvalidInput(
                f"Lightning resumes after {self._step} steps, at {wanted} as (epoch, done), but the dataset is at"
                f" {began[:2]}: resume on {before.began.ranks if before else 'the same'} ranks from there, {_OR_ELSE}"
            )

    def end_epoch(self) -> None:
        epoch = self.latest.began.epoch if self.latest and self._stepped_at else 0
        if self._stepped_at:
            self._shared[1] = self._stepped_at
        self._begin_epoch(max(epoch, int(self._shared[0])) + 1)

    def _dataset(self) -> object:
        """The one whose items are the steps, if there is one."""
        if "dataloader_iter" in signature(self.trainer.lightning_module.training_step).parameters:
            return None
        loader = self.trainer.train_dataloader
        return loader.dataset if type(loader) is DataLoader else loader


def _counts(checkpoint: dict[str, Any]) -> tuple[dict[str, Any], dict[str, Any]] | None:
    """Lightning's, of epochs and of steps."""
    loop = checkpoint.get("loops", {}).get("fit_loop", {})
    epochs, steps = loop.get("epoch_progress"), loop.get("epoch_loop.batch_progress")
    return (epochs, steps) if epochs and steps else None


def _recount(epochs: dict[str, Any], steps: dict[str, Any], is_between: bool, by_epochs: bool) -> None:
    """Lightning finds its place by how many epochs and steps have begun, beyond those that have ended.

    Some resumes leave that off by one for good, and the next would then repeat a step, or skip or repeat an epoch.
    """
    current, total = steps["current"], steps["total"]
    for stage in "ready", "started", "processed":
        total[stage] = total["completed"] + current[stage] - current["completed"]
    if by_epochs:
        is_inside = not is_between and epochs["current"]["processed"] == epochs["current"]["completed"]
        for count in epochs["current"], epochs["total"]:
            count["ready"] = count["started"] = count["processed"] + is_inside


_fit: _Fit | None = None


def position(dataset: object) -> Position | None:
    return _fit.position(dataset) if _fit and _fit.trainer.training else None


class _Hooks:
    package: str
    _own: _Fit | None = None
    """It outlives the fit, for a checkpoint that is saved afterwards."""

    def setup(self, trainer: Any, module: object, stage: str) -> None:
        global _fit
        if stage == "fit":
            _fit = self._own = _Fit(trainer)

    def on_load_checkpoint(self, trainer: Any, module: object, checkpoint: dict[str, Any]) -> None:
        if self._own and self._own is _fit:
            self._own.load(checkpoint)

    def on_train_batch_start(self, trainer: Any, module: object, batch: object, batch_idx: int) -> None:
        if self._own:
            self._own.step(batch_idx)

    def on_train_epoch_end(self, trainer: Any, module: object) -> None:
        if self._own:
            self._own.end_epoch()

    def on_save_checkpoint(self, trainer: Any, module: object, checkpoint: dict[str, Any]) -> None:
        if self._own:
            self._own.save(checkpoint)

    def teardown(self, trainer: Any, module: object, stage: object) -> None:
        global _fit
        if self._own and self._own is _fit:
            _fit = None

    def on_exception(self, trainer: Any, module: object, exception: BaseException) -> None:
        self.teardown(trainer, module, None)

    def __reduce__(self) -> tuple[Any, ...]:
        return callback, (self.package,)


def callback(package: str = "lightning.pytorch") -> object:
    return type("HedgerowEpochs", (_Hooks, import_module(package).Callback), {"package": package})()


def standalone_callback() -> object:
    return callback("pytorch_lightning")
