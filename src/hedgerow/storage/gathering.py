"""Reading many objects, or spans of them, at once."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import TypeAlias

from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.util.tasks import map_eagerly

Wanted: TypeAlias = tuple[str, Span | None]

READS_AT_ONCE = 32


class Gathering(ABC):
    """Objects for which one call for many reads costs less than a call for each."""

    @abstractmethod
    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]: ...


async def get_many(objects: Objects, wanted: Sequence[Wanted]) -> list[Bytes]:
    """What `get` gives for each, or the first failure. The caller bounds the bytes, since all are held at once."""
    if len(wanted) == 1:
        return [await objects.get(*wanted[0])]
    if isinstance(objects, Gathering):
        return await objects.get_many(wanted)
    return await map_eagerly(lambda each: objects.get(*each), wanted, READS_AT_ONCE)
