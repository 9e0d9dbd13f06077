"""Every target for the speed of reads, side by side in one run: `python -m benchmarks.read_targets`.

It needs `benchmarks/peers/requirements.txt`, and PostgreSQL's server. Each store is read by fresh processes, in turn.
"""

import contextlib
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import click
import numpy as np
import pyarrow as pa

import hedgerow
from benchmarks.peers import trials
from benchmarks.peers.trials import SPAWN, Case
from hedgerow.cli.output import echo_table

T = TypeVar("T")

PEERS = "folder", "hedgerow", "delta", "lance", "postgres"
SHAPES = "tiny", "shuffle", "keys"
SCANNERS = "folder", "hedgerow", "delta", "lance"
GETTERS = "folder", "hedgerow", "lance", "postgres"


class Row(NamedTuple):
    """Two times in seconds, and the most that ours may be as a multiple of the other."""

    read: str
    ours: float
    against: str
    theirs: float
    most: float | None

    def cells(self) -> list[str]:
        ratio = self.ours / self.theirs
        verdict = "" if self.most is None else f"{self.most:.2f} {'met' if ratio <= self.most else 'MISSED'}"
        times = f"{self.ours * 1e3:.2f}", self.against, f"{self.theirs * 1e3:.2f}"
        return [self.read, *times, f"{ratio:.2f}", verdict]


def seconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def usual(work: Callable[[], object], times: int = 5) -> float:
    return statistics.median(seconds(work) for _ in range(times))


def apart(task: Callable[..., T], *arguments: Any) -> T:
    with ProcessPoolExecutor(1, SPAWN) as pool:
        return pool.submit(task, *arguments).result()


def read_peer(case: Case) -> dict[str, float]:
    """The first scan does not count opening the store."""
    peer, draws, found = case.peer(), np.random.default_rng(), {}
    peer.open()

    def scan() -> None:
        if (rows := sum(peer.scan())) != case.rows:
            raise RuntimeError(f"a scan gave {rows} rows")

    def get(count: int) -> float:
        ids = case.corpus.ids(draws.choice(case.rows, count, replace=False).astype(np.uint64)).to_pylist()
        began, rows = time.perf_counter(), peer.get(ids)
        if rows != count:
            raise RuntimeError(f"a get of {count} ids found {rows}")
        return time.perf_counter() - began

    if case.name in SCANNERS:
        found |= {"first scan": seconds(scan), "scan": usual(scan)}
    if case.name in GETTERS:
        for count, times in (1000, 20), (1, 1000):  # The first half warm the caches.
            found[f"get {count}"] = statistics.median([get(count) for _ in range(times)][times // 2 :])
    return found


def against_peers(root: Path, rows: int, rounds: int) -> Iterator[Row]:
    cases = [Case(name, "random", rows, root / name) for name in PEERS]
    with ThreadPoolExecutor(len(cases)) as pool:
        list(pool.map(partial(apart, trials.load), [case for case in cases if not case.folder.exists()]))
    os.sync()
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in PEERS}
    with contextlib.ExitStack() as servers:
        for case in cases:
            servers.enter_context(case.peer().serving())
        for case in cases * rounds:
            runs[case.name].append(apart(read_peer, case))

    def row(read: str, ours: str, theirs: str, most: float | None) -> Row:
        our, their = (statistics.median(run[read] for run in runs[name]) for name in (ours, theirs))
        return Row(f"{read}, {'folder' if ours == 'folder' else 'cluster'}", our, theirs, their, most)

    for read in "scan", "first scan":
        for ours, most in ("folder", 1 / 1.5), ("hedgerow", 1.0):
            yield row(read, ours, "delta", most)
            yield row(read, ours, "lance", None)
    yield row("get 1", "folder", "lance", 1 / 5)
    yield row("get 1", "hedgerow", "lance", None)
    yield row("get 1000", "folder", "postgres", 1.0)
    yield row("get 1000", "hedgerow", "postgres", 1.0)


def load_tiny(store: hedgerow.Store) -> None:
    """20,000 rows and a key: in 10,000 writes, and in two."""

    def write(branch: hedgerow.Branch, step: int, first: int) -> None:
        ids = [f"{branch.name}-{number}" for number in range(first, first + step)]
        branch.import_rows({"id": ids})
        branch.attach("q", {"id": ids, "v": range(first, first + step)})

    for name, step in ("many", 4), ("one", 20_000):
        branch = store.create_branch(name)
        store.pin(name, f"{name}-empty")
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(partial(write, branch, step), range(0, 20_000, step)))


