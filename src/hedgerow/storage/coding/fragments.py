"""Fragments as they are stored and sent, their keys, and piecing an object together from damaged ones."""

import re
import struct
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, Self

from hedgerow.storage.coding import _native
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import NAME, NAME_LENGTH, Bytes, Damaged, is_intact

# ------------------------------------------------------------------------------------------------------------
# A holder keeps each thing under a *key*: an object's name for a whole copy, and with k and number for a fragment.

KEY = re.compile(NAME.pattern + "(?:[0-9a-f]{4})?")


class Held(NamedTuple):
    """A fragment. With k = 1 it is a whole copy, and its number says nothing."""

    k: int
    number: int


WHOLE = Held(1, 0)


class Read(NamedTuple):
    """A range of a body. That of a whole copy is the object."""

    key: str
    start: int
    stop: int | None
    """None for all of it."""


class Given(NamedTuple):
    """The answer to a `Read`. A holder that lacks the key gives the same range of another of the object's."""

    held: Held
    size_bytes: int
    """Of the object, if this is a fragment."""
    data: Bytes


def key_of(name: str, held: Held) -> str:
    return name if held.k == 1 else name + bytes(held).hex()


def name_of(key: str) -> str:
    return key[:NAME_LENGTH]


def held_of(key: str) -> Held:
    return Held(*bytes.fromhex(key[NAME_LENGTH:])) if len(key) > NAME_LENGTH else WHOLE


# ------------------------------------------------------------------------------------------------------------
# A fragment as it is stored and sent: a header, and the body that `pieces` defines.
#
#     bytes   little-endian
#     8       ff 68 65 64 67 65 66 31, "\\xffhedgef1"
#     24      the object's name
#     8       the object's size
#     1       k, from 2
#     1       the fragment's number
#     6       zeros
#     8       the *seal*: XXH3-64 of the bytes above
#     8       XXH3-64 of the body, with the seal as its seed
#
# A holder can thus verify its fragment alone. Only the name, after decoding, shows that the writer made it right.
#
# With k = 1 there is no such form: the object is stored bare, and checked by its name. An object may begin with any
# bytes, so only its key says whether something is a fragment.

HEADER_BYTES = 64
_SEALED_BYTES = 56
_SIZE = struct.Struct("<32xQ")


class Fragment(NamedTuple):
    """What a header says."""

    name: str
    cut: Cut
    number: int

    @classmethod
    def parse(cls, key: str, stored: Bytes) -> Self:
        """From the first `HEADER_BYTES` or more of what is kept under this key."""
        if len(stored) >= HEADER_BYTES:
            k, number = held_of(key)
            found = cls(name_of(key), Cut(_SIZE.unpack_from(stored)[0], k), number)
            if k > 1 and found._header(b"")[:_SEALED_BYTES] == stored[:_SEALED_BYTES]:
                return found
        raise Damaged(f"fragment {key} has a damaged header, or another's")

    def header(self, body: Bytes) -> bytes:
        if self.cut.k < 2 or len(body) != self.cut.body_bytes(self.number):
            raise ValueError(f"{len(body)} bytes are not the body of {self}")
        return self._header(body)

    def _header(self, body: Bytes) -> bytes:
        return _native.header(bytes.fromhex(self.name), *self.cut, self.number, body)


def encode(name: str, data: Bytes, k: int, numbers: Sequence[int]) -> list[list[Bytes]]:
    """What is kept as each of these numbers, in parts, so that to send it copies nothing."""
    if k == 1:
        return [[data] for _ in numbers]
    binary, bodies = bytes.fromhex(name), zip(numbers, Cut(len(data), k).encode(data, numbers), strict=True)
    return [[_native.header(binary, len(data), k, number, body), body] for number, body in bodies]


def stored(name: str, data: Bytes, wanted: Sequence[Held]) -> list[bytes]:
    return [b"".join(*encode(name, data, k, [number])) for k, number in wanted]


def is_sound(key: str, kept: Bytes) -> bool:
    """Whether these are all the bytes of a copy or a fragment, as it was written."""
    return _native.is_sound(bytes.fromhex(key), kept) if len(key) > NAME_LENGTH else is_intact(key, kept)


def decodings(kept: Mapping[str, Bytes]) -> Iterator[Bytes]:
    """What an object may be, given sound copies and fragments by key. The caller compares each with its name.

    If one fragment was wrongly made, and k others are there, one of these is right.
    """
    cuts: dict[Cut, list[tuple[int, Bytes]]] = {}
    for key, data in sorted(kept.items()):
        if held_of(key) is WHOLE:
            yield data
        else:
            _, cut, number = Fragment.parse(key, data)
            cuts.setdefault(cut, []).append((number, memoryview(data)[HEADER_BYTES:]))
    for cut, bodies in cuts.items():
        for first in range(len(bodies) if len(bodies) > cut.k else len(bodies) // cut.k):
            yield cut.decode(dict((2 * bodies)[first : first + cut.k]))


# ------------------------------------------------------------------------------------------------------------
# Pieces an object together from copies or fragments that fail their checksums, each for damage in another place.
#
# A checksum does not say where the damage is, but the code does. If all bodies but one agree on some *columns*, a range
# of each, then those give the object's bytes there. Where no such bodies are found, the columns are halved.


def can_outvote(k: int, count: int) -> bool:
    """Whether so many bodies can show which one is wrong: without it, one must be left to check the other k."""
    return count >= k + 2


def piecings(kept: Sequence[tuple[str, Bytes]]) -> Iterator[Bytes]:
    """What an object may be, given each holder's key and bytes. The caller compares each with its name."""
    bodies, cuts = defaultdict[int, dict[int, Bytes]](dict), set[Cut]()
    for at, (key, data) in enumerate(kept):
        if (held := held_of(key)) is WHOLE:
            bodies[1][at] = data
            cuts.add(Cut(len(data), 1))
        else:
            bodies[held.k][held.number] = memoryview(data)[HEADER_BYTES:]
            with suppress(Damaged):
                cuts.add(Fragment.parse(key, data).cut)
    for cut in sorted(cuts):
        full = {n: body for n, body in bodies[cut.k].items() if len(body) == cut.body_bytes(n)}
        if can_outvote(cut.k, len(full)):
            with suppress(Damaged):
                stretches = list(_stretches(cut, full, 0, cut.piece_bytes))
                yield b"".join(part for piece in zip(*stretches, strict=True) for part in piece)


def _stretches(cut: Cut, bodies: Mapping[int, Bytes], start: int, stop: int) -> Iterator[list[Bytes]]:
    """For each part of these columns in turn, what the k pieces have there."""
    for suspect in bodies:
        others = {n: memoryview(body)[start:stop] for n, body in bodies.items() if n != suspect}
        if pieces := _agreed(cut, others, start, stop):
            yield pieces
            return
    if stop - start == 1:
        raise Damaged(f"several bodies are damaged at byte {start}")
    yield from _stretches(cut, bodies, start, middle := (start + stop) // 2)
    yield from _stretches(cut, bodies, middle, stop)


def _agreed(cut: Cut, columns: Mapping[int, Bytes], start: int, stop: int) -> list[Bytes] | None:
    if cut.k == 1:
        return [*distinct] if len(distinct := {bytes(it) for it in columns.values()}) == 1 else None
    spare = sorted(columns)[cut.k :]
    made = zip(spare, cut.rebuild(columns, spare, start, stop), strict=True)
    if all(bytes(body) == bytes(columns[n]) for n, body in made):
        return cut.rebuild(columns, range(cut.k), start, stop)
    return None
