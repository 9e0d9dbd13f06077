"""Sparing what was unpublished at a cold start.

The refs may have been put back meanwhile to just before their last writes, which no mark shows yet. Those writes then
look like a crashed writer's, and their objects are all that the newer refs need to bring them back. The newer refs
also name tables of refs and blocks of the log, which the collector may replace meanwhile.

No clock says which writes came before the start. A folder's process knows which packs are its own, and whether it has
looked. A cluster notes which of its members' processes were running at the last look.
"""

import asyncio
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary, WeakSet

import msgspec
from msgspec import DecodeError
from msgspec.structs import replace

from hedgerow.collect import epochs, keys, retention
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Packs
from hedgerow.engine.sorted_tables import Node
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import pack, segment, shelves
from hedgerow.format.published import Ledger
from hedgerow.format.records import decode, encode
from hedgerow.storage.copies import Mending
from hedgerow.storage.objects import (
    Absent,
    Objects,
    Partial,
    complete,
    epoch_of,
    epoch_prefix,
    hash_of,
    prefix_of,
)
from hedgerow.storage.refs import Entry, Refs
from hedgerow.util.tasks import map_limited

SPARED = "collector/spared"
REPLACED = SPARED + "/"
"""For each replaced object of the collector's own that newer refs may name, the time from which it is garbage."""
GIVEN_UP = "collector/given-up"
"""The starts of the hashes of the objects that were there at the last `accept-refs`."""
SPARED_SECONDS = 7 * 86400
_READS_AT_ONCE = 32
_MOST_NAMED = 4096
"""With more, their epochs are spared whole."""
_MOST_GIVEN_UP = 32768
_START_BYTES = 8
_PARTIAL_SECONDS = 10
_LOST_EPOCHS = 256
"""More than can open between two stamps. Full collections in a row open 50 a second at most."""

_have_looked: WeakSet[Packs] = WeakSet()
"""One for each opening of a store."""
_partial_since: WeakKeyDictionary[Packs, float] = WeakKeyDictionary()


class Spared(msgspec.Struct, frozen=True, array_like=True):
    """What may belong to lost writes, though no mark says so."""

    accepted: float = 0
    looked: float = 0
    """Only earlier releases use these two times."""
    until: dict[str, float] = {}
    """For each such object, or the prefix of a whole epoch, the time from which it is garbage."""
    lives: list[int] = []
    """Those of the members at the last look."""
    garbage: list[str] = []
    """Objects of swept epochs that are there only because of `until`."""
    ahead: int = 0
    """The first epoch to open after the last look that spared whole ones. All that it publishes is new work."""
    own_epoch: int = 0
    own_until: float = 0
    """The collector's own objects up to that epoch are kept until this time, if they are replaced."""

    def end_of(self, name: str) -> float:
        return max(self.until.get(name, 0), self.until.get(prefix_of(name), 0))


async def spared(engine: Engine, start: str = "") -> Callable[[str], bool]:
    """A test for the names that have this start."""
    record, _ = await keys.load(engine.refs, SPARED, Spared())
    now = (await engine.now()).timestamp() if record.until or record.own_until else 0
    names = {name for name, until in record.until.items() if until > now}
    if record.own_until > now:
        names.update(name for name, _, until in await _replaced(engine.refs, start) if until > now)
    names |= await retention.kept_replaced(engine, start)
    return lambda name: name in names or prefix_of(name) in names


async def spare_replaced(engine: Engine, names: Sequence[str]) -> None:
    """Call it before the refs stop naming these objects of the collector's own."""
    record, _ = await keys.load(engine.refs, SPARED, Spared())
    old = [name for name in names if epoch_of(name) <= record.own_epoch or prefix_of(name) in record.until]
    if old and record.own_until > (await engine.now()).timestamp():
        await keys.write_paced(engine.refs, ((REPLACED + name, encode(record.own_until)) for name in old))


async def forget_ended(engine: Engine) -> None:
    """A full collection calls it before it deletes. Only that can tell which of these objects were replaced."""
    await map_limited(
        lambda guard: engine.refs.commit(guard, dict.fromkeys(guard)), await _ended(engine), keys.LANES
    )


