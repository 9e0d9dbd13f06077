"""Undos that missed what a subset left out, and the merges that would bring it as if nothing was undone.

A branch can store no removal for a row that it lacks. So the undo leaves a note in `Version.reverts`, which travels to
the branches that lack as much. Its value only rises, and is odd while the undo stands.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, merge_rules, row_revisions, stored_cells, value_revisions
from hedgerow.engine.cells.merge_rules import EMPTY, Cell, Namer, Occasion, Policy, are_equal
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.writing import descent, forgotten, revivals
from hedgerow.engine.writing.conflicts import Clash
from hedgerow.engine.writing.draft import Draft
from hedgerow.engine.writing.revivals import Question, Rows, Values
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claimed_addresses
from hedgerow.format.detaches import Detached
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.format.states import LIVE, SEEN

_MISSED = "/missed "
S = TypeVar("S")


class _Undo(NamedTuple):
    key: str
    then: Version
    """What it would have undone: the reverted commit, or for a detach the subset's source."""
    before: Version | None
    """The reverted commit's first parent."""
    detached: Detached | None


def note(draft: Draft) -> None:
    draft.reverts[_MISSED + draft.attempt.intent.op_id] = "1"


def note_revert(draft: Draft, before: Version, after: Version) -> None:
    """The undos that the reverted commit brought or ended go back to how they were."""
    for key, turn in _turns(after).items():
        ours = _turn(draft.target, key)
        if turn % 2 == ours % 2 != _turn(before, key) % 2 and key in draft.target.reverts:
            draft.reverts[key] = str(ours + 1)


async def note_merge(draft: Draft, source: Version) -> None:
    for key, turn in _turns(source).items():
        if turn > (ours := _turn(draft.target, key)) and (ours or await _undos(draft, key)):
            draft.reverts[key] = str(turn)


async def check(draft: Draft, source: Version, difference: Difference, policy: Policy) -> None:
    """Refuse what a merge offers just as it was when the target's undo missed it, unless it prefers the source."""
    keys = [key for key, turn in _turns(draft.target).items() if max(turn, _turn(source, key)) % 2]
    if not (undos := [undo for key in keys for undo in await _undos(draft, key)]):
        return
    numbers = difference.take(difference.theirs & SEEN == 0).live().tolist()
    for number, segment in sorted((await draft.engine.segments.entries(numbers)).items()):
        is_new = await source.held(number, segment.size) & ~await draft.target.held(number, segment.size)
        if segment.producer == ROW_PRODUCER or not is_new.any():
            continue
        find = _values if segment.producer else _rows
        async for clash in find(draft, source, undos, number, segment, is_new):
            draft.supersedes = True
            if policy != "source":
                room = draft.conflicts.room
                listed = (each[:room] for each in clash[2:-1])
                draft.conflicts.add(len(clash.rows), Clash._make((*clash[:2], *listed, "missed")))


def _turns(version: Version) -> dict[str, int]:
    return {key: int(turn) for key, turn in version.reverts.items() if key.startswith(_MISSED)}


def _turn(version: Version, key: str) -> int:
    return int(version.reverts.get(key, 0))


async def _undos(draft: Draft, key: str) -> list[_Undo]:
    """Those of a note from which the target still lacks something."""
    commits = draft.engine.commits
    commit = await commits.get(
        commit_id := await descent.commit_of(draft.attempt, key.removeprefix(_MISSED), key)
    )
    if commit.reverted:
        sides = commit.reverted, (await commits.get(commit.reverted)).parents[0]
        then, before = [await commits.version(each) for each in sides]
        found = [_Undo(key, then, before, None)]
    else:
        wholes = await forgotten.sources(draft.engine, commit_id)
        found = [_Undo(key, await commits.version(each), None, commit.detached) for each in wholes]
    return [each for each in found if await revivals.has_missed(draft.target, each.then)]


