"""Gathers a reader's rows into Arrow chunks whose ids and column names the store accepts."""

from __future__ import annotations

import json
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from functools import cache
from itertools import chain, groupby, repeat
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from hedgerow.api.limits import MAX_COLUMN_NAME_BYTES, MAX_COLUMNS, MAX_ID_BYTES
from hedgerow.corpus.json_values import from_json
from hedgerow.corpus.model import (
    Chunk,
    Guess,
    Item,
    Problem,
    Reading,
    Row,
    recording_of,
    without_guess,
)
from hedgerow.corpus.names import DURATION_KEY, SPEAKER_COLUMNS, TRANSCRIPT_COLUMNS, folded, free_name
from hedgerow.corpus.partitions import with_partitions
from hedgerow.corpus.times import Timing
from hedgerow.corpus.types import ARROW_ERRORS, force_type, widen
from hedgerow.errors import InvalidInput

CHUNK_ROWS = 4096
CHUNK_BYTES = 8 << 20
MAX_NESTED_KEYS = 1024  # every row has a slot for each, whether it has the key or not
MAX_SLOTS = 1 << 25  # in one chunk, of about 8 bytes each


def chunks(
    items: Iterable[Item],
    path: Path,
    reading: Reading,
    untyped: bool,
    fixed: Mapping[str, pa.DataType],
    may_be_partitioned: bool,
) -> Iterator[Chunk | Problem]:
    """`untyped` says that the rows' values are the text of cells; `fixed` gives the format's own types."""
    timing = Timing(reading)
    for group in _groups(items, reading.keys):
        if isinstance(group, Problem):
            yield group
            continue
        chunk = group if isinstance(group, Chunk) else _to_chunk(group, str(path), reading, untyped, fixed)
        chunk = with_partitions(chunk, reading) if may_be_partitioned else chunk
        chunk = timing(_with_guesses(chunk))
        yield from _with_ids(_with_columns(chunk, reading), reading.options.prefix_for(path))


def _with_guesses(chunk: Chunk) -> Chunk:
    if set(map(type, chunk.audio)) == {str} or Guess not in map(type, map(recording_of, chunk.audio)):
        return chunk
    guesses = [each if isinstance(each, Guess) else None for each in map(recording_of, chunk.audio)]
    return replace(chunk, audio=list(map(without_guess, chunk.audio)), guesses=guesses)


def _groups(items: Iterable[Item], by_keys: bool) -> Iterator[list[Row] | Chunk | Problem]:
    rows: list[Row] = []
    size = 0
    for item in items:
        if not isinstance(item, Row):
            yield item
            continue
        rows.append(item)
        size += item.size
        if len(rows) == CHUNK_ROWS or size >= CHUNK_BYTES:
            yield from _split(rows, by_keys)
            rows, size = [], 0
    yield from _split(rows, by_keys)


def _split(rows: list[Row], by_keys: bool) -> Iterable[list[Row]]:
    """To attach a null says "computed, no result", so a key that a line lacks must not become one."""
    if not by_keys:
        return [rows] if rows else []
    groups: dict[frozenset[str], list[Row]] = {}
    for row in rows:
        groups.setdefault(frozenset(row.fields), []).append(row)
    return groups.values()


