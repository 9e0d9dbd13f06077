"""The withdrawals of formats 1 to 4, which did not mark them.

Each of their removals is one, unless its commit is known to be a revert. They noted a `remove` of a row that was gone
already beside its cell, in a segment of `AGAIN_PRODUCER`.
"""

from collections.abc import Collection
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.old.formats import not_by_reverts, notes_among
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Switches, Version
from hedgerow.engine.rules import questions, rulings, stored_cells
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.format import notes
from hedgerow.format.claims import I64, Claims, distinct, grouped, joined
from hedgerow.util.tasks import offload

LAST_UNMARKED_FORMAT = 4
TAKEN_BACK = Switches(notes.TAKEN_BACK)
"""By their numbers, the segments of `AGAIN_PRODUCER` that a revert undid before release 0.8.0."""
_AGAIN = bytes(NAME_BYTES)
"""Release 0.7.0 stored the withdrawals of all such segments under this name, so each has it besides its own."""


async def steps_for(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims
) -> list[Step]:
    is_revised = found.revisions != 0
    work_bytes = int(np.count_nonzero(is_revised)) * rulings.WORK_BYTES
    unmarked = await offload(work_bytes, questions.unmarked_removals, steps, is_revised)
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


def _mark(marks: tuple[bool, ...], cell: Cell, _: Namer) -> Cell:
    """There is a mark for each of the cell's `questions.unmarked_removals`."""
    by_time = dict(zip(questions.unmarked(cell), marks, strict=True))
    removals = {
        name: replace(each, withdraws=each.withdraws or by_time[each.time])
        for name, each in cell.removals.items()
    }
    return Cell(cell.puts, removals, cell.past)


async def _noted(engine: Engine, version: Version, claims: Claims, at: I64) -> list[Step]:
    """Each note that a version has had is a withdrawal of its own, which is named after its object."""
    matches = (await lookup.probe_past(engine, version, claims.take(at))).spread()
    numbers = distinct(matches.numbers())
    if not (had := await notes_among(engine, numbers, await version.states(numbers))):
        return []
    entries, groups = await engine.segments.entries(had), dict(grouped(matches.numbers()))
    taken_back, steps, standing = set(map(int, await TAKEN_BACK.on(version))), [], []
    for number, time in zip(had, (await engine.times.of(np.array(had))).tolist(), strict=True):
        cells = at[distinct(matches.queries[groups[number]])]
        name = bytes.fromhex(entries[number].object)[-NAME_BYTES:]
        inputs = Input("name", pa.repeat(name, len(cells))), Input("time", pa.repeat(time, len(cells)))
        steps.append(Step(cells, inputs, partial(_with_note, number in taken_back)))
        standing += [cells] * (number not in taken_back)
    return [*steps, Step(joined(standing), [], partial(stored_cells.withdraw_again, _AGAIN, 0))]


def _with_note(is_taken_back: bool, cell: Cell, namer: Namer, name: bytes, time: int) -> Cell:
    cell = stored_cells.withdraw_again(name, time, cell, namer)
    return Cell(cell.puts, cell.removals, cell.past | {name}) if is_taken_back else cell
