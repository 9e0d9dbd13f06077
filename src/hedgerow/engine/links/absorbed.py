"""The places that links name, and reading rows that may have links.

A row of the hidden branch only says where bytes were stored. If they are lost, the link counts as never absorbed.
"""

import re
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.limits import ABSORBED
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import Runs
from hedgerow.engine.data.segments import Types
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations import directory
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import payloads
from hedgerow.format.claims import I64, NO_SEGMENTS, POSITION_BITS, Claims, Mask, claim_ids, distinct, grouped
from hedgerow.format.payloads import APART, LINK, UNREAD, Link, stays_inside
from hedgerow.format.records import PLACE, ref_in
from hedgerow.format.states import SEEN
from hedgerow.storage.copies import Copies, verify_copies
from hedgerow.storage.objects import Lost, Objects
from hedgerow.storage.refs import Refs, scan_prefix
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# Reading rows that may have links. A payload is what was absorbed for its link, or is left to the reader.

SET_ASIDE = "damaged-audio"
_LEAST_PLACED_BYTES = 512 << 10

_Unreadable: TypeAlias = Callable[[Objects, Collection[str]], Awaitable[Mapping[str, Copies]]]


async def take(engine: Engine, addresses: I64, types: Types, as_places: bool = False) -> dict[str, pa.Array]:
    return await gather(engine, Runs.of(addresses), len(addresses), types, as_places)


async def gather(
    engine: Engine, runs: Runs, count: int, types: Types, as_places: bool = False
) -> dict[str, pa.Array]:
    """`Segments.gather`, with the column `LINK` too if some payloads are for the reader to fetch.

    With `as_places`, the column `APART` stands for the payloads that lie apart, if they are worth further requests.
    """
    found = await engine.segments.gather_stored(runs, count, types)
    if (apart := found.pop(APART, None)) is None:
        return found
    linked = payloads.links_among(apart)
    if as_places and not linked and _are_worth_requests(apart):
        return found | {APART: apart}
    own = payloads.without(apart, linked) if linked else apart
    found["payload"] = await engine.segments.payloads({"payload": found["payload"], APART: own})
    if not linked:
        return found
    rows = np.zeros(count, np.int64)
    rows[list(linked)] = await find_anywhere(engine, list(linked.values()))
    if rows.any():
        try:
            kept = await engine.segments.take(rows, {"payload": pa.binary()})
        except Lost:
            rows[await are_lost(engine, rows, _unreadable)] = 0
            kept = await engine.segments.take(rows, {"payload": pa.binary()})
        found["payload"] = values.canonical(pc.coalesce(kept["payload"], found["payload"]))
    if left := {at: link for at, link in linked.items() if not rows[at]}:
        found[LINK] = await _unread(engine, runs.expanded(count), left)
    return found


def _are_worth_requests(apart: pa.Array) -> bool:
    return len(apart) - apart.null_count > 1 and bool(payloads.sizes(apart).sum() >= _LEAST_PLACED_BYTES)


async def links_at(engine: Engine, addresses: I64) -> dict[int, bytes]:
    """The links of these rows, by their indexes. Address 0 has none, nor has a row that was collected."""
    numbers = addresses >> POSITION_BITS
    entries = await engine.log.get(distinct(numbers[addresses != 0]).tolist())
    if not (linking := [number for number, segment in entries.items() if segment.has_links]):
        return {}
    at = np.flatnonzero(np.isin(numbers, linking))
    apart = (await engine.segments.take(addresses[at], {APART: pa.binary()}))[APART]
    return {int(at[index]): link for index, link in payloads.links_among(apart).items()}


async def left(engine: Engine, addresses: I64, at_head: str | None = None) -> dict[int, bytes]:
    """Those of `links_at` that are not absorbed."""
    linked = await links_at(engine, addresses)
    rows = await find(engine, list(linked.values()), at_head)
    return {at: link for (at, link), row in zip(linked.items(), rows, strict=True) if not row}


