"""What each kind of job does: the attempts that it makes at its samples, and how often each kind comes."""

from dataclasses import dataclass
from enum import IntEnum


class Twist(IntEnum):
    NONE = 0
    RESUBMIT = 1
    DUPLICATE = 2
    CONFLICT = 3
    # The rest come only on the bad day.
    RACING_TWINS = 4
    RACING_CONFLICT = 5
    CRASHES = 6
    RERUNS = 7
    REPLACES = 8


class Version(IntEnum):
    """Which values an attempt writes."""

    FIRST = 0
    CLASHING = 1
    """Some differ from the first, and do not supersede them."""
    REPLACING = 2
    """All differ from the first, and supersede them."""


class Fate(IntEnum):
    MERGE = 0
    LEAVE = 1
    """The branch stays, unmerged, until the run ends."""
    DISCARD = 2


@dataclass(frozen=True)
class Attempt:
    """One branch, and one batch written to it. An attempt that goes on to merge is a cycle."""

    wave: int = 0
    """The attempts of a wave run at once, when the wave before has ended."""
    batch: int = 0
    cut: int = 0
    """If not 0, names a random shift of the batches' boundaries. The last batch wraps round."""
    version: Version = Version.FIRST
    fate: Fate = Fate.MERGE
    overlaps: bool = True
    branches_late: bool = False
    """It branches as its wave begins, and so sees the earlier waves. Others branch as the job begins."""


MOST_BATCHES = 4
MOST_ATTEMPTS = 16

_CLEAN = [Attempt(batch=batch, overlaps=False) for batch in range(MOST_BATCHES)]


def _again(cut: int, late: bool, version: Version = Version.FIRST) -> list[Attempt]:
    return [Attempt(1, batch, cut, version, branches_late=late) for batch in range(MOST_BATCHES)]


SCRIPTS = {
    Twist.NONE: _CLEAN[:1],
    Twist.RESUBMIT: _CLEAN[:1],
    Twist.DUPLICATE: [_CLEAN[0], Attempt(wave=1)],
    Twist.CONFLICT: [_CLEAN[0], Attempt(wave=1, version=Version.CLASHING)],
    Twist.RACING_TWINS: [Attempt(), Attempt()],
    Twist.RACING_CONFLICT: [Attempt(), Attempt(version=Version.CLASHING)],
    Twist.CRASHES: [Attempt(fate=Fate.LEAVE), Attempt(wave=1, fate=Fate.DISCARD), Attempt(wave=2)],
    Twist.RERUNS: [*_CLEAN[:2], *_again(cut=1, late=False), *_again(cut=2, late=True)],
    Twist.REPLACES: [*_CLEAN, *_again(cut=1, late=True, version=Version.REPLACING)],
}

BAD_DAY = {
    Twist.NONE: 68,
    Twist.RESUBMIT: 2,
    Twist.RACING_TWINS: 10,
    Twist.RACING_CONFLICT: 5,
    Twist.CRASHES: 10,
    Twist.RERUNS: 5,
    Twist.REPLACES: 5,
}
"""The jobs that make 200 cycles, 100 of which overlap."""
