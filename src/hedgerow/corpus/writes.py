"""Sends a corpus to a branch, as rows or as keys."""

from __future__ import annotations

import os
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import lru_cache
from itertools import chain
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Branch, Commit, Store
from hedgerow.api.limits import IMPORTER, OMITTED
from hedgerow.client import lineage
from hedgerow.client.admin import links
from hedgerow.client.links import sources
from hedgerow.client.links.fetching import READS_AT_ONCE
from hedgerow.client.links.sources import SCHEME
from hedgerow.client.session import signed
from hedgerow.corpus import mirroring, shelf, versions
from hedgerow.corpus.corpus import Corpus, PathLike, Renamed
from hedgerow.corpus.corrections import (
    as_given,
    corrections,
    require_same_spelling,
    with_whole_supervisions,
    without_guesses,
)
from hedgerow.corpus.durations import unknown_lengths_note, were_changed, with_keys
from hedgerow.corpus.held import Held
from hedgerow.corpus.ids import NotAnId
from hedgerow.corpus.inventory import NAMES_SHOWN
from hedgerow.corpus.mirror import Mirror
from hedgerow.corpus.model import Chunk, Naming, Options, Problem, Report, Span, Tally
from hedgerow.corpus.names import CLIP_ID_COLUMNS, DURATION_KEY, is_audio_file
from hedgerow.corpus.paths import ids_of, other_ids, require_same_parts
from hedgerow.corpus.payloads import with_payloads
from hedgerow.errors import Conflict, InvalidInput, NotFound, SourceChanged
from hedgerow.format.payloads import KEY_BYTES, LINK, Link
from hedgerow.service.messages import ImportRows
from hedgerow.util.threads import Pool

# With one more piece of audio it stays under 32 MiB, above which malloc maps fresh pages for every copy.
BATCH_BYTES = 22 << 20
BATCH_ROWS = 1 << 16
CONFLICTS_LISTED = 1000  # a refusal names at least this many
WRITES_AT_ONCE = 4
BYTES_AT_ONCE = 192 << 20  # a batch has a whole payload, however large
_CAUSES = {  # of a refusal, by `replace`
    False: "this id already has different values on the branch, or a revert took its row; see --replace",
    True: "its row would be restored without its keys, which the subset that this branch comes from left out; "
    "restore it on the branch that the subset was made from, and make the subset again",
}
_WITHDRAWN = "its row was removed from the branch, so it stays out; --restore brings it back"
_CHANGED = (
    f"some values of {DURATION_KEY} were not recorded, since the branch has others, or they were detached"
)


class _Written(NamedTuple):
    commits: list[Commit]
    refused: set[str]
    stored: set[str]  # though they were given as links
    unmeasured: Sequence[str] = ()


class _How(NamedTuple):
    settings: Options
    replace: bool
    restore: bool
    message: str
    sources: tuple[str, ...]
    jobs: int
    in_order: bool
    linker: Linker | None
    reads_bucket: bool


