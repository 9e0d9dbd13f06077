"""What the collector must keep for now: a backup's objects, tables that were just replaced, and uploads' parts."""

import asyncio
from collections.abc import Iterable, Sequence

from hedgerow.collect import keys
from hedgerow.engine.coordination import lease
from hedgerow.engine.coordination.lease import has_lapsed
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.format.records import decode, encode
from hedgerow.storage.objects import Objects, epoch_of
from hedgerow.storage.refs import BULK_KEYS, Entry, Refs
from hedgerow.storage.reserve import Filling
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# A backup's hold on the objects of its instant. The collector does all else meanwhile, and deletes them afterwards.
#
# No promise rests on a hold: a backup that loses one only needs another pass.


async def renew_hold(refs: Refs, name: str, epoch: int) -> None:
    """Keep the objects of this epoch and the earlier ones. Epoch 0 gives the hold up."""
    await refs.commit({}, {keys.HOLD + name: encode(epoch) if epoch else None})


async def release_lapsed_holds(refs: Refs) -> None:
    async def watch(hold: tuple[str, Entry]) -> None:
        if await has_lapsed(refs, key := keys.HOLD + hold[0], hold[1]):
            await refs.commit({key: hold[1].revision}, {key: None})

    await map_limited(watch, (await keys.suffixes(refs, keys.HOLD)).items())


async def not_held(refs: Refs, garbage: Sequence[str]) -> Sequence[str]:
    """What may be deleted now. For any other, a full collection becomes due."""
    if not (holds := await keys.suffixes(refs, keys.HOLD)):
        return garbage
    newest = max(decode(each.value, type=int) for each in holds.values())
    free = [name for name in garbage if epoch_of(name) > newest]
    if len(free) < len(garbage):
        await refs.commit({keys.WITHHELD: 0}, {keys.WITHHELD: b""})
    return free


# ------------------------------------------------------------------------------------------------------------
# Keeping the tables of refs and blocks of the log that were replaced lately.
#
# Older refs may be put back. They name those, and without one no parked ref, or no row at all, can be read.
# It is done as far as there is room. Refs that are too old even so are not accepted.

KEPT_SECONDS = 7 * 86400
MOST_KEPT = 4096


async def keeping_replaced(engine: Engine, names: Iterable[str]) -> dict[str, bytes | None]:
    """The changes that keep these. A table's may come before it is dropped, and all others' with that."""
    if engine.lives is None:  # The refs are on no disk, so nobody has a copy.
        return {}
    now = (await engine.now()).timestamp()
    return {keys.REPLACED + name: encode(now) for name in names}


async def kept_replaced(engine: Engine, start: str = "") -> set[str]:
    """Those whose names have this start."""
    found = await keys.suffixes(engine.refs, keys.REPLACED + start) if engine.lives else {}
    return {start + rest for rest in found}


async def make_room(engine: Engine, objects: Objects) -> None:
    """A full collection calls it before it deletes. Its own puts tell nothing, since they may use the reserve."""
    is_short = (
        await kept_replaced(engine) and isinstance(objects, Filling) and await objects.is_short_of_room()
    )
    await release_replaced(engine, 0 if is_short else None)


async def release_replaced(engine: Engine, most: int | None = None) -> None:
    """Retire those whose time is up, and all but the latest."""
    found = await keys.suffixes(engine.refs, keys.REPLACED) if engine.lives else {}
    latest = sorted(found, key=lambda name: -found[name].revision)[: MOST_KEPT if most is None else most]
    now = (await engine.now()).timestamp() if latest else 0
    staying = (n for n in latest if abs(now - decode(found[n].value, type=float)) < KEPT_SECONDS)
    if not (ended := sorted(found.keys() - set(staying))):
        return
    in_use = set(await directory.objects(engine, set(map(epoch_of, ended)).__contains__))
    for start in range(0, len(ended), step := max(1, BULK_KEYS // 2)):
        batch = ended[start : start + step]
        retired = {records.RETIRED + name: b"" for name in batch if name not in in_use}
        await engine.refs.commit({}, {**retired, **dict.fromkeys(keys.REPLACED + name for name in batch)})


# ------------------------------------------------------------------------------------------------------------
# Which parts a full collection must leave alone, since an upload may still want them.

_WATCH_SECONDS = 0.5


async def oldest_upload(refs: Refs, before: int) -> int:
    """The epoch in which the oldest upload that still moves began, if it is before this one. Others lose their leases.

    No promise rests on it: a write finds out if its parts were taken, and its client sends them again.
    """
    silent = await keys.suffixes(refs, records.UPLOAD)
    for _ in range(int(lease.LAPSE_SECONDS / _WATCH_SECONDS)):
        if not silent:
            break
        await asyncio.sleep(_WATCH_SECONDS)
        now = await keys.suffixes(refs, records.UPLOAD)
        before = min(
            [before, *(decode(e.value, type=int) for name, e in silent.items() if now.get(name) != e)]
        )
        silent = {name: entry for name, entry in silent.items() if now.get(name) == entry}
    await keys.delete_paced(refs, (records.UPLOAD + name for name in silent))
    return before
