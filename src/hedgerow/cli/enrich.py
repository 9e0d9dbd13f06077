"""`hedgerow enrich`: worker processes on this machine, started again when they die."""

from __future__ import annotations

import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from pkgutil import resolve_name
from traceback import print_exception
from typing import Any

import click
import psutil
from tqdm import tqdm

from hedgerow import (
    EnrichmentFailed,
    EnrichmentReport,
    HedgerowError,
    InvalidInput,
    Snapshot,
    SourceChanged,
    Store,
    Unavailable,
)
from hedgerow.api.limits import key_column
from hedgerow.cli.options import json_option, message_option, store_option
from hedgerow.cli.output import echo_json
from hedgerow.client.enrich import worker
from hedgerow.client.enrich.order import Life, Order
from hedgerow.client.reading import questions
from hedgerow.cluster.node.children import dying_with_parent
from hedgerow.util.threads import give_up_everything

_DEATHS_PER_WORKER, _DEATHS_BESIDES = 5, 20
"""How many workers may die, with no sign in between that `fn` works, before the command gives up."""
_DEATHS_UNTIL_DOUBTED = 10
_SPOILED = 70
"""The status of a worker in which `fn` has stopped working, as after an assert on a GPU."""
_EXIT_SECONDS = 5
"""How long a worker that has reported may take to exit."""
_POLL_SECONDS = 0.02


def _names(_: click.Context, __: click.Parameter, given: tuple[str, ...]) -> list[str]:
    return [name.strip() for names in given for name in names.split(",")]


@click.command()
@click.argument("trunk")
@click.option("--producer", required=True, help="Who the keys are from, with a version: pitch@2.")
@click.option("--keys", required=True, multiple=True, callback=_names, help="What fn computes: f0,voiced.")
@click.option(
    "--fn",
    required=True,
    metavar="MODULE:FUNCTION",
    help="From a table of rows to one of id and keys, or a class whose instances are that.",
)
@click.option("--columns", multiple=True, callback=_names, help="What fn is given. Default: no attached key.")
@click.option("--types", multiple=True, callback=_names, help="Of the keys: f0=float32,codes=list<int16>.")
@click.option("--where", metavar="FILTER", help="Only the rows that pass: \"lang == 'en' and duration > 1\".")
@click.option(
    "--workers", type=click.IntRange(1), default=1, show_default=True, help="Processes to run here."
)
@click.option("--batch-size", type=int, default=1024, show_default=True, help="The most samples in a batch.")
@click.option("--batch-mb", type=int, default=64, show_default=True, help="About the most MiB in a batch.")
@click.option(
    "--overlap/--no-overlap", default=True, show_default=True, help="Commit a batch while fn has the next."
)
@message_option
@store_option
@json_option
def enrich(
    store: Store,
    trunk: str,
    producer: str,
    keys: list[str],
    fn: str,
    columns: list[str],
    types: list[str],
    where: str | None,
    workers: int,
    batch_size: int,
    batch_mb: int,
    overlap: bool,
    message: str,
    as_json: bool,
) -> None:
    """Compute the keys that are missing or stale on TRUNK. Run it on as many machines as you like, and again.

    Each worker finds its number, from 0, in the environment variable HEDGEROW_RANK.
    """

    def covered(snapshot: Snapshot | None = None) -> int:
        snapshot = snapshot or store.snapshot(trunk)
        return min(snapshot.count(key_column(producer, key)) for key in keys)

    def lacking(snapshot: Snapshot) -> int:
        in_all = snapshot.count() - covered(snapshot)
        if where is None or not in_all:
            return in_all
        return sum(
            max(len(snapshot.missing(producer, key, batch["id"]).read_all()) for key in keys)
            for batch in snapshot.scan(["id"], where=where)
        )

    run = partial(
        _run,
        store,
        trunk=trunk,
        producer=producer,
        keys=keys,
        columns=columns or None,
        where=where,
        batch_size=batch_size,
        batch_bytes=batch_mb << 20,
        overlap=overlap,
        message=message,
        types=dict(each.rpartition("=")[::2] for each in types),
    )
    rows, before = store.snapshot(trunk).count(), covered()
    with tqdm(
        total=rows if where is None else None,
        initial=before,
        unit=" samples",
        unit_scale=True,
        smoothing=0.05,
        disable=None,
    ) as bar:
        report = _Crew(run, fn, workers).finish(
            covered, partial(worker.filled_by, store.session, trunk, producer, keys), bar
        )
    if as_json:
        echo_json(report)
    else:
        scope = "" if where is None else " where the filter passes"
        rest, end = "Nothing is missing", store.snapshot(trunk)
        columns = [key_column(producer, key) for key in keys]
        outdated = max(questions.stale_counts(store.session, end.id, columns).values(), default=0)
        if report.skipped:
            rest = f"{report.skipped:,} lack a key in --columns or changed during the run, and stay missing"
            rest += " or stale" * bool(outdated)
        elif later := lacking(end):
            rest = f"{later:,} were added or detached during the run, and are missing"
        note = f" {outdated:,} are stale." if outdated and not report.skipped else ""
        click.echo(f"Enriched {report.committed:,} samples. {rest}{scope}.{note}")


