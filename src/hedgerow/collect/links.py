"""The part of counting links that any process can do: reading those of many packs."""

from collections import deque
from collections.abc import AsyncGenerator, Iterable
from contextlib import closing
from functools import partial
from typing import NamedTuple

import msgspec

from hedgerow.api.request import LISTS_BYTES, Access, Cost, Request
from hedgerow.collect import ledger, logparts, mark
from hedgerow.engine.coordination.delegation import Divided
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.published import Ledger
from hedgerow.storage.objects import Objects


class Linked(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """What one pack links to."""

    packs: tuple[str, ...]
    segments: tuple[int, ...] = ()
    parts: tuple[int, ...] | None = None
    """Those of each of the segments, if the log has been read."""

    @classmethod
    def by(cls, name: str, commits: Iterable[mark.Links]) -> "Linked":
        commits = list(commits)
        segments = {number for commit in commits for number in commit.segments}
        return cls(tuple(mark.linked_packs(name, commits)), tuple(segments))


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
    outlines = await mark.read_quickly(objects, [name for name in names if name not in ended])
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
        async for located in ledger.locate(engine, swept):
            ahead.append((await ledger.load(engine, located), located if isinstance(located, str) else ""))
            work.begin(sorted(ahead[-1][0].packs()))
            while not work.has_room:
                yield Epoch(*ahead.popleft(), await work.take())
        while ahead:
            yield Epoch(*ahead.popleft(), await work.take())
