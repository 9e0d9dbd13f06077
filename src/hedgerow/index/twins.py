"""Twins: segments that make the same claims. The index keeps the claims of one, the holder, and the others' numbers."""

import sys
from bisect import bisect, bisect_left
from collections.abc import Iterable, Sequence
from functools import cached_property

import numpy as np
from xxhash import xxh3_64_digest

from hedgerow.format.claims import I64, NO_TWINS, Matches, among, distinct
from hedgerow.format.segment import Segment
from hedgerow.index import _native

LEAST_SIZE = 16
"""A smaller segment's claims cost no more than to remember it as a possible holder."""
KEPT_HOLDERS = 1 << 14
"""Of those in a run that have no twin yet, the newest. The first rerun of an older one adds its claims again.
It must be at least `feed.KEPT`."""
_MARKS = 1 << 22
_MOST_NOTED = 1 << 19
_MANY_TWINS = 1024


def signature(segment: Segment) -> bytes:
    """What its twins have in common with it, or nothing if it is to have none."""
    return segment.claims_hash if segment.size >= LEAST_SIZE else b""


class Roster:
    """Of the segments of one table or run: those that can be holders, and the twins.

    It also lists the earlier holders on which its twins rely, so that their signatures can be compared.
    """

    def __init__(self, holders: I64, twins: I64) -> None:
        """`holders` has the two halves of each one's signature, and its number. `twins` is as in `Matches`."""
        self._holders, self.twins = holders, twins
        self.halves = holders[0].data

    @classmethod
    def of(cls, holders: Sequence[tuple[bytes, int]], twins: Sequence[tuple[int, int]]) -> "Roster":
        halves = np.frombuffer(b"".join(signed for signed, _ in holders), np.int64).reshape(-1, 2).T
        numbers = np.array([number for _, number in holders], np.int64)
        return cls(_ordered(np.vstack([halves, numbers])), np.array(twins, np.int64).reshape(-1, 2).T)

    @classmethod
    def join(cls, parts: Sequence[tuple["Roster", int]]) -> "Roster":
        """Each roster counts from the segment that is given with it."""
        first = parts[0][1]
        holders = [
            it._holders[:, (it._holders[2] >= floor) | (it._holders[2] < first)] for it, floor in parts
        ]
        twins = [roster.twins[:, roster.twins[1] >= floor] for roster, floor in parts]
        return cls(_ordered(np.hstack(holders)), np.hstack(twins))

    @classmethod
    def decode(cls, data: bytes, seed: int) -> "Roster | None":
        if data[-8:] != xxh3_64_digest(memoryview(data)[:-8], seed):
            return None
        words = np.frombuffer(data, np.int64)
        return cls(words[1 : 1 + words[0]].reshape(3, -1), words[1 + words[0] : -1].reshape(2, -1))

    def encode(self, seed: int) -> bytes:
        data = np.concatenate([[self._holders.size], self._holders.ravel(), self.twins.ravel()]).tobytes()
        return data + xxh3_64_digest(data, seed)

    @property
    def encoded_bytes(self) -> int:
        return self._holders.nbytes + self.twins.nbytes + 16

    def shortened(self, needed: I64) -> "Roster":
        """With only the newest holders, those of its own twins, and these."""
        kept = np.concatenate([self._numbers[-KEPT_HOLDERS:], self.needed, needed])
        return Roster(np.ascontiguousarray(self._holders[:, np.isin(self._holders[2], kept)]), self.twins)

    def without(self, numbers: I64) -> "Roster":
        holders, twins = ~np.isin(self._holders[2], numbers), ~np.isin(self.twins[1], numbers)
        return Roster(np.ascontiguousarray(self._holders[:, holders]), self.twins[:, twins])

    def holder(self, signature: bytes) -> int:
        """The last holder with this signature, or 0."""
        halves = memoryview(signature).cast("q")
        at = bisect(self.halves, halves[0]) - 1
        is_found = at >= 0 and self.halves[at] == halves[0] and self._holders[1, at] == halves[1]
        return int(self._holders[2, at]) if is_found else 0

    @cached_property
    def needed(self) -> I64:
        """The holders of its twins, in order."""
        return distinct(self.twins[0])

    def unlisted(self, holders: I64) -> I64:
        return holders[~among(holders, self._numbers)]

    def agrees_with(self, other: "Roster", holders: I64) -> bool:
        """Whether those of these holders that both list have the same signatures."""
        both = holders[among(holders, self._numbers) & among(holders, other._numbers)]
        ours, theirs = (it._holders[0, it._order[it._numbers.searchsorted(both)]] for it in (self, other))
        return np.array_equal(ours, theirs)

    @cached_property
    def _order(self) -> I64:
        return np.argsort(self._holders[2])

    @cached_property
    def _numbers(self) -> I64:
        return np.sort(self._holders[2])


