"""The history before a subset: refusing what would come back to its branches, though it was removed or replaced."""

from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.cells import lookup, old, row_revisions, value_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import moves
from hedgerow.engine.drafting.cell_sets import Question, ask_steps
from hedgerow.engine.drafting.conflicts import Clash
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.rules import merge_rules, questions, stored_cells
from hedgerow.engine.rules.merge_rules import Cell, Namer, Occasion, Policy, are_equal
from hedgerow.format.claims import I64, Claims, Mask
from hedgerow.format.pack import Pointer
from hedgerow.format.states import LIVE, SEEN

S = TypeVar("S")


# ------------------------------------------------------------------------------------------------------------
# Refusing what would come back to a branch of a subset, though it was removed or replaced before that was made.
#
# A merge does not just leave it out: the same merge the other way round keeps it, and the two must not end differently
# (law 3). A branch of the same subset is held to no more than a write is, to which a row that was left out is new.

_STANDS, _REMOVED, _REPLACED = range(3)


class Rows(NamedTuple):
    version: Version
    found: Found


class Values(NamedTuple):
    version: Version
    anchors: I64
    stored: I64


async def unseen_wholes(draft: Draft, source: Version) -> list[Version]:
    """The wholes that a merge's source does not share, if any may know better than both sides about a value."""
    if not (ours := await wholes(draft)):
        return []
    shared = await sources(draft.engine, draft.source_id)
    found = [whole for commit, whole in ours.items() if commit not in shared]
    is_any_news = any(
        [await has_missed(draft.target, each) and await has_missed(source, each) for each in found]
    )
    return found if is_any_news else []


async def has_missed(version: Version, whole: Version) -> bool:
    _, states, seen = await whole.beyond(version)
    return bool(((states & LIVE != 0) & (seen & SEEN == 0)).any())


async def check_import(
    draft: Draft, claims: Claims, at: I64, ours: Found, table: pa.Table, policy: Policy
) -> I64:
    """An import gives rows to these ids. The branch has removals of them, perhaps only those of a merged job.

    Returns the indexes that it refuses.
    """

    def refuses(past: Cell, offered: Cell, name: Namer) -> bool:
        return isinstance(merge_rules.rule(past, offered, policy, Occasion(stored_cells.NOW, b"", name)), str)

    engine, refused = draft.engine, at[:0]
    async for _, whole, which, past in known(draft, claims, at, lambda found: found.rows == 0):
        columns = {name: values.canonical(table[name].take(which)) for name in table.column_names}
        steps = await old.read_rows(engine, whole, past, own := claims.take(which))
        is_out = await ask_steps(refuses, steps, row_revisions.offered(columns).steps, len(which)) != 0
        sides = Rows(draft.target, ours.take(which)), Rows(whole, past)
        is_out &= await ask_rows(engine, own, lacks, *sides, np.arange(len(which))) != 0
        listed = past.take(np.flatnonzero(is_out)[: draft.conflicts.room])
        anchors = await row_revisions.anchors_of(draft.engine.segments, listed)
        rows, nothing = np.array([min(each.values()) for each in anchors], np.int64), pa.nulls(len(anchors))
        clash = Clash(None, None, rows, nothing, nothing, listed.revisions, listed.rows, "withdrawn")
        draft.conflicts.add(int(np.count_nonzero(is_out)), clash)
        refused = np.append(refused, which[is_out])
    return refused


async def check_keys(draft: Draft, claims: Claims, ours: Found, payloads: Mapping[int, bytes | None]) -> None:
    """A write gives rows with these payloads to the ids at these indexes. None is restored without its keys."""
    engine, is_open = draft.engine, np.zeros(len(ours.rows), bool)
    is_open[list(payloads)] = True

    async def anchors_in(found: Found, at: I64) -> I64:
        anchors = await row_revisions.anchors_of(engine.segments, found)
        return np.array(
            [each.get(payloads[i] or b"", 0) for i, each in zip(at.tolist(), anchors, strict=True)], np.int64
        )

    for whole in (await wholes(draft)).values():
        if not len(at := np.flatnonzero(is_open)):
            return
        past = await lookup.find(whole, await lookup.probe_live(engine, claims.take(at), whole), len(at))
        is_open[at] = past.rows == 0  # A row that a filter rejected is new.
        at, past = at[past.rows == 0], past.take(np.flatnonzero(past.rows == 0))
        theirs, mine = await anchors_in(past, at), await anchors_in(ours.take(at), at)
        comes = np.flatnonzero((theirs != 0) & ((mine == 0) | (mine != ours.rows[at])))
        theirs, mine, is_keyless = theirs[comes], mine[comes], np.zeros(len(comes), bool)
        async for producer, names, part, _ in moves.find(draft, whole, (), theirs, with_removals=True):
            had = part[mine[part] != 0]
            found = await lookup.find_values(
                engine, draft.target, producer, names, mine[had], with_removals=True
            )
            is_keyless[had] |= np.logical_or.reduce([stored == 0 for stored in found.values()])
            is_keyless[part] |= mine[part] == 0
        is_open[at[comes[is_keyless]]] = False
        listed = np.flatnonzero(is_keyless)[: draft.conflicts.room]
        nothing, stored = pa.nulls(len(listed)), past.revisions[comes[listed]]
        clash = Clash(None, None, theirs[listed], nothing, nothing, stored, stored * 0, "keyless")
        draft.conflicts.add(int(np.count_nonzero(is_keyless)), clash)


