"""Opening and closing epochs, and the ledger of what each one published."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence

from hedgerow.collect import keys
from hedgerow.engine.coordination.lease import has_lapsed
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.landing.reservation import RESERVED, Notice
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.published import Ledger as Ledger
from hedgerow.format.published import ledger_key
from hedgerow.format.records import Epoch, SortedTable, decode, encode
from hedgerow.storage.objects import Bytes, object_name
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# Opening and closing epochs. Once an epoch is closed, nothing more of it can ever be published.


async def current(refs: Refs) -> Fence:
    epoch, revision = await keys.load(refs, records.EPOCH, Epoch(0))
    return Fence(epoch.number, revision)


async def oldest_open(refs: Refs) -> Fence:
    if not (found := await refs.scan(records.OPEN, records.open_key(10**10 - 1), 1)):
        raise Unavailable("no epoch is open, as in a store that is being restored")
    [(key, entry)] = found
    return Fence(int(key.removeprefix(records.OPEN)), entry.revision)


async def open_next(
    refs: Refs,
    archived: int = 0,
    beside: Callable[[int], Mapping[str, bytes]] = lambda _: {},
    parked: tuple[SortedTable, ...] = (),
    guards: Mapping[str, int] = {},
) -> Fence:
    """Open an epoch, atomically with the changes that `beside` gives for its number, unless a guard fails."""
    while True:
        last, revision = await keys.load(refs, records.EPOCH, Epoch(0))
        epoch = Epoch(last.number + 1, max(last.archived, archived), parked or last.parked, last.archived)
        changes = {records.EPOCH: encode(epoch), records.open_key(epoch.number): b"", **beside(epoch.number)}
        if opened := await refs.commit({records.EPOCH: revision, records.ROLE: 0, **guards}, changes):
            return Fence(epoch.number, opened)
        if (await refs.get(records.ROLE))[0]:
            raise Unavailable("the store is being restored")
        if guards and (await current(refs)).revision == revision:
            raise keys.Overtaken


async def close_before(refs: Refs, epoch: int) -> bool:
    """Close the epochs before this one, oldest first, as far as leases allow. Returns whether all are closed."""
    limit = await oldest_leased(refs, epoch)
    await _drop_abandoned_notices(refs)
    closing = [number for number in await keys.suffixes(refs, records.OPEN) if int(number) < limit]
    await keys.delete_paced(refs, (records.OPEN + number for number in closing))
    return limit == epoch


async def oldest_leased(refs: Refs, epoch: int) -> int:
    """The oldest epoch before this one that a living lease keeps open, or else this one. Lapsed leases are deleted."""
    leases = await keys.suffixes(refs, records.LEASE)

    async def allowed_by(name: str) -> int:
        key, wanted = records.LEASE + name, decode(leases[name].value, type=int)
        if wanted < epoch and await has_lapsed(refs, key, leases[name]):
            await refs.commit({key: leases[name].revision}, {key: None})
        return wanted if wanted < epoch and (await refs.get(key))[0] else epoch

    return min([epoch, *await map_limited(allowed_by, leases, 256)])


async def _drop_abandoned_notices(refs: Refs) -> None:
    """They may hold rows. One whose operation is too young for a lease only costs that another try."""
    async for page in keys.pages(refs, RESERVED):
        for key, posted in page:
            if not (await refs.get(decode(posted.value, type=Notice).lease))[0]:
                await refs.commit({key: posted.revision}, {key: None})


async def store_object(engine: Engine, data: Bytes) -> tuple[str, dict[str, int], dict[str, bytes | None]]:
    """Store an object of the collector's own. Returns its name, and the guards and changes that publish it."""
    fence = await current(engine.refs)
    name = object_name(fence.epoch, data)
    await engine.objects.put(name, data)
    return name, fence.guard(), {keys.PUBLISHED + name: b""}


# ------------------------------------------------------------------------------------------------------------
# Ledgers: for each swept epoch, the objects that were published in it. Anything else there is garbage for ever.

_INLINE_BYTES = 64 << 10
_MOST_INLINE_BYTES = 2 << 20
"""While there is no room for an object, since nothing is freed until the ledger is recorded."""
_LEDGERS_AT_ONCE = 64


async def prepare_ledger(engine: Engine, ledger: Ledger) -> tuple[dict[str, int], dict[str, bytes | None]]:
    """The guards and changes that record a ledger. A large one goes to an object, which the record names."""
    data = encode(ledger)
    if len(data) > _INLINE_BYTES:
        try:
            name, guards, changes = await store_object(engine, data)
            return guards, changes | {ledger_key(ledger.epoch): encode(name)}
        except Unavailable:
            if len(data) > _MOST_INLINE_BYTES:
                raise
    return {}, {ledger_key(ledger.epoch): data}


async def locate_ledgers(engine: Engine, swept: Sequence[int]) -> AsyncIterator[Ledger | str]:
    """The ledgers of swept epochs, or the names of the objects that hold them."""
    for start in range(0, len(swept), _LEDGERS_AT_ONCE):
        names = list(map(ledger_key, swept[start : start + _LEDGERS_AT_ONCE]))
        for name, stored in zip(names, await engine.read_settled(names), strict=True):
            if stored is None:
                raise Unavailable(f"the record {name} is missing")
            yield decode(stored, type=Ledger | str)


async def read_ledgers(engine: Engine, swept: Sequence[int]) -> AsyncIterator[Ledger]:
    async for located in locate_ledgers(engine, swept):
        yield await load_ledger(engine, located)


async def load_ledger(engine: Engine, located: Ledger | str) -> Ledger:
    return decode(await engine.objects.get(located), type=Ledger) if isinstance(located, str) else located
