"""The history of samples: the rows that an id has had, and which commits gave it its row and its values."""

import json
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from datetime import datetime
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.differences import Origin, State
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, row_revisions, staleness, value_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.row_revisions import Anchors
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.operations.intake import checked_ids
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.reading.ancestry import earliest, entrance, held_changes, knows
from hedgerow.errors import NotFound
from hedgerow.format import records
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    Claims,
    Mask,
    Matches,
    claim_addresses,
    claim_ids,
    distinct,
)
from hedgerow.format.pack import Pointer
from hedgerow.format.segment import AGAIN_PRODUCER
from hedgerow.util.tasks import pace
from hedgerow.values import as_objects

# ------------------------------------------------------------------------------------------------------------
# Which commits gave a sample its row and its values. The index finds them, so the log of commits is not walked.


class _Cell(NamedTuple):
    """The row, with all three empty, or a key of the row that has this payload."""

    producer: str = ""
    key: str = ""
    payload: bytes = b""


class _Write(NamedTuple):
    stored: int
    row: int
    """For a key, the address of the row that it is stored for."""
    commit: Commit
    kept: Pointer
    """That commit, or if it was collected, the one that brought the write here."""
    content: pa.Array | None
    """The value, or the name of the row's content. A removal has none."""
    copy_of: int = 0


async def history(
    engine: Engine, head: Pointer, version: Version, sample_id: str
) -> list[tuple[Origin, pa.Array]]:
    """The writes of the row and then of each key, newest first, each with its value. A row's is null."""
    ids = checked_ids(pa.array([sample_id]))
    claims = claim_ids(engine.store.secret, ids)
    sample = _Sample(engine, claims, await engine.index.probe(claims, await log_end(engine)))
    found = await sample.find(version)
    lookup.require(ids, found.rows | found.revisions)
    cells: dict[_Cell, list[_Write]] = {}
    async for cell, write in sample.writes(head, version):
        cells.setdefault(cell, []).append(write)
    stored = np.array([write.stored for writes in cells.values() for write in writes], np.int64)
    cuts = await sample.cuts(head, stored[~await knows(version, stored)])
    origins = [
        each
        async for cell, writes in pace.each(cells.items())
        for each in await sample.origins(head, version, cell, writes, cuts)
    ]
    origins.sort(key=lambda each: each[0].commit.stamp, reverse=True)
    return sorted(origins, key=lambda each: (each[0].producer or "", each[0].key or ""))


