"""Deleting, before a run, what earlier runs left that is of no more use. It may be what fills the disk."""

from collections.abc import Sequence
from contextlib import suppress

from hedgerow.backup.contents import Walk
from hedgerow.backup.cut import Cut
from hedgerow.backup.log import Readable
from hedgerow.collect.mark import Mark
from hedgerow.collect.names import Names
from hedgerow.format.pack import StoredCommit
from hedgerow.storage.objects import Bytes, Lost, Objects, Span


async def delete(objects: Objects, base: Cut | None, cut: Cut, readable: Readable) -> None:
    """Keep what the last whole backup needs, and what the new cut does. If that cannot be told, keep all."""
    with suppress(Lost):
        kept, spare = Names(may_spill=True), Names(may_spill=True)
        if base:
            await _Listing(base, readable, kept).fill(is_exact=True)
        for epoch in await objects.epochs():
            spare.update(set(await objects.names(epoch)) - kept.of(epoch))
        if spare.epochs():
            await _Listing(cut, readable, wanted := Names(may_spill=True)).fill(is_exact=False)
            for epoch in spare.epochs():
                await objects.delete(sorted(spare.of(epoch) - wanted.of(epoch)))


class _Listing:
    """A copy of a cut that only notes the names."""

    def __init__(self, cut: Cut, readable: Readable, names: Names) -> None:
        self._cut = cut
        self._readable = readable
        self._names = names
        self.at_hand: dict[str, Bytes] = {}

    async def fill(self, *, is_exact: bool) -> None:
        """Unless `is_exact`, it does without lost packs, as the run may."""
        walk = Walk(self._cut, None, self)

        async def commits(name: str) -> list[StoredCommit]:
            with suppress(*() if is_exact else (Lost,)):
                return await walk.commits(name)
            return []

        await walk.mark(Mark(commits), await walk.need_named())

    async def need(self, names: Sequence[str]) -> None:
        self._names.update(names)

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        return self._cut.packs.get(name) or await self._readable.get(name, span)

    def is_new(self, name: str) -> bool:
        return False
