"""A segment's state: what one commit knows of it, in 63 bits."""

from typing import TypeVar

from hedgerow.format.claims import I64, Mask

_States = TypeVar("_States", int, I64)

ROWS = (1 << 17) - 1
"""How many rows the commit holds of it."""
LIVE = 1 << 17
"""The commit holds it, or a part of it."""
SEEN = 1 << 18
"""Everything in it is in the commit, or superseded there. A subset may hold part of a segment without that."""
CONTESTED = 1 << 19
"""It has rivals, or values for rows that the commit does not hold. So no merge takes it without looking."""
SHADOW = 1 << 20
SHADOWS = ((1 << 19) - 1) * SHADOW
"""A count that moves on, and wraps around, when a rival becomes held or its own mask changes."""
MASKED = 1 << 39
"""The commit holds only the positions of its mask."""
CHECK_SHIFT = 40
"""Above this lie some bits of its object's name, never all zero, or zeros if format 1 made it live."""
HELD = ROWS | LIVE | MASKED


def check_of(object_name: str) -> int:
    return int(object_name[-6:], 16) >> 1 or 1


def is_unrivalled(states: I64) -> Mask:
    """Whether the commit holds all of each segment, and nothing else that claims any of the same cells."""
    found: Mask = states & (LIVE | MASKED | CONTESTED) == LIVE
    return found


def shadowed(state: _States) -> _States:
    return state & ~SHADOWS | (state + SHADOW) & SHADOWS | CONTESTED


def from_format_1(state: _States) -> _States:
    """Format 1 counted shadows in all the upper bits. Only whether there were any still matters."""
    return state & SHADOW - 1 | (state >= SHADOW) * CONTESTED
