"""Stale values, which `enrich` computed from inputs that differ now, and the record of which keys can be stale.

A value's *basis* is the address at which `enrich` stored it. That segment's header has the `Derivation`, and its claims
have the row. Whatever stores the value again passes the basis on. A value with none is never stale.
"""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.limits import is_key_column, producer_and_key
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.format import records
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    Claims,
    Mask,
    claimed_addresses,
    distinct,
    grouped,
    word_keys,
)
from hedgerow.format.derivations import Check, Derivation, Derived, Place
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.storage.refs import Entry
from hedgerow.util.tasks import map_limited, pace

# ------------------------------------------------------------------------------------------------------------
# Whether values are stale: `enrich` computed them from inputs that differ now.

_READS_AT_ONCE = 16


async def among(engine: Engine, version: Version, rows: I64, stored: Mapping[str, I64]) -> dict[str, Mask]:
    """For rows that the version holds, and where it has some keys of one producer for them, which are stale."""
    found: dict[str, Mask] = {}
    judged: dict[bytes, Mask] = {}  # Keys that were computed together have the same bases.
    async for key, where in pace.each(stored.items()):
        bases = await value_revisions.bases_at(engine.segments, key, where)
        if (name := bases.tobytes()) not in judged:
            judged[name] = await of_bases(engine, version, rows, bases, bases != where)
        found[key] = judged[name]
    return found


async def of_bases(engine: Engine, version: Version, rows: I64, bases: I64, are_copies: Mask) -> Mask:
    """The same for values with these bases. Those that are no copies were computed for these very rows."""
    stale = np.zeros(len(rows), bool)
    if len(at := np.flatnonzero(bases)):
        stale[at] = await _have_changed(engine, version, rows[at], bases[at], are_copies[at])
    return stale


async def _have_changed(engine: Engine, version: Version, rows: I64, bases: I64, are_copies: Mask) -> Mask:
    segments = engine.segments
    numbers, which = np.unique(bases >> POSITION_BITS, return_inverse=True)
    entries = await segments.entries(numbers.tolist())
    headers = await segments.headers([entries[number] for number in numbers.tolist()])
    derivations = {
        n: each.derivation for n, each in zip(numbers.tolist(), headers, strict=True) if each.derivation
    }
    assert len(derivations) == len(numbers)
    then, copies = rows.copy(), np.flatnonzero(are_copies)

    async def find_rows(group: tuple[int, I64]) -> None:
        segment, at = entries[group[0]], copies[group[1]]
        claimed = claimed_addresses(segment.producer or "", await segments.claims(segment))
        then[at] = claimed[bases[at] & POSITION_MASK]

    await map_limited(find_rows, grouped(bases[copies] >> POSITION_BITS), _READS_AT_ONCE)
    kinds: dict[tuple[str, ...], int] = {}
    labels = np.array([kinds.setdefault(each.inputs, len(kinds)) for each in derivations.values()])[which]
    changed = np.zeros(len(rows), bool)
    for inputs, (_, group) in zip(kinds, grouped(labels), strict=True):
        if columns := [name for name in inputs if not is_key_column(name)]:
            changed[group] = await layouts.differ(segments, then[group], rows[group], columns, False)
        for column in filter(is_key_column, inputs):
            if len(at := group[~changed[group]]):
                producer, key = producer_and_key(column)
                now = (await lookup.find_values(engine, version, producer, [key], rows[at]))[key]
                read = await _as_read(
                    engine, producer, key, then[at], bases[at] >> POSITION_BITS, derivations
                )
                changed[at] = await layouts.differ(segments, read, now, [key], True)
    return changed


async def _as_read(
    engine: Engine, producer: str, key: str, rows: I64, numbers: I64, derivations: Mapping[int, Derivation]
) -> I64:
    """Where each row's input stood when the segment of that number was computed."""
    found = await _only_earlier(engine, producer, key, rows, numbers)
    doubtful = np.flatnonzero(found == 0)

    async def look_up(group: tuple[int, I64]) -> None:
        version, at = await engine.commits.version(derivations[group[0]].place.commit), doubtful[group[1]]
        found[at] = (await lookup.find_values(engine, version, producer, [key], rows[at]))[key]

    await map_limited(look_up, grouped(numbers[doubtful]), _READS_AT_ONCE)
    return found


async def _only_earlier(engine: Engine, producer: str, key: str, rows: I64, numbers: I64) -> I64:
    """For each row, the one revision that any branch had stored before the segment of that number, or else 0.

    Scattered rows were each read at another commit, and this saves opening them all.
    """
    bits = np.uint64(1) << (rows & 63).view(np.uint64)
    claims = Claims(word_keys(producer, rows >> 6), bits, exact=False)
    found, matches = np.zeros(len(rows), np.int64), await engine.index.probe(claims, int(numbers.max()))
    if len(matches.lacking) or matches.twins.size:
        return found
    entries = (await engine.log.get(distinct(matches.numbers()).tolist())).items()
    holders = [number for number, each in entries if each.producer == producer and key in each.keys]
    matches = matches.take(
        np.isin(matches.numbers(), holders)
        & (matches.numbers() < numbers[matches.queries])
        & (matches.details & bits[matches.queries] != 0)
    )
    lower = matches.details & (bits[matches.queries] - np.uint64(1))
    found[matches.queries] = matches.addresses + np.bitwise_count(lower)
    found *= np.bincount(matches.queries, minlength=len(rows)) == 1
    return found


# ------------------------------------------------------------------------------------------------------------
# Each producer's `Derived` record: which of its keys can be stale, and at which commits they were last checked.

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
