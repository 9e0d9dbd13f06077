"""Which copied removals meet a write that their side of a merge lacks.

A copy carries no times, so such a write may be the later of the two, and the merge rules refuse it. A cell does not
list an equal rerun that was merged as unchanged. So the index is asked, but only about cells with a copied removal.
A write is known by its cell and its time.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.cell_sets import Cells, RowCells, ValueCells, ask_steps
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.reading.ancestry import knows
from hedgerow.engine.reading.provenance import earlier_commits, log_end
from hedgerow.engine.rules import merge_rules, questions, rulings
from hedgerow.engine.rules.merge_rules import Cell, Namer
from hedgerow.engine.rules.rulings import Rulings, Step
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    Claims,
    Mask,
    Matches,
    claim_addresses,
    claim_ids,
    distinct,
    grouped,
    joined,
    set_bits,
)
from hedgerow.format.pack import Pointer
from hedgerow.util.tasks import offload

_TIME_BITS = 63 - POSITION_BITS
"""A write is one number: the index of its cell, above this many bits of its time."""
_NONE, _KNOWN_PUTS, _NEW_PUT = range(3)
"""What a side has for a copied removal to meet."""


class _Stored(NamedTuple):
    """What any branch has stored for some cells."""

    cells: I64
    addresses: I64
    rows: I64
    """For a value, the address of the row that it is stored for."""

    def take(self, which: I64) -> "_Stored":
        return _Stored(*(each[which] for each in self))


async def rule(
    draft: Draft,
    cells: Cells,
    sides: Sequence[list[Step]],
    count: int,
    ruling: Callable[..., Rulings],
) -> Rulings:
    """Rule on both sides' cells, and again if a copied removal proves to meet a write that it lacks."""
    work = partial(offload, count * rulings.WORK_BYTES)
    ruled = await work(partial(ruling, *sides))
    if ruled.meets_copy.any() and (is_late := await _are_late(draft, cells, sides, ruled.meets_copy)).any():
        return await work(partial(ruling, *sides, is_late=is_late))
    return ruled


async def late_among(draft: Draft, cells: Cells, target: Version, source: Version, at: I64) -> I64:
    """Those of these cells for which `rule` would find such a write."""
    found = []
    if len(at):
        async for which, ours, theirs in cells.steps(target, source, at):
            is_late = await _are_late(draft, cells.take(which), (ours, theirs), np.ones(len(which), bool))
            found.append(which[is_late])
    return joined(found)


async def _are_late(draft: Draft, cells: Cells, sides: Sequence[list[Step]], asked: Mask) -> Mask:
    engine, is_late = draft.engine, np.zeros_like(asked)
    heads = draft.attempt.branch(draft.branch)[0].head, draft.source_id
    for side, other in (0, 1), (1, 0):
        at = np.flatnonzero(asked & ~is_late)
        meetings = await ask_steps(_meeting, sides[side], sides[other], len(asked), at)
        is_late[at[meetings == _NEW_PUT]] = True
        if len(at := at[meetings == _KNOWN_PUTS]):
            listed = [await _listed(sides[each], at, len(asked)) for each in (side, other)]
            stored = await _stored_for(draft, cells, at)
            is_late[await _with_reruns(engine, cells, stored, heads[side], heads[other], *listed)] = True
    return is_late


def _meeting(side: Cell, other: Cell, name: Namer) -> int:
    """A put that a revert or `prefer` made counts as a write too."""
    if not merge_rules.meets_copied_removal(side, other, side | other, name):
        return _NONE
    return _KNOWN_PUTS if questions.has_puts_of(other, side, name) else _NEW_PUT


async def _stored_for(draft: Draft, cells: Cells, at: I64) -> _Stored:
    """A value may be stored for any address of its id. A merge that brings one of these makes the plan stale."""
    engine, end = draft.engine, await log_end(draft.engine)

    async def probe(claims: Claims) -> Matches:
        source = await engine.commits.version(draft.source_id)
        matches = await engine.index.probe(claims, end)
        return (await lookup.complete_for(matches, draft.target, source, with_past=True)).spread()

    if isinstance(cells, RowCells):
        matches = await probe(cells.claims.take(at))
        found = _Stored(at[matches.queries], matches.addresses, matches.addresses)
    else:
        ids = await probe(claim_ids(engine.store.secret, await lookup.ids_at(engine, cells.rows[at])))
        rows, firsts = np.unique(ids.addresses, return_index=True)
        claims = claim_addresses(cells.producer, rows)
        matches = await probe(claims)
        entries = await engine.log.get(distinct(matches.numbers()).tolist())
        own = [n for n, each in entries.items() if each.producer == cells.producer and cells.key in each.keys]
        matches = matches.take(np.isin(matches.numbers(), own))
        which, bits = set_bits(matches.details & claims.details[matches.queries])
        below = (np.uint64(1) << bits.view(np.uint64)) - np.uint64(1)
        places = distinct(rows >> 6)[matches.queries[which]] << 6 | bits
        addresses = matches.addresses[which] + np.bitwise_count(matches.details[which] & below)
        found = _Stored(at[ids.queries[firsts[rows.searchsorted(places)]]], addresses, places)
    await draft.watch(distinct(found.addresses >> POSITION_BITS))
    return found