async def _ended(engine: Engine) -> list[dict[str, int]]:
    found = await _replaced(engine.refs)
    now = (await engine.now()).timestamp() if found else 0
    return [{REPLACED + name: revision} for name, revision, until in found if until <= now]


async def _replaced(refs: Refs, start: str = "") -> list[tuple[str, int, float]]:
    """Names, revisions and times. The time is up for those from before the last `accept-refs`."""
    found = await keys.suffixes(refs, REPLACED + start)
    (given_up,) = await refs.get(GIVEN_UP) if found else [None]
    since = given_up.revision if given_up else 0
    return [
        (start + rest, entry.revision, decode(entry.value, type=float) if entry.revision > since else 0)
        for rest, entry in found.items()
    ]


async def not_spared(engine: Engine, names: Sequence[str]) -> list[str]:
    """The part of this garbage that no lost write, nor other refs of this store, could use. It notes the rest."""
    prefixes = set(map(prefix_of, names))
    start = prefixes.pop() if len(prefixes) == 1 else ""
    is_spared = await spared(engine, start)
    if not (doubtful := set(filter(is_spared, names))):
        return list(names)
    record, revision = await keys.load(engine.refs, SPARED, Spared())
    swept = await _last_swept(engine.refs)
    later = sorted(epoch for epoch in set(map(epoch_of, doubtful)) if 0 < record.ahead <= epoch <= swept)
    own = (
        {name for name, _, _ in await _replaced(engine.refs, start)}
        | await retention.kept_replaced(engine, start)
        if later
        else set()
    )
    async for published in epochs.read_ledgers(engine, later):
        doubtful -= published.names() - record.until.keys() - own
    # One of a later epoch may yet be written again.
    final = {name for name in doubtful if 0 < epoch_of(name) <= swept}
    if isinstance(engine.objects, Mending):
        doubtful.difference_update(await engine.objects.remains(sorted(final)))
    new = sorted(filter(record.end_of, final.intersection(doubtful).difference(record.garbage)))
    if (noted := replace(record, garbage=[*record.garbage, *new][:_MOST_NAMED])) != record:
        await engine.refs.commit({SPARED: revision}, {SPARED: encode(noted)})
    return [name for name in names if name not in doubtful]


async def count_garbage(engine: Engine) -> int:
    """How many objects, at the least, are there only because a lost write may need them."""
    record, _ = await keys.load(engine.refs, SPARED, Spared())
    now = (await engine.now()).timestamp() if record.garbage else 0
    return sum(record.end_of(name) > now for name in record.garbage)


async def has_ended(engine: Engine, entry: Entry, since: float) -> bool:
    """Whether the time is up for anything that was spared at this moment."""
    record = decode(entry.value, type=Spared)
    if record.own_until and await _ended(engine):
        return True
    ends = [end for end in record.until.values() if end - SPARED_SECONDS <= since < end]
    return bool(ends) and min(ends) <= (await engine.now()).timestamp()


async def was_unpublished(refs: Refs, name: str) -> bool:
    """Whether this object is there only because it is spared.

    That a look spared it does not say so: it also spares parts, and what is about to be published.
    """
    return name in (await keys.load(refs, SPARED, Spared()))[0].garbage


async def giving_up(refs: Refs, objects: Objects) -> dict[str, bytes | None]:
    """The changes after which nothing is spared, and no object that is there now is a sign of a lost write."""
    swept = await _last_swept(refs)
    starts: list[bytes] = []
    for epoch in await objects.epochs():
        if epoch > swept and len(starts) < _MOST_GIVEN_UP:
            starts += map(_start, await objects.names(epoch))
    return {SPARED: encode(Spared()), GIVEN_UP: encode(starts[:_MOST_GIVEN_UP])}