def import_corpus(
    store: Store,
    path: PathLike | Iterable[PathLike],
    into: str,
    *,
    replace: bool = False,
    restore: bool = False,
    message: str = "",
    jobs: int = 8,
    in_order: bool = False,
    link: bool = False,
    on_problem: Callable[[Problem], object] | None = None,
    on_progress: Callable[[Report], object] | None = None,
    **options: Any,
) -> Report:
    """Imports a corpus into a branch, which is made if need be. `options` are the fields of `Options`.

    A row that cannot be imported does not stop the others: check `left_out` in the report.
    It is safe to run again, after a crash too: rows that are already there count as `unchanged`.
    With `replace`, the corpus's columns correct the branch's rows. With `restore` they also bring back removed ones.
    Batches land in any order. `in_order` keeps the corpus's, for a repeatable digest, and halves the memory. It is
    off since it takes up to twice as long: see `journal/corpus-import.md`.
    With `link`, a row keeps its clip's place, and not its bytes. A path may be `s3://bucket/prefix`.
    """
    if jobs < 1:
        raise InvalidInput(f"jobs must be at least 1, not {jobs}")
    paths = [os.fspath(each) for each in ([path] if isinstance(path, str | os.PathLike) else path)]
    with (
        Mirror(lambda: links.places(store.session), mirroring.copy) as mirror,
        versions.noting(store.session.timeout),
        shelf.keeping(),
    ):
        linker = Linker(mirror) if link else None
        root = os.fspath(options.get("audio_root") or "")
        urls = {each: mirror.path(each) for each in (*paths, root) if each.startswith(SCHEME)}
        options |= {"audio_root": urls[root]} if root in urls else {}
        settings = Options(**options, path_of_url=mirror.path_if_placed)
        mirroring.fill(mirror, urls, settings)
        held = Held(store, into)
        try:
            corpus = _corpus(held, [urls.get(each, each) for each in paths], settings, replace or restore)
            tally = Tally(corpus.settle(), on_problem, on_progress, mirror.shown)
            sources = tuple(map(lineage.source_text, paths))
            how = _How(
                settings,
                replace or restore,
                restore,
                message,
                sources,
                jobs,
                in_order,
                linker,
                mirror.is_used,
            )
            _import(store, into, held, corpus, tally, how)
        except (InvalidInput, NotFound, SourceChanged) as error:
            error.args = (mirror.shown(str(error)),)
            raise
        for url in mirror.unplaced:
            tally.pass_over(
                Problem(url, 0, "its key is not a plain path that a file can have, so it was not read")
            )
        return tally.report


def _import(store: Store, into: str, held: Held, corpus: Corpus, tally: Tally, how: _How) -> None:
    settings, replace, restore, _, _, jobs, in_order, linker, _ = how
    report = tally.report
    corpus.known.match(corpus.repeats.ids, corpus)
    if replace:
        corpus.require_no_dump(held)
        held = held.without_reverted()
        require_same_spelling(corpus, report.columns, held)
    branch = store.create_branch(into, exist_ok=True)
    tally.advance(0)
    has_audio = settings.audio and corpus.has_audio
    items: Iterable[Chunk | Problem] = corpus if restore else _without_withdrawn(corpus, held)
    if has_audio:
        items = without_guesses(items, held, corpus, tally.pass_over) if replace else items
        readers = max(jobs, min(4 * jobs, READS_AT_ONCE)) if how.reads_bucket else jobs  # they mostly wait
        items = with_payloads(items, readers, corpus.bounds, with_origins=bool(linker))
        items = linker.placed(items) if linker else items
    items = corpus.known.rename(corpus.repeats.agreeing(items, held, by_column=replace))
    items = as_given(with_whole_supervisions(items, held), held)
    items = corrections(items, held, settings) if replace else items

    def write(batch: list[Chunk]) -> _Written:
        commits, refused, stored = list[Commit](), set[str](), set[str]()
        unmeasured = list[str]()
        is_placed = any("payload_start" in chunk.places for chunk in batch)
        batch = list(map(with_links, batch))
        for table in _with_omissions(batch) if replace else [_concat(batch)]:
            table, unknown = with_keys(table, settings, is_placed, replace)
            made, left, mended, _ = _write_rows(branch, table, how)
            commits, refused, stored = commits + made, refused | left, stored | mended
            unmeasured += (sample for sample in unknown if sample not in left)
            is_in = ~pc.field("id").isin(pa.array(left, pa.string()))
            if (
                made
                and held.exists
                and were_changed(table.filter(is_in) if left else table, Held(store, into))
            ):
                corpus.note(_CHANGED)
        return _Written(commits, refused, stored, unmeasured)

    first_unmeasured = list[str]()

    def finish(batch: list[Chunk], writing: Future[_Written]) -> None:
        commits, refused, stored, unmeasured = writing.result()
        report.unknown_length += len(unmeasured)
        first_unmeasured.extend(unmeasured[: NAMES_SHOWN - len(first_unmeasured)])
        gone = Held(store, into).withdrawn(refused) if refused and not restore else ()  # while this ran
        rows = [(chunk, *each) for chunk in batch for each in enumerate(chunk.ids())] if refused else []
        for chunk, row, sample in (left := [each for each in rows if each[2] in refused]):
            tally.leave_out(chunk.problem(row, _WITHDRAWN if sample in gone else _CAUSES[replace]))
        if linker:
            _count_clips(report, batch, refused, stored)
        written = sum(map(len, batch)) - len(left)
        added = written - sum(commit.unchanged for commit in commits)
        if replace and added < sum(commit.added for commit in commits):
            added += sum(_keys_brought_back(store, commit) for commit in commits)
        _count(tally, commits, written, added)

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
    if first_unmeasured:
        corpus.note(unknown_lengths_note(report.unknown_length, first_unmeasured))
    # The clips of rows that were left out are unread too, and are not counted twice.
    _account(corpus, tally, wants_clips=settings.audio and not report.left_out)
    if report.commit:  # the last batch need not have landed last
        report.commit = store.snapshot(into).id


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
    held, settings = Held(store, into, f"{producer}/"), Options(**options, audio=False)
    rows = Held(store, into)

    def attach(table: pa.Table) -> Commit:
        require_same_parts(table, table["id"].to_pylist(), rows, corpus.id_columns)
        try:
            return branch.attach(producer, table, replace=replace, message=message)
        except NotFound as error:
            if not any(map(is_audio_file, table["id"].to_pylist())):
                error.args = (f"{error}{other_ids(table, held, settings.id_prefix)}",)
                raise
        ids = ids_of(table, store.snapshot(into), settings.id_prefix, settings.strip_path)
        require_same_parts(table, ids, Held(store, into), corpus.id_columns)
        table = table.set_column(0, "id", pa.array(ids, pa.string()))
        return branch.attach(producer, table, replace=replace, message=message)

    with versions.noting(store.session.timeout):
        corpus = Corpus(path, settings, held, Naming(), keys=True, corrects=replace)
        report = corpus.settle()
        if not report.columns and report.total == 0:
            raise InvalidInput("there are no keys to attach: the file has no rows")
        tally = Tally(report, on_problem, on_progress)
        for batch in _batches(corpus.repeats.agreeing(corpus, held, by_column=True), tally):
            for table in _by_columns(batch):
                commit = attach(table)
                _count(tally, [commit], len(table), commit.added)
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


