"""A scratch engine: it reads a store as far as its log went, and keeps the segments that it adds to itself.

Those have numbers that the store gives to others. So it shares no cache that goes by a segment's number.
"""

import dataclasses
import math
import os
import tempfile
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import IO, Any, NoReturn

import numpy as np

from hedgerow.engine.coordination.answers import Answers, MemoryBoard
from hedgerow.engine.core import Engine
from hedgerow.engine.data.bundles import Bundles
from hedgerow.engine.data.memo import Facts, Serials
from hedgerow.engine.data.rowset import ranges
from hedgerow.engine.data.segment_log import Fence, Log
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import HedgerowError, InvalidInput
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Matches
from hedgerow.format.segment import Segment
from hedgerow.index.interface import Index
from hedgerow.storage.gathering import Gathering, Wanted, get_many
from hedgerow.storage.objects import Bytes, Local, Objects, Place, Span
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import Cache, offload

MOST_BYTES = 320 << 20
"""Of memory, which mostly goes to the claims of the added segments."""
SPILL_AFTER_BYTES = 32 << 20
"""Further objects go to a temporary file that has no name."""
MOST_SPILLED_BYTES = 8 << 30
_CACHE_BYTES = 32 << 20
_WAY_OUT = "merge into a fork of the target, and diff the two"


@dataclasses.dataclass(frozen=True, kw_only=True)
class _Engine(Engine):
    is_scratch = True
    real: Engine

    async def read_archive(self, keys: list[str], upto: int) -> dict[str, bytes]:
        """The archive may have grown past the end of the scratch log."""
        return await self.real.read_archive(keys, upto)


