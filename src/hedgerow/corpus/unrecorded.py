"""Whether a row's columns cut its clip, where no import recorded that. See `journal/times-that-nothing-recorded.md`."""

from __future__ import annotations

import math
from collections.abc import Collection
from itertools import product

import numpy as np
import pyarrow as pa

from hedgerow.corpus import sound
from hedgerow.corpus.cells import Cells
from hedgerow.corpus.held import Held
from hedgerow.corpus.locate import Locator
from hedgerow.corpus.names import AUDIO_COLUMNS, DURATION_KEY, TIME_COLUMNS_KEY, is_audio_file, is_text_column
from hedgerow.corpus.payloads import shape_of
from hedgerow.corpus.times import seconds_in, span_columns, times_of

_ROWS_TRIED = 32
_A_SECOND = 1, 1000, 8000, 11_025, 16_000, 22_050, 24_000, 32_000, 44_100, 48_000, 96_000
"""In each unit that times may count."""
_EXACT_S = 2e-4  # a sample at 8 kHz, and its rounding


def was_cut(row: Cells, locate: Locator) -> bool:
    """By its times of usual names. It was if it names a longer file, of which they give just the clip's length."""
    seconds = row.get(DURATION_KEY) or math.nan
    starts, ends, durations = (
        [time for name in role if (time := seconds_in(row[name])) is not None]
        for role in span_columns(frozenset(row))
    )
    files = (
        locate(cell) for cell in row.values() if starts and isinstance(cell, str) and is_audio_file(cell)
    )
    for shape in filter(None, (shape_of(file) for file in files if isinstance(file, str))):  # never a command
        lengths = (
            min(end / unit, shape.seconds) - start / unit
            for start in starts
            for end in [*ends, *(start + each for each in durations)] or [math.inf]
            for unit in (1, 1000, shape.rate)
            if end == math.inf or end / unit <= shape.seconds + sound.OVERSHOOT_S
        )
        if shape.seconds > seconds + sound.ROUNDING_S and any(
            abs(length - seconds) <= sound.ROUNDING_S for length in lengths
        ):
            return True
    return False


def bounds_among(names: Collection[str], ids: list[str], held: Held) -> set[str]:
    """Those columns that seem to be a start or an end, since two lie a clip's length apart in most rows.

    The rows are some of `ids`, and the branch's first.
    """
    columns = [name for name, kind in held.types.items() if _may_be_time(name, kind)]
    if len(columns) < 2 or "payload" not in held.types or not (names := set(names).intersection(columns)):
        return set()
    asked = {*ids[:: 1 + len(ids) // _ROWS_TRIED], *held.first_ids(_ROWS_TRIED)}
    paths = [name for name in (*AUDIO_COLUMNS, "source") if held.types.get(name) == pa.string()]
    rows = held.look_up(asked, [*columns, *paths, DURATION_KEY, TIME_COLUMNS_KEY]).values()
    tried = [row for row in rows if row.get(TIME_COLUMNS_KEY) is None]
    times = {name: np.array([seconds_in(row[name]) for row in tried], float) for name in columns}
    times = {name: column for name, column in times.items() if not np.isnan(column).all()}
    # 0.6.0 attached no length where the row's own was right.
    measured = np.array([seconds_in(row.get(DURATION_KEY)) for row in tried], float)
    seconds = np.where(np.isnan(measured), times.get("duration", np.nan), measured)
    within = np.where(np.isnan(measured), sound.WHOLE_WITHIN_S, _EXACT_S)
    files = [(name, row[name]) for row in tried for name in paths if is_audio_file(row[name] or "")]
    is_shared = len(set(files)) < len(files) and not any(map(times_of, tried))  # and nothing else says why
    found, ends = set[str](), np.array(list(times.values()))
    for (name, starts), unit in product(times.items(), _A_SECOND):
        if not (is_late := starts > sound.ROUNDING_S * unit).any():  # From 0, any length would be an end.
            continue
        errors = np.abs((ends - starts) / unit - seconds)
        hits = errors <= within
        fits = (hits & is_late).any(-1) & (2 * hits.sum(-1) > (~np.isnan(errors)).sum(-1))
        if unit == 1 and not is_shared and not any("." in str(row[name]) for row in tried):
            # Labels and counts are often a constant apart, and clips often have one length.
            fits &= np.array([len(set(seconds[each].round())) > 1 for each in hits]) if fits.any() else False
        for at in np.flatnonzero(fits & (hits.sum(-1) > 1)):  # Two constants, such as rates, place nothing.
            fits[at] = np.ptp(ends[at, hits[at]]) + np.ptp(starts[hits[at]]) > 0
        if others := [other for other, fit in zip(times, fits, strict=True) if fit]:
            found |= {name, *others}
    return found.intersection(names)


def _may_be_time(name: str, kind: pa.DataType) -> bool:
    is_text = kind == pa.string() and not is_text_column(name)
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_duration(kind)
    return "/" not in name and (is_text or is_number)