async def unread_among(engine: Engine, addresses: I64, with_absorbed: bool = False) -> pa.Table:
    """The "address" and "unread" of those of these rows whose payloads only their sources have."""
    unread = await _unread(engine, addresses, await left(engine, addresses, "" if with_absorbed else None))
    return pa.table({"address": addresses, "unread": unread}).drop_null()


async def head(engine: Engine) -> str:
    """That of the hidden branch, or empty text if nothing was ever absorbed."""
    ref = ref_in((await directory.read(engine, [ABSORBED])).entries[ABSORBED])
    return ref.head if ref else ""


async def _heads(engine: Engine) -> list[str]:
    entries = (await directory.read(engine, [ABSORBED, SET_ASIDE])).entries
    hidden, aside = (ref_in(entries[name]) for name in (ABSORBED, SET_ASIDE))
    is_untouched = aside and aside.line == line_aside(aside.head)
    return [ref.head for ref in (hidden, aside if is_untouched else None) if ref]


def line_aside(head: str) -> str:
    """It names the head, so that nothing which a user writes to that branch can pass for a link's audio."""
    return f"{ABSORBED}\t{head}"


async def find(engine: Engine, wanted: Sequence[bytes], at_head: str | None = None) -> I64:
    """The address of the row that says where each link's bytes are, or 0."""
    if not (wanted and (commit := await head(engine) if at_head is None else at_head)):
        return np.zeros(len(wanted), np.int64)
    return await _find(engine, wanted, commit, _held)


async def find_anywhere(engine: Engine, wanted: Sequence[bytes]) -> I64:
    """As `find`, but also among the rows that were released or set aside as lost, in case they are back.

    No check or backup vouches for those, so they only serve to read the bytes.
    """
    rows = np.zeros(len(wanted), np.int64)
    for commit in await _heads(engine):
        if len(at := np.flatnonzero(rows == 0)):
            rows[at] = await _find(engine, [wanted[each] for each in at.tolist()], commit, _ever_held)
    return rows


async def _held(engine: Engine, hidden: Version, claims: Claims) -> I64:
    return (await look_up(engine, hidden, claims))[0]


async def _ever_held(engine: Engine, hidden: Version, claims: Claims) -> I64:
    """The row that it holds for each id, or else the last that it held."""
    rows = np.zeros(len(claims.keys), np.int64)
    if not hidden.manifest.last:
        return rows
    matches = await engine.index.probe(claims, hidden.manifest.last)
    held = await lookup.find_rows(hidden, matches._replace(lacking=NO_SEGMENTS), len(rows))
    if held.all():
        return held
    every = matches.spread()
    is_seen = await hidden.states(every.numbers()) & SEEN != 0
    np.maximum.at(rows, every.queries[is_seen], every.addresses[is_seen])
    if not rows.all() and len(matches.lacking):
        unindexed = await engine.log.get(
            matches.lacking[await hidden.states(matches.lacking) & SEEN != 0].tolist()
        )
        names = {each.object for each in unindexed.values()}
        if len(await _unreadable(engine.objects, names)) < len(names):
            raise Unavailable("the index has yet to read a list of absorbed audio that is back")
    return np.where(held != 0, held, rows)


async def _find(
    engine: Engine,
    wanted: Sequence[bytes],
    commit: str,
    look: Callable[[Engine, Version, Claims], Awaitable[I64]],
) -> I64:
    ids = pa.array(map(payloads.absorbed_id, wanted), pa.string()).dictionary_encode()
    claims = claim_ids(engine.store.secret, ids.dictionary)
    rows = np.zeros(len(claims.keys), np.int64)
    with suppress(Lost):
        rows = await look(engine, await engine.commits.version(commit), claims)
    confirmed, present = np.zeros_like(rows), np.flatnonzero(rows)

    async def confirm(at: I64) -> None:
        with suppress(Lost):
            if not (await lookup.ids_at(engine, rows[at])).equals(ids.dictionary.take(at)):
                raise Unavailable("the index led to the audio of another link")
            confirmed[at] = rows[at]

    if len(present):
        await confirm(present)
        if not confirmed.any():
            await map_limited(confirm, [present[at] for _, at in grouped(rows[present] >> POSITION_BITS)])
    found: I64 = confirmed[ids.indices.to_numpy()]
    return found


