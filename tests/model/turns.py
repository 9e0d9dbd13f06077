"""The order of racing operations. If two overlapped, a caller cannot tell which the journal took first."""

from dataclasses import dataclass
from typing import ClassVar


@dataclass(frozen=True, eq=False)
class Turn:
    start: float
    end: float
    committed: object
    """The time in its commit. It orders overlapping turns, until that fails to explain an answer."""
    _swapped: ClassVar[dict] = {}

    def __gt__(self, other):
        if self.start > other.end or other.start > self.end:
            return self.start > other.end
        return (self.committed > other.committed) != self._swapped.setdefault(frozenset([self, other]), False)


def in_any_order(compute, *args):
    """Yields `compute(*args)` for each order of the overlapping turns that it compares."""
    orders = [{}]
    for order in orders:
        Turn._swapped = dict(order)
        result = compute(*args)
        met = list(Turn._swapped.items())
        orders += [dict(met[:at]) | {met[at][0]: True} for at in range(len(order), len(met))]
        yield result
