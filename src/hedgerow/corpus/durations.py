"""The keys that an import measures: each clip's length, and the columns that placed it."""

from __future__ import annotations

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.limits import SUPERSEDES
from hedgerow.corpus import places, sound
from hedgerow.corpus.held import Held
from hedgerow.corpus.json_values import cells_of
from hedgerow.corpus.model import Options
from hedgerow.corpus.names import DURATION_KEY, PLACE_COLUMNS, TIME_COLUMNS_KEY, chosen_column


def seconds_of(rows: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    """Each clip's length or NaN, and whether its headers claim another. A clip may be a part of its payload."""
    seconds, misleads = _of_payloads(rows)
    return _of_clips(rows, seconds), misleads


def _of_payloads(rows: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    seconds, misleads = map(np.concatenate, zip(*map(_measure, rows["payload"].chunks), strict=True))
    return seconds, misleads


def _of_clips(rows: pa.Table, seconds: np.ndarray) -> np.ndarray:
    """Given their payloads' lengths. A part of one that has none lasts as long as its row says."""
    if "payload_start" in rows.column_names:
        names = [name for name in rows.column_names if name in (*PLACE_COLUMNS, *places.LENGTH_COLUMNS)]
        wholes = np.nan_to_num(seconds, nan=math.inf).tolist()
        seconds = np.array(list(map(places.length, cells_of(rows.select(names)), wholes)))
    return np.where(np.isfinite(seconds), seconds, np.nan)


def _measure(payloads: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    seconds, misleads, _ = sound.lengths(payloads)
    for row in sound.unmeasured(payloads, seconds):
        seconds[row] = sound.seconds_of(payloads[row].as_py()) or np.nan
    return seconds, misleads


def with_keys(
    rows: pa.Table, options: Options, is_placed: bool, corrects: bool
) -> tuple[pa.Table, list[str]]:
    """Adds each key, and whether each of its values `SUPERSEDES` one that is there. Gives the unmeasured ids too.

    `is_placed` says that the import made the rows' places, which an export states by itself.
    """
    if "payload" not in rows.column_names:
        return rows, []
    wholes, misleads = _of_payloads(rows)
    seconds = _of_clips(rows, wholes)
    is_unmeasured = pc.and_(rows["payload"].is_valid(), pa.array(~np.isfinite(wholes + seconds)))
    keys = {DURATION_KEY: (pa.array(seconds, from_pandas=True), pa.array(misleads))}
    if options.time_columns or (is_placed and "payload_start" in rows.column_names):
        chosen = (chosen_column(rows.column_names, name) or name for name in options.time_columns or ())
        is_part = rows["payload" if options.time_columns else "payload_start"].is_valid()
        keys[TIME_COLUMNS_KEY] = pc.if_else(is_part, ",".join(chosen), None), pa.repeat(corrects, len(rows))
    for name, (column, flags) in keys.items():
        rows = rows.append_column(name, column).append_column(name + SUPERSEDES, flags)
    return rows, list(rows["id"].filter(is_unmeasured).to_pylist())


def were_changed(rows: pa.Table, held: Held) -> bool:
    """Whether someone has replaced or detached the length of one of these rows, which have their keys."""
    if DURATION_KEY not in rows.column_names:
        return False
    ours = dict(zip(rows["id"].to_pylist(), rows[DURATION_KEY].to_pylist(), strict=True))
    ours = {sample: seconds for sample, seconds in ours.items() if seconds is not None}
    theirs = held.look_up(ours, [DURATION_KEY])
    pairs = ((row.get(DURATION_KEY), ours[sample]) for sample, row in theirs.items())
    # A length that an earlier release took from a container's header may count the encoder's padding.
    return not all(isinstance(held, float) and abs(held - new) <= sound.ROUNDING_S for held, new in pairs)


def unknown_lengths_note(count: int, first: list[str]) -> str:
    rest = f", and {count - len(first):,} more" * (count > len(first))
    clips = "1 clip has" if count == 1 else f"{count:,} clips have"
    return f"{clips} no known length, and may be no audio: {', '.join(first)}{rest}"
