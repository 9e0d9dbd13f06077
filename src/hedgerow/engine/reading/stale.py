"""Listing stale values, a page at a time. A search that was long leaves a check for the next to start from."""

import asyncio
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hedgerow.api.limits import is_key_column, key_column
from hedgerow.engine.cells import lookup, staleness, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.data.segments import Kind
from hedgerow.engine.graph.version import Version
from hedgerow.errors import HedgerowError
from hedgerow.format.claims import I64, Mask, claimed_addresses, distinct
from hedgerow.format.derivations import BASIS, Check, Derivation, Derived
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.format.states import CONTESTED, LIVE, ROWS
from hedgerow.util.tasks import map_limited, pace, spawn

# ------------------------------------------------------------------------------------------------------------
# The rows whose values may have become stale since a check. Finding them reads only segments that came since.
#
# Along first parents a commit only gains revisions. So a value that was fresh at the check, and is stale now, has one
# of these among the segments that came since:
#
# - a revision of its row;
# - a revision of an input key that overlays another, and so is contested and not a first one;
# - itself, stored again by a merge, a revert or a row that moved;
# - itself, computed on a branch that lacked something which the check's commit had.
#
# With no check, the first three cover all: an input can differ only if the commit holds a revision that changed it.

_SEGMENTS_A_STEP = 1024
_READS_AT_ONCE = 16


class Suspects(NamedTuple):
    rows: RowSet
    """The commit need not hold them all."""
    segments: int
    """How many were looked at."""


async def suspects_since(
    engine: Engine,
    commit_id: Pointer,
    check: Check | None,
    producer: str,
    keys: Sequence[str],
    inputs: Collection[str],
) -> Suspects:
    """The check must lead to the commit. `inputs` are all the keys that the producer was ever given."""
    version = await engine.commits.version(commit_id)
    search = _SuspectSearch(engine, version, check, producer, frozenset(keys), frozenset(inputs))
    found = []
    if check:
        found.append(RowSet.of(staleness.stale_in(check)))
        numbers, states, _ = await version.beyond(await engine.commits.version(check.place.commit))
    else:
        leaves = [np.stack(leaf) async for leaf in version.live()]
        numbers, states = np.concatenate([np.zeros((2, 0), np.int64), *leaves], axis=1)
    at = np.flatnonzero((states & LIVE != 0) & (states & ROWS == 0))
    for start in range(0, len(at), _SEGMENTS_A_STEP):
        await pace.give_way()
        part = at[start : start + _SEGMENTS_A_STEP]
        entries = await search.suspicious(numbers[part], states[part])
        found += await map_limited(search.rows_of, entries, _READS_AT_ONCE)
    return Suspects(RowSet.union(found), len(numbers))


class _SuspectSearch:
    def __init__(
        self,
        engine: Engine,
        version: Version,
        check: Check | None,
        producer: str,
        keys: frozenset[str],
        inputs: frozenset[str],
    ) -> None:
        self._engine, self._version, self._check = engine, version, check
        self._producer, self._keys, self._inputs = producer, keys, inputs
        self._forked_since: dict[str, bool] = {}
        """For other lines than the check's, whether they come from it."""

    async def suspicious(self, numbers: I64, states: I64) -> list[Segment]:
        segments = self._engine.segments
        kinds = await segments.kinds.get(numbers)
        met = {kind: segments.kind(kind) for kind in distinct(kinds).tolist()}
        of_rows, of_inputs, of_values = (
            np.isin(kinds, [number for number, kind in met.items() if test(kind)])
            for test in (self._revises_rows, self._has_inputs, self._has_values)
        )
        of_inputs &= states & CONTESTED != 0
        entries = await segments.entries(numbers[of_rows | of_inputs | of_values].tolist())
        await segments.headers([entries[number] for number in numbers[of_inputs | of_values].tolist()])
        found = set(numbers[of_rows].tolist())
        for number in numbers[of_inputs].tolist():
            if not await value_revisions.are_all_first(segments, entries[number]):
                found.add(number)
        for number in numbers[of_values].tolist():
            header = await segments.header(entries[number])
            is_stored_again = any(key + BASIS in header.columns for key in self._keys)
            if is_stored_again or (header.derivation and await self._may_be_behind(header.derivation)):
                found.add(number)
        return [entries[number] for number in found]

    async def rows_of(self, segment: Segment) -> RowSet:
        claims = await self._engine.segments.claims(segment)
        if segment.producer and not segment.claims_ids:
            return RowSet.of(claimed_addresses(segment.producer, claims))
        matches = await lookup.probe_live(self._engine, claims, self._version)
        rows = await lookup.find_rows(self._version, matches, segment.size)
        return RowSet.of(np.sort(rows[rows != 0]))

    def _revises_rows(self, kind: Kind) -> bool:
        return kind.producer == ROW_PRODUCER

    def _has_inputs(self, kind: Kind) -> bool:
        return any(key_column(kind.producer or "", key) in self._inputs for key in kind.keys)

    def _has_values(self, kind: Kind) -> bool:
        return kind.producer == self._producer and not (kind.is_removal or kind.keys.isdisjoint(self._keys))

    async def _may_be_behind(self, derivation: Derivation) -> bool:
        """Where it was first stored, a value is that of the very row that was read. So only keys can differ."""
        if not (self._check and any(map(is_key_column, derivation.inputs))):
            return False
        place, checked = derivation.place, self._check.place
        if place.line == checked.line:
            return place.depth < checked.depth
        if place.line not in self._forked_since:
            commit = await self._engine.commits.get(place.commit)
            self._forked_since[place.line] = staleness.leads_to(checked, commit)
        return not self._forked_since[place.line]


# ------------------------------------------------------------------------------------------------------------
# Listing stale values, a page at a time. A search that was long leaves a check for the next to start from.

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
    suspects: Suspects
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
        await suspects_since(engine, commit_id, check, producer, own, record.inputs)
        for check, own in groups.items()
    ]
    rows = RowSet.union([each.rows for each in found])
    search = _Search(Suspects(rows, sum(each.segments for each in found)), list(filter(None, groups)))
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
