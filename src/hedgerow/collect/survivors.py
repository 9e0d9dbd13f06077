"""What the last full collection left, so that the next does not ask again about every pack that was ever collected.

It keeps a digest of each epoch's surviving packs. All the others of those epochs are gone, which never changes.
So an epoch whose marked packs have the same digest holds nothing to condemn.
"""

from contextlib import suppress

import msgspec
from xxhash import xxh3_128_digest

from hedgerow.collect import epochs, keys, replaced, sparing
from hedgerow.collect.ledger import Names
from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import decode, encode
from hedgerow.storage.objects import Lost

KEY = "root/survivors"
_INLINE_EPOCHS = 2000


class Survivors(msgspec.Struct, frozen=True, array_like=True):
    """A `Root`."""

    objects: list[str] = []
    """If the digests are many, the object that holds this record with them."""
    before: int = 1
    digests: dict[int, bytes] = {}
    """For each epoch before that one which has survivors."""


async def epochs_to_search(engine: Engine, marked: Names, before: int) -> list[int]:
    """Those that may hold a pack which is neither marked nor gone."""
    last, _ = await keys.load(engine.refs, KEY, Survivors())
    try:
        last = decode(await engine.objects.get(last.objects[0]), type=Survivors) if last.objects else last
    except Lost:
        last = Survivors()
    now = _digests(marked, last.before)
    changed = (epoch for epoch in {*now, *last.digests} if now.get(epoch) != last.digests.get(epoch))
    return [epoch for epoch in (*sorted(changed), *range(last.before, before)) if epoch < before]


async def record(engine: Engine, marked: Names, before: int) -> None:
    """Call it once every unmarked pack of the earlier epochs is gone. If it gives up, the last record stays true."""
    last, revision = await keys.load(engine.refs, KEY, Survivors())
    survivors = Survivors([], before, _digests(marked, before))
    guards: dict[str, int] = {}
    changes: dict[str, bytes | None] = {}
    if len(survivors.digests) > _INLINE_EPOCHS:
        try:
            name, guards, changes = await epochs.store_object(engine, encode(survivors))
        except Unavailable:  # There may be no room until the collection has deleted.
            return
        survivors = Survivors([name])
    if last.objects:
        await sparing.spare_replaced(engine, last.objects)
        changes |= replaced.keeping(engine, last.objects)
    changes |= {KEY: encode(survivors), **{records.RETIRED + name: b"" for name in last.objects}}
    with suppress(keys.Overtaken):
        await keys.swap(engine.refs, guards | {KEY: revision}, changes)


def _digests(packs: Names, before: int) -> dict[int, bytes]:
    held = (epoch for epoch in packs.epochs() if epoch < before)
    return {epoch: xxh3_128_digest("".join(sorted(packs.of(epoch))).encode()) for epoch in held}
