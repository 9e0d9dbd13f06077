"""Reading all the spans of many small objects with one read of each."""

from contextlib import suppress

from hedgerow.errors import Unavailable
from hedgerow.storage.gathering import SMALL_BYTES, get_many, get_small
from hedgerow.storage.objects import Bytes, Objects, Span, matches


class Prefetched:
    """Gives many spans of an object for one read. Each is checked, and one that fails is read again by itself."""

    def __init__(self, objects: Objects) -> None:
        self._objects = objects
        self._unchecked: dict[str, Bytes] = {}

    async def fetch(self, last_spans: dict[str, Span]) -> None:
        """Read each object from its start to the end of this span."""
        names = [name for name, span in last_spans.items() if span.object_bytes <= SMALL_BYTES]
        self._unchecked.update(small := await get_small(self._objects, names))
        last_spans = {name: span for name, span in last_spans.items() if name not in small}
        wanted = [
            (name, Span(0, span.offset + span.length, lambda _: True, span.object_bytes))
            for name, span in last_spans.items()
        ]
        with suppress(Unavailable):
            self._unchecked.update(zip(last_spans, await get_many(self._objects, wanted), strict=True))

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if span:
            data = bytes(self._unchecked.get(name, b"")[span.offset : span.offset + span.length])
            if matches(name, span, data):
                return data
        return await self._objects.get(name, span)