def _to_chunk(rows: list[Row], file: str, reading: Reading, untyped: bool, fixed: Mapping[str, Any]) -> Chunk:
    records, lines = [row.fields for row in rows], [row.line for row in rows]
    names, columns = ["id"], [pa.array([row.id for row in rows], pa.string())]
    written = records[0] if untyped else dict.fromkeys(chain.from_iterable(records))
    _count_columns(written, file, reading)
    cells = zip(*map(dict.values, records), strict=True)  # untyped rows all have the same columns
    for name in written:
        values: Any = next(cells) if untyped else list(map(dict.get, records, repeat(name)))
        forced = reading.options.types.get(name)
        if forced == "skip":
            column = pa.nulls(len(rows))
        elif untyped:
            column = pa.array(values, pa.string())
        elif forced in ("json", "text"):
            column = pa.array([_as_text(value, quote=forced == "json") for value in values], pa.string())
        elif name in reading.exact and forced != "float":
            try:
                if pa.types.is_integer(reading.exact[name]) and float in map(type, values):
                    raise ValueError(f"it holds fractions; use --type {name}=float")
                column = from_json(values, reading.exact[name], name in reading.as_stored)
            except ValueError as error:
                raise InvalidInput(
                    f"{file}: column {name!r} is not the {reading.exact[name]} that was exported: {error}"
                ) from None
        else:
            if name in TRANSCRIPT_COLUMNS or name in SPEAKER_COLUMNS:
                values = [str(value) if type(value) in (int, float) else value for value in values]
            column = _to_array(name, values, fixed.get(name), file, lines, reading)
        names.append(name)
        columns.append(column)
    audio, defaults = [row.audio for row in rows], [row.defaults for row in rows]
    files = [row.files for row in rows]
    chunk = Chunk(
        pa.table(columns, names),
        audio,
        file,
        lines,
        untyped,
        inferred=True,
        defaults=defaults * any(defaults),
        files=files * any(files),
    )
    if reading.corrected and any(row.said for row in rows):
        chunk = replace(chunk, said=[row.said for row in rows])
    if reading.corrected and min(map(len, records)) < len(written):
        return replace(chunk, omitted=list(map(cache(frozenset(written).difference), map(tuple, records))))
    return chunk


def _as_text(value: object, quote: bool) -> str | None:
    if value is None or (isinstance(value, str) and not quote):
        return value
    return json.dumps(value, ensure_ascii=False, default=bytes.hex)


def _count_columns(names: Iterable[str], file: str, reading: Reading) -> None:
    reading.columns.update(names)
    skipped = sum(forced == "skip" for forced in reading.options.types.values())
    if len(reading.columns) - skipped >= MAX_COLUMNS:  # the id is one more
        raise InvalidInput(
            f"{file}: the corpus has over {MAX_COLUMNS:,} columns; "
            "put keys that vary from row to row inside one object, and use --type COLUMN=json"
        )


def _check_values(name: str, values: list[Any], file: str, reading: Reading) -> None:
    """Looks, at every depth, for what Arrow would accept: true as 1.0, and a field for each of endless keys."""
    todo: list[tuple[tuple[str, ...], list[list[Any]], int]] = [((name,), [values], len(values))]
    while todo:
        path, lists, slots = todo.pop()
        kinds = {kind for kind, _ in groupby(chain.from_iterable(lists), type)} - {type(None)}
        if len(kinds) > 1 and kinds & {bool, list, dict}:
            raise pa.ArrowTypeError
        if list in kinds:
            inner = list(filter(None, chain.from_iterable(lists)))
            todo.append((path, inner, sum(map(len, inner))))
        elif dict in kinds:
            objects = list(filter(None, chain.from_iterable(lists)))
            keys = set().union(*objects)
            reading.nested_keys.update((*path, key) for key in keys)
            if len(reading.nested_keys) > MAX_NESTED_KEYS:
                [(widest, _)] = Counter(key[0] for key in reading.nested_keys).most_common(1)
                raise InvalidInput(
                    f"{file}: its objects have over {MAX_NESTED_KEYS:,} different keys, "
                    f"most of all in column {widest!r}; use --type {widest}=json or skip"
                )
            reading.most_objects[path] = max(slots, reading.most_objects.get(path, 0))
            _require_few_slots(file, reading)
            todo += [((*path, key), [[each.get(key) for each in objects]], slots) for key in keys]


def _require_few_slots(file: str, reading: Reading) -> None:
    """A chunk is cut by the size of its text, but each of its objects gets the keys that any chunk has there."""
    slots = Counter[str]()
    for key in reading.nested_keys:
        slots[key[0]] += reading.most_objects[key[:-1]]
    if slots.total() > MAX_SLOTS:
        [(widest, _)] = slots.most_common(1)
        raise InvalidInput(
            f"{file}: the many objects in column {widest!r} differ in their keys, and each would take room for "
            f"all of them; use --type {widest}=json or skip"
        )


