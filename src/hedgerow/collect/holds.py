"""A backup's hold on the objects of its instant. The collector does all else meanwhile, and deletes them afterwards.

No promise rests on a hold: a backup that loses one only needs another pass.
"""

from collections.abc import Sequence

from hedgerow.collect import keys
from hedgerow.engine.coordination.lease import has_lapsed
from hedgerow.format.records import decode, encode
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import Entry, Refs
from hedgerow.util.tasks import map_limited


async def renew(refs: Refs, name: str, epoch: int) -> None:
    """Keep the objects of this epoch and the earlier ones. Epoch 0 gives the hold up."""
    await refs.commit({}, {keys.HOLD + name: encode(epoch) if epoch else None})


async def release_lapsed(refs: Refs) -> None:
    async def watch(hold: tuple[str, Entry]) -> None:
        if await has_lapsed(refs, key := keys.HOLD + hold[0], hold[1]):
            await refs.commit({key: hold[1].revision}, {key: None})

    await map_limited(watch, (await keys.suffixes(refs, keys.HOLD)).items())


async def not_held(refs: Refs, garbage: Sequence[str]) -> Sequence[str]:
    """What may be deleted now. For any other, a full collection becomes due."""
    if not (holds := await keys.suffixes(refs, keys.HOLD)):
        return garbage
    newest = max(decode(each.value, type=int) for each in holds.values())
    free = [name for name in garbage if epoch_of(name) > newest]
    if len(free) < len(garbage):
        await refs.commit({keys.WITHHELD: 0}, {keys.WITHHELD: b""})
    return free
