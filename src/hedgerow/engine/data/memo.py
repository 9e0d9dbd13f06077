"""Remembering a fact about each segment, so that a read pays no Python for each segment that it meets."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import nullcontext

import numpy as np

from hedgerow.format.claims import I64, distinct

_MANY = 1000


class Memo:
    """A small natural number that never changes, for each segment number."""

    def __init__(
        self, find: Callable[[list[int]], Awaitable[Mapping[int, int]]], dtype: type[np.integer]
    ) -> None:
        """`find` gives the facts of these segments, and may give others'."""
        self._find = find
        self._table = np.zeros(0, dtype)
        """Each fact plus one, or 0 if it is not known yet."""
        self._finding_many = asyncio.Lock()

    async def get(self, numbers: I64) -> I64:
        if len(unknown := self._unknown(numbers)):
            # The first reads of a scan all meet the same segments, and only one need look them up.
            async with self._finding_many if len(unknown) > _MANY else nullcontext():
                if len(unknown := self._unknown(unknown)):
                    facts = await self._find(unknown.tolist())
                    self._grow(max(facts))
                    self._table[list(facts)] = np.add(list(facts.values()), 1)
        return np.subtract(self._table[numbers], 1, dtype=np.int64)

    def _unknown(self, numbers: I64) -> I64:
        self._grow(int(numbers.max(initial=0)))
        found = self._table[numbers]
        return numbers[:0] if found.all() else distinct(numbers[found == 0])

    def _grow(self, number: int) -> None:
        if number >= len(self._table):
            table = np.zeros(
                number + 1 + number // 4, self._table.dtype
            )  # Its pages cost nothing until used.
            table[: len(self._table)] = self._table
            self._table = table
