"""Copying the objects of a cut out of a store that goes on collecting.

Nothing stops the collector during a first pass, however long. If it takes an object that the cut needs, the next pass
starts from a new cut, copies what is new, and has the store keep that cut's objects until it ends.
"""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Container, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import TypeAlias

from hedgerow.api.outcomes import Copied
from hedgerow.backup import contents, increments, losses, protocol
from hedgerow.backup.cut import Cut
from hedgerow.backup.protocol import Exchange
from hedgerow.collect.names import Names
from hedgerow.engine.coordination.lease import SLOW_SECONDS
from hedgerow.errors import HedgerowError, Unauthorized, Unavailable
from hedgerow.storage.gathering import SMALL_BYTES, get_many, get_small
from hedgerow.storage.objects import Bytes, Lost, Objects, Span, is_intact
from hedgerow.util.tasks import map_limited, offload

CALLS_AT_ONCE = 8
_ALL_EPOCHS = 1 << 62
_MAX_PASSES = 20
_ANSWER_BYTES = 8 << 20

Progress: TypeAlias = Callable[[int], object]
Put: TypeAlias = Callable[[list[tuple[str, Bytes]]], Awaitable[object]]

logger = logging.getLogger(__name__)


async def read_some(objects: Objects, names: Sequence[str]) -> list[Bytes | None]:
    """As many of the first as make an answer. Their sizes are unknown, so each step goes by those before it."""

    async def read(name: str) -> Bytes | None:
        with suppress(Lost):
            return await objects.get(name)
        return None

    small, found, count = await get_small(objects, names), list[Bytes | None](), 1
    others = [name for name in names if name not in small]
    while step := others[len(found) : len(found) + count]:
        try:
            found += await get_many(objects, [(name, None) for name in step])
        except Lost:
            found += await map_limited(read, step)
        sizes = [len(data) if data else 1 for data in found]
        count = max(0, min(4 * len(found), (_ANSWER_BYTES - sum(sizes)) // max(sizes)))
    given = {**small, **dict(zip(others, found, strict=False))}
    return [given[name] for name in takewhile(given.__contains__, names)]


def _require_intact(given: list[tuple[str, Bytes | None]]) -> None:
    for name, data in given:
        if data is not None and not is_intact(name, data):
            raise Unavailable(f"the object {name} was damaged on its way; run it again")


def singly(put: Callable[[str, Bytes], Awaitable[None]]) -> Put:
    return lambda found: map_limited(lambda each: put(*each), found, CALLS_AT_ONCE)


async def fetch_some(source: Exchange, names: list[str]) -> list[tuple[str, Bytes | None]]:
    """The first few. None stands for one that is absent or damaged in the source."""
    answer = protocol.all_from_data((await source(protocol.ReadObjects(names), None))[1])
    given = list(zip(names, answer, strict=False))
    await offload(sum(len(data or b"") for data in answer), _require_intact, given)
    return given


@dataclass
class Copier:
    source: Exchange
    lacking: Callable[[Sequence[str]], Awaitable[list[str]]]
    put: Put
    local: Objects
    """Whichever side is the folder. The objects that name others are read from it."""
    progress: Progress
    brought: Names = field(default_factory=partial(Names, may_spill=True))
    size_bytes: int = 0
    passes: int = 0
    needed: Names = field(default_factory=partial(Names, may_spill=True))
    """By the last pass."""
    dropped: set[str] | None = None
    """If that pass built on an earlier cut, what is of no more use unless it was needed."""
    lost: int = 0
    lacked: int = 0
    """Those of the lost objects that the copy's commits still name."""
    harm: str = ""
    """Which refs lack audio in the copy, and why, if any do."""

    async def take_cut(self) -> Cut:
        return Cut((await self.source(protocol.ReadRefs(), None))[0])

    async def copy(self, cut: Cut, base_for: Callable[[Cut], Cut | None] = lambda _: None) -> Cut:
        """Returns this cut or a later one, all of whose objects the receiver now has."""
        if not (lost := await _Pass(self, cut).run(base_for(cut))):
            return cut
        async with _Hold(self.source) as hold:
            while self.passes < _MAX_PASSES:
                await hold.cover(_ALL_EPOCHS)
                cut = await self.take_cut()
                await hold.cover(cut.epoch.number)
                lost, earlier = await _Pass(self, cut).run(base_for(cut)), lost
                if not lost:
                    return cut
                if again := lost & earlier:  # The collector deletes nothing that the refs still need.
                    return await self._do_without(cut, again)
        raise Unavailable(
            f"the collector overtook the copy {_MAX_PASSES} times; run it again, with the right to write to the store"
        )

    def copied(self) -> Copied:
        """Call it last."""
        if self.harm:
            raise HedgerowError(f"the copy is made, but lacks {self.harm}: run `hedgerow check` on it")
        count = sum(len(self.brought.of(epoch)) for epoch in self.brought.epochs())
        return Copied(count, self.size_bytes, self.lost)

    async def _do_without(self, cut: Cut, lost: set[str]) -> Cut:
        self.lost = len(lost)
        what = f"{len(lost):,} objects, such as {min(lost)}, are missing or damaged in the store to be copied"
        if (rest := await _Pass(self, cut).without_lost()) and not await _Pass(self, rest).run(None):
            logger.warning("%s. No branch or pin holds them, so the copy goes without their commits", what)
            return rest
        with suppress(Lost):
            audio = await losses.find(lost, cut, _Pass(self, cut))
            excused = set(audio.parts.values())
            if not await losses.holds_segments(audio, cut, _Pass(self, cut)):
                excused.update(audio.segments.values())
            rest = await _Pass(self, cut, excused).without_lost() if excused else None
            if rest and not await (last := _Pass(self, rest, excused)).run(None):
                self.lacked = len(excused)
                if refs := await losses.refs_showing(await losses.find(excused, rest, last), rest, last):
                    self.harm = f"audio of {len(refs):,} branches or pins, such as {refs[0]!r}, since {what}"
                else:
                    logger.warning("%s. Only earlier commits need them, and lack them in the copy too", what)
                return rest
        raise HedgerowError(f"{what}: run `hedgerow check` on it")


class _Hold:
    """It only spares passes. It cannot be had in a folder that is read-only, and lapses by itself."""

    def __init__(self, source: Exchange) -> None:
        self._source = source
        self._name = os.urandom(8).hex()
        self._epoch = 0
        self._in_order = asyncio.Lock()

    async def __aenter__(self) -> "_Hold":
        self._renewing = asyncio.create_task(self._renew())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._renewing.cancel()
        await self.cover(0)

    async def cover(self, epoch: int) -> None:
        """The store then deletes no object of this epoch or an earlier one."""
        self._epoch = epoch
        with suppress(Unauthorized, Unavailable):
            async with self._in_order:
                await self._source(protocol.HoldObjects(self._name, epoch), None)

    async def _renew(self) -> None:
        while True:
            await asyncio.sleep(SLOW_SECONDS)
            await self.cover(self._epoch)


class _Pass:
    def __init__(self, copier: Copier, cut: Cut, excused: Container[str] = ()) -> None:
        self._excused = excused
        self._copier = copier
        self._cut = cut
        self._inline: dict[str, Bytes] = {
            name: data for name, data in cut.packs.items() if is_intact(name, data)
        }
        self._lost: set[str] = set()
        self.at_hand: dict[str, Bytes] = {}

    async def run(self, base: Cut | None) -> set[str]:
        """Returns the objects that the source could not give."""
        self._copier.passes += 1
        try:
            if not (base and await self._build_on(base)):
                self._copier.needed, self._copier.dropped = Names(may_spill=True), None
                await contents.Walk(self._cut, None, self).run()
        except Lost as error:
            if not self._lost:
                raise HedgerowError(f"{error}: `hedgerow backup --verify` repairs a backup") from None
        return self._lost

    async def _build_on(self, base: Cut) -> bool:
        """Whether that ends the pass."""
        copier, walk = self._copier, contents.Walk(self._cut, base, self)
        copier.needed = Names(may_spill=True)
        await walk.run()
        if not self._lost:
            copier.dropped = await increments.dropped(base, self._cut, walk, self, copier.lacking)
        return bool(self._lost) or copier.dropped is not None

    async def without_lost(self) -> Cut | None:
        with suppress(Lost):  # Such as a part of the log, without which nothing can be told.
            return await losses.without(self._lost, self._cut, self)
        return None

    async def need(self, names: Sequence[str]) -> None:
        self._copier.needed.update(names)
        for start in range(0, len(names), contents.NAMES_AT_ONCE):
            self.at_hand.clear()
            lacking = await self._copier.lacking(names[start : start + contents.NAMES_AT_ONCE])
            if inline := [(name, self._inline[name]) for name in lacking if name in self._inline]:
                await self._keep(inline)
            left = [name for name in lacking if name not in self._inline]
            await map_limited(self._drain, [left] * min(CALLS_AT_ONCE, len(left)))

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if name in self._inline:
            return self._inline[name]
        try:
            return await self._copier.local.get(name, span)
        except Lost:
            if name not in self._lost:
                await self._fetch([name])  # If the source lacks it too, its collector may have taken it.
            raise

    def is_new(self, name: str) -> bool:
        return name in self._copier.brought

    async def _drain(self, left: list[str]) -> None:
        share = min(protocol.OBJECTS_A_READ, max(1, len(left) // CALLS_AT_ONCE))
        while names := left[:share]:
            del left[: len(names)]
            given = await self._fetch(names)
            await self._keep([(name, data) for name, data in given if data is not None])
            left[:0] = names[len(given) :]

    async def _fetch(self, names: list[str]) -> list[tuple[str, Bytes | None]]:
        given = await fetch_some(self._copier.source, names)
        self._lost.update(name for name, data in given if data is None and name not in self._excused)
        return given

    async def _keep(self, found: list[tuple[str, Bytes]]) -> None:
        copier = self._copier
        await copier.put(found)
        copier.brought.update(name for name, _ in found)
        self.at_hand.update(each for each in found if len(each[1]) <= SMALL_BYTES)
        copier.size_bytes += sum(len(data) for _, data in found)
        copier.progress(copier.size_bytes)