def _without_withdrawn(corpus: Corpus, held: Held) -> Iterator[Chunk | Problem]:
    for item in corpus:
        if isinstance(item, Problem) or not held.exists:
            yield item
            continue
        gone = held.withdrawn(ids := corpus.known.ids(item))
        yield from item.without({row: _WITHDRAWN for row, sample in enumerate(ids) if sample in gone})


def _account(corpus: Corpus, tally: Tally, wants_clips: bool) -> None:
    """Reports the files that were not read."""
    for problem in chain(corpus.unread_rows(), corpus.inventory.lost(is_error=wants_clips)):
        tally.pass_over(problem)
    tally.report.notes = list(map(tally.shown, corpus.notes()))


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


def _by_columns(batch: list[Chunk]) -> Iterator[pa.Table]:
    return map(_concat, _alike(batch))


def _alike(batch: list[Chunk]) -> Iterable[list[Chunk]]:
    """No row gains a null for a column that only others have."""
    groups: dict[frozenset[str], list[Chunk]] = {}
    for chunk in batch:
        groups.setdefault(frozenset(chunk.table.column_names), []).append(chunk)
    return groups.values()


def _with_omissions(batch: list[Chunk]) -> Iterator[pa.Table]:
    """Tables that flag the cells which their lines omit. Each further line of one id goes in a later table."""
    for chunks in _alike(batch):
        table = _concat(chunks)
        omitted = [each for chunk in chunks for each in chunk.omitted or [frozenset()] * len(chunk)]
        table = table.drop_columns(list(frozenset(table.column_names).intersection(*set(omitted))))
        if not (names := sorted(frozenset[str]().union(*set(omitted)).intersection(table.column_names))):
            yield table
            continue
        flags = [pa.array([name in each for each in omitted]) for name in names]
        table = table.append_column(OMITTED, pa.StructArray.from_arrays(flags, names))
        counts, turns = Counter[str](), dict[int, list[int]]()
        for row, sample in enumerate(table["id"].to_pylist()):
            counts[sample] += 1
            turns.setdefault(counts[sample], []).append(row)
        yield from map(table.take, turns.values()) if len(turns) > 1 else [table]


