"""Brings each rank's part of a checkpoint to the first rank, which writes it.

They pass through the process group's store. A collective would lose the checkpoint of a rank that saves alone, as one
does after an exception.
"""

import pickle
from datetime import timedelta
from typing import Any

import torch.distributed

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