class _Sample:
    def __init__(self, engine: Engine, claims: Claims, matches: Matches) -> None:
        self.engine, self.claims, self._matches = engine, claims, matches
        self._anchors: dict[int, Anchors] = {}
        self._arrivals: dict[int, Commit] = {}

    async def find(self, version: Version) -> Found:
        return await lookup.find(version, self._matches, 1)

    async def writes(self, head: Pointer, version: Version) -> AsyncIterator[tuple[_Cell, _Write]]:
        segments = self.engine.segments
        addresses, rows = await _candidates_with_rows(self.engine, head, version, self.claims)
        row_of, payloads = dict(zip(addresses.tolist(), rows.tolist(), strict=True)), {}
        known = await known_writers(self.engine, head, addresses)
        for stored, (commit, kept) in known.items():
            await pace.give_way()
            number, at, row = stored >> POSITION_BITS, np.array([stored]), row_of[stored]
            segment, then = (await segments.entries([number]))[number], await self._version(kept)
            if segment.claims_ids:
                found = await self.find(then)
                # A revert can bring a row from elsewhere, without the revision that would stand for its write.
                is_brought = stored == found.rows[0] and (
                    kept != commit.id or int(found.revisions[0]) not in known
                )
                if is_brought or stored == (found.revisions[0] or found.rows[0]):
                    content, _ = await row_revisions.names_at(segments, found.rows)
                    yield _Cell(), _Write(stored, 0, commit, kept, content if found.rows[0] else None)
            elif segment.producer and await then.holds(at):
                if row not in payloads:
                    payloads[row] = (await row_revisions.names_at(segments, np.array([row])))[1][0].as_py()
                for key, each in (await value_revisions.read_from(segments, segment, at)).items():
                    value = values.canonical(each.values) if each.present[0] else None
                    write = _Write(stored, row, commit, kept, value, int(each.origins()[0]))
                    yield _Cell(segment.producer, key, payloads[row]), write

    async def cuts(self, head: Pointer, forgotten: I64) -> list[Version]:
        """The versions from which a subset dropped the sample. Only a subset forgets a write."""
        versions = []
        if len(forgotten):
            async for each in earlier_commits(self.engine.commits, head, forgotten):
                commit = await self.engine.commits.describe(each)
                if commit.is_subset and not (await self.find(await self._version(each))).rows[0]:
                    versions.append(await self._version(commit.parents[0]))
        return versions

    async def origins(
        self, head: Pointer, version: Version, cell: _Cell, writes: list[_Write], cuts: Sequence[Version]
    ) -> list[tuple[Origin, pa.Array]]:
        """Credit what a merge or a moving row stored again to the write that it came from."""
        first: dict[int, _Write] = {}
        for write in sorted(writes, key=lambda each: each.stored):
            first[write.stored] = first.get(write.copy_of, write)
            is_traceable = _is_merge(write) and write.kept == write.commit.id
            for parent in write.commit.parents if is_traceable and first[write.stored] is write else ():
                before = await self._standing(await self._version(parent), cell, writes)
                if before and _same(before, write):
                    first[write.stored] = first[before.stored]
                    break
        standing = await self._standing(version, cell, writes)
        is_shown = not cell.producer or (standing and await version.holds(np.array([standing.row])))
        stood = [last for cut in cuts if (last := await self._standing(cut, cell, writes))]
        left_out = [write for write in stood if not (await knows(version, np.array([write.stored])))[0]]
        origins = []
        for write in (write for write in writes if first[write.stored] is write):
            state: State = "left out" if any(_same(write, each) for each in left_out) else "superseded"
            if standing and _same(write, standing):
                state = (
                    "removed" if not is_shown else "current" if first[standing.stored] is write else "equal"
                )
            copies = [each for each in writes if first[each.stored] is write]
            merges = sorted({w.commit for w in copies if w is not write and _is_merge(w)}, key=_time)
            bringers = [await self._bringer(head, cell, writes, each) for each in copies]
            merged_by = max(filter(None, bringers), key=_time, default=None)
            is_removal = write.content is None
            origin = Origin(
                cell.producer or None,
                cell.key or None,
                state,
                write.commit,
                merges,
                None,
                is_removal,
                merged_by,
                state == "current" and await self._is_stale(version, cell, standing),
            )
            origins.append((origin, write.content if cell.producer and not is_removal else pa.nulls(1)))
        return origins

    async def _is_stale(self, version: Version, cell: _Cell, write: _Write | None) -> bool:
        if not (cell.producer and write and write.content is not None):
            return False
        row, stored = np.array([[write.row], [write.stored]])
        return bool((await staleness.among(self.engine, version, row, {cell.key: stored}))[cell.key][0])

    async def _bringer(
        self, head: Pointer, cell: _Cell, writes: list[_Write], write: _Write
    ) -> Commit | None:
        """The merge by which a write came to the head's line, if it changed the cell there to what was written."""

        async def is_known(commit_id: Pointer) -> bool:
            return bool((await knows(await self._version(commit_id), np.array([write.stored])))[0])

        async def stands(commit_id: Pointer) -> bool:
            standing = await self._standing(await self._version(commit_id), cell, writes)
            return bool(standing and _same(standing, write))

        if write.stored not in self._arrivals:
            if not await is_known(head):
                return None
            commits = self.engine.commits
            self._arrivals[write.stored] = await commits.describe(await earliest(commits, head, is_known))
        merge = self._arrivals[write.stored]
        is_change = len(merge.parents) > 1 and await stands(merge.id) and not await stands(merge.parents[0])
        return merge if is_change else None

    async def _standing(self, version: Version, cell: _Cell, writes: Sequence[_Write]) -> _Write | None:
        found = await self.find(version)
        row = int(found.revisions[0] or found.rows[0])
        if not cell.producer:
            return next((write for write in writes if write.stored == row), None)
        if row not in self._anchors:
            [self._anchors[row]] = await row_revisions.anchors_of(self.engine.segments, found)
        anchors = self._anchors[row]
        held = await version.holds(np.array([write.stored for write in writes]))
        own = (
            w
            for w, is_held in zip(writes, held, strict=True)
            if is_held and w.row == anchors.get(cell.payload)
        )
        return max(own, key=lambda each: each.stored, default=None)

    async def _version(self, commit_id: str) -> Version:
        return await self.engine.commits.version(commit_id)


