"""Claims: what a segment tells the index that it holds.

A claim is a key, a detail and a position in the segment. A row claims its id: key and detail are the halves
of a 128-bit keyed hash. A producer's values claim a *word* of 64 neighbouring addresses: the key encodes the
producer and the word, the detail has a bit for each address, and the position is that of the first value.
"""

from array import array
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow.format import _native

U64: TypeAlias = npt.NDArray[np.uint64]
I64: TypeAlias = npt.NDArray[np.int64]
Mask: TypeAlias = npt.NDArray[np.bool_]

POSITION_BITS = 16
"""An address is a segment's number, then this many bits of position in the segment."""
POSITION_MASK = (1 << POSITION_BITS) - 1
SLOTS = 32
"""The low bits of a claim's key are its slot. The index is divided among machines by slot."""

NO_SEGMENTS = np.zeros(0, np.int64)
NO_TWINS = np.zeros((2, 0), np.int64)

_SIDES: tuple[Literal["left", "right"], ...] = "left", "right"
_PACKED_BYTES = 18
_MARKS = 1 << 14
_MIX = 0x9E3779B97F4A7C15


class Claims(NamedTuple):
    keys: U64
    details: U64
    exact: bool
    """Whether a match needs an equal detail, as for ids, or only a shared bit, as for words."""

    @classmethod
    def of_all(cls, parts: list["Claims"]) -> "Claims":
        keys, details, exact = zip(*parts, strict=True)
        return cls(np.concatenate(keys), np.concatenate(details), all(exact))

    @property
    def size(self) -> int:
        return len(self.keys)

    def take(self, which: I64 | Mask | slice) -> "Claims":
        return Claims(self.keys[which], self.details[which], self.exact)

    def slots(self) -> npt.NDArray[np.uint8]:
        return self.keys.astype(np.uint8) & np.uint8(SLOTS - 1)

    def share_keys(self) -> bool:
        """Whether any two have the same key."""
        return _native.has_repeats(np.ascontiguousarray(self.keys))

    def positions(self) -> I64:
        """Where each claim's row, or first value, lies in a segment that makes these claims in this order."""
        if self.exact:
            return np.arange(len(self.keys))
        sizes = np.bitwise_count(self.details).astype(np.int64)
        return np.cumsum(sizes) - sizes


class Squeezed(NamedTuple):
    """A segment's claims in some slots, as `squeeze` gave them. The index takes and seeks them in this form."""

    data: bytes
    size: int
    exact: bool
    seed: int
    """For values, that of their producer."""

    @classmethod
    def of(cls, producer: str | None, data: bytes, size: int) -> "Squeezed":
        return cls(data, size, producer is None, 0 if producer is None else _seed_of(producer))

    def claims(self) -> Claims:
        packed = _native.unsqueeze(self.exact, self.seed, self.data, self.size)
        keys, details = np.ndarray((2, self.size), np.uint64, packed + bytes(8), strides=(8, _PACKED_BYTES))
        return Claims(keys, details, self.exact)


