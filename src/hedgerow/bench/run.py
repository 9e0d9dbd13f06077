"""A whole run, as one of its machines sees it: load, drive, check and report."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain

import msgspec

from hedgerow import Store
from hedgerow.bench import load
from hedgerow.bench.driver import drive
from hedgerow.bench.figures import Figures, measure
from hedgerow.bench.neighbours import pin_clips
from hedgerow.bench.oracle import Finding, oracle_of, scan_shard
from hedgerow.bench.pool import Processes, say, start_processes
from hedgerow.bench.records import MOST_PROBLEMS, Account
from hedgerow.bench.rendezvous import Rendezvous
from hedgerow.bench.report import Report, headline
from hedgerow.bench.review import Review, review_history, review_scans
from hedgerow.bench.settings import BenchError, Settings
from hedgerow.bench.teams import make_tokens


def run(connect: Callable[[], Store], settings: Settings, machine: int = 0) -> Report:
    """Every machine gets the same report. `connect` is pickled, and called in each process."""
    with _joined(connect, settings, machine) as member:
        member.load()
        return member.check(*member.drive())


def load_only(connect: Callable[[], Store], settings: Settings, machine: int = 0) -> None:
    with _joined(connect, settings, machine) as member:
        member.load()


@contextlib.contextmanager
def _joined(connect: Callable[[], Store], settings: Settings, machine: int) -> Iterator["_Member"]:
    store = connect()
    rendezvous = Rendezvous(store, settings, machine)
    try:
        with start_processes(connect, settings) as processes:
            # The random text makes a second use of the run's name a clash, and not a replay.
            greeting = settings, secrets.token_hex()
            rendezvous.agree("join", greeting, _expect_same_settings, (tuple[Settings, str], None))
            yield _Member(store, settings, machine, rendezvous, processes)
    except BaseException as error:
        if settings.machines > 1:
            rendezvous.fail(repr(error))
        raise


def _expect_same_settings(greetings: list[tuple[Settings, str]]) -> None:
    first = msgspec.structs.asdict(greetings[0][0])
    for machine, (settings, _) in enumerate(greetings):
        if differing := [name for name, value in first.items() if getattr(settings, name) != value]:
            raise BenchError(f"machines 0 and {machine} differ in {', '.join(differing)}")


@dataclass(frozen=True)
class _Member:
    store: Store
    settings: Settings
    machine: int
    rendezvous: Rendezvous
    processes: Processes

    def load(self) -> None:
        began = time.monotonic()
        chunks = load.chunks_to_load(self.store, self.settings)
        mine = chunks[self.machine :: self.settings.machines]
        if mine:
            say(f"Loading {self.settings.rows:,} rows; this machine makes {len(mine):,} of the imports")
        self.processes.run("imports", load.load_chunk, [(chunk,) for chunk in mine])
        if mine and self.settings.machines > 1:
            say(f"This machine's imports are done after {time.monotonic() - began:.1f} s")
        self.rendezvous.agree("load", None, lambda _: load.pin_base(self.store, self.settings), (None, None))
        say(f"{self.settings.base_pin} is ready after {time.monotonic() - began:.1f} s")

    def drive(self) -> tuple[Figures, Review]:
        settings = self.settings

        def choose_start(_: list[None]) -> float:
            load.make_trunks(self.store, settings)
            if settings.teams:
                make_tokens(self.store, settings)
                pin_clips(self.store, settings)
            return time.time() + 0.3 + 5 * self.rendezvous.poll_seconds

        def sum_up(parts: list[list[Account]]) -> tuple[Figures, Review]:
            accounts = list(chain.from_iterable(parts))
            figures = measure(settings, accounts)
            say(f"Not yet checked: {headline(figures)}")
            return figures, review_history(self.store, settings, accounts)

        start = self.rendezvous.agree("start", None, choose_start, (None, float))
        phases = ", quiet and then busy" if settings.teams else ""
        say(
            f"Warming up for {settings.first_window[0]:.0f} s, then measuring for {settings.seconds:g} s{phases}"
        )
        first = self.machine * settings.processes
        accounts = self.processes.run(
            "cycles", drive, [(first + n, start) for n in range(settings.processes)]
        )
        return self.rendezvous.agree("drive", accounts, sum_up, (list[Account], tuple[Figures, Review]))

    def check(self, figures: Figures, review: Review) -> Report:
        settings = self.settings

        def conclude(parts: list[list[Finding]]) -> Report:
            findings = list(chain.from_iterable(parts))
            return Report(
                settings=settings,
                figures=figures,
                checked=[target.name for target in review.targets],
                rows_held=sum(oracle_of(settings, target).rows for target in review.targets),
                rows_scanned=sum(finding.rows for finding in findings),
                problems=(review.problems + review_scans(settings, review, findings))[:MOST_PROBLEMS],
            )

        mine = review.shards[self.machine :: settings.machines]
        say(f"Checking the contents; this machine scans {len(mine):,} shards")
        began = time.monotonic()
        findings = self.processes.run("shards", scan_shard, [(review.targets[s.target], s) for s in mine])
        if settings.machines > 1:
            say(f"This machine's scans are done after {time.monotonic() - began:.1f} s")
        return self.rendezvous.agree("check", findings, conclude, (list[Finding], Report))
