"""Under Lightning, each epoch has its own order, and a resume is exact or refused.

Lightning tells a dataset nothing, so an entry point gives every `Trainer` a callback. A pass of the training loader
is told the trainer's position, and notes where it began. The callback holds that against Lightning's own count before
the first step, and saves it in checkpoints. See `journal/lightning.md` and `journal/a-loader-proves-its-place.md`.
"""

import math
import sys
import time
from importlib import import_module
from itertools import filterfalse
from typing import Any

from hedgerow.errors import InvalidInput
from hedgerow.torch import ranks, resumes
from hedgerow.torch.feeds import Feed, feeds, has_a_stock_order, is_torchdatas
from hedgerow.torch.ledgers import Ledger
from hedgerow.torch.marks import Mark
from hedgerow.torch.positions import Pass, Position
from hedgerow.torch.resumes import Epoch

_KEY = "hedgerow"
_STATE = "combined_loader"
"""Where Lightning keeps the state of loaders that have one."""
_NEVER = 2**63 - 1
_TOO_EARLY = (
    "the training loader began before Lightning had loaded the checkpoint, as it does with estimated_stepping_batches"
    " under some strategies: use max_steps in its place"
)
_NOT_BRIEFED = (
    "the training loader began its pass without the trainer, so it knows neither its epoch nor its place: leave"
    " estimated_stepping_batches until the model's setup or later"
)


