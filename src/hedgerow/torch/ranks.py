"""Brings each rank's part of a checkpoint to the first rank, which writes it.

They pass through the process group's store. A collective would lose the checkpoint of a rank that saves alone, as one
does after an exception.
"""

import pickle
from datetime import timedelta
from typing import Any

import torch.distributed

_PIECE_BYTES = 4 << 20  # The store takes no value of over 8 MiB.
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
            _send(store, rank, pickle.dumps(part))
            return {rank: part}
        store.wait(list(map(str, others)), _HASTE if is_urgent else _PATIENCE)
        return {rank: pickle.loads(_received(store, rank)) for rank in others}
    except RuntimeError:  # A rank is not saving, or is gone.
        return {}


def _send(store: Any, rank: int, data: bytes) -> None:
    for at in range(0, len(data), _PIECE_BYTES):
        store.set(f"{rank}/{at}", data[at : at + _PIECE_BYTES])
    store.set(str(rank), str(len(data)))


def _received(store: Any, rank: int) -> bytes:
    keys = [f"{rank}/{at}" for at in range(0, int(store.get(str(rank))), _PIECE_BYTES)]
    data = b"".join(map(store.get, keys))
    for key in str(rank), *keys:
        store.delete_key(key)
    return data
