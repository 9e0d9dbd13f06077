"""What a run does: its settings, and the script of each kind of job. Every machine derives the rest from them."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Literal, TypeAlias

import msgspec

from hedgerow.bench.data import Ids

# ------------------------------------------------------------------------------------------------------------
# What a run does. Every machine of a run holds the same settings, and derives the rest from them.

Mix: TypeAlias = Literal["all", "imports", "contiguous", "scattered", "bad-day", "lab-day"]

SATURATING_WARM_UP_SECONDS = 2.0
LAB_TEAMS = 30


class BenchError(Exception):
    """The run could not be made."""


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    run: str
    """Names the run's refs and op ids, and seeds its data."""
    base: str
    """Names and seeds the loaded rows, which later runs may share."""
    rows: int = 1_000_000
    batch_rows: int = 10_000
    payload_bytes: int = 32
    ids: Ids = "random"
    mix: Mix = "all"
    trunks: int = 1
    rate: float = 10.0
    seconds: float = 10.0
    open_branches: int = 20
    saturate: int = 0
    """If not 0, this many workers run cycles back to back, and `rate` and `open_branches` are unused."""
    lean: bool = False
    """Whether those workers are the cheap ones of `lean`."""
    age: int = 0
    """If not 0, nothing is measured: the trunk of `base` is brought to this many jobs. See `ageing`."""
    twist_share: float = 0.01
    """The share of cycles that get each of: a resubmission, a duplicate and a conflict. Not on the bad day."""
    check_fraction: float = 1.0
    grace_seconds: float = 10.0
    machines: int = 1
    processes: int = 4
    threads: int = 64

    def __post_init__(self) -> None:
        if self.rows % self.batch_rows:
            raise BenchError(f"rows ({self.rows:,}) must be a multiple of batch rows ({self.batch_rows:,})")
        if self.batch_rows * self.payload_bytes >= 2**31:
            raise BenchError("a cycle's payloads must come to less than 2 GiB: lower the batch rows")
        if self.blocks < self.job_batches:
            raise BenchError(f"mix {self.mix} needs at least {self.job_batches * self.batch_rows:,} rows")
        if self.lean and (not self.saturate or self.mix in ("bad-day", "lab-day")):
            raise BenchError("a lean run must saturate, and cannot be the bad day or the lab's")
        if self.mix == "lab-day" and min(self.trunks, self.machines * self.processes) < 2:
            raise BenchError("mix lab-day needs at least two trunks and two processes")

    @property
    def teams(self) -> range:
        """On the lab's day, the trunks that get the cycles. They merge up into trunk 0, and it down into them."""
        return range(1, self.trunks) if self.mix == "lab-day" else range(0)

    @property
    def job_batches(self) -> int:
        """The most batches that one job's samples make."""
        return MOST_BATCHES if self.mix == "bad-day" else 1

    @property
    def blocks(self) -> int:
        """How many cycles it takes one producer to cover the loaded rows."""
        return self.rows // self.batch_rows

    @property
    def drivers(self) -> int:
        """The processes of all machines that run cycles.

        On the lab's day, the later half are the neighbours: whole machines if there are several.
        """
        if self.teams:
            return self.machines // 2 * self.processes or self.processes // 2
        return self.machines * self.processes

    @property
    def wait(self) -> float:
        """The seconds for which a worker computes, with its branch open."""
        return 0.0 if self.saturate else self.open_branches / self.rate

    @property
    def first_window(self) -> tuple[float, float]:
        """When the first measured cycles are due to write, in seconds from the start.

        They branch after a warm-up of one wait, so the trunk moves throughout their own wait.
        """
        begin = SATURATING_WARM_UP_SECONDS if self.saturate else 2 * self.wait
        return begin, begin + self.seconds

    @property
    def window(self) -> tuple[float, float]:
        """That of the main figures. On the lab's day the first is quiet, and this follows it after a gap."""
        begin = self.first_window[0] + (1.1 * self.seconds if self.teams else 0)
        return begin, begin + self.seconds

    @property
    def base_branch(self) -> str:
        return f"bench/base/{self.base}-{self.ids}-{self.payload_bytes}"

    @property
    def base_pin(self) -> str:
        return f"{self.base_branch}-at-{self.rows}"

    @property
    def crossing_trunks(self) -> range:
        """Those that merge into each other: all on the lab's day, or else the quieter half, if two or more."""
        if self.teams:
            return range(self.trunks)
        return range(self.trunks // 2, self.trunks) if self.trunks > 2 else range(0)

    def name(self, suffix: str) -> str:
        """A ref name or an op id that belongs to this run."""
        return f"bench/{self.run}/{suffix}"

    def trunk(self, number: int) -> str:
        return self.name(f"trunk-{number}")


# ------------------------------------------------------------------------------------------------------------
# What each kind of job does: the attempts that it makes at its samples, and how often each kind comes.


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