async def look_up(engine: Engine, hidden: Version, claims: Claims) -> tuple[I64, I64]:
    """The rows with these ids, and the segments of the branch that were lost before the index read them."""
    if not hidden.manifest.last:
        return np.zeros(len(claims.keys), np.int64), NO_SEGMENTS
    matches = await engine.index.probe(claims, hidden.manifest.last)
    rows = await lookup.find_rows(hidden, matches._replace(lacking=NO_SEGMENTS), len(claims.keys))
    lacking = matches.lacking
    return rows, lacking[await hidden.are_live(lacking)] if len(lacking) else lacking


async def are_lost(engine: Engine, rows: I64, unreadable: _Unreadable) -> Mask:
    """Which of these rows of the hidden branch lie in an object that is `unreadable`, or have audio in one."""
    numbers = rows >> POSITION_BITS
    entries = await engine.segments.entries(distinct(numbers[rows != 0]).tolist())
    lost = await unreadable(engine.objects, {each.object for each in entries.values()})
    found: Mask = np.isin(numbers, [number for number, each in entries.items() if each.object in lost])
    aparts = (await engine.segments.take(rows * ~found, {APART: pa.binary()}))[APART].to_pylist()
    parts = [{name.hex() for _, name, *_ in payloads.places(each)} if each else set() for each in aparts]
    lost = await unreadable(engine.objects, set[str]().union(*parts))
    found |= np.array([not each.isdisjoint(lost) for each in parts], bool)
    return found


async def _unreadable(objects: Objects, names: Collection[str]) -> dict[str, Copies]:
    """Unlike `secure` it writes nothing, which a reader may not."""
    found = await verify_copies(objects, sorted(names)) if names else {}
    return {name: copies for name, copies in found.items() if not copies.is_readable}


async def _unread(engine: Engine, addresses: I64, linked: Mapping[int, bytes]) -> pa.Array:
    names = [Link.decode(link).place for link in linked.values()]
    roots = await roots_of(engine.refs, set(names))
    ids = await lookup.ids_at(engine, addresses[list(linked)])
    columns = ids, pa.array(linked.values(), pa.binary()), pa.array(map(roots.get, names), pa.string())
    order = np.full(len(addresses), -1)
    order[list(linked)] = np.arange(len(linked))
    return pa.StructArray.from_arrays(columns, type=UNREAD).take(pa.array(order, mask=order < 0))


# ------------------------------------------------------------------------------------------------------------
# The folders and buckets that an administrator has named. A name can be moved, and is never taken away.

_BUCKET = re.compile(r"s3://[A-Za-z0-9][\w.-]*(/.*)?", re.ASCII)


async def listed(refs: Refs) -> dict[str, tuple[str, int]]:
    """Each name's root and revision."""
    found = await scan_prefix(refs, PLACE)
    return {key.removeprefix(PLACE): (entry.value.decode(), entry.revision) for key, entry in found}


async def roots_of(refs: Refs, names: Collection[str]) -> dict[str, str]:
    return {name: root for name, (root, _) in (await listed(refs)).items() if name in names}


async def require(refs: Refs, names: Collection[str]) -> None:
    if names and (unknown := set(names) - (await roots_of(refs, names)).keys()):
        raise InvalidInput(f"no place is named {min(unknown)!r:.200}: see `hedgerow link add`")


async def name(refs: Refs, name: str, root: str, revision: int) -> None:
    """The `revision` that the caller saw keeps a late try from undoing a later move."""
    limits.check_plain_name("the place's name", name)
    below = root.removeprefix("s3:/") if _BUCKET.fullmatch(root) else root
    if not (below.startswith("/") and stays_inside(below[1:])):
        raise InvalidInput(
            f"a place is the whole path of a folder below /, or s3://bucket/prefix, not {root!r:.200}"
        )
    is_done = await refs.commit({PLACE + name: revision}, {PLACE + name: root.encode()})
    if not is_done and await roots_of(refs, [name]) != {name: root}:
        raise InvalidInput(f"the name {name!r} was given another place meanwhile")
