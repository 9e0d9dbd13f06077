"""Under Lightning, each epoch has its own order, and a resume is exact or refused.

Lightning tells a dataset nothing, so an entry point gives every `Trainer` a callback. A pass that begins while the
trainer trains asks for its `position`, and notes on its cursor where it began. The callback holds that against
Lightning's own count before the first step, and saves it in checkpoints. See `journal/lightning.md`.
"""

import math
import time
from contextlib import suppress
from importlib import import_module
from inspect import signature
from typing import Any, NamedTuple

import torch
from torch.utils.data import ConcatDataset, DataLoader, Subset

from hedgerow.errors import InvalidInput
from hedgerow.torch.cursors import Pass, Point, cursors

_KEY = "hedgerow"
_STATE = "combined_loader"
"""Where Lightning keeps the state of loaders that have one."""
_NEVER = 2**63 - 1
_MOST_EMPTY_PASSES = 100
"""Lightning begins a few. An endless wrapper would ask for ever, and is refused at its first step instead."""
_OR_ELSE = "or resume from the end of an epoch"
_TOO_EARLY = (
    "the training loader began before Lightning had loaded the checkpoint, as it does with estimated_stepping_batches"
    " under some strategies: use max_steps in its place"
)
_STARTS_AGAIN = (
    "Lightning resumes inside an epoch, but the sampler of a MapDataset's DataLoader starts again, so rows would be"
    f" repeated and skipped: use Batches or torchdata's StatefulDataLoader, {_OR_ELSE}"
)


class Indexed:
    """A dataset whose order is its sampler's."""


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
        self._entered = math.inf
        """Lightning's number for the epoch that it last trained in, or went back into."""
        self._is_restored = False
        """Whether the checkpoint has a loader's own state."""
        self._is_loaded = False
        """Whether a checkpoint has been loaded, and is yet to be checked."""
        self._is_late = False
        """Whether a pass began before the checkpoint was loaded."""
        self._shared = torch.tensor([0, _NEVER], device="cpu")
        with suppress(
            RuntimeError
        ):  # The datasets need shared memory, but a trainer of other data may have none.
            self._shared.share_memory_()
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
        saved = checkpoint.get(_KEY)
        if saved and saved["is_counted"] and self.trainer.max_steps != -1:
            _reopen(counts[0])  # Lightning goes back into that epoch, and would count it twice.
        epochs, progress = counts[0]["current"], counts[1]
        steps, total = progress["current"], progress["total"]
        is_last = progress["is_last_batch"] and steps["ready"] == steps["processed"]
        is_open = epochs["started"] > epochs["processed"]
        has_ended = epochs["ready"] == epochs["started"] == epochs["processed"]
        goes_on = not has_ended or self.trainer.max_steps != -1
        is_at_a_steps_end = total["ready"] == total["started"] == total["processed"] > total["completed"]
        is_spent = goes_on and is_last and not is_at_a_steps_end
        step = steps["processed"] if goes_on and not is_last else 0
        epoch = epochs["processed"] + (is_open and is_last) - is_spent
        self._is_restored = _STATE in checkpoint["loops"]["fit_loop"].get("state_dict", ())
        if saved:
            self.latest = _Epoch(saved["step"], saved["steps"], Pass(**saved["began"]))
            epoch = self.latest.began.epoch
            if not (step or is_spent):
                epoch = saved["next_epoch"] or epoch + (steps["processed"] > 0)
        self._is_loaded, self._is_late = True, any(cursor.trained for cursor in cursors)
        self._begin_epoch(max(epoch, 0), step, is_spent)

    def enter(self) -> None:
        self._entered = self.trainer.fit_loop.epoch_progress.current.processed

    def save(self, checkpoint: dict[str, Any]) -> None:
        latest, loader = self.latest, self.trainer.train_dataloader
        if not (counts := _counts(checkpoint)) or not (latest or _is_sampled(loader)):
            return
        if _is_torchdatas(loader) and (self not in _fits or (latest and latest.began.is_direct)):
            # Its count includes a batch that Lightning has read ahead, and is 0 once the fit is over.
            checkpoint["loops"]["fit_loop"]["state_dict"].pop(_STATE, None)
        epochs, steps = counts
        has_ended = epochs["current"]["processed"] > self._entered and steps["current"]["ready"] > 0
        if is_cut := has_ended and self._has_stopped_inside(steps):
            checkpoint["epoch"] = _reopen(epochs)
        if latest:
            is_between = not (is_cut or self._stepped_at or self._step or self._is_spent)
            checkpoint[_KEY] = latest._asdict() | {
                "began": latest.began._asdict(),
                "next_epoch": int(self._shared[0]) if is_between else None,
                "is_counted": has_ended and not is_cut,
            }
            _recount(epochs, steps, is_between)

    def _has_stopped_inside(self, steps: dict[str, Any]) -> bool:
        """Lightning counts an epoch as done even if it left it only to stop, as for `max_time`."""
        trainer = self.trainer
        has_more = not steps["is_last_batch"] and steps["current"]["ready"] < trainer.num_training_batches
        return bool(has_more and (trainer.should_stop or trainer.global_step == trainer.max_steps))

    def position(self, dataset: object) -> Position:
        if self._stepped_at:
            return Position(self._shared)
        is_direct, latest = dataset is not None and self._dataset() is dataset, self.latest
        resumed = (
            latest.at(self._step) if self._step and is_direct and latest and latest.began.is_direct else None
        )
        self._asked += 1
        is_spent = self._is_spent and not self._is_restored and self._asked <= _MOST_EMPTY_PASSES
        return Position(self._shared, True, is_spent, is_direct, resumed)

    def step(self, step: int) -> None:
        if self._stepped_at:
            return
        self.enter()
        loader = self.trainer.train_dataloader
        self._is_restored &= hasattr(loader, "load_state_dict")
        if self._step and not self._is_restored and _is_sampled(loader):
            raise InvalidInput(_STARTS_AGAIN)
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
        if before and before.began.is_direct and before.began.sequence != began.sequence:
            raise InvalidInput(
                "the checkpoint is from inside an epoch of other batches, so its place means nothing among these:"
                f" restore the dataset's rows and arguments, {_OR_ELSE}"
            )
        if self._is_restored:
            return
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
        if self._is_loaded and not (self._stepped_at or self._step or self._is_spent):
            for began in (cursor.trained for cursor in cursors):
                if began and began.start and began.epoch >= int(self._shared[0]):
                    raise InvalidInput(
                        f"Lightning resumes at the start of an epoch, and seek{began[:2]} skips all of it: a"
                        " checkpoint from an epoch's last step resumes in the next epoch, where done is 0"
                    )
        epoch = self.latest.began.epoch if self.latest and self._stepped_at else 0
        if self._stepped_at:
            self._shared[1] = self._stepped_at
        self._begin_epoch(max(epoch, int(self._shared[0])) + 1)

    def _dataset(self) -> object:
        """The one whose items are the steps, if there is one."""
        if "dataloader_iter" in signature(self.trainer.lightning_module.training_step).parameters:
            return None
        loader = self.trainer.train_dataloader
        is_plain = type(loader) is DataLoader or (
            _is_torchdatas(loader) and not hasattr(loader.dataset, "state_dict")
        )
        return loader.dataset if is_plain else loader