class Signatures:
    """A filter of those that any holder has had, which spares most segments a search of every roster."""

    def __init__(self, rosters: Iterable[Roster] = ()) -> None:
        self._marks = np.zeros(_MARKS, np.uint8).data
        self._noted = 0
        for each in rosters:
            self.note_all(each)

    @property
    def is_worn(self) -> bool:
        """Rosters let old holders go, so a new filter would have far fewer marks."""
        return self._noted > _MOST_NOTED

    def note(self, signature: bytes) -> None:
        mark = _mark_of(signature)
        self._marks[mark >> 3] |= 1 << (mark & 7)
        self._noted += 1

    def note_all(self, roster: Roster) -> None:
        marks = np.asarray(roster.halves) % (8 * _MARKS)
        np.bitwise_or.at(np.asarray(self._marks), marks >> 3, (1 << (marks & 7)).astype(np.uint8))

    def __contains__(self, signature: bytes) -> bool:
        mark = _mark_of(signature)
        return bool(self._marks[mark >> 3] >> (mark & 7) & 1)


def _mark_of(signature: bytes) -> int:
    return int.from_bytes(signature[:8], sys.byteorder) % (8 * _MARKS)


class Families:
    """The twins of each holder, from all rosters. Twins stay twins, whatever happens to a file."""

    def __init__(self) -> None:
        self._many = NO_TWINS
        """By holder, and then by twin."""
        self._twins: dict[int, set[int]] = {}
        self._recent = 0
        """How many have been noted there, since they last joined the others."""
        self._has_twins = np.zeros(_MARKS, bool)
        """A filter of the holders' numbers."""

    def __bool__(self) -> bool:
        return bool(self._twins or self._many.size)

    def note(self, twins: I64) -> None:
        self._has_twins[twins[0] % _MARKS] = True
        self._recent += twins.shape[1]
        if self._recent >= _MANY_TWINS + self._many.shape[1] // 8:
            self._join(twins)
            return
        for holder, twin in twins.T.tolist():
            self._twins.setdefault(holder, set()).add(twin)

    def forget(self, collected: I64) -> None:
        if len(collected) and self:
            self._many = self._many.compress(~np.isin(self._many[1], collected), axis=1)
            gone = set(collected.tolist())
            self._twins = {holder: left for holder, twins in self._twins.items() if (left := twins - gone)}

    def _join(self, twins: I64) -> None:
        recent = [(holder, twin) for holder, family in self._twins.items() for twin in family]
        many = np.hstack([self._many, twins, np.array(recent, np.int64).reshape(-1, 2).T])
        many = many.take(np.lexsort(many[::-1]), axis=1)
        self._many = many.compress(np.diff(many, prepend=0).any(axis=0), axis=1)
        self._twins, self._recent = {}, 0

    def unpack(self, matches: bytes) -> Matches:
        """As `added_to`, for the answer to a search."""
        found = Matches.unpack(matches)
        return self.added_to(found) if self and _native.meets(matches, self._has_twins) else found

    def added_to(self, found: Matches) -> Matches:
        if not self:
            return found
        twins = self.of(
            np.append(found.numbers(), found.unlisted) if len(found.unlisted) else found.numbers()
        )
        return found._replace(twins=twins) if twins.size else found

    def with_twins(self, numbers: set[int]) -> list[int]:
        return sorted(numbers.union(*map(self._family, numbers)) if self else numbers)

    def wholly_among(self, numbers: I64) -> I64:
        """Those of these segments whose twins are all among them too."""
        if not self:
            return numbers
        holders, twins = self.of(numbers)
        return np.setdiff1d(numbers, holders[~np.isin(twins, numbers)])

    def of(self, numbers: I64) -> I64:
        """The twins of these segments, as `Matches` has them."""
        marked = numbers[self._has_twins.take(numbers & _MARKS - 1)]
        holders = distinct(marked).tolist() if len(marked) else []
        if not (found := {holder: family for holder in holders if (family := self._family(holder))}):
            return NO_TWINS
        families = list(found.values())
        return np.stack([np.repeat(list(found), list(map(len, families))), np.concatenate(families)])

    def _family(self, holder: int) -> list[int]:
        later, holders = self._twins.get(holder, ()), self._many[0].data
        if (start := bisect_left(holders, holder)) == len(holders) or holders[start] != holder:
            return sorted(later)
        earlier: list[int] = self._many[1, start : bisect(holders, holder, start)].tolist()
        return sorted({*earlier, *later}) if later else earlier


def _ordered(holders: I64) -> I64:
    return np.ascontiguousarray(holders[:, np.lexsort((holders[2], holders[0]))])
