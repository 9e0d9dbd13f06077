"""The commit that an id names, whole or short.

An id is its pack's name and then a position, so the commits that landed together differ only at the end. A short
id is therefore a prefix, which may be followed by a dot and the position.
"""

from contextlib import suppress

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.storage.objects import Absent, epoch_of

_MOST_OBJECTS_READ = 16
_MOST_SHOWN = 4


async def resolve_commit(engine: Engine, text: str) -> Pointer:
    commit_id = text if limits.COMMIT_ID.fullmatch(text) else await _expand(engine, text)
    name, _ = pack.split(commit_id)
    _, (condemned,), (gone,) = await engine.read([records.CONDEMNED + name], [records.GONE + name])
    if gone is not None:
        raise NotFound(f"the commit {commit_id} was collected, because no branch or pin held it")
    if condemned:
        raise Unavailable(f"the collector is checking whether any branch or pin holds the commit {commit_id}")
    try:
        await engine.commits.get(commit_id)
    except Absent:
        raise NotFound(f"there is no commit {commit_id}") from None
    return commit_id


async def _expand(engine: Engine, text: str) -> Pointer:
    """An id starts with its epoch, so only that epoch's objects are listed."""
    found: list[Pointer] = []
    if short := limits.SHORT_COMMIT_ID.fullmatch(text):
        start = short["start"]
        epoch = epoch_of(start)
        stored = {
            *await engine.commits.packs.riding(range(epoch, epoch + 1)),
            *await engine.objects.names(epoch),
        }
        names = sorted(name for name in stored if name.startswith(start[: len(name)]))
        if len(names) > _MOST_OBJECTS_READ:
            raise InvalidInput(f"{text} is too short to name one commit")
        for name in names:
            with suppress(NotFound, Absent):  # It is no pack, or has just been collected.
                ids = (pack.pointer(name, at) for at in range(len((await engine.commits.pack(name)).commits)))
                found += [each for each in ids if limits.abbreviates(text, each)]
    if not found:
        raise NotFound(f"there is no branch, pin or commit {text!r}")
    if len(found) > 1:
        shown = ", ".join(map(limits.short_commit_id, found[:_MOST_SHOWN]))
        raise InvalidInput(f"{text} could be any of {len(found)} commits, such as {shown}")
    return found[0]
