"""Restoring a backup in place. That ends its repair by later runs, so it is first checked as a restore would."""

from hedgerow.backup.checked import CheckedObjects
from hedgerow.backup.cut import CHECKED, FOUND_BROKEN, LACKING, LACKING_OBJECTS, UNTIDY
from hedgerow.backup.passes import Copier, singly
from hedgerow.backup.protocol import Exchange
from hedgerow.collect import sparing
from hedgerow.engine import identity
from hedgerow.errors import HedgerowError, Unavailable, WrongStore
from hedgerow.format import records
from hedgerow.storage.refs import Refs


async def promote(itself: Exchange, refs: Refs, objects: CheckedObjects) -> tuple[str, int]:
    """Make a backup a store of its own, in a new history. Returns what its refs lack, and its count of lost objects."""
    if (found := await identity.read(refs)) is None:
        raise WrongStore(identity.UNFINISHED)
    if found.role == records.RESTORING:
        raise WrongStore("the store's restore is not finished: run `hedgerow restore` again, from its backup")
    if found.role != records.BACKUP:
        return "", 0
    lacking, noted, found_broken = await refs.get(LACKING, LACKING_OBJECTS, FOUND_BROKEN)
    harm = (lacking.value.decode() or "audio of some branches or pins") if lacking else ""
    lost = int(noted.value) if noted else 0
    if not await objects.inspect(refs, reads_all=False):
        lacked, (harm, lost) = lost, await _losses(itself, objects)
        if harm and not (found_broken or (lacking and 0 < lost <= lacked)):
            await refs.commit({}, {FOUND_BROKEN: b""})
            raise HedgerowError(
                f"the backup lacks {harm}. Put its files back, or back up to it again. "
                "To make a store of what is left, repeat this restore"
            )
    given_up = await sparing.giving_up(refs, objects)
    await identity.stamp(refs, objects, found.store, accept=True, salvaged=True, beside=given_up)
    notes = records.ROLE, UNTIDY, CHECKED, LACKING, LACKING_OBJECTS, FOUND_BROKEN
    await refs.commit({}, dict.fromkeys(notes))
    return harm, lost


async def _losses(itself: Exchange, objects: CheckedObjects) -> tuple[str, int]:
    """What its refs lack, if anything, and how many lost objects its commits name, if that can be told."""
    copier = Copier(itself, objects.lacking, singly(objects.put), objects, lambda _: None)
    try:
        await copier.copy(await copier.take_cut())
    except Unavailable:
        raise
    except HedgerowError as error:
        return f"what its branches or pins need ({error})", 0
    return copier.harm, copier.lacked
