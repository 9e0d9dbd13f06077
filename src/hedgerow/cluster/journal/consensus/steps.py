"""Which voter a leader adds or removes next. Rule 9 of `replica` says which steps are safe."""

from collections.abc import Collection, Mapping, Set
from typing import NamedTuple

from hedgerow.cluster.journal.consensus.chain import Voters


class Goal(NamedTuple):
    wanted: Set[str] = frozenset()
    """The voters to be. With none, nothing changes."""
    zones: Mapping[str, str] = {}
    """Of members that fail together. Any other is a zone of its own."""

    def spurns(self, name: str) -> bool:
        return bool(self.wanted) and name not in self.wanted

    def step(self, voters: Voters, ready: Set[str], leader: str | None = None) -> Voters | None:
        """The next voters, of whom a majority are `ready`. The leader stays.

        One that is not ready goes before its successor comes, and one that is goes after. No second zone gets two
        voters, so a majority is never within a minority of the zones.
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
        return next((tuple(sorted(it)) for it in choices if 2 * len(it & ready) > len(it)), None)

    def _doubled(self, names: Collection[str]) -> int:
        return len(names) - len({self.zones.get(name, name) for name in names})
