"""Storing a segment, giving it its place in the log, and finding its rivals."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hedgerow import values
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.drafting.landing_order import LandingOrder
from hedgerow.engine.operations.operation import Attempt, Stale
from hedgerow.format import segment as segments
from hedgerow.format.claims import I64, NO_SEGMENTS, Claims
from hedgerow.format.derivations import Derivation
from hedgerow.format.segment import Segment
from hedgerow.util.tasks import offload


class Staged(NamedTuple):
    """A segment that the operation has put in the log. It is garbage unless it is kept."""

    number: int
    segment: Segment
    rivals: I64


async def stage(
    attempt: Attempt,
    fence: Fence,
    order: LandingOrder,
    last: int,
    producer: str | None,
    keys: Iterable[str],
    columns: Mapping[str, values.Column],
    claims: Claims,
    is_removal: bool = False,
    derivation: Derivation | None = None,
    known_rivals: I64 | None = None,
) -> Staged:
    """Store a segment, append it to the log and find its rivals. `last` is the last segment of the version on which the
    operation plans."""
    engine = attempt.engine
    size_bytes = sum([column.get_total_buffer_size() for column in columns.values()])
    args = fence.epoch, attempt.intent.op_id, producer, tuple(keys), columns, claims, is_removal
    made_at = (await engine.now()).timestamp()
    segment, data, packed = await offload(
        size_bytes, segments.encode, *args, engine.objects, made_at, derivation
    )
    if token := attempt.intent.permit.token:
        segment = replace(segment, token=token)
    engine.index.announce(segment, packed)
    await engine.objects.put(segment.object, data)
    del data, packed
    revision = await order.revision()
    if (number := await engine.committer.append(segment, fence)) is None:
        raise Stale
    order.noted[number] = revision
    engine.log.remember(number, segment)
    if known_rivals is not None:
        return Staged(number, segment, known_rivals)
    met = await engine.index.overlapping(number, segment, claims, max(number - 1, last))
    if not met or met == [number]:
        return Staged(number, segment, NO_SEGMENTS)
    return Staged(number, segment, await rivals(engine, number, segment, np.array(met, np.int64)))


async def rivals(engine: Engine, number: int, segment: Segment, met: I64) -> I64:
    """Those of the segments that a probe for this one's claims met which have one of its keys."""
    met = met.compress(met != number)
    if segment.claims_ids or not len(met):
        return met
    keys = set(segment.keys)
    others = (await engine.log.get(met.tolist())).items()
    found = [
        n for n, other in others if other.producer == segment.producer and not keys.isdisjoint(other.keys)
    ]
    return np.array(found, np.int64)
