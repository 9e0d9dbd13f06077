"""Notes that undoing turns on and off. Each counts its turns, so the higher is the later."""

from typing import NamedTuple

from hedgerow.engine.graph.version import Version
from hedgerow.format.notes import Kind, Notes


class Switches(NamedTuple):
    """Those of one kind. Each has a name, and is on after an odd number of turns."""

    kind: Kind[int]

    async def on(self, version: Version) -> set[str]:
        return {name for name, turn in (await version.notes.all(self.kind)).items() if turn % 2}

    async def turn(self, version: Version, name: str, is_on: bool, changes: Notes) -> bool:
        """Add the note that a version needs for that, and say whether it needs one."""
        turn = await version.notes.get(self.kind, name) or 0
        if is_needed := turn % 2 != is_on:
            self.kind.of(changes)[name] = turn + 1
        return is_needed
