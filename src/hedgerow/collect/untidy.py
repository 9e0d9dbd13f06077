"""Notes of the old epochs in which garbage may still lie. A full collection lists no others."""

import os
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from hedgerow.collect import keys
from hedgerow.engine.core import Engine
from hedgerow.format.records import encode
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import MAP, Refs

_EPOCHS_A_NOTE = 256
DOUBT = "?"
"""It ends the key of a note that rests on no sign of garbage, and so can wait."""


async def note(refs: Refs, epochs: Iterable[int], ending: str = "") -> None:
    """A note that is repeated takes no more room."""
    await keys.write_paced(refs, _notes(epochs, ending).items())


async def machines(engine: Engine) -> int:
    """A number, never 0, that changes with the map, and whenever a voter stops or starts."""
    lives = await engine.lives() if engine.lives else []
    (stored,) = await engine.refs.get(MAP)
    return xxh3_64_intdigest(encode([sorted(it.id for it in lives if it), stored and stored.value])) | 1


@asynccontextmanager
async def meanwhile(refs: Refs, names: Iterable[str]) -> AsyncIterator[None]:
    """For work that stops naming these objects, and then deletes them. Its notes stay if it fails or crashes."""
    notes = _notes(map(epoch_of, names), os.urandom(8).hex())
    await keys.write_paced(refs, notes.items())
    yield
    await keys.delete_paced(refs, notes)


def _notes(epochs: Iterable[int], owner: str) -> dict[str, bytes]:
    ordered = sorted(set(epochs))
    values = (encode(ordered[at : at + _EPOCHS_A_NOTE]) for at in range(0, len(ordered), _EPOCHS_A_NOTE))
    return {keys.UNTIDY + xxh3_64_hexdigest(value) + owner: value for value in values}