async def candidates(engine: Engine, head: Pointer, version: Version, claims: Claims) -> I64:
    """Where any branch has stored the sample's row, or values for it from one of the version's producers."""
    return (await _candidates_with_rows(engine, head, version, claims))[0]


async def _candidates_with_rows(
    engine: Engine, head: Pointer, version: Version, claims: Claims
) -> tuple[I64, I64]:
    upto = await log_end(engine)
    rows = np.unique((await _probe(engine, head, claims, upto)).addresses)
    rows = rows[~await are_repeats(engine, rows >> POSITION_BITS)]
    producers = sorted(version.keys_by_producer())
    if not (producers and len(rows)):
        return rows, rows
    asked = [claim_addresses(producer, rows) for producer in producers]
    keys, bits = np.concatenate([c.keys for c in asked]), np.concatenate([c.details for c in asked])
    matches = await _probe(engine, head, Claims(keys, bits, exact=False), upto)
    segments = await engine.log.get(matches.numbers().tolist())
    meant = [
        number in segments and segments[number].producer == producers[query // len(rows)]
        for number, query in zip(matches.numbers().tolist(), matches.queries.tolist(), strict=True)
    ]
    stored = matches.addresses + np.bitwise_count(matches.details & (bits[matches.queries] - np.uint64(1)))
    at = np.flatnonzero(meant)
    return np.append(rows, stored[at]), np.append(rows, rows[matches.queries[at] % len(rows)])


async def _probe(engine: Engine, head: Pointer, claims: Claims, upto: int) -> Matches:
    """It refuses if a segment that the index lacks is in the sample's past, which goes back beyond subsets."""
    matches = (await engine.index.probe(claims, upto)).spread()
    if len(matches.lacking):
        await lookup.complete_for(matches, await engine.commits.version(head), with_past=True)
        async for each in earlier_commits(engine.commits, head, matches.addresses):
            await lookup.complete_for(matches, await engine.commits.version(each), with_past=True)
    return matches


async def are_repeats(engine: Engine, numbers: I64) -> Mask:
    """Which of these segments only note that a `remove` named ids which were gone already."""
    entries = await engine.log.get(np.unique(numbers).tolist())
    return np.isin(numbers, [n for n, each in entries.items() if each.producer == AGAIN_PRODUCER])


async def log_end(engine: Engine) -> int:
    (end,) = await engine.refs.get(records.LOG_END)
    last: int = records.decode(end.value, type=int) if end else 0
    return last


async def known_writers(engine: Engine, head: Pointer, addresses: I64) -> dict[int, tuple[Commit, Pointer]]:
    """The writer of each of a sample's candidates that is in the head's history, and its `kept`.

    A revert can bring rows from outside the branch's history. That keeps their segment, but not its writer.
    """
    commits, heads = engine.commits, [head]
    writes: dict[int, tuple[Commit, Pointer]] = {}
    earlier = earlier_commits(commits, head, addresses)
    while len(addresses) and (head := heads.pop() if heads else await anext(earlier, "")):
        seen = await knows(await commits.version(head), addresses)
        found, addresses = addresses[seen], addresses[~seen]
        for stored, commit in zip(found.tolist(), await writers(engine, found), strict=True):
            if isinstance(commit, Commit) and not await is_collected(engine, commit.id):
                kept = commit
            else:
                kept = await commits.describe(await entrance(commits, head, stored))
            writes[stored] = (
                commit if isinstance(commit, Commit) else kept,
                kept.id,
            )  # Its record may be lost.
            heads += kept.parents[1:]
    return writes


async def earlier_commits(commits: Commits, head: Pointer, addresses: I64) -> AsyncIterator[Pointer]:
    """The commits by which a sample came to the head, and their parents. They know what a subset has forgotten."""
    heads, met = [head], set[Pointer]()
    while heads:
        async for commit, _, _ in held_changes(commits, heads.pop(), addresses):
            if commit.id in met:
                break
            met.add(commit.id)
            heads += commit.parents[1:]
            for each in commit.id, *commit.parents:
                yield each


def _time(commit: Commit) -> datetime:
    return commit.stamp


def _is_merge(write: _Write) -> bool:
    return len(write.commit.parents) > 1


def _same(one: _Write, other: _Write) -> bool:
    if one.content is None or other.content is None:
        return one.content is other.content
    return not values.differ(one.content, other.content, are_attached=True)[0]


# ------------------------------------------------------------------------------------------------------------
# Every row that some ids have had, so that an export or a copy can tell whether a cut's words ever changed.

_MESSAGE_CHARACTERS = 3600  # all of a copy's


async def past_rows(
    engine: Engine, versions: Sequence[Version], ids: pa.Array, names: Sequence[str]
) -> pa.Table:
    """Any versions after the first are the sources of the subsets that it comes from."""
    claims, known, unknown = claim_ids(engine.store.secret, ids), [], []
    for version in versions:
        stored = await _rows_among(
            engine, (await lookup.probe_past(engine, version, claims)).spread().addresses
        )
        known.append(stored[is_known := await knows(version, stored)])
        unknown.append(stored[~is_known])
    rows = distinct(np.concatenate(known))
    rows = await _with_replaced(engine, rows, np.setdiff1d(np.concatenate(unknown), rows))
    texts = {name: np.full(len(rows), None, object) for name in names}
    async for group, found in layouts.read(engine.segments, rows, names):
        for name, column in found.items():
            if name in texts and column.type in (pa.string(), pa.large_string()):
                texts[name][group] = column.to_numpy(zero_copy_only=False)
            elif name in texts:
                texts[name][group] = [
                    None if cell is None else json.dumps(cell, default=str) for cell in as_objects(column)
                ]
    messages = [
        each.message[:_MESSAGE_CHARACTERS] if isinstance(each, Commit) else None
        for each in await writers(engine, rows)
    ]
    columns = [pa.array(each, pa.string()) for each in (messages, *texts.values())]
    return pa.table([await lookup.ids_at(engine, rows), *columns], ["id", "message", *texts])


async def _rows_among(engine: Engine, stored: I64) -> I64:
    entries = await engine.log.get(distinct(stored >> POSITION_BITS).tolist())
    return stored[np.isin(stored >> POSITION_BITS, [n for n, it in entries.items() if it.producer is None])]


async def _with_replaced(engine: Engine, rows: I64, others: I64) -> I64:
    """The merge of a subset brings a row without those that it replaced. The commit that wrote it knows them."""
    asked = rows
    while len(others) and len(asked := asked[asked >> POSITION_BITS > others.min() >> POSITION_BITS]):
        is_known = np.zeros(len(others), bool)
        for commit in {each.id for each in await writers(engine, asked) if isinstance(each, Commit)}:
            with suppress(
                NotFound
            ):  # Before format 5, a revert could bring the row of a branch that has gone.
                is_known |= await knows(await engine.commits.version(commit), others)
        asked, others = others[is_known], others[~is_known]
        rows = np.union1d(rows, asked)
    return rows
