"""A corpus on disk: a first pass checks it and settles its types, and a second gives its rows."""

from __future__ import annotations

import io
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from itertools import filterfalse, islice
from pathlib import Path

from hedgerow.corpus import dumps, ids, mirror, partitions, payloads, versions
from hedgerow.corpus.chunks import chunks
from hedgerow.corpus.detect import Source, find_sources, kind_of_unread
from hedgerow.corpus.formats import FORMATS
from hedgerow.corpus.held import Held
from hedgerow.corpus.ids import Repeats
from hedgerow.corpus.inventory import Inventory
from hedgerow.corpus.known import KnownClips
from hedgerow.corpus.model import Chunk, Naming, Options, Problem, Reading, Report, Span, recording_of
from hedgerow.corpus.names import AUDIO_COLUMNS, ID_COLUMNS, chosen_column, find_column, is_named_text
from hedgerow.corpus.outside import Bounds
from hedgerow.corpus.text import is_text, reading_of
from hedgerow.corpus.times import UNITS
from hedgerow.corpus.tree import anchored
from hedgerow.corpus.types import FORCED_TYPES, Types
from hedgerow.errors import InvalidInput

PathLike = str | os.PathLike[str]

KEPT_BYTES = 64 << 20  # a first pass that fits in this is kept, which saves the second
ROW_BYTES = 200  # roughly what a row holds outside its table
_ITEMS_TRIED = 4  # of a file of keys, to see which ids it means


class Renamed(Exception):
    """The branch names these rows in another way than their first suggested. `Naming` now knows."""