def read_tiny(store: hedgerow.Store) -> list[Row]:
    def times(name: str) -> list[float]:
        snapshot = store.snapshot(name)
        works = (lambda: snapshot.scan().read_all()), (lambda: store.diff(f"{name}-empty", name).read_all())
        return [time for work in works for time in (seconds(work), usual(work))]

    reads = "first scan", "scan", "first diff", "diff"
    return [
        Row(f"{read} of 10,000 tiny writes", ours, "one write", theirs, 3.0)
        for read, theirs, ours in zip(reads, times("one"), times("many"), strict=True)
    ]


def load_shuffle(store: hedgerow.Store) -> None:
    plain = store.create_branch("plain")
    for first in range(0, 1_000_000, 10_000):
        numbers = np.arange(first, first + 10_000)
        plain.import_rows({"id": [f"sample-{number}" for number in numbers], "x": numbers})
    mel = pa.FixedSizeListArray.from_arrays(np.ones(240_000, "f4"), 240_000)
    store.create_branch("wide", source="plain").attach("mel", {"id": ["sample-0"], "m": mel})
    many = store.create_branch("many", source="plain")
    for producer in range(100):
        many.attach(f"p{producer}", {"id": ["sample-0"], **{f"k{key}": [1.0] for key in range(100)}})


def read_shuffle(store: hedgerow.Store) -> list[Row]:
    plain, wide, many = (
        usual(lambda ref=ref: store.snapshot(ref).scan(["id", "x"], shuffle=1).read_all())  # type: ignore[misc]
        for ref in ("plain", "wide", "many")
    )
    return [
        Row("shuffle beside a wide key", wide, "no key", plain, 1.5),
        Row("shuffle beside 10,000 keys", many, "no key", plain, 1.5),
    ]


def load_keys(store: hedgerow.Store) -> None:
    main, ids = store.create_branch("main"), pa.array([f"sample-{number}" for number in range(60_000)])
    main.import_rows({"id": ids})
    for producer, key in ("solo", 0), *(("crowd", key) for key in range(1000)):
        main.attach(producer, {"id": ids, f"k{key}": np.full(len(ids), key % 100, "i1")})


def read_keys(store: hedgerow.Store) -> list[Row]:
    snapshot = store.snapshot("main")
    solo, crowd = (
        usual(lambda name=name: snapshot.scan([name]).read_all(), 21)  # type: ignore[misc]
        for name in ("solo/k0", "crowd/k0")
    )
    return [Row("one key of a producer's 1,000", crowd, "a lone key", solo, 2.0)]


def on_folder(work: Callable[[hedgerow.Store], T], folder: Path) -> T:
    return work(hedgerow.connect(folder))


def against_plain_shape(root: Path, shape: str) -> list[Row]:
    load, read = {
        "tiny": (load_tiny, read_tiny),
        "shuffle": (load_shuffle, read_shuffle),
        "keys": (load_keys, read_keys),
    }[shape]
    if not (root / shape).exists():
        apart(on_folder, load, root / shape)
    return apart(on_folder, read, root / shape)


@click.command(context_settings={"show_default": True})
@click.option("--rows", type=click.IntRange(1000), default=10_000_000, help="Rows beside the peers.")
@click.option("--rounds", type=click.IntRange(1), default=3, help="Fresh processes for each store.")
@click.option("--only", type=click.Choice(["peers", *SHAPES]), multiple=True, default=["peers", *SHAPES])
@click.option("--keep", type=click.Path(file_okay=False), help="Keep the data here, for later runs.")
def main(rows: int, rounds: int, only: list[str], keep: str | None) -> None:
    """Print each read's time, what it is held against, their ratio, and the highest ratio that is the target."""
    os.environ.update(LANCE_LOG="error", OPENBLAS_NUM_THREADS="1", OTEL_SDK_DISABLED="true")
    with tempfile.TemporaryDirectory(prefix="reads-") as temporary:
        root = Path(keep or temporary).absolute()
        root.mkdir(parents=True, exist_ok=True)
        root.chmod(0o711)  # PostgreSQL may run as another user.
        found = [
            row
            for part in only
            for row in (
                against_peers(root, rows, rounds) if part == "peers" else against_plain_shape(root, part)
            )
        ]
    click.echo(f"{rows:,} rows, {os.cpu_count()} cores, load average {os.getloadavg()[0]:.0f}")
    echo_table(("read", "ms", "against", "ms", "ratio", "target"), [row.cells() for row in found])


if __name__ == "__main__":
    main()