def _run(store: Store, **arguments: Any) -> EnrichmentReport:
    return worker.enrich(store.session, Order(**arguments))


class _Crew:
    def __init__(self, run: Callable[..., EnrichmentReport], fn: str, size: int) -> None:
        wanted, self._wanting = multiprocessing.Pipe(duplex=False)
        """Closing it tells the workers to stop retrying."""
        self._counts = multiprocessing.get_context("spawn").RawArray("q", 3 * size)
        """For each rank, the samples computed and committed, and the proofs of `fn`. They outlast a worker."""
        self._sent = [multiprocessing.get_context("spawn").RawArray("c", 64) for _ in range(size)]
        """For each rank, how many it had committed before its last commit, and the op id of that."""
        self._in_doubt: list[str] = []
        self._work = partial(_work, run, fn, os.getpid(), wanted, self._counts)
        self._size = size
        self._workers: dict[Connection, BaseProcess] = {}
        self._lives: dict[Connection, tuple[int, Life]] = {}

    def finish(
        self, covered: Callable[[], int], filled_by: Callable[[str], int], bar: tqdm
    ) -> EnrichmentReport:
        """What all its workers did. SIGTERM, or any error but a dead link, has the others stop cleanly."""
        signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
        reports: list[EnrichmentReport] = []
        dead_links: list[SourceChanged] = []
        deaths, signs, done = 0, 0, bar.n  # With no terminal, the bar does not count.
        try:
            for rank in range(self._size):
                self._start(rank, Life())
            while self._workers:
                ready = wait(list(self._workers), 1)
                with suppress(Unavailable):
                    if more := covered() - done:
                        bar.update(more)
                        deaths, done = 0, done + more
                if signs < (signs := sum(self._counts[1::3]) + sum(self._counts[2::3])):
                    deaths = 0
                for pipe in [
                    pipe for pipe, it in self._workers.items() if pipe in ready or not it.is_alive()
                ]:
                    outcome, status = self._reap(pipe)
                    if isinstance(outcome, SourceChanged):
                        dead_links.append(outcome)
                    elif isinstance(outcome, HedgerowError):
                        raise outcome
                    elif outcome:
                        reports.append(outcome)
                    elif (deaths := deaths + 1) > _DEATHS_BESIDES + _DEATHS_PER_WORKER * self._size:
                        raise HedgerowError(f"{deaths} workers in a row died, the last with status {status}")
                    else:
                        bar.write(f"A worker died with status {status}; starting another.", sys.stderr)
                        rank, last = self._lives.pop(pipe)
                        self._doubt_last_commit(rank)
                        is_doubted = deaths >= _DEATHS_UNTIL_DOUBTED or status == _SPOILED
                        self._start(rank, Life(succeeds=last.name, is_doubted=is_doubted))
        except (KeyboardInterrupt, Unavailable):
            self._wanting.close()
            raise
        finally:
            for process in self._workers.values():
                process.terminate()
            for pipe in list(self._workers):
                self._reap(pipe)
        for error in dead_links:
            raise error
        committed = sum(self._counts[1::3]) + sum(map(filled_by, self._in_doubt))
        return EnrichmentReport(sum(self._counts[::3]), committed, min(report.skipped for report in reports))

    def _doubt_last_commit(self, rank: int) -> None:
        """Its worker has died, and may not have counted it. It may even land yet."""
        if sent := self._sent[rank].value:
            before, op_id = sent.decode().split()
            self._counts[3 * rank + 1], self._sent[rank].value = int(before), b""
            self._in_doubt.append(op_id)

    def _start(self, rank: int, life: Life) -> None:
        context = multiprocessing.get_context("spawn")
        ours, theirs = context.Pipe(duplex=False)
        process = context.Process(target=self._work, args=(self._sent[rank], rank, life, theirs))
        process.start()
        self._workers[ours], self._lives[ours] = process, (rank, life)
        theirs.close()

    def _reap(self, pipe: Connection) -> tuple[EnrichmentReport | HedgerowError | None, int | None]:
        """The children that `fn` forked hold the pipe and the sentinel open, and may keep the worker from exiting."""
        process, outcome = self._workers[pipe], None
        while not pipe.poll(_POLL_SECONDS) and process.is_alive():
            pass
        with suppress(EOFError):
            outcome = pipe.recv() if pipe.poll() else None
        deadline = time.monotonic() + _EXIT_SECONDS
        while process.is_alive() and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
        if process.is_alive():
            _kill_with_children(process)
        process.join()
        pipe.close()
        return outcome, self._workers.pop(pipe).exitcode


