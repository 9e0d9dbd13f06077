"""Keeping the tables of refs and blocks of the log that were replaced lately.

Older refs may be put back. They name those, and without one no parked ref, or no row at all, can be read.
It is done as far as there is room. Refs that are too old even so are not accepted.
"""

from collections.abc import Iterable

from hedgerow.collect import keys
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.format.records import decode, encode
from hedgerow.storage.objects import Objects, epoch_of
from hedgerow.storage.refs import BULK_KEYS
from hedgerow.storage.reserve import Filling

KEPT_SECONDS = 7 * 86400
MOST_KEPT = 4096


async def keeping(engine: Engine, names: Iterable[str]) -> dict[str, bytes | None]:
    """The changes that keep these. A table's may come before it is dropped, and all others' with that."""
    if engine.lives is None:  # The refs are on no disk, so nobody has a copy.
        return {}
    now = (await engine.now()).timestamp()
    return {keys.REPLACED + name: encode(now) for name in names}


async def kept(engine: Engine, start: str = "") -> set[str]:
    """Those whose names have this start."""
    found = await keys.suffixes(engine.refs, keys.REPLACED + start) if engine.lives else {}
    return {start + rest for rest in found}


async def make_room(engine: Engine, objects: Objects) -> None:
    """A full collection calls it before it deletes. Its own puts tell nothing, since they may use the reserve."""
    is_short = await kept(engine) and isinstance(objects, Filling) and await objects.is_short_of_room()
    await release(engine, 0 if is_short else None)


async def release(engine: Engine, most: int | None = None) -> None:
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
