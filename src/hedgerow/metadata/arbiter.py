"""The arbiter chooses among members that could each lead, so that they do not spoil each other's elections.

It may forget, go back in time, or name two leaders at once. That costs time, never a right answer.
"""

from typing import NamedTuple, Protocol


class Nomination(NamedTuple):
    term: int
    zone: str


class Arbiter(Protocol):
    async def nominate(self, after: int, zone: str) -> Nomination:
        """The stored one, if its term exceeds `after`. Or else store `Nomination(after + 1, zone)`, and give that.

        Raises `Unavailable` within a few seconds if it can do neither.
        """

    async def close(self) -> None: ...
