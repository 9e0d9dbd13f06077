"""Each producer's `Derived` record: which of its keys can be stale, and at which commits they were last checked."""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.column_names import is_key_column
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.claims import I64
from hedgerow.format.derivations import Check, Derivation, Derived, Place
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.storage.refs import Entry

_MOST_CHECKS = 32
_MOST_STALE_BYTES = 64 << 10
"""For all of a record's checks."""


def record_in(entry: Entry | None) -> Derived:
    return records.decode(entry.value, type=Derived) if entry else Derived()


async def get(engine: Engine, producer: str) -> Derived:
    return record_in((await engine.refs.get(records.DERIVED + producer))[0])


async def place_of(engine: Engine, commit_id: Pointer) -> Place:
    commit = await engine.commits.get(commit_id)
    return Place(commit_id, commit.line, commit.depth)


def leads_to(place: Place, commit: StoredCommit) -> bool:
    """Whether it is known to be that commit, or among its first parents since any subset."""
    return place.depth <= (commit.depth if place.line == commit.line else commit.forks.get(place.line, -1))


async def declare(engine: Engine, producer: str, keys: Sequence[str], derivation: Derivation) -> None:
    """Do this before the derivation is stored. Keys that are new to the record have no stale value anywhere."""
    inputs = frozenset(filter(is_key_column, derivation.inputs))

    def grown(record: Derived) -> Derived:
        new = tuple(sorted(set(keys) - record.keys))
        checks = (
            (*record.checks, _check(derivation.place, new, np.zeros(0, np.int64))) if new else record.checks
        )
        return Derived(record.keys.union(keys), record.inputs | inputs, checks)

    if not engine.declared.get(name := (producer, tuple(keys), inputs)):
        await _update(engine, producer, grown)
        engine.declared.put(name, True, 1)


async def note(
    engine: Engine, producer: str, keys: Sequence[str], place: Place, stale: I64, used: Sequence[Check]
) -> None:
    """Add a check. Those that it was worked out from, and each line's latest, are the last to make room."""
    new = _check(place, tuple(keys), stale)

    def with_check(record: Derived) -> Derived:
        checks = [*sorted((each for each in record.checks if each != new), key=used.__contains__), new]
        while len(checks) > _MOST_CHECKS or sum(len(each.stale) for each in checks) > _MOST_STALE_BYTES:
            passed = (each for each in checks[:-1] if any(_follows(other, each) for other in checks))
            checks.remove(next(passed, checks[0]))
        return replace(record, checks=tuple(checks))

    if len(new.stale) <= _MOST_STALE_BYTES // 2:
        await _update(engine, producer, with_check)


def stale_in(check: Check) -> I64:
    if not check.count:
        return np.zeros(0, np.int64)
    return np.frombuffer(pa.decompress(check.stale, 8 * check.count, "zstd"), np.int64).cumsum()


def _check(place: Place, keys: tuple[str, ...], stale: I64) -> Check:
    steps = pa.compress(np.diff(stale, prepend=0).tobytes(), "zstd", asbytes=True) if len(stale) else b""
    return Check(place, keys, steps, len(stale))


def _follows(later: Check, check: Check) -> bool:
    is_later = later.place.line == check.place.line and later.place.depth > check.place.depth
    return is_later and set(check.keys) <= set(later.keys)


async def _update(engine: Engine, producer: str, change: Callable[[Derived], Derived]) -> None:
    key = records.DERIVED + producer
    while True:
        (entry,) = await engine.refs.get(key)
        old = record_in(entry)
        if (new := change(old)) == old:
            return
        if await engine.refs.commit({key: entry.revision if entry else 0}, {key: records.encode(new)}):
            return
