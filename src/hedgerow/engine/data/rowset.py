"""Sets of rows, and where their values are stored. Both cost little for rows that lie together."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    U64,
    Claims,
    Mask,
    claimed_addresses,
    run_starts,
    set_bits,
    word_keys,
)

_ALL = ~np.uint64(0)


@dataclass(frozen=True)
class RowSet:
    """Row addresses as a sparse bitmap: ascending words of 64 addresses, and the members of each."""

    words: I64
    masks: U64

    @classmethod
    def of(cls, addresses: I64) -> "RowSet":
        """From ascending, distinct addresses."""
        rows = cls._united(addresses >> 6, np.uint64(1) << (addresses & 63).view(np.uint64))
        vars(rows)["addresses"] = addresses
        return rows

    @classmethod
    def spanning(cls, starts: I64, stops: I64) -> "RowSet":
        """From ascending ranges of addresses, none of them empty."""
        counts = (stops - 1 >> 6) - (starts >> 6) + 1
        ends = np.cumsum(counts)
        masks = np.full(ends[-1], _ALL)
        masks[ends - counts] &= _ALL << (starts & 63).view(np.uint64)
        masks[ends - 1] &= _ALL >> (-stops & 63).view(np.uint64)
        return cls._united(ranges(starts >> 6, counts), masks)

    @classmethod
    def claimed(cls, producer: str, claims: Claims) -> "RowSet":
        """The inverse of `claims`."""
        starts = claimed_addresses(producer, claims._replace(details=np.ones_like(claims.details)))
        return cls(starts >> 6, claims.details)

    @classmethod
    def union(cls, sets: Sequence["RowSet"]) -> "RowSet":
        words = np.concatenate([np.zeros(0, np.int64), *(each.words for each in sets)])
        masks = np.concatenate([np.zeros(0, np.uint64), *(each.masks for each in sets)])
        order = np.argsort(words, kind="stable")  # It is quickest for sets that are in order.
        return cls._united(words[order], masks[order])

    @classmethod
    def _united(cls, words: I64, masks: U64) -> "RowSet":
        starts = run_starts(words)
        return cls(words[starts], np.bitwise_or.reduceat(masks, starts))

    @cached_property
    def addresses(self) -> I64:
        which, bits = set_bits(self.masks)
        return self.words[which] << 6 | bits

    @cached_property
    def before(self) -> I64:
        """How many rows come before each word, and then how many there are."""
        return np.concatenate([[0], np.cumsum(np.bitwise_count(self.masks), dtype=np.int64)])

    @property
    def first(self) -> int:
        bits = int(self.masks[0])
        return int(self.words[0]) << 6 | (bits & -bits).bit_length() - 1

    @property
    def last(self) -> int:
        return int(self.words[-1]) << 6 | int(self.masks[-1]).bit_length() - 1

    def __len__(self) -> int:
        return int(self.before[-1])

    def page(self, start: int, count: int) -> tuple[I64, int | None]:
        """About this many addresses from the word of `start` on, and where any others begin."""
        first = int(self.words.searchsorted(start >> 6))
        stop = int(self.before.searchsorted(self.before[first] + count))
        rest = int(self.words[stop]) << 6 if stop < len(self.words) else None
        return RowSet(self.words[first:stop], self.masks[first:stop]).addresses, rest

    def claims(self, producer: str) -> Claims:
        return Claims(word_keys(producer, self.words), self.masks, exact=False)


class Runs(NamedTuple):
    """For each run: from the row at index `first` of a `RowSet`, `length` rows have values stored from `stored`.

    Runs may overlap. A revision is always written after, and joined with, those that it overlays, so the
    highest stored address counts.
    """

    firsts: I64
    stored: I64
    lengths: I64

    @classmethod
    def of(cls, addresses: I64) -> "Runs":
        """From the stored address for each row, or 0."""
        if len(addresses) == 1 and addresses[0]:
            return cls(np.zeros(1, np.int64), addresses, np.array([1]))
        present = np.flatnonzero(addresses != 0)
        return cls(present, addresses[present], np.ones(len(present), np.int64)).fused()

    def expanded(self, count: int) -> I64:
        """The stored address for each of `count` rows, or 0."""
        stored = np.zeros(count, np.int64)
        if self.lengths.max(initial=1) == 1:
            np.maximum.at(stored, self.firsts, self.stored)
        else:
            np.maximum.at(stored, ranges(self.firsts, self.lengths), ranges(self.stored, self.lengths))
        return stored

    def resolved(self, count: int) -> "Runs":
        """What counts for each of `count` rows, in order and in as few runs as can be."""
        ordered = self
        if (self.firsts[1:] < self.firsts[:-1]).any():
            order = np.argsort(self.firsts)
            ordered = Runs(*(each[order] for each in self))
        if (ordered.firsts[1:] < (ordered.firsts + ordered.lengths)[:-1]).any():
            return Runs.of(self.expanded(count))
        return ordered.fused()

    def uncovered(self, count: int) -> I64:
        """The indexes, below `count`, that no run covers."""
        order = np.argsort(self.firsts)
        starts = np.append(0, np.maximum.accumulate((self.firsts + self.lengths)[order]))
        lengths = np.append(self.firsts[order], count) - starts
        return ranges(starts[lengths > 0], lengths[lengths > 0])

    def packed(self) -> "Runs":
        """The same stored values, each once, in the order of their addresses and with no gaps between them."""
        if len(self.firsts) == 1:
            return self._replace(firsts=np.zeros(1, np.int64))
        starts, stops = self.stored, self.stored + self.lengths
        if (starts[1:] < stops[:-1]).any():
            starts, stops = np.sort(starts), np.sort(stops)
        apart = np.flatnonzero((starts[1:] > stops[:-1]) | ((starts[1:] ^ starts[:-1]) > POSITION_MASK))
        starts = np.concatenate([starts[:1], starts[apart + 1]])
        lengths = np.concatenate([stops[apart], stops[-1:]]) - starts
        return Runs(lengths.cumsum() - lengths, starts, lengths)

    def fused(self) -> "Runs":
        firsts, stored, lengths = self
        if len(firsts) <= 1:
            return self
        breaks = np.ones(len(firsts), bool)
        breaks[1:] = (firsts[1:] != (firsts + lengths)[:-1]) | (stored[1:] != (stored + lengths)[:-1])
        breaks |= stored & POSITION_MASK == 0
        if breaks.all():
            return self
        starts = np.flatnonzero(breaks)
        return Runs(firsts[starts], stored[starts], np.add.reduceat(lengths, starts))


def ranges(starts: I64, lengths: I64) -> I64:
    """The members of each range in turn."""
    members = np.repeat(starts - (np.cumsum(lengths) - lengths), lengths)
    members += np.arange(len(members))
    return members


# ------------------------------------------------------------------------------------------------------------
# A set of addresses that is quick to ask in any order. It takes a bit for each position of its segments.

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
