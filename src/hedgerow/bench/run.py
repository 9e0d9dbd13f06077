"""A whole run, as one of its machines sees it: load, drive, check and report."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import Any, TypeVar

import msgspec
import pyarrow as pa

from hedgerow import Commit, Store
from hedgerow.bench.calls import WrongAnswer, expect, make_tokens, persist
from hedgerow.bench.data import count_from
from hedgerow.bench.driver import drive
from hedgerow.bench.figures import Figures, Report, headline, measure
from hedgerow.bench.neighbours import pin_clips
from hedgerow.bench.oracle import Finding, oracle_of, scan_shard
from hedgerow.bench.plan import corpus_of
from hedgerow.bench.pool import Processes, say, start_processes, tick
from hedgerow.bench.records import MOST_PROBLEMS, Account
from hedgerow.bench.review import Review, review_history, review_scans
from hedgerow.bench.settings import BenchError, Settings
from hedgerow.errors import Conflict, HedgerowError, NotFound, OpIdReused

Part = TypeVar("Part")
Whole = TypeVar("Whole")


# ------------------------------------------------------------------------------------------------------------
# How the machines of a run keep in step: they leave notes as rows on a branch of the store itself.

LONGEST_WAIT_SECONDS = 3600.0
_FAILURE = "failure"


class Rendezvous:
    def __init__(self, store: Store, settings: Settings, machine: int) -> None:
        self._store = store
        self._settings = settings
        self._machine = machine
        self._name = settings.name("board")
        self._branch = persist(lambda: store.create_branch(self._name, exist_ok=True))
        self.poll_seconds = 0.1 + settings.machines / 500

    def agree(self, step: str, part: Part, decide: Callable[[list[Part]], Whole], types: Any) -> Whole:
        """Waits for every machine's part, and returns what the first machine decides from them all.

        `types` are those of the part and the decision.
        """
        self._post(f"{step}/{self._machine}", part)
        if self._machine == 0:
            parts = self._read([f"{step}/{machine}" for machine in range(self._settings.machines)], types[0])
            self._post(step, decide(parts))
        whole: Whole = self._read([step], types[1])[0]
        return whole

    def fail(self, reason: str) -> None:
        """Stops the other machines from waiting for this one, if the store can be reached."""
        with contextlib.suppress(HedgerowError):
            self._branch.import_rows(_note(_FAILURE, f"machine {self._machine} failed: {reason}"))

    def _post(self, name: str, value: object) -> None:
        try:
            persist(lambda: self._branch.import_rows(_note(name, value), op_id=f"{self._name}/{name}"))
        except (Conflict, OpIdReused) as error:
            taken = f"run {self._settings.run} has already had a machine {self._machine}: choose a new name"
            raise BenchError(taken) from error

    def _read(self, names: list[str], kind: Any) -> list[Any]:
        deadline = time.monotonic() + LONGEST_WAIT_SECONDS
        while not (notes := persist(lambda: self._find(names))):
            if failure := persist(lambda: self._find([_FAILURE])):
                raise BenchError(msgspec.msgpack.decode(failure[0]))
            if time.monotonic() > deadline:
                raise BenchError(f"another machine did not reach the step {names[0].partition('/')[0]}")
            time.sleep(self.poll_seconds)
        return [msgspec.msgpack.decode(note, type=kind) for note in notes]

    def _find(self, names: list[str]) -> list[bytes]:
        """All of the notes, or none."""
        try:
            return list(self._store.snapshot(self._name).get(names, ["payload"])["payload"].to_pylist())
        except NotFound:
            return []


def _note(name: str, value: object) -> pa.Table:
    return pa.table({"id": [name], "payload": [msgspec.msgpack.encode(value)]})


# ------------------------------------------------------------------------------------------------------------
# A whole run, as one of its machines sees it: load, drive, check and report.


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
        chunks = chunks_to_load(self.store, self.settings)
        mine = chunks[self.machine :: self.settings.machines]
        if mine:
            say(f"Loading {self.settings.rows:,} rows; this machine makes {len(mine):,} of the imports")
        self.processes.run("imports", load_chunk, [(chunk,) for chunk in mine])
        if mine and self.settings.machines > 1:
            say(f"This machine's imports are done after {time.monotonic() - began:.1f} s")
        self.rendezvous.agree("load", None, lambda _: pin_base(self.store, self.settings), (None, None))
        say(f"{self.settings.base_pin} is ready after {time.monotonic() - began:.1f} s")

    def drive(self) -> tuple[Figures, Review]:
        settings = self.settings

        def choose_start(_: list[None]) -> float:
            make_trunks(self.store, settings)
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


# ------------------------------------------------------------------------------------------------------------
# Loading the rows that a run starts from. A load can be resumed, grown, and shared by later runs.

CHUNK_BYTES = 32_000_000
ROW_BYTES_BESIDE_PAYLOAD = 96


def chunks_to_load(store: Store, settings: Settings) -> list[range]:
    """The row numbers of each import, or nothing if this size is loaded and pinned."""
    pins = persist(lambda: list(store.pins()))
    if settings.base_pin in pins:
        return []
    store.create_branch(settings.base_branch, exist_ok=True)
    if (rows := store.snapshot(settings.base_branch).count()) > settings.rows:
        sizes = [pin.rpartition("-")[2] for pin in pins if pin.startswith(f"{settings.base_branch}-at-")]
        raise BenchError(f"base {settings.base} already has {rows:,} rows; ask for more, or one of {sizes}")
    batch_bytes = settings.batch_rows * (settings.payload_bytes + ROW_BYTES_BESIDE_PAYLOAD)
    step = max(1, CHUNK_BYTES // batch_bytes) * settings.batch_rows
    return [range(first, min(first + step, settings.rows)) for first in range(0, settings.rows, step)]


def load_chunk(store: Store, settings: Settings, chunk: range) -> None:
    op_id = f"{settings.base_branch}/{chunk.start}-{chunk.stop}"
    commit = persist(lambda: store.result(op_id))
    if commit is None:
        table = corpus_of(settings).rows(count_from(chunk.start, len(chunk)))
        commit = persist(lambda: store.branch(settings.base_branch).import_rows(table, op_id=op_id))
    if not isinstance(commit, Commit):
        raise WrongAnswer(f"{op_id}: got {commit!r}, expected a commit")
    expect(f"{op_id}: added and unchanged together", commit.added + commit.unchanged, len(chunk))
    tick()


def pin_base(store: Store, settings: Settings) -> None:
    if settings.base_pin not in store.pins():
        expect("loaded rows", store.snapshot(settings.base_branch).count(), settings.rows)
        persist(lambda: store.pin(settings.base_branch, settings.base_pin, op_id=settings.base_pin))


def make_trunks(store: Store, settings: Settings) -> None:
    """Each run forks its own trunks from the loaded rows, so it knows all that they hold."""
    for number in range(settings.trunks):
        store.create_branch(settings.trunk(number), source=settings.base_pin)