async def _listed(steps: list[Step], at: I64, count: int) -> I64:
    """The writes that these cells list. Of equal ones, that is one."""
    work = partial(questions.ask, questions.times_of_writes, steps, [], np.isin(np.arange(count), at))
    by_times = await offload(len(at) * rulings.WORK_BYTES, work)
    return joined(which << _TIME_BITS | time for times, which in by_times.items() for time in times)


async def _with_reruns(
    engine: Engine, cells: Cells, stored: _Stored, side: Pointer, other: Pointer, listed: I64, known: I64
) -> I64:
    """The cells with a write that only one side has. Both sides' cells list some, and the others are stored."""
    is_ours, is_theirs = [
        await _had(engine, head, await descent.subsets(engine, head), stored) for head in (side, other)
    ]
    times = await engine.times.of((stored.addresses >> POSITION_BITS) * (is_ours | is_theirs))
    writes = stored.cells << _TIME_BITS | times
    at = np.flatnonzero(is_ours & ~is_theirs)
    at = at[~np.isin(writes[at], known)]
    unseen = np.append(listed, writes[at[await _were_written(engine, cells, stored.take(at))]])
    unseen = np.setdiff1d(unseen, np.append(known, writes[is_theirs]))
    if len(at := np.flatnonzero(np.isin(stored.cells, unseen >> _TIME_BITS))):
        # A copy has merged the pins that it builds on, so its subsets are not among its first parents.
        earlier = {each async for each in earlier_commits(engine.commits, other, stored.addresses[at])}
        subsets = [each for each in earlier if descent.is_subset(await engine.commits.get(each))]
        unseen = np.setdiff1d(unseen, writes[at[await _had(engine, other, subsets, stored.take(at))]])
    found: I64 = unseen >> _TIME_BITS
    return found


async def _had(engine: Engine, head: Pointer, subsets: list[Pointer], stored: _Stored) -> Mask:
    """A subset forgets the reruns of the cells that it keeps, so its source is asked about those."""

    async def known_to(commit: Pointer) -> Mask:
        return await knows(await engine.commits.version(commit), stored.addresses)

    found = await known_to(head)
    for subset in subsets:
        is_kept = np.isin(stored.cells, stored.cells[await known_to(subset)])
        found |= is_kept & await known_to((await engine.commits.get(subset)).parents[0])
    return found


async def _were_written(engine: Engine, cells: Cells, stored: _Stored) -> Mask:
    """Whether an import or attach gave each to a branch that lacked it. What it left unchanged is no write (law 4)."""
    found = np.zeros(len(stored.cells), bool)
    groups = dict(grouped(stored.addresses >> POSITION_BITS))
    entries = await engine.segments.entries(list(groups))
    commits = await writers(engine, np.array(list(groups), np.int64) << POSITION_BITS)
    for (number, at), commit in zip(groups.items(), commits, strict=True):
        if entries[number].is_removal or (entries[number].claims_ids and entries[number].producer):
            continue
        if not isinstance(commit, Commit) or await is_collected(engine, commit.id):
            found[at] = True
        elif len(commit.parents) == 1:
            found[at] = await (await engine.commits.version(commit.id)).holds(stored.addresses[at])
    if isinstance(cells, ValueCells) and len(at := np.flatnonzero(found)):
        found[at] = await cells.origins(stored.addresses[at]) == stored.addresses[at]
        at = np.flatnonzero(found & (stored.rows != cells.rows[stored.cells]))
        payloads = [
            (await row_revisions.names_at(engine.segments, rows))[1]
            for rows in (stored.rows[at], cells.rows[stored.cells[at]])
        ]
        found[at] = rulings.are_equal(*payloads)
    return found
