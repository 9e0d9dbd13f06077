"""What else the lab does while its cycles run: imports of audio, readers, and a storm of reruns."""

import asyncio
import contextlib
import dataclasses
import itertools
import math
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa

from hedgerow import Store
from hedgerow.api.hosts import DEFAULT_PORT, is_loopback
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.cycle import Session
from hedgerow.bench.data import Corpus, Words, count_from, seed_of
from hedgerow.bench.plan import Kind
from hedgerow.bench.settings import Settings, Twist
from hedgerow.client.session import SCHEME

CLIP_BYTES = 128 << 10
PINNED_IMPORTS = 2
"""Of clips, for the readers."""
STORM_BATCHES = 4
_POLL_SECONDS = 0.25
_MBIT = 125_000


def _clips(settings: Settings) -> tuple[Corpus, int]:
    """The audio, and how many clips an import has."""
    corpus = Corpus(seed_of(settings.name("clips")), settings.ids, CLIP_BYTES)
    return corpus, max(1, min(settings.batch_rows // 10, 10_000))


def pin_clips(store: Store, settings: Settings) -> None:
    (corpus, size), name = _clips(settings), settings.name("clips-loaded")
    branch = store.create_branch(name)
    for number in range(PINNED_IMPORTS):
        table = corpus.rows(count_from(number * size, size))
        persist(partial(branch.import_rows, table, op_id=f"{name}/{number}"))
    store.pin(name, settings.name("clips"))


@dataclass
class _Worker:
    """Each kind of work yields the bytes of each of its steps, until the measured window ends."""

    session: Session
    store: Store
    """With a team's token, and behind its link."""
    name: str
    number: int

    def __post_init__(self) -> None:
        self._settings = self.session.plan.settings
        self._draws = np.random.default_rng(seed_of(self.name))

    def import_clips(self) -> Iterator[int]:
        corpus, size = _clips(self._settings)
        self.session.call(partial(self.store.create_branch, self.name, op_id=self.name))
        first, count = (self.number + 1) << 32, 0
        for name in self._turns():
            table = corpus.rows(count_from(first + count, size))
            self._write(self.store, name, self.name, table, (size, 0))
            self._merge(self.store, name, self.name, (size, 0))
            count += size
            yield table.nbytes
        snapshot = self.store.snapshot(self.name)
        expect("the clips that it holds", snapshot.count(), count)
        sample = count_from(first, count)[:: math.ceil(1 / max(self._settings.check_fraction, 1 / size))]
        for at in range(0, len(sample), size):
            numbers = sample[at : at + size]
            _expect_rows(corpus, snapshot.get(corpus.ids(numbers).to_pylist()), numbers)

    def scan_rows(self) -> Iterator[int]:
        return self._scan(self._settings.base_pin, self.session.plan.corpus, self._settings.rows)

    def scan_clips(self) -> Iterator[int]:
        corpus, size = _clips(self._settings)
        return self._scan(self._settings.name("clips"), corpus, PINNED_IMPORTS * size)

    def get_clips(self) -> Iterator[int]:
        (corpus, size), snapshot = _clips(self._settings), self.store.snapshot(self._settings.name("clips"))
        for _ in self._turns():
            numbers = self._draws.integers(0, PINNED_IMPORTS * size, 1, np.uint64)
            _expect_rows(corpus, snapshot.get(corpus.ids(numbers).to_pylist()), numbers)
            yield CLIP_BYTES

    def rerun(self) -> Iterator[int]:
        """The busiest team's first imports, at random cuts. They have landed, so the trunk must gain nothing.

        Half of the reruns branch from before they landed, and half of each kind are abandoned.
        """
        plan, size = self.session.plan, self._settings.batch_rows
        jobs = np.flatnonzero((plan.kind == Kind.IMPORT) & (plan.twist == Twist.NONE))
        team = int(np.bincount(plan.trunk[jobs], minlength=1).argmax())
        store, trunk = self.session.store_of(team), self._settings.trunk(team)
        jobs = jobs[plan.trunk[jobs] == team][:STORM_BATCHES]
        is_due = (plan.start[jobs] + self._settings.wait < self._settings.window[0]).any()
        merges = {self._settings.name(f"job-{job}/merge"): job for job in jobs}
        while not (landed := [plan.table(job) for op_id, job in merges.items() if store.result(op_id)]):
            if not is_due or self.session.seconds_left() <= 0:
                return
            time.sleep(_POLL_SECONDS)
        abandoned = []
        for turn, name in enumerate(self._turns(), self.number):
            rows = pa.concat_tables(landed)
            table = rows.slice(self._draws.integers(len(rows) - size + 1), size).combine_chunks()
            source, added = (self._settings.base_pin, size) if turn & 1 else (trunk, 0)
            self._write(store, name, source, table, (added, size - added))
            if turn & 2:
                abandoned.append(name)
            else:
                self._merge(store, name, trunk, (0, added))
            yield table.nbytes
        for name in abandoned:
            persist(partial(self.session.store.delete_branch, name, force=True, op_id=f"{name}/discard"), 0)

    def _turns(self) -> Iterator[str]:
        """At least one, so that a short run checks every kind of answer."""
        for turn in itertools.takewhile(lambda turn: not turn or self._has_time(), itertools.count()):
            yield f"{self.name}-{turn}"

    def _has_time(self) -> bool:
        return self.session.now() < self._settings.window[1]

    def _write(self, store: Store, name: str, source: str, table: pa.Table, counts: tuple[int, int]) -> None:
        branch = self.session.call(partial(store.create_branch, name, source=source, op_id=f"{name}/branch"))
        commit = self.session.call(partial(branch.import_rows, table, op_id=f"{name}/write"))
        expect("the write's added and unchanged", (commit.added, commit.unchanged), counts)

    def _merge(self, store: Store, name: str, into: str, counts: tuple[int, int]) -> None:
        commit = self.session.call(partial(store.merge, name, into=into, op_id=f"{name}/merge"))
        expect("the merge's added and unchanged", (commit.added, commit.unchanged), counts)
        self.session.call(partial(store.delete_branch, name, force=False, op_id=f"{name}/delete"))

    def _scan(self, pin: str, corpus: Corpus, rows: int) -> Iterator[int]:
        for _ in self._turns():
            seen, count = np.zeros(rows, bool), 0
            for batch in self.store.snapshot(pin).scan():
                if count and not self._has_time():
                    break
                try:
                    numbers = corpus.numbers(batch["id"])
                    seen[numbers] = True
                except (ValueError, IndexError) as error:
                    raise WrongAnswer(f"an id that was never written: {error}") from error
                _expect_rows(corpus, pa.table(batch), numbers)
                count += len(batch)
                yield batch.nbytes
            else:
                expect("the rows of a scan", count, rows)
            expect("the distinct rows of a scan", np.count_nonzero(seen), count)


def _expect_rows(corpus: Corpus, got: pa.Table, numbers: Words) -> None:
    wanted = corpus.rows(numbers)
    expect("the columns", sorted(got.column_names), sorted(wanted.column_names))
    wrong = [name for name in got.column_names if not got[name].cast(wanted[name].type).equals(wanted[name])]
    expect("columns that differ from what was written", wrong, [])


@dataclass(frozen=True)
class _Neighbour:
    work: Callable[[_Worker], Iterator[int]]
    workers: int
    link: float = math.inf
    """Each worker's own, in bytes a second."""
    least_seconds: float = 0.0
    """For a step. With the links, it bounds what a run stores."""


NEIGHBOURS = {
    "clip-imports": _Neighbour(_Worker.import_clips, 8, link=100 * _MBIT),
    "slow-clip-scans": _Neighbour(_Worker.scan_clips, 10, link=20 * _MBIT),
    "slow-row-scans": _Neighbour(_Worker.scan_rows, 10, link=20 * _MBIT),
    "reruns": _Neighbour(_Worker.rerun, 32, least_seconds=0.25),
    "clip-gets": _Neighbour(_Worker.get_clips, 1, least_seconds=0.05),
    "fast-clip-scan": _Neighbour(_Worker.scan_clips, 1),
    "fast-row-scan": _Neighbour(_Worker.scan_rows, 1),
}


def be_neighbours(session: Session, process: int) -> None:
    """Runs this process's share of the workers. Such a process runs no cycles, which its work would delay."""
    settings = session.plan.settings
    everyone = [(kind, number) for kind, each in NEIGHBOURS.items() for number in range(each.workers)]
    mine = everyone[process - settings.drivers :: settings.machines * settings.processes - settings.drivers]
    with ThreadPoolExecutor(len(everyone)) as pool:
        list(pool.map(lambda each: _work(session, *each), mine))


def _work(session: Session, kind: str, number: int) -> None:
    neighbour, settings = NEIGHBOURS[kind], session.plan.settings
    (begin, end), name = settings.window, settings.name(f"{kind}-{number}")
    store = session.store_of(settings.teams[int(seed_of(name)) % len(settings.teams)])
    with contextlib.ExitStack() as stack:
        if neighbour.link < math.inf:
            store = stack.enter_context(slow_link(store, neighbour.link, session.origin + end))
        session.sleep_until(begin + settings.seconds / 10 * number / neighbour.workers)
        with session.checking(name):
            began = session.now()
            for size in neighbour.work(_Worker(session, store, name, number)):
                session.note_step(kind, began, size)
                session.sleep_until(min(end, began + max(neighbour.least_seconds, size / neighbour.link)))
                began = session.now()
            return
        session.account.stopped.append(kind)


# ------------------------------------------------------------------------------------------------------------
# A slow link between one client and a cluster: a relay on this machine, which passes bytes on at a set rate.

_CHUNK_BYTES = 64 << 10
_BURST_SECONDS = 0.02


@contextlib.contextmanager
def slow_link(store: Store, bytes_per_second: float, until: float) -> Iterator[Store]:
    """The same store, slow until that monotonic time. TLS runs from the relay, which knows the nodes' names.

    The relay lasts as long as the process, whose exit waits for what an abandoned scan had asked for ahead.
    """
    session = store.session
    if not session.is_remote:
        yield store
        return
    urls = [urlsplit(f"//{host.strip()}") for host in session.target[len(SCHEME) :].rstrip("/").split(",")]
    nodes = [(str(url.hostname), url.port or DEFAULT_PORT) for url in urls]
    is_plain = not session.ca_file and all(is_loopback(host) for host, _ in nodes)
    tls = None if is_plain else ssl.create_default_context(cafile=session.ca_file)
    up, down = (_Direction(bytes_per_second, until) for _ in range(2))
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in nodes]
    target = SCHEME + ",".join(f"127.0.0.1:{each.getsockname()[1]}" for each in listeners)

    async def relay(
        node: tuple[str, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection(*node, ssl=tls)
            await asyncio.gather(up.pipe(reader, node_writer), down.pipe(node_reader, writer))

    async def serve() -> None:
        pairs = zip(nodes, listeners, strict=True)
        servers = [await asyncio.start_server(partial(relay, node), sock=each) for node, each in pairs]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    try:
        yield Store(dataclasses.replace(session, target=target, token=session.known_token(), ca_file=None))
    finally:
        up.until = down.until = 0


@dataclasses.dataclass
class _Direction:
    """All of a client's connections share it."""

    bytes_per_second: float
    until: float
    free_at: float = 0.0

    async def pipe(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # With large buffers, the other end would not feel how slow this is.
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, 2 * _CHUNK_BYTES)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(_CHUNK_BYTES):
                now = time.monotonic()
                self.free_at = max(self.free_at, now - _BURST_SECONDS) + len(chunk) / self.bytes_per_second
                await asyncio.sleep(min(self.free_at, self.until) - now)
                writer.write(chunk)
                await writer.drain()
