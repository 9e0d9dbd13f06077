"""Sends a corpus to a branch, as rows or as keys."""

from __future__ import annotations

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Branch, Commit, Store, values
from hedgerow.corpus.corpus import Corpus, PathLike
from hedgerow.corpus.corrections import corrections
from hedgerow.corpus.durations import Durations, unstated
from hedgerow.corpus.model import Chunk, Naming, Options, Problem, Report, Tally
from hedgerow.corpus.names import CLIP_ID_COLUMNS, is_audio_file
from hedgerow.corpus.paths import ids_of
from hedgerow.corpus.payloads import with_payloads
from hedgerow.corpus.repeats import NotAnId
from hedgerow.errors import Conflict, InvalidInput, NotFound
from hedgerow.util.threads import Pool

# With one more piece of audio it stays under 32 MiB, above which malloc maps fresh pages for every copy.
BATCH_BYTES = 22 << 20
BATCH_ROWS = 1 << 16
CONFLICTS_LISTED = 1000  # a refusal names at least this many
WRITES_AT_ONCE = 4
_DIFFERS = "this id already has different values, on the branch or in this corpus, or its row was removed"

_Written = tuple[list[Commit], list[int], pa.Table | None]  # commits, refused rows, durations


def import_corpus(
    store: Store,
    path: PathLike | Iterable[PathLike],
    into: str,
    *,
    replace: bool = False,
    message: str = "",
    jobs: int = 8,
    in_order: bool = False,
    on_problem: Callable[[Problem], object] | None = None,
    on_progress: Callable[[Report], object] | None = None,
    **options: Any,
) -> Report:
    """Imports a corpus into a branch, which is made if need be. `options` are the fields of `Options`.

    A row that cannot be imported does not stop the others: check `left_out` in the report.
    It is safe to run again, after a crash too: rows that are already there count as `unchanged`.
    With `replace`, the corpus's columns correct the branch's rows, and restore those that were removed.
    Batches land in any order. `in_order` keeps the corpus's, for a repeatable digest, and halves the memory. It is
    off since it takes up to twice as long: see `journal/corpus-import.md`.
    """
    if jobs < 1:
        raise InvalidInput(f"jobs must be at least 1, not {jobs}")
    settings = Options(**options)
    corpus = _corpus(store, into, path if isinstance(path, str | os.PathLike) else list(path), settings)
    report = corpus.settle()
    branch = store.create_branch(into, exist_ok=True)
    tally = Tally(report, on_problem, on_progress)
    tally.advance(0)
    has_audio = settings.audio and corpus.has_audio
    items = with_payloads(corpus, jobs, corpus.bounds) if has_audio else corpus
    durations = Durations(store, branch, message)

    def write(batch: list[Chunk]) -> _Written:
        table, commits, refused = _concat(batch), list[Commit](), list[int]()
        parts = corrections(batch, table, _column_types(store, into)) if replace else None
        for rows, part in parts or [(np.arange(len(table)), table)]:
            made, left = _write_rows(branch, part, replace, message)
            commits, refused = commits + made, refused + rows[left].tolist()
        return commits, refused, unstated(table, refused) if has_audio and corpus.wants_durations else None

    def finish(batch: list[Chunk], writing: Future[_Written]) -> None:
        commits, refused, measured = writing.result()
        if measured:
            durations.add(measured)
        places = [(chunk, row) for chunk in batch for row in range(len(chunk))] if refused else []
        for chunk, row in (places[index] for index in sorted(refused)):
            tally.leave_out(chunk.problem(row, _DIFFERS))
        _count(tally, commits, sum(map(len, batch)) - len(refused))

    writers = 1 if in_order else min(jobs, WRITES_AT_ONCE)
    with Pool(writers, "hedgerow-write") as pool:
        pending = deque[tuple[list[Chunk], Future[_Written]]]()
        for batch in _batches(items, tally):
            if len(pending) == writers:
                finish(*pending.popleft())
            pending.append((batch, pool.submit(write, batch)))
        while pending:
            finish(*pending.popleft())
    durations.flush()
    # The clips of rows that were left out are unread too, and are not counted twice.
    for problem in corpus.inventory.lost(is_error=settings.audio and not report.left_out):
        report.total += 1
        tally.leave_out(problem)
    report.notes = [*corpus.notes(), *durations.notes]
    if report.commit:  # the last batch need not have landed last
        report.commit = store.snapshot(into).id
    return report


