"""A rehearsal: the merge itself, run on a scratch engine. What it leaves is read and compared as any version is.

Any process can make it again from the request, so a review goes on through another node.
"""

from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple, cast

import msgspec
from blake3 import blake3

from hedgerow.api.access import Permit
from hedgerow.api.differences import Merging
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.graph.version import Version
from hedgerow.engine.merging.merges import Merge
from hedgerow.engine.operations.operation import Attempt, Intent
from hedgerow.engine.reading.provenance import log_end
from hedgerow.engine.scratch import Scratch
from hedgerow.errors import InvalidInput
from hedgerow.format.change import Counts
from hedgerow.format.pack import Pointer
from hedgerow.format.records import Ref, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import Entry

_FIRST_ADDED = 1 << 46
"""Clients know the added segments by numbers from here, which do not depend on the order in which those were made."""


class Rehearsal(NamedTuple):
    engine: Engine
    result: Version
    counts: Counts = Counts()
    added: Sequence[int] = ()
    signature: bytes = b""
    """Equal for rehearsals that divide their cells alike among the segments that they add."""

    def published(self) -> dict[int, int]:
        return {number: _FIRST_ADDED + rank for rank, number in enumerate(self.added)}


async def rehearse(engine: Engine, head: Pointer, source_id: Pointer, merging: Merging) -> Rehearsal:
    """It raises the `Conflict` that the merge would."""

    async def run() -> tuple[object, int]:
        scratch = Scratch(engine, await log_end(engine))
        ref = Ref("branch", head, "", datetime.min, protected=merging.is_protected)
        intent = Intent(Permit("", merging.into, "allowed"), "", b"")
        attempt = Attempt(scratch.engine, intent, Fence(0, 0), {merging.into: Entry(encode(ref), 0)}, 0)
        draft, plan = await Merge(merging.source, merging.into, merging.policy).finished(attempt, source_id)
        result, counts = await draft.ground.apply(plan.change), plan.counts
        outlines = sorted((_outline(segment), number) for number, segment in scratch.added.items())
        signature = blake3(b"".join(outline for outline, _ in outlines)).digest(16)
        size_bytes = scratch.cache_weight + sum(leaf.states.nbytes for leaf in result.drafted.values())
        return Rehearsal(scratch.engine, result, counts, [n for _, n in outlines], signature), size_bytes

    key = head, source_id, merging._replace(signature=b"")
    found = cast(Rehearsal, await engine.searches.load(key, run))
    if merging.signature not in (b"", found.signature):
        raise InvalidInput("the store has changed too much for this review to go on: start it again")
    return found


def _outline(segment: Segment) -> bytes:
    return msgspec.msgpack.encode(
        (segment.producer, sorted(segment.keys), segment.claims_hash, segment.is_removal)
    )
