"""The keys that the importer measures. They land in the commit of their rows, so no kill or revert parts the two.

A measure that landed with its row is part of that row's audio, and nobody's word. A revert takes it back as it does the
payload, by taking the row, and whoever brings that audio again brings its measure.
"""

import re

import numpy as np
import pyarrow as pa

from hedgerow.api.limits import IMPORTER, MEASURES, SUPERSEDES, key_column
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import keys, moves
from hedgerow.engine.drafting.draft import Draft, arrays
from hedgerow.engine.operations.intake import Intake
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    Mask,
    claimed_addresses,
    distinct,
    grouped,
)
from hedgerow.format.segment import MAX_ROWS, Header

_LAST_ATTACHING_FORMAT = 4
_DRAWN = re.compile("([0-9a-f]{16})[0-9a-f]{16}")


async def join(draft: Draft, measured: Intake, policy: Policy) -> None:
    """A null is no value. One that the branch has stays, unless the offer `SUPERSEDES` it.

    A correction also restores those that were taken away. A plain import's new row gets its own, whatever an
    earlier row of that audio had.
    """
    engine, now, unchanged = draft.engine, await draft.so_far(), draft.counts.unchanged
    for start in range(0, len(measured.table), MAX_ROWS):
        claims = measured.claims.take(part := slice(start, start + MAX_ROWS))
        given = arrays(measured.table[part].drop_columns("id"))
        anchors = (await lookup.find(now, await lookup.probe(engine, now, claims), len(claims.keys))).rows
        for key in (name for name in given if not name.endswith(SUPERSEDES)):
            ours = await lookup.find_values(engine, now, IMPORTER, [key], anchors, with_removals=True)
            is_new, is_over = ours[key] == 0, _flags(given[key + SUPERSEDES])
            if policy != "attach":
                is_over[~is_new] |= ~await engine.segments.have_values(ours[key][~is_new])
            else:
                is_over |= np.isin(anchors, draft.moves.came)
            wanted: dict[Policy, np.ndarray] = {"attach": is_new, "replace": is_over & ~is_new}
            for how, which in wanted.items():
                if len(at := np.flatnonzero(which & _flags(given[key].is_valid()))):
                    sight = moves.sight(draft, anchors[at], np.ones(len(at), bool), np.zeros(len(at), bool))
                    offered = {key: Revisions.first(given[key].take(at))}
                    offer = keys.Offer(IMPORTER, anchors[at], offered, sight=sight)
                    await keys.join(draft, offer, {key: ours[key][at]}, how)
    draft.counts.unchanged = unchanged  # An import counts its rows.


async def stay(engine: Engine, producer: str, key: str, stored: I64) -> Mask:
    """Which of these values of new audio are part of it. One that was attached, or replaced another, is not."""
    found = np.zeros(len(stored), bool)
    if key_column(producer, key) in MEASURES:
        async for at, each in value_revisions.read(engine.segments, [key], stored):
            found[at] = await _came_with_rows(engine, each[key].origins() * each[key].is_first)
    return found


async def _came_with_rows(engine: Engine, origins: I64) -> Mask:
    """Whether the import that stored each of these values also stored its row."""
    segments, found = engine.segments, np.zeros(len(origins), bool)
    groups = {number: at for number, at in grouped(origins >> POSITION_BITS) if number}
    for number, segment in (await segments.entries(list(groups))).items():
        at, header = groups[number], await segments.header(segment)
        anchors = claimed_addresses(IMPORTER, await segments.claims(segment))[origins[at] & POSITION_MASK]
        of_rows = await segments.entries(distinct(anchors >> POSITION_BITS).tolist())
        headers = zip(of_rows, await segments.headers(of_rows.values()), strict=True)
        found[at] = np.isin(
            anchors >> POSITION_BITS, [n for n, each in headers if _is_one_import(each, header)]
        )
    return found


def _is_one_import(of_rows: Header, of_values: Header) -> bool:
    """Format 4's importer attached them in a commit of their own. The op ids that one process draws begin alike."""
    drawn = _DRAWN.fullmatch(of_values.op_id) if of_values.version <= _LAST_ATTACHING_FORMAT else None
    return of_rows.op_id.startswith(drawn[1]) if drawn else of_rows.op_id == of_values.op_id


def _flags(column: pa.Array) -> np.ndarray:
    return np.array(column, bool)
