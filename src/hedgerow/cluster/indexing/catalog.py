"""The runs of the index that are stored as objects, and so outlast any minority of machines.

A record is a root for the collector, `check`, repair and backups. It only ever saves a reading of the log, so anyone
may drop one at any time. See `journal/runs-as-objects.md`.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from hedgerow.collect import keys
from hedgerow.format import index_runs, records
from hedgerow.format.index_runs import StoredRun
from hedgerow.index.interface import Slots
from hedgerow.index.run import Extent
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Guard, Refs


class Catalog(NamedTuple):
    refs: Refs
    objects: Objects

    @property
    def of_archive(self) -> bool:
        return False

    async def runs(self) -> list[StoredRun]:
        """Those that are still being stored too."""
        found = await keys.suffixes(self.refs, index_runs.PREFIX)
        runs = [records.decode(it.value, type=StoredRun) for it in found.values()]
        return [it for it in runs if it.of_archive == self.of_archive]

    async def current(self, run: StoredRun) -> StoredRun | None:
        (entry,) = await self.refs.get(run.key)
        return records.decode(entry.value, type=StoredRun) if entry else None

    async def drop(self, run: StoredRun, guards: Mapping[str, Guard] = {}) -> bool:
        """It fails if the record has changed."""
        return bool(await self.refs.commit({**guards, **unchanged([run])}, run.dropping()))

    async def discard(self, slots: Slots) -> None:
        """Drop every run with any of these slots, however far it has got."""
        for listed in await self.runs():
            run = listed if extent_of(listed).slots & slots else None
            while run and not await self.drop(run):
                run = await self.current(run)


class ArchiveCatalog(Catalog):
    """The archive's share has runs of its own."""

    @property
    def of_archive(self) -> bool:
        return True


def extent_of(run: StoredRun) -> Extent:
    """One of another layout covers nothing."""
    return Extent.of(run.name)


def unchanged(runs: Iterable[StoredRun]) -> dict[str, Guard]:
    return {it.key: records.encode(it) for it in runs}
