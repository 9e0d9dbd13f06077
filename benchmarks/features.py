"""Time the features outside the main job, and weigh what is stored: `python -m benchmarks.features --help`.

Each case gets a new store. A figure marked "cli" is of a whole `hedgerow` process, start-up included.
"""

import contextlib
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

import hedgerow
from hedgerow.bench.data import KEY, Corpus, Producer, count_from, seed_of
from hedgerow.cluster import local

BATCH = 10_000
WRITERS = 8
CORPUS = Corpus(seed_of("features"), "random", 32)


def timed(label: str, call: Callable[[int], object], repeats: int = 1) -> None:
    """Print the median time of `call(0)`, `call(1)` and so on."""
    seconds = []
    for number in range(repeats):
        began = time.perf_counter()
        call(number)
        seconds.append(time.perf_counter() - began)
    print(f"{label:36}{statistics.median(seconds) * 1e3:10.1f} ms", flush=True)


@dataclass(frozen=True)
class Site:
    """A store with a branch `main`, and where it is kept."""

    store: hedgerow.Store
    folder: Path
    nodes: int

    def python(self, *arguments: str) -> None:
        subprocess.run([sys.executable, *arguments], check=True, stdout=subprocess.DEVNULL)

    def cli(self, *arguments: str) -> None:
        self.python("-m", "hedgerow", *arguments, "--store", self.store.session.target)

    def load(self, rows: int) -> hedgerow.Branch:
        main = self.store.branch("main")
        in_parallel(lambda n: main.import_rows(CORPUS.rows(count_from(n * BATCH, BATCH))), rows // BATCH)
        return main

    def bytes_per_copy(self) -> float:
        """The blocks of every file, index and refs included, once they have stopped changing."""

        def weigh() -> int:
            # `du` fails if a file vanishes.
            command = ["du", "-sB1", "--exclude=*.log", str(self.folder)]
            return int(subprocess.run(command, capture_output=True, check=False).stdout.split()[0])

        before, now = 0, weigh()
        while abs(now - before) > now / 500:
            time.sleep(2)
            before, now = now, weigh()
        return now / min(max(self.nodes, 1), 3)


@contextlib.contextmanager
def new_site(nodes: int) -> Iterator[Site]:
    # An embedded store may still be writing in the background when its folder is removed.
    scratch = tempfile.TemporaryDirectory(prefix="features-", ignore_cleanup_errors=True)
    with scratch as folder, contextlib.ExitStack() as stack:
        target = folder
        if nodes:
            stack.callback(local.down, folder)
            cluster = local.up(folder, nodes)
            target, os.environ["HEDGEROW_TOKEN"] = cluster["url"], cluster["token"]
        store = hedgerow.connect(target, timeout=600)
        store.create_branch("main")
        yield Site(store, Path(folder), nodes)


def in_parallel(call: Callable[[int], object], count: int, threads: int = 4) -> None:
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(call, range(count)))


def rows(first: int, count: int = 1) -> pa.Table:
    return CORPUS.rows(count_from(first, count))


def scores(first: int, count: int, shift: float = 0.0) -> pa.Table:
    numbers = count_from(first, count)
    return pa.table({"id": CORPUS.ids(numbers), KEY: numbers + shift})


def small_calls(site: Site, size: int) -> None:
    store, main, one = site.store, site.load(size), rows(7)["id"][0].as_py()
    timed("import one row", lambda n: main.import_rows(rows(size + n)), 200)
    timed("attach one value", lambda n: main.attach("p", scores(n, 1)), 200)
    timed("replace one value", lambda n: main.attach("p", scores(n, 1, 0.5), replace=True), 200)
    timed("replace it 500 times", lambda n: main.attach("p", scores(0, 1, n + 1.0), replace=True), 500)
    timed("create a branch", lambda n: store.create_branch(f"b{n}", "main"), 200)
    in_parallel(lambda n: hedgerow.Branch(store, f"b{n}").import_rows(rows(2 * size + n)), 200)
    timed("merge one row", lambda n: store.merge(f"b{n}", "main"), 200)
    timed("list 200 refs", lambda _: store.refs(), 3)
    timed("delete a branch", lambda n: store.delete_branch(f"b{n}"), 200)
    timed("pin", lambda n: store.pin("main", f"pin{n}"), 50)
    timed("snapshot and get", lambda _: store.snapshot("main").get([one]), 200)
    timed("history", lambda _: store.history("main", one), 20)
    timed("python alone", lambda _: site.python("-c", "pass"), 3)
    timed("import hedgerow", lambda _: site.python("-c", "import hedgerow"), 3)
    timed("import, and first use", lambda _: site.python("-c", "from hedgerow import connect"), 3)
    timed("cli --help", lambda _: site.python("-m", "hedgerow", "--help"), 3)
    timed("cli branch create", lambda n: site.cli("branch", "create", f"c{n}", "--from", "main"), 3)
    timed("cli get", lambda _: site.cli("get", "main", one), 3)
    if site.nodes:
        local.down(site.folder)
        timed("restart, to first get", lambda _: (local.up(site.folder), store.snapshot("main").get([one])))
    timed("gc", lambda _: store.gc())
    timed("check", lambda _: store.check())


