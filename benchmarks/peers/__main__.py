"""Loads every store, measures them one at a time, and prints a table. Run from the repository's root."""

import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, get_args

import click

from benchmarks.peers import trials
from benchmarks.peers.peer import PEERS
from benchmarks.peers.trials import BATCH_ROWS, SPAWN, Case
from hedgerow.bench.data import Ids
from hedgerow.cli.output import echo_table

T = TypeVar("T")

HEADER = "ids", "store", "writes/s", "p99 ms", "by writers", "scan Mrows/s", "get 1 ms", "get 1000 ms"


def _apart(task: Callable[[Case], T], case: Case) -> T:
    with ProcessPoolExecutor(1, SPAWN) as pool:
        return pool.submit(task, case).result()


def _measure(case: Case, seconds: float) -> list[str]:
    peer, ledger = case.peer(), trials.Ledger()
    with peer.serving():
        reads = _apart(trials.read, case)
        writes = [trials.write(case, ledger, writers, seconds) for writers in peer.writers if seconds]
        trials.check(case, ledger, *_apart(trials.count, case))
    best = max(writes, key=lambda each: each.per_second, default=None)
    return [
        f"{best.per_second:.1f}" if best else "",
        f"{best.p99_ms:.0f}" if best else "",
        " ".join(f"{each.writers}:{each.per_second:.1f}" for each in writes),
        f"{reads.scanned_per_second / 1e6:.1f}",
        f"{reads.get_one_ms:.2f}",
        f"{reads.get_thousand_ms:.1f}",
    ]


@click.command(context_settings={"show_default": True})
@click.option("--rows", type=click.IntRange(BATCH_ROWS), default=10_000_000, help="Rows at the start.")
@click.option(
    "--seconds", type=click.FloatRange(0), default=8.0, help="Of each trial of writes. 0 times only reads."
)
@click.option("--peer", "names", type=click.Choice(PEERS), multiple=True, default=PEERS)
@click.option("--ids", type=click.Choice(get_args(Ids)), multiple=True, default=["random", "ordered"])
@click.option("--dir", "parent", type=click.Path(exists=True, file_okay=False), help="Where the data goes.")
def main(rows: int, seconds: float, names: list[str], ids: list[Ids], parent: str | None) -> None:
    """Compare hedgerow with other stores on the same writes and reads."""
    if rows % BATCH_ROWS:
        raise click.BadParameter(f"must be a multiple of {BATCH_ROWS}", param_hint="--rows")
    os.environ.update(LANCE_LOG="error", OPENBLAS_NUM_THREADS="1", OTEL_SDK_DISABLED="true")
    began, table, failed = time.monotonic(), [], False

    def note(text: str) -> None:
        click.echo(f"{time.monotonic() - began:4.0f} s  {text}", err=True)

    with tempfile.TemporaryDirectory(prefix="peers-", dir=parent and os.path.abspath(parent)) as root:
        Path(root).chmod(0o711)  # PostgreSQL may run as another user
        cases = [Case(n, kind, rows, Path(root, f"{n}-{kind}")) for kind in ids for n in names]
        with ThreadPoolExecutor(len(cases)) as pool:
            loads = [pool.submit(_apart, trials.load, case) for case in cases]
        note(f"loaded {rows:,} rows into each store")
        for case, loaded in zip(cases, loads, strict=True):
            os.sync()
            try:
                loaded.result()
                cells = _measure(case, seconds)
                note(f"{case.folder.name}: {'  '.join(cells)}")
            except Exception as error:  # one store's failure must not cost the others' figures
                note(f"{case.folder.name}: {error!r}")
                cells, failed = ["failed"] + [""] * (len(HEADER) - 3), True
            table.append([case.ids, case.name, *cells])
            shutil.rmtree(case.folder)
    click.echo(
        f"{rows:,} rows, {os.cpu_count()} cores, {seconds:g} s a trial, {time.monotonic() - began:.0f} s"
    )
    echo_table(HEADER, table)
    raise click.exceptions.Exit(failed)


if __name__ == "__main__":
    main()
