"""Taking a filter's answer over from another commit, for the segments of rows that the two hold alike.

What a row shows follows from the states and masks of its own segment and of the segments of its values. So a segment of
rows is tested again only if one of those differs, and the work goes with the difference between the commits.
"""

from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading.scan_order import first_positions
from hedgerow.errors import HedgerowError
from hedgerow.filters import bits
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claimed_addresses, distinct
from hedgerow.format.states import ROWS

_MOST_LEAVES = 64
_MOST_VALUE_SEGMENTS = 64


@dataclass(frozen=True)
class Earlier:
    """A commit's rows as stretches that another has too, in the same order and with the same values."""

    question: str
    """The other commit's."""
    rows: int
    """How many it has."""
    starts: I64
    stops: I64
    shifts: I64
    """What to add to a position in each stretch, to find the row in the other commit."""

    @classmethod
    async def of(
        cls, engine: Engine, version: Version, producers: frozenset[str], commit_id: str, question: str
    ) -> "Earlier | None":
        """None if the other commit is too unlike this version, or can no longer be read."""
        with suppress(HedgerowError):
            other = await engine.commits.version(commit_id)
            if (numbers := await _changed(engine, version, other, producers)) is None:
                return None
            ours, theirs = [await Version.states(it, numbers) & ROWS for it in (version, other)]
            firsts = await first_positions(version, numbers)
            starts, stops = np.append(0, firsts + ours), np.append(firsts, version.manifest.rows)
            shifts, kept = np.append(0, np.cumsum(theirs - ours)), starts < stops
            if kept.any():
                return cls(question, other.manifest.rows, starts[kept], stops[kept], shifts[kept])
        return None

    def shared_rows(self) -> int:
        return int((self.stops - self.starts).sum())

    def is_prefix(self) -> bool:
        """Whether all the other commit's rows are the first of this one, as after an import."""
        return not self.shifts.any() and self.shared_rows() == self.stops[-1] == self.rows

    async def own_tallies(self, engine: Engine, span: int) -> dict[int, int]:
        return await engine.answers.tallies(self.question, -(-self.rows // span))

    def unmoved(self, known: dict[int, int], span: int, rows: int) -> dict[int, int]:
        """Those of its tallies whose spans have the same rows in both commits. This one has so many `rows`."""
        unmoved = self.shifts == 0
        return {
            number: known[number]
            for start, stop in zip(self.starts[unmoved].tolist(), self.stops[unmoved].tolist(), strict=True)
            for number in range(
                -(-start // span), -(-stop // span) if stop == rows == self.rows else stop // span
            )
            if number in known
        }

    async def fill(self, engine: Engine, span: int, rows: range, passed: Mask, untested: Mask) -> None:
        """Copy what is known about these rows to `passed`, and clear them in `untested`."""
        masks: dict[int, Mask | None] = {}
        for at in range(self.stops.searchsorted(rows.start, "right"), self.starts.searchsorted(rows.stop)):
            shift = int(self.shifts[at])
            start, stop = (
                max(int(self.starts[at]), rows.start) + shift,
                min(int(self.stops[at]), rows.stop) + shift,
            )
            for number in range(start // span, -(-stop // span)):
                first = number * span
                if number not in masks:
                    part = await engine.answers.known(self.question, number)
                    masks[number] = bits.decode(part.data, min(span, self.rows - first)) if part else None
                if (mask := masks[number]) is not None:
                    low, high = max(start, first), min(stop, first + span)
                    own = slice(low - shift - rows.start, high - shift - rows.start)
                    passed[own], untested[own] = mask[low - first : high - first], False


async def _changed(engine: Engine, version: Version, other: Version, producers: frozenset[str]) -> I64 | None:
    """In order, the segments whose rows, or these producers' values for them, may differ between the two."""
    if len(await version.leaves_between(other)) > _MOST_LEAVES:
        return None
    numbers, ours, theirs = np.concatenate([await version.beyond(other), await other.beyond(version)], axis=1)
    have_rows = (ours | theirs) & ROWS != 0
    found, rest = [numbers[have_rows]], distinct(numbers[~have_rows])
    if producers and len(rest):
        kinds = await engine.segments.kinds.get(rest)
        own = [kind for kind in distinct(kinds).tolist() if engine.segments.kind(kind).producer in producers]
        if len(rest := rest[np.isin(kinds, own)]) > _MOST_VALUE_SEGMENTS:
            return None
        segments = list((await engine.segments.entries(rest.tolist())).values())
        for segment, claims in zip(segments, await engine.log.claims_of_values(segments), strict=True):
            found.append(distinct(claimed_addresses(segment.producer or "", claims) >> POSITION_BITS))
    return distinct(np.concatenate(found))
