"""Bringing a backup up to date. It changes from one whole cut to the next in a single transaction."""

from collections.abc import Awaitable, Callable, Sequence

from hedgerow.api.outcomes import Copied
from hedgerow.backup import contents
from hedgerow.backup.checked import CheckedObjects
from hedgerow.backup.cut import CHECKED, UNTIDY, Cut, Values, changes_between, read_all
from hedgerow.backup.passes import Copier, Progress, singly
from hedgerow.backup.protocol import Exchange
from hedgerow.collect import keys
from hedgerow.collect.ledger import Names
from hedgerow.engine import identity
from hedgerow.errors import InvalidInput, WrongStore
from hedgerow.format import marks, records
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs

Lacking = Callable[[Sequence[str]], Awaitable[list[str]]]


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
    is_unchanged = False

    def base_for(cut: Cut) -> Cut | None:
        if base and not cut.follows(base):
            raise _refusal(cut, base)
        return base if base and cut.shares_history(base) and is_unchanged else None

    folder = objects if isinstance(objects, CheckedObjects) else None
    copier = Copier(
        source, lacking, folder.put_unsynced if folder else singly(objects.put), objects, progress
    )
    cut, held = await copier.take_cut(), await read_all(refs)
    held.pop(CHECKED, None)
    base = Cut(held) if held.get(records.ROLE) == records.BACKUP else None
    base_for(cut)
    before = await _begin(refs, objects, held, cut)
    is_unchanged = await inspect()
    cut = await copier.copy(cut, base_for)
    if base and not await contents.logs_agree(cut, base, objects):
        raise _refusal(cut, base)
    if folder:
        await folder.sync_all()
    await _publish(refs, objects, before, cut)
    if not (earlier := base_for(cut)) or UNTIDY in held or copier.passes > 1 or _has_collected(earlier, cut):
        await _delete_all_but(objects, cut)
    else:
        replaced = set(earlier.epoch.parked) - set(cut.epoch.parked)
        await objects.delete(await contents.table_objects(objects, replaced))
    await refs.commit({}, {UNTIDY: None})
    return Copied(copier.objects, copier.size_bytes)


async def promote(refs: Refs, objects: Objects) -> None:
    """Make a backup a store of its own, in a new history."""
    if (found := await identity.read(refs)) and found.role == records.BACKUP:
        await identity.stamp(refs, objects, found.store, accept=True, salvaged=True)
        await refs.commit({}, {records.ROLE: None, UNTIDY: None, CHECKED: None})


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


async def _publish(refs: Refs, objects: Objects, held: Values, cut: Cut) -> None:
    """The new mark comes first, so that whichever refs a crash leaves have theirs."""
    mark = cut.history.mark.name
    await objects.put_mark(mark)
    wanted = cut.values | {records.ROLE: records.BACKUP, UNTIDY: b""}
    await refs.commit({}, changes_between(held, wanted))
    await objects.delete_marks([it.name for it in marks.parse(await objects.marks()) if it.name != mark])


def _has_collected(base: Cut, cut: Cut) -> bool:
    return base.values.get(keys.FULL_REPORT) != cut.values.get(keys.FULL_REPORT)


async def _delete_all_but(objects: Objects, cut: Cut) -> None:
    needed = Names()

    async def note(names: Sequence[str]) -> None:
        needed.update(names)

    await contents.walk(cut, None, objects, note)
    for epoch in await objects.epochs():
        await objects.delete(sorted(set(await objects.names(epoch)) - needed.of(epoch)))


def _refusal(cut: Cut, base: Cut) -> WrongStore:
    if cut.store.secret != base.store.secret:
        return WrongStore(f"it is a backup of store {base.store.id}, not of store {cut.store.id}")
    return WrongStore(
        "it holds writes that the store lacks, since the store has gone back in time or was restored from "
        "another backup. Keep it, and back up to a new folder"
    )
