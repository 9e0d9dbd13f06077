"""The batches that a worker reads while `fn` works."""

from collections.abc import Callable
from concurrent import futures
from typing import Generic, TypeVar

from hedgerow.util.threads import Pool

T = TypeVar("T")


class ReadAhead(Generic[T]):
    """It reads one batch ahead, and one more each time that the caller has to wait, up to `most`.

    Each holds a lease, so a slow `fn`, which never waits, keeps no more work from other workers than it must.
    """

    def __init__(self, pool: Pool, load: Callable[[], T | None], most: int) -> None:
        """`load` gives None once there is no more work."""
        self._pool = pool
        self._load = load
        self._most = most
        self._loads = [pool.submit(load)]
        self._depth = 0

    def wait(self) -> T | None:
        """The batch that `take` will give. Any may come first, since the lease of another may wait for its end."""
        while self._loads:
            futures.wait(self._loads, return_when=futures.FIRST_COMPLETED)
            self._loads.sort(key=lambda load: not load.done())
            if (batch := self._loads[0].result()) is not None:
                return batch
            del self._loads[0]
        return None

    def take(self) -> T | None:
        if not (self._depth and any(load.done() for load in self._loads)):
            self._depth = min(self._depth + 1, self._most)
        if (batch := self.wait()) is not None:
            del self._loads[0]
        return batch

    def go_on(self) -> None:
        self._loads += [self._pool.submit(self._load) for _ in range(self._depth - len(self._loads))]
