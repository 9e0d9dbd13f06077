"""Making objects that were stored earlier as safe as a put would."""

from collections.abc import Collection
from contextvars import ContextVar

from hedgerow.storage.cold import putting_cold
from hedgerow.storage.copies import Copies, verify_copies
from hedgerow.storage.objects import Objects
from hedgerow.util.tasks import map_limited

_OBJECTS_A_CALL = 8
_CALLS_AT_ONCE = 4

_is_again = ContextVar("is_again", default=False)


def is_again() -> bool:
    """Whether most holders have what is being put, so that it pays them to look before they write."""
    return _is_again.get()


async def secure(objects: Objects, names: Collection[str]) -> dict[str, Copies]:
    """Verify all that is stored of these, and put again any that is not covered. Returns those that cannot be read."""
    lost: dict[str, Copies] = {}

    async def verify(batch: list[str]) -> None:
        for name, copies in (await verify_copies(objects, batch)).items():
            if not copies.is_readable:
                lost[name] = copies
            elif not copies.is_covered:
                await _put_again(objects, name)

    listed = sorted(names)
    batches = (listed[at : at + _OBJECTS_A_CALL] for at in range(0, len(listed), _OBJECTS_A_CALL))
    await map_limited(verify, batches, _CALLS_AT_ONCE)
    return lost


async def _put_again(objects: Objects, name: str) -> None:
    data, token = await objects.get(name), _is_again.set(True)
    try:
        with putting_cold():
            await objects.put(name, data)
    finally:
        _is_again.reset(token)
