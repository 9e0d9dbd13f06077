"""What some runs add to others, by their extents alone."""

from collections.abc import Collection, Mapping
from typing import TypeVar

from hedgerow.index.interface import Slots, divide
from hedgerow.index.run import Extent

T = TypeVar("T")


def news(extent: Extent, others: Collection[Extent]) -> int:
    """How many of its segments the others lack, in the slot where that is the most."""

    def lacked(group: Slots) -> int:
        count, reach = 0, extent.first - 1
        for first, last, _ in sorted(it for it in others if it.slots & group and it.first <= extent.last):
            count, reach = count + max(first - 1 - reach, 0), max(reach, last)
        return count + max(extent.last - reach, 0)

    return max(map(lacked, divide(extent.slots, (it.slots for it in others))), default=0)


def joins(extent: Extent, others: Collection[Extent]) -> bool:
    """Whether it takes the place of several of the others, in some slot where none of them has all that it has."""
    inner = [it.slots for it in others if extent.first <= it.first and it.last <= extent.last]
    outer = [it.slots for it in others if it.first <= extent.first and extent.last <= it.last]
    return any(
        sum(bool(it & group) for it in inner) > 1 and not any(it & group for it in outer)
        for group in divide(extent.slots, [*inner, *outer])
    )


def superseded(extents: Mapping[T, Extent]) -> set[T]:
    """Those that can go together, since in each of their slots one that stays has all of their segments."""
    gone: set[T] = set()
    for key, (first, last, slots) in sorted(extents.items(), key=lambda it: it[1].slots.bit_count()):
        for other, outer in extents.items():
            if outer.first <= first and last <= outer.last and other != key and other not in gone:
                slots &= ~outer.slots
        if not slots:
            gone.add(key)
    return gone
