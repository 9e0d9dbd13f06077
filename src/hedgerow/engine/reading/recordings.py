"""The ids of a version's rows that are parts of some recordings."""

from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, among, distinct
from hedgerow.format.segment import RECORDING_HASH, addresses_of, parts_of_recordings
from hedgerow.util.tasks import offload, pace

PAGE_SEGMENTS = 1 << 16
PAGE_ROWS = 1 << 17
"""A page ends once it has looked at so many entries, or read so many ids."""
_STEP_SEGMENTS = 1024


async def page(engine: Engine, version: Version, wanted: I64, after: int) -> tuple[int, pa.StringArray]:
    """Those in the next segments, for the recordings with these hashes. It starts with the next `after`, or 0."""
    wanted, rows, looked, read, last = np.sort(wanted), list[I64](), 0, 0, 0
    async for numbers in _with_parts(engine, version, after):
        entries = await engine.segments.entries(numbers.tolist())
        lists = [entries[number].recordings for number in numbers.tolist()]
        owners = np.repeat(numbers, [len(each or b"") // RECORDING_HASH.itemsize for each in lists])
        named = np.frombuffer(b"".join(filter(None, lists)), RECORDING_HASH).astype(np.int64)
        unlisted = numbers[[each is None for each in lists]]
        for number in distinct(np.append(owners[among(named, wanted)], unlisted)).tolist():
            segment = entries[number]
            rows.append(addresses_of(number, segment)[await version.held(number, segment.size)])
            if (read := read + segment.size) >= PAGE_ROWS or len(rows) == _STEP_SEGMENTS:
                last = number
                break
        if last or (looked := looked + len(numbers)) >= PAGE_SEGMENTS:
            last = last or int(numbers[-1])
            break
        await pace.give_way()
    if not sum(map(len, rows)):
        return last, pa.array([], pa.string())
    ids = await lookup.ids_at(engine, np.concatenate(rows))
    return last, await offload(ids.nbytes, parts_of_recordings, ids, wanted)


async def _with_parts(engine: Engine, version: Version, after: int) -> AsyncIterator[I64]:
    """In order, the live segments of rows that may have a part."""
    segments = engine.segments
    async for numbers, _ in version.live():
        kinds = await segments.kinds.get(numbers := numbers[numbers > after])
        wanted = [kind for kind in distinct(kinds).tolist() if segments.kind(kind).may_name_recordings]
        numbers = numbers[np.isin(kinds, wanted)]
        for start in range(0, len(numbers), _STEP_SEGMENTS):
            yield numbers[start : start + _STEP_SEGMENTS]
