"""Filling an empty store from a folder: the side that has the folder."""

import os
from collections.abc import Awaitable, Callable, Sequence
from itertools import compress

from hedgerow.api.outcomes import Copied
from hedgerow.backup import protocol
from hedgerow.backup.cut import changes_between
from hedgerow.backup.filling import is_loaded, transactions
from hedgerow.backup.passes import Copier, Progress, singly
from hedgerow.backup.protocol import Exchange
from hedgerow.errors import HedgerowError
from hedgerow.format import records
from hedgerow.storage.objects import Bytes, Objects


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
