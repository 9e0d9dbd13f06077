"""Where a dataset's next pass starts, in memory that a rank shares with its loader's workers."""

import math
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import NamedTuple
from weakref import WeakSet

import numpy as np
import torch.utils.data

from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.torch.callers import calling_fetcher, calling_loader

_MOST_WORKERS = 1024
_POINTS_KEPT = 64
"""The rank may choose more before a worker has begun its pass."""
_SPENT = (
    "the last pass of this dataset began inside epoch {}, and this one would repeat that from its start. Call seek or"
    " set_epoch before each pass, and look at a batch only before that"
)
_RECORD = np.dtype(
    [
        ("points", np.int64, (_POINTS_KEPT, 3)),
        ("layout", np.int64, (2, 2)),
        # When the last point to be used was chosen, a name for the pass that used it, when the last point that a
        # trainer took was chosen, and the first of these by worker.
        ("used", np.int64, (3 + _MOST_WORKERS,)),
    ]
)
_MOST_RECORDS_A_BLOCK = 512


def shared_zeros(kind: torch.dtype, *shape: int) -> torch.Tensor:
    """New shared memory is zero already. Filling a large tensor would use OpenMP, which hangs in a forked child."""
    storage = torch.UntypedStorage._new_shared(math.prod(shape) * kind.itemsize)
    return torch.empty(0, dtype=kind, device="cpu").set_(storage, 0, shape)


class _Blocks:
    """Hands out records of shared memory. A block holds a file descriptor, so each is twice as large as the last.

    A record is never used again, since a worker may still write to it. A block is freed with its last cursor.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._block = torch.zeros(0, device="cpu")
        self._taken = 0

    def take(self) -> tuple[torch.Tensor, int]:
        with self._lock:
            if self._taken == len(self._block):
                records = min(2 * self._taken, _MOST_RECORDS_A_BLOCK) or 1
                self._block, self._taken = shared_zeros(torch.uint8, records, _RECORD.itemsize), 0
            self._taken += 1
            return self._block, self._taken - 1


class Point(NamedTuple):
    epoch: int = 0
    start: int = 0
    chosen: int = 0
    """When it was chosen, which tells it from an earlier point with the same values."""


class Cursor:
    """The point at which the next pass starts. A `start` serves that pass alone, and the one after needs a new point.

    A rank shares it with its loader's workers, since those may persist, and only they know that a pass began.
    Any other process, and any copy of the dataset, has its own.
    """

    _last: tuple[int, object] | None = None

    def __init__(self, point: Point, layout: tuple[int, int], is_spent: bool = False) -> None:
        self._allocate(point, layout, is_spent)
        cursors.add(self)

    def _allocate(self, point: Point, layout: tuple[int, int], is_spent: bool) -> None:
        # A view of the record alone would send a spawned worker the block's descriptor once for each dataset.
        self._block, self._record = _blocks.take()
        self.layout = layout
        self.move(point.epoch, point.start)
        if is_spent:
            self._shared("used")[0] = self._point.chosen

    def _shared(self, field: str) -> I64:
        numbers: I64 = self._block.numpy()[self._record].view(_RECORD)[field][0]
        return numbers

    @property
    def layout(self) -> tuple[int, int]:
        """The ranks and workers that a `start` refers to, or zeros."""
        ranks, workers = self._shared("layout")[0].tolist()
        return ranks, workers

    @layout.setter
    def layout(self, layout: tuple[int, int]) -> None:
        self._shared("layout")[:] = layout

    @property
    def latest_layout(self) -> tuple[int, int]:
        """The same, or those of a later pass that may prove to be only a look."""
        ranks, workers = self._shared("layout")[1].tolist()
        return ranks, workers

    @latest_layout.setter
    def latest_layout(self, layout: tuple[int, int]) -> None:
        self._shared("layout")[1] = layout

    @property
    def is_used(self) -> bool:
        return int(self._shared("used")[0]) >= self._point.chosen

    @property
    def is_spent(self) -> bool:
        """Whether a pass has begun inside an epoch, and no trainer knows where the next belongs."""
        return bool(self._point.start) and self.is_used and int(self._shared("used")[2]) < self._point.chosen

    @property
    def point(self) -> Point:
        return self._point._replace(start=0) if self.is_used and not self.is_spent else self._point

    def move(self, epoch: int, start: int) -> None:
        self._point, self._persisted = Point(epoch, start, time.monotonic_ns()), False
        points = self._shared("points")
        points[points[:, 2].argmin()] = self._point
        self._is_the_ranks = torch.utils.data.get_worker_info() is None

    @contextmanager
    def begin(self, briefed: int, feeds_a_trainer: bool, holds: bool) -> Iterator[Point]:
        """Every worker of one pass gets the same point. It is used up, unless the pass is refused.

        `briefed` is when the rank began the pass, or 0. A pass that `holds` gets the point though it was used.
        """
        info = torch.utils.data.get_worker_info()
        worker, name = (info.id, briefed or info.seed - info.id) if info else (0, -1)
        # A wrapper may begin the dataset again within one pass of a worker.
        fetcher = calling_fetcher() if info else None
        is_again, self._last = info is not None and self._last == (name, fetcher), (name, fetcher)
        # A worker may be slow, so its point is the one that was next when it was briefed, or else when it was made.
        points = sorted(
            (Point(*each) for each in self._shared("points").tolist() if each[2]), key=attrgetter("chosen")
        )
        point = points[-1] if self._persisted else self._point
        if briefed and self._is_the_ranks and not is_again:
            point = next((each for each in reversed(points) if each.chosen <= briefed), point)
        self._persisted = info is not None
        used = self._shared("used")
        if briefed and self._is_the_ranks:
            is_new = not is_again and point.chosen <= briefed
        else:
            is_new = used[3 + worker] < point.chosen
        is_first = is_new and (used[0] < point.chosen or used[1] == name)
        if feeds_a_trainer:
            used[2] = max(used[2], point.chosen)
        elif point.start and not is_first and used[2] < point.chosen:
            raise InvalidInput(_SPENT.format(point.epoch))
        yield point if is_first or (holds and not is_again) else point._replace(start=0)
        if is_first:
            used[1] = name
            used[0] = max(used[0], point.chosen)
            used[3 + worker] = point.chosen

    def detach(self) -> None:
        self._allocate(self.point, self.layout, self.is_spent)


cursors: WeakSet[Cursor] = WeakSet()
_blocks = _Blocks()


def _after_fork() -> None:
    global _blocks
    _blocks = _Blocks()  # The free records are the parent's.
    if cursors and calling_loader() is None:
        for cursor in cursors:
            cursor.detach()


os.register_at_fork(after_in_child=_after_fork)
