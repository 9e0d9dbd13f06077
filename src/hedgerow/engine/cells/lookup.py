"""Finding what a version holds for an id or an address. The index proposes; what the version holds decides."""

from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet, Runs, ranges
from hedgerow.engine.graph.version import Version
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import _scattered
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    Claims,
    Mask,
    Matches,
    claim_addresses,
    claim_ids,
    distinct,
)
from hedgerow.format.pack import Pointer
from hedgerow.format.segment import addresses_of
from hedgerow.format.states import LIVE, MASKED, ROWS, SEEN
from hedgerow.util.tasks import pace

_MATCHES_A_STEP = 1 << 20
_ROWS_A_SCATTERED_MATCH = 8
"""With fewer rows for each match, it is quicker to place each value than to sort the runs."""


class Found(NamedTuple):
    """What a version has for some ids: addresses, or 0."""

    rows: I64
    revisions: I64
    """Only a row that was ever removed or replaced has its revision stored."""

    def take(self, which: I64) -> "Found":
        return Found(self.rows[which], self.revisions[which])


async def probe(engine: Engine, version: Version, claims: Claims) -> Matches:
    """Every claim that could be live in the version and matches one of these."""
    if not len(claims.keys) or not version.manifest.last:
        return Matches.unpack(b"")
    return await complete_for(await engine.index.probe(claims, version.manifest.last), version)


async def probe_past(engine: Engine, version: Version, claims: Claims) -> Matches:
    """As `probe`, for a caller who also needs those that the version has superseded."""
    return await complete_for(await probe(engine, version, claims), version, with_past=True)


async def probe_live(engine: Engine, claims: Claims, *versions: Version, upto: int = 0) -> Matches:
    """As `probe`, for several versions. Of a crowd of reruns, it only names the segments that are live in none."""

    async def matter(numbers: I64) -> Mask:
        found: Mask = np.logical_or.reduce([await version.are_live(numbers) for version in versions])
        return found

    upto = max(upto, *(version.manifest.last for version in versions))
    if not (len(claims.keys) and upto):
        return Matches.unpack(b"")
    return await complete_for(await engine.index.probe(claims, upto, matter), *versions)


async def complete_for(matches: Matches, *versions: Version, with_past: bool = False) -> Matches:
    """Refuse if a version holds a segment that the index lacks. To any other, that is as if it were collected.

    Whoever looks among the matches for what a version has superseded must ask `with_past`.
    """
    flags = LIVE | SEEN * with_past
    for version in versions if len(matches.lacking) else ():
        if len(held := matches.lacking[await version.states(matches.lacking) & flags != 0]):
            raise _lost(held[0])
    return matches


async def refuse_lost(engine: Engine, source: Pointer, target: Pointer) -> None:
    """Refuse if a merge would bring a lost segment, which would stop the target's look-ups, or else its history."""
    commit = await engine.commits.get(source)
    # A stamp that lies far ahead of the clock says nothing of its age.
    age_seconds = abs((await engine.now() - commit.time).total_seconds())
    if lacking := await engine.index.lacking(commit.manifest.last, age_seconds):
        numbers = np.array(sorted(lacking), np.int64)
        ours, theirs = [await (await engine.commits.version(it)).states(numbers) for it in (source, target)]
        brought = numbers[(ours & (LIVE | SEEN) != 0) & (theirs & (LIVE | SEEN) == 0)]
        for number, segment in (await engine.log.get(brought.tolist())).items():
            if await engine.log.is_lost(segment):
                raise _lost(number)


def _lost(number: int) -> Unavailable:
    return Unavailable(f"segment {number}, which this needs, is lost: run `hedgerow check`")


