"""Which of a target's reverts of merges can concern a source, so that its merge need not look at the others.

A source has what its **fork point** had, the last commit that it shares with the target's first parents, and its own
segments. A revert concerns it only if it keeps out something that the source shows, ends one of its withdrawals, or
undid the merge of a commit that it has.

- For what the fork point had, that is settled once, when the revert comes to the branch. Its **reach** is the least
  depth from which a fork could be concerned. Most reverts have none: they take back what their merge was the first to
  bring, and a fork has that only by way of the merge.
- For its own segments, the source asks whether the target has revised any of their cells, and whether one of them is
  the **witness** of a reverted merge, which is its source's last segment. If so, any revert may concern it.

Each answer may be a needless yes, which only costs time.
"""

from collections.abc import Awaitable, Callable, Collection
from contextlib import aclosing
from functools import partial
from itertools import chain, compress
from typing import NamedTuple, TypeAlias

import numpy as np

from hedgerow.engine.cells import lookup, row_revisions, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import keys
from hedgerow.engine.drafting.cell_sets import Cells, RowCells, ValueCells, ask_times
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import known_reverts, reverted
from hedgerow.engine.notes.known_reverts import Undone
from hedgerow.engine.reading import ancestry
from hedgerow.engine.rules import questions
from hedgerow.format.claims import I64, Mask, claimed_addresses
from hedgerow.format.notes import REACH, REVERTS, SCREENED_SINCE, WITNESSES
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import AGAIN_PRODUCER, Segment, addresses_of
from hedgerow.format.states import CONTESTED, HELD, LIVE, MASKED, ROWS, SEEN, is_unrivalled
from hedgerow.util.tasks import map_limited

_SEGMENTS_A_REVERT, _CELLS_A_REVERT = 4, 2000
"""Looking up this many of a source's segments, or of its cells, takes about as long as looking at one revert."""
_ANY_SOURCE = -1
"""The reach of a revert about which too little is known. It concerns a source with no fork point too."""
_Group: TypeAlias = tuple[Cells, I64]


class _Arrival(NamedTuple):
    """A revert of merges, as it comes to a branch."""

    entries: tuple[str, ...]
    undone: list[Undone]
    written: dict[int, Segment]
    before: Version
    after: Version


async def note_revert(draft: Draft) -> None:
    """Do this once the draft is planned."""
    engine, op_id = draft.engine, draft.attempt.intent.op_id
    if (entries := draft.notes.reverts.get(op_id)) and not (draft.conflicts.total or draft.clashes):
        merges = {entry: await descent.if_kept(engine, reverted.split(entry)[1]) for entry in entries}
        undone = [
            await known_reverts.undone(engine, entry, merge) for entry, merge in merges.items() if merge
        ]
        arrival = _Arrival(entries, undone, draft.written, draft.target, await draft.so_far())
        await _note(draft, op_id, arrival, draft.target)


async def note_merge(draft: Draft, source: Version) -> None:
    """For the reverts that the draft takes over from its source. A dry run has no op id."""
    for op_id in draft.notes.reverts if draft.attempt.intent.op_id else ():
        arrival = None
        if revert := await known_reverts.read(draft.attempt, op_id):
            before = await draft.engine.commits.version(revert.commit.parents[0])
            entries = await reverted.entries_of(revert.version, op_id)
            arrival = _Arrival(entries, revert.undone, revert.written, before, revert.version)
        await _note(draft, op_id, arrival, source)


async def _note(draft: Draft, op_id: str, revert: _Arrival | None, source: Version) -> None:
    """No other revert can come between this and the landing, since each counts among the manifest's removals."""
    engine, notes, head = draft.engine, draft.target.notes, draft.attempt.branch(draft.branch)[0].head
    if not await notes.has(WITNESSES, SCREENED_SINCE):
        has_any = REVERTS.name in notes.roots or bool(notes.tail.reverts)
        draft.notes.witnesses[SCREENED_SINCE] = (await engine.commits.get(head)).depth + 1 if has_any else 0
    witnesses = [await reverted.witness_of_work(engine, each) for each in revert.entries] if revert else []
    draft.notes.witnesses.update(dict.fromkeys(map(str, witnesses), 0))
    are_seen = (await draft.target.states(witnesses) | await source.states(witnesses)) & SEEN
    if not (revert and are_seen.all() and 0 < len(revert.undone) == len(revert.entries)):
        draft.notes.reach[op_id] = _ANY_SOURCE
    elif depths := await _reaches(engine, head, revert, witnesses):
        draft.notes.reach[op_id] = min(depths)


