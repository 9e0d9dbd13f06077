"""Recognising a replacement that two branches both made. Formats 1 and 2 named each at random, so it has two
names, though law 4 counts it once.

The values that each side went through tell which are the same.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain, compress
from typing import TypeAlias

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import value_revisions
from hedgerow.engine.cells.value_revisions import NAMES, PAST, Cells, Side
from hedgerow.engine.rules import rulings
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer, are_equal
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.engine.rules.stored_cells import split
from hedgerow.format.claims import I64

_History: TypeAlias = list[bytes]
"""A first content, and those that replaced it in turn."""
_Revision: TypeAlias = tuple[bytes, list[bytes], list[bytes]]
"""Its content, names and whole past."""


async def steps(cells: Cells, sides: Sequence[Side], made: list[list[Step]]) -> list[list[Step]]:
    """Where one side has made all the other's replacements and then another, it has superseded what stands there."""
    found: list[list[Step]] = [[], []]
    histories = [await _histories(cells, side) for side in sides]
    for ahead, behind in (0, 1), (1, 0):
        twins = [
            at
            for at, (own, is_whole) in histories[behind].items()
            if is_whole and len(own) > 1 and at in histories[ahead]
            if len(own) < len(longer := histories[ahead][at][0]) and _begins(longer, own)
        ]
        if len(at := np.array(sorted(twins), np.int64)):
            listed = rulings.for_each(_standing, made[behind], [], at, len(cells.rows))[1]
            names = [b"".join(msgspec.msgpack.decode(each)) for each in listed]
            found[ahead].append(Step(at, [Input("legacy", pa.array(names, pa.binary()))], _superseding))
    return found


def _begins(longer: _History, other: _History) -> bool:
    return all(map(are_equal, longer, other))


async def _histories(cells: Cells, side: Side) -> dict[int, tuple[_History, bool]]:
    """Each cell's as far as it is one, and whether that is all that it has been through."""
    segments, found = cells.engine.segments, await _of_format_1(cells, side)
    for link in side.links:
        names = (await value_revisions.names_at(segments, cells.key, link.stored * link.is_write)).tolist()
        adds = ~link.is_copy & (link.is_write | (link.formats > 1))
        for at, name in zip(link.at[adds].tolist(), compress(names, adds), strict=True):
            so_far, is_whole = found.setdefault(at, ([], True))
            found[at] = ([*so_far, name], True) if is_whole and name else (so_far, False)
    return found


async def _of_format_1(cells: Cells, side: Side) -> dict[int, tuple[_History, bool]]:
    """Its replacements have no links, so the earlier ones are found by their names."""
    starts: dict[int, _Revision] = {}
    for link in side.links:
        which = (link.formats == 1) & ~link.is_write
        starts.update(zip(link.at[which].tolist(), await _revisions(cells, link.stored[which]), strict=True))
    asked, named = np.zeros(len(cells.rows), bool), defaultdict[int, dict[bytes, _Revision]](dict)
    asked[[at for at, (_, _, past) in starts.items() if len(past) > 1]] = True
    for number, segment in (await cells.with_values(await cells.seen(side.version, asked))).items():
        header = await cells.engine.segments.header(segment)
        if header.version == 1 and cells.key + NAMES in header.columns:
            which, stored = await cells.within(number, segment)
            for at, revision in zip(which.tolist(), await _revisions(cells, stored), strict=True):
                named[at] = dict.fromkeys(revision[1], revision) | named[at]
    found = {at: _history(revision, named[at]) for at, revision in starts.items()}
    return {at: (history, bool(history)) for at, history in found.items()}


async def _revisions(cells: Cells, stored: I64) -> list[_Revision]:
    segments, key = cells.engine.segments, cells.key
    contents = (await value_revisions.names_at(segments, key, stored)).tolist()
    columns = await segments.take(stored, dict.fromkeys((key + NAMES, key + PAST), pa.binary()))
    return list(zip(contents, *(map(split, each.tolist()) for each in columns.values()), strict=True))


def _history(revision: _Revision, named: Mapping[bytes, _Revision]) -> _History:
    """It is empty if the past is not one line, as after `prefer`. A name that no revision has is a first content's."""
    content, own, past = revision
    known: dict[bytes, _History] = {}

    def after(names: list[bytes], last: bytes) -> _History:
        earlier = [known.get(name, []) if name in named else [name] for name in names]
        longest = max(earlier, key=len, default=[])
        return [*longest, last] if all(each and _begins(longest, each) for each in earlier) else []

    for name in sorted(named.keys() & past, key=lambda each: len(named[each][2])):
        known[name] = after([each for each in named[name][2] if each not in named[name][1]], named[name][0])
    return after([each for each in past if each not in own], content)


def _standing(cell: Cell, _: Cell, __: Namer) -> tuple[int, bytes]:
    names = [name for name in chain(*cell.standing.values()) if len(name) == NAME_BYTES]
    return 0, msgspec.msgpack.encode(names)


def _superseding(cell: Cell, _: Namer, joined: bytes) -> Cell:
    return Cell(cell.puts, cell.removals, cell.past.union(split(joined)))
