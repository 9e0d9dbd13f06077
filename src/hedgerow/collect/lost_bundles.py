"""Forgetting the bundles, the compacted rows and the index's runs that other refs have freed.

They are caches, but `check` counts all that the refs list.
"""

from msgspec.structs import replace

from hedgerow.collect import compaction, keys, mark
from hedgerow.engine.core import Engine
from hedgerow.format import index_runs, records
from hedgerow.format.bundle import BundleList, parts_of


async def forget(engine: Engine) -> None:
    for producer in await keys.suffixes(engine.refs, records.BUNDLE):
        while not await _forget_in(engine, records.BUNDLE + producer):
            pass
    lost = set(await mark.unlisted(engine, await compaction.objects(engine)))
    await compaction.drop_objects(engine, lost.__contains__)
    for entry in (await keys.suffixes(engine.refs, index_runs.PREFIX)).values():
        run = records.decode(entry.value, type=index_runs.StoredRun)
        if await mark.unlisted(engine, run.objects):
            await engine.refs.commit({run.key: entry.revision}, run.dropping())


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
