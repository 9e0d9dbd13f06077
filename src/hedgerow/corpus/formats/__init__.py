"""One reader for each kind of corpus."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field

import pyarrow as pa

from hedgerow.corpus.formats import (
    arrow,
    delimited,
    fairseq,
    folder,
    jsonl,
    kaldi,
    lhotse,
    nemo,
    parquet,
    transcripts,
    webdataset,
)
from hedgerow.corpus.formats.tars import TARS as TARS
from hedgerow.corpus.model import Reader


@dataclass(frozen=True)
class Format:
    read: Reader
    suffixes: tuple[str, ...]  # of the files to take from a folder when the user names this format
    untyped: bool = False  # its values are the text of cells
    types: Mapping[str, pa.DataType] = field(default_factory=dict)
    takes_id_column: bool = False  # its reader does; for the others it is applied to their rows


JSON = (".jsonl", ".json", ".ndjson", ".jsonl.gz", ".json.gz")
TABLES = (".csv", ".tsv", ".csv.gz", ".tsv.gz")

FORMATS = {
    "common-voice": Format(delimited.read_common_voice, TABLES, untyped=True),
    "nemo": Format(nemo.read, JSON, takes_id_column=True),
    "lhotse": Format(lhotse.read, JSON, types=lhotse.TYPES),
    "shar": Format(lhotse.read_shar, JSON, types=lhotse.TYPES),
    "kaldi": Format(kaldi.read, ()),
    "webdataset": Format(webdataset.read, TARS, takes_id_column=True),
    "parquet": Format(parquet.read, (".parquet",), takes_id_column=True),
    "arrow": Format(arrow.read, arrow.SUFFIXES, takes_id_column=True),
    "fleurs": Format(delimited.read_fleurs, TABLES, untyped=True),
    "ljspeech": Format(delimited.read_ljspeech, TABLES, untyped=True),
    "librispeech": Format(transcripts.read_list, (".trans.txt", ".trans.tsv")),
    "stm": Format(transcripts.read_stm, (".stm",), types=lhotse.TYPES | {"label": pa.string()}),
    "fairseq": Format(fairseq.read, (".tsv",)),
    "list": Format(delimited.read_list, (*TABLES, ".txt"), untyped=True),
    "csv": Format(delimited.read_table, TABLES, untyped=True, takes_id_column=True),
    "tsv": Format(delimited.read_table, TABLES, untyped=True, takes_id_column=True),
    "jsonl": Format(jsonl.read, JSON, takes_id_column=True),
    "audiofolder": Format(folder.read, ()),  # with a metadata file, that file is read instead
    "folder": Format(folder.read, ()),
}