class _Fit:
    def __init__(self, trainer: Any) -> None:
        self.trainer = trainer
        self.latest: Epoch | None = None
        self.feed = Feed(trainer, Position(0, _NEVER))
        self.ledger = Ledger(self.feed)
        self._marks: list[Mark] = []
        """The checkpoint's for this rank. On another number of ranks, each is held to those of all."""
        self._is_own = True
        """Whether what the checkpoint says is of this rank."""
        self._entered = math.inf
        """Lightning's number for the epoch that it last trained in, or went back into."""
        self._taken = math.inf
        """Lightning's count of all steps, as this epoch began or was resumed."""
        self._is_restored = False
        """Whether the checkpoint has a loader's own state."""
        self._is_loaded = False
        """Whether a checkpoint has been loaded, and is yet to be checked."""
        self._begin_epoch(trainer.current_epoch)

    def _begin_epoch(self, epoch: int, step: int = 0, is_spent: bool = False, counted: int = 0) -> None:
        """The datasets' epoch need not have Lightning's number, nor their `step` be what it has `counted`."""
        self._epoch, self._step, self._is_spent, self._counted = epoch, step, is_spent, counted
        self._stepped_at: int | None = None
        self._awaited: dict[int, int] = {}
        """The checkpoint's datasets that have yet to prove their place, since a wrapper has not begun them."""
        resumed = self.latest.at(step) if step and self.latest and self.latest.began.is_direct else None
        self.feed.position = Position(
            epoch, self.feed.position.outdated, True, resumed, is_resuming=self._is_loaded
        )
        self.ledger.is_inside, self.ledger.sampler_epoch = step > 0, 0

    def load(self, checkpoint: dict[str, Any]) -> None:
        """Lightning goes on with its count of steps if the epoch had not ended, or if it has `max_steps`."""
        if not (counts := _counts(checkpoint)):
            return
        saved = first = checkpoint.get(_KEY) or {}
        has_these_ranks = first.get("world_size") == self.trainer.world_size
        if has_these_ranks:
            saved = first["others"].get(self.trainer.global_rank, first)
        self._is_own = self.trainer.is_global_zero or saved is not first
        if saved and saved["is_counted"] and self.trainer.max_steps != -1:
            _reopen(counts[0])  # Lightning goes back into that epoch, and would count it twice.
        epochs, progress = counts[0]["current"], counts[1]
        steps, total = progress["current"], progress["total"]
        is_last = _is_last(progress)
        is_open = epochs["started"] > epochs["processed"]
        has_ended = epochs["ready"] == epochs["started"] == epochs["processed"]
        goes_on = not has_ended or self.trainer.max_steps != -1
        is_at_a_steps_end = total["ready"] == total["started"] == total["processed"] > total["completed"]
        is_spent = goes_on and is_last and not is_at_a_steps_end
        step = steps["processed"] if goes_on and not is_last else 0
        epoch = own_epoch = epochs["processed"] + (is_open and is_last) - is_spent
        self._is_restored = _STATE in checkpoint["loops"]["fit_loop"].get("state_dict", ())
        if saved:
            self.latest, self.feed.has_read = Epoch.saved(saved), True
            if "mark" in saved and saved["mark"]["number"] and not self.latest.began.is_direct:
                self.ledger.load(saved, None if self._is_own else self.trainer.global_rank)
                self._marks = [self.ledger.mark]
                if not has_these_ranks:
                    self._marks += (
                        [Mark.saved(each["mark"]) for each in first["others"].values()] if step else []
                    )
                has_all = first["world_size"] == 1 or bool(first["others"])
                is_whole = self.ledger.has_own_states = has_these_ranks and has_all
                if step and not is_whole and (not has_all or saved["states"]):
                    raise InvalidInput(resumes.NOT_ALL_RANKS)
                if step and saved["holds_batches"]:
                    raise InvalidInput(resumes.HOLDS_BATCHES)
                if not step and first["states"]:
                    self.ledger.first_pass = "spent" if is_spent else "new"
            elif "mark" not in saved and step and not (self._is_restored or self.latest.began.is_direct):
                began = self.latest.began
                self.ledger.unmarked = began, step - (self.latest.step if began.start else 0)
            epoch = self.latest.began.epoch
            if not (step or is_spent):
                epoch = saved["next_epoch"] or epoch + (steps["processed"] > 0)
        self._is_loaded = True
        self._begin_epoch(max(epoch, 0), step, is_spent, steps["processed"] if goes_on else 0)
        self.ledger.sampler_epoch = max(own_epoch, 0)
        self.ledger.was_cut = self._is_restored and self._has_a_limit() and not (step or is_spent)

    def start(self) -> None:
        epochs = self.trainer.fit_loop.epoch_progress
        is_counted = self._is_spent and not self.latest and epochs.current.processed == epochs.current.started
        if (
            is_counted and self.feed.holds_a_dataset()
        ):  # 0.7.0 saved nothing for a MapDataset, so `load` could not tell.
            _reopen(counts := epochs.state_dict())
            epochs.load_state_dict(counts)
        self._enter()
        self._taken = self.feed.all_steps()
        self._is_restored &= all(hasattr(loader, "load_state_dict") for loader in self.feed.loaders)
        self.ledger.start()
        # A restored pass has ended by itself, unless a limit cut it. torchdata's has used its state up by now.
        is_open = not self._is_restored or (
            self._has_a_limit() and all(map(is_torchdatas, self.feed.loaders))
        )
        is_open |= self.ledger.is_carried_over
        if self._is_spent and is_open and (self.latest or self.feed.holds_a_dataset()):
            self.feed.empty()  # Lightning has gone back into a finished epoch, and takes a batch if there is one.

    def _enter(self) -> None:
        self._entered = self.trainer.fit_loop.epoch_progress.current.processed

    def _has_a_limit(self) -> bool:
        limit = self.trainer.limit_train_batches
        return isinstance(limit, int) or bool(limit < 1)

    def save(self, checkpoint: dict[str, Any]) -> None:
        if self.feed in feeds and not self._stepped_at and self.feed.all_steps() > self._taken:
            self.step(self.trainer.fit_loop.batch_idx)  # Its batch was None, and no hook of ours has run yet.
        self._name_datasets()
        latest, loader = self.latest, self.trainer.train_dataloader
        if not (counts := _counts(checkpoint)) or not (latest or self.feed.holds_a_dataset()):
            return
        epochs, steps = counts
        may_go_on = self._has_a_limit() or hasattr(getattr(loader, "dataset", None), "state_dict")
        is_over = self.feed not in feeds or (_is_last(steps) and not may_go_on)
        if is_torchdatas(loader) and (is_over or (latest and latest.began.is_direct)):
            # Its count includes a batch that Lightning has read ahead, and is 0 once the fit is over. That of an
            # epoch's last step would empty the next epoch.
            checkpoint["loops"]["fit_loop"]["state_dict"].pop(_STATE, None)
        has_ended = epochs["current"]["processed"] > self._entered and steps["current"]["ready"] > 0
        if is_cut := has_ended and self._has_stopped_inside(steps):
            checkpoint["epoch"] = _reopen(epochs)
        if latest:
            is_between = not (is_cut or self._stepped_at or self._step or self._is_spent)
            own = latest._asdict() | {
                "began": latest.began._asdict(),
                "next_epoch": self._epoch if is_between else None,
                "is_counted": has_ended and not is_cut,
                **self.ledger.saved(_is_last(steps)),
            }
            is_urgent = self.feed not in feeds or sys.exc_info()[0] is not None
            others = ranks.gathered(self.trainer, own, self.trainer.global_step, is_urgent)
            checkpoint[_KEY] = own | {"world_size": self.trainer.world_size, "others": others}
            _recount(epochs, steps, is_between)

    def _has_stopped_inside(self, steps: dict[str, Any]) -> bool:
        """Lightning counts an epoch as done even if it left it only to stop, as for `max_time`."""
        trainer = self.trainer
        has_more = not steps["is_last_batch"] and steps["current"]["ready"] < trainer.num_training_batches
        return bool(has_more and (trainer.should_stop or trainer.global_step == trainer.max_steps))

    def _name_datasets(self) -> None:
        """A wrapper may begin some long after the first step."""
        if self.latest and self._stepped_at:
            self.latest = self.latest.having(self.feed.passes())

    def before_step(self, step: int) -> None:
        if not self._stepped_at and self.feed.takes_an_iterator():
            self.ledger.look_ahead()
            step = self.trainer.fit_loop.epoch_loop.batch_progress.current.processed  # not a batch's number
        self.step(step)

    def step(self, step: int) -> None:
        if not self._stepped_at:
            # Lightning skips a batch that is None, so the pass may have begun at an earlier step than this.
            self._first_step(self._counted if step >= self._counted else min(step, self._step))
        elif self._awaited:
            for began in self.feed.passes():
                if began.identity in self._awaited:
                    resumes.require_moved(began, self._awaited.pop(began.identity), self._step)
                    self._require_continued([began])

    def _require_continued(self, passes: list[Pass]) -> None:
        for began in passes:
            for mark in self._marks_for(began):
                resumes.require_continued(mark, began, self.feed.length())

    def _marks_for(self, began: Pass) -> list[Mark]:
        return self._marks if self.ledger.has_own_states else [it.on_rank(began.rank) for it in self._marks]

    def _first_step(self, step: int) -> None:
        self._enter()
        if passes := self.feed.passes():
            behind = [each for each in passes if each.stride and each.epoch < self._epoch]
            if self._is_loaded and not all(map(self.ledger.has_carried, behind)):
                raise InvalidInput(_TOO_EARLY)
            passes = [each if each.stride else each._replace(epoch=self._epoch) for each in passes]
            now = Epoch.of(step, self.trainer.num_training_batches, passes, self.ledger.parts)
            if self._is_loaded:
                self._check(self.latest, now, passes)
            self.latest = now._replace(datasets=self._awaited | now.datasets)
            self.feed.has_read = True
        elif self.feed.direct() is not None and (self._epoch or self._step):
            raise InvalidInput(_NOT_BRIEFED)
        elif self._step and not self._is_restored and self.feed.holds_a_dataset():
            raise InvalidInput(resumes.UNSEEN)
        self._stepped_at, self._is_loaded = time.monotonic_ns(), False
        self.feed.position = Position(*self.feed.position[:2], is_resuming=bool(self._awaited))
        self.ledger.is_inside, self.ledger.sampler_epoch = False, 0

    def _check(self, before: Epoch | None, now: Epoch, passes: list[Pass]) -> None:
        if self._is_spent or (now.step and not self._step and math.isfinite(now.steps)):
            raise InvalidInput(
                f"the checkpoint is from the last of an epoch's {now.step} steps, and an epoch now has {now.steps}, so"
                " Lightning would leave out steps of the next: restore the ranks, rows and limit, or resume from the"
                " end of an epoch"
            )
        if not self._step:
            began = now.began
            # Under a limit, a wrapper's epochs need not be Lightning's.
            is_known = began.is_direct or not self._has_a_limit()
            if before and is_known and began.start and began.epoch > before.began.epoch:
                raise resumes.stale_seek(began, "some")
            for each in filterfalse(self.ledger.has_carried, passes):
                marks = self._marks_for(each) if self._is_own else []
                if each.start and not all(it.is_continued_by(each, self.feed.length()) for it in marks):
                    raise resumes.stale_seek(each, "some")
            return
        if before and not (self._is_own or self._marks):
            # They are the first rank's, and this one may have others.
            before = before._replace(datasets={}, parts=[])
        if before and not before.began.identity and not (before.began.is_direct or self._is_restored):
            before = self._with_a_mark(before, now, passes)
        if before:
            resumes.require_same(before, now, self._is_own)
        if self.ledger.is_replayed:
            return
        if self._is_restored:
            if self.ledger.is_unrestored():
                raise InvalidInput(_TOO_EARLY)
            if len(loaders := self.feed.loaders) > 1 and any(map(has_a_stock_order, loaders)):
                raise InvalidInput(resumes.UNPROVEN_STATES)
            if self.feed.reads_ahead() and now.began.start != self._step * max(now.began.stride, 1):
                raise InvalidInput(resumes.READ_AHEAD)
            return
        resumes.require_place(before, now, passes, self._step)
        if before and self._marks:
            resumes.require_unmoved(before, now, self._marks[0])
            self._require_continued(passes)
            if (first := self.ledger.next_mark) and self._marks[0].is_begun_again_by(first):
                raise InvalidInput(resumes.WALKS_AGAIN)
        if (
            self.ledger.is_empty
            and (not before or before.began.ranks == now.began.ranks)
            and self.trainer.is_global_zero
        ):
            raise InvalidInput(resumes.NOTHING_LEFT)
        named = before.datasets if before else {}
        self._awaited = {each: named[each] for each in named.keys() - now.datasets.keys()}

    def _with_a_mark(self, before: Epoch, now: Epoch, passes: list[Pass]) -> Epoch:
        """What a checkpoint of 0.7.0 would have said, if the ledger has read its steps again."""
        if not (mark := self.ledger.mark).number:
            if before.began.ranks != now.began.ranks and math.isinf(now.steps) and now.began.start:
                resumes.require_counted(before, passes, self._step)
            return before
        self._marks, self.ledger.has_own_states = [mark], True
        return before._replace(
            datasets={name: epoch for name, epoch, _ in mark.streams()},
            parts=[(name, start and 0) for name, start in now.parts],
        )

    def end_epoch(self) -> None:
        if self._is_loaded and not (self._stepped_at or self._step or self._is_spent):
            for began in self.feed.passes():
                if began.start and began.epoch >= self._epoch:
                    raise resumes.stale_seek(began, "all")
            if (
                self._is_restored
                and not self.trainer.should_stop
                and (self.latest or self.feed.holds_a_dataset())
            ):
                raise InvalidInput(resumes.STALE_STATE)
        elif self._is_loaded and self._step and self.feed.passes():
            self.step(self._step)  # Other rows, or a wrong seek, may be why nothing was left.
        self._name_datasets()
        epoch = self.latest.began.epoch if self.latest and self._stepped_at else 0
        if self._stepped_at:
            self.feed.position = self.feed.position._replace(outdated=self._stepped_at)
        self._begin_epoch(max(epoch, self._epoch) + 1)
        self._taken = self.feed.all_steps()
        self.feed.end_epoch()
        if not self._has_stopped_inside(self.trainer.fit_loop.epoch_loop.batch_progress.state_dict()):
            self.ledger.end_epoch()


