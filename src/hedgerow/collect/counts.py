"""A sorted map of whole numbers that full collections hand on. Reading or changing a few costs the same at any size.

The latest changes lie in its record, and the rest in a table that shares most of its objects with the one before.
"""

from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress

import msgspec

from hedgerow.collect import deletion, epochs, keys, untidy
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.sorted_tables import SortedTables, TableEditor
from hedgerow.errors import Unavailable
from hedgerow.format.records import SortedTable, decode, encode
from hedgerow.storage.objects import Lost
from hedgerow.util.tasks import map_eagerly

INLINE_KEYS = 2000
_MOST_INLINE_KEYS = 30_000
"""While there is no room for objects."""
_CACHE_BYTES = 32 << 20


class Miscounted(Exception):
    """The counts cannot be used any more, and must be made again from the whole history."""


class Stored(msgspec.Struct, frozen=True, array_like=True):
    root: str = ""
    recent: dict[str, int] = {}


class Counts:
    """An absent key has 0."""

    def __init__(self, engine: Engine, stored: Stored, revision: int) -> None:
        self.is_new = not revision
        self._engine = engine
        self._tables = SortedTables(engine.objects, _CACHE_BYTES)
        self._root, self._recent = stored.root, dict(stored.recent)
        self._revision = revision
        self._has_room = True

    @classmethod
    async def load(cls, engine: Engine) -> "Counts":
        return cls(engine, *await keys.load(engine.refs, keys.COUNTS, Stored()))

    def update(self, values: Mapping[str, int]) -> None:
        self._recent.update(values)

    async def get(self, wanted: Sequence[str]) -> list[int]:
        async def stored(key: str) -> int:
            return _number(await self._tables.get([SortedTable(self._root, 0)], key))

        unknown = sorted({key for key in wanted if key not in self._recent}) if self._root else []
        with _whole():
            found = dict(zip(unknown, await map_eagerly(stored, unknown, keys.LANES), strict=True))
        return [self._recent.get(key) or found.get(key, 0) for key in wanted]

    async def suffixes(self, prefix: str) -> list[str]:
        """The keys that have this prefix, without it, in order."""
        found = {key: value async for key, value in self._tabled(prefix)}
        found.update(each for each in self._recent.items() if each[0].startswith(prefix))
        return sorted(key.removeprefix(prefix) for key, value in found.items() if value)

    async def objects(self) -> AsyncIterator[list[str]]:
        with _whole():
            if self._root:
                async for names in self._tables.objects(self._root):
                    yield names

    async def save(self, guard: Callable[[], Mapping[str, int]]) -> None:
        """If there is no room for them, the saved counts are dropped, and the next collection counts all again."""
        if not self._root:
            self._recent = {key: value for key, value in self._recent.items() if value}
        if len(self._recent) > INLINE_KEYS and self._has_room:
            with _whole():
                await self._move_to_table(guard())
            if self._has_room:
                return
        fits = len(self._recent) <= _MOST_INLINE_KEYS
        await self._swap(guard(), Stored(self._root, self._recent) if fits else None)

    async def _tabled(self, prefix: str) -> AsyncIterator[tuple[str, int]]:
        with _whole():
            async for run in self._tables.merged([SortedTable(self._root, 0)] * bool(self._root), prefix, []):
                for key, value in run:
                    if not key.startswith(prefix):
                        return
                    yield key, _number(value)

    async def _move_to_table(self, guard: Mapping[str, int]) -> None:
        refs = self._engine.refs
        changes = [(key, encode(value) if value else b"") for key, value in sorted(self._recent.items())]
        async with Lease(refs) as lease:
            fence = await epochs.current(refs)
            lease.hold(fence.epoch)
            editor, root = TableEditor(self._tables, self._engine.objects, fence.epoch), None
            with suppress(Unavailable), _whole():
                root = await editor.edit(self._root, changes)
            if root is None:
                self._has_room = False
                return
            async with untidy.meanwhile(refs, [*editor.stored, *editor.replaced]):
                await keys.write_in_lanes(
                    refs, ((keys.PUBLISHED + it, b"") for it in editor.stored), fence.guard()
                )
                await self._swap(guard, Stored(root))
                self._root, self._recent = root, {}
                await deletion.delete(self._engine, sorted(set(editor.replaced) - set(editor.stored)))

    async def _swap(self, guard: Mapping[str, int], stored: Stored | None) -> None:
        """A try that arrives late fails. One whose reply was lost counts."""
        refs, value = self._engine.refs, encode(stored, order="sorted") if stored else None
        revision = await refs.commit({**guard, keys.COUNTS: self._revision}, {keys.COUNTS: value})
        revision = revision or await keys.swap(refs, {**guard, keys.COUNTS: value or 0}, {keys.COUNTS: value})
        self._revision = revision if value else 0


def _number(value: bytes | None) -> int:
    return decode(value, type=int) if value else 0


@contextmanager
def _whole() -> Iterator[None]:
    try:
        yield
    except Lost as error:
        raise Miscounted(f"a part of the counts is lost: {error}") from error
