"""Marking what commits reach, and reading the links between packs."""

from collections import defaultdict, deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple, Protocol

import msgspec

from hedgerow.api.request import LISTS_BYTES, Access, Cost, Request
from hedgerow.collect import epochs, keys, logparts
from hedgerow.collect.names import Names
from hedgerow.collect.sweep import roots
from hedgerow.engine.coordination.delegation import Divided
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Packs
from hedgerow.engine.operations import directory
from hedgerow.errors import Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Outline, Pointer, StoredCommit
from hedgerow.format.published import Ledger
from hedgerow.format.records import Ref, decode
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.gathering import get_many, get_small
from hedgerow.storage.objects import NAME_LENGTH, Lost, Objects, epoch_of
from hedgerow.util.tasks import map_limited, pace

# ------------------------------------------------------------------------------------------------------------
# Marking what commits reach. A pack is marked whole, with the parents and the segments of all its commits.

_PACKS_AT_ONCE = 16
_PACKS_A_READ = 256


class Links(Protocol):
    """What a mark needs of a commit."""

    @property
    def parents(self) -> Sequence[Pointer]: ...

    @property
    def packs(self) -> Sequence[str]: ...

    @property
    def segments(self) -> Sequence[int]: ...


class Marker:
    def __init__(self, read: Callable[[str], Awaitable[Sequence[Links]]], may_spill: bool = False) -> None:
        self._read = read
        self.packs = Names(may_spill=may_spill)
        self._segments = bytearray()

    async def walk(self, heads: Iterable[str]) -> None:
        """Mark these packs and their ancestors. Those are never of a later epoch, so it takes one at a time."""
        waiting: defaultdict[int, set[str]] = defaultdict(set)
        for name in heads:
            waiting[epoch_of(name)].add(name)

        async def visit(name: str) -> None:
            for commit in await self._read(name):
                for parent in (*commit.parents, *(pack.pointer(each, 0) for each in commit.packs)):
                    waiting[epoch_of(parent)].add(pack.split(parent)[0])
                for number in commit.segments:
                    self.add(number)

        while waiting:
            epoch = max(waiting)
            marked = self.packs.of(epoch)
            while wave := sorted(waiting.pop(epoch, set()) - marked):
                marked.update(wave)
                self.packs.update(wave)
                await map_limited(visit, wave, _PACKS_AT_ONCE)

    def add(self, number: int) -> None:
        self._segments += bytes(max(0, number + 1 - len(self._segments)))
        self._segments[number] = 1

    def wrote(self, number: int) -> bool:
        return number < len(self._segments) and self._segments[number] == 1


async def read_commits(engine: Engine, name: str) -> list[StoredCommit]:
    """A pack's commits, past the cache: a walk would empty it, and it could hide a loss."""
    return list(pack.decode(name, await Packs(engine.refs, engine.objects).read_old(name)).commits)


def linked_packs(name: str, commits: Iterable[Links]) -> set[str]:
    """The others that the commits of this pack keep."""
    found = {parent[:NAME_LENGTH] for commit in commits for parent in commit.parents}
    found.update(other for commit in commits for other in commit.packs)
    found.discard(name)
    return found


async def read_quickly(objects: Objects, names: Sequence[str]) -> dict[str, list[Outline]]:
    """Read packs in bulk. It leaves out a batch that meets any trouble, which `read_commits` can then explain."""
    found: dict[str, list[Outline]] = {}
    small = await get_small(objects, names)

    async def read(start: int) -> None:
        await pace.give_way()
        batch = names[start : start + _PACKS_A_READ]
        found.update((name, pack.outlines(name, small.pop(name))) for name in batch if name in small)
        with suppress(Unavailable):
            wanted = [(name, None) for name in batch if name not in found]
            for (name, _), data in zip(wanted, await get_many(objects, wanted), strict=True):
                found[name] = pack.outlines(name, data)

    await map_limited(read, range(0, len(names), _PACKS_A_READ), 2)
    return found


async def is_lost(engine: Engine, name: str) -> bool:
    """Whether a pack that could not be read has been shown to have no good copy."""
    if (await engine.refs.get(records.PACK + name))[0]:  # First, since it is an object before its key leaves.
        return False
    copies = (await verify_copies(engine.objects, [name]))[name]
    return copies.is_gone


async def heads(engine: Engine) -> set[str]:
    """The packs at the refs. A ref that changes meanwhile may be missed."""
    return {
        pack.split(decode(entry.value, type=Ref).head)[0]
        async for page in keys.pages(directory.Listing(engine), records.REF)
        for _, entry in page
    }


