"""The collector's one way to delete objects: only while all of them are this store's, and known to its refs."""

from collections.abc import Sequence

from hedgerow.collect import holds, replaced, sparing, untidy
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import epoch_of

_NAMES_AT_ONCE = 4096


async def why_kept(engine: Engine) -> str:
    """What waits for an operator's decision, if anything."""
    return (await identity.survey(engine.refs, engine.objects, engine.store)).kept


async def delete(engine: Engine, names: Sequence[str]) -> int:
    """Returns how many went. Whoever else wrote one of them had left a mark before, which is looked for now.

    If any may be left, a full collection comes back to its epoch.
    """
    if not names:
        return 0
    found, missed = await identity.survey(engine.refs, engine.objects, engine.store), misses(engine.objects)
    if found.identity.role:
        return 0
    free = [] if found.kept else await holds.not_held(engine.refs, await sparing.not_spared(engine, names))
    for at in range(0, len(free), _NAMES_AT_ONCE):
        await engine.objects.delete(free[at : at + _NAMES_AT_ONCE])
    if left := set(names).difference(free if misses(engine.objects) == missed else ()):
        left -= await replaced.kept(engine)  # Those are retired again.
        await untidy.note(engine.refs, map(epoch_of, left))
    return len(free)


async def delete_others(engine: Engine, epoch: int, kept: set[str]) -> int:
    """Delete all but these objects of a closed epoch."""
    return await delete(engine, [name for name in await engine.objects.names(epoch) if name not in kept])
