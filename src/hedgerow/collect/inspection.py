"""The parts of a check that are done a stretch of packs at a time, and the record of how far it has come."""

import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate

import msgspec

from hedgerow.api.request import LISTS_BYTES, Access, Cost, Request
from hedgerow.collect import epochs, keys, logparts, mark, sweep
from hedgerow.collect.names import Names
from hedgerow.engine.cells import index_check
from hedgerow.engine.coordination.delegation import Divided
from hedgerow.engine.core import Engine
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.format.published import commit_in
from hedgerow.format.records import decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import prefix_of
from hedgerow.storage.refs import BULK_KEYS, Refs
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# The part of `check` that any process can do: finding the packs with which nothing is wrong.
#
# It only vouches. `check` examines every other pack itself, and so makes all the findings.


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
        doubtful = {pack.split(it)[0] for it in await misrecorded(engine, op_ids)}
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
            return (await anext(epochs.read_ledgers(self._engine, [epoch]))).packs()
        if not self._unswept:
            self._unswept, _ = await sweep.mark_commits(self._engine.refs, self._swept + 1)
        return self._unswept.of(epoch)


# ------------------------------------------------------------------------------------------------------------
# How far a check has come, so that the next can go on from there if it is interrupted.
#
# It is saved only while nothing is wrong. So a check that resumes meets every finding again.

SAVE_SECONDS = 30.0
FRESH_SECONDS = 86400
"""A check that has stood still for longer starts again."""
_MOST_BYTES = 2 << 20


class Progress(msgspec.Struct, frozen=True, array_like=True):
    first: int = 0
    stop: int = 0
    """The epochs between these two are checked."""
    counts: list[int] = msgspec.field(default_factory=lambda: [0, 0, 0])
    """Their objects, those that are short of copies, and their orphans."""
    packs: list[str] = []
    segments: list[int] = []
    """What they link to in earlier epochs."""
    saved: float = 0
    orphans: dict[int, bytes] = {}
    """Their hashes, by epoch."""


def oldest_progress(orphans: dict[int, bytes]) -> dict[int, bytes]:
    """As many as can be saved. A commit that is yet to be followed names no part that is much newer than itself."""
    sizes = accumulate(len(orphans[epoch]) for epoch in sorted(orphans))
    return {
        epoch: orphans[epoch]
        for epoch, size in zip(sorted(orphans), sizes, strict=True)
        if size <= _MOST_BYTES // 4
    }


async def load_progress(refs: Refs) -> Progress:
    found, _ = await keys.load(refs, keys.CHECKING, Progress())
    return found if abs(time.time() - found.saved) < FRESH_SECONDS else Progress()


async def save_progress(refs: Refs, progress: Progress | None) -> None:
    """A backup, or a folder that is read-only, keeps none."""
    value = encode(progress) if progress else None
    if len(value) <= _MOST_BYTES if value else (await refs.get(keys.CHECKING))[0]:
        with suppress(Unauthorized, Unavailable):
            await refs.commit({}, {keys.CHECKING: value})


# ------------------------------------------------------------------------------------------------------------
# Finding the commits whose op records are gone, so that a resubmission would run again.

GIVEN_UP = "collector/unrecorded/"
"""Each key lists commits whose op records an operator has given up."""


class Unrecorded:
    def __init__(self, engine: Engine) -> None:
        self.op_ids: dict[Pointer, str] = {}
        """Those that seemed to have no record."""
        self._engine = engine

    async def look_for(self, op_ids: Mapping[Pointer, str]) -> None:
        self.op_ids.update({it: op_ids[it] for it in await misrecorded(self._engine, op_ids)})

    async def confirmed(self) -> dict[Pointer, bytes | None]:
        """They are looked for again, since the index may have been wrong."""
        async for page in keys.pages(self._engine.refs, GIVEN_UP):
            for _, entry in page:
                for given_up in decode(entry.value, type=list[Pointer]):
                    self.op_ids.pop(given_up, None)
        return await misrecorded(self._engine, self.op_ids)

    async def give_up(self) -> list[str]:
        commits = sorted(await self.confirmed())
        for start in range(0, len(commits), BULK_KEYS):
            await self._engine.refs.commit(
                {}, {GIVEN_UP + commits[start]: encode(commits[start : start + BULK_KEYS])}
            )
        return sorted(self.op_ids[it] for it in commits)


async def misrecorded(engine: Engine, op_ids: Mapping[Pointer, str]) -> dict[Pointer, bytes | None]:
    """The commits that their op ids' records do not name, with those records."""
    commits, wrong = sorted(op_ids, key=op_ids.__getitem__), dict[Pointer, bytes | None]()

    async def look(start: int) -> None:
        batch = commits[start : start + BULK_KEYS]
        found = await engine.read_settled([records.OP + op_ids[it] for it in batch])
        wrong.update({it: record for it, record in zip(batch, found, strict=True) if commit_in(record) != it})

    await map_limited(look, range(0, len(commits), BULK_KEYS), 2)
    return wrong
