"""The part of `check` that any process can do: finding the packs with which nothing is wrong.

It only vouches. `check` examines every other pack itself, and so makes all the findings.
"""

from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import msgspec

from hedgerow.api.request import LISTS_BYTES, Access, Cost, Request
from hedgerow.collect import ledger, logparts, mark, sweep, unrecorded
from hedgerow.collect.names import Names
from hedgerow.engine.cells import index_check
from hedgerow.engine.coordination.delegation import Divided
from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.format import pack
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import prefix_of


class SoundPack(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Its commits have their op records. The log has their segments as they were sealed, and the index their claims."""

    links: tuple[str, ...]
    """The other packs that it keeps."""
    objects: tuple[str, ...]
    """Those of its segments. They are of its own epoch, and have no parts."""


class InspectPacks(Request[dict[str, SoundPack]], frozen=True):
    answer = dict[str, SoundPack]
    cost = Cost("scan", LISTS_BYTES)
    store: str
    packs: list[str]
    tests_index: bool
    skipped_indexes: list[str]

    @property
    def access(self) -> Access:
        return "admin"


async def inspect(engine: Engine, request: InspectPacks) -> dict[str, SoundPack]:
    with suppress(Unavailable):
        outlines = await mark.read_quickly(engine.objects, request.packs)
        commits = [(name, at, it) for name, each in outlines.items() for at, it in enumerate(each)]
        op_ids = {pack.pointer(name, at): it.op_id for name, at, it in commits}
        doubtful = {pack.split(it)[0] for it in await unrecorded.misrecorded(engine, op_ids)}
        numbers = (number for _, _, commit in commits for number in commit.segments)
        entries = {number: it async for number, it in logparts.chosen(engine, numbers) if it}
        doubtful.update(name for name, _, commit in commits if not _is_plain(name, commit, entries))
        sound = {name: each for name, each in outlines.items() if name not in doubtful}
        tested = {n: entries[n] for each in sound.values() for commit in each for n in commit.segments}
        if not (request.tests_index and await _is_misplaced(engine, request.skipped_indexes, tested)):
            return {
                name: SoundPack(
                    tuple(mark.linked_packs(name, each)),
                    tuple(entries[number].object for commit in each for number in commit.segments),
                )
                for name, each in sound.items()
            }
    return {}


def _is_plain(name: str, commit: pack.Outline, entries: dict[int, Segment]) -> bool:
    return len(commit.seals) == len(commit.segments) and all(
        (it := entries.get(number))
        and not it.parts
        and it.object.startswith(prefix_of(name))
        and it.seal() == seal
        for number, seal in zip(commit.segments, commit.seals, strict=True)
    )


async def _is_misplaced(engine: Engine, skipped: Sequence[str], segments: dict[int, Segment]) -> bool:
    copies = {name: copy for name, copy in engine.index.copies().items() if name not in skipped}
    for batch in index_check.batches(segments) if copies else ():
        if await index_check.mend(engine, copies, batch, rebuilds=False):
            return True
    return False


class Inspector:
    """It has epochs inspected before a check comes to them, on its way back."""

    def __init__(
        self,
        engine: Engine,
        swept: int,
        is_due: Callable[[int], bool],
        request: Callable[[list[str]], InspectPacks],
    ) -> None:
        self._engine = engine
        self._swept = swept
        self._is_due = is_due
        self._work = Divided(engine.delegates, request, partial(inspect, engine))
        self._ahead = deque[tuple[int, list[str]]]()
        self._unswept: Names | None = None

    async def of(self, epoch: int) -> tuple[dict[str, SoundPack], list[str]]:
        """The epoch's sound packs, and its others that are objects. Ask for later epochs first."""
        ahead, work = self._ahead, self._work
        while ahead and ahead[0][0] > epoch:
            ahead.popleft()
            work.skip()
        while not ahead or (work.has_room and ahead[-1][0] > 1 and self._is_due(ahead[-1][0] - 1)):
            packs, number = list[str](), ahead[-1][0] - 1 if ahead else epoch
            with suppress(Unavailable):
                if published := await self._published(number):
                    packs = sorted(published.intersection(await self._engine.objects.names(number)))
            ahead.append((number, packs))
            work.begin(packs)
        sound = await work.take()
        return sound, [name for name in ahead.popleft()[1] if name not in sound]

    def close(self) -> None:
        self._work.close()

    async def _published(self, epoch: int) -> set[str]:
        if 0 < epoch <= self._swept:
            return (await anext(ledger.read(self._engine, [epoch]))).packs()
        if not self._unswept:
            self._unswept, _ = await sweep.mark_commits(self._engine.refs, self._swept + 1)
        return self._unswept.of(epoch)
