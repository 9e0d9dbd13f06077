"""Twins: segments that make the same claims. The index keeps the claims of one, the holder, and the others' numbers."""

import sys
from bisect import bisect, bisect_left
from collections.abc import Mapping, Sequence
from functools import cached_property

import numpy as np
from xxhash import xxh3_64_digest

from hedgerow.format.claims import I64, NO_TWINS, Matches, distinct
from hedgerow.format.segment import Segment

LEAST_SIZE = 16
"""A smaller segment's claims cost no more than to remember it as a possible holder."""
_MARKS = 1 << 22
_MANY_TWINS = 1024


def signature(segment: Segment) -> bytes:
    """What its twins have in common with it, or nothing if it is to have none."""
    return segment.claims_hash if segment.size >= LEAST_SIZE else b""


class Roster:
    """Of the segments of one table or run: those that can be holders, and the twins."""

    def __init__(self, holders: I64, twins: I64) -> None:
        """`holders` has the two halves of each one's signature, and its number. `twins` is as in `Matches`."""
        self._holders, self.twins = holders, twins
        self.halves = holders[0].data

    @classmethod
    def of(cls, holders: Mapping[bytes, int], twins: Sequence[tuple[int, int]]) -> "Roster":
        halves = np.frombuffer(b"".join(holders), np.int64).reshape(-1, 2).T
        numbers = np.fromiter(holders.values(), np.int64)
        return cls(_ordered(np.vstack([halves, numbers])), np.array(twins, np.int64).reshape(-1, 2).T)

    @classmethod
    def join(cls, parts: Sequence[tuple["Roster", int]]) -> "Roster":
        """Each roster counts from the segment that is given with it."""
        holders = [roster._holders[:, roster._holders[2] >= floor] for roster, floor in parts]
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

    def has_all(self, numbers: I64) -> bool:
        return bool(
            (self._numbers.searchsorted(numbers, "right") > self._numbers.searchsorted(numbers)).all()
        )

    @cached_property
    def _numbers(self) -> I64:
        return np.sort(self._holders[2])


class Signatures:
    """A filter of those that any holder has had, which spares most segments a search of every roster."""

    def __init__(self) -> None:
        self._marks = np.zeros(_MARKS, bool)

    def note(self, signature: bytes) -> None:
        self._marks[_mark_of(signature)] = True

    def note_all(self, roster: Roster) -> None:
        self._marks[np.asarray(roster.halves) % _MARKS] = True

    def __contains__(self, signature: bytes) -> bool:
        return bool(self._marks[_mark_of(signature)])


def _mark_of(signature: bytes) -> int:
    return int.from_bytes(signature[:8], sys.byteorder) % _MARKS


class Families:
    """The twins of each holder, from all rosters. Twins stay twins, whatever happens to a file."""

    def __init__(self) -> None:
        self._twins: dict[int, list[int]] = {}
        self._many = NO_TWINS
        """Those that came many at once, as at a start, by holder. They take a tenth of the time and room there."""
        self._holder_of = np.zeros(0, np.int64)
        """By number: the holder last noted, so that rosters which repeat each other cost little."""
        self._has_twins = np.zeros(0, bool)
        """By number. The last is never set, and stands for all later ones."""

    def __bool__(self) -> bool:
        return bool(self._twins or self._many.size)

    def note(self, twins: I64) -> None:
        if (lacking := int(twins.max(initial=0)) + 2 - len(self._holder_of)) > 0:
            more = 0, lacking + len(self._holder_of) // 2
            self._holder_of, self._has_twins = np.pad(self._holder_of, more), np.pad(self._has_twins, more)
        self._has_twins[twins[0]] = True
        if np.count_nonzero(are_new := self._holder_of[twins[1]] == 0) >= _MANY_TWINS:
            self._holder_of[twins[1, are_new]] = twins[0, are_new]
            many = np.hstack([self._many, twins[:, are_new]])
            self._many = many.take(many[0].argsort(kind="stable"), axis=1)
        for holder, twin in twins[:, self._holder_of[twins[1]] != twins[0]].T.tolist():
            if not self._holder_of[twin] or twin not in self._family(holder):
                self._twins.setdefault(holder, []).append(twin)
            self._holder_of[twin] = holder

    def forget(self, collected: I64) -> None:
        collected = collected[collected < len(self._holder_of)]
        if self._holder_of[collected].any():
            self._many = self._many.compress(~np.isin(self._many[1], collected), axis=1)
        gone = set(collected.tolist())
        for holder in self._twins.keys() & self._holder_of[collected].tolist():
            self._twins[holder] = [twin for twin in self._twins[holder] if twin not in gone]
            if not self._twins[holder]:
                del self._twins[holder]

    def added_to(self, found: Matches) -> Matches:
        return found._replace(twins=self.of(np.append(found.numbers(), found.unlisted))) if self else found

    def with_twins(self, numbers: set[int]) -> list[int]:
        return sorted(numbers.union(*map(self._family, numbers)))

    def wholly_among(self, numbers: I64) -> I64:
        """Those of these segments whose twins are all among them too."""
        if not self:
            return numbers
        holders, twins = self.of(numbers)
        return np.setdiff1d(numbers, holders[~np.isin(twins, numbers)])

    def of(self, numbers: I64) -> I64:
        """The twins of these segments, as `Matches` has them."""
        marked = distinct(numbers[self._has_twins.take(numbers, mode="clip")])
        if not (found := {holder: family for holder in marked.tolist() if (family := self._family(holder))}):
            return NO_TWINS
        families = list(found.values())
        return np.stack([np.repeat(list(found), list(map(len, families))), np.concatenate(families)])

    def _family(self, holder: int) -> list[int]:
        later = self._twins.get(holder, [])
        if not self._many.size:
            return later
        holders = self._many[0].data
        if (start := bisect_left(holders, holder)) == len(holders) or holders[start] != holder:
            return later
        return [*self._many[1, start : bisect(holders, holder, start)].tolist(), *later]


def _ordered(holders: I64) -> I64:
    return np.ascontiguousarray(holders[:, np.lexsort((holders[2], holders[0]))])
