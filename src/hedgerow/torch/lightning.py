"""The steps that Lightning has already counted, when it resumes inside an epoch.

It restores that count, and ends the epoch when it reaches the loader's length. On more ranks the length is shorter,
so the epoch would end early. It tells a dataset nothing, but its loop is among the callers of `len`.
"""

import inspect
from contextlib import suppress
from typing import Any

from torch.utils.data import DataLoader

_FIT_LOOPS = ("lightning.pytorch.loops.fit_loop", "pytorch_lightning.loops.fit_loop")


def restored_steps(dataset: object) -> int:
    """It is 0 unless a step is an item of this dataset, and the dataset's length ends the epoch."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code.co_name == "setup_data" and frame.f_globals.get("__name__") in _FIT_LOOPS:
            # These names are private to Lightning. The loaders are also missing while the program makes them.
            with suppress(AttributeError, LookupError, TypeError):
                loop, loaders = frame.f_locals["self"], frame.f_locals["combined_loader"].flattened
                if _reads_only(loaders, dataset) and _is_unlimited(loop.trainer.limit_train_batches):
                    return _steps(loop)
    return 0


def _reads_only(loaders: list[Any], dataset: object) -> bool:
    loader, others = loaders[0], loaders[1:]
    is_plain = type(loader) is DataLoader and loader.batch_size in (None, 1)
    return not others and is_plain and loader.dataset is dataset


def _is_unlimited(limit: object) -> bool:
    return isinstance(limit, float) and limit == 1


def _steps(loop: Any) -> int:
    """`estimated_stepping_batches` asks for the length before the loop has been given the checkpoint."""
    if loops := loop.trainer._checkpoint_connector._loaded_checkpoint.get("loops"):
        progress = loops["fit_loop"]["epoch_loop.batch_progress"]
    elif loop.restarting:
        progress = loop.epoch_loop.batch_progress.state_dict()
    else:
        return 0
    return 0 if progress["is_last_batch"] else int(progress["current"]["processed"])
