"""The changes of voters that a journal has been through, by which two journals that have parted are judged.

Terms order the journals of one history. Past voters on old disks can start a second, whose terms soon pass the first's.
"""

from typing import NamedTuple, TypeAlias

import msgspec

SALVAGE_LEAP = 1 << 32
"""A salvage skips this many terms and revisions, so that it does not use again those of the batches that it loses."""


class Step(NamedTuple):
    """A change of voters, or a salvage. The life of its leader tells it from any other in a term of that number."""

    term: int
    life: int = 0
    is_salvage: bool = False
    twins: tuple[str, ...] = ()
    """See `Quorum`."""


Lineage: TypeAlias = tuple[Step, ...]
"""The first step has no life. It stands for all those up to 0.7.0, of which only the last one's term is known."""
UNCHANGED: Lineage = (Step(0),)


class Line(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What a member says of its descent."""

    store: str = ""
    steps: Lineage = UNCHANGED
    """The steps in its journal, committed or not."""
    known: Lineage = ()
    """The latest steps that it knows to be committed anywhere, if they differ from `steps`."""
    voters_term: int = 0
    """The term of the last change of voters of which its node knows."""
    stale: frozenset[tuple[int, int]] = frozenset()
    """The first term, and its leader's life, of each history that some member has found to be stale."""


def covers(lineage: Lineage, other: Lineage) -> bool:
    """Whether it has every step of the other, or an operator has since given those up."""
    has_all = lineage[0] >= other[0] if len(other) == 1 else lineage[: len(other)] == other
    return has_all or is_salvaged_since(lineage, other)


def is_salvaged_since(lineage: Lineage, other: Lineage) -> bool:
    return _last_salvage(lineage) > _last_salvage(other)


def _last_salvage(lineage: Lineage) -> int:
    return max((step.term for step in lineage if step.is_salvage), default=0)
