"""Columns that a partitioned table has only in the names of its folders, such as `split=train`.

A folder such as `split=train`, below those that you name, gives a table's rows the column `split`, for
`attach` too, unless the file has it or you pass `--type split=skip`. It is typed as in CSV. One such as
`start=3` stops the import, since it cuts no clip, as does a `duration=3` that its rows' times do not confirm.
`tag=` may be base64, and counts only beside a `tag=x`, or with `--type tag=text`.

A folder of Delta Lake, Hudi or Iceberg may hold deleted rows, and stops the import: save its rows as plain
Parquet. So does one of Parquet whose parents may not be listed. `--skip _delta_log` reads every file of any.
"""

from __future__ import annotations

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote_to_bytes

import pyarrow as pa

from hedgerow.corpus.model import Chunk, Options, Reading, Timed
from hedgerow.corpus.names import SECONDS_COLUMNS, folded
from hedgerow.corpus.sound import WHOLE_WITHIN_S
from hedgerow.corpus.times import seconds_in, span_columns
from hedgerow.errors import InvalidInput

FORMATS = ("parquet", "arrow", "csv", "tsv", "jsonl", "nemo")
"""What the tools that partition can write."""
_PARTITION = re.compile(r"([^=?]+\??)=([^=]*)")  # `watch?v=abc` is part of a URL.
_BASE64 = re.compile(r"([\w+-]{4})*[\w+-]{2}[AEIMQUYcgkosw048]=", re.ASCII)
_NULL = "__HIVE_DEFAULT_PARTITION__"


def top_of(roots: Iterable[Path]) -> Path:
    """The folder that holds all that the user named. The names of those above it are no part of the corpus."""
    return Path(os.path.commonpath(list(map(os.path.abspath, roots)) or [os.sep]))


def with_partitions(chunk: Chunk, reading: Reading) -> Chunk:
    """Some tools keep the columns in the files too. Those are left as they are."""
    folder, own = Path(os.path.abspath(chunk.file)).parent, set(map(folded, chunk.table.column_names[1:]))
    table, added = chunk.table, set[str]()
    for depth, part in enumerate(folder.parts):
        if not (found := _parsed(part)):
            continue
        name, value = found
        if (chunk.file, folded(name)) in reading.id_columns:
            continue
        if folded(name) in own or reading.options.types.get(name) == "skip":
            reading.columns.add(name)
        elif not value and _BASE64.fullmatch(part) and not _is_known(name, reading):
            if depth >= len(reading.top.parts):
                reading.note(
                    "a folder whose name may be base64 gave no column; for NAME=, use --type NAME=text"
                )
        elif depth >= len(reading.top.parts):
            _require_no_time(chunk, name, value, reading.options)
            reading.note(
                f"column {name!r} comes from the names of folders; if the branch has these rows without it, "
                f"add it with --replace, or use --type {name}=skip"
            )
            table = table.append_column(
                name, pa.repeat(pa.scalar(None if value == _NULL else value, pa.string()), len(table))
            )
            added.add(name)
        elif all(map(_PARTITION.fullmatch, reading.top.parts[depth:])):
            reading.note(
                f"the folder {part!r} gave no column {name!r}; if it should, name the folder above it"
            )
    return replace(chunk, table=table, partitions=frozenset(added)) if added else chunk


def _parsed(folder: str) -> tuple[str, str] | None:
    """The name and the value, if a tool that partitions can have written them."""
    if found := _PARTITION.fullmatch(folder):
        with suppress(UnicodeError):
            name, value = (unquote_to_bytes(each).decode() for each in found.groups())
            return name, value
    return None


def filled_in(file: str | Path) -> set[str]:
    """The names to which its folders give a value."""
    return {
        found[0] for found in map(_parsed, Path(os.path.abspath(file)).parent.parts) if found and found[1]
    }


def _is_known(name: str, reading: Reading) -> bool:
    """Whether an option, another folder or the branch shows it to be a column."""
    is_held = any(folded(each.rpartition("/")[2]) == folded(name) for each in reading.corrected)
    return is_held or name in reading.options.types or name in reading.partitions


def _require_no_time(chunk: Chunk, name: str, value: str, options: Options) -> None:
    """Clips are cut by the columns of their file, and those who read a row would go by this one."""
    if not options.audio or options.times == "ignore" or not any(chunk.audio) or seconds_in(value) is None:
        return
    span, parts = span_columns(frozenset([name])), [row for row in chunk.audio if isinstance(row, Timed)]
    if parts and name in ("duration", "end"):
        is_time = True
    elif options.time_columns:
        is_time = name in options.time_columns
    elif parts:
        is_time = bool(span.ends or span.durations) and not any(row.end or row.duration for row in parts)
    else:
        _, ends, durations = span_columns(frozenset([*chunk.table.column_names, *filled_in(chunk.file)]))
        is_time = bool(span.starts and (name in SECONDS_COLUMNS or ends or durations))
    if is_time and not (name == "duration" and parts and all(_lasts(row, value) for row in parts)):
        raise InvalidInput(
            f"{chunk.file}: its {name!r} is only in a folder's name, by which no clip is cut; "
            f"if it is a time, save it in the files, and else use --type {name}=skip"
            + ", or --times ignore to keep it"
            * (not parts)
        )


def _lasts(row: Timed, value: str) -> bool:
    if not row.end or {row.start.unit, row.end.unit} - {None, "seconds"}:
        return False
    return abs(row.end.value - row.start.value - (seconds_in(value) or 0)) <= WHOLE_WITHIN_S