async def _rows(
    draft: Draft, source: Version, undos: list[_Undo], number: int, segment: Segment, is_new: Mask
) -> AsyncIterator[Clash]:
    if not (reverts := [(undo, undo.before) for undo in undos if undo.before]):
        return
    engine, stored = draft.engine, addresses_of(number, segment)[is_new]
    claims = (await engine.segments.claims(segment)).take(is_new)

    async def find(version: Version) -> Rows:
        matches = await lookup.probe_live(engine, claims, version)
        return Rows(version, await lookup.find(version, matches, len(stored)))

    theirs, ours, is_out = await find(source), await find(draft.target), np.zeros(len(stored), bool)
    for undo, earlier in reverts:
        then, before = await find(undo.then), await find(earlier)
        is_asked = (then.found.rows != 0) & (then.found.rows != before.found.rows)
        is_asked &= await _is_from_elsewhere(source, undo, stored)
        is_out |= await _are_missed(
            partial(revivals.ask_rows, engine, claims), ours, theirs, then, before, is_asked
        )
    if is_out.any():
        yield _clash(None, None, stored[is_out], stored[is_out])


async def _values(
    draft: Draft, source: Version, undos: list[_Undo], number: int, segment: Segment, is_new: Mask
) -> AsyncIterator[Clash]:
    engine, producer, stored = draft.engine, segment.producer, addresses_of(number, segment)[is_new]
    assert producer

    async def find(version: Version, key: str, rows: I64) -> Values:
        anchors = await row_revisions.translate(engine, rows, source, version)
        found = await lookup.find_values(engine, version, producer, [key], anchors, with_removals=True)
        return Values(version, anchors, found[key])

    for key in segment.keys:
        if not (
            own := [each for each in undos if not each.detached or each.detached.names_any(producer, [key])]
        ):
            continue
        rows = claimed_addresses(producer, await engine.segments.claims(segment))[is_new]
        theirs, ours = await find(source, key, rows), await find(draft.target, key, rows)
        origins, is_out = (
            await value_revisions.origins(engine.segments, key, stored),
            np.zeros(len(rows), bool),
        )
        for undo in own:
            then = await find(undo.then, key, rows)
            is_asked = (theirs.stored == stored) & (then.stored != 0)
            is_asked &= await _is_from_elsewhere(source, undo, origins)
            before = await find(undo.before, key, rows) if undo.before else then._replace(stored=stored * 0)
            is_out |= await _are_missed(
                partial(revivals.ask_values, engine, producer, key), ours, theirs, then, before, is_asked
            )
        if is_out.any():
            yield _clash(producer, key, rows[is_out], origins[is_out])


async def _is_from_elsewhere(source: Version, undo: _Undo, stored: I64) -> Mask:
    """To a branch that has the undo, a row that the filter left out is new, and it may write anything for it."""
    is_old = await undo.then.states(stored >> POSITION_BITS) & (SEEN | LIVE) != 0
    found: Mask = is_old | (undo.key not in source.reverts)
    return found


async def _are_missed(
    ask: Callable[[Question, S, S, I64], Awaitable[I64]],
    ours: S,
    theirs: S,
    then: S,
    before: S,
    is_asked: Mask,
) -> Mask:
    found = is_asked.copy()
    for question, *sides in (_is_as_then, theirs, then), (_differs, then, before), (_follows, ours, theirs):
        if len(at := np.flatnonzero(found)):
            found[at] = await ask(question, sides[0], sides[1], at) != 0
    return found


def _is_as_then(cell: Cell, then: Cell, _: Namer) -> bool:
    """Whether it has the same write or removal still. One that was undone and made again is another."""
    if not are_equal(cell.content, then.content):
        return False
    if cell.content is None:
        return cell.removals.keys() == then.removals.keys()
    names, earlier = (each.standing[each.content or b""] for each in (cell, then))
    return any(are_equal(name, other) for name in names for other in earlier)


def _differs(one: Cell, other: Cell, _: Namer) -> bool:
    return not are_equal(one.content, other.content)


def _follows(ours: Cell, theirs: Cell, name: Namer) -> bool:
    """Whether the merge makes ours as theirs is."""
    cell = merge_rules.rule(ours, theirs, "merge", Occasion(stored_cells.NOW, b"", name))
    is_theirs = isinstance(cell, Cell) and are_equal(cell.content, theirs.content)
    return is_theirs and (ours == EMPTY or not are_equal(ours.content, theirs.content))


def _clash(producer: str | None, key: str | None, rows: I64, stored: I64) -> Clash:
    nothing = pa.nulls(len(rows))
    return Clash(producer, key, rows, nothing, nothing, stored * 0, stored)
