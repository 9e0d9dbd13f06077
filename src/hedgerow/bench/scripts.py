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
    """All differ from the first, and supersede them. The job's samples are dealt to such batches in turn."""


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


MOST_BATCHES = 8
MOST_ATTEMPTS = 32

_CLEAN = Attempt(overlaps=False)
_RERUNS = [Attempt(1, batch, cut, branches_late=cut > 4) for cut in range(1, 9) for batch in range(2)]
_OLD_VALUES = [Attempt(batch // 2, batch, overlaps=False) for batch in range(MOST_BATCHES)]
_NEW_VALUES = [
    Attempt(MOST_BATCHES, batch, version=Version.REPLACING, branches_late=True)
    for batch in range(MOST_BATCHES)
]

SCRIPTS = {
    Twist.NONE: [_CLEAN],
    Twist.RESUBMIT: [_CLEAN],
    Twist.DUPLICATE: [_CLEAN, Attempt(wave=1)],
    Twist.CONFLICT: [_CLEAN, Attempt(wave=1, version=Version.CLASHING)],
    Twist.RACING_TWINS: [Attempt(), Attempt()],
    Twist.RACING_CONFLICT: [Attempt(), Attempt(version=Version.CLASHING)],
    Twist.CRASHES: [Attempt(fate=Fate.LEAVE), Attempt(wave=1, fate=Fate.DISCARD), Attempt(wave=2)],
    Twist.RERUNS: [_CLEAN, *_RERUNS],
    Twist.REPLACES: _OLD_VALUES + _NEW_VALUES,
}

BAD_DAY = {
    Twist.NONE: 32,
    Twist.RESUBMIT: 1,
    Twist.RACING_TWINS: 4,
    Twist.RACING_CONFLICT: 2,
    Twist.CRASHES: 6,
    Twist.RERUNS: 1,
    Twist.REPLACES: 2,
}
"""The jobs that make 100 cycles, half of which overlap."""
