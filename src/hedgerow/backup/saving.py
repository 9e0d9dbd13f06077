"""Bringing a backup up to date. It changes from one whole cut to the next in a single transaction."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import lru_cache
from itertools import groupby

from msgspec.structs import replace

from hedgerow.api.outcomes import Copied
from hedgerow.backup import increments, losses
from hedgerow.backup.contents import Readable
from hedgerow.backup.cut import (
    CHECKED,
    LACKING,
    LACKING_OBJECTS,
    UNTIDY,
    Cut,
    Values,
    changes_between,
    read_all,
)
from hedgerow.backup.destination import CheckedObjects
from hedgerow.backup.increments import Lacking
from hedgerow.backup.passes import Copier, Progress, fetch_some, singly
from hedgerow.backup.protocol import Exchange
from hedgerow.collect.names import Names
from hedgerow.engine import identity
from hedgerow.errors import HedgerowError, InvalidInput, WrongStore
from hedgerow.format import marks, records
from hedgerow.storage.objects import Absent, Bytes, Lost, Objects, Span, epoch_of
from hedgerow.storage.refs import Refs

_WALK_SECONDS = 1e-4
"""About what following a whole cut takes, for each entry of its log."""
_KEEP = "Keep it, and back up to a new folder"


async def save(
    source: Exchange,
    refs: Refs,
    objects: Objects,
    lacking: Lacking,
    inspect: Callable[[], Awaitable[bool]],
    progress: Progress,
) -> Copied:
    """`refs` must take a transaction of any size, as a folder's do, and nobody else may write to them meanwhile.

    `inspect` is called once they are known to be a backup's, and says whether its objects are unchanged.
    """
    folder = objects if isinstance(objects, CheckedObjects) else None
    copier = Copier(
        source, lacking, folder.put_unsynced if folder else singly(objects.put), objects, progress
    )
    cut, held = await copier.take_cut(), await read_all(refs)
    held.pop(CHECKED, None)
    base = Cut(held) if held.get(records.ROLE) == records.BACKUP else None
    if folder:
        folder.may_join = cut.store.version >= 5  # Earlier releases would open it, and miss those objects.
    if base:
        cut = await _between_collections(copier, cut)
        with suppress(Lost):  # This only leaves the folder untouched. The test below decides.
            await _require_operations(base, cut, _Either(objects, source))
    if (base and UNTIDY in held) or held.get(records.ROLE) == records.UNFINISHED:
        await increments.delete(objects, base, cut, _Either(objects, source))
    before = await _begin(refs, objects, held, cut)
    is_sound = await inspect() and UNTIDY not in held

    def base_for(cut: Cut) -> Cut | None:
        return base if base and is_sound and cut.can_build_on(base) else None

    cut = await copier.copy(cut, base_for)
    if base and copier.harm and not base.is_lacking:
        raise HedgerowError(f"the backup is whole, and would then lack {copier.harm}. {_KEEP}")
    if base:
        try:
            await _require_operations(base, cut, objects)
        except Lost as error:
            raise WrongStore(f"it is too damaged to tell what it holds, since {error}. {_KEEP}") from None
    if folder:
        await folder.sync_all()
    notes = {LACKING: copier.harm, LACKING_OBJECTS: copier.lacked}
    noted = {key: str(value).encode() for key, value in notes.items() if value}
    clips = await losses.count(source, objects, cut)
    await _publish(refs, objects, before, cut, {**_decided(cut, copier.needed), **noted})
    if copier.dropped is None:
        await _delete_all_but(objects, copier.needed)
    else:
        spare = groupby(sorted(copier.dropped), epoch_of)
        await objects.delete(
            [n for epoch, names in spare for n in sorted(set(names) - copier.needed.of(epoch))]
        )
        for epoch in copier.brought.epochs() if copier.passes > 1 else ():
            await objects.delete(sorted(copier.brought.of(epoch) - copier.needed.of(epoch)))
    if folder:
        await folder.join_loose()
        await folder.record(refs)  # While it is untidy, or the last run's sums could vouch for this one.
    if cut is cut.original:  # The next run must not build on one that was amended.
        await refs.commit({}, {UNTIDY: None})
    return replace(copier.copied(), linked=clips)


async def _between_collections(copier: Copier, cut: Cut) -> Cut:
    """No run builds on a cut in which a collection is deciding. So it waits for as long as that would cost."""
    pause_seconds = 0.25
    while cut.is_deciding and pause_seconds < _WALK_SECONDS * cut.log_end:
        await asyncio.sleep(pause_seconds)
        cut, pause_seconds = await copier.take_cut(), 2 * pause_seconds
    return cut


async def _begin(refs: Refs, objects: Objects, held: Values, cut: Cut) -> Values:
    """Returns what the refs now hold."""
    if held.get(records.ROLE) in (records.BACKUP, records.UNFINISHED):
        await refs.commit({}, {UNTIDY: b""})
        return {**held, UNTIDY: b""}
    # Opening a folder founds a store in it. One that was never used may go.
    is_used = any(key.startswith((records.OP, records.REF, records.LOG, records.ROLE)) for key in held)
    is_source = held.get(records.STORE) == cut.values[records.STORE]
    if is_used or is_source or await identity.any_object(objects):
        raise InvalidInput("it holds a store that is not a backup; give the backup a folder of its own")
    await refs.commit({}, changes_between(held, unfinished := {records.ROLE: records.UNFINISHED}))
    return unfinished


async def _publish(refs: Refs, objects: Objects, held: Values, cut: Cut, values: Values) -> None:
    """The new mark comes first, so that whichever refs a crash leaves have theirs."""
    mark = cut.history.mark.name
    await objects.put_mark(mark)
    wanted = {**values, records.ROLE: records.BACKUP, UNTIDY: b""}
    await refs.commit({}, changes_between(held, wanted))
    await objects.delete_marks([it.name for it in marks.parse(await objects.marks()) if it.name != mark])


def _decided(cut: Cut, needed: Names) -> Values:
    """Nothing collects in a backup. So a condemned pack is spared here if another reaches it, and else is gone."""
    values, reached = dict(cut.values), lru_cache(1)(needed.of)
    for name in sorted(cut.condemned_packs()):
        del values[records.CONDEMNED + name]
        if name not in reached(epoch_of(name)):
            values[records.GONE + name] = b""
    return values


async def _delete_all_but(objects: Objects, needed: Names) -> None:
    for epoch in await objects.epochs():
        await objects.delete(sorted(set(await objects.names(epoch)) - needed.of(epoch)))


async def _require_operations(base: Cut, cut: Cut, objects: Readable) -> None:
    """A restored store has an id of its own, and the secret of its backup."""
    if cut.store.secret != base.store.secret:
        raise WrongStore(f"it is a backup of store {base.store.id}, not of store {cut.store.id}")
    if lost := await increments.lost_since(base, cut, objects):
        raise WrongStore(
            f"it holds writes that the store lacks ({len(lost):,}, such as the op id {lost[0]!r}), since the "
            f"store has gone back in time or was restored from another backup. {_KEEP}"
        )


class _Either:
    """Reads from the folder, or else from the store. It writes nothing."""

    def __init__(self, folder: Objects, source: Exchange) -> None:
        self._folder = folder
        self._source = source
        self._fetched: dict[str, Bytes | None] = {}
        """Only the last, since a segment is read in several spans."""

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if name not in self._fetched:
            with suppress(Lost):
                return await self._folder.get(name, span)
            self._fetched = dict(await fetch_some(self._source, [name]))
        if (data := self._fetched[name]) is None:
            raise Absent(f"there is no object {name}")
        return data[span.offset : span.offset + span.length] if span else data