async def _reaches(engine: Engine, head: Pointer, revert: _Arrival, witnesses: list[int]) -> list[int]:
    """For each way in which the revert can concern a fork of this head's first parents, the least depth."""
    merge = revert.undone[0].merge
    is_own = len(revert.undone) == 1 and await descent.follows(engine, await engine.commits.get(head), merge)
    latest = revert.undone[0].after if is_own else await engine.commits.version(head)
    firsts, written = await _sole_revisions(engine, revert.written, latest)
    removed = await _revised_by(engine, written, revert.after)
    asked = [(removed, questions.times_of_content, revert.before)]
    # A merge can have undone only what its first parent did not know, which here knew all that earlier ones did.
    for each in () if is_own else revert.undone:
        overlaid = await _revised_by(engine, each.overlays, each.after)
        asked.append((overlaid, questions.times_of_new_puts, each.before))

    async def work_had(version: Version) -> list[int]:
        found = await _had([*witnesses, *firsts], version)
        for groups, question, other in asked:
            for cells, at in groups:
                at = at[await cells.revisions(version, at) != 0]
                found += await ask_times(cells, question, version, other, at)
        return found

    # A fork that follows the merge has the work by way of it.
    found = [await _least_depth(engine, merge.parents[0] if is_own else head, work_had)]
    for each in revert.undone:
        if await _may_have_withdrawn(engine, each, removed):
            found.append(await _least_depth(engine, head, partial(_had, each.revisions.tolist())))
    return [depth for depth in found if depth is not None]


async def _sole_revisions(
    engine: Engine, written: dict[int, Segment], version: Version
) -> tuple[list[int], dict[int, Segment]]:
    """Segments with the only revisions that a version's first parents ever had for the cells of some `written` ones.

    It also returns the other written ones, whose cells must be looked up.
    """

    async def followed(number: int) -> list[int]:
        if (segment := written[number]).claims_ids or not segment.is_removal:
            return []
        numbers = await value_revisions.firsts_followed(engine.segments, number, segment)
        return numbers.tolist() if is_unrivalled(await version.states(numbers)).all() else []

    found = dict(zip(written, await map_limited(followed, written), strict=True))
    return list(chain(*found.values())), {
        number: each for number, each in written.items() if not found[number]
    }


async def _revised_by(engine: Engine, segments: dict[int, Segment], version: Version) -> list[_Group]:
    """The cells for which these segments of a version store a revision, other than a copy."""
    found = list[_Group]()
    for number, segment in segments.items():
        if segment.producer == ROW_PRODUCER:
            found.append((RowCells(engine, await engine.segments.claims(segment)), np.arange(segment.size)))
        elif segment.producer and not segment.claims_ids:
            rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
            for key in segment.keys:
                cells, stored = (
                    ValueCells(engine, segment.producer, key, version, rows),
                    addresses_of(number, segment),
                )
                found.append((cells, np.flatnonzero(await cells.origins(stored) == stored)))
    return found


async def _may_have_withdrawn(engine: Engine, undone: Undone, groups: list[_Group]) -> bool:
    if not len(undone.revisions):
        return False
    if any(
        each.producer == AGAIN_PRODUCER for each in (await engine.log.get(undone.revisions.tolist())).values()
    ):
        return True
    for cells, at in (each for each in groups if isinstance(each[0], RowCells)):
        if await ask_times(cells, questions.withdrawals_beyond, undone.after, undone.before, at):
            return True
    return False


async def _had(numbers: list[int], version: Version) -> list[int]:
    return list(compress(numbers, (await version.states(numbers) & (SEEN | LIVE)).tolist()))


