"""The past of the rows that a subset left out, for the branches that come from it.

A subset holds nothing of an id that its filter rejects, and before format 5 nothing of a removed one. So the subset's
source is asked. Where the branch has nothing for a removed id, a write that gives it a row *recalls* the source's cell
of that row, and starts from it. Keys are never recalled: only a merge brings them. `revivals` checks all else.
"""

from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

import numpy as np

from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.format.claims import I64, Claims, Mask
from hedgerow.format.pack import Pointer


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
