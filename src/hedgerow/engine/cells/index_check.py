"""Testing the index against the segments from which it was made."""

import logging
from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa

from hedgerow.engine.core import Engine
from hedgerow.engine.data.claims import read_together
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Claims, claim_ids
from hedgerow.format.records import ARCHIVE_PRODUCER, PART_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.index.interface import Index
from hedgerow.storage.gathering import SMALL_BYTES, get_small
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.util.tasks import map_limited

SAMPLED_CLAIMS = 256
"""Of each segment, which is several for each slot. A run's checksums find damage; this finds the wrong segment."""
_SEGMENTS_AT_ONCE = 1024
_NUMBER_BITS = 32
_CACHE_BYTES = 32 << 20

logger = logging.getLogger(__name__)


class Unanswered(Unavailable):
    """No copy of the index has answered."""


def batches(segments: Mapping[int, Segment]) -> Iterator[dict[int, Segment]]:
    """For `mend`, one at a time. An index may lack a part, which was lost when it came by."""
    tested = sorted(number for number, it in segments.items() if it.producer != PART_PRODUCER)
    for start in range(0, len(tested), _SEGMENTS_AT_ONCE):
        yield {number: segments[number] for number in tested[start : start + _SEGMENTS_AT_ONCE]}


async def mend(
    engine: Engine, copies: Mapping[str, Index], segments: Mapping[int, Segment], rebuilds: bool = True
) -> dict[str, int]:
    """Have each copy that misplaces a claim of these segments made again. Returns those, each with such a segment.

    A copy that does not answer is passed over, as long as one does. Unless it `rebuilds`, it only finds them.
    """

    async def sample(number: int) -> tuple[Claims, I64]:
        claims = await engine.segments.claims(segments[number])
        step = slice(None, None, 1 + len(claims.keys) // SAMPLED_CLAIMS)
        return claims.take(step), claims.positions()[step] + (number << POSITION_BITS)

    wholes = await _read_small(engine, segments)
    segments = {number: it for number, it in segments.items() if number not in wholes}
    rows = {number for number, it in segments.items() if it.producer is None and not it.stores_claims}
    archive = [number for number, it in segments.items() if it.producer == ARCHIVE_PRODUCER]
    archived = await map_limited(sample, archive)
    samples = await map_limited(sample, sorted(segments.keys() - rows - {*archive}))
    samples += (
        [await _sample_rows(engine, {number: segments[number] for number in sorted(rows)})] if rows else []
    )
    samples += read_together(engine.store, wholes)
    wrong, failures = {}, []
    for name, copy in copies.items():
        try:
            tests = [(copy, [each for each in samples if each[0].exact == exact]) for exact in (True, False)]
            tests += [(await copy.of_archive(engine.refs, max(archive)), archived)] if archive else []
            for index, some in tests:
                number = await _misplaced(index, some)
                if number and any((await engine.log.read(number, 1))[:1]):  # Or it was collected meanwhile.
                    wrong[name] = number
                    if rebuilds:
                        logger.warning(
                            "%s is wrong about segment %d; rebuilding it from the log", name, number
                        )
                        await index.rebuild()
                    break
        except Unavailable as error:
            failures.append(error)
    if len(failures) == len(copies) and not wrong:
        raise failures[0] if isinstance(failures[0], Lost) else Unanswered(str(failures[0]))
    return wrong


async def _read_small(engine: Engine, segments: Mapping[int, Segment]) -> dict[int, tuple[Segment, Bytes]]:
    small = {
        number: it
        for number, it in segments.items()
        if it.likely_bytes <= SMALL_BYTES
        and (it.producer is None or not it.claims_ids or it.stores_claims)
        and it.producer not in (ARCHIVE_PRODUCER, PART_PRODUCER)
    }
    found = await get_small(engine.objects, [it.object for it in small.values()])
    return {number: (it, found[it.object]) for number, it in small.items() if it.object in found}


async def _sample_rows(engine: Engine, segments: Mapping[int, Segment]) -> tuple[Claims, I64]:
    """The same claims, of all these segments with one read."""
    addresses = np.array(
        [
            number << POSITION_BITS | position
            for number, it in segments.items()
            for position in range(0, it.size, 1 + it.size // SAMPLED_CLAIMS)
        ]
    )
    reader = Segments(engine.log, engine.objects, _CACHE_BYTES)  # It would empty the shared cache.
    ids = (await reader.take(addresses, {"id": pa.string()}))["id"]
    return claim_ids(engine.store.secret, ids), addresses


async def _misplaced(index: Index, samples: list[tuple[Claims, I64]]) -> int:
    """A segment one of whose claims the index does not give at its address, or 0."""
    if not samples:
        return 0
    keys, details = (np.concatenate([claims[part] for claims, _ in samples]) for part in (0, 1))
    addresses = np.concatenate([addresses for _, addresses in samples])
    found = await index.probe(
        Claims(keys, details, samples[0][0].exact), int(addresses.max() >> POSITION_BITS)
    )
    expected = addresses[found.queries]
    pairs = found.numbers() << _NUMBER_BITS | expected >> POSITION_BITS
    are_twins = np.isin(pairs, found.twins[0] << _NUMBER_BITS | found.twins[1])
    differences = (found.addresses ^ expected) & np.where(are_twins, POSITION_MASK, -1)
    right = (differences == 0) & (found.details == details[found.queries])
    lacking = np.delete(addresses, found.queries[right])
    return int(lacking[0] >> POSITION_BITS) if len(lacking) else 0