async def _least_depth(
    engine: Engine, commit_id: Pointer, had: Callable[[Version], Awaitable[list[int]]]
) -> int | None:
    """That of the first of a commit's first parents, since the last subset, that has had something.

    `had` names segments by which it came. The search goes back to where they did, and asks again just before that.
    """
    commits, depth = engine.commits, None

    async def has_any(earlier: Pointer) -> bool:
        return bool(await _had(numbers, await commits.version(earlier)))

    while numbers := await had(await commits.version(commit_id)):
        if not await has_any(commit_id):
            return 0
        first = await commits.get(await ancestry.earliest(commits, commit_id, has_any, passes_subsets=False))
        if descent.is_subset(first):
            return first.depth
        commit_id, depth = first.parents[0], first.depth
    return depth


async def concerning(
    draft: Draft, source: Version, difference: Difference, fork_depth: int, shared_depth: int
) -> Collection[str] | None:
    """The op ids of those that may concern the draft's source, or None if it is for the merge to look at all.

    The source has all the reverts that the target had at `shared_depth`. A `fork_depth` of -1 is none.
    """
    engine, notes = draft.engine, draft.target.notes
    since = await notes.get(WITNESSES, SCREENED_SINCE)
    if since is None or since > max(0, fork_depth + 1):
        return None
    async with aclosing(notes.beyond(REVERTS, source.notes, lambda it: it.depth > shared_depth)) as lacked:

        async def has_more(count: int) -> bool:
            """Whether the source lacks as many more. Otherwise it is quicker to look at them all."""
            for _ in range(count):
                if not await anext(lacked, None):
                    return False
            return True

        if not await has_more(1):
            return None
        own = await source.beyond(await _fork_point(engine, draft.source_id, fork_depth))
        if not await has_more(len(own.numbers) // _SEGMENTS_A_REVERT):
            return None
        entries = await engine.log.get(own.numbers.tolist())
        if not await has_more(sum(each.size for each in entries.values()) // _CELLS_A_REVERT):
            return None
    states = await draft.target.states(own.numbers)
    if any([await notes.has(WITNESSES, str(number)) for number in own.numbers[states != 0].tolist()]):
        return None
    # The target may keep a row's values at another address, where the states of their segments show no rival.
    rows_stay = not (
        _may_have_rivals(difference.ours, difference.theirs) & (difference.ours & ROWS != 0)
    ).any()
    is_asked = _may_have_rivals(own.ours, states) | (not rows_stay) | (own.ours & LIVE == 0)
    for number in own.numbers[is_asked].tolist():
        if await _is_revised(draft, source, entries[number]):
            return None
    reaching = notes.beyond(REACH, source.notes, lambda it: it.reach <= fork_depth < it.depth)
    return [op_id async for op_id, reach, _ in reaching if reach <= fork_depth]


async def _fork_point(engine: Engine, head: Pointer, depth: int) -> Version:
    """Without one, the root, which holds nothing."""
    return await engine.commits.version(await descent.at_depth(engine, head, max(depth, 0)))


def _may_have_rivals(ours: I64, theirs: I64) -> Mask:
    """For segments with these states in a source and its target."""
    found: Mask = ((ours | theirs) & (CONTESTED | MASKED) != 0) | (theirs != 0) & (
        (ours ^ theirs) & HELD != 0
    )
    return found


async def _is_revised(draft: Draft, source: Version, segment: Segment) -> bool:
    """Whether the target has a revision of one of a segment's cells, other than a first one, that the source lacks."""
    engine, target = draft.engine, draft.target
    claims = await engine.segments.claims(segment)
    if segment.claims_ids or not segment.producer:
        revisions = (await RowCells(engine, claims).look_up(target, np.arange(segment.size))).revisions
        return not (await ancestry.knows(source, revisions[revisions != 0])).all()
    anchors = await row_revisions.translate(
        engine, claimed_addresses(segment.producer, claims), source, target
    )
    found = await lookup.find_values(
        engine, target, segment.producer, segment.keys, anchors, with_removals=True
    )
    for stored, names in keys.together(found):
        news = stored[(stored != 0) & ~await ancestry.knows(source, stored)]
        async for _, by_key in value_revisions.read(engine.segments, names, news):
            if not all(each.is_first.all() for each in by_key.values()):
                return True
    return False
