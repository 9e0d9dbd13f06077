"""Where some reverts may keep out what a merge's source shows. The states of segments say it, and no cell is read.

Such a cell lies in a segment that a revert wrote or its merge brought, and also in one of a few others that can be
named from the source's side. The smaller is given, so a source that has nothing to do with a revert does not pay.
"""

from typing import NamedTuple

import numpy as np

from hedgerow.api.limits import key_column
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.notes.known_reverts import Revert
from hedgerow.format.claims import I64, distinct
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.format.states import CONTESTED, HELD, MASKED, ROWS


class Reach(NamedTuple):
    engine: Engine
    source: Version
    target: Version
    after: Version
    """The target once it has merged the source."""

    async def rows(self, reverts: list[Revert]) -> list[tuple[Segment, I64]]:
        """Segments that claim ids, with positions in them.

        The target does not hold a row that is kept out. Its segment is a rival of the revert's: if it is the earlier,
        the revert raised its shadow, and if it is the later, it is contested.
        """
        engine, source = self.engine, self.source
        beyond = await source.beyond(self.target)
        numbers, states, _ = beyond.take(beyond.ours & ROWS != 0)
        at = np.flatnonzero((await self.after.states(numbers) ^ states) & HELD | states & MASKED)
        numbers, states = numbers[at], states[at]
        written, is_rival = list[Segment](), np.zeros(len(numbers), bool)
        changes = [(each.before, each.after, each.overlays) for it in reverts for each in it.undone]
        for revert in reverts if len(numbers) else ():
            changes.append(
                (await engine.commits.version(revert.commit.parents[0]), revert.version, revert.written)
            )
        for before, after, segments in changes:
            if own := {number: each for number, each in segments.items() if each.producer == ROW_PRODUCER}:
                is_met = await before.states(numbers) != await after.states(numbers)
                is_met |= (numbers > min(own)) & (states & CONTESTED != 0)
                is_rival |= is_met
                written += own.values() if is_met.any() else ()
        found, room = [], sum(each.size for each in written)
        for number in numbers[is_rival].tolist():
            segment = (await engine.segments.entries([number]))[number]
            is_out = await source.held(number, segment.size) & ~await self.after.held(number, segment.size)
            if (room := room - int(np.count_nonzero(is_out))) < 0:
                return [(each, np.arange(each.size)) for each in written]
            found += [(segment, np.flatnonzero(is_out))] if is_out.any() else []
        return found

    async def values(self, reverts: list[Revert]) -> list[tuple[Segment, list[str]]]:
        """Segments of values, with some of their keys."""
        segments, found = self.engine.segments, dict[int, set[str]]()
        for revert in reverts:
            written = {
                number: (each, keys)
                for made in (revert.written, *(it.overlays for it in revert.undone))
                for number, each in made.items()
                if each.producer and not each.claims_ids
                if (keys := {key for key in each.keys if self.source.count(key_column(each.producer, key))})
            }
            wanted = {number: keys for number, (_, keys) in written.items()}
            if written and revert.before:
                columns = {(each.producer, key) for each, keys in written.values() for key in keys}
                others = await self._with(columns, await self._changed_since(revert.before))
                size = (await segments.sizes.get(np.fromiter(others, np.int64))).sum()
                wanted = others if size < sum(each.size for each, _ in written.values()) else wanted
            for number, keys in wanted.items():
                found.setdefault(number, set()).update(keys)
        return [(each, sorted(found[n])) for n, each in (await segments.entries(sorted(found))).items()]

    async def _changed_since(self, before_id: str) -> I64:
        """A revert removes only what differs from the commit before its merge.

        So either the source has the value in a segment that this commit lacks, and which the target lacks or has
        overlaid, or this commit has overlaid it with a segment that the source lacks.
        """
        before = await self.engine.commits.version(before_id)
        own, overlays = await self.source.beyond(before), await before.beyond(self.source)
        states = await self.after.states(own.numbers)
        own = own.take(np.flatnonzero((states ^ own.ours) & HELD | states & (CONTESTED | MASKED)))
        return distinct(np.append(own.live(), overlays.take(overlays.ours & CONTESTED != 0).live()))

    async def _with(self, columns: set[tuple[str | None, str]], numbers: I64) -> dict[int, set[str]]:
        """Those of the segments that have any of these producers' keys, and which."""
        segments = self.engine.segments
        kinds = map(segments.kind, (await segments.kinds.get(numbers)).tolist())
        return {
            number: keys
            for number, kind in zip(numbers.tolist(), kinds, strict=True)
            if (keys := {key for key in kind.keys if (kind.producer, key) in columns})
        }
