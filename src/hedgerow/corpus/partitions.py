"""Columns that a partitioned table has only in the names of its folders, such as `split=train`."""

from __future__ import annotations

import os
import re
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa

from hedgerow.corpus.model import Chunk, Reading
from hedgerow.corpus.names import folded

FORMATS = ("parquet", "csv", "tsv", "jsonl", "nemo")
"""What the tools that partition can write."""
_PARTITION = re.compile(r"([^=]+)=([^=]*)")
_NULL = "__HIVE_DEFAULT_PARTITION__"


def top_of(roots: Iterable[Path]) -> Path:
    """The folder that holds all that the user named. The names of those above it are no part of the corpus."""
    return Path(os.path.commonpath(list(map(os.path.abspath, roots)) or [os.sep]))


def with_partitions(chunk: Chunk, reading: Reading) -> Chunk:
    """Some tools keep the columns in the files too. Those are left as they are."""
    folder, own = Path(os.path.abspath(chunk.file)).parent, set(map(folded, chunk.table.column_names[1:]))
    table, added = chunk.table, set[str]()
    for depth, part in enumerate(folder.parts):
        if not (found := _PARTITION.fullmatch(part)):
            continue
        name, value = (unquote(each, errors="strict") for each in found.groups())
        if folded(name) in own or reading.options.types.get(name) == "skip":
            reading.columns.add(name)
        elif depth >= len(reading.top.parts):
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
