"""After the load: compares the store's history with what it acknowledged, and plans the scans."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable
from functools import partial

import msgspec
import numpy as np

from hedgerow import Commit, Store
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.cycle import Rules
from hedgerow.bench.data import seed_of
from hedgerow.bench.oracle import Finding, Shard, Target, oracle_of
from hedgerow.bench.plan import plan_of
from hedgerow.bench.records import Account, Cycles, Outcome, Pinned, cycles_of
from hedgerow.bench.settings import MOST_ATTEMPTS, Settings

SHARD_ROWS = 4_000_000


class Review(msgspec.Struct):
    targets: list[Target] = []
    shards: list[Shard] = []
    problems: list[str] = []


def review_history(store: Store, settings: Settings, accounts: list[Account]) -> Review:
    reviewer = _Reviewer(store, settings, accounts)
    checks = {settings.trunk(n): partial(reviewer.check_trunk, n) for n in range(settings.trunks)}
    if pinned := accounts[0].pinned:
        checks[pinned.name] = partial(reviewer.check_pin, pinned)
    review = Review(problems=[problem for account in accounts for problem in account.problems])
    for name, check in checks.items():
        try:
            target = persist(check)
            oracle = oracle_of(settings, target)
            persist(partial(oracle.check_totals, store.snapshot(target.commit)))
        except WrongAnswer as error:
            review.problems.append(f"{name}: {error}")
        else:
            review.shards += _shards(settings, len(review.targets), oracle.rows)
            review.targets.append(target)
    return review


def review_scans(settings: Settings, review: Review, findings: list[Finding]) -> list[str]:
    problems = [finding.problem for finding in findings if finding.problem]
    if settings.check_fraction == 1 and not problems:
        for number, target in enumerate(review.targets):
            oracle, mine = oracle_of(settings, target), [f for f in findings if f.target == number]
            got = sum(f.rows for f in mine), sum(f.checksum for f in mine) % 2**64
            if got != (oracle.rows, oracle.checksum()):
                problems.append(f"{target.name}: the shards together do not hold each row once")
    return problems


def _shards(settings: Settings, target: int, rows: int) -> list[Shard]:
    """Enough shards to keep every process busy, evenly spread if only some are read."""
    if not settings.check_fraction:
        return []
    read = max(settings.drivers, math.ceil(rows * settings.check_fraction / SHARD_ROWS))
    count = round(read / settings.check_fraction)
    return [Shard(target, (2 * n + 1) * count // (2 * read), count) for n in range(read)]


class _Reviewer:
    """Works out which jobs a ref holds from its log, having checked the log against the accounts.

    A cycle is known here by its key: its job times `MOST_ATTEMPTS`, plus its attempt.
    """

    def __init__(self, store: Store, settings: Settings, accounts: list[Account]) -> None:
        self._store = store
        self._settings = settings
        self._plan = plan_of(settings)
        self._cycles = cycles_of(accounts)
        self._first = accounts[0]
        self._first_cycles = cycles_of(accounts[:1])
        """Those that share a clock with the pin and the crossings."""
        self._merge_op = re.compile(re.escape(settings.name("")) + r"job-(\d+)(?:-(\d+))?/merge")
        self._base = store.snapshot(settings.base_pin).id
        self._main_line: list[str] = []

    def check_trunk(self, number: int) -> Target:
        name = self._settings.trunk(number)
        head = self._store.snapshot(name).id
        line = self._line(head)
        merges = self._merges(line)
        mine = self._cycles[self._plan.trunk[self._cycles["job"]] == number]
        merged = mine[mine["outcome"] == Outcome.MERGED]
        acknowledged = dict(zip(_keys(merged), merged["commit"].tolist(), strict=True))
        lost = [
            key for key, commit in acknowledged.items() if key not in merges or _hash(merges[key]) != commit
        ]
        expect("jobs whose acknowledged merge is not in the log", _some_jobs(lost), [])
        doubtful = mine[mine["outcome"] == Outcome.IN_DOUBT]
        stray = merges.keys() - acknowledged.keys() - set(_keys(doubtful))
        expect("jobs in the log that were refused or never sent", _some_jobs(stray), [])
        self._replay(mine, merges)

        if number == 0:
            self._main_line = [commit.id for commit in line]
        if number in self._settings.crossing_trunks:
            history = {commit.id: commit for commit in self._store.log(head, merged=True)}
            merges, crossings = self._merges(history.values()), self._first.crossings
            for place, crossing in enumerate(crossings):
                if crossing.into == number:
                    expect("a crossing is in the log", any(c.id == crossing.commit for c in line), True)
                    self._expect_earlier_merges(merges, crossing.source, crossing.asked)
                    earlier = {each.commit for each in crossings[:place] if each.into == crossing.source}
                    expect("earlier crossings that it lacks", len(earlier - history.keys()), 0)
        return self._target(name, head, line, merges)

    def check_pin(self, pinned: Pinned) -> Target:
        snapshot = self._store.snapshot(pinned.name)
        expect("its commit and rows", (snapshot.id, snapshot.count()), (pinned.commit, pinned.rows))
        line = self._line(snapshot.id)
        past = self._main_line[len(self._main_line) - len(line) :]
        expect("its log is the trunk's past", [commit.id for commit in line] == past, True)
        merges = self._merges(self._store.log(snapshot.id, merged=True) if self._settings.teams else line)
        self._expect_earlier_merges(merges, 0, pinned.asked)
        later = self._first_cycles[self._first_cycles["due"] > pinned.answered]
        expect("later jobs that it holds", _some_jobs(merges.keys() & _keys(later)), [])
        return self._target(pinned.name, snapshot.id, line, merges)

    def _line(self, head: str) -> list[Commit]:
        """The first parents from `head` back to the loaded rows."""
        line: list[Commit] = []
        for commit in self._store.log(head):
            expect("the log's next commit", commit.id, head)
            if commit.id == self._base:
                return line
            line.append(commit)
            head = commit.parents[0] if commit.parents else ""
        raise WrongAnswer("the log ends before the loaded rows")

    def _replay(self, cycles: Cycles, merges: dict[int, Commit]) -> None:
        """Checks every answer against the order in which its job's merges are in the log."""
        jobs: defaultdict[int, dict[int, np.void]] = defaultdict(dict)
        for cycle in cycles[cycles["outcome"] != Outcome.ABANDONED]:
            jobs[int(cycle["job"])][int(cycle["attempt"])] = cycle
        landed: defaultdict[int, dict[int, Commit]] = defaultdict(dict)
        for key, commit in reversed(merges.items()):
            landed[key // MOST_ATTEMPTS][key % MOST_ATTEMPTS] = commit
        for job, attempts in jobs.items():
            try:
                _check_order(Rules(self._plan, job), attempts, landed[job])
            except WrongAnswer as error:
                raise WrongAnswer(f"job {job}, in the log's order {list(landed[job])}: {error}") from error

    def _merges(self, commits: Iterable[Commit]) -> dict[int, Commit]:
        """Each cycle's merge, by key, in the order given."""
        merges = {}
        for commit in commits:
            if match := self._merge_op.fullmatch(commit.op_id or ""):
                key = int(match[1]) * MOST_ATTEMPTS + int(match[2] or 0)
                if key in merges:
                    raise WrongAnswer(f"{commit.op_id} is in the log twice")
                merges[key] = commit
        return merges

    def _expect_earlier_merges(self, merges: dict[int, Commit], trunk: int, moment: float) -> None:
        cycles = self._first_cycles
        on_trunk = (self._plan.trunk[cycles["job"]] == trunk) & (cycles["outcome"] == Outcome.MERGED)
        earlier = _keys(cycles[on_trunk & (cycles["answered"] < moment)])
        expect("earlier jobs that it lacks", _some_jobs(earlier - merges.keys()), [])

    def _target(self, name: str, head: str, line: list[Commit], merges: dict[int, Commit]) -> Target:
        target = Target(name, head, np.array(list(merges), np.uint32).tobytes())
        oracle, added = oracle_of(self._settings, target), sum(commit.added for commit in line)
        # A value that was replaced counts twice, unless both came from another trunk in one merge.
        wanted = min(max(added, oracle.gained), oracle.gained + oracle.replaced)
        expect("the sum of added over the log", added, wanted)
        return target


def _check_order(rules: Rules, cycles: dict[int, np.void], landed: dict[int, Commit]) -> None:
    """Both are of one job, by attempt, so the times are from one clock. `landed` is oldest first."""
    before: list[int] = []
    for attempt, commit in landed.items():
        cycle, counts = cycles[attempt], (commit.added, commit.unchanged)
        rules.check_merge(attempt, before, counts)
        if cycle["outcome"] == Outcome.MERGED:
            rules.check_merge(attempt, before, (int(cycle["added"]), int(cycle["unchanged"])))
            later = [other for other in before if cycles[other]["sent"] > cycle["answered"]]
            expect(f"merges before {attempt} that were sent after its answer", later, [])
        before.append(attempt)
    for attempt, cycle in cycles.items():
        if cycle["outcome"] == Outcome.REFUSED:
            rivals = landed.keys() & rules.rivals(attempt)
            if not any(cycles[rival]["sent"] <= cycle["answered"] for rival in rivals):
                raise WrongAnswer(f"refused {attempt} with no rival merged before it")


def _hash(commit: Commit) -> int:
    return int(seed_of(commit.id))


def _keys(cycles: Cycles) -> list[int]:
    keys: list[int] = (cycles["job"].astype(np.intp) * MOST_ATTEMPTS + cycles["attempt"]).tolist()
    return keys


def _some_jobs(keys: Iterable[int]) -> list[int]:
    return sorted({key // MOST_ATTEMPTS for key in keys})[:5]
