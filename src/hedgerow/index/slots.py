"""Sets of slots."""

from collections.abc import Iterable
from functools import lru_cache
from typing import TypeAlias

from hedgerow.format.claims import SLOTS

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