class Matches(NamedTuple):
    """The claims that a probe met: the query that each matched, its detail, and its address."""

    queries: I64
    details: U64
    addresses: I64
    twins: I64 = NO_TWINS
    """Two rows of segments' numbers. A match in one of the first row is also one in that below it, at its position."""
    unlisted: I64 = NO_SEGMENTS
    """Segments whose matches were left out, because the caller had no use for them. Any query may have met them."""
    lacking: I64 = NO_SEGMENTS
    """Segments whose claims the index never read, because their objects are lost. Any query may have met them too."""

    @classmethod
    def unpack(cls, data: bytes | memoryview, twins: I64 = NO_TWINS) -> "Matches":
        """From the query, detail and address of each in turn."""
        table = np.frombuffer(data, np.int64).reshape(-1, 3)
        return cls(table[:, 0], table[:, 1].view(np.uint64), table[:, 2], twins)

    @classmethod
    def join(cls, parts: Sequence["Matches"]) -> "Matches":
        """Those of several probes, whose queries are numbered together."""
        if len(parts) <= 1:
            return parts[0] if parts else cls.unpack(b"")
        joined = cls._make(np.concatenate(columns, axis=-1) for columns in zip(*parts, strict=True))
        if not joined.twins.size:
            return joined
        are_alike = all(np.array_equal(each.twins, parts[0].twins) for each in parts[1:])
        return joined._replace(twins=parts[0].twins if are_alike else np.unique(joined.twins, axis=1))

    def take(self, which: I64 | Mask | slice) -> "Matches":
        return Matches(self.queries[which], self.details[which], self.addresses[which], *self[3:])

    def numbers(self) -> I64:
        return self.addresses >> POSITION_BITS

    def holders(self) -> I64:
        """The segments that the addresses lie in, in order."""
        numbers = self.numbers()
        return numbers[:1] if (numbers == numbers[:1]).all() else distinct(numbers)

    def segments(self) -> I64:
        """All the segments that have a match, or may have, in order."""
        holders = self.holders()
        if len(self.unlisted) or len(self.lacking):
            holders = distinct(np.concatenate([holders, self.unlisted, self.lacking]))
        if not self.twins.size:
            return holders
        return distinct(np.append(holders, self.twins[1, np.isin(self.twins[0], holders)]))

    def moved(self, holders: I64, twins: I64) -> "Matches":
        """Only those in these ascending segments, each at its position in that one's twin."""
        own = self.take(_places_among(self.numbers(), holders))
        shifts = (twins - holders)[holders.searchsorted(own.numbers())] << POSITION_BITS
        return Matches(own.queries, own.details, own.addresses + shifts)

    def families(self) -> I64:
        """The twins that matter to these matches, and each segment among them as its own twin."""
        holders = self.holders()
        twins = self.twins[:, np.isin(self.twins[0], holders)]
        return np.hstack([np.tile(holders[np.isin(holders, twins)], (2, 1)), twins])

    def spread(self, families: I64 | None = None, wanted: I64 | slice = slice(None)) -> "Matches":
        """Without twins: each match in a family is given in each `wanted` one of its `families()`."""
        if not self.twins.size:
            return self
        families = self.families() if families is None else families
        holders, twins = families[:, wanted]
        if np.array_equal(holders, twins) and np.array_equal(holders, distinct(families[0])):
            return self._replace(twins=NO_TWINS)
        order, numbers = np.argsort(holders, kind="stable"), self.numbers()
        alone = np.flatnonzero(~np.isin(numbers, families[0]))
        kept = np.flatnonzero(np.isin(numbers, holders))
        starts, stops = (holders[order].searchsorted(numbers[kept], side) for side in _SIDES)
        which, shifts = (
            np.repeat(each, stops - starts) for each in (kept, stops - np.cumsum(stops - starts))
        )
        places = np.arange(len(which)) + shifts
        moved = twins[order][places] << POSITION_BITS | self.addresses[which] & POSITION_MASK
        which = np.append(alone, which)
        addresses = np.append(self.addresses[alone], moved)
        found = Matches(self.queries[which], self.details[which], addresses, lacking=self.lacking)
        if len(distinct(twins)) == len(twins):
            return found
        # Slots need not agree on which segment of a family holds its claims.
        return found.take(np.unique(np.stack([found.queries, found.addresses]), return_index=True, axis=1)[1])


def claim_ids(secret: bytes, ids: pa.StringArray) -> Claims:
    _, offsets, text = ids.buffers()
    bounds = np.frombuffer(offsets, np.int32, len(ids) + 1, ids.offset * 4) if len(ids) else bytes(4)
    return claim_texts(secret, bounds, text or b"")


def claim_keys(secret: bytes, keys: list[str]) -> Claims:
    """`claim_ids` for a few, which would take longer to become an array."""
    encoded = list(map(str.encode, keys))
    return claim_texts(secret, array("i", accumulate(map(len, encoded), initial=0)), b"".join(encoded))


