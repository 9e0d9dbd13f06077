"""Which sets of voters are enough. Any two of them share a member."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, TypeVar

from hedgerow.cluster.journal.consensus.chain import Position

T = TypeVar("T", int, Position)


class Quorum(NamedTuple):
    voters: Sequence[str]
    twins: Collection[str] = ()
    """Two machines of one zone, among an even number of voters, while its vote passes from one to the other.

    Half of the voters are then enough, if neither twin is among them. They are a majority both before and after.
    """

    def is_met(self, names: Collection[str]) -> bool:
        return bool(self.voters) and bool(self.reached({name: int(name in names) for name in self.voters}))

    def reached(self, values: Mapping[str, T]) -> T:
        """The most that enough voters have reached."""
        half = len(self.voters) // 2
        most = sorted(values.values())[-half - 1]
        if not self.twins:
            return most
        return max(most, sorted(value for name, value in values.items() if name not in self.twins)[-half])
