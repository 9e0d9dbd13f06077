"""The keys of rows that are removed, replaced or restored: they follow their row, and are counted with it."""

from collections.abc import AsyncIterator, Iterable

import numpy as np
import pyarrow as pa

from hedgerow.api.access import NO_PRODUCER
from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.data import layouts
from hedgerow.engine.drafting import extensions, keys
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.keys import Patch, Sight
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, Mask
from hedgerow.format.derivations import BASIS
from hedgerow.format.segment import LINK, MAX_ROWS


async def carry(draft: Draft) -> None:
    """Give each row that takes over from another a copy of its revisions. Do this before any value is joined."""
    rows, anchors = (
        np.fromiter(side, np.int64) for side in (draft.moves.carried, draft.moves.carried.values())
    )
    async for producer, names, part, stored in find(draft, draft.target, (), anchors, with_removals=True):
        draft.contest(stored)
        async for at, found in value_revisions.read(draft.engine.segments, names, stored):
            made = []
            for key, each in found.items():
                for is_removal in False, True:
                    which = np.flatnonzero(each.present != is_removal)
                    copied = pa.nulls(len(which)) if is_removal else each.values.take(which)
                    columns = {key: copied, key + LINK: pa.array(each.links_of_copies()[which])}
                    if each.bases[which].any():
                        columns[key + BASIS] = pa.array(each.bases[which])
                    made.append(Patch(key, rows[part[at[which]]], columns, is_removal, None))
            await keys.store_patches(draft, producer, made)


async def count(draft: Draft) -> None:
    """Count the keys of the rows that left and came. Do this last."""
    if not draft.moves:
        return
    left, came = np.array(draft.moves.left, np.int64), np.array(draft.moves.came, np.int64)
    async for producer, names, _, stored in find(draft, draft.target, (), left, with_removals=True):
        draft.contest(stored)
        lost = int(np.count_nonzero(await draft.engine.segments.have_values(stored)))
        draft.changed.update([producer] if lost else [])
        draft.counts.removed += lost * len(names)
        draft.lost.update({key_column(producer, key): lost for key in names})
    returning = []
    async for producer, names, part, stored in find(draft, await draft.so_far(), list(draft.types), came):
        if NO_PRODUCER in draft.superseded:  # Whoever may add a row need not own the keys that wait for it.
            draft.changed.add(producer)
        draft.counts.added += len(stored) * len(names)
        for at, types in await layouts.groups(draft.engine.segments, stored, names):
            for key in names:
                draft.gain(key_column(producer, key), types[key], len(at))
                if extensions.is_in_doubt(draft, key_column(producer, key), types[key]):
                    returning.append(extensions.Returning(producer, key, types[key], part[at], stored[at]))
    await extensions.of_keys(draft, came, returning)


def sight(draft: Draft, rows: I64, is_held: Mask, is_brought: Mask) -> Sight:
    """For each of these anchors, given which the draft holds and which the source does."""
    before = np.where(is_held, ~np.isin(rows, draft.moves.came), np.isin(rows, draft.moves.left))
    return Sight(before, is_held, is_brought)


async def find(
    draft: Draft, version: Version, more_columns: Iterable[str], rows: I64, with_removals: bool = False
) -> AsyncIterator[tuple[str, list[str], I64, I64]]:
    """All that is attached to these rows: a producer, some keys, indexes of rows that have those, and where."""
    for producer, names in version.keys_by_producer(more_columns).items() if len(rows) else ():
        for start in range(0, len(rows), MAX_ROWS):
            part = rows[start : start + MAX_ROWS]
            found = await lookup.find_values(
                draft.engine, version, producer, names, part, with_removals=with_removals
            )
            for stored, group in keys.together(found):
                if len(at := np.flatnonzero(stored)):
                    yield producer, group, at + start, stored[at]
