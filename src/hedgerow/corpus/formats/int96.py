"""Parquet's old timestamps, as Spark and Hive write them. Arrow reads them as nanoseconds, which end in 2262."""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa

from hedgerow.corpus import versions
from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.model import Options
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

_MOST_MICROSECONDS = 2**63 // 1000


def unit_of(path: Path, options: Options) -> str:
    """Nanoseconds if they hold every value, and else microseconds."""
    import pyarrow.parquet as pq

    distant = fine = ""
    with versions.opened(path) as stored:
        schema = pq.read_metadata(stored).schema
    for at, leaf in enumerate(map(schema.column, range(len(schema)))):
        name = leaf.path if leaf.path == leaf.name else leaf.path.partition(".")[0]
        if leaf.physical_type != "INT96" or options.types.get(name) == "skip":
            continue
        for micro, nano in zip(_ticks(path, at, "us"), _ticks(path, at, "ns"), strict=True):
            distant = name if (np.abs(micro) >= _MOST_MICROSECONDS).any() else distant
            fine = name if (micro * 1000 != nano).any() else fine  # Both wrap around alike.
    if distant and fine:
        raise InvalidInput(
            f"{path}: {distant!r} has times beyond the years 1677 to 2262 and {fine!r} has nanoseconds, "
            f"and no unit holds both; save it in microseconds, or use --type {distant}=skip"
        )
    return "us" if distant else "ns"


def _ticks(path: Path, leaf: int, unit: str) -> Iterator[I64]:
    import pyarrow.parquet as pq

    with (
        versions.opened(path) as stored,
        pq.ParquetFile(stored, buffer_size=1 << 20, coerce_int96_timestamp_unit=unit) as file,
    ):
        for batch in file.reader.iter_batches(CHUNK_ROWS, range(file.num_row_groups), [leaf], False):
            column = batch[0]
            while column.type.num_fields:
                column = column.flatten()[0] if pa.types.is_struct(column.type) else column.flatten()
            yield column.drop_null().view(pa.int64()).to_numpy()