class Scratch:
    def __init__(self, real: Engine, log_end: int) -> None:
        self.added: dict[int, Segment] = {}
        self._end = log_end
        self._objects = objects = _Objects(real.objects)
        self._index = _Index(real.index, log_end)
        refs = _Refs(real.refs)
        log = _Log(refs, objects, real.log, log_end, self.added)
        segments = Segments(log, objects, _CACHE_BYTES)
        shared: dict[str, Any] = {
            each.name: getattr(real, each.name)
            for each in dataclasses.fields(real)
            if not callable(each.default_factory)
            or each.name in ("landmarks", "reverted_merges", "witnesses")
        }
        shared.update(
            refs=refs,
            objects=objects,
            log=log,
            index=self._index,
            segments=segments,
            committer=self,
            bundles=Bundles(refs, objects, segments, 0),
            views=Cache(0),
            leaves=Serials(0),
            states=Facts(np.int64),
            answers=Answers(MemoryBoard(0), 0),
        )
        self.engine = _Engine(real=real, **shared)

    @property
    def size_bytes(self) -> int:
        return _CACHE_BYTES + self._objects.size_bytes + sum(run.nbytes for run in self._index.runs)

    @property
    def cache_weight(self) -> int:
        """Its file counts too, so that the kept rehearsals of a process have about one full file among them."""
        return max(self.size_bytes, self._objects.spilled_bytes * MOST_BYTES // MOST_SPILLED_BYTES)

    async def append(self, segment: Segment, fence: Fence) -> int:
        if self.size_bytes > MOST_BYTES:
            raise InvalidInput(
                f"a review of this merge needs over {MOST_BYTES >> 20} MiB of memory: {_WAY_OUT}"
            )
        claims = await self.engine.segments.claims(segment)
        self.added[number := self._end + len(self.added) + 1] = segment
        self._index.add(number, claims)
        return number

    async def land(self, proposal: object) -> NoReturn:
        await _refuse()


async def _refuse(*_: Any, **__: Any) -> NoReturn:
    raise HedgerowError("a review tried to change the store, because of a fault in hedgerow")


class _Refs:
    commit = _refuse

    def __init__(self, real: Refs) -> None:
        self.get, self.scan = real.get, real.scan


class _Objects(Gathering, Local):
    epochs = names = delete = marks = put_mark = delete_marks = _refuse

    def __init__(self, real: Objects) -> None:
        self._real = real
        self._own: dict[str, Bytes | range] = {}
        """An object, or where it lies in the file."""
        self._file: IO[bytes] | None = None
        self.size_bytes = self.spilled_bytes = 0

    async def put(self, name: str, data: Bytes) -> None:
        if self.size_bytes + len(data) <= SPILL_AFTER_BYTES:
            self._own[name] = data
            self.size_bytes += len(data)
            return
        place = range(self.spilled_bytes, self.spilled_bytes + len(data))
        if place.stop > MOST_SPILLED_BYTES:
            raise InvalidInput(f"this merge stores over {MOST_SPILLED_BYTES >> 30} GiB anew: {_WAY_OUT}")
        self.spilled_bytes = place.stop
        try:
            if not self._file:
                self._file = tempfile.TemporaryFile()  # noqa: SIM115 (it lasts as long as this object)
                weakref.finalize(self, self._file.close)
            await offload(len(data), self._write, data, place.start)
        except OSError as error:
            raise InvalidInput(f"a review found no temporary space ({error.strerror}): {_WAY_OUT}") from None
        self._own[name] = place

    def _write(self, data: Bytes, offset: int) -> None:
        assert self._file
        left = memoryview(data)
        while left:
            left = left[os.pwrite(self._file.fileno(), left, offset + len(data) - len(left)) :]

    def _read(self, place: range) -> bytes:
        assert self._file
        return os.pread(self._file.fileno(), len(place), place.start)

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if (data := self._own.get(name)) is None:
            return await self._real.get(name, span)
        part = data[span.offset : span.offset + span.length] if span else data
        return await offload(len(part), self._read, part) if isinstance(part, range) else part

    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        stored = iter(await get_many(self._real, [each for each in wanted if each[0] not in self._own]))
        return [await self.get(*each) if each[0] in self._own else next(stored) for each in wanted]

    def place(self, name: str) -> Place | None:
        return self._real.place(name) if isinstance(self._real, Local) and name not in self._own else None


class _Log(Log):
    def __init__(self, refs: Refs, objects: Objects, real: Log, end: int, added: dict[int, Segment]) -> None:
        super().__init__(refs, objects, 0)
        self._real, self._end, self._added = real, end, added

    async def get(self, numbers: Iterable[int]) -> dict[int, Segment]:
        stored, own = self._divided(set(numbers))
        return await self._real.get(stored) | own

    async def facts(self, numbers: Iterable[int], fact: Callable[[Segment], int]) -> dict[int, int]:
        stored, own = self._divided(set(numbers))
        found = (await self._real.facts(stored, fact)).items()
        return {n: each for n, each in found if n <= self._end} | {n: fact(each) for n, each in own.items()}

    async def is_lost(self, segment: Segment) -> bool:
        return await self._real.is_lost(segment)

    def _divided(self, numbers: set[int]) -> tuple[set[int], dict[int, Segment]]:
        own = {number: self._added[number] for number in sorted(numbers) if number > self._end}
        return numbers - own.keys(), own


class _Index(Index):
    def __init__(self, real: Index, end: int) -> None:
        self._real, self._end = real, end
        self.runs: list[I64] = []
        """Keys in order, with their details and addresses. Each is over twice as long as the next."""

    def add(self, number: int, claims: Claims) -> None:
        addresses = claims.positions() + (number << POSITION_BITS)
        run = np.stack([claims.keys.view(np.int64), claims.details.view(np.int64), addresses])
        while self.runs and self.runs[-1].size <= 2 * run.size:
            run = np.hstack([self.runs.pop(), run])
        self.runs.append(run.take(np.argsort(run[0], kind="stable"), axis=1))

    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        found = await self._real.matches(claims, min(upto, self._end))
        return found and self._with_own(found, claims)

    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        found = await self.matches(claims, upto)
        return None if found is None else list(found.segments().tolist())

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        return self._with_own(await self._real.crowd(claims, min(upto, self._end), left_out), claims)

    async def rebuild(self) -> None:
        await self._real.rebuild()

    async def lacking(self, upto: int = 0, age_seconds: float = math.inf) -> set[int]:
        return {n for n in await self._real.lacking(min(upto, self._end), age_seconds) if n <= self._end}

    def _with_own(self, found: Matches, claims: Claims) -> Matches:
        """In the place of those that the store has gained since."""
        if (found.twins > self._end).any():
            found = found.spread()._replace(unlisted=found.unlisted)
        unlisted, lacking = (each[each <= self._end] for each in (found.unlisted, found.lacking))
        parts = [found.take(found.numbers() <= self._end)._replace(unlisted=unlisted, lacking=lacking)]
        wanted = claims.keys.view(np.int64)
        for keys, details, addresses in self.runs:
            starts = keys.searchsorted(wanted)
            counts = keys.searchsorted(wanted, "right") - starts
            at, queries = ranges(starts, counts), np.repeat(np.arange(len(wanted)), counts)
            own, asked = Matches(queries, details[at].view(np.uint64), addresses[at]), claims.details[queries]
            parts.append(own.take(own.details == asked if claims.exact else own.details & asked != 0))
        return Matches.join(parts)
