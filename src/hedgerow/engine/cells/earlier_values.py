"""The values that a version has had for some cells, whether or not its revisions link to them."""

from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc

from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.value_revisions import Link, Revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, Mask, claimed_addresses
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.format.states import SEEN


class Side(NamedTuple):
    revisions: Revisions
    links: list[Link]
    version: Version | None
    """A write has none."""


class Cells(NamedTuple):
    """One key of some rows."""

    engine: Engine
    producer: str
    key: str
    rows: I64

    async def seen(self, version: Version | None, asked: Mask) -> I64:
        """The segments that may have the asked cells."""
        if not (version and asked.any()):
            return np.zeros(0, np.int64)
        met = await lookup.segments_of_values(self.engine, version, self.producer, self.rows[asked])
        found: I64 = met[await version.states(met) & SEEN != 0]
        return found

    async def with_values(self, numbers: I64) -> dict[int, Segment]:
        """Those of these segments that have values of the key, in order."""
        return {
            number: each
            for number, each in sorted((await self.engine.log.get(numbers.tolist())).items())
            if each.producer == self.producer and self.key in each.keys and not each.is_removal
        }

    async def within(self, number: int, segment: Segment) -> tuple[I64, I64]:
        """The cells that a segment has, for whichever row of their id, and their addresses in it."""
        anchors = claimed_addresses(self.producer, await self.engine.segments.claims(segment))
        ids = [await lookup.ids_at(self.engine, each) for each in (self.rows, anchors)]
        at = pc.index_in(*ids).fill_null(-1).to_numpy()
        return np.flatnonzero(at >= 0), addresses_of(number, segment)[at[at >= 0]]
