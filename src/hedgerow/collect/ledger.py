"""Ledgers: for each swept epoch, the objects that were published in it. Anything else there is garbage for ever."""

from collections.abc import AsyncIterator, Sequence

from hedgerow.collect import epochs
from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.format.published import Ledger as Ledger
from hedgerow.format.published import ledger_key
from hedgerow.format.records import decode, encode

_INLINE_BYTES = 64 << 10
_MOST_INLINE_BYTES = 2 << 20
"""While there is no room for an object, since nothing is freed until the ledger is recorded."""
_LEDGERS_AT_ONCE = 64


async def prepare(engine: Engine, ledger: Ledger) -> tuple[dict[str, int], dict[str, bytes | None]]:
    """The guards and changes that record a ledger. A large one goes to an object, which the record names."""
    data = encode(ledger)
    if len(data) > _INLINE_BYTES:
        try:
            name, guards, changes = await epochs.store_object(engine, data)
            return guards, changes | {ledger_key(ledger.epoch): encode(name)}
        except Unavailable:
            if len(data) > _MOST_INLINE_BYTES:
                raise
    return {}, {ledger_key(ledger.epoch): data}


async def locate(engine: Engine, swept: Sequence[int]) -> AsyncIterator[Ledger | str]:
    """The ledgers of swept epochs, or the names of the objects that hold them."""
    for start in range(0, len(swept), _LEDGERS_AT_ONCE):
        names = list(map(ledger_key, swept[start : start + _LEDGERS_AT_ONCE]))
        for name, stored in zip(names, await engine.read_settled(names), strict=True):
            if stored is None:
                raise Unavailable(f"the record {name} is missing")
            yield decode(stored, type=Ledger | str)


async def read(engine: Engine, swept: Sequence[int]) -> AsyncIterator[Ledger]:
    async for located in locate(engine, swept):
        yield await load(engine, located)


async def load(engine: Engine, located: Ledger | str) -> Ledger:
    return decode(await engine.objects.get(located), type=Ledger) if isinstance(located, str) else located
