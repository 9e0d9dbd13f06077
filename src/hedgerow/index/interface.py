"""What the engine asks of the index, and the slots into which its claims are hashed."""

import math
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from functools import lru_cache
from typing import TypeAlias

from hedgerow.format.claims import I64, NO_SEGMENTS, SLOTS, Claims, Mask, Matches
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes
from hedgerow.storage.refs import Refs

Matter: TypeAlias = Callable[[I64], Awaitable[Mask]]
"""Says in which of some segments the caller needs to know the matches."""
NO_MATCHES = Matches.unpack(b"")
is_patient = ContextVar("is_patient", default=False)


@contextmanager
def patiently() -> Iterator[None]:
    """The probes within may wait for a busy cluster's next round, as suits a write that asks only once."""
    token = is_patient.set(True)
    try:
        yield
    finally:
        is_patient.reset(token)


class Index(ABC):
    """A question first gets an effort in proportion to its size. One that meets a crowd is asked again, as such."""

    async def probe(self, claims: Claims, upto: int, matter: Matter | None = None) -> Matches:
        """Every matching claim of the segments up to number `upto`, and maybe some of later ones.

        Segments that do not `matter` may be left unlisted.
        """
        if (found := await self.matches(claims, upto)) is not None:
            return found
        if matter is None:
            return await self.crowd(claims, upto, NO_SEGMENTS)
        numbers = (found := await self.crowd(claims, upto, None)).segments()
        if len(left_out := numbers[~await matter(numbers)]) == len(numbers):
            return found
        return (await self.crowd(claims, upto, left_out))._replace(unlisted=left_out)

    async def overlapping(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int]:
        """The numbers of the segments up to `upto` that a probe for all of this one's claims meets, and maybe more."""
        numbers = await self.met(number, segment, claims, upto)
        if numbers is None:
            numbers = (await self.crowd(claims, upto, None)).segments().tolist()
        return numbers

    @abstractmethod
    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        """`probe`, or None if it meets a crowd."""

    @abstractmethod
    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        """`overlapping`, or None if it meets a crowd."""

    @abstractmethod
    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        """`probe`, at any cost. It may omit the matches in the segments `left_out`. With None, all are unlisted."""

    @abstractmethod
    async def rebuild(self) -> None:
        """Forget everything, and read the log again."""

    @abstractmethod
    async def lacking(self, upto: int = 0, age_seconds: float = math.inf) -> set[int]:
        """The segments that it has found lost, with all those up to number `upto`.

        If their writer had the index's answer a moment ago, a copy that is costly to ask may go by what it has heard.
        """

    async def of_archive(self, refs: Refs, upto: int) -> "Index":
        """The index that has the claims of the archive's segments up to this number."""
        return self

    def gathering_seconds(self) -> float:
        """For how long a caller with many small probes had best gather them."""
        return 0

    def copies(self) -> Mapping[str, "Index"]:
        """Each copy that may answer a probe, by a name for people."""
        return {"the index": self}

    def announce(self, segment: Segment, data: Bytes) -> None:  # noqa: B027
        """Say that a segment with these packed claims is about to be logged. Only speed depends on it."""


# ------------------------------------------------------------------------------------------------------------
# Sets of slots.

Slots: TypeAlias = int
"""A bit for each slot."""

ALL: Slots = (1 << SLOTS) - 1


def members(slots: Slots) -> list[int]:
    return [slot for slot in range(SLOTS) if slots >> slot & 1]


@lru_cache(1024)
def stretches(slots: Slots) -> tuple[range, ...]:
    """The slots, as ranges of neighbours."""
    edges = [slot for slot in range(SLOTS + 1) if (slots ^ slots << 1) >> slot & 1]
    return tuple(map(range, edges[::2], edges[1::2]))


def divide(slots: Slots, sets: Iterable[Slots]) -> list[Slots]:
    """The fewest groups of which each lies wholly inside or outside each of the sets."""
    groups = [slots]
    for each in set(sets):
        groups = [part for group in groups for part in (group & each, group & ~each) if part]
    return sorted(groups)
