"""`Batches`: one sequence of batches for any number of ranks and workers."""

from collections.abc import Iterator, Sequence
from typing import Any

from hedgerow.client.batching.mixture import Mixture, Sources, positive
from hedgerow.client.batching.plan import ByDuration, BySize, Epoch
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.snapshot import whole_number
from hedgerow.errors import InvalidInput
from hedgerow.torch.callers import LEAVE_OUT, Caller
from hedgerow.torch.items import as_columns
from hedgerow.torch.passes import Resumable

_BATCHES_AHEAD = 4


class Batches(Resumable):
    """The batches of one rank, for `DataLoader(batch_size=None)`. Each is a dict of a tensor or list for each column.

    `sources` is a snapshot, or a list of (snapshot, weight). An epoch is one sequence of batches, and rank r of n
    takes every nth. With `max_duration`, a batch has clips of like length, and that many seconds at most once
    padded. `even` leaves out an epoch's last step unless it has a batch for every rank.
    """

    def __init__(
        self,
        sources: Sources,
        columns: Sequence[str] | None,
        *,
        batch_size: int | None = None,
        max_duration: float | None = None,
        duration: str = "duration",
        shuffle: int | None = 0,
        shard: tuple[int, int] | None = None,
        even: bool = False,
    ) -> None:
        super().__init__(shard)
        self._mixture = mixture = Mixture(sources)
        self._schema = mixture.schema(columns)
        mixture.snapshots[0].scan(shard=shard)  # This refuses a bad shard.
        self._even = even
        seed = None if shuffle is None else whole_number("shuffle, a seed,", shuffle, 0)
        size = None if batch_size is None else whole_number("batch_size", batch_size, 1)
        self._plan: BySize | ByDuration
        if max_duration is not None:
            self._plan = ByDuration(mixture, seed, size, positive("max_duration", max_duration), duration)
        elif size:
            self._plan = BySize(mixture, seed, size)
        else:
            raise InvalidInput("Batches needs batch_size, max_duration or both")

    def seek(self, epoch: int, done: int = 0) -> None:
        """Start the next pass after the first `done` batches of this epoch, which all ranks together have taken."""
        self._move(epoch, whole_number("done", done, 0))

    def set_epoch(self, epoch: int) -> None:
        """`seek(epoch)`, under the name that trainers call."""
        self.seek(epoch)

    def count(self, epoch: int = 0) -> int:
        """The batches of all ranks in an epoch. With `max_duration` the store reads every duration, once."""
        return Epoch(self._plan, whole_number("epoch", epoch, 0)).count()

    def __len__(self) -> int:
        """The batches of this rank in a whole epoch."""
        if isinstance(self._plan, ByDuration):
            raise TypeError("with max_duration, epochs differ in length: ask for count(epoch)")
        caller = self._caller()
        rank, ranks = self._place(caller)
        own, workers = range(rank, self._stop(self._plan.regular, 0, ranks), ranks), caller.loader.workers
        return self._length([len(own[worker::workers]) for worker in range(workers)])

    def _read(self, caller: Caller, worker: int, epoch: int, start: int) -> Iterator[Any]:
        rank, ranks = self._place(caller)
        first, step = start + rank + worker * ranks, ranks * caller.loader.workers
        planned = Epoch(self._plan, epoch)

        def read(numbers: range) -> Iterator[Any]:
            batches = planned.batches(numbers)
            return map(
                as_columns,
                prefetch(lambda rows: self._mixture.take(rows, self._schema), batches, _BATCHES_AHEAD),
            )

        def items() -> Iterator[Any]:
            regular = range(first, self._stop(self._plan.regular, start, ranks), step)
            yield from read(regular)
            yield from read(
                range(first + len(regular) * step, self._stop(planned.count(), start, ranks), step)
            )

        return items()

    def _place(self, caller: Caller) -> tuple[int, int]:
        if caller.loader.prepared and caller.ranks > 1:
            raise InvalidInput(f"Accelerate would cut these batches again: {LEAVE_OUT}")
        rank, ranks = self._shard or (caller.rank, caller.ranks)
        return int(rank), int(ranks)

    def _stop(self, count: int, start: int, ranks: int) -> int:
        return count - (count - start) % ranks if self._even else count
