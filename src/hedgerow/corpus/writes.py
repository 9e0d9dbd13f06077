"""Sends a corpus to a branch, as rows or as keys."""

from __future__ import annotations

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

from hedgerow import Branch, Commit, Store
from hedgerow.corpus.corpus import Corpus, PathLike, Renamed
from hedgerow.corpus.corrections import (
    corrections,
    require_same_spelling,
    returned_places,
    without_defaults,
    without_guesses,
)
from hedgerow.corpus.durations import Durations, unstated
from hedgerow.corpus.held import Held
from hedgerow.corpus.model import Chunk, Naming, Options, Problem, Report, Tally
from hedgerow.corpus.names import CLIP_ID_COLUMNS, is_audio_file
from hedgerow.corpus.parts import without_wider_audio
from hedgerow.corpus.paths import ids_of
from hedgerow.corpus.payloads import with_payloads
from hedgerow.corpus.places import without_stale_places
from hedgerow.corpus.repeats import NotAnId
from hedgerow.errors import Conflict, InvalidInput, NotFound
from hedgerow.util.threads import Pool

# With one more piece of audio it stays under 32 MiB, above which malloc maps fresh pages for every copy.
BATCH_BYTES = 22 << 20
BATCH_ROWS = 1 << 16
CONFLICTS_LISTED = 1000  # a refusal names at least this many
WRITES_AT_ONCE = 4
BYTES_AT_ONCE = 192 << 20  # a batch has a whole payload, however large
_DIFFERS = "this id already has different values on the branch, or its row was removed"
_KEYLESS = (  # the only refusal of a row under `replace`
    "its row would be restored without its keys, which the subset that this branch comes from left out; "
    "restore it on the branch that the subset was made from, and make the subset again"
)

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
    held = Held(store, into)
    corpus = _corpus(held, path if isinstance(path, str | os.PathLike) else list(path), settings, replace)
    report = corpus.settle()
    corpus.known.match(corpus.repeats.ids, corpus)
    corpus.require_clear_ids(held)
    if replace:
        require_same_spelling(corpus, report.columns, held)
    branch = store.create_branch(into, exist_ok=True)
    tally = Tally(report, on_problem, on_progress)
    tally.advance(0)
    has_audio = settings.audio and corpus.has_audio
    items: Iterable[Chunk | Problem] = corpus
    if replace:
        items = without_guesses(items, held, corpus, tally.pass_over) if has_audio else items
        items = without_wider_audio(items, held, corpus, settings) if has_audio else items
        items = without_stale_places(items, held, settings, has_audio, corpus.known.ids)
    if has_audio:
        items = with_payloads(items, jobs, corpus.bounds)
    items = corpus.known.rename(corpus.repeats.agreeing(items, held, by_column=replace))
    items = without_defaults(items, held)
    durations = Durations(store, branch, message, restores=replace)

    def write(batch: list[Chunk]) -> _Written:
        table, commits, refused = _concat(batch), list[Commit](), list[int]()
        parts = corrections(batch, table, Held(store, into).types) if replace else None
        for rows, part in parts or [(np.arange(len(table)), table)]:
            if replace:
                durations.forget_parts(part)
            made, left = _write_rows(branch, part, replace, message)
            commits, refused = commits + made, refused + rows[left].tolist()
            if replace and (cleared := returned_places(part, Held(store, into).types)):
                branch.import_rows(
                    cleared.take(np.delete(np.arange(len(part)), left)), replace=True, message=message
                )
        return commits, refused, unstated(table, refused) if has_audio and corpus.wants_durations else None

    def finish(batch: list[Chunk], writing: Future[_Written]) -> None:
        commits, refused, measured = writing.result()
        if measured:
            durations.add(measured)
        places = [(chunk, row) for chunk in batch for row in range(len(chunk))] if refused else []
        for chunk, row in (places[index] for index in sorted(refused)):
            tally.leave_out(chunk.problem(row, _KEYLESS if replace else _DIFFERS))
        _count(tally, commits, sum(map(len, batch)) - len(refused))

    writers = 1 if in_order else min(jobs, WRITES_AT_ONCE)
    with Pool(writers, "hedgerow-write") as pool:
        pending = deque[tuple[list[Chunk], Future[_Written]]]()
        for batch in _batches(items, tally):
            while len(pending) == writers or (
                pending and _size(batch, *(b for b, _ in pending)) > BYTES_AT_ONCE
            ):
                finish(*pending.popleft())
            pending.append((batch, pool.submit(write, batch)))
            if _size(batch) > BYTES_AT_ONCE:  # it is written alone, and let go before the next is read
                finish(*pending.pop())
                batch.clear()
        while pending:
            finish(*pending.popleft())
    durations.flush()
    # The clips of rows that were left out are unread too, and are not counted twice.
    _account(corpus, tally, wants_clips=settings.audio and not report.left_out)
    report.notes += durations.notes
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
    held = Held(store, into, f"{producer}/")
    corpus = Corpus(path, Options(**options, audio=False), held, Naming(), keys=True, corrects=replace)
    report = corpus.settle()
    if not report.columns and report.total == 0:
        raise InvalidInput("there are no keys to attach: the file has no rows")
    tally = Tally(report, on_problem, on_progress)
    for batch in _batches(corpus.repeats.agreeing(corpus, held, by_column=True), tally):
        by_keys: dict[tuple[str, ...], list[Chunk]] = {}
        for chunk in batch:
            by_keys.setdefault(tuple(chunk.table.column_names), []).append(chunk)
        for table in map(_concat, by_keys.values()):
            try:
                commit = branch.attach(producer, table, replace=replace, message=message)
            except NotFound:
                if not any(map(is_audio_file, table["id"].to_pylist())):
                    raise
                ids = ids_of(
                    table, store.snapshot(into), options.get("id_prefix", ""), options.get("strip_path", "")
                )
                table = table.set_column(0, "id", pa.array(ids, pa.string()))
                commit = branch.attach(producer, table, replace=replace, message=message)
            _count(tally, [commit], len(table))
    _account(corpus, tally, wants_clips=False)
    return report


def _corpus(held: Held, path: PathLike | list[PathLike], options: Options, corrects: bool) -> Corpus:
    """Only a whole pass shows whether a clip's name repeats, or is an ordinary column of its row on the branch."""
    naming = Naming(held.holds)
    while True:
        try:
            return Corpus(path, options, held, naming, corrects=corrects)
        except Renamed:
            continue
        except NotAnId as error:
            if error.column.lower() not in CLIP_ID_COLUMNS or error.column in naming.repeating:
                raise
            naming.repeating.add(error.column)


def _account(corpus: Corpus, tally: Tally, wants_clips: bool) -> None:
    """Reports the files that were not read."""
    for problem in chain(corpus.unread_rows(), corpus.inventory.lost(is_error=wants_clips)):
        tally.pass_over(problem)
    tally.report.notes = corpus.notes()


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


def _size(*batches: list[Chunk]) -> int:
    return sum(chunk.table.nbytes for batch in batches for chunk in batch)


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
    commits, refused, todo = [], list[int](), [list(range(len(table)))]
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