def attach_file(
    store: Store,
    path: PathLike | Iterable[PathLike],
    into: str,
    producer: str,
    *,
    replace: bool = False,
    message: str = "",
    on_problem: Callable[[Problem], object] | None = None,
    on_progress: Callable[[Report], object] | None = None,
    **options: Any,
) -> Report:
    """Attaches every column but the id of a CSV, JSON Lines or Parquet file, as keys of `producer`.

    An unknown id or a conflict is raised, and its batch is not written. It is safe to run again.
    """
    branch = store.branch(into)
    corpus = Corpus(
        path, Options(**options, audio=False), _column_types(store, into, f"{producer}/"), Naming(), keys=True
    )
    report = corpus.settle()
    if not report.columns and report.total == 0:
        raise InvalidInput("there are no keys to attach: the file has no rows")
    tally = Tally(report, on_problem, on_progress)
    for batch in _batches(corpus, tally):
        by_keys: dict[tuple[str, ...], list[Chunk]] = {}
        for chunk in batch:
            by_keys.setdefault(tuple(chunk.table.column_names), []).append(chunk)
        for table in map(_concat, by_keys.values()):
            try:
                commit = branch.attach(producer, table, replace=replace, message=message)
            except NotFound:
                if not any(map(is_audio_file, paths := table["id"].to_pylist())):
                    raise
                ids = ids_of(paths, store.snapshot(into), options.get("id_prefix", ""))
                table = table.set_column(0, "id", pa.array(ids, pa.string()))
                commit = branch.attach(producer, table, replace=replace, message=message)
            _count(tally, [commit], len(table))
    return report


def _corpus(store: Store, into: str, path: PathLike | list[PathLike], options: Options) -> Corpus:
    """A clip's name is no id if it repeats, which only a whole pass shows."""
    types = _column_types(store, into)

    def holds(column: str, wanted: list[str], beside: str) -> bool:
        if beside not in types or types.get(column) != pa.string():
            return False
        return (
            store.snapshot(into).count(where=pc.field(column).isin(wanted) & pc.field(beside).is_valid()) > 0
        )

    naming = Naming(holds)
    while True:
        try:
            return Corpus(path, options, types, naming)
        except NotAnId as error:
            if error.column.lower() not in CLIP_ID_COLUMNS or error.column in naming.repeating:
                raise
            naming.repeating.add(error.column)


def _column_types(store: Store, branch: str, prefix: str = "") -> dict[str, pa.DataType]:
    try:
        schema = store.snapshot(branch).schema
    except NotFound:
        return {}
    return {field.name.removeprefix(prefix): field.type for field in schema if field.name.startswith(prefix)}


def _batches(items: Iterable[Chunk | Problem], tally: Tally) -> Iterator[list[Chunk]]:
    batch: list[Chunk] = []
    size = rows = 0
    for item in items:
        if isinstance(item, Problem):
            tally.leave_out(item)
        elif item:
            batch.append(item)
            size, rows = size + item.table.nbytes, rows + len(item)
            if size >= BATCH_BYTES or rows >= BATCH_ROWS:
                yield batch
                batch, size, rows = [], 0, 0
    if batch:
        yield batch


def _concat(batch: list[Chunk]) -> pa.Table:
    return pa.concat_tables([chunk.table for chunk in batch], promote_options="default")


def _count(tally: Tally, commits: list[Commit], rows: int) -> None:
    for commit in commits:
        tally.report.added += commit.added
        tally.report.unchanged += commit.unchanged
        tally.report.removed += commit.removed
        tally.report.commit = commit.id
    tally.advance(rows)


def _write_rows(
    branch: Branch, table: pa.Table, replace: bool, message: str
) -> tuple[list[Commit], list[int]]:
    """Writes all that the branch will take. Returns the commits, and the rows that it refused."""
    commits, refused = [], _contradictions(table)
    todo = [np.delete(np.arange(len(table)), refused).tolist()]
    while todo:
        rows = todo.pop()
        part = table if len(rows) == len(table) else table.take(rows)
        try:
            commits.append(branch.import_rows(part, replace=replace, message=message))
        except Conflict as conflict:
            named = set(conflict.cells["id"].to_pylist())
            ids = dict(zip(rows, part["id"].to_pylist(), strict=True))
            rest = [row for row in rows if ids[row] not in named]
            if len(rest) == len(rows):
                raise
            refused += [row for row in rows if ids[row] in named]
            step = CONFLICTS_LISTED if conflict.total > len(conflict.cells) else len(rows)
            todo += [rest[at : at + step] for at in reversed(range(0, len(rest), step))]
    return commits, refused


def _contradictions(table: pa.Table) -> list[int]:
    """The rows that differ from the first with their id. The store would refuse the whole batch for one."""
    ids = table["id"]
    firsts = pc.index_in(ids, ids).to_numpy()
    repeats = np.flatnonzero(firsts != np.arange(len(ids)))
    agree = np.ones(len(repeats), bool)
    for column in table.columns if len(repeats) else ():
        agree &= values.equal(*(values.canonical(column.take(rows)) for rows in (firsts[repeats], repeats)))
    return list(map(int, repeats[~agree]))
