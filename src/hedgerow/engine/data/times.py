"""The time of a segment, by which the merge rules order a write and a removal.

All that one commit wrote has one time: the number of the last of its segments, which its op record lists. The first
would not do. A merge looks in the log for the removals made before some time, so they must all be there by then.
"""

from collections.abc import Awaitable, Callable

import numpy as np

from hedgerow.engine.data.memo import Memo
from hedgerow.engine.data.segments import Segments
from hedgerow.format import records
from hedgerow.format.claims import I64
from hedgerow.format.records import OpRecord, decode


class Times:
    def __init__(
        self, segments: Segments, read_settled: Callable[[list[str]], Awaitable[list[bytes | None]]]
    ) -> None:
        self._segments = segments
        self._read_settled = read_settled
        self._leads = Memo(self._find_leads, np.uint32)
        """How far each segment's time is ahead of its number."""

    async def of(self, numbers: I64) -> I64:
        """For segments that some commit holds or has held. The number 0 has the time 0."""
        times = numbers.copy()
        times[numbers != 0] += await self._leads.get(numbers[numbers != 0])
        return times

    async def _find_leads(self, numbers: list[int]) -> dict[int, int]:
        entries = await self._segments.entries(numbers)
        op_ids = [header.op_id for header in await self._segments.headers(entries.values())]
        wanted = sorted(set(op_ids))
        stored = await self._read_settled([records.OP + op_id for op_id in wanted])
        lasts: dict[tuple[str, int], int] = {}  # A lost record may have been made again, by a later run.
        for op_id, record in zip(wanted, stored, strict=True):
            if written := decode(record, type=OpRecord).segments if record else []:
                lasts |= dict.fromkeys(((op_id, number) for number in written), max(written))
        return {n: lasts.get((op_id, n), n) - n for n, op_id in zip(entries, op_ids, strict=True)}
