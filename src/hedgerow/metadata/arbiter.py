"""The arbiter chooses among members that could each lead, so that they do not spoil each other's elections.

It may forget, go back in time, or name two leaders at once. That costs time, never a right answer.
"""

from typing import NamedTuple, Protocol


class Claim(NamedTuple):
    epoch: int
    zone: str


class Arbiter(Protocol):
    async def claim(self, after: int, zone: str) -> Claim:
        """The stored claim if its epoch exceeds `after`. Otherwise store `Claim(after + 1, zone)` and return it.

        Raises `Unavailable` within a few seconds if it can do neither.
        """

    async def close(self) -> None: ...
