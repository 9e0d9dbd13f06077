"""Reading ahead for the merge of a small write that has rivals. It only fills caches, and decides nothing.

Such a merge would make some fifteen trips in turn, and these merges are the slowest 1%. So while it reads the target's
ref and tree, this fetches the write's segments and their rivals, each in one read. See `journal/overlapping-merges.md`.
"""

import asyncio
from contextlib import suppress

import numpy as np

from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import staging
from hedgerow.errors import HedgerowError
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.segment import Segment
from hedgerow.format.tree import LEAF_BITS
from hedgerow.util.tasks import map_limited, spawn

_MOST_BYTES = 2 << 20
_MOST_RIVALS = 4
_MOST_BETWEEN = 2048
"""`cells.reruns` looks for removals among the entries between two rivals, if they are so few."""
_MOST_AT_ONCE = 32
"""In a greater crowd, what is read ahead would leave the caches before it is used."""
_PATIENCE_SECONDS = 0.5


def start(engine: Engine, write_id: Pointer, write: StoredCommit) -> asyncio.Task[None] | None:
    """For a commit that has kept its plan."""
    if len(write.segments) != 1 or len(engine.reading_ahead) >= _MOST_AT_ONCE:
        return None
    engine.reading_ahead.add(task := spawn(_read(engine, write_id, write)))
    task.add_done_callback(engine.reading_ahead.discard)
    return task


async def finish(task: asyncio.Task[None] | None) -> None:
    """It may be stuck on a rival that the target does not hold."""
    if task and not task.done():
        await asyncio.wait([task], timeout=_PATIENCE_SECONDS)


async def _read(engine: Engine, write_id: Pointer, write: StoredCommit) -> None:
    assert write.plan
    (number,), known = write.segments, write.plan.premises.absent

    async def own_segment() -> None:
        if _is_worthwhile(engine, segment):
            await engine.segments.read_ahead(segment, with_claims=True)
            if not known:
                met = await engine.index.overlapping(
                    number, segment, await engine.segments.claims(segment), number
                )
                await rivals(
                    (await staging.rivals(engine, number, segment, np.array(met, np.int64))).tolist()
                )

    async def rivals(numbers: list[int]) -> None:
        if not 0 < len(numbers) <= _MOST_RIVALS:
            return
        between = range(min(number, *numbers), max(number, *numbers) + 1)
        entries = await engine.log.get(
            between if segment.producer and len(between) <= _MOST_BETWEEN else numbers
        )
        found = [each for each in map(entries.get, numbers) if each and _is_worthwhile(engine, each)]
        unread = [each for each in found if segment.producer or each.content_hash != segment.content_hash]
        await map_limited(lambda each: engine.segments.read_ahead(each, with_claims=False), unread)

    async def own_tree() -> None:
        await (await engine.commits.version(write_id)).stored_leaf(number >> LEAF_BITS)

    async def own_time() -> None:
        if segment.producer:
            await engine.times.of(np.array([number]))

    with suppress(HedgerowError):  # The merge will meet the same failure, if that matters to it.
        segment = (await engine.segments.entries([number]))[number]
        await asyncio.gather(own_segment(), rivals(known), own_tree(), own_time())


def _is_worthwhile(engine: Engine, segment: Segment) -> bool:
    return segment.likely_bytes <= _MOST_BYTES and not engine.segments.is_local(segment)
