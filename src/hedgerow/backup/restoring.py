"""Restoring a backup: by filling an empty store from its folder, or in place."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from itertools import compress
from typing import NoReturn

from msgspec import DecodeError
from msgspec.structs import replace

from hedgerow.api.outcomes import Copied
from hedgerow.backup import protocol
from hedgerow.backup.cut import (
    CHECKED,
    FOUND_BROKEN,
    LACKING,
    LACKING_OBJECTS,
    RESTORED,
    UNTIDY,
    changes_between,
)
from hedgerow.backup.destination import CheckedObjects
from hedgerow.backup.passes import Copier, Progress, singly
from hedgerow.backup.protocol import Exchange
from hedgerow.collect import keys, sparing
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.engine.identity import Incarnation
from hedgerow.engine.operations import directory
from hedgerow.errors import AlreadyExists, HedgerowError, InvalidInput, Unavailable, WrongStore
from hedgerow.format import check_version, records
from hedgerow.format.marks import HISTORY
from hedgerow.format.records import Epoch, decode, encode
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.objects import Bytes, Objects, passes
from hedgerow.storage.refs import BULK_KEYS, Refs, prefix_end

# ------------------------------------------------------------------------------------------------------------
# Filling an empty store from a folder: the side that has the folder.


async def restore(
    source: Exchange,
    objects: Objects,
    target: Exchange,
    reopen: Callable[[], Awaitable[None]],
    progress: Progress,
    is_harmed: Callable[[], Awaitable[bool]] | None = None,
) -> Copied:
    """`objects` are the source's. `reopen` returns once the target's processes have seen a change of its role.

    `is_harmed` checks a target that holds this cut already.
    """
    nonce = os.urandom(8).hex()

    async def lacking(names: Sequence[str]) -> list[str]:
        verdicts: list[bool] = []
        while left := list(names[len(verdicts) :]):
            verdicts += (await target(protocol.FindLacking(left), None))[0]
        return list(compress(names, verdicts))

    async def put(name: str, content: Bytes) -> None:
        await target(protocol.RestoreObject(nonce, name, first), protocol.as_data(content))

    copier = Copier(source, lacking, singly(put), objects, progress)
    cut = await copier.take_cut()
    first = cut.fingerprint()
    if (await target(protocol.BeginRestore(nonce, first), None))[0]:
        await reopen()
        cut = await copier.copy(cut)
        if copier.harm and not cut.is_lacking:  # Another backup may be whole, and needs an empty store.
            raise HedgerowError(f"the copy would lack {copier.harm}: run `hedgerow check` on it")
        held, _ = await target(protocol.ReadRefs(), None)
        changes = {key: value for key, value in changes_between(held, cut.values).items() if is_loaded(key)}
        for batch in transactions(changes):
            await target(protocol.RestoreRefs(nonce, batch), None)
        last = cut.values[records.STORE], cut.values[records.EPOCH]
        await target(protocol.FinishRestore(nonce, cut.fingerprint(), *last), None)
        await reopen()
    elif is_harmed and await is_harmed():  # An earlier run finished.
        await copier.copy(cut)
        if not copier.lacked and await is_harmed():
            raise HedgerowError(
                "the store was restored, and has since lost objects: run `hedgerow check` on it"
            )
    return copier.copied()


# ------------------------------------------------------------------------------------------------------------
# A restore, as the store that is filled sees it.
#
# From `begin` to `finish` no epoch is open, so nothing else can be published, and the record `ROLE` guards every step.
# `begin` writes that record as it closes the epochs, and adds its nonce once it knows that the store is still empty.
# Each of the two starts an incarnation, so no process that opened the store earlier can change it.
# The store keeps its own id, marks and tokens, and takes the secret with which the backup's ids were hashed.

_TRANSACTION_BYTES = 256 << 10
_READING_SECONDS = 1
_OBJECTS_A_STEP = 16
_OWN_KEYS = {records.STORE, records.EPOCH, records.ROLE, HISTORY, RESTORED}


def is_loaded(key: str) -> bool:
    """Whether the key is restored as it is. The others are the store's own, or are written by `finish`."""
    return key not in _OWN_KEYS and not key.startswith((records.OPEN, records.TOKEN))


def transactions(changes: Mapping[str, bytes | None]) -> Iterator[dict[str, bytes | None]]:
    batch: dict[str, bytes | None] = {}
    size_bytes = 0
    for key, value in changes.items():
        size_bytes += len(value or b"")
        if batch and (len(batch) == BULK_KEYS or size_bytes > _TRANSACTION_BYTES):
            yield batch
            batch, size_bytes = {}, len(value or b"")
        batch[key] = value
    if batch:
        yield batch


