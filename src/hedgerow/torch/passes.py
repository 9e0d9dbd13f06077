"""What the iterable datasets share: where the next pass starts, and who takes part in it."""

import zlib
from abc import abstractmethod
from collections.abc import Iterator
from typing import Any

import torch.utils.data

from hedgerow.client.reading.failing import StaysFailed
from hedgerow.client.snapshot import whole_number
from hedgerow.errors import InvalidInput
from hedgerow.torch import lightning
from hedgerow.torch.callers import Caller, caller, calling_loader
from hedgerow.torch.cursors import Cursor, Pass, Point

_READ_TWICE = (
    "persistent workers were asked for a second pass of a resumed epoch, and cannot know if Lightning trained on the"
    " first: resume with persistent_workers=False, or from the end of an epoch"
)


class Resumable(torch.utils.data.IterableDataset):  # type: ignore[misc]
    _derived: tuple[str, ...] = ()
    """Cached properties. They go to a loader's workers, but into no pickle that may outlive this release."""
    _counts_all_ranks = False
    """Whether a `start` counts the items of all ranks together."""
    _spawned_at: lightning.Position | None = None
    _first_pass: tuple[int, int, bool] | None = None
    """In a trainer's worker: when its point was chosen, the trainer's epoch, and whether it had a `start`."""

    def __init__(self, shard: tuple[int, int] | None) -> None:
        self._shard = shard
        self._cursor = Cursor(Point(), (0, 0))
        self._is_explicit = False
        self._spawner: Caller | None = None

    def __getstate__(self) -> dict[str, Any]:
        if calling_loader():
            return vars(self) | {"_spawner": self._caller(), "_spawned_at": self._position()}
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

    def _position(self) -> lightning.Position | None:
        if self._spawner:
            return self._spawned_at
        # A subclass with an `__iter__` of its own may give other items than those that a `start` counts.
        return lightning.position(self if type(self).__iter__ is Resumable.__iter__ else None)

    def __iter__(self) -> Iterator[Any]:
        info, found, position = torch.utils.data.get_worker_info(), self._caller(), self._position()
        loader = found.loader._replace(workers=info.num_workers if info else 1)
        if position and self._first_pass:  # This worker's view of the trainer is as old as it is.
            position = lightning.Position(position.shared, is_direct=position.is_direct)
        with self._cursor.begin(holds=bool(position and position.is_before_a_step)) as point:
            epoch, start = point.epoch, point.start
            if position:
                epoch, start = self._follow(position, point, found._replace(loader=loader))
                if position.is_spent:
                    return iter(())
            if start and loader.workers > 1 and (loader.batch_size > 1 or not loader.in_order):
                raise InvalidInput(
                    "to resume, a loader with several workers needs batch_size=None and in_order=True"
                )
            return StaysFailed(
                self._read(found._replace(loader=loader), info.id if info else 0, epoch, start)
            )

    def _follow(self, position: lightning.Position, point: Point, found: Caller) -> tuple[int, int]:
        """The epoch and start of a pass for Lightning's trainer, which is told of them."""
        epoch, start = position.place(point, self._is_explicit)
        if found.loader.persists and self._first_pass == (point.chosen, position.epoch, True):
            raise InvalidInput(_READ_TWICE)
        if torch.utils.data.get_worker_info() and not self._first_pass:
            self._first_pass = point.chosen, position.epoch, start > 0 and not position.is_spent
        if position.resumed:
            self._cursor.layout = position.resumed.ranks, position.resumed.workers
        ranks = int(self._shard[1]) if self._shard else found.ranks
        stride = found.loader.batch_size * (ranks if self._counts_all_ranks else 1)
        sequence = zlib.crc32(repr(self._sequence()).encode())
        self._cursor.trained = Pass(
            epoch, start, ranks, found.loader.workers, position.is_direct, sequence, stride
        )
        return epoch, start

    @abstractmethod
    def _sequence(self) -> object:
        """The plain values that decide an epoch's items. Rows count by their number, so that a pin's copy will do."""

    @abstractmethod
    def _read(self, caller: Caller, worker: int, epoch: int, start: int) -> Iterator[Any]:
        """One worker's items in a pass."""

    def _length(self, items: list[int]) -> int:
        """The length from which the calling loader gets its own right, given how many items each worker has.

        Lightning ends an epoch at that length, and each worker has a last batch of its own.
        """
        loader = self._caller().loader
        size = loader.batch_size
        return size * sum(count // size if loader.drop_last else -(-count // size) for count in items)
