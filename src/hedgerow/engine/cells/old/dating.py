"""When the puts and removals of format 2 were made, which it did not record.

Its merges stored them again, so the revision at hand only gives the latest that they can be. But each operation drew a
random ending for the names that it made, and the first segment that has an ending is the one that made it. A put of
a merge or a revert has no time. A revert is known by a new removal, by rows that it did not write, by its default
message, or by the hash of its request. Any other put counts as a write, which is the reading that refuses.
"""

from collections.abc import Mapping
from contextlib import suppress
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.cells.old.formats import REVERT_MESSAGE
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer, Put, Removal
from hedgerow.engine.rules.rulings import Step
from hedgerow.engine.rules.stored_cells import REMOVED_BYTES, split
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct
from hedgerow.format.notes import REVERTS
from hedgerow.format.records import OP, ROW_PRODUCER, OpRecord, decode, request_hash
from hedgerow.format.restrictions import unmarked_request
from hedgerow.format.segment import LINK, Segment
from hedgerow.format.states import SEEN
from hedgerow.storage.objects import Absent


async def of_rows(engine: Engine, version: Version, at: I64, claims: Claims) -> Step:
    """The step that dates a version's cells at these indexes, for the ids with these claims."""
    numbers = lookup.met(await lookup.probe_past(engine, version, claims.take(at)))
    return await _step(engine, version, at, numbers, ROW_PRODUCER, ["names", "removals"])


async def of_values(engine: Engine, version: Version, at: I64, producer: str, key: str, rows: I64) -> Step:
    """As `of_rows`, for one key of these rows."""
    numbers = await lookup.segments_of_values(engine, version, producer, rows[at])
    columns = [key + value_revisions.NAMES, key + value_revisions.REMOVALS]
    return await _step(engine, version, at, numbers, producer, columns)


async def _step(
    engine: Engine, version: Version, at: I64, numbers: I64, producer: str, columns: list[str]
) -> Step:
    """A version that got a cell through a subset has not seen its makers, so any commit's segments are asked."""
    times: dict[bytes, int] = {}
    seen = await engine.segments.entries(numbers[await version.states(numbers) & SEEN != 0].tolist())
    for number, entry in sorted((await engine.log.get(numbers.tolist())).items()):
        if entry.producer != producer:
            continue
        if number in seen:
            times = await _made_by(engine, number, entry, columns, times) | times
            continue
        with suppress(Absent):  # It is garbage, which made nothing that a commit has.
            if await _is_written_by_format_2(engine, number, entry):
                times = await _made_by(engine, number, entry, columns, times) | times
    return Step(at, [], partial(_dated, times))


async def _is_written_by_format_2(engine: Engine, number: int, entry: Segment) -> bool:
    if (header := await engine.segments.header(entry)).version > 2:
        return False
    (stored,) = await engine.read_settled([OP + header.op_id])
    return stored is not None and number in decode(stored, type=OpRecord).segments


async def _made_by(
    engine: Engine, number: int, entry: Segment, columns: list[str], earlier: Mapping[bytes, int]
) -> dict[bytes, int]:
    """The time of each ending in a segment, if it is the first to have that."""
    now = int((await engine.times.of(np.array([number])))[0])
    written = now * await _may_be_write(engine, entry, columns[0])
    stored = await engine.segments.read(entry, dict.fromkeys(columns, pa.binary()))
    made = {bytes.fromhex(entry.object)[REMOVED_BYTES - NAME_BYTES :]: now}  # A bare replacement's.
    for names, removals in set(zip(*(stored[name].tolist() for name in columns), strict=True)):
        new = {each for each in _endings(removals) if each not in earlier}
        made |= dict.fromkeys(new, now)
        made |= {each: made.get(each, 0) if new else written for each in _endings(names)}
    return made


async def _may_be_write(engine: Engine, entry: Segment, column: str) -> bool:
    if (header := await engine.segments.header(entry)).version > 2:
        return True
    op_id = header.op_id
    (stored,) = await engine.read_settled([OP + op_id])
    if not stored or not isinstance(commit := (record := decode(stored, type=OpRecord)).outcome, Commit):
        return True
    if len(commit.parents) > 1 or REVERT_MESSAGE.fullmatch(commit.message):
        return False
    rows = [each for each in (await engine.segments.entries(record.segments)).values() if not each.producer]
    if any(each.op_id != op_id for each in await engine.segments.headers(rows)):
        return False
    link = column.removesuffix(value_revisions.NAMES) + LINK
    links = (await engine.segments.read(entry, {link: pa.int64()}))[link].fill_null(0).to_numpy()
    followed = await engine.segments.entries(distinct(links[links > 0] >> POSITION_BITS).tolist())
    removals = np.array([number for number, each in followed.items() if each.is_removal], np.int64)
    return not len(removals) or not await _asked_to_revert(engine, record, commit, removals)


async def _asked_to_revert(engine: Engine, record: OpRecord, commit: Commit, removals: I64) -> bool:
    """Whether a commit undid a merge, or asked to revert a writer of these segments, by an id or by its branch."""
    if await (await engine.commits.version(commit.id)).notes.has(REVERTS, commit.op_id):
        return True

    async def branch(commit_id: str) -> str:
        return (await engine.commits.get(commit_id)).line.partition("\t")[0]

    asked = {"branch": await branch(commit.id), "message": commit.message}
    for id in {
        each.id for each in await writers(engine, removals << POSITION_BITS) if isinstance(each, Commit)
    }:
        spellings = [id[:size] + end for size in range(len(id) + 1) for end in ("", f".{id[-2:]}")]
        for spelling in *spellings, await branch(id):
            if request_hash("Revert", asked | {"commit": spelling}) == unmarked_request(record.request):
                return True
    return False


def _endings(names: bytes | None) -> set[bytes]:
    return {name[REMOVED_BYTES:] for name in split(names)}


def _dated(times: Mapping[bytes, int], cell: Cell, _: Namer) -> Cell:
    def time(name: bytes, made: Put | Removal) -> int:
        is_drawn = len(name) == NAME_BYTES and not made.content.startswith(name)
        return min(made.time, times.get(name[REMOVED_BYTES:], made.time)) if is_drawn else made.time

    puts = {name: replace(each, time=time(name, each)) for name, each in cell.puts.items()}
    removals = {name: replace(each, time=time(name, each)) for name, each in cell.removals.items()}
    return Cell(puts, removals, cell.past)
