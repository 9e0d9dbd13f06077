"""Remembering a fact about each segment, so that a read pays no Python for each segment that it meets.

Memory goes with the segments that were met, and not with the length of the log.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Mapping
from contextlib import nullcontext
from itertools import count
from typing import TypeAlias

import numpy as np

from hedgerow.engine.data import _memo
from hedgerow.format.claims import I64, distinct
from hedgerow.util.tasks import Cache

Find: TypeAlias = Callable[[list[int]], Awaitable[Mapping[int, int]]]
"""Gives the facts of these numbers, and may give others'."""

_MANY = 1000
_PAGE = 8
_FIRST_PAGES = 16
_LEAST_BYTES = 16 << 20
_NAME_BYTES = 300


class Facts:
    """A natural number that stays true, for each of some numbers. It starts afresh when it outgrows its budget."""

    def __init__(self, dtype: type[np.integer], budget_bytes: int = 0) -> None:
        self._dtype = dtype
        self._budget_bytes = max(budget_bytes, _LEAST_BYTES)
        self._finding_many = asyncio.Lock()
        self._start(_FIRST_PAGES)

    @property
    def nbytes(self) -> int:
        return self._slots.nbytes + self._pages.nbytes + self._facts.nbytes

    async def get(self, numbers: I64, find: Find) -> I64:
        found = self._known(numbers)
        if not found.all():
            # The first reads of a scan all meet the same segments, and only one need look them up.
            async with self._finding_many if len(distinct(numbers[found == 0])) > _MANY else nullcontext():
                found = np.where(found, found, self._known(numbers))
                if len(unknown := distinct(numbers[(lacking := found == 0)])):
                    facts = await find(asked := unknown.tolist())
                    new = np.add([facts[number] for number in asked], 1)
                    found[lacking] = new[unknown.searchsorted(numbers[lacking])]
                    self._keep(facts)
        known: I64 = np.subtract(found, 1, dtype=np.int64)
        return known

    def _start(self, pages: int) -> None:
        self._slots, self._pages, self._used = np.zeros(2 * pages, np.int32), np.zeros(pages, np.int64), 1
        self._facts = np.zeros(pages * _PAGE, self._dtype)
        """Each fact plus one, or 0 if it is not known."""

    def _places(self, numbers: I64, may_add: bool) -> I64:
        numbers, places = np.ascontiguousarray(numbers, np.int64), np.empty(len(numbers), np.int64)
        self._used = _memo.place(self._slots, self._pages, self._used, numbers, places, may_add)
        return places

    def _known(self, numbers: I64) -> np.ndarray:
        return self._facts.take(self._places(numbers, may_add=False))

    def _keep(self, facts: Mapping[int, int]) -> None:
        numbers = np.fromiter(facts, np.int64)
        more = len(distinct(numbers // _PAGE))
        if self._used + more > len(self._pages):
            kept = self._used if 2 * self.nbytes <= self._budget_bytes else 1
            pages, known = self._pages[1:kept], self._facts[: kept * _PAGE]
            self._start(1 << (kept + more).bit_length())
            self._places(pages * _PAGE, may_add=True)
            self._facts[: len(known)] = known
        self._facts[self._places(numbers, may_add=True)] = np.add(list(facts.values()), 1)


class Memo:
    """`Facts` that are always found in the same way."""

    def __init__(self, find: Find, dtype: type[np.integer], budget_bytes: int = 0) -> None:
        self._find = find
        self._facts = Facts(dtype, budget_bytes)

    async def get(self, numbers: I64) -> I64:
        return await self._facts.get(numbers, self._find)


class Serials:
    """A number for each name, which no other name ever gets. A name that was forgotten gets a new one."""

    def __init__(self, budget_bytes: int) -> None:
        self._known: Cache[int] = Cache(budget_bytes)
        self._next = count()

    def of(self, name: Hashable) -> int:
        if (serial := self._known.get(name)) is None:
            self._known.put(name, serial := next(self._next), _NAME_BYTES)
        return serial
