"""Whether a pass is open: it has items left, and something still refers to it."""

import math
import weakref
from collections.abc import Callable, Iterator
from itertools import cycle
from types import GeneratorType
from typing import Any

from torch.utils.data.dataloader import _BaseDataLoaderIter

from hedgerow.client.reading.failing import StaysFailed


class Items(StaysFailed[Any]):
    """One pass of a dataset, in one process. `left` is infinite if only its end will tell."""

    def __init__(self, items: Iterator[Any], left: float, on_close: Callable[[], None]) -> None:
        super().__init__(items)
        self._left, self.close_once = left, weakref.finalize(self, on_close)
        self.close_once.atexit = False
        self._count(0)

    def __next__(self) -> Any:
        try:
            item = super().__next__()
        except StopIteration:
            self.close_once()
            raise
        self._count(1)  # Lightning never asks a loader with a length for more than that.
        return item

    def _count(self, taken: int) -> None:
        self._left -= taken
        if self._left <= 0:
            self.close_once()


PASSES = Items, _BaseDataLoaderIter
"""These know whether they are open, whatever iterators they refer to."""


def length(loader: Any) -> float:
    try:
        return len(loader)
    except (TypeError, NotImplementedError):
        return math.inf


def is_open(iterator: Any) -> bool:
    """It is false for any object but an iterator that has a place of its own."""
    if (kind := type(iterator)) is Items:
        return bool(iterator.close_once.alive)
    if kind is GeneratorType:
        return iterator.gi_frame is not None
    if not issubclass(kind, _BaseDataLoaderIter):
        return kind is cycle or (hasattr(kind, "__length_hint__") and iterator.__length_hint__() > 0)
    if not hasattr(iterator, "_hedgerow_loader"):
        return bool(iterator._num_yielded < length(iterator))
    has_tasks = iterator._rcvd_idx < iterator._send_idx
    return bool(has_tasks and iterator._num_yielded < length(iterator._hedgerow_loader()))