async def check_rows(
    draft: Draft, claims: Claims, at: I64, ours: Found, source: Version, theirs: Found, policy: Policy
) -> None:
    """For those of a merge's ids that lie at these indexes."""
    engine, is_new = draft.engine, (ours.rows | ours.revisions) == 0
    at = at[(theirs.rows[at] != 0) & (theirs.rows[at] != ours.rows[at])]
    async for commit, whole, which, past in revised(draft, claims, at):
        is_asked = (past.revisions != ours.revisions[which]) & (past.revisions != theirs.revisions[which])
        if commit in await sources(engine, draft.source_id):
            is_asked &= is_new[which] & (past.rows == 0)
        sides = Rows(whole, past), Rows(source, theirs.take(which)), Rows(draft.target, ours.take(which))
        fates = await _fates(
            partial(ask_rows, engine, claims.take(which)), sides, is_asked, is_new[which], policy
        )
        _refuse(draft, None, None, fates, theirs.rows[which], past.revisions, theirs.rows[which])


async def check_values(
    draft: Draft,
    wholes: list[Version],
    source: Version,
    producer: str,
    rows: I64,
    offered: Mapping[str, I64],
    policy: Policy,
) -> None:
    """By key, a merge's source has values for these of its rows at the addresses `offered`, or 0."""
    engine, left = draft.engine, dict(offered)

    async def find(version: Version) -> dict[str, Values]:
        anchors = await row_revisions.translate(engine, rows, source, version)
        found = await lookup.find_values(engine, version, producer, list(left), anchors, with_removals=True)
        return {key: Values(version, anchors, stored) for key, stored in found.items()}

    ours = await find(draft.target)
    for whole in wholes:
        for key, past in (await find(whole)).items():
            theirs, left[key] = left[key], left[key] * (past.stored == 0)
            is_asked = (past.stored != 0) & (theirs != 0)
            is_asked &= (past.stored != theirs) & (past.stored != ours[key].stored)
            sides = past, Values(source, rows, theirs), ours[key]
            ask = partial(ask_values, engine, producer, key)
            if (fates := await _fates(ask, sides, is_asked, ours[key].stored == 0, policy)).any():
                origins = [
                    await value_revisions.origins(engine.segments, key, each * (fates != 0))
                    for each in (past.stored, theirs)
                ]
                _refuse(draft, producer, key, fates, rows, *origins)


async def _fates(
    ask: Callable[[Question, S, S, I64], Awaitable[I64]],
    sides: tuple[S, S, S],
    is_asked: Mask,
    is_new: Mask,
    policy: Policy,
) -> I64:
    """What the subset's source would make of each offer that the merge takes, unless the target has that past."""
    (whole, source, target), fates = sides, np.zeros(len(is_asked), np.int64)
    if is_asked.any():
        fates[is_asked] = await ask(_fate, whole, source, np.flatnonzero(is_asked))
    asked: list[tuple[Question, S]] = [(partial(_takes, policy), source), (lacks, whole)]
    for question, other in asked:
        if len(at := np.flatnonzero(fates * ~is_new)):
            fates[at] *= await ask(question, target, other, at)
    return fates


def _fate(mine: Cell, other: Cell, _: Namer) -> int:
    both, content = mine | other, other.content
    if content is not None and mine.is_withdrawn() and not mine.withdrawals() <= other.removals.keys():
        return _REMOVED
    if content is None or any(are_equal(each, content) for each in both.standing):
        return _STANDS
    return _REMOVED if both.keeping_out(content) else _REPLACED


def _takes(policy: Policy, mine: Cell, other: Cell, name: Namer) -> bool:
    cell = merge_rules.rule(mine, other, policy, Occasion(stored_cells.NOW, b"", name))
    is_theirs = isinstance(cell, Cell) and are_equal(cell.content, other.content)
    return is_theirs and not are_equal(mine.content, other.content)