async def lost_upkeep(engine: Engine) -> str:
    """Which of the objects that every read may need is lost, if any."""
    what = "a table of their parked refs"
    try:
        for name in await unlisted(engine, await directory.objects(engine)):
            await engine.objects.get(name)
        what = "a block of their log"
        for name in await unlisted(engine, await logparts.objects(engine)):
            await engine.objects.get(name)
    except Lost as error:
        return f"{what} ({error})"
    return ""


async def unlisted(engine: Engine, names: Sequence[str]) -> list[str]:
    """Those that may be lost. Only a read can show it."""
    left = set(names)

    async def cross_off(epoch: int) -> None:
        left.difference_update(await engine.objects.names(epoch))

    await map_limited(cross_off, sorted(set(map(epoch_of, names))), keys.LANES)
    return sorted(left)


async def upkeep(
    engine: Engine, swept: int, is_wanted: Callable[[range], bool] = lambda _: True
) -> AsyncIterator[str]:
    """The objects that the store keeps for itself: blocks of the log, ledgers, tables of refs and roots.

    It may leave out those of epochs that are not wanted.
    """
    for name in await logparts.objects(engine, is_wanted):
        yield name
    async for located in epochs.locate_ledgers(engine, range(1, swept + 1)):
        if isinstance(located, str):
            yield located
    for name in await directory.objects(engine):
        yield name
    async for name in roots(engine.refs):
        yield name


# ------------------------------------------------------------------------------------------------------------
# The part of counting links that any process can do: reading those of many packs.


class Linked(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """What one pack links to."""

    packs: tuple[str, ...]
    segments: tuple[int, ...] = ()
    parts: tuple[int, ...] | None = None
    """Those of each of the segments, if the log has been read."""

    @classmethod
    def by(cls, name: str, commits: Iterable[Links]) -> "Linked":
        commits = list(commits)
        segments = {number for commit in commits for number in commit.segments}
        return cls(tuple(linked_packs(name, commits)), tuple(segments))


class ReadLinks(Request[dict[str, Linked | None]], frozen=True):
    """A pack that is gone has None. One that could not be read at once is left out."""

    answer = dict[str, Linked | None]
    cost = Cost("scan", LISTS_BYTES)
    store: str
    packs: list[str]

    @property
    def access(self) -> Access:
        return "admin"


async def read(engine: Engine, objects: Objects, request: ReadLinks) -> dict[str, Linked | None]:
    """`objects` are the engine's, without any retries."""
    ended = await gone(engine, names := request.packs)
    outlines = await read_quickly(objects, [name for name in names if name not in ended])
    found = {name: Linked.by(name, commits) for name, commits in outlines.items()}
    await add_parts(engine, found.values())
    return {**found, **dict.fromkeys(ended)}


async def add_parts(engine: Engine, packs: Iterable[Linked]) -> None:
    lacking = [it for it in packs if it.parts is None]
    numbers = (number for linked in lacking for number in linked.segments)
    parts = {number: it.parts async for number, it in logparts.chosen(engine, numbers) if it and it.parts}
    for linked in lacking:
        linked.parts = (
            tuple(it for number in linked.segments for it in parts.get(number, ())) if parts else ()
        )


async def gone(engine: Engine, names: Iterable[str]) -> set[str]:
    """Those of these packs and parts that have been collected."""
    ordered = sorted(names)
    notes = await engine.read_settled([records.GONE + name for name in ordered])
    return {name for name, note in zip(ordered, notes, strict=True) if note is not None}


class Epoch(NamedTuple):
    published: Ledger
    object: str
    """That of the ledger, if it has one."""
    links: dict[str, Linked | None]


async def of_epochs(engine: Engine, objects: Objects, swept: range) -> AsyncGenerator[Epoch, None]:
    """In order. The links of the next ones are being read meanwhile."""
    work = Divided(engine.delegates, partial(ReadLinks, engine.store.name), partial(read, engine, objects))
    ahead = deque[tuple[Ledger, str]]()
    with closing(work):
        async for located in epochs.locate_ledgers(engine, swept):
            ahead.append(
                (await epochs.load_ledger(engine, located), located if isinstance(located, str) else "")
            )
            work.begin(sorted(ahead[-1][0].packs()))
            while not work.has_room:
                yield Epoch(*ahead.popleft(), await work.take())
        while ahead:
            yield Epoch(*ahead.popleft(), await work.take())