def large_merges(site: Site, size: int) -> None:
    store, table = site.store, rows(0, size)
    first, twin, third = (store.create_branch(name, "main") for name in ("first", "twin", "third"))
    timed("import", lambda _: first.import_rows(table))
    timed("merge, clean", lambda _: store.merge("first", "main"))
    timed("import again", lambda _: first.import_rows(table))
    twin.import_rows(table)
    timed("merge, duplicate rows", lambda _: store.merge("twin", "main"))
    third.import_rows(table.take(np.random.default_rng(0).permutation(size)))
    timed("cli merge, shuffled duplicates", lambda _: site.cli("merge", "third", "--into", "main"))

    first, twin, rival = (store.create_branch(name, "main") for name in ("values", "same", "rival"))
    values, others = scores(0, size), scores(0, size, 0.5)
    timed("attach", lambda _: first.attach("p", values))
    twin.attach("p", values)
    rival.attach("p", others)
    timed("merge, clean values", lambda _: store.merge("values", "main"))
    timed("merge, duplicate values", lambda _: store.merge("same", "main"))

    def refuse(_: int) -> None:
        with contextlib.suppress(hedgerow.Conflict):
            store.merge("rival", "main")

    timed("merge, all in conflict", refuse)
    before = store.pin("main", "before")
    timed("replace", lambda _: store.create_branch("new", "main").attach("p", others, replace=True))
    timed("merge, all replaced", lambda _: store.merge("new", "main"))
    timed("diff", lambda _: store.diff("before", "main").read_all())
    timed("digest", lambda _: before.digest())


def merge_each(store: hedgerow.Store, numbers: range) -> None:
    def cycle(at: int) -> None:
        branch = store.create_branch(f"job-{numbers[at]}", "main")
        branch.import_rows(rows(numbers[at]))
        store.merge(branch.name, "main")
        store.delete_branch(branch.name)

    in_parallel(cycle, len(numbers))


def long_history(site: Site, size: int) -> None:
    store, commits = site.store, size // 10
    site.load(BATCH)
    ahead, behind, twin = (store.create_branch(name, "main") for name in ("ahead", "behind", "twin"))
    for branch in ahead, behind:
        branch.attach(branch.name, scores(0, BATCH))
    shares = [(store, range(BATCH + n, BATCH + commits, WRITERS)) for n in range(WRITERS)]
    with multiprocessing.get_context("spawn").Pool(WRITERS) as pool:
        timed(f"{commits:,} merges, {WRITERS} processes", lambda _: pool.starmap(merge_each, shares))
    timed("merge from far behind", lambda _: store.merge("ahead", "main"))
    timed("catch up from far behind", lambda _: store.merge("main", "behind"))
    twin.import_rows(rows(BATCH, commits))
    timed("merge duplicates of them all", lambda _: store.merge("twin", "main"))
    timed("whole log", lambda _: sum(1 for _ in store.log("main")))
    timed("whole log, with merged commits", lambda _: sum(1 for _ in store.log("main", merged=True)))
    timed("scan", lambda _: store.snapshot("main").scan().read_all())
    timed("cli log", lambda _: site.cli("log", "main"), 3)
    timed("cli whole log", lambda _: site.cli("log", "main", "-n", "0"))
    timed("cli get", lambda _: site.cli("get", "main", rows(BATCH)["id"][0].as_py()), 3)
    timed("gc", lambda _: store.gc())


def many_keys(site: Site, size: int) -> None:
    store, count = site.store, size // 100
    main, ids, draws = site.load(BATCH), rows(0, count)["id"], np.random.default_rng(0)
    table = pa.table({"id": ids, **{f"k{key}": draws.random(count, np.float32) for key in range(1000)}})
    first, twin = (store.create_branch(name, "main") for name in ("first", "twin"))
    timed(f"attach 1,000 keys to {count:,} rows", lambda _: first.attach("wide", table))
    timed("merge, clean", lambda _: store.merge("first", "main"))
    twin.attach("wide", table)
    timed("merge, duplicates", lambda _: store.merge("twin", "main"))
    timed("attach one more value", lambda n: main.attach("p", scores(n, 1)), 50)
    timed("snapshot and get", lambda _: store.snapshot("main").get(ids[:1]), 5)
    timed("scan", lambda _: store.snapshot("main").scan().read_all(), 3)
    timed("history", lambda _: store.history("main", ids[0].as_py()), 3)
    timed("cli show", lambda _: site.cli("show", "main"), 3)


def space(site: Site, size: int) -> None:
    count, empty = 10 * size, site.bytes_per_copy()
    main, producer = site.load(count), Producer("scattered", True, count // BATCH, BATCH)
    loaded, arrow = site.bytes_per_copy(), rows(0, BATCH).nbytes / BATCH
    print(f"{'rows over their Arrow size':36}{(loaded - empty) / count / arrow:10.2f} x")

    def attach(slot: int) -> None:
        numbers = producer.numbers(slot)
        main.attach(producer.name, pa.table({"id": CORPUS.ids(numbers), KEY: producer.values(numbers)}))

    in_parallel(attach, producer.blocks)
    print(f"{'a scattered value, beyond its 8':36}{(site.bytes_per_copy() - loaded) / count - 8:10.1f} B")


CASES = {case.__name__: case for case in (small_calls, large_merges, long_history, many_keys, space)}


@click.command(context_settings={"show_default": True})
@click.argument("cases", type=click.Choice(CASES), nargs=-1)
@click.option("--nodes", type=click.IntRange(0), default=0, help="A cluster's nodes, or 0 for a folder.")
@click.option(
    "--size",
    type=click.IntRange(BATCH, 100 * BATCH),
    default=100 * BATCH,
    help="Rows. A long history has a tenth as many commits, and space is weighed on ten times as many.",
)
def main(cases: tuple[str, ...], nodes: int, size: int) -> None:
    """Run the cases named, or all. The stores go in TMPDIR."""
    for case in cases or CASES:
        print(f"# {case}", flush=True)
        with new_site(nodes) as site:
            CASES[case](site, size)


if __name__ == "__main__":
    main()