def lacks(mine: Cell, other: Cell, name: Namer) -> bool:
    """Whether it has not had all of the other."""
    return not (questions.has_puts_of(mine, other, name) and other.removals.keys() <= mine.removals.keys())


async def ask_rows(
    engine: Engine, claims: Claims, question: Question, one: Rows, other: Rows, at: I64
) -> I64:
    mine, theirs = [
        await old.read_rows(engine, side.version, side.found.take(at), claims.take(at))
        for side in (one, other)
    ]
    return await ask_steps(question, mine, theirs, len(at))


async def ask_values(
    engine: Engine, producer: str, key: str, question: Question, one: Values, other: Values, at: I64
) -> I64:
    answers = np.zeros(len(at), np.int64)
    async for group, *pair in value_revisions.read_pairs(
        engine.segments, key, one.stored[at], other.stored[at]
    ):
        mine, theirs = [
            await old.dated_values(engine, side.version, steps, producer, key, side.anchors[at[group]])
            for side, steps in zip((one, other), await value_revisions.steps(engine, key, *pair), strict=True)
        ]
        answers[group] = await ask_steps(question, mine, theirs, len(group))
    return answers


def _refuse(
    draft: Draft, producer: str | None, key: str | None, fates: I64, rows: I64, past: I64, theirs: I64
) -> None:
    for fate in _REMOVED, _REPLACED:
        listed = (at := np.flatnonzero(fates == fate))[: draft.conflicts.room]
        nothing = pa.nulls(len(listed))
        clash = Clash(producer, key, rows[listed], nothing, nothing, past[listed], theirs[listed])
        draft.conflicts.add(len(at), clash._replace(cause="forgotten" if fate == _REMOVED else "outdated"))


# ------------------------------------------------------------------------------------------------------------
# The past of the rows that a subset left out, for the branches that come from it.
#
# A subset holds nothing of an id that its filter rejects, and before format 5 nothing of a removed one. So the
# subset's source is asked. Where the branch has nothing for a removed id, a write that gives it a row *recalls* the
# source's cell of that row, and starts from it. Keys are never recalled: only a merge brings them. `revivals` checks
# all else.


class Past(NamedTuple):
    """What a write starts from."""

    found: Found
    recalled: list[tuple[Version, I64]]
    """The indexes at which that is not the branch's, with the version that has it."""

    def take(self, which: I64) -> "Past":
        """These indexes ascend, and include all that are recalled."""
        return Past(self.found.take(which), [(whole, which.searchsorted(at)) for whole, at in self.recalled])


async def wholes(draft: Draft) -> dict[Pointer, Version]:
    """The sources of the subsets that the branch comes from, nearest first."""
    if not draft.target.manifest.removals:  # A subset counts as one.
        return {}
    commits = await sources(draft.engine, draft.attempt.branch(draft.branch)[0].head)
    return {each: await draft.engine.commits.version(each) for each in commits}


async def sources(engine: Engine, head: Pointer) -> list[Pointer]:
    return [each.parents[0] async for each in descent.landmarks(engine, head) if descent.is_subset(each)]


class Known(NamedTuple):
    commit: Pointer
    whole: Version
    at: I64
    found: Found


async def known(
    draft: Draft, claims: Claims, at: I64, is_meant: Callable[[Found], Mask]
) -> AsyncIterator[Known]:
    """Those of the ids at these indexes that are meant, by what the nearest of the `wholes` that knows them has."""
    for commit, whole in (await wholes(draft)).items() if len(at) else ():
        found = await lookup.find(
            whole, await lookup.probe_live(draft.engine, claims.take(at), whole), len(at)
        )
        is_known = (found.rows | found.revisions) != 0
        if len(which := np.flatnonzero(is_known & is_meant(found))):
            yield Known(commit, whole, at[which], found.take(which))
        at = at[~is_known]


def revised(draft: Draft, claims: Claims, at: I64) -> AsyncIterator[Known]:
    return known(draft, claims, at, lambda found: found.revisions != 0)


async def recall(draft: Draft, claims: Claims, ours: Found, wanted: Mask) -> Past:
    """For the ids that are `wanted`. To a write, a row that the filter left out is new."""
    past = Past(Found(ours.rows.copy(), ours.revisions.copy()), [])
    unknown = np.flatnonzero(wanted & ((ours.rows | ours.revisions) == 0))
    async for _, whole, at, found in known(draft, claims, unknown, lambda it: it.rows == 0):
        past.found.rows[at], past.found.revisions[at] = found
        past.recalled.append((whole, at))
    return past