async def probe_each(engine: Engine, version: Version, claims: Sequence[Claims]) -> list[Matches]:
    """Probe several producers' claims of the same rows in one request."""
    if len(claims) == 1 or not (count := len(claims[0].keys)):
        return [await probe(engine, version, each) for each in claims]
    keys, details = np.concatenate([c.keys for c in claims]), np.concatenate([c.details for c in claims])
    matches = await probe(engine, version, Claims(keys, details, exact=False))
    owners = (matches.queries // count).astype(np.uint16)
    order = np.argsort(owners, kind="stable")
    bounds = owners[order].searchsorted(np.arange(len(claims) + 1, dtype=np.uint16)).tolist()
    parts = (matches.take(order[start:stop]) for start, stop in pairwise(bounds))
    return [part._replace(queries=part.queries - owner * count) for owner, part in enumerate(parts)]


def met(matches: Matches) -> I64:
    """The segments that these matches lie in, in order."""
    return matches.segments()


async def _live(
    version: Version, matches: Matches, kinds: Callable[[I64, I64], Awaitable[I64]]
) -> tuple[Matches, I64]:
    """The matches in segments that are live, and the states of those.

    Twins that cannot count are left out. Given some with their states, `kinds` says which overlay each other, and
    gives -1 for one that is of no interest.
    """
    await complete_for(matches, version)
    if matches.twins.size:
        families = matches.families()
        states = await version.states(families[1])
        at = np.flatnonzero(states & LIVE)
        labels = await kinds(families[1, at], states[at])
        at, labels = at[labels >= 0], labels[labels >= 0]
        _, groups = np.unique(families[0, at] * (labels.max(initial=0) + 1) + labels, return_inverse=True)
        highest_whole = np.zeros(len(at), np.int64)
        np.maximum.at(highest_whole, groups, families[1, at] * (states[at] & MASKED == 0))
        matches = matches.spread(families, at[families[1, at] >= highest_whole[groups]])
    states = await version.states(matches.numbers())
    is_live = states & LIVE != 0
    return (matches, states) if is_live.all() else (matches.take(is_live), states[is_live])


async def find(version: Version, matches: Matches, count: int) -> Found:
    """What the version has for each of `count` probed ids."""

    async def are_rows(_: I64, states: I64) -> I64:
        return np.where(states & ROWS, 1, 0)

    async def note(matches: Matches) -> None:
        """Twins matter only where they are live. That is seldom, and nearly always one for a holder."""
        await note_own(matches)
        if not matches.twins.size:
            return
        holders, twins = matches.twins[:, await version.are_live(matches.twins[1])].tolist()
        pairs = sorted(set(zip(holders, twins, strict=True)))
        if len(pairs) > len(set(holders)):
            await note_own((await _live(version, matches, are_rows))[0])
        elif pairs:
            await note_own(matches.moved(*np.array(pairs).T))

    async def note_own(matches: Matches) -> None:
        queries, addresses = matches.queries, matches.addresses
        states = await version.states(matches.numbers())
        if _scattered.note_held(queries, addresses, states, *found):
            at = np.flatnonzero(states & MASKED)
            at = at[await version.holds(addresses[at], states[at])]
            _scattered.note_held(queries[at], addresses[at], states[at] ^ MASKED, *found)

    await complete_for(matches, version)
    found, total = Found(np.zeros(count, np.int64), np.zeros(count, np.int64)), len(matches.queries)
    for start in range(0, total, _MATCHES_A_STEP):
        if start:
            await pace.give_way()
        await note(
            matches.take(slice(start, start + _MATCHES_A_STEP)) if total > _MATCHES_A_STEP else matches
        )
    return found


async def find_rows(version: Version, matches: Matches, count: int) -> I64:
    """The address of each of `count` probed ids, or 0 for one that the version lacks."""
    return (await find(version, matches, count)).rows


async def ids_at(engine: Engine, rows: I64) -> pa.StringArray:
    return values.canonical((await engine.segments.take(rows, {"id": pa.string()}))["id"])


async def confirm(engine: Engine, rows: I64, claims: Claims) -> None:
    """Refuse unless these rows have the ids that make these claims. The index keeps only a part of each hash."""
    ids = await ids_at(engine, rows)
    if len(mistaken := np.flatnonzero(claim_ids(engine.store.secret, ids).details != claims.details)):
        raise InvalidInput(
            f"the index takes one of these ids for {ids[int(mistaken[0])].as_py()!r}. Run `hedgerow check`."
            " If that finds nothing wrong, their hashes collide, and that sample needs another id"
        )


async def find_again(engine: Engine, rows: I64, *versions: Version) -> tuple[Claims, list[Found]]:
    """The claims of the ids of these stored rows, and what each version has for them."""
    claims = claim_ids(engine.store.secret, await ids_at(engine, rows))
    matches = await probe_live(engine, claims, *versions)
    return claims, [await find(version, matches, len(rows)) for version in versions]


async def segments_of_values(
    engine: Engine, version: Version, producer: str, rows: I64, before: int = 0
) -> I64:
    """Those that may have these rows' values, on any branch. Another may keep them at another address of the id.

    By default, they go up to the version's last.
    """
    before = before or version.manifest.last + 1
    ids = claim_ids(engine.store.secret, await ids_at(engine, rows))
    found = await complete_for(await engine.index.probe(ids, before - 1), version, with_past=True)
    lost = await engine.log.get(found.lacking.tolist()) if len(found.lacking) else {}
    addresses = distinct(np.concatenate([found.spread().addresses, *starmap(addresses_of, lost.items())]))
    claims = claim_addresses(producer, addresses[addresses >> POSITION_BITS < before])
    return met(await complete_for(await engine.index.probe(claims, before - 1), version, with_past=True))


async def require_rows(engine: Engine, version: Version, ids: values.Column, claims: Claims) -> I64:
    addresses = await find_rows(version, await probe_live(engine, claims, version), len(ids))
    require(ids, addresses)
    return addresses


def require(ids: values.Column, addresses: I64) -> None:
    if np.count_nonzero(addresses) < len(addresses):
        absent = np.flatnonzero(addresses == 0)
        others = f", nor {len(absent) - 1} more of the ids" if len(absent) > 1 else ""
        raise NotFound(f"there is no sample {values.as_array(ids)[int(absent[0])].as_py()!r}{others}")


async def find_values(
    engine: Engine,
    version: Version,
    producer: str,
    keys: Sequence[str],
    addresses: I64,
    matches: Matches | None = None,
    *,
    with_removals: bool = False,
) -> dict[str, I64]:
    """For each key, where its value for each of these rows is stored, or 0. Keys that lie together share an array.

    `matches` can be given only if the rows are ascending and distinct.
    """
    back = None
    if not len(addresses):
        return dict.fromkeys(keys, addresses)
    if (addresses[1:] <= addresses[:-1]).any():
        addresses, back = np.unique(addresses, return_inverse=True)
    found: dict[str, I64] = {}
    rows = RowSet.of(addresses)
    for group, runs in await find_runs(
        engine, version, producer, keys, rows, matches, with_removals=with_removals
    ):
        stored = runs.expanded(len(addresses))
        found |= dict.fromkeys(group, stored if back is None else stored[back])
    return {key: found[key] for key in keys}


async def find_runs(
    engine: Engine,
    version: Version,
    producer: str,
    keys: Sequence[str],
    rows: RowSet,
    matches: Matches | None = None,
    *,
    with_removals: bool = False,
) -> list[tuple[list[str], Runs]]:
    """Where the values for these rows are stored, for each group of keys that are stored together.

    `with_removals` adds the revisions which say that a key is absent.
    """
    if matches is None:
        matches = await probe_live(engine, rows.claims(producer), version)
    if not len((await complete_for(matches, version)).queries):
        return [(list(keys), Runs(*np.zeros((3, 0), np.int64)))] if keys else []

    async def wanted_kinds(numbers: I64, _: I64) -> I64:
        found = await engine.segments.kinds.get(numbers)
        others = [
            kind for kind in distinct(found).tolist() if engine.segments.kind(kind).keys.isdisjoint(keys)
        ]
        return np.where(np.isin(found, others), -1, found)

    states = await version.states(numbers := matches.holders())
    if matches.twins.size or not (states & LIVE).all():
        matches, states = await _live(version, matches, wanted_kinds)
        numbers = matches.holders()
    kinds = await engine.segments.kinds.get(numbers)
    met = {kind: engine.segments.kind(kind) for kind in np.flatnonzero(np.bincount(kinds)).tolist()}
    groups: dict[tuple[int, ...], list[str]] = {}
    for key in keys:
        holders = tuple(
            number for number, kind in met.items() if key in kind.keys and kind.producer == producer
        )
        groups.setdefault(holders, []).append(key)
    is_masked, found = (states & MASKED).any(), []
    for holders, group in groups.items():
        own = matches
        if len(holders) < len(met):
            own = matches.take(np.isin(matches.numbers(), numbers[np.isin(kinds, holders)]))
        if is_masked:
            runs = await _held(version, _runs(rows, own))
        elif len(own.queries) * _ROWS_A_SCATTERED_MATCH > len(rows):
            runs = Runs.of(np.frombuffer(_scattered.place(rows.masks, rows.before, *own[:3]), np.int64))
        else:
            runs = _runs(rows, own)
        if not with_removals and any(met[kind].is_removal for kind in holders):
            stored = runs.expanded(len(rows))
            runs = Runs.of(stored * await engine.segments.have_values(stored))
        found.append((group, runs))
    return found


async def find_all(engine: Engine, version: Version, producer: str, rows: RowSet, matches: Matches) -> I64:
    """Every address at which a version holds a revision for these rows, be it overlaid or not."""
    families = (await complete_for(matches, version)).families()
    matches = matches.spread(families, np.flatnonzero(await version.are_live(families[1])))
    matches = matches.take(await version.are_live(matches.numbers()))
    kinds = await engine.segments.kinds.get(matches.numbers())
    own = [kind for kind in distinct(kinds).tolist() if engine.segments.kind(kind).producer == producer]
    runs = await _held(version, _runs(rows, matches.take(np.isin(kinds, own))))
    return ranges(runs.stored, runs.lengths)


async def _held(version: Version, runs: Runs) -> Runs:
    """The parts of these runs that no mask hides."""
    is_masked = await version.states(runs.stored >> POSITION_BITS) & MASKED != 0
    firsts, stored = (ranges(starts[is_masked], runs.lengths[is_masked]) for starts in runs[:2])
    held = await version.holds(stored)
    singles = firsts[held], stored[held], np.ones(np.count_nonzero(held), np.int64)
    return Runs(
        *(np.concatenate([whole[~is_masked], rest]) for whole, rest in zip(runs, singles, strict=True))
    )


def _runs(rows: RowSet, matches: Matches) -> Runs:
    """Each round takes the lowest run of bits from every match that has any left."""
    one, found = np.uint64(1), list[Runs]()
    left = matches.details & rows.masks[matches.queries]
    while not found or left.any():
        if not left.all():
            more = np.flatnonzero(left != 0)
            matches, left = matches.take(more), left[more]
        below = (left - one) & ~left
        rest = left & (left + below + one)
        firsts = rows.before[matches.queries] + np.bitwise_count(rows.masks[matches.queries] & below)
        stored = matches.addresses + np.bitwise_count(matches.details & below)
        found.append(Runs(firsts, stored, np.bitwise_count(left ^ rest).astype(np.int64)))
        left = rest
    return found[0] if len(found) == 1 else Runs(*map(np.concatenate, zip(*found, strict=True)))
