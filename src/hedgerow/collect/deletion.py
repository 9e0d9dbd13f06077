"""Deleting objects, and noting the old epochs in which garbage may still lie."""

import os
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from hedgerow.collect import keys, retention, sparing
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.format.records import encode
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import MAP, Refs

# ------------------------------------------------------------------------------------------------------------
# The collector's one way to delete objects: only while all of them are this store's, and known to its refs.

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
    free = (
        [] if found.kept else await retention.not_held(engine.refs, await sparing.not_spared(engine, names))
    )
    for at in range(0, len(free), _NAMES_AT_ONCE):
        await engine.objects.delete(free[at : at + _NAMES_AT_ONCE])
    if left := set(names).difference(free if misses(engine.objects) == missed else ()):
        left -= await retention.kept_replaced(engine)  # Those are retired again.
        await note_untidy(engine.refs, map(epoch_of, left))
    return len(free)


async def delete_others(engine: Engine, epoch: int, kept: set[str]) -> int:
    """Delete all but these objects of a closed epoch."""
    return await delete(engine, [name for name in await engine.objects.names(epoch) if name not in kept])


# ------------------------------------------------------------------------------------------------------------
# Notes of the old epochs in which garbage may still lie. A full collection lists no others.

_EPOCHS_A_NOTE = 256
DOUBT = "?"
"""It ends the key of a note that rests on no sign of garbage, and so can wait."""


async def note_untidy(refs: Refs, epochs: Iterable[int], ending: str = "") -> None:
    """A note that is repeated takes no more room."""
    await keys.write_paced(refs, _notes(epochs, ending).items())


async def machines_stamp(engine: Engine) -> int:
    """A number, never 0, that changes with the map, and whenever a voter stops or starts."""
    lives = await engine.lives() if engine.lives else []
    (stored,) = await engine.refs.get(MAP)
    return xxh3_64_intdigest(encode([sorted(it.id for it in lives if it), stored and stored.value])) | 1


@asynccontextmanager
async def noting_untidy(refs: Refs, names: Iterable[str]) -> AsyncIterator[None]:
    """For work that stops naming these objects, and then deletes them. Its notes stay if it fails or crashes."""
    notes = _notes(map(epoch_of, names), os.urandom(8).hex())
    await keys.write_paced(refs, notes.items())
    yield
    await keys.delete_paced(refs, notes)


def _notes(epochs: Iterable[int], owner: str) -> dict[str, bytes]:
    ordered = sorted(set(epochs))
    values = (encode(ordered[at : at + _EPOCHS_A_NOTE]) for at in range(0, len(ordered), _EPOCHS_A_NOTE))
    return {keys.UNTIDY + xxh3_64_hexdigest(value) + owner: value for value in values}