class Corpus:
    """Making one reads every manifest, so what is wrong with a whole file is raised before any write."""

    def __init__(
        self,
        paths: PathLike | Iterable[PathLike],
        options: Options,
        held: Held,
        naming: Naming,
        keys: bool = False,
        corrects: bool = False,
    ) -> None:
        _check(options)
        named = [os.fspath(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]
        tops = (
            [path if os.path.isdir(path) else os.path.dirname(path) for path in named] if options.skip else []
        )
        options = replace(options, skip=anchored(options.skip, {*tops, *filter(None, [options.audio_root])}))
        corrected = held.types if corrects else ()
        self._reading = Reading(options, Path(), {}, keys=keys, corrected=corrected, naming=naming)
        self._sources = find_sources(named, self._reading)
        if held.exists and not keys:
            kinds = [
                dumps.format_of(source, self._reading_of(source, False), held) for source in self._sources
            ]
            self._sources = [
                each._replace(format=kind) for each, kind in zip(self._sources, kinds, strict=True)
            ]
        self._reading.manifests.extend(source.path for source in self._sources)
        self._reading.partitions.update(*map(partitions.filled_in, self._reading.manifests))
        self.repeats = repeats = Repeats(self._reading)
        folders = [source.root for source in self._sources if source.in_folder]
        self._in_folders = {str(source.path) for source in self._sources if source.in_folder}
        self.inventory = Inventory(list(dict.fromkeys(folders)), self._reading)
        self.bounds = Bounds((source.root for source in self._sources), options.audio_root)
        self.known = KnownClips(held, self._sources, self._reading, self.bounds)
        self._reading = replace(
            self._reading,
            owns=self.bounds.holds,
            require_shown=self.bounds.require_shown,
            top=partitions.top_of(source.root for source in self._sources),
        )
        for source in self._sources:
            if source.in_folder and (real := self.bounds.hidden(str(source.path), str(source.root))):
                raise InvalidInput(
                    f"{source.path} leads to the hidden {real}; to read it, name it, or else use --skip"
                )
            if held.exists and not keys and ids.applies(source, self._reading):
                ids.require_new(source, self._reading_of(source, final=False), held)
            if keys and (column := _path_column(source, self._reading_of(source, final=False), held)):
                self._reading.by_path[str(source.path)] = column
        self._types = Types(options.types, held)
        self._total = 0
        self._tables: dict[str, str] = {}  # the formats of the files whose columns are free, as a dump's are
        self.has_audio = False
        self._kept: list[Chunk | Problem] | None = []
        size, has_rows = 0, False
        for item in self._read(final=False):
            self._total += item.rows if isinstance(item, Problem) else len(item)
            size += ROW_BYTES if isinstance(item, Problem) else item.table.nbytes + ROW_BYTES * len(item)
            if self._kept is None or size > KEPT_BYTES or self._reading.passed_over:
                self._kept = None
            else:
                self._kept.append(item)
            if isinstance(item, Chunk):
                if not naming.confirm(item, options.prefix_for(Path(item.file))):
                    raise Renamed
                self._types.observe(item)
                self.known.enter(item)
                repeats.enter(item)
                has_rows = has_rows or bool(item)
                self.inventory.enter(item.audio)
                self.has_audio = self.has_audio or item.audio.count(None) < len(item)
        if unknown := set(options.types) - self._reading.columns:
            known = ", ".join(sorted(self._reading.columns))
            raise InvalidInput(f"a type is given for {min(unknown)!r}, but the columns are: {known:.500}")
        for name in options.time_columns or ():
            if not chosen_column(self._reading.columns, name):
                raise InvalidInput(f"--time-columns names {name!r}, and there is no such column")
        repeats.check(self._again(final=False))
        self.inventory.close(self._again(final=False), silent=has_rows and not self.has_audio)
        if options.audio and has_rows and not self.has_audio and not keys and not corrected:
            self._reading.note("this corpus names no audio, so its rows have no payload; see --audio-root")

    def settle(self) -> Report:
        """Fixes the types, and starts the report."""
        self._types.settle(self._again(final=False))
        return Report(
            format=", ".join(dict.fromkeys(source.format for source in self._sources)),
            total=self._total,
            columns={name: str(kind) for name, kind in self._types.settled.items()},
            notes=self.notes(),
        )

    def require_no_dump(self, held: Held) -> None:
        """For `--replace`, once `known` has matched the rows. A format that the user names settles it."""
        options = self._reading.options
        is_open = held.exists and options.audio and self.has_audio and not options.format
        for chunk in self.preview() if is_open and self._tables else ():
            if isinstance(chunk, Chunk) and (kind := self._tables.get(chunk.file)):
                dumps.require_no_dump(chunk, self.known.ids(chunk), kind, options, held)

    @property
    def id_columns(self) -> set[str]:
        """Those that gave its ids, in lower case."""
        return {name for _, name in self._reading.id_columns}

    def is_in_named_folder(self, file: str) -> bool:
        return file in self._in_folders

    def note(self, text: str) -> None:
        self._reading.note(text)

    def notes(self) -> list[str]:
        return [*self._reading.notes, *self._types.notes(), *self.inventory.notes()]

    def unread_rows(self) -> Iterator[Problem]:
        """The tables in the named folders that were passed by, and that have keys, or samples of their own."""
        folders = {source.root for source in self._sources if source.in_folder}
        formats = {source.format for source in self._sources}
        for path in self.inventory.unread():
            root = next(root for root in folders if path.is_relative_to(root))
            reading = Reading(
                self._reading.options,
                root,
                {},
                keys=self._reading.keys,
                in_folder=True,
                top=self._reading.top,
            )
            reading.clips.update(self._reading.clips)
            try:
                with reading_of(path):
                    kind = kind_of_unread(path, reading)
                if not kind:
                    continue
                items = islice(_chunks(Source(kind, path, root, True), reading), 100)
                first = next((item for item in items if isinstance(item, Chunk)), None)
            except InvalidInput:
                continue
            if not first:
                continue
            lists_samples = kind in formats or any(map(is_named_text, first.table.column_names))
            if reading.keys or (lists_samples and not self.repeats.ids.has(first.ids()).all()):
                advice = "name the files to attach" if reading.keys else "name it too, or use --skip"
                yield Problem(str(path), 0, f"it holds rows, and was not read; {advice}")

    def __iter__(self) -> Iterator[Chunk | Problem]:
        for item in self._again(final=True):
            self._reading.used.clear()
            yield item if isinstance(item, Problem) else self._types.conform(item)

    def preview(self) -> Iterable[Chunk | Problem]:
        """The first pass again, for a check that must come before any write."""
        return self._again(final=False)

    def _again(self, final: bool) -> Iterable[Chunk | Problem]:
        return self._read(final) if self._kept is None else self._kept

    def _read(self, final: bool) -> Iterator[Chunk | Problem]:
        for source in self._sources:
            yield from _chunks(source, reading := self._reading_of(source, final))
            self._types.exact.update(reading.exact)
            if source.format in partitions.FORMATS and not reading.exact:
                self._tables[str(source.path)] = source.format

    def _reading_of(self, source: Source, final: bool) -> Reading:
        return replace(
            self._reading,
            root=source.root,
            in_folder=source.in_folder,
            final=final,
            exact={},
            as_stored=set(),
            gaps=set(),
        )


def _chunks(source: Source, reading: Reading) -> Iterator[Chunk | Problem]:
    kind, path = FORMATS[source.format], source.path
    all_used, reading = reading.used, replace(reading, used=[path])
    own = [path] * path.is_file()
    with _unless_changed(own), reading_of(path):
        items = kind.read(path, reading)
        if ids.applies(source, reading):
            items = ids.renamed(items, path, reading)
        if reading.options.id_column:
            items = ids.required(items, path, reading.options.id_column)
        tables, read = None, list[str | Path]()
        for item in chunks(
            items, path, reading, kind.untyped, kind.types, source.format in partitions.FORMATS
        ):
            read += reading.used if tables is None else ()
            if isinstance(item, Chunk):
                _require_same([*own, *(_archives(item) if reading.options.audio else ())])
                tables = payloads.tables_among(read) if tables is None else tables
                item = replace(item, tables=tables)
            all_used.extend(reading.used)
            reading.used.clear()
            yield item
    all_used.extend(reading.used)


def _path_column(source: Source, reading: Reading, held: Held) -> str | None:
    """The column of a file of keys from which, with its times, an import has made ids that the branch has."""

    def first(by_path: dict[str, str]) -> tuple[list[Chunk], str]:
        own = replace(reading, notes={}, used=[], columns=set(), id_columns=set(), by_path=by_path)
        found = [item for item in islice(_chunks(source, own), _ITEMS_TRIED) if isinstance(item, Chunk)]
        return found, min((name for _, name in own.id_columns), default="")

    usual, own = first({})
    names = [own, *(name for chunk in usual for name in chunk.table.column_names[1:])]
    if reading.options.id_column:
        column = find_column([own], AUDIO_COLUMNS[1:])
    elif source.format == "jsonl" and "audio_filepath" in names:  # An import takes it for NeMo's.
        column = "audio_filepath"
    else:
        column = None if own in ID_COLUMNS else find_column(names, AUDIO_COLUMNS[1:])
    if not column:
        return None
    ours = {sample for chunk in usual for sample in chunk.ids()}
    theirs = {sample for chunk in first({str(source.path): column})[0] for sample in chunk.ids()}
    if not (made := held.among(theirs - ours)):
        return None
    if column != own and (named := held.among(ours - theirs)):
        raise InvalidInput(
            f"{source.path}: the branch has rows by its {own!r}, such as {min(named)!r}, and by its {column!r}, "
            f"such as {min(made)!r}; choose with --id-column"
        )
    return column


def _archives(chunk: Chunk) -> set[str]:
    """The local files in which its rows give places."""
    recordings = () if set(map(type, chunk.audio)) == {str} else map(recording_of, chunk.audio)
    return set(filterfalse(mirror.of, {each.path for each in recordings if type(each) is Span}))


@contextmanager
def _unless_changed(files: list[Path]) -> Iterator[None]:
    """A file that is being written may look damaged, and is then refused for the change."""
    _require_same(files)
    try:
        yield
    except InvalidInput:
        _require_same(files)
        raise


def _require_same(files: Iterable[PathLike]) -> None:
    for file in files:
        with suppress(OSError):  # Reading it will say what is wrong.
            versions.stat(file)


def _check(options: Options) -> None:
    if options.format is not None and options.format not in FORMATS:
        raise InvalidInput(f"unknown format {options.format!r}; the formats are {', '.join(FORMATS)}")
    for name, forced in options.types.items():
        if forced not in FORCED_TYPES:
            raise InvalidInput(
                f"unknown type {forced!r} for {name!r}; the types are {', '.join(FORCED_TYPES)}"
            )
    if options.times not in (None, *UNITS, "ignore"):
        raise InvalidInput(f"unknown unit {options.times!r} for times; use {', '.join(UNITS)} or ignore")
    if options.time_columns and len(options.time_columns) != 2:
        raise InvalidInput("the time columns are two names, of a start and of an end")
    if isinstance(options.skip, str):
        raise InvalidInput("skip is a list of patterns, not one")
    if not is_text(options.id_prefix):
        raise InvalidInput("the id prefix is not valid Unicode")
    try:
        io.TextIOWrapper(io.BytesIO(), options.encoding)
    except (LookupError, ValueError):
        raise InvalidInput(f"unknown encoding {options.encoding!r}") from None
