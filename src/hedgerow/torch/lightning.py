"""Keeps a resume under Lightning from skipping or repeating rows.

It restores its count of steps, and ends the epoch when that reaches the loader's length. On other ranks the length is
another. It tells a dataset nothing, but its loop is among the callers of `len`.
"""

import inspect
from contextlib import suppress
from traceback import walk_stack
from typing import Any, NamedTuple

from hedgerow.errors import InvalidInput

_FIT_LOOPS = ("lightning.pytorch.loops.fit_loop", "pytorch_lightning.loops.fit_loop")


class _Resume(NamedTuple):
    steps: int
    """Those that the checkpoint counts in its epoch."""
    is_last: bool
    length: int
    """That of the training loader which is asking for the dataset's."""
    limit: float
    epoch_steps: int | None
    """Those of all the loaders together, within the limit, once Lightning knows them."""
    serves_next_epoch: bool
    """Lightning also measures loaders that it replaces before that epoch, and their lengths decide nothing."""


def is_a_trial() -> bool:
    """Whether Lightning is calling an `__iter__`, perhaps a wrapper's, only to see that there is one."""
    frames = walk_stack(inspect.currentframe())
    return any(frame.f_code.co_name == "_check_dataloader_iterable" for frame, _ in frames)


def refuse_a_short_next_epoch() -> None:
    """After an epoch's last step, Lightning counts anew only if its count has reached the present length."""
    resume = _resume()
    if resume and resume.is_last and resume.serves_next_epoch and resume.steps < (resume.epoch_steps or 0):
        raise InvalidInput(
            f"the checkpoint is from the last of an epoch's {resume.steps} steps, and an epoch now has"
            f" {resume.epoch_steps}, so Lightning would leave out {resume.steps} of the next: resume with the ranks,"
            " rows and limit that it had, or from the end of an epoch"
        )


def refuse_more_ranks(done: int, ranks: int, items: int) -> None:
    """The checkpoint does not say how many ranks wrote it, but each of its steps took as much for each of them."""
    resume = _resume()
    if not resume or resume.is_last or (isinstance(resume.limit, int) and resume.limit <= resume.length):
        return
    a_step = items // (resume.length + 1) + 1  # The fewest items a step that explain the loader's length.
    before, odd = divmod(done, resume.steps * a_step)
    if before < ranks and not odd and (resume.length - 1) * a_step < items:
        same = f". If the ranks are the same, set limit_train_batches={resume.length}" * (a_step > 1)
        raise InvalidInput(
            f"Lightning resumes at step {resume.steps} and seek at batch {done}, as after a run on {before} ranks."
            f" On {ranks} it could end this epoch early: resume on {before}, or from the end of an epoch{same}"
        )


def _resume() -> _Resume | None:
    """There is one if Lightning is measuring a training loader, and will go on from a count that it restored."""
    frame, measured = inspect.currentframe(), []
    while frame := frame and frame.f_back:
        if frame.f_code is _resume.__code__:
            break
        if frame.f_code.co_name == "__len__":
            measured.append(frame.f_locals.get("self"))
        elif frame.f_code.co_name == "setup_data" and frame.f_globals.get("__name__") in _FIT_LOOPS:
            # These names are private to Lightning. The loaders are also missing while the program makes them.
            with suppress(AttributeError, LookupError, TypeError):
                names = frame.f_locals
                loop, loaders = names["self"], names["combined_loader"].flattened
                if restored := _restored(loop):
                    progress, next_epoch = restored
                    reloads = loop.trainer.reload_dataloaders_every_n_epochs
                    own = [each for each in loaders if any(each is other for other in measured)]
                    return _Resume(
                        progress["current"]["processed"],
                        progress["is_last_batch"],
                        len(own[0]),
                        loop.trainer.limit_train_batches,
                        names.get("max_batches"),
                        not reloads or next_epoch - loop.trainer.current_epoch < reloads,
                    )
    return None


def _restored(loop: Any) -> tuple[dict[str, Any], int] | None:
    """The counts of an unfinished epoch's steps, and the number of the next epoch.

    `estimated_stepping_batches` asks for the length before the loop has been given the checkpoint.
    """
    if loops := loop.trainer._checkpoint_connector._loaded_checkpoint.get("loops"):
        progress, epochs = loops["fit_loop"]["epoch_loop.batch_progress"], loops["fit_loop"]["epoch_progress"]
    elif loop.restarting:
        progress, epochs = loop.epoch_loop.batch_progress.state_dict(), loop.epoch_progress.state_dict()
    else:
        return None
    steps = progress["current"]
    # A step at which the program ends the epoch is processed, but neither started nor completed.
    has_ended = progress["is_last_batch"] and steps["completed"] in (steps["started"], steps["processed"])
    return (progress, epochs["current"]["ready"]) if steps["processed"] and not has_ended else None
