"""The answers that a job's writes and merges must get. Jobs share no cell, so each is judged alone."""

from collections.abc import Iterable

import numpy as np

from hedgerow.bench.calls import WrongAnswer, expect
from hedgerow.bench.plan import Indices, Plan
from hedgerow.bench.scripts import Attempt, Fate, Version


def _as_set(positions: Indices) -> int:
    return int.from_bytes(np.packbits(np.bincount(positions), bitorder="little").tobytes(), "little")


class Rules:
    """Attempts are known by their numbers in the script. A set of samples is an integer, with a bit each."""

    def __init__(self, plan: Plan, job: int) -> None:
        self._script = plan.script(job)
        self._size = plan.settings.batch_rows
        self._spans = [(1 << self._size) - 1] * len(self._script)
        if plan.batches[job] > 1:
            self._spans = [_as_set(plan.positions(job, n)) for n in range(len(self._script))]

    def earlier(self, attempt: int) -> list[int]:
        """The merges that had landed when its wave began."""
        return [n for n, other in self._merges() if other.wave < self._script[attempt].wave]

    def races(self, attempt: int) -> bool:
        return sum(other.wave == self._script[attempt].wave for _, other in self._merges()) > 1

    def write_counts(self, attempt: int) -> tuple[int, int]:
        added = self._brought(attempt).bit_count()
        return added, self._size - added

    def rivals(self, attempt: int) -> list[int]:
        """The attempts that it conflicts with."""
        clashing = self._script[attempt].version == Version.CLASHING
        return [n for n, other in self._merges() if (other.version == Version.CLASHING) != clashing]

    def check_merge(self, attempt: int, landed: list[int], counts: tuple[int, int]) -> None:
        """Checks the `added` and `unchanged` of a merge that came right after those in `landed`."""
        if set(landed) & set(self.rivals(attempt)):
            raise WrongAnswer("merged despite a conflict")
        brought = self._brought(attempt)
        added = (brought & ~self._matched(attempt, landed)).bit_count()
        expect("the merge's added and unchanged", counts, (added, brought.bit_count() - added))

    def _merges(self) -> list[tuple[int, Attempt]]:
        return [(n, attempt) for n, attempt in enumerate(self._script) if attempt.fate == Fate.MERGE]

    def _brought(self, attempt: int) -> int:
        """What its write adds to its own branch."""
        seen = self.earlier(attempt) if self._script[attempt].branches_late else []
        return self._spans[attempt] & ~self._matched(attempt, seen)

    def _matched(self, attempt: int, landed: Iterable[int]) -> int:
        """The samples for which those attempts wrote a value equal to this one's, or one that wins."""
        samples = 0
        for other in landed:
            if self._script[other].version >= self._script[attempt].version:
                samples |= self._spans[other]
        return samples