def _counts(checkpoint: dict[str, Any]) -> tuple[dict[str, Any], dict[str, Any]] | None:
    """Lightning's, of epochs and of steps."""
    loop = checkpoint.get("loops", {}).get("fit_loop", {})
    epochs, steps = loop.get("epoch_progress"), loop.get("epoch_loop.batch_progress")
    return (epochs, steps) if epochs and steps else None


def _is_last(steps: dict[str, Any]) -> bool:
    return bool(steps["is_last_batch"] and steps["current"]["ready"] == steps["current"]["processed"])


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


class _Hooks:
    package: str
    _own: _Fit | None = None
    """It outlives the fit, for a checkpoint that is saved afterwards."""

    def setup(self, trainer: Any, module: object, stage: str) -> None:
        if stage == "fit":
            self._own = _Fit(trainer)
            feeds.append(self._own.feed)

    def on_load_checkpoint(self, trainer: Any, module: object, checkpoint: dict[str, Any]) -> None:
        if self._own and self._own.feed in feeds:
            self._own.load(checkpoint)

    def on_train_start(self, trainer: Any, module: object) -> None:
        if self._own:
            self._own.start()

    def on_train_batch_start(self, trainer: Any, module: object, batch: object, batch_idx: int) -> None:
        if self._own:
            self._own.before_step(batch_idx)

    def on_train_batch_end(
        self, trainer: Any, module: object, outputs: object, batch: object, batch_idx: int
    ) -> None:
        if self._own and batch is None:
            self._own.step(batch_idx)

    def on_train_epoch_end(self, trainer: Any, module: object) -> None:
        if self._own:
            self._own.end_epoch()

    def on_save_checkpoint(self, trainer: Any, module: object, checkpoint: dict[str, Any]) -> None:
        if self._own:
            self._own.save(checkpoint)

    def teardown(self, trainer: Any, module: object, stage: object) -> None:
        if self._own and self._own.feed in feeds:
            feeds.remove(self._own.feed)
            self._own.ledger.close()

    def on_exception(self, trainer: Any, module: object, exception: BaseException) -> None:
        self.teardown(trainer, module, None)

    def __reduce__(self) -> tuple[Any, ...]:
        return callback, (self.package,)


def callback(package: str = "lightning.pytorch") -> object:
    return type("HedgerowEpochs", (_Hooks, import_module(package).Callback), {"package": package})()


def standalone_callback() -> object:
    return callback("pytorch_lightning")
