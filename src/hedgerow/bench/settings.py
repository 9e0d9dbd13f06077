"""What a run does. Every machine of a run holds the same settings, and derives the rest from them."""

from typing import Literal, TypeAlias

import msgspec

from hedgerow.bench.data import Ids
from hedgerow.bench.scripts import MOST_BATCHES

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
