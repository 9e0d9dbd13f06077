"""The positions of a dataset's passes, and the shared memory in which a rank and its loader's workers exchange them."""

import hashlib
import math
import os
import pickle
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import NamedTuple
from weakref import WeakSet

import numpy as np
import torch
import torch.utils.data

from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.torch.callers import Caller, calling_fetcher, calling_loader

# ------------------------------------------------------------------------------------------------------------
# Where a dataset's next pass starts, in memory that a rank shares with its loader's workers.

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


# ------------------------------------------------------------------------------------------------------------
# What a trainer tells a pass of its training loader, and what the pass answers.


class Pass(NamedTuple):
    """Where one began, and how it was read."""

    epoch: int
    start: int
    ranks: int
    workers: int
    is_direct: int
    """Whether the trainer's steps took the dataset's items in their order, so that a count of them is a place."""
    stride: int
    """How much `start` grows with each step of its loader. It is 0 where a sampler has the order."""
    identity: int = 0
    """A checksum of all that decides the items, beside the epoch."""
    rank: int = 0


class Position(NamedTuple):
    """Where the trainer is."""

    epoch: int
    outdated: int
    """The time before which a choice of an earlier epoch no longer counts."""
    is_before_a_step: bool = False
    """Of this epoch, in this process. Lightning begins passes that it never reads, and those use up no `seek`."""
    resumed: Pass | None = None
    """Where the checkpoint left a direct dataset."""
    is_direct: bool = False
    """Whether its steps are a dataset's own items, or a plain `DataLoader`'s batches of them."""

    def place(self, point: Point, is_explicit: bool) -> tuple[int, int]:
        """The epoch and start of a pass."""
        if point.epoch < self.epoch and (not is_explicit or point.chosen < self.outdated):
            point = Point(self.epoch)
        return (self.resumed if self.resumed and not point.start else point)[:2]


def checksum(*plain: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(plain).encode(), digest_size=7).digest(), "big")


# ------------------------------------------------------------------------------------------------------------
# Memory that a rank shares with the workers of one loader, however long they persist.

_BRIEFS_KEPT = 8
"""A worker may be reading one while the rank writes the next."""
_BRIEF_BYTES = 1024
_MOST_NOTES = 256


class Brief(NamedTuple):
    """What the rank knew as a loader began a pass."""

    time: int
    caller: Caller
    position: Position | None


class Line:
    """The rank briefs the workers before each pass, and they note where their datasets began."""

    def __init__(self, workers: int) -> None:
        self._told = shared_zeros(torch.int64, 1)
        self._briefs = shared_zeros(torch.uint8, _BRIEFS_KEPT, _BRIEF_BYTES)
        self._open = shared_zeros(torch.int64, workers)
        # Each note follows the time of its brief.
        self._notes = shared_zeros(torch.int64, workers, _MOST_NOTES, 1 + len(Pass._fields))

    @property
    def brief(self) -> Brief:
        brief: Brief = pickle.loads(self._briefs.numpy()[int(self._told) % _BRIEFS_KEPT].tobytes())
        return brief

    def tell(self, brief: Brief) -> None:
        said = pickle.dumps(brief)
        self._briefs.numpy()[(int(self._told) + 1) % _BRIEFS_KEPT, : len(said)] = memoryview(said)
        self._told.numpy()[0] += 1

    def note(self, worker: int, time: int, began: Pass) -> None:
        notes = self._notes.numpy()[worker]
        free = min(int((notes[:, 0] == time).sum()), _MOST_NOTES - 1)
        notes[free, 1:] = began
        notes[free, 0] = time

    def count_open(self, worker: int, change: int) -> None:
        self._open.numpy()[worker] += change

    def has_an_open_pass(self) -> bool:
        """Whether a wrapper in a worker has one."""
        return bool(self._open.numpy().any())

    def passes(self) -> list[Pass]:
        notes = self._notes.numpy()
        return [Pass(*note[1:]) for note in notes[notes[:, :, 0] == self.brief.time].tolist()]
