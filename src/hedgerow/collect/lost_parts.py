"""Which rows have their audio in parts that are lost, and whether any branch or pin still shows one."""

from collections.abc import Container

import numpy as np
import pyarrow as pa

from hedgerow.collect import keys, logparts
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.operations import directory
from hedgerow.format import payloads, records
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.payloads import APART
from hedgerow.format.records import Ref, decode
from hedgerow.format.segment import Segment


class LostAudio:
    def __init__(self, lost: Container[str]) -> None:
        self._lost = lost
        self.parts: dict[int, str] = {}
        """The objects, by their segments' numbers."""
        self.naming: dict[int, Segment] = {}
        """The segments that have rows in them."""
        self.segments: dict[int, str] = {}
        """Those of rows or values that are lost themselves, with any small payloads."""

    def meet(self, number: int, segment: Segment | None) -> None:
        """Give it the log's entries in order."""
        if segment and segment.producer == records.PART_PRODUCER and segment.object in self._lost:
            self.parts[number] = segment.object
        elif segment and segment.producer != records.ARCHIVE_PRODUCER and segment.object in self._lost:
            self.segments[number] = segment.object
        elif segment and not self.parts.keys().isdisjoint(segment.parts):
            self.naming[number] = segment

    async def rows(self, segments: Segments) -> tuple[I64, I64]:
        """The address of each such row, once for each of its lost parts, and that part's number."""
        found: list[tuple[int, int]] = []
        for number, segment in self.naming.items():
            aparts = (await segments.read(segment, {APART: pa.binary()}))[APART].to_pylist()
            found += (
                (number << POSITION_BITS | position, place[0])
                for position, apart in enumerate(aparts)
                if apart
                for place in payloads.places(apart)
                if place[0] in self.parts
            )
        addresses, parts = np.array(found, np.int64).reshape(-1, 2).T
        return addresses, parts


async def only_in_history(engine: Engine, lost: Container[str]) -> set[str]:
    """The parts and segments among these objects of which no branch or pin shows anything."""
    audio = LostAudio(lost)
    async for number, segment in logparts.entries(engine, 1):
        audio.meet(number, segment)
    addresses, parts = await audio.rows(engine.segments)
    is_shown = np.zeros(len(addresses), bool)
    async for page in keys.pages(directory.Listing(engine), records.REF):
        for head in {decode(entry.value, type=Ref).head for _, entry in page}:
            version = await engine.commits.version(head)
            if (await version.are_live(audio.segments)).any():
                return set()  # It may name any of the parts.
            is_shown |= await version.holds(addresses)
    shown = {audio.parts[number] for number in parts[is_shown].tolist()}
    return {*audio.parts.values(), *audio.segments.values()} - shown
