"""Dividing a batch for `--replace`, which changes the columns that a write gives. A null clears one."""

from __future__ import annotations

from collections.abc import Collection, Iterator

import numpy as np
import pyarrow as pa

from hedgerow.corpus.model import Chunk
from hedgerow.format.claims import I64

_PLACE_IN_PAYLOAD = ("payload_start", "payload_duration", "payload_channels")


def corrections(
    batch: list[Chunk], table: pa.Table, known: Collection[str]
) -> Iterator[tuple[I64, pa.Table]]:
    """The rows of the batch's `table`, by index, in tables of only the columns that their own files have.

    A row that names no audio gives no payload. One that does also clears any of the branch's `known` columns that
    placed it within its old payload.
    """
    layouts: dict[frozenset[str], int] = {}
    labels = [layouts.setdefault(frozenset(chunk.table.column_names), len(layouts)) for chunk in batch]
    of_rows = np.repeat(labels, [len(chunk) for chunk in batch])
    has_audio = np.zeros(len(table), bool)
    if "payload" in table.column_names:
        has_audio = table["payload"].is_valid().to_numpy()
    for names, label in layouts.items():
        for with_audio in True, False:
            if not len(rows := np.flatnonzero((of_rows == label) & (has_audio == with_audio))):
                continue
            part = table.select(
                [c for c in table.column_names if c in names and (with_audio or c != "payload")]
            )
            part = part if len(rows) == len(table) else part.take(rows)
            for name in _PLACE_IN_PAYLOAD:
                if with_audio and name in known and name not in names:
                    part = part.append_column(name, pa.nulls(len(part)))
            yield rows, part
