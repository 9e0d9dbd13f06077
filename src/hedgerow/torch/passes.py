"""What the iterable datasets share: where the next pass starts, and who takes part in it."""

import os
import time
from abc import abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from typing import Any, NamedTuple
from weakref import WeakSet

import torch.utils.data

from hedgerow.client.reading.failing import StaysFailed
from hedgerow.client.snapshot import whole_number
from hedgerow.errors import InvalidInput
from hedgerow.torch.callers import Caller, caller, calling_loader
from hedgerow.torch.lightning import is_a_trial, refuse_a_short_next_epoch

_MOST_WORKERS = 1024


class Point(NamedTuple):
    epoch: int = 0
    start: int = 0
    chosen: int = 0
    """When it was chosen, which tells it from an earlier point with the same values."""


class Cursor:
    """The point at which the next pass starts. Its `start` serves that pass alone.

    A rank shares it with its loader's workers, since those may persist, and only they know that a pass began.
    Any other process, and any copy of the dataset, has its own.
    """

    def __init__(self, point: Point, layout: tuple[int, int]) -> None:
        self._allocate(point, layout)
        _cursors.add(self)

    def _allocate(self, point: Point, layout: tuple[int, int]) -> None:
        self._latest = torch.zeros(3, dtype=torch.int64).share_memory_()
        self._layout = torch.zeros(2, dtype=torch.int64).share_memory_()
        # When the last point to be used was chosen, a name for the pass that used it, and the former by worker.
        self._used = torch.zeros(2 + _MOST_WORKERS, dtype=torch.int64).share_memory_()
        self.layout = layout
        self.move(point.epoch, point.start)

    @property
    def layout(self) -> tuple[int, int]:
        """The ranks and workers that a `start` refers to, or zeros."""
        ranks, workers = self._layout.tolist()
        return ranks, workers

    @layout.setter
    def layout(self, layout: tuple[int, int]) -> None:
        self._layout.numpy()[:] = layout

    @property
    def is_used(self) -> bool:
        return int(self._used[0]) >= self._point.chosen

    @property
    def point(self) -> Point:
        return self._point._replace(start=0) if self.is_used else self._point

    def move(self, epoch: int, start: int) -> None:
        self._point, self._persisted = Point(epoch, start, time.monotonic_ns()), False
        self._latest.numpy()[:] = self._point

    @contextmanager
    def begin(self) -> Iterator[Point]:
        """Every worker of one pass gets the same point. It is used up, unless the pass is refused."""
        info = torch.utils.data.get_worker_info()
        worker, name = (info.id, info.seed - info.id) if info else (0, -1)
        # A worker may be slow to start, so its first pass is the one that was next when it was made.
        point = Point(*self._latest.tolist()) if self._persisted else self._point
        self._persisted = info is not None
        used = self._used.numpy()
        is_first = used[2 + worker] < point.chosen and (used[0] < point.chosen or used[1] == name)
        yield point if is_first else point._replace(start=0)
        if is_first:
            used[1] = name
            used[0] = max(used[0], point.chosen)
            used[2 + worker] = point.chosen

    def detach(self) -> None:
        self._allocate(self.point, self.layout)


_cursors: WeakSet[Cursor] = WeakSet()


def _after_fork() -> None:
    if _cursors and calling_loader() is None:
        for cursor in _cursors:
            cursor.detach()


os.register_at_fork(after_in_child=_after_fork)


class Resumable(torch.utils.data.IterableDataset):  # type: ignore[misc]
    _derived: tuple[str, ...] = ()
    """Cached properties. They go to a loader's workers, but into no pickle that may outlive this release."""

    def __init__(self, shard: tuple[int, int] | None) -> None:
        self._shard = shard
        self._cursor = Cursor(Point(), (0, 0))
        self._is_explicit = False
        self._spawner: Caller | None = None

    def __getstate__(self) -> dict[str, Any]:
        if calling_loader():
            return vars(self) | {"_spawner": self._caller()}
        explicit = self._is_explicit and not self._cursor.is_used
        copied = tuple(self._cursor.point), self._cursor.layout
        lasting = {name: value for name, value in vars(self).items() if name not in self._derived}
        return lasting | {"_cursor": copied, "_is_explicit": explicit, "_spawner": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        if self._spawner is None:
            point, layout = state["_cursor"]
            self._cursor = Cursor(Point(*point), layout)

    def _move(self, epoch: int, start: int) -> None:
        """Accelerate announces each pass by its own count from 0, which yields to what the program asked for."""
        is_explicit = not self._caller().loader.prepared
        if is_explicit or not self._is_explicit or self._cursor.is_used:
            self._cursor.move(whole_number("epoch", epoch, 0), start)
            self._is_explicit = is_explicit

    def _caller(self) -> Caller:
        return self._spawner or caller()

    def __iter__(self) -> Iterator[Any]:
        if is_a_trial() and not torch.utils.data.get_worker_info():
            # A pass uses up its start, so this one begins only if a wrapper does read it.
            return StaysFailed(chain.from_iterable(map(self._begin, [self._caller()])))
        return self._begin(self._caller())

    def _begin(self, found: Caller) -> Iterator[Any]:
        info = torch.utils.data.get_worker_info()
        loader = found.loader._replace(workers=info.num_workers if info else 1)
        with self._cursor.begin() as (epoch, start, _):
            if start and loader.workers > 1 and (loader.batch_size > 1 or not loader.in_order):
                raise InvalidInput(
                    "to resume, a loader with several workers needs batch_size=None and in_order=True"
                )
            return StaysFailed(
                self._read(found._replace(loader=loader), info.id if info else 0, epoch, start)
            )

    @abstractmethod
    def _read(self, caller: Caller, worker: int, epoch: int, start: int) -> Iterator[Any]:
        """One worker's items in a pass."""

    def _length(self, items: list[int]) -> int:
        """The length from which the calling loader gets its own right, given how many items each worker has.

        Lightning ends an epoch at that length, and each worker has a last batch of its own.
        """
        refuse_a_short_next_epoch()
        loader = self._caller().loader
        size = loader.batch_size
        return size * sum(count // size if loader.drop_last else -(-count // size) for count in items)