async def begin(engine: Engine, nonce: str, cut: bytes) -> bool:
    refs = engine.refs
    while True:
        role, restored, epoch = await refs.get(records.ROLE, RESTORED, records.EPOCH)
        assert epoch
        guards = {records.ROLE: role.revision if role else 0, records.EPOCH: epoch.revision}
        changes: dict[str, bytes | None] = {records.ROLE: _role(nonce)}
        if role is None or not role.value.startswith(records.RESTORING):
            if restored and restored.value == cut and not await _has_changed(engine, restored.revision):
                return False
            if name := await _any_ref(engine):
                raise _not_empty(name)
            closing = dict.fromkeys(records.OPEN + each for each in await keys.suffixes(refs, records.OPEN))
            await refs.commit(guards, closing | {records.ROLE: records.RESTORING})
            continue
        if role.value == records.RESTORING:
            if await _any_ref(engine):  # It was made just before the epochs closed.
                await refs.commit(guards, _back_in_service(decode(epoch.value, type=Epoch)))
                continue
            changes[records.STORE] = encode(engine.store.next())
        if await refs.commit(guards, changes):
            return True


async def refuse(engine: Engine) -> NoReturn:
    """The answer to any other request, from a process that opened the store during a restore."""
    if (await engine.refs.get(records.ROLE))[0]:
        raise WrongStore("the store's restore is not finished: wait for it, or run `hedgerow restore` again")
    raise Unavailable("the store has just been restored, and is starting again")


async def lacking(engine: Engine, names: Sequence[str]) -> list[bool]:
    """For as many of the first as can be read soon. A put that was cut short may have left too few copies."""
    objects, clock = engine.objects, asyncio.get_running_loop().time
    verdicts: list[bool] = []
    deadline = clock() + _READING_SECONDS
    while (step := names[len(verdicts) : len(verdicts) + _OBJECTS_A_STEP]) and clock() < deadline:
        found = await verify_copies(objects, step)
        verdicts += [
            bool(it.missing or it.damaged) or not it.is_covered for it in map(found.__getitem__, step)
        ]
    return verdicts


async def put(engine: Engine, nonce: str, cut: bytes, name: str, content: Bytes) -> None:
    if not await passes(name, None, content):
        raise InvalidInput(f"the data is not the object {name}")
    if not await _is_restored(engine, cut):
        await _require_turn(engine, nonce)
    await engine.objects.put(name, content)


async def load(engine: Engine, nonce: str, changes: Mapping[str, bytes | None]) -> None:
    if len(changes) > BULK_KEYS or not all(map(is_loaded, changes)):
        raise InvalidInput("these are too many keys, or some are not a backup's to restore")
    if not await engine.refs.commit({records.ROLE: _role(nonce)}, changes):
        raise _overtaken()


async def finish(engine: Engine, nonce: str, cut: bytes, store: bytes, epoch: bytes) -> None:
    try:
        theirs, newest = decode(store, type=Incarnation), decode(epoch, type=Epoch).number
    except DecodeError as error:
        raise InvalidInput(f"these are not the records of a store: {error}") from None
    check_version(theirs.version)
    if await _is_restored(engine, cut):
        return
    await _require_turn(engine, nonce)
    changes = {
        records.STORE: encode(replace(theirs, id=engine.store.id).next()),
        records.EPOCH: epoch,
        records.open_key(newest): b"",
        RESTORED: cut,
        keys.UNCHANGED: b"",
        records.ROLE: None,
        **await sparing.giving_up(engine.refs, engine.objects),
    }
    # In a new history, every index is made again from the log. This process ends too, so it is one transaction.
    guards = {records.ROLE: _role(nonce)}
    await identity.stamp(
        engine.refs, engine.objects, engine.store, accept=True, salvaged=True, guards=guards, beside=changes
    )


async def _is_restored(engine: Engine, cut: bytes) -> bool:
    if not cut:
        return False
    role, restored = await engine.refs.get(records.ROLE, RESTORED)
    return role is None and restored is not None and restored.value == cut


async def _any_ref(engine: Engine) -> str | None:
    found = await directory.Listing(engine).scan(records.REF, prefix_end(records.REF), 1)
    return found[0][0].removeprefix(records.REF) if found else None


def _not_empty(name: str) -> HedgerowError:
    return AlreadyExists(
        f"a restore needs an empty store, and this one has branches or pins, such as {name!r}"
    )


def _back_in_service(last: Epoch) -> dict[str, bytes | None]:
    epoch = replace(last, number=last.number + 1)
    return {records.ROLE: None, records.EPOCH: encode(epoch), records.open_key(epoch.number): b""}


async def _has_changed(engine: Engine, since: int) -> bool:
    """Each operation leaves a record, which stays until the archive has deleted `UNCHANGED` and added to the log.

    A store that an earlier release restored never had that key.
    """
    async for page in keys.pages(engine.refs, records.OP):
        if any(entry.revision > since for _, entry in page):
            return True
    unchanged, log_end = await engine.refs.get(keys.UNCHANGED, records.LOG_END)
    return not unchanged and log_end is not None and log_end.revision > since


async def _require_turn(engine: Engine, nonce: str) -> None:
    (role,) = await engine.refs.get(records.ROLE)
    if role is None or role.value != _role(nonce):
        raise _overtaken()


def _overtaken() -> HedgerowError:
    return AlreadyExists("another restore has taken over the store")


def _role(nonce: str) -> bytes:
    return records.RESTORING + b" " + nonce.encode()


# ------------------------------------------------------------------------------------------------------------
# Restoring a backup in place. That ends its repair by later runs, so it is first checked as a restore would.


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
