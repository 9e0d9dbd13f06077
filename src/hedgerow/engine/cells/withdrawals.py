"""Which ids are withdrawn.

Formats 1 to 4 did not mark withdrawals. Each of their removals is one, unless its commit is known to be a revert.
They noted a `remove` of a row that was gone already beside its cell, in a segment of `AGAIN_PRODUCER`.
"""

import os
from collections.abc import Collection
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import dating, lookup, old_reverts
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.switches import Switches
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.commit_ids import is_collected
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules import rulings, stored_cells, timings
from hedgerow.engine.rules.merge_rules import EMPTY, NAME_BYTES, Cell, Namer, Removal
from hedgerow.engine.rules.rulings import Step
from hedgerow.engine.rules.shapes import Input
from hedgerow.format import notes
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, distinct, grouped, joined
from hedgerow.format.segment import AGAIN_PRODUCER
from hedgerow.format.states import LIVE, SEEN
from hedgerow.util.tasks import offload

LAST_UNMARKED_FORMAT = 4
TAKEN_BACK = Switches(notes.TAKEN_BACK)
"""By their numbers, the segments of `AGAIN_PRODUCER` that a revert undid before release 0.8.0."""
_AGAIN = bytes(NAME_BYTES)
"""Release 0.7.0 stored the withdrawals of all such segments under this name, so each has it besides its own."""


async def among(
    engine: Engine, version: Version, found: Found, claims: Claims, or_restored: bool = False
) -> Mask:
    """Given where the version has the rows with these claims."""
    is_withdrawn: Mask = ((found.rows == 0) | or_restored) & (found.revisions != 0)
    if not len(at := np.flatnonzero(is_withdrawn)):
        return is_withdrawn
    steps = await read_rows(engine, version, found.take(at), claims.take(at))
    ask = partial(
        rulings.for_each, partial(_is_withdrawn, or_restored), steps, [], np.arange(len(at)), len(at)
    )
    is_withdrawn[at] = (await offload(len(at) * rulings.WORK_BYTES, ask))[0]
    return is_withdrawn


def _is_withdrawn(or_restored: bool, cell: Cell, _: Cell, __: Namer) -> tuple[int, bytes]:
    return bool(cell.withdrawals()) if or_restored else cell.is_withdrawn(), stored_cells.encode(EMPTY)


