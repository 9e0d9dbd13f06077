"""Reading refs. A name's key in the ref store decides, and without one, the tables of the same instant's epoch do.

A parked ref reads as an entry of revision 0. Its key, like a settled one, leaves the ref store only once every epoch
that began before its table was published has closed. So a guard of revision 0 is sound together with the fence.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import records
from hedgerow.format.records import Epoch, Ref, SortedTable, decode, ref_in
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import Entry, bytes_in, up_to_bytes


class Reading(NamedTuple):
    fence: Fence
    entries: dict[str, Entry | None]
    """By name, for `ref_in`."""
    others: list[Entry | None]
    settled: list[bytes | None]


async def read(
    engine: Engine, names: Sequence[str], others: Sequence[str] = (), settled: Sequence[str] = ()
) -> Reading:
    """Read refs, and other keys as `Engine.read` does, all at one instant."""
    keys = [records.REF + name for name in names]
    while True:
        epoch, fence, found, stored = await engine.read_with_epoch([*keys, *others], settled)
        try:
            for at, key in enumerate(keys):
                if epoch.parked and not found[at] and (value := await engine.tables.get(epoch.parked, key)):
                    found[at] = Entry(value, 0)
        except Unavailable:
            if await _stack(engine) == epoch.parked:
                raise
        else:
            return Reading(fence, dict(zip(names, found, strict=False)), found[len(keys) :], stored)


async def get(engine: Engine, name: str) -> Ref | None:
    limits.check_ref_name(name)
    return ref_in((await read(engine, [name])).entries[name])


def require_branch(name: str, ref: Ref | None) -> Ref:
    if ref is None:
        raise NotFound(f"there is no branch {name!r}")
    if ref.kind != "branch":
        raise InvalidInput(f"{name!r} is a pin, which never changes")
    return ref


async def unpark(
    engine: Engine, fence: Fence, entries: Mapping[str, Entry | None]
) -> dict[str, Entry | None] | None:
    """Put any parked refs back, so that revisions guard them. Returns the new entries, or None if these are stale."""
    parked = {name: entry.value for name, entry in entries.items() if entry and not entry.revision}
    if not parked:
        return dict(entries)
    changes = {records.REF + name: value for name, value in parked.items()}
    if revision := await engine.refs.commit(dict.fromkeys(changes, 0) | fence.guard(), changes):
        return {**entries, **{name: Entry(value, revision) for name, value in parked.items()}}
    return None


@dataclass(frozen=True)
class Listing:
    """The keys of the refs as they would be if none were parked."""

    engine: Engine

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        """As `Refs.scan`. The revisions mean nothing."""
        stack: tuple[SortedTable, ...] = ()
        asked = limit
        while True:
            page = await self.engine.refs.scan(start, end, asked, most_bytes)
            before, stack = stack, await _stack(self.engine)
            is_full = bytes_in(page) >= most_bytes or sum(bool(entry.value) for _, entry in page) >= limit
            if len(page) == asked and not is_full:
                asked *= 2
            elif stack == before:  # A stack never recurs, so it was this one during the scan.
                found: list[tuple[str, Entry]] = []
                try:
                    async for run in self.engine.tables.merged(stack, start, [(k, e.value) for k, e in page]):
                        found += [(key, Entry(value, 0)) for key, value in run if value and key < end]
                        if len(found) >= limit or bytes_in(found) >= most_bytes or run[-1][0] >= end:
                            break
                    return up_to_bytes(found[:limit], most_bytes)
                except Unavailable:
                    if await _stack(self.engine) == stack:
                        raise


async def objects(engine: Engine, wanted: Callable[[int], bool] = lambda _: True) -> list[str]:
    """The objects of the tables that were written in the wanted epochs, read past the cache."""
    tables = SortedTables(engine.objects)
    while True:
        stack = await _stack(engine)
        roots = [table.root for table in stack if wanted(epoch_of(table.root))]
        try:
            return [name for root in roots async for names in tables.objects(root) for name in names]
        except Unavailable:
            if await _stack(engine) == stack:
                raise


async def _stack(engine: Engine) -> tuple[SortedTable, ...]:
    """The tables of now. One that has left them may be deleted under its readers, who then start again."""
    (entry,) = await engine.refs.get(records.EPOCH)
    assert entry
    return decode(entry.value, type=Epoch).parked
