"""Which rows make each batch.

The stream of rows is cut into windows, and each window into the same number of batches, its quota. So the number
of a batch names its window, and a reader looks at no other. By duration, the quota comes from a sample of the windows.
One that needs fewer batches halves some, and one that needs more spills the rest to the end of the epoch.
Only to find those must a reader have looked at every window.
"""

from collections.abc import Iterator
from functools import cached_property
from itertools import pairwise

import numpy as np

from hedgerow.client import shuffle
from hedgerow.client.batching import durations
from hedgerow.client.batching.mixture import Mixture
from hedgerow.format.claims import I64

_WINDOW_ROWS = 1 << 14
_LEAST_QUOTA = 16
_SAMPLED_WINDOWS = 4


class BySize:
    """Every batch but the last has `batch_size` rows."""

    def __init__(self, mixture: Mixture, seed: int | None, batch_size: int) -> None:
        self._mixture, self._seed, self._size = mixture, seed, batch_size
        self.quota = max(_WINDOW_ROWS // batch_size, _LEAST_QUOTA)
        self.regular = -(-mixture.length // batch_size)
        """How many batches come before the spilled ones."""
        self.may_spill = range(0)

    def window(self, epoch: int, number: int) -> list[I64]:
        seed, step = _seed(self._seed, epoch), self.quota * self._size
        rows = self._mixture.between(seed, number * step, min((number + 1) * step, self._mixture.length))
        if seed is not None or len(self._mixture.snapshots) > 1:
            rows = rows[np.argsort(shuffle.noise(seed or 0, f"window {number}", len(rows)))]
        return [rows[start : start + self._size] for start in range(0, len(rows), self._size)]


class ByDuration:
    """A batch has clips of like length, `max_duration` at most once padded, and `batch_size` rows at most."""

    def __init__(
        self, mixture: Mixture, seed: int | None, batch_size: int | None, max_duration: float, column: str
    ) -> None:
        self._mixture, self._seed, self._most_rows = mixture, seed, batch_size or _WINDOW_ROWS
        self._max_duration, self._column = max_duration, column
        windows = -(-mixture.length // _WINDOW_ROWS)
        self.may_spill = range(windows)
        self.quota = 1
        if windows:
            sample = {windows * at // _SAMPLED_WINDOWS for at in range(_SAMPLED_WINDOWS)}
            self.quota = min(max(len(self.window(0, number)) for number in sample), mixture.length // windows)
        self.regular = self.quota * windows

    def window(self, epoch: int, number: int) -> list[I64]:
        seed, mixture = _seed(self._seed, epoch) or 0, self._mixture
        start, stop = (mixture.length * at // len(self.may_spill) for at in (number, number + 1))
        rows = mixture.between(seed, start, stop)
        seconds = np.concatenate(
            [durations.read(*part, self._column, self._max_duration) for part in mixture.divide(rows)]
        )
        order = durations.longest_first(seconds, shuffle.noise(seed, f"window {number}", len(rows)))
        bounds = durations.cut(seconds[order], self._max_duration, self._most_rows, self.quota)
        batches = [rows[order[start:stop]] for start, stop in pairwise(bounds)]
        return [
            batches[at] for at in np.argsort(shuffle.noise(seed, f"batches {number}", len(batches))).tolist()
        ]


class Epoch:
    """The batches of one epoch, by their numbers. It holds one window at a time."""

    def __init__(self, plan: BySize | ByDuration, epoch: int) -> None:
        self._plan, self._epoch = plan, epoch
        self._held: tuple[int, list[I64]] = -1, []
        self._spills: dict[int, int] = {}

    def count(self) -> int:
        """Where windows may spill, this plans every one that was not yet planned."""
        return self._plan.regular + int(self._spilled_before[-1])

    def batches(self, numbers: range) -> Iterator[I64]:
        plan = self._plan
        for number in numbers:
            window, at = divmod(number, plan.quota)
            if (spilled := number - plan.regular) >= 0:
                window = int(self._spilled_before.searchsorted(spilled, "right")) - 1
                at = plan.quota + spilled - int(self._spilled_before[window])
            yield self._window(window)[at]

    @cached_property
    def _spilled_before(self) -> I64:
        for number in self._plan.may_spill:
            if number not in self._spills:
                self._window(number)
        return np.cumsum([0, *(self._spills[number] for number in self._plan.may_spill)])

    def _window(self, number: int) -> list[I64]:
        if self._held[0] != number:
            self._held = number, self._plan.window(self._epoch, number)
            self._spills[number] = len(self._held[1]) - self._plan.quota
        return self._held[1]


def _seed(seed: int | None, epoch: int) -> int | None:
    return None if seed is None else seed + (epoch << 64)
