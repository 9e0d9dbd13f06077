"""Listing stale values, a page at a time. A search that was long leaves a check for the next to start from."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, staleness
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import suspects
from hedgerow.errors import HedgerowError
from hedgerow.format.claims import I64, Mask
from hedgerow.format.derivations import Check, Derived
from hedgerow.format.pack import Pointer
from hedgerow.util.tasks import spawn

PAGE_ROWS = 1 << 14
WORTH_NOTING = 64
"""A check is noted if it saves the next search this many segments and rows."""
_MOST_NOTED_ROWS = 1 << 20
_NOTE_SECONDS = 1.0
"""A search does not wait longer for the refs."""


class Page(NamedTuple):
    rows: I64
    """In order, those that have a stale value."""
    counts: dict[str, int]
    are_whole: Mask
    """Which of them have all the keys."""
    rest: int | None
    """The address at which the next page starts."""


@dataclass
class _Search:
    suspects: suspects.Suspects
    checks: list[Check]
    judged_to: int | None = 0
    """`stale` has all the rows below this address. None once no check is to come of it."""
    stale: list[I64] = field(default_factory=list)


def may_be_any(
    record: Derived, commit_id: Pointer, version: Version, producer: str, keys: Sequence[str]
) -> bool:
    fresh = (check.keys for check in record.checks if check.place.commit == commit_id and not check.count)
    return bool(set(_derived_keys(record, version, producer, keys)).difference(*fresh))


async def page(
    engine: Engine, commit_id: Pointer, producer: str, keys: Sequence[str], start: int, may_note: bool
) -> Page:
    version = await engine.commits.version(commit_id)
    keys_exist = any(version.count(key_column(producer, key)) for key in keys)
    record = await staleness.get(engine, producer) if keys_exist else Derived()
    rows, rest = np.zeros(0, np.int64), None
    if not may_be_any(record, commit_id, version, producer, keys):
        return Page(rows, {}, rows != 0, rest)
    wanted = _derived_keys(record, version, producer, keys)
    search = await engine.searches.load(
        (commit_id, producer, wanted), lambda: _begin(engine, commit_id, producer, wanted, record)
    )
    assert isinstance(search, _Search)
    rows, rest = search.suspects.rows.page(start, PAGE_ROWS)
    rows = rows[await version.holds(rows)] if len(rows) else rows
    stored = await lookup.find_values(engine, version, producer, keys, rows)
    found = await staleness.among(engine, version, rows, {key: stored[key] for key in wanted})
    is_stale = np.logical_or.reduce(list(found.values()))
    are_whole = np.logical_and.reduce([where[is_stale] != 0 for where in stored.values()])
    if may_note and search.judged_to == start:
        search.stale.append(rows[is_stale])
        search.judged_to = rest if sum(map(len, search.stale)) <= _MOST_NOTED_ROWS else None
        if rest is None:
            await asyncio.wait(
                [spawn(_note(engine, commit_id, producer, wanted, search))], timeout=_NOTE_SECONDS
            )
    return Page(rows[is_stale], {key: int(each.sum()) for key, each in found.items()}, are_whole, rest)


def _derived_keys(record: Derived, version: Version, producer: str, keys: Sequence[str]) -> tuple[str, ...]:
    return tuple(
        sorted(key for key in record.keys.intersection(keys) if version.count(key_column(producer, key)))
    )


async def _begin(
    engine: Engine, commit_id: Pointer, producer: str, keys: Sequence[str], record: Derived
) -> tuple[_Search, int]:
    while (await engine.commits.describe(commit_id)).is_subset:  # It has its parent's values for fewer rows.
        commit_id = (await engine.commits.get(commit_id)).parents[0]
    commit = await engine.commits.get(commit_id)
    usable = sorted(
        (check for check in record.checks if staleness.leads_to(check.place, commit)),
        key=lambda it: it.place.depth,
    )
    latest = {key: check for check in usable for key in check.keys}
    groups: dict[Check | None, list[str]] = {}
    for key in keys:
        groups.setdefault(latest.get(key), []).append(key)
    found = [
        await suspects.since(engine, commit_id, check, producer, own, record.inputs)
        for check, own in groups.items()
    ]
    rows = RowSet.union([each.rows for each in found])
    search = _Search(
        suspects.Suspects(rows, sum(each.segments for each in found)), list(filter(None, groups))
    )
    return search, 1000 + 3 * rows.words.nbytes + 8 * min(len(rows), _MOST_NOTED_ROWS)


async def _note(
    engine: Engine, commit_id: Pointer, producer: str, keys: Sequence[str], search: _Search
) -> None:
    stale, search.stale = np.concatenate(search.stale), []
    if search.suspects.segments + len(search.suspects.rows) - len(stale) >= WORTH_NOTING and not engine.role:
        with suppress(HedgerowError):  # It is only a cache.
            await staleness.note(
                engine, producer, keys, await staleness.place_of(engine, commit_id), stale, search.checks
            )