def claim_texts(secret: bytes, offsets: object, text: object) -> Claims:
    """`claim_ids`, given the buffers of their array."""
    halves = np.frombuffer(_native.hash_strings(secret, offsets, text), np.uint64)
    return Claims(halves[: (count := len(halves) // 2)], halves[count:], True)


def claim_addresses(producer: str, addresses: I64) -> Claims:
    """The claims of a producer's values at ascending, distinct addresses."""
    return _of_words(*_native.claim_words(_seed_of(producer), np.ascontiguousarray(addresses, np.int64)))


def word_keys(producer: str, words: I64) -> U64:
    return _scramble(words.view(np.uint64) + _seed(producer), _MIX)


def claimed_addresses(producer: str, claims: Claims) -> I64:
    """The inverse of `claim_addresses`."""
    return np.frombuffer(_native.claimed_addresses(_seed_of(producer), *_halves(claims)), np.int64)


def pack_claims(claims: Claims) -> tuple[memoryview, list[int]]:
    """A segment's claims in 18 bytes each, in the order of their slots. Then the bounds of the slots."""
    packed, ends = _native.pack_claims(*_halves(claims), claims.exact)
    return memoryview(packed), [0, *memoryview(ends).cast("I")]


def squeeze(producer: str | None, packed: bytes | bytearray | memoryview, slots: int) -> bytes:
    """What the index needs of the packed claims in these slots: 11 bytes of an id, and about 5 of a scattered value.

    `producer` is None for ids.
    """
    return _native.squeeze(producer is None, _seed_of(producer or ""), packed, slots)


def unsqueeze(producer: str | None, squeezed: bytes | memoryview, count: int) -> bytes:
    """The packed claims again, but for the top of each id's detail."""
    return _native.unsqueeze(producer is None, _seed_of(producer or ""), squeezed, count)


def divide(claims: Claims, owners: bytes) -> list[tuple[int, bytes, bytes, bytes]]:
    """Up to 65,536 claims, by the owners of their slots: each that has any, its keys, details and 16-bit places.

    Of an id's detail it gives only the low half.
    """
    return _native.divide(*_halves(claims), claims.exact, owners)


def squeeze_matches(found: Matches, exact: bool) -> bytes:
    """The queries, details and addresses. An id takes one byte if its row lies near that of the id before."""
    return _native.squeeze_matches(found.queries, found.details, found.addresses, exact)


def unsqueeze_matches(probes: Iterable[tuple[bytes, int, bytes]], asked: Claims) -> Matches:
    """Join the squeezed matches of parts of some claims. Each comes with a start, and its places from `divide`."""
    columns = _native.unsqueeze_matches(tuple(probes), np.ascontiguousarray(asked.details), asked.exact)
    queries, details, addresses = np.frombuffer(columns, np.int64).reshape(3, -1)
    return Matches(queries, details.view(np.uint64), addresses)


def encode_words(producer: str, claims: Claims) -> bytes:
    return _native.encode_words(_seed_of(producer), *_halves(claims))


def decode_words(producer: str, stored: bytes | bytearray | memoryview) -> Claims:
    return _of_words(*_native.decode_words(_seed_of(producer), stored))


def _of_words(keys: bytes, details: bytes) -> Claims:
    return Claims(np.frombuffer(keys, np.uint64), np.frombuffer(details, np.uint64), exact=False)


def set_bits(masks: U64) -> tuple[I64, I64]:
    """For each set bit, in order: the mask that has it, and which bit it is."""
    flat = np.flatnonzero(
        np.unpackbits(np.ascontiguousarray(masks).view(np.uint8), bitorder="little").view(bool)
    )
    return flat >> 6, flat & 63


def run_starts(values: I64) -> I64:
    """Where each run of equal values starts."""
    changes = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=changes[1:])
    return np.flatnonzero(changes)


def joined(parts: Iterable[I64]) -> I64:
    """The distinct numbers of them all, in order."""
    return distinct(np.concatenate([np.zeros(0, np.int64), *parts]))


def distinct(values: I64) -> I64:
    ordered = np.sort(values)
    return ordered[run_starts(ordered)]


def among(values: I64, ascending: I64) -> Mask:
    """As `np.isin`, at a cost that hardly grows with the second array."""
    found: Mask = ascending.searchsorted(values, "right") > ascending.searchsorted(values)
    return found


def _places_among(values: I64, ascending: I64) -> I64:
    """Where the values are among these few. A filter of their low bits spares most values the search."""
    marks = np.zeros(_MARKS, bool)
    marks[ascending & _MARKS - 1] = True
    (likely,) = marks.take(values & _MARKS - 1).nonzero()
    return likely.compress(
        ascending.take(ascending.searchsorted(values[likely]), mode="clip") == values[likely]
    )


def grouped(labels: I64) -> list[tuple[int, I64]]:
    """Each distinct label in order, with the ascending indexes at which it occurs."""
    if not len(labels):
        return []
    if labels.min() == labels.max():
        return [(int(labels[0]), np.arange(len(labels)))]
    order = np.argsort(labels, kind="stable")
    starts = run_starts(labels[order]).tolist()
    return [(int(labels[order[start]]), order[start:stop]) for start, stop in pairwise([*starts, len(order)])]


def _halves(claims: Claims) -> tuple[U64, U64]:
    return np.ascontiguousarray(claims.keys), np.ascontiguousarray(claims.details)


def _seed(producer: str) -> np.uint64:
    return np.uint64(_seed_of(producer))


def _seed_of(producer: str) -> int:
    return xxh3_64_intdigest(producer.encode())


def _scramble(values: U64, multiplier: int) -> U64:
    """A bijection, undone by the same steps with the inverse multiplier."""
    for _ in range(2):
        values = (values ^ values >> np.uint64(32)) * np.uint64(multiplier)
    return values ^ values >> np.uint64(32)
