"""How an object is cut into pieces, and which of them a range of it needs. The cut is a stored format.

Piece n is the object's bytes from n times the *piece size*. So the last ones may be short or empty, and the code
takes them as filled with zeros. The piece size is the object's size over k, rounded up to a multiple of 64. But an
object from `NEARLY_FULL_BYTES` to `FULL_BYTES` is cut as if it had `FULL_BYTES`. Most parts are, so the reader of a
clip, who knows no size, tries `Cut(FULL_BYTES, k)`. With k = 1 the piece is the object.

An object's name and k thus decide every byte of every fragment. See journal/fragments.md.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hedgerow.errors import Unavailable
from hedgerow.storage.coding import codec
from hedgerow.storage.objects import Bytes

FULL_BYTES = (4 << 20) + (64 << 10)
"""A part's 4 MiB of payloads, and room for its list of them."""
NEARLY_FULL_BYTES = FULL_BYTES * 7 // 8
_ALIGNMENT_BYTES = 64
BYTES_A_PIECE = 32 << 10
"""An object gets one more piece for each so many. Smaller ones would cost more in calls than they save in bytes."""


def choose_k(size_bytes: int, most: int, f: int, live_zones: int) -> int:
    """The k for a put, which must then reach k + f zones. With fewer zones it is k that gives way, never f."""
    if live_zones <= f:
        raise Unavailable(f"an object must reach {f + 1} zones, and {live_zones} can be reached")
    return max(1, min(most, _divide_up(size_bytes, BYTES_A_PIECE), live_zones - f))


class Stretch(NamedTuple):
    """A range within one piece. The same range of any k fragments gives it too."""

    number: int
    start: int
    stop: int


class Cut(NamedTuple):
    size_bytes: int
    """Of the object."""
    k: int

    @property
    def piece_bytes(self) -> int:
        if self.k == 1:
            return self.size_bytes
        size = FULL_BYTES if NEARLY_FULL_BYTES <= self.size_bytes <= FULL_BYTES else self.size_bytes
        return _divide_up(size, self.k * _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES

    def body_bytes(self, number: int) -> int:
        """The length of a fragment's *body*: its piece without the zeros, or its parity."""
        piece = self.piece_bytes
        return piece if number >= self.k else max(0, min(piece, self.size_bytes - number * piece))

    def encode(self, data: Bytes, numbers: Sequence[int]) -> list[Bytes]:
        """The bodies with these numbers."""
        if len(data) != self.size_bytes:
            raise ValueError(f"{len(data)} bytes are not the object of {self}")
        view, piece = memoryview(data), self.piece_bytes
        pieces: list[Bytes] = [view[n * piece : (n + 1) * piece] for n in range(self.k)]
        if 1 < self.k < len(numbers) <= codec.NUMBERS and numbers == range(len(numbers)):
            filled = [_filled(it, piece) for it in pieces]
            return [*pieces, *codec.parity(filled, len(numbers) - self.k)]
        return self.rebuild(dict(enumerate(pieces)), numbers)

    def stretches(self, offset: int, length: int) -> list[Stretch]:
        """Where a range of the object lies, in order. A healthy read joins these ranges of the bodies."""
        end, piece = offset + length, self.piece_bytes
        if not 0 <= offset <= end <= self.size_bytes:
            raise ValueError(f"{length} bytes from {offset} are not within {self}")
        numbers = range(offset // piece, _divide_up(end, piece)) if length else ()
        return [Stretch(n, max(offset - n * piece, 0), min(end - n * piece, piece)) for n in numbers]

    def rebuild(
        self, held: Mapping[int, Bytes], numbers: Sequence[int], start: int = 0, stop: int | None = None
    ) -> list[Bytes]:
        """`body[start:stop]` for each of these numbers, given that for any k or more. All must be of this cut."""
        if len(held) < self.k:
            raise ValueError(f"{len(held)} fragments are too few for {self}")
        columns = range(self.piece_bytes)[start:stop]

        def length(number: int) -> int:
            return max(0, min(columns.stop, self.body_bytes(number)) - columns.start)

        filled = {}
        for number in sorted(held)[: self.k]:
            if len(body := held[number]) != length(number):
                raise ValueError(f"fragment {number} of {self} gave {len(body)} bytes for {columns}")
            filled[number] = _filled(body, len(columns))
        made = codec.compute(filled, numbers)
        return [memoryview(body)[: length(number)] for number, body in zip(numbers, made, strict=True)]

    def decode(self, held: Mapping[int, Bytes]) -> bytes:
        """The object, from any k whole bodies. The caller compares it with its name."""
        return b"".join(self.rebuild(held, range(self.k)))


def _filled(body: Bytes, length: int) -> Bytes:
    return body if len(body) == length else b"".join([body, bytes(length - len(body))])


def _divide_up(amount: int, divisor: int) -> int:
    return -(-amount // divisor)
