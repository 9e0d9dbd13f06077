"""The rows whose values may have become stale since a check. Finding them reads only segments that came since.

Along first parents a commit only gains revisions. So a value that was fresh at the check, and is stale now, has one of
these among the segments that came since:

- a revision of its row;
- a revision of an input key that overlays another, and so is contested and not a first one;
- itself, stored again by a merge, a revert or a row that moved;
- itself, computed on a branch that lacked something which the check's commit had.

With no check, the first three cover all: an input can differ only if the commit holds a revision that changed it.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from hedgerow.api.limits import is_key_column, key_column
from hedgerow.engine.cells import lookup, staleness, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.data.segments import Kind
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, claimed_addresses, distinct
from hedgerow.format.derivations import BASIS, Check, Derivation
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.format.states import CONTESTED, LIVE, ROWS
from hedgerow.util.pace import pace
from hedgerow.util.tasks import map_limited

_SEGMENTS_A_STEP = 1024
_READS_AT_ONCE = 16


class Suspects(NamedTuple):
    rows: RowSet
    """The commit need not hold them all."""
    segments: int
    """How many were looked at."""


async def since(
    engine: Engine,
    commit_id: Pointer,
    check: Check | None,
    producer: str,
    keys: Sequence[str],
    inputs: Collection[str],
) -> Suspects:
    """The check must lead to the commit. `inputs` are all the keys that the producer was ever given."""
    version = await engine.commits.version(commit_id)
    search = _Search(engine, version, check, producer, frozenset(keys), frozenset(inputs))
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


class _Search:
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
