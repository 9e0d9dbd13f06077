"""The collector's one way to delete objects: only while all of them are this store's, and known to its refs."""

from collections.abc import Sequence

from hedgerow.collect import holds, sparing
from hedgerow.engine import identity
from hedgerow.engine.core import Engine


async def why_kept(engine: Engine) -> str:
    """What waits for an operator's decision, if anything."""
    return (await identity.survey(engine.refs, engine.objects, engine.store)).kept


async def delete(engine: Engine, names: Sequence[str]) -> int:
    """Returns how many went. Whoever else wrote one of them had left a mark before, which is looked for now."""
    if not names:
        return 0
    found = await identity.survey(engine.refs, engine.objects, engine.store)
    if found.kept or found.identity.role:
        return 0
    if names := await holds.not_held(engine.refs, await sparing.not_spared(engine, names)):
        await engine.objects.delete(names)
    return len(names)


async def delete_others(engine: Engine, epoch: int, kept: set[str]) -> int:
    """Delete all but these objects of a closed epoch."""
    return await delete(engine, [name for name in await engine.objects.names(epoch) if name not in kept])
