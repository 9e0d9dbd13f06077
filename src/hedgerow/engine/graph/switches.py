"""Notes in `Version.reverts` that undoing turns on and off. Each counts its turns, so the higher is the later."""

from collections.abc import Mapping
from typing import NamedTuple

from hedgerow.engine.graph.version import Version


class Switches(NamedTuple):
    """Those of one kind. Each has a name, and is on after an odd number of turns."""

    prefix: str

    def turns(self, version: Version) -> dict[str, int]:
        notes = version.reverts.items()
        return {
            key.removeprefix(self.prefix): int(turn) for key, turn in notes if key.startswith(self.prefix)
        }

    def on(self, version: Version) -> set[str]:
        return {name for name, turn in self.turns(version).items() if turn % 2}

    def later(self, version: Version, other: Version) -> dict[str, int]:
        return {name: turn for name, turn in self.turns(version).items() if turn > self._turn(other, name)}

    def turned(self, version: Version, name: str, is_on: bool) -> dict[str, str]:
        """The note that a version needs for that, if any."""
        turn = self._turn(version, name)
        return {} if turn % 2 == is_on else self.notes({name: turn + 1})

    def notes(self, turns: Mapping[str, int]) -> dict[str, str]:
        """The tab tells them from the notes whose value is an op id."""
        return {self.prefix + name: f"\t{turn}" for name, turn in turns.items()}

    def _turn(self, version: Version, name: str) -> int:
        return int(version.reverts.get(self.prefix + name, 0))