def _kill_with_children(process: BaseProcess) -> None:
    with suppress(psutil.Error):
        for child in psutil.Process(process.pid).children(recursive=True):
            with suppress(psutil.Error):
                child.kill()
    process.kill()


def _work(
    run: Callable[..., EnrichmentReport],
    fn: str,
    parent: int,
    wanted: Connection,
    counts: Any,
    sent: Any,
    rank: int,
    life: Life,
    pipe: Connection,
) -> None:
    def progress(*more: int) -> None:
        for at, count in enumerate(more, 3 * rank):
            counts[at] += count

    def on_commit(op_id: str) -> None:
        sent.value = f"{counts[3 * rank + 1]} {op_id}".encode()

    os.environ["HEDGEROW_RANK"] = str(rank)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent turns Ctrl-C into a clean stop.
    if sys.platform == "linux":
        dying_with_parent(parent)()
    threading.Thread(target=_give_up_with, args=(wanted,), daemon=True).start()
    try:
        pipe.send(
            run(
                fn=_load(fn),
                progress=progress,
                on_commit=on_commit,
                on_spoiled=_die,
                life=life,
                on_proof=partial(progress, 0, 0, 1),
            )
        )
    except HedgerowError as error:
        if isinstance(error, EnrichmentFailed) and error.__cause__:
            print_exception(error.__cause__)
        pipe.send(error)
    except BaseException:
        pipe.send(None)  # What `fn` has left may keep this process from exiting.
        raise


def _die(error: BaseException) -> None:
    """With no farewell, so that the store isolates the sample as it does a deadly one."""
    print_exception(error)
    sys.stderr.flush()
    os._exit(_SPOILED)


def _give_up_with(wanted: Connection) -> None:
    wanted.poll(None)
    give_up_everything()


def _load(name: str) -> Any:
    sys.path.insert(0, os.getcwd())
    try:
        return resolve_name(name)
    except Exception as error:
        raise InvalidInput(f"--fn {name} cannot be loaded: {type(error).__name__}: {error}") from None
