"""Forgetting the bundles that other refs have freed. They are caches, but `check` counts all that the refs list."""

from msgspec.structs import replace

from hedgerow.collect import keys, mark
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.bundle import BundleList, parts_of


async def forget(engine: Engine) -> None:
    for producer in await keys.suffixes(engine.refs, records.BUNDLE):
        while not await _forget_in(engine, records.BUNDLE + producer):
            pass


async def _forget_in(engine: Engine, key: str) -> bool:
    """A part that is only out of reach goes too, which costs speed. The bundler retires the others of its bundle."""
    listing, revision = await keys.load(engine.refs, key, BundleList())
    if not (lost := set(await mark.unlisted(engine, listing.objects))):
        return True
    objects = tuple(name for name in listing.objects if name not in lost)
    bundles = tuple(each for each in listing.bundles if lost.isdisjoint(parts_of([each])))
    changes = {records.RETIRED + name: b"" for name in sorted(lost)}
    changes[key] = records.encode(replace(listing, objects=objects, bundles=bundles))
    return bool(await engine.refs.commit({key: revision}, changes))
