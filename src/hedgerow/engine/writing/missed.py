"""Undos that missed what a subset left out, and the merges that would bring it as if nothing was undone.

A branch can store no removal for a row that it lacks. So the undo leaves a note, which travels only to branches that
come from the same subset or, for a revert, from any subset of the same branch. Its key says all that a merge needs to
pass over it unread.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.api.column_names import key_column
from hedgerow.engine.cells import lookup, merge_rules, row_revisions, stored_cells, value_revisions
from hedgerow.engine.cells.merge_rules import EMPTY, Cell, Namer, Occasion, Policy, are_equal
from hedgerow.engine.graph.switches import Switches
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.writing import descent, forgotten, lineage, newer_subsets, revivals
from hedgerow.engine.writing.conflicts import Clash
from hedgerow.engine.writing.draft import Draft
from hedgerow.engine.writing.revivals import Question, Rows, Values
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claimed_addresses
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.format.states import LIVE, SEEN

_STANDING = Switches("/missed\t")
"""Each is named by an `_Undo` and its op id."""
S = TypeVar("S")


class _Undo(NamedTuple):
    whole: Pointer
    """The subset's source."""
    then: Pointer
    """What it would have undone: the reverted commit, or for a detach the subset's source."""
    last: int
    """The highest segment of that."""
    before: Pointer = ""
    """The reverted commit's first parent."""
    column: str = ""
    """The detached key."""
    subset: str = ""
    """For a detach, the line of the nearest subset that its branch comes from."""


async def note_detach(draft: Draft, producer: str, keys: Sequence[str] | None) -> None:
    """For a detach without ids. One that repeats a standing one misses nothing more."""
    standing = {_undo(name) for name in _STANDING.on(draft.target)}
    for commit, whole in (await newer_subsets.wholes(draft)).items():
        had = {key for key in whole.keys_by_producer().get(producer, ()) if keys is None or key in keys}
        missed = _Undo(commit, commit, whole.manifest.last, subset=(await _subsets(draft))[0])
        undos = {missed._replace(column=key_column(producer, key)) for key in had}
        if undos - standing and await revivals.has_missed(draft.target, whole):
            for undo in sorted(undos - standing):
                _note(draft, undo)


async def note_revert(draft: Draft, commit_id: Pointer, commit: StoredCommit, may_miss: bool) -> None:
    """The undos that the reverted commit brought or ended go back to how they were, and this one stands."""
    before, after = [await draft.engine.commits.version(each) for each in (commit.parents[0], commit_id)]
    was = _STANDING.on(before)
    for name in sorted((was ^ _STANDING.on(after)) & _STANDING.turns(draft.target).keys()):
        draft.reverts |= _STANDING.turned(draft.target, name, name in was)
    wholes = list(await forgotten.wholes(draft)) if may_miss else []
    concerned = [whole for whole in wholes if await descent.descends(draft.engine, whole, commit)]
    if wholes and not concerned and await descent.descends(draft.engine, _head(draft), commit):
        concerned = wholes  # The commit came with a subset that was merged.
    for whole in concerned:
        _note(draft, _Undo(whole, commit_id, after.manifest.last, commit.parents[0]))


async def note_merge(draft: Draft, source: Version) -> None:
    await newer_subsets.note_merge(draft, source)
    if not (later := _STANDING.later(source, draft.target)) or not (wholes := await forgotten.wholes(draft)):
        return
    commits, subsets = draft.engine.commits, await _subsets(draft)
    lines = {(await commits.get(whole)).line for whole in wholes}
    for name, turn in later.items():
        undo = _undo(name)
        if undo.subset in subsets if undo.subset else (await commits.get(undo.whole)).line in lines:
            draft.reverts |= _STANDING.notes({name: turn})


async def check(draft: Draft, source: Version, difference: Difference, policy: Policy) -> None:
    """Refuse what a merge offers just as it was when the target's undo missed it, unless it prefers the source."""
    ours, theirs = _STANDING.turns(draft.target), _STANDING.turns(source)
    standing = sorted(name for name, turn in ours.items() if max(turn, theirs.get(name, 0)) % 2)
    shared = {_undo(name) for name in standing if name in theirs}
    if not (undos := {undo: undo in shared for undo in map(_undo, standing)}):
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


def _head(draft: Draft) -> Pointer:
    return draft.attempt.branch(draft.branch)[0].head


