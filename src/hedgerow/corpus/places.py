"""Where a row lies in its recording, and which of its columns say so."""

from __future__ import annotations

import math
from collections.abc import Collection, Mapping
from itertools import chain
from typing import Any

from hedgerow.corpus import sound
from hedgerow.corpus.model import BadRow
from hedgerow.corpus.names import PLACE_COLUMNS, TIME_COLUMNS_KEY
from hedgerow.corpus.times import as_seconds, is_time, span_columns

_AGREE_S = sound.ROUNDING_S + sound.WHOLE_WITHIN_S
LENGTH_COLUMNS = ("duration", "end")
"""The first that a row has says where its part stops, unless it has a `payload_duration`."""
INNER_TIMES = ("supervisions", "alignment", "tracks")
"""Lhotse's columns that hold times within a row's audio."""


def span(row: Mapping[str, Any], seconds: float = math.inf) -> tuple[float, float]:
    """The start and the length of a row within its payload, which is all of it unless it is a whole recording."""
    if row.get("payload_start") is None:
        return 0.0, seconds
    start, end = as_seconds(row["payload_start"], "payload_start"), seconds
    if duration := row.get("payload_duration") or row.get("duration"):
        end = min(start + as_seconds(duration, "duration"), seconds)
        stated = None if row.get("payload_duration") else row.get("end")
        if isinstance(stated, int | float) and stated != -1 and abs(min(stated, seconds) - end) > _AGREE_S:
            raise BadRow(
                f"its duration is {duration} and its end {stated}, which disagree; "
                "import it again with --time-columns and --replace"
            )
    elif row.get("end") not in (None, -1):
        end = min(as_seconds(row["end"], "end"), seconds)
    if end <= start:
        raise BadRow(f"it starts at {start:g} s, and its audio lasts {seconds:g} s")
    return start, round(end - start, 9)


def length(row: Mapping[str, Any], seconds: float = math.inf) -> float:
    """That of its `span`, or NaN."""
    try:
        return span(row, seconds)[1]
    except BadRow:
        return math.nan


def are_same(one: Mapping[str, Any], other: Mapping[str, Any]) -> bool:
    """Whether two rows with one payload mean the same part of it."""
    is_alike = all(one.get(name) == other.get(name) for name in ("payload_start", "payload_channels"))
    return is_alike and length(one) == length(other)


def timing(names: Collection[str]) -> list[str]:
    """Those of a branch's columns that may be a row's times or its place, or say which others are."""
    own = [name for name in names if name in (*PLACE_COLUMNS, TIME_COLUMNS_KEY)]
    return [*own, *chain(*span_columns(frozenset(names)))]


def may_place(names: Collection[str]) -> bool:
    """Whether these columns of a branch can show a row to be a part of a recording."""
    return bool(
        span_columns(frozenset(names)).starts or {*PLACE_COLUMNS, TIME_COLUMNS_KEY}.intersection(names)
    )


def times(row: Mapping[str, Any]) -> set[str]:
    """The columns in which a row has a time: those of usual names, and those that its import was told of."""
    inner = {name for name in INNER_TIMES if row.get(name) not in (None, "", "{}", "[]", {}, [])}
    usual = {name for name in chain(*span_columns(frozenset(row))) if is_time(row[name])}
    return inner | usual | {name for name in chosen(row) if row.get(name) not in (None, "")}


def chosen(row: Mapping[str, Any]) -> set[str]:
    """The columns that `--time-columns` named as the row was imported."""
    return set(filter(None, str(row.get(TIME_COLUMNS_KEY) or "").split(",")))