def _keys_brought_back(store: Store, commit: Commit) -> int:
    """A report counts them with their rows, and leaves out what the import itself measured."""
    returned = (pc.field("producer") != IMPORTER) & (pc.field("change") == "added")
    return sum(len(batch.filter(returned)) for batch in store.diff(commit.parents[0], commit.id))


def _count(tally: Tally, commits: list[Commit], rows: int, added: int) -> None:
    tally.report.added += added
    for commit in commits:
        tally.report.unchanged += commit.unchanged
        tally.report.removed += commit.removed
        tally.report.commit = commit.id
    tally.advance(rows)


def _count_clips(report: Report, batch: list[Chunk], refused: set[str], stored: set[str]) -> None:
    for chunk in (chunk for chunk in batch if "payload" in chunk.table.column_names):
        has_audio = chunk.table["payload"].is_valid().to_pylist()
        for sample, is_clip, origin in zip(chunk.ids(), has_audio, chunk.origins, strict=True):
            if is_clip and sample not in refused:
                report.linked += origin is not None and sample not in stored
                report.stored += origin is None or sample in stored


def _write_rows(branch: Branch, table: pa.Table, how: _How) -> _Written:
    """Writes all that the branch will take."""
    commits, refused, stored, todo = [], set[str](), set[str](), [list(range(len(table)))]
    while todo:
        rows = todo.pop()
        part = table if len(rows) == len(table) else table.take(rows)
        try:
            request = ImportRows(
                branch.name,
                how.replace,
                restore=how.restore,
                is_measured=True,
                sources=how.sources,
                **signed(None, how.message),
            )
            commits.append(branch.store.session.operate(request, part))
            stored |= links.mend(branch.store.session, request, commits[-1], part)
        except Conflict as conflict:
            named = set(conflict.cells["id"].to_pylist())
            ids = dict(zip(rows, part["id"].to_pylist(), strict=True))
            rest = [row for row in rows if ids[row] not in named]
            if len(rest) == len(rows):
                raise
            refused |= named
            step = CONFLICTS_LISTED if conflict.total > len(conflict.cells) else len(rows)
            todo += [rest[at : at + step] for at in reversed(range(0, len(rest), step))]
    return _Written(commits, refused, stored)


# ------------------------------------------------------------------------------------------------------------
# Giving rows links in the place of the payloads that were just read for them.

_UNKNOWN = bytes(KEY_BYTES)


class Linker:
    def __init__(self, mirror: Mirror) -> None:
        if not mirror.places():
            raise InvalidInput(
                "the store has no place to link to: name one with `hedgerow link add NAME PLACE`"
            )
        self._mirror, self._real = mirror, lru_cache(4096)(os.path.realpath)
        self._roots = {
            name: root if root.startswith(SCHEME) else self._real(root)
            for name, root in mirror.places().items()
        }

    def placed(self, items: Iterable[Chunk | Problem]) -> Iterator[Chunk | Problem]:
        """Gives each origin as a place's name and a path in that. A row whose file is in no place is left out."""
        for item in items:
            if isinstance(item, Problem):
                yield item
                continue
            origins, causes = list(item.origins), {}
            for row, origin in enumerate(item.origins):
                if not origin:
                    continue
                if found := sources.place_of(location := self._location(origin.path), self._roots):
                    origins[row] = Span("/".join(found), origin.offset, origin.size)
                else:
                    causes[row] = (
                        f"its audio has no plain path in a named place: {location}; see `hedgerow link add`"
                    )
            yield from replace(item, origins=origins).without(causes) if item else [item]

    def _location(self, path: str) -> str:
        if url := self._mirror.url(path):
            return url
        folder, name = os.path.split(path)
        return os.path.realpath(path) if os.path.islink(path) else os.path.join(self._real(folder), name)


def with_links(chunk: Chunk) -> Chunk:
    """For a chunk that was `placed`. The upload, which hashes the payloads, fills in the keys."""
    links = [
        each and Link(_UNKNOWN, *each.path.partition("/")[::2], each.offset).encode()
        for each in chunk.origins
    ]
    if not any(links) or "payload" not in chunk.table.column_names:
        return chunk
    return replace(chunk, table=chunk.table.append_column(LINK, pa.array(links, pa.binary())))