class Look:
    """One look for lost writes. It must come before the first sweep after a cold start."""

    def __init__(self, engine: Engine, last: Spared, revision: int) -> None:
        self._engine = engine
        self._last = last
        self._revision = revision

    @classmethod
    async def if_due(cls, engine: Engine) -> "Look | None":
        """None is due if there has been one since the refs started, or while no object is deleted anyway."""
        if engine.lives is None or engine.commits.packs in _have_looked:
            return None
        last, revision = await keys.load(engine.refs, SPARED, Spared())
        lives = await engine.lives()
        noted = replace(last, lives=[life.id for life in lives if life])
        unbroken = [life for life in lives if life and (life.is_first or life.id in last.lives)]
        if 2 * len(unbroken) > len(lives):
            if any(life and not life.is_first and life.id not in last.lives for life in lives):
                await engine.refs.commit({SPARED: revision}, {SPARED: encode(noted)})
            return None
        if (await identity.survey(engine.refs, engine.objects, engine.store)).kept:
            return None
        return cls(engine, noted, revision)

    async def spare(self, unpublished: list[str], first_epoch: int) -> None:
        """A lost write leaves a pack, or only a segment if its pack was inline in the lost refs. A lost round may leave
        an object of the collector's own.

        Without such a sign, none of these is spared. If the listing stays partial, the unswept epochs are, whole.
        """
        engine = self._engine
        now = (await engine.now()).timestamp()
        until = {name: end for name, end in self._last.until.items() if end > now}
        ahead, kept = self._last.ahead, list[str]()
        current = (await epochs.current(engine.refs)).epoch
        if self._stays_partial(unpublished):
            unswept, ahead = range(first_epoch, current + _LOST_EPOCHS), current + 1
            kept = [*map(epoch_prefix, unswept), *map(prefix_of, unpublished)]
            until |= dict.fromkeys(kept, now + SPARED_SECONDS)
        elif await _has_sign(engine, complete(unpublished)):
            is_many = len(until) + len(unpublished) > _MOST_NAMED
            kept = list(map(prefix_of, unpublished)) if is_many else unpublished
            if is_many:
                ahead = (await epochs.current(engine.refs)).epoch + 1
            until = dict.fromkeys(kept, now + SPARED_SECONDS) | until
        garbage = [name for name in self._last.garbage if name in until or prefix_of(name) in until]
        record = replace(self._last, until=until, garbage=garbage, ahead=ahead)
        if kept or engine.commits.packs.may_inline:  # A merge whose pack was inline leaves no sign.
            record = replace(record, own_epoch=current, own_until=now + SPARED_SECONDS)
        await keys.swap(engine.refs, {SPARED: self._revision}, {SPARED: encode(record)})
        if not engine.commits.packs.may_inline:
            _have_looked.add(engine.commits.packs)

    def _stays_partial(self, listing: list[str]) -> bool:
        """After a cold start without a dead machine, no node catches up. The op records must not wait for that."""
        packs, now = self._engine.commits.packs, asyncio.get_running_loop().time()
        if isinstance(listing, Partial):
            return now - _partial_since.setdefault(packs, now) > _PARTIAL_SECONDS
        _partial_since.pop(packs, None)
        return False


async def _has_sign(engine: Engine, unpublished: list[str]) -> bool:
    given_up = set((await keys.load(engine.refs, GIVEN_UP, list[bytes]()))[0] if unpublished else ())
    names = [name for name in unpublished if _start(name) not in given_up]
    for start in range(0, len(names), _READS_AT_ONCE):
        if any(await map_limited(partial(_is_sign, engine), names[start : start + _READS_AT_ONCE])):
            return True
    return False


async def _is_sign(engine: Engine, name: str) -> bool:
    packs = engine.commits.packs
    try:
        data = await engine.objects.get(name)
    except Absent:
        return False
    except Unavailable:  # It may have been one.
        return True
    if segment.made_at(data) is not None:
        return packs.may_inline
    with suppress(DecodeError, HedgerowError):  # It is another kind of object.
        return bool(pack.decode(name, data).commits) and not packs.is_own(name)
    with suppress(DecodeError, zlib.error):
        return bool(decode(zlib.decompress(data), type=Node))
    with suppress(DecodeError):
        return bool(decode(data, type=list[segment.Segment | None]))
    with suppress(DecodeError):
        return bool(decode(data, type=Ledger))
    return data[: len(shelves.MAGIC)] == shelves.MAGIC


async def _last_swept(refs: Refs) -> int:
    (entry,) = await refs.get(keys.SWEPT)
    return int(decode(entry.value)[0]) if entry else 0


def _start(name: str) -> bytes:
    return hash_of(name)[:_START_BYTES]
