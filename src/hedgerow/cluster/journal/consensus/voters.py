"""Which sets of voters are a quorum, and which voter a leader adds or removes next."""

from collections.abc import Collection, Mapping, Sequence, Set
from typing import NamedTuple, TypeVar

from hedgerow.cluster.journal.consensus.chain import Position, Voters

T = TypeVar("T", int, Position)


# ------------------------------------------------------------------------------------------------------------
# Which sets of voters are enough. Any two of them share a member.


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


# ------------------------------------------------------------------------------------------------------------
# Which voter a leader adds or removes next. Rule 9 of `replica` says which steps are safe.

_TWO = 2


class Goal(NamedTuple):
    wanted: Set[str] = frozenset()
    """The voters to be. With none, nothing changes."""
    zones: Mapping[str, str] = {}
    """Each member's zone. One that is not listed is a zone of its own."""

    def spurns(self, name: str) -> bool:
        return bool(self.wanted) and name not in self.wanted

    def step(self, voters: Voters, ready: Set[str], leader: str | None = None) -> Voters | None:
        """The next voters, of whom a majority are `ready`. The leader stays.

        A voter that is not ready is removed before its successor is added, and one that is ready after. One zone at
        most has two voters, and only while every other has one. So a majority is never within a minority of the zones.
        """
        now = set(voters)
        coming = sorted((self.wanted - now) & ready)
        going = sorted(name for name in now if self.spurns(name) and name != leader)
        surplus, doubled = len(now) - len(self.wanted), self._doubled(now)
        choices = [
            *(now - {name} for name in going if name not in ready and surplus + bool(coming) > 0),
            *(now - {name} for name in going if self._doubled(now - {name}) < doubled),
            *(now | {name} for name in coming if self._doubled(now | {name}) <= max(doubled, 1)),
            *(now - {name} for name in going if surplus > 0),
        ]
        fair = (it for it in choices if self._doubled(it) < max(doubled, 1) or self._spans_the_zones(it))
        return next((tuple(sorted(it)) for it in fair if 2 * len(it & ready) > len(it)), None)

    def _spans_the_zones(self, names: Collection[str]) -> bool:
        return len(names) - self._doubled(names) >= len(self.wanted) - self._doubled(self.wanted)

    def twins(self, before: Voters, after: Voters) -> Voters:
        """The voter that a step adds, and the other of its zone, if that zone would be half a vote too many."""
        zones = {self.zones.get(name, name) for name in set(after) - set(before)}
        pair = tuple(name for name in after if self.zones.get(name, name) in zones)
        return pair if len(pair) == _TWO < len(after) and not len(after) % _TWO else ()

    def _doubled(self, names: Collection[str]) -> int:
        return len(names) - len({self.zones.get(name, name) for name in names})
