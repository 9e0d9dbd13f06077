"""A set of addresses that is quick to ask in any order. It takes a bit for each position of its segments."""

import asyncio
from itertools import pairwise

import numpy as np

from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Mask, run_starts

_SEGMENTS_A_STEP = 256
_SEGMENT_BYTES = 200


class AddressSet:
    def __init__(self) -> None:
        self._places: dict[int, tuple[int, int]] = {}
        """For each segment, where its bits start, and how many there are."""
        self._bits = bytearray(1)
        self._count = 0
        self._table: I64 | None = None

    def __len__(self) -> int:
        return self._count

    async def add(self, addresses: I64) -> None:
        """They ascend, and are not yet in the set."""
        bounds = [*run_starts(addresses >> POSITION_BITS).tolist(), len(addresses)]
        for done, (start, stop) in enumerate(pairwise(bounds), 1):
            number, own = int(addresses[start]) >> POSITION_BITS, addresses[start:stop] & POSITION_MASK
            held = self.positions(number, max(int(own[-1]) + 1, self._places.get(number, (0, 0))[1]))
            held[own] = True
            self._places[number], self._table = (8 * len(self._bits), len(held)), None
            self._bits += np.packbits(held, bitorder="little").tobytes()
            self._count += len(own)
            if done % _SEGMENTS_A_STEP == 0:
                await asyncio.sleep(0)

    @property
    def size_bytes(self) -> int:
        return len(self._bits) + _SEGMENT_BYTES * len(self._places)

    @property
    def segments(self) -> I64:
        """In order."""
        found: I64 = self._ordered()[0, :-1]
        return found

    def positions(self, number: int, size: int) -> Mask:
        """Whether it has each position of a segment."""
        start, length = self._places.get(number, (0, 0))
        packed = np.frombuffer(self._bits[start >> 3 : start + length + 7 >> 3] or bytes(1), np.uint8)
        return np.unpackbits(packed, count=size, bitorder="little").view(bool)

    def addresses(self) -> I64:
        """In order."""
        found = (
            np.flatnonzero(self.positions(number, length)) + (number << POSITION_BITS)
            for number, (_, length) in sorted(self._places.items())
        )
        return np.concatenate([np.zeros(0, np.int64), *found])

    def has(self, addresses: I64) -> Mask:
        numbers, positions = addresses >> POSITION_BITS, addresses & POSITION_MASK
        firsts, table = run_starts(numbers), self._ordered()
        met, starts, lengths = table[:, table[0].searchsorted(numbers[firsts])]
        repeats = np.concatenate((firsts[1:], [len(numbers)])) - firsts
        is_within = positions < np.repeat(lengths * (met == numbers[firsts]), repeats)
        at = (np.repeat(starts, repeats) + positions) * is_within
        found: Mask = np.frombuffer(self._bits, np.uint8)[at >> 3] >> (at & 7).astype(np.uint8) & 1 != 0
        return found

    def _ordered(self) -> I64:
        """Rows of numbers, starts and lengths. They end in a number that no segment has."""
        if self._table is None:
            listed = [(number, *place) for number, place in sorted(self._places.items())]
            self._table = np.array([*listed, (np.iinfo(np.int64).max, 0, 0)], np.int64).T.copy()
        return self._table
