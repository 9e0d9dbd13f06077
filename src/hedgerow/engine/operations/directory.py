"""Resolving names: a ref's to its record, and a whole or short id to its commit."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.format.published import Ledger, commit_in, ledger_key, read_op
from hedgerow.format.records import Epoch, Ref, SortedTable, decode, ref_in
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import Entry, bytes_in, prefix_end, up_to_bytes

# ------------------------------------------------------------------------------------------------------------
# Reading refs. A name's key in the ref store decides, and without one, the tables of the same instant's epoch do.
#
# A parked ref reads as an entry of revision 0. Its key, like a settled one, leaves the ref store only once every epoch
# that began before its table was published has closed. So a guard of revision 0 is sound together with the fence.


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


# ------------------------------------------------------------------------------------------------------------
# The commit that an id names, whole or short.
#
# An id is its pack's name and then a position, so the commits that landed together differ only at the end. A short
# id is therefore a prefix, which may be followed by a dot and the position.
#
# Only the refs say which commits there are. Among the objects lie packs that never landed, and a listing of them may
# lack some that did.

_MOST_PACKS_READ = 16
_MOST_SHOWN = 4
_RECORDS_AT_ONCE = 256
_BYTES_AT_ONCE = 4 << 20


async def resolve_commit(engine: Engine, text: str) -> Pointer:
    commit_id = text if limits.COMMIT_ID.fullmatch(text) else await _expand(engine, text)
    name, _ = pack.split(commit_id)
    _, (condemned,), (gone,) = await engine.read([records.CONDEMNED + name], [records.GONE + name])
    if gone is not None:
        raise collected(commit_id)
    if condemned:
        raise Unavailable(f"the collector is checking whether any branch or pin holds the commit {commit_id}")
    with suppress(Unavailable):
        (record,) = await engine.read_settled([records.OP + (await engine.commits.get(commit_id)).op_id])
        if commit_in(record) == commit_id:
            return commit_id
    if not await _published(engine, name):
        raise NotFound(f"there is no commit {commit_id}")
    await engine.commits.get(commit_id)
    return commit_id


async def is_id_of(engine: Engine, text: str, commit_id: Pointer) -> bool:
    """Whether the text names this commit. One that could name others too is refused."""
    return text == commit_id or (
        limits.abbreviates(text, commit_id) and await _expand(engine, text) == commit_id
    )


async def is_collected(engine: Engine, commit_id: Pointer) -> bool:
    """Only this tells a commit that was freed from one that is lost. Both are `Absent`."""
    return (await engine.read_settled([records.GONE + pack.split(commit_id)[0]]))[0] is not None


def collected(commit_id: Pointer) -> NotFound:
    return NotFound(f"the commit {commit_id} was collected, because no branch or pin held it")


async def _expand(engine: Engine, text: str) -> Pointer:
    found: list[Pointer] = []
    if limits.BARE_EPOCH.fullmatch(text) and await engine.read_settled([records.DROPPED + text]) != [None]:
        raise NotFound(f"there is no branch {text!r}: it was deleted")
    if short := limits.SHORT_COMMIT_ID.fullmatch(text):
        names = await _published(engine, short["start"])
        gone = await engine.read_settled([records.GONE + name for name in names])
        names = [name for name, note in zip(names, gone, strict=True) if note is None]
        if len(names) > _MOST_PACKS_READ:
            raise InvalidInput(f"{text} is too short to name one commit")
        for name in names:
            ids = (pack.pointer(name, at) for at in range(len((await engine.commits.pack(name)).commits)))
            found += [each for each in ids if limits.abbreviates(text, each)]
    if not found:
        raise NotFound(f"there is no branch, pin or commit {text!r}")
    if len(found) > 1:
        shown = ", ".join(map(limits.short_commit_id, found[:_MOST_SHOWN]))
        raise InvalidInput(f"{text} could be any of {len(found)} commits, such as {shown}")
    return found[0]


async def _published(engine: Engine, start: str) -> list[str]:
    """The packs that were ever published, of those whose commits' ids may start so. Every id starts with its epoch."""
    epoch = epoch_of(start)
    fence, _, (ledger,) = await engine.read([], [ledger_key(epoch)])
    names: set[str] = set()
    if ledger is None and 0 < epoch <= fence.epoch:
        names = await _recorded(engine)
        (ledger,) = await engine.read_settled([ledger_key(epoch)])  # Until there is one, none of them leaves.
    if ledger is not None:
        held = decode(ledger, type=Ledger | str)
        names = (
            decode(await engine.objects.get(held), type=Ledger) if isinstance(held, str) else held
        ).packs()
    return sorted(name for name in names if name.startswith(start[: len(name)]))


async def _recorded(engine: Engine) -> set[str]:
    """The packs that the op records in the ref store name."""
    names: set[str] = set()
    start = records.OP
    while page := await engine.refs.scan(start, prefix_end(records.OP), _RECORDS_AT_ONCE, _BYTES_AT_ONCE):
        names.update(name for _, entry in page if (name := read_op(entry.value)[0]))
        start = page[-1][0] + "\0"
    return names