async def _subsets(draft: Draft) -> list[str]:
    """The lines of those that the branch comes from, nearest first."""
    landmarks = lineage.landmarks(draft.engine, _head(draft))
    return [each.line async for each in landmarks if lineage.is_subset(each)]


def _note(draft: Draft, undo: _Undo) -> None:
    name = msgspec.json.encode((undo, draft.attempt.intent.op_id)).decode()
    draft.reverts |= _STANDING.turned(draft.target, name, True)


def _undo(name: str) -> _Undo:
    return _Undo(*msgspec.json.decode(name)[0])


async def _rows(
    draft: Draft, source: Version, undos: dict[_Undo, bool], number: int, segment: Segment, is_new: Mask
) -> AsyncIterator[Clash]:
    engine, stored = draft.engine, addresses_of(number, segment)[is_new]
    reverts = {undo: is_shared for undo, is_shared in undos.items() if undo.before}
    if not (concerned := await _concerned(draft, reverts, stored)):
        return
    claims = (await engine.segments.claims(segment)).take(is_new)

    async def find(version: Version) -> Rows:
        matches = await lookup.probe_live(engine, claims, version)
        return Rows(version, await lookup.find(version, matches, len(stored)))

    theirs, ours, is_out = await find(source), await find(draft.target), np.zeros(len(stored), bool)
    for undo, is_asked in concerned.items():
        then, before = [await find(await engine.commits.version(each)) for each in (undo.then, undo.before)]
        is_asked &= (then.found.rows != 0) & (then.found.rows != before.found.rows)
        ask_rows = partial(revivals.ask_rows, engine, claims)
        is_missed = await _are_missed(ask_rows, ours, theirs, then, before, is_asked)
        if is_missed.any() and await revivals.has_missed(draft.target, then.version):
            is_out |= is_missed
    if is_out.any():
        yield _clash(None, None, stored[is_out], stored[is_out])


async def _values(
    draft: Draft, source: Version, undos: dict[_Undo, bool], number: int, segment: Segment, is_new: Mask
) -> AsyncIterator[Clash]:
    engine, producer, stored = draft.engine, segment.producer, addresses_of(number, segment)[is_new]
    assert producer

    async def find(version: Version, key: str, rows: I64) -> Values:
        anchors = await row_revisions.translate(engine, rows, source, version)
        found = await lookup.find_values(engine, version, producer, [key], anchors, with_removals=True)
        return Values(version, anchors, found[key])

    for key in segment.keys:
        if not (
            own := {u: shared for u, shared in undos.items() if u.column in ("", key_column(producer, key))}
        ):
            continue
        origins = await value_revisions.origins(engine.segments, key, stored)
        if not (concerned := await _concerned(draft, own, origins)):
            continue
        rows = claimed_addresses(producer, await engine.segments.claims(segment))[is_new]
        theirs, ours = await find(source, key, rows), await find(draft.target, key, rows)
        ask_values, is_out = partial(revivals.ask_values, engine, producer, key), np.zeros(len(rows), bool)
        for undo, is_asked in concerned.items():
            then = await find(await engine.commits.version(undo.then), key, rows)
            is_asked &= (theirs.stored == stored) & (then.stored != 0)
            before = then._replace(stored=stored * 0)
            if undo.before:
                before = await find(await engine.commits.version(undo.before), key, rows)
            is_missed = await _are_missed(ask_values, ours, theirs, then, before, is_asked)
            if is_missed.any() and await revivals.has_missed(draft.target, then.version):
                is_out |= is_missed
        if is_out.any():
            yield _clash(producer, key, rows[is_out], origins[is_out])


async def _concerned(draft: Draft, undos: dict[_Undo, bool], origins: I64) -> dict[_Undo, Mask]:
    """For each undo, by whether the source has it too, the writes that it may have missed, if any.

    To a branch that has the undo, a row that the filter left out is new, and it may write anything for it.
    """
    numbers, found = origins >> POSITION_BITS, dict[_Undo, Mask]()
    oldest = numbers.min()
    for undo, is_shared in undos.items():
        if not is_shared:
            found[undo] = np.ones(len(numbers), bool)
        elif oldest <= undo.last:
            then = await draft.engine.commits.version(undo.then)
            found[undo] = await then.states(numbers) & (SEEN | LIVE) != 0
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
