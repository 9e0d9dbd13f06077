"""Making objects that were stored earlier as safe as a put would."""

from collections.abc import Collection

from hedgerow.storage.copies import Copies, verify_copies
from hedgerow.storage.objects import Objects
from hedgerow.util.tasks import map_limited

_OBJECTS_A_CALL = 8
_CALLS_AT_ONCE = 4


async def secure(objects: Objects, names: Collection[str]) -> dict[str, Copies]:
    """Verify all that is stored of these, and put again any that is not covered. Returns those that cannot be read."""
    lost: dict[str, Copies] = {}

    async def verify(batch: list[str]) -> None:
        for name, copies in (await verify_copies(objects, batch)).items():
            if not copies.is_readable:
                lost[name] = copies
            elif not copies.is_covered:
                await objects.put(name, await objects.get(name))

    listed = sorted(names)
    batches = (listed[at : at + _OBJECTS_A_CALL] for at in range(0, len(listed), _OBJECTS_A_CALL))
    await map_limited(verify, batches, _CALLS_AT_ONCE)
    return lost
