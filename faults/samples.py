"""The data that clients write, as a function of sample numbers, and checksums of what they read back."""

import random
import zlib
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from faults.record import Block, Reply
from hedgerow.values import Hasher

Numbers = NDArray[np.uint64]
ROW = "row"
NULL_VARIANT = 0
WORD = 2**64
PAYLOAD_WORDS = 4
CLIPS = "clips"
"""In the spaces whose names begin so, payloads have the sizes of audio."""
CLIP_WORDS = (500, 16_000)
OTHER_DIGEST = "digest() is not that of the scan"


def mix(numbers: Numbers) -> Numbers:
    """SplitMix64's finalizer, which is one to one."""
    numbers = (numbers ^ (numbers >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    numbers = (numbers ^ (numbers >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return numbers ^ (numbers >> np.uint64(31))


def numbers_of(block: Block) -> Numbers:
    return np.arange(block.first, block.first + block.size, dtype=np.uint64)


def ids_of(space: str, numbers: Numbers) -> pa.Array:
    return pa.array(mix(numbers + np.uint64(zlib.crc32(space.encode()) << 32))).cast(pa.string())


def _values(column: str, numbers: Numbers, variants: Numbers) -> Numbers:
    return mix(mix(numbers) + variants + np.uint64(zlib.crc32(column.encode()) << 8))


def _clip(value: np.uint64) -> bytes:
    least, most = CLIP_WORDS
    return mix(value + np.arange(least + int(value) % (most - least), dtype=np.uint64)).tobytes()


def _payloads(space: str, values: Numbers) -> pa.Array:
    if f"/{CLIPS}" in space:
        return pa.array(map(_clip, values), pa.binary())
    words = mix(np.add.outer(values, np.arange(PAYLOAD_WORDS, dtype=np.uint64)))
    fixed = pa.Array.from_buffers(pa.binary(8 * PAYLOAD_WORDS), len(values), [None, pa.py_buffer(words)])
    return fixed.cast(pa.binary())


def _spread(blocks: Sequence[tuple[Block, int]]) -> tuple[Numbers, Numbers]:
    numbers = np.concatenate([numbers_of(block) for block, _ in blocks])
    return numbers, np.concatenate([np.full(block.size, variant, np.uint64) for block, variant in blocks])


def rows(space: str, blocks: Sequence[tuple[Block, int]]) -> pa.Table:
    numbers, variants = _spread(blocks)
    values = _values(ROW, numbers, variants)
    return pa.table(
        {"id": ids_of(space, numbers), "payload": _payloads(space, values), "n": numbers, ROW: values}
    )


def keys(space: str, blocks: Sequence[tuple[Block, int]], producer: str, names: Sequence[str]) -> pa.Table:
    numbers, variants = _spread(blocks)
    nulls = variants == NULL_VARIANT
    columns = {name: pa.array(_values(f"{producer}/{name}", numbers, variants), mask=nulls) for name in names}
    return pa.table({"id": ids_of(space, numbers), **columns})


def ids(space: str, blocks: Sequence[tuple[Block, int]]) -> pa.Array:
    return ids_of(space, _spread(blocks)[0])


def rearranged(table: pa.Table) -> pa.Table:
    """The same data, in other chunks and another order of columns each time, as a job that is run again may send it."""
    cut = random.randrange(len(table))
    columns = random.sample(table.column_names, table.num_columns)
    return pa.concat_tables([table.slice(0, cut), table.slice(cut)]).select(columns)


def value_of(column: str, number: int, variant: int | None) -> int | None:
    if variant is None or variant == NULL_VARIANT:
        return None
    return int(_values(column, np.array([number], np.uint64), np.array([variant], np.uint64))[0])


def column_of(cell: dict[str, Any]) -> str:
    """Of a record in a conflict or a diff."""
    return f"{cell['producer']}/{cell['key']}" if cell["key"] else ROW


def sum_up_changes(changes: Iterable[tuple[str, str, str]]) -> tuple[tuple[str, int, int], ...]:
    """Counts and checksums the ids of each kind of change to each column."""
    counts, sums = Counter[str](), Counter[str]()
    for change, column, id in changes:
        counts[f"{change} {column}"] += 1
        sums[f"{change} {column}"] += int(id)
    return tuple(sorted((name, count, sums[name] % WORD) for name, count in counts.items()))


def fingerprint(batches: Iterable[pa.RecordBatch], before: int = 0) -> int:
    """Covers what a digest leaves out: the batches' boundaries, and the bytes under nulls."""
    for batch in batches:
        before = zlib.crc32(batch.serialize(), before)
    return before


def _checksum(numbers: Numbers, values: Numbers) -> int:
    """A sum, so that it ignores order but not a duplicate, and ties each value to its sample."""
    return int(mix(numbers ^ values).sum())


@cache
def checksum(block: Block, column: str, variant: int) -> int:
    if variant == NULL_VARIANT:
        return 0
    numbers = numbers_of(block)
    return _checksum(numbers, _values(column, numbers, np.full(block.size, variant, np.uint64)))


def read(space: str, snapshot: Any) -> Reply:
    """Reads all of a snapshot in each way that the interface offers, and sums it up."""
    names = [name for name in snapshot.schema.names if name == ROW or "/" in name]
    sums = dict.fromkeys(names, 0)
    flaws: set[str] = set()
    scanned, last, bytes_read = 0, None, 0
    reader = snapshot.scan()
    hasher = Hasher(reader.schema)
    for batch in reader:
        hasher.update(batch)
        bytes_read = fingerprint([batch], bytes_read)
        if not batch.num_rows:
            continue
        scanned, last = scanned + batch.num_rows, batch
        numbers = batch["n"].to_numpy()
        if not batch["id"].equals(ids_of(space, numbers)):
            flaws.add("a row has another's id")
        if not batch["payload"].equals(_payloads(space, batch[ROW].to_numpy())):
            flaws.add("a row has another's payload")
        for name in names:
            present = batch[name].is_valid().to_numpy(zero_copy_only=False)
            sums[name] += _checksum(numbers[present], batch[name].drop_null().to_numpy())
    if snapshot.count() != scanned:
        flaws.add(f"count() is {snapshot.count()}, and a scan has {scanned} rows")
    if last is not None:
        some = last.take(np.arange(last.num_rows)[::-1][:200])
        if snapshot.get(some["id"].to_pylist()).to_pylist() != some.to_pylist():
            flaws.add("get() differs from a scan")
    counts = {name: scanned if name == ROW else snapshot.count(name) for name in names}
    for name in set(names) - {ROW}:
        if sum(batch.num_rows for batch in snapshot.missing(*name.split("/"))) != scanned - counts[name]:
            flaws.add(f"missing() and count() disagree on {name}")
    # It makes a scan of its own, and many commits are read only once.
    if (digest := snapshot.digest()) != hasher.hexdigest():
        flaws.add(OTHER_DIGEST)
    columns = tuple(sorted((name, counts[name], sums[name] % WORD) for name in names if counts[name]))
    return Reply(
        id=snapshot.id,
        rows=scanned,
        columns=columns,
        digest=digest,
        fingerprints=(("scan", bytes_read),),
        flaws=tuple(sorted(flaws)),
    )