def _is_torchdatas(loader: object) -> bool:
    return isinstance(loader, DataLoader) and type(loader).__module__.startswith("torchdata.")


def _is_sampled(source: object) -> bool:
    """Whether an indexed dataset is read by PyTorch's samplers. Those of the program's own may find their place."""
    if isinstance(source, DataLoader):
        samplers = filter(lambda each: each is not None, (source.sampler, source.batch_sampler))
        are_stock = all(type(each).__module__.startswith(("torch.", "torchdata.")) for each in samplers)
        return are_stock and _is_indexed(source.dataset)
    loaders = (
        source.values() if isinstance(source, dict) else source if isinstance(source, list | tuple) else ()
    )
    return any(map(_is_sampled, loaders))


def _is_indexed(dataset: object) -> bool:
    if isinstance(dataset, ConcatDataset):
        return any(map(_is_indexed, dataset.datasets))
    return _is_indexed(dataset.dataset) if isinstance(dataset, Subset) else isinstance(dataset, Indexed)


def _counts(checkpoint: dict[str, Any]) -> tuple[dict[str, Any], dict[str, Any]] | None:
    """Lightning's, of epochs and of steps."""
    loop = checkpoint.get("loops", {}).get("fit_loop", {})
    epochs, steps = loop.get("epoch_progress"), loop.get("epoch_loop.batch_progress")
    return (epochs, steps) if epochs and steps else None


def _reopen(epochs: dict[str, Any]) -> int:
    """Count the last epoch as under way, and return its number."""
    epoch: int = epochs["current"]["processed"] - 1
    for count in epochs.values():
        count.update(ready=epoch + 1, started=epoch + 1, processed=epoch, completed=epoch)
    return epoch


def _recount(epochs: dict[str, Any], steps: dict[str, Any], is_between: bool) -> None:
    """Lightning finds its place by how many epochs and steps have begun, beyond those that have ended.

    Some resumes leave that off by one for good, and the next would then repeat a step, or skip or repeat an epoch.
    """
    current, total = steps["current"], steps["total"]
    for stage in "ready", "started", "processed":
        total[stage] = total["completed"] + current[stage] - current["completed"]
    is_inside = not is_between and epochs["current"]["processed"] == epochs["current"]["completed"]
    for count in epochs.values():
        count["ready"] = count["started"] = count["processed"] + is_inside


_fits: list[_Fit] = []
"""Those under way. A callback may run one inside another."""


def position(dataset: object) -> Position | None:
    return _fits[-1].position(dataset) if _fits and _fits[-1].trainer.training else None


class _Hooks:
    package: str
    _own: _Fit | None = None
    """It outlives the fit, for a checkpoint that is saved afterwards."""

    def setup(self, trainer: Any, module: object, stage: str) -> None:
        if stage == "fit":
            self._own = _Fit(trainer)
            _fits.append(self._own)

    def on_load_checkpoint(self, trainer: Any, module: object, checkpoint: dict[str, Any]) -> None:
        if self._own and self._own in _fits:
            self._own.load(checkpoint)

    def on_train_start(self, trainer: Any, module: object) -> None:
        if self._own:
            self._own.enter()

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
        if self._own and self._own in _fits:
            _fits.remove(self._own)

    def on_exception(self, trainer: Any, module: object, exception: BaseException) -> None:
        self.teardown(trainer, module, None)

    def __reduce__(self) -> tuple[Any, ...]:
        return callback, (self.package,)


def callback(package: str = "lightning.pytorch") -> object:
    return type("HedgerowEpochs", (_Hooks, import_module(package).Callback), {"package": package})()


def standalone_callback() -> object:
    return callback("pytorch_lightning")
