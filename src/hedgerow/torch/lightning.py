"""The length that Lightning needs of a dataset when it resumes from a checkpoint.

It restores its own count of the epoch's steps, and ends the epoch when that reaches the loader's length. On another
number of ranks the two are of different units. It tells a dataset nothing, but its loop is among the callers.
"""

import inspect
from typing import Any

from hedgerow.errors import InvalidInput

_FIT_LOOPS = ("lightning.pytorch.loops.fit_loop", "pytorch_lightning.loops.fit_loop")


def steps_to_report(whole: int, left: int | None) -> int:
    """Given this rank's steps in a whole epoch, and those that are left if the next pass starts inside one."""
    if (loop := _asking_loop()) is None or (progress := _restored(loop)) is None:
        return whole
    taken = int(progress["current"]["processed"])
    if not progress["is_last_batch"]:
        needed = whole if left is None else taken + left
    elif progress["current"]["completed"] < taken < whole:
        needed = (
            taken + whole
        )  # It goes on to the next epoch, but starts its count anew only if that is full.
    else:
        return whole
    if loop.trainer.reload_dataloaders_every_n_epochs == 1:
        return needed
    if needed > whole:  # This length will serve for every epoch.
        raise InvalidInput(
            f"Lightning resumes at step {taken} of {whole}, and would leave out the last {needed - whole}:"
            " pass reload_dataloaders_every_n_epochs=1 to the Trainer, or resume on as many ranks as before"
        )
    return whole


def _asking_loop() -> Any:
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code.co_name == "setup_data" and frame.f_globals.get("__name__") in _FIT_LOOPS:
            return frame.f_locals["self"]
    return None


def _restored(loop: Any) -> Any:
    """`estimated_stepping_batches` asks for the length before the loop has been given the checkpoint."""
    if loops := loop.trainer._checkpoint_connector._loaded_checkpoint.get("loops"):
        return loops["fit_loop"]["epoch_loop.batch_progress"]
    return loop.epoch_loop.batch_progress.state_dict() if loop.restarting else None
