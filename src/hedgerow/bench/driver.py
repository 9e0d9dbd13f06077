"""One process's share of the load: it starts cycles on time, and gives up on them in bounded time."""

import contextlib
import itertools
import queue
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
import uvloop

from hedgerow import Store
from hedgerow.bench import lean
from hedgerow.bench.cycle import Cycle, Rules, Session
from hedgerow.bench.data import seed_of
from hedgerow.bench.neighbours import be_neighbours
from hedgerow.bench.plan import plan_of
from hedgerow.bench.pool import tick
from hedgerow.bench.records import Account, Crossing, NodeUsage, Outcome, Pinned
from hedgerow.bench.settings import Fate, Settings
from hedgerow.errors import NotFound, Unavailable

CROSSING_INTERVAL_SECONDS = 0.5
CLEAN_UP_SECONDS = 20.0
LATE_READING_SECONDS = 4.0
"""For this long, or half the window, nodes that gave no usage are asked again."""


def drive(store: Store, settings: Settings, number: int, start: float) -> Account:
    """Runs the jobs of driver `number` from the Unix time `start`."""
    session = Session(store, plan_of(settings), time.monotonic() + start - time.time())
    if number >= settings.drivers:
        be_neighbours(session, number)
        return session.account
    driver = _Driver(session, number)
    chores = [_watch_self, _connect_teams, *([_watch_nodes, _pin, _cross] if number == 0 else [])]
    with ThreadPoolExecutor(len(chores)) as pool:
        running = [pool.submit(chore, session) for chore in chores]
        if settings.saturate:
            driver.closed_loop()
        else:
            driver.open_loop()
    for chore in running:
        chore.result()
    driver.close()
    return session.account


class _Driver:
    def __init__(self, session: Session, number: int) -> None:
        self._session = session
        self._settings = session.plan.settings
        self._jobs = range(number, session.plan.size, self._settings.drivers)
        self._cycles: list[Cycle] = []
        self._workers = range(number, self._settings.saturate, self._settings.drivers)
        self._hands = ThreadPoolExecutor(len(self._workers) or self._settings.threads)
        """They run the bad day's attempts, so that a wave goes at once, and yet no more than on other days."""

    def open_loop(self) -> None:
        """Jobs go on branching to the end, so that as many branches stay open. The last never write."""
        session, wait, end = self._session, self._settings.wait, self._settings.window[1]
        waiting: queue.SimpleQueue[tuple[float, list[Cycle]] | None] = queue.SimpleQueue()

        def open_job(job: int, start: float) -> None:
            cycles = self._open(job, start)
            if start + wait < end:
                waiting.put((session.now() + wait, cycles))

        def open_all() -> None:
            try:
                with ThreadPoolExecutor(self._settings.threads) as openers:
                    opened = []
                    for job in self._jobs:
                        if (start := float(session.plan.start[job])) < end:
                            session.sleep_until(start)
                            opened.append(openers.submit(open_job, job, start))
                _raise_any(opened)
            finally:
                waiting.put(None)

        with ThreadPoolExecutor(self._settings.threads + 1) as pool:
            running = [pool.submit(open_all)]
            for ready, cycles in iter(waiting.get, None):
                session.sleep_until(min(ready, end + self._settings.grace_seconds))
                running.append(pool.submit(self._finish, cycles, ready))
        _raise_any(running)

    def closed_loop(self) -> None:
        session = self._session

        def run(job: int, start: float) -> None:
            cycles = self._open(job, start)
            self._finish(cycles, session.now())

        def work(jobs: Iterator[int]) -> None:
            session.sleep_until(0)
            while (start := session.now()) < self._settings.window[1] and (
                job := next(jobs, None)
            ) is not None:
                run(job, start)

        if self._settings.lean:
            uvloop.run(lean.closed_loop(session, self._jobs, self._workers, self._cycles, run))
            return
        shared = iter(self._jobs)
        with ThreadPoolExecutor(max(1, len(self._workers))) as pool:
            _raise_any([pool.submit(work, shared) for _ in self._workers])

    def close(self) -> None:
        """Writes up the cycles, and deletes the branches that are left while time allows."""
        session = self._session
        self._hands.shutdown()
        gave_up = session.now()
        records = [cycle.record for cycle in self._cycles if cycle.attempt.fate == Fate.MERGE]
        session.account.abandoned = sum(c.done for c in self._cycles if c.attempt.fate != Fate.MERGE)
        due = [record for record in records if record["due"] < self._settings.window[1]]
        for record in due:
            if not record["cycle"]:
                record["cycle"] = gave_up - record["due"]
            if record["outcome"] < Outcome.MERGED:
                record["merge"] = record["cycle"]
        session.account.cycles = np.array(due).tobytes()

        def discard(cycle: Cycle) -> None:
            if session.now() < gave_up + CLEAN_UP_SECONDS:
                # The store may have applied an earlier deletion that it never acknowledged.
                with contextlib.suppress(NotFound, Unavailable):
                    cycle.delete(force=True)

        with ThreadPoolExecutor(self._settings.threads) as pool:
            _raise_any([pool.submit(discard, cycle) for cycle in self._cycles if cycle.branch is not None])

    def _open(self, job: int, start: float) -> list[Cycle]:
        """A twin branches with its original, so that they first meet in a merge."""
        session = self._session
        cycles = [Cycle(session, job, number, start) for number in range(len(session.plan.script(job)))]
        self._cycles.extend(cycles)
        _charge_lateness(cycles, session.now() - start)
        self._branch([cycle for cycle in cycles if not cycle.attempt.branches_late])
        return cycles

    def _branch(self, cycles: list[Cycle]) -> None:
        if cycles and self._session.seconds_left() > 0:
            with self._session.checking(cycles[0].name):
                for cycle in cycles:
                    cycle.open()

    def _finish(self, cycles: list[Cycle], ready: float) -> None:
        session = self._session
        _charge_lateness(cycles, session.now() - ready)
        rules = Rules(session.plan, cycles[0].job)
        for _, members in itertools.groupby(cycles, lambda cycle: cycle.attempt.wave):
            wave = list(members)
            excused = session.now() - ready if wave[0].attempt.wave else 0.0
            self._branch([cycle for cycle in wave if cycle.attempt.branches_late])
            if self._settings.mix == "bad-day":
                asked = session.now()
                _raise_any([self._hands.submit(self._take_turn, c, rules, excused, asked) for c in wave])
            else:
                self._run(wave[0], rules, excused)
            if not all(cycle.done and cycle.record["outcome"] != Outcome.REFUSED for cycle in wave):
                return

    def _take_turn(self, cycle: Cycle, rules: Rules, excused: float, asked: float) -> None:
        waited = self._session.now() - asked
        if self._settings.saturate:
            excused += waited
        else:
            cycle.record["late"] += waited
        self._run(cycle, rules, excused)

    def _run(self, cycle: Cycle, rules: Rules, excused: float) -> None:
        if cycle.branch is not None and self._session.seconds_left() > 0:
            with self._session.checking(cycle.name):
                cycle.finish(rules, excused)
                if cycle.attempt.fate == Fate.MERGE:
                    tick()