def _to_array(
    name: str, values: list[Any], kind: pa.DataType | None, file: str, lines: list[int], reading: Reading
) -> pa.Array:
    try:
        if kind is None and not reading.final:  # the first pass has checked
            _check_values(name, values, file, reading)
        return pa.array(values, kind)
    except ARROW_ERRORS:
        pass
    so_far, culprit = pa.null(), 0
    for row, value in enumerate(values):
        try:
            _check_values(name, [value], file, reading)
            so_far = widen(so_far, pa.array([value], kind).type)
        except ARROW_ERRORS:
            culprit = row
            break
    shown = str(_as_text(values[culprit], quote=True))[:80]
    other = next((row for row in range(culprit) if values[row] not in (None, [], {})), None)
    others = "its other values"
    if other is not None:
        others = f"{_as_text(values[other], quote=True)!s:.80} on line {lines[other]}"
    raise InvalidInput(
        f"{file}:{lines[culprit]}: column {name!r} has no one type: {shown} does not fit "
        f"with {others}; use --type {name}=json, text or skip"
    )


def _with_columns(chunk: Chunk, reading: Reading) -> Chunk:
    """Applies --type, and renames columns whose names the store reserves."""
    columns, stored = {"id": chunk.table.column(0)}, dict[str, str]()
    _count_columns(chunk.table.column_names[1:], chunk.file, reading)
    for written, column in zip(chunk.table.column_names[1:], chunk.table.columns[1:], strict=True):
        forced = reading.options.types.get(written)
        if forced == "skip" or (written == DURATION_KEY and written in reading.exact):  # it is measured again
            continue
        reserved = written == "id" or (written == "payload" and not reading.keys)
        name = f"source_{written}" if reserved else _flattened(written)
        if (
            written in reading.corrected
            and name not in reading.corrected
            and written not in reading.exact
            and not reserved
        ):
            name = written  # a key of the branch, in a dump of it
        if name != written and written in reading.exact:  # An export may have both p/k and p.k.
            own = (each for each in reading.exact if reading.options.types.get(each) != "skip")
            name = _fitting(free_name(name, {*own, *columns}))
        if reading.corrected and name not in reading.corrected:
            name = _as_on_branch(name, chunk, reading)
        if name != written:
            reading.note(f"column {written!r} is stored as {name!r}")
        if name in columns:
            raise InvalidInput(f"{chunk.file}: two columns are named {name!r}; use --type {written}=skip")
        columns[name] = column if forced is None else force_type(column, written, forced, chunk)
        stored[written] = name

    @cache
    def renamed(names: frozenset[str]) -> frozenset[str]:
        return frozenset(stored[name] for name in names if name in stored)

    return replace(
        chunk,
        table=pa.table(columns),
        partitions=renamed(chunk.partitions),
        defaults=list(map(renamed, chunk.defaults)),
        omitted=list(map(renamed, chunk.omitted)),
    )


def _flattened(name: str) -> str:
    return _fitting(name.replace("/", ".")) if "/" in name else name


def _fitting(name: str) -> str:
    """A producer and a key together may be longer than a column's name. Its hash keeps it apart from others."""
    if len(data := name.encode(errors="surrogatepass")) <= MAX_COLUMN_NAME_BYTES:
        return name
    end = f"~{xxhash.xxh3_64_hexdigest(data)}"
    return data[: MAX_COLUMN_NAME_BYTES - len(end)].decode(errors="ignore") + end


def _as_on_branch(name: str, chunk: Chunk, reading: Reading) -> str:
    """A correction is for the branch's column, whatever the letter case."""
    others = set(reading.corrected).difference(chunk.table.column_names, ["payload"])
    if len(alike := sorted(other for other in others if folded(other) == folded(name))) > 1:
        raise InvalidInput(
            f"{chunk.file}: column {name!r} could be the branch's {' or '.join(map(repr, alike))}; spell it as one"
        )
    return alike[0] if alike else name


def _with_ids(chunk: Chunk, prefix: str) -> Iterator[Chunk | Problem]:
    ids = chunk.table["id"]
    lengths = pc.binary_length(ids).fill_null(0).to_numpy()
    if prefix:
        chunk = replace(
            chunk, table=chunk.table.set_column(0, "id", pc.binary_join_element_wise(prefix, ids, ""))
        )
    bad = (lengths == 0) | (lengths + len(prefix.encode()) > MAX_ID_BYTES)
    for row in bad.nonzero()[0].tolist():
        cause = f"its id is over {MAX_ID_BYTES:,} bytes" if lengths[row] else "it has no id"
        yield Problem(chunk.file, chunk.lines[row], cause)
    if not bad.all():
        yield chunk.take((~bad).nonzero()[0].tolist()) if bad.any() else chunk
