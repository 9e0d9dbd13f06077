"""Says whose an object is, by the store's own records. A rebuild is owed only to what was published."""

import asyncio
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from hedgerow.cluster.indexing import ClusterIndex
from hedgerow.cluster.node.map_copies import connect, learn_from_others
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.replicas import open_objects
from hedgerow.cluster.settings import config
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.collect import sparing, tally
from hedgerow.collect.mark import gone
from hedgerow.collect.published import published
from hedgerow.collect.sweep import was_left_out
from hedgerow.engine.core import Engine
from hedgerow.errors import HedgerowError
from hedgerow.format import records
from hedgerow.storage.objects import epoch_of

LIMIT_S = 60
CONFIRMED = "CONFIRMED: it is published, and not collected"
COLLECTED = "once published, and then collected"
TORN = "never published: its epoch was swept without it"
UNDECIDED = "not published so far: its epoch is open"
UNKNOWN = "of unknown standing"


def ask(folder: Path, names: Collection[str]) -> dict[str, str]:
    """`folder` is the operator's."""
    try:
        return asyncio.run(_ask(config.load(folder / "cluster.toml"), names)) if names else {}
    except (HedgerowError, TimeoutError) as error:
        return dict.fromkeys(names, f"{UNKNOWN}: {error!r}")


async def _ask(cluster: config.Cluster, names: Collection[str]) -> dict[str, str]:
    me = replace(cluster.nodes[0], id="outsider", name="outsider", storage=False, refs=False)
    peers, refs = connect(cluster, me)
    try:
        async with asyncio.timeout(LIMIT_S), Supervisors(Secrets(cluster.secrets).client_context()) as others:
            await learn_from_others(cluster, peers.live, others)
            objects = open_objects(cluster, me, peers)
            engine = await Engine.open(
                refs, objects, 1 << 26, lambda it, _: ClusterIndex(peers, it.store.name)
            )
            return await standings(engine, names)
    finally:
        await peers.close()


async def standings(engine: Engine, names: Collection[str]) -> dict[str, str]:
    live = {name async for name in published(engine) if name in names}
    own = {name async for some in (await tally.Counts.load(engine)).objects() for name in some}
    collected, is_spared = await gone(engine, names), await sparing.spared(engine)

    async def standing(name: str) -> str:
        keys = records.PACK + name, records.RETIRED + name, records.open_key(epoch_of(name))
        inline, is_retired, is_open = await engine.refs.get(*keys)
        facts = {
            COLLECTED: name in collected,
            CONFIRMED: name in live,
            "the collector's counts": name in own,
            "a pack that is still inline in the refs": inline,
            "replaced, and due to be deleted": is_retired,
            TORN: await was_left_out(engine, name),
            UNDECIDED: is_open,
            "named by no record now": True,
        }
        return next(filter(facts.get, facts)) + ", and spared after a cold start" * is_spared(name)

    return {name: await standing(name) for name in names}