def _charge_lateness(cycles: list[Cycle], seconds: float) -> None:
    for cycle in cycles:
        if cycle.attempt.wave == 0:
            cycle.record["late"] += max(0.0, seconds)


def _raise_any(futures: list[Future[None]]) -> None:
    for future in futures:
        future.result()


def _watch_self(session: Session) -> None:
    for edge in session.plan.settings.window:
        while session.now() < edge - 1:
            session.meter.read()
            time.sleep(1)
        session.sleep_until(edge)
        session.account.usage.append(session.meter.read())


def _watch_nodes(session: Session) -> None:
    settings = session.plan.settings
    patience_seconds = min(LATE_READING_SECONDS, settings.seconds / 2)
    for edge in settings.window:
        session.sleep_until(edge)
        with session.checking("status"):
            session.account.nodes.append(_read_nodes(session, edge + patience_seconds))


def _read_nodes(session: Session, retry_until: float) -> list[NodeUsage]:
    """Each node's first reading. Under load, a status may lack the usage of any. One that never came has no time."""
    found: dict[str, NodeUsage] = {}
    while True:
        asked, nodes = session.now(), session.store.status()["nodes"]
        for node in nodes:
            if node.get("cpu_seconds") is not None:
                found.setdefault(node["name"], msgspec.convert(node | {"asked": asked}, NodeUsage))
        if all(node["name"] in found for node in nodes) or asked >= retry_until:
            return [found.get(node["name"]) or NodeUsage(node["name"]) for node in nodes]
        time.sleep(0.1)


def _pin(session: Session) -> None:
    settings = session.plan.settings
    session.sleep_until(sum(settings.window) / 2)
    name, asked = settings.name("pin"), session.now()
    with session.checking(name):
        pin = session.call(lambda: session.store.pin(settings.trunk(0), name, op_id=name))
        answered = session.now()
        session.account.pinned = Pinned(name, pin.id, session.call(pin.count), asked, answered)


def _cross(session: Session) -> None:
    """Merges trunks into each other: each team's up and down in turn, or else in every direction.

    At least twice, so that a short run checks a merge each way.
    """
    settings = session.plan.settings
    pairs = list(itertools.permutations(settings.crossing_trunks, 2))
    turns = itertools.cycle([pair for team in settings.teams for pair in ((team, 0), (0, team))])
    begin, interval = settings.wait, CROSSING_INTERVAL_SECONDS
    if settings.teams:
        begin, interval = settings.window[0], min(interval, settings.seconds / (2 * len(settings.teams)))
    session.sleep_until(begin)
    for turn in itertools.count() if pairs else ():
        if (asked := session.now()) >= settings.window[1] and (turn >= 2 or session.seconds_left() <= 0):
            return
        op_id = settings.name(f"crossing-{asked:.3f}")
        source, into = next(turns, None) or pairs[int(seed_of(op_id)) % len(pairs)]
        store = session.store_of(source or into)
        merge = partial(store.merge, settings.trunk(source), into=settings.trunk(into), op_id=op_id)
        with session.checking(op_id):
            session.account.crossings.append(Crossing(source, into, session.call(merge).id, asked))
            session.note_step("merges-down" if into else "merges-up", asked)
        session.sleep_until(asked + interval)


def _connect_teams(session: Session) -> None:
    """Or else the quiet figures would hold a handshake for each team and process."""
    for team in session.plan.settings.teams:
        with session.checking(f"team {team}"):
            session.store_of(team).snapshot(session.plan.settings.trunk(team))