async def beyond(ones: list[Step], others: list[Step], count: int) -> tuple[Mask, pa.Array]:
    """Where the ones have withdrawals that the others lack, and encoded cells that only name those."""

    def work(one: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
        removals = {name: Removal(name, 0, True) for name in sorted(one.withdrawals() - other.withdrawals())}
        return bool(removals), stored_cells.encode(Cell({}, removals, frozenset()))

    ask = partial(rulings.for_each, work, ones, others, np.arange(count), count)
    has_more, cells = await offload(count * rulings.WORK_BYTES, ask)
    return has_more != 0, pa.array(cells, pa.binary())


def renewing(at: I64) -> Step:
    """The step that withdraws these ids anew."""
    return Step(at, [], partial(_withdraw_again, os.urandom(NAME_BYTES), stored_cells.NOW))


async def read_rows(engine: Engine, version: Version, found: Found, claims: Claims) -> list[Step]:
    """The steps of those rows' cells, dated and marked."""
    return await marked(
        engine, version, await dating.read_rows(engine, version, found, claims), found, claims
    )


async def _read_unended(engine: Engine, version: Version, found: Found, claims: Claims) -> list[Step]:
    steps = await dating.read_rows(engine, version, found, claims)
    return steps + await _marks(engine, version, steps, found, claims)


async def marked(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims
) -> list[Step]:
    """The dated steps of a version's cells, and those that mark or end the withdrawals of earlier releases."""
    if not found.revisions.any():
        return steps
    steps = steps + await _marks(engine, version, steps, found, claims)
    return steps + await old_reverts.ending(engine, version, steps, claims, _read_unended)


async def _marks(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims
) -> list[Step]:
    is_revised = found.revisions != 0
    if not (is_revised.any() and await goes_back_to(engine, version, LAST_UNMARKED_FORMAT)):
        return []
    work_bytes = int(np.count_nonzero(is_revised)) * rulings.WORK_BYTES
    unmarked = await offload(work_bytes, timings.unmarked_removals, steps, is_revised)
    yielding = await _yielding(engine, {time for times in unmarked for time in times})
    by_marks: dict[tuple[bool, ...], list[I64]] = {}
    for times, at in unmarked.items():
        by_marks.setdefault(tuple(time not in yielding for time in times), []).append(at)
    marks = [Step(np.sort(np.concatenate(at)), [], partial(_mark, each)) for each, at in by_marks.items()]
    return marks + await _noted(engine, version, claims, np.flatnonzero(is_revised))


async def _yielding(engine: Engine, times: Collection[int]) -> set[int]:
    """Those of these times at which no withdrawal was made, unless it was marked."""
    entries = await engine.log.get(sorted(time for time in times if time > 0))
    headers = dict(zip(entries, await engine.segments.headers(entries.values()), strict=True))
    old = [number for number, header in headers.items() if header.version <= LAST_UNMARKED_FORMAT]
    return entries.keys() - await not_by_reverts(engine, old)


async def not_by_reverts(engine: Engine, times: Collection[int]) -> set[int]:
    made_by = zip(times, await writers(engine, np.array(list(times), np.int64) << POSITION_BITS), strict=True)
    return {time for time, commit in made_by if not await is_revert(engine, commit)}


async def is_revert(engine: Engine, commit: object) -> bool:
    """Before format 4, only its default message shows that, or the note that it undid a merge."""
    if not isinstance(commit, Commit):
        return False
    if commit.reverted is not None:
        return bool(commit.reverted)
    if dating.REVERT_MESSAGE.fullmatch(commit.message):
        return True
    if await is_collected(engine, commit.id):
        return False
    return await (await engine.commits.version(commit.id)).notes.has(notes.REVERTS, commit.op_id)


def _mark(marks: tuple[bool, ...], cell: Cell, _: Namer) -> Cell:
    """There is a mark for each of the cell's `timings.unmarked_removals`."""
    by_time = dict(zip(timings.unmarked(cell), marks, strict=True))
    removals = {
        name: replace(each, withdraws=each.withdraws or by_time[each.time])
        for name, each in cell.removals.items()
    }
    return Cell(cell.puts, removals, cell.past)


async def _noted(engine: Engine, version: Version, claims: Claims, at: I64) -> list[Step]:
    """Each note that a version has had is a withdrawal of its own, which is named after its object."""
    matches = (await lookup.probe_past(engine, version, claims.take(at))).spread()
    numbers = distinct(matches.numbers())
    if not (had := await old_notes(engine, numbers, await version.states(numbers))):
        return []
    entries, groups = await engine.segments.entries(had), dict(grouped(matches.numbers()))
    taken_back, steps, standing = set(map(int, await TAKEN_BACK.on(version))), [], []
    for number, time in zip(had, (await engine.times.of(np.array(had))).tolist(), strict=True):
        cells = at[distinct(matches.queries[groups[number]])]
        name = bytes.fromhex(entries[number].object)[-NAME_BYTES:]
        inputs = Input("name", pa.repeat(name, len(cells))), Input("time", pa.repeat(time, len(cells)))
        steps.append(Step(cells, inputs, partial(_with_note, number in taken_back)))
        standing += [cells] * (number not in taken_back)
    return [*steps, Step(joined(standing), [], partial(_withdraw_again, _AGAIN, 0))]


def _with_note(is_taken_back: bool, cell: Cell, namer: Namer, name: bytes, time: int) -> Cell:
    cell = _withdraw_again(name, time, cell, namer)
    return Cell(cell.puts, cell.removals, cell.past | {name}) if is_taken_back else cell


async def old_notes(engine: Engine, numbers: I64, states: I64) -> list[int]:
    """The segments of `AGAIN_PRODUCER` that a version has had, among those with these states."""
    entries = await engine.log.get(numbers[states & (SEEN | LIVE) == SEEN].tolist())
    return [number for number, each in entries.items() if each.producer == AGAIN_PRODUCER]


def _withdraw_again(name: bytes, time: int, cell: Cell, _: Namer) -> Cell:
    return Cell(cell.puts, {**cell.removals, name: Removal(name, time, withdraws=True)}, cell.past)


async def goes_back_to(engine: Engine, version: Version, format: int) -> bool:
    """Whether it has had anything that was written in this format, or an earlier one."""
    async for numbers, _ in version.live(SEEN | LIVE):
        if len(numbers):
            (first,) = (await engine.segments.entries([int(numbers[0])])).values()
            return (await engine.segments.header(first)).version <= format
    return False
