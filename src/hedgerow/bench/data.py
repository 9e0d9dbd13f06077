"""The benchmark's data, as functions of a seed and a row number.

Any process can make any row, and an id gives its row number back, so checking needs no stored copy.
Nothing here uses the store's code.
"""

import binascii
import hashlib
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

Words: TypeAlias = npt.NDArray[np.uint64]
Ids: TypeAlias = Literal["random", "ordered", "paths"]

ID_CHARS = 32
KEY = "score"
"""The key that every producer attaches."""

_ROUNDS = ((np.uint64(30), 0xBF58476D1CE4E5B9), (np.uint64(27), 0x94D049BB133111EB))
_LAST_SHIFT = np.uint64(31)
_LANGUAGES = pa.array(["en", "de", "fr", "es", "zh", "hi", "sw", "pt"])
_SAMPLE_RATES = np.array([8_000, 16_000, 44_100, 48_000], np.int32)
_COLLECTIONS = pa.array(["audiobooks/train-clean", "podcasts", "call-centre/2024", "read-speech/v17"])
_CLIPS_PER_SPEAKER = 200


def seed_of(text: str) -> np.uint64:
    return np.uint64(int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest()))


def count_from(first: int, count: int) -> Words:
    return np.arange(first, first + count, dtype=np.uint64)


def scramble(words: Words) -> Words:
    """SplitMix64's finaliser, a bijection on 64-bit words."""
    for shift, factor in _ROUNDS:
        words = words ^ (words >> shift)
        words *= np.uint64(factor)
    return words ^ (words >> _LAST_SHIFT)


def unscramble(words: Words) -> Words:
    words = words.copy()
    _undo_shift(words, _LAST_SHIFT)
    for shift, factor in reversed(_ROUNDS):
        words *= np.uint64(pow(factor, -1, 2**64))
        _undo_shift(words, shift)
    return words


def _undo_shift(words: Words, shift: np.uint64) -> None:
    words ^= (words >> shift) ^ (words >> shift >> shift)


def fractions(numbers: Words, seed: np.uint64) -> npt.NDArray[np.float64]:
    """A uniform draw from [0, 1) for each number."""
    return (scramble(numbers ^ seed) >> 11).astype(np.float64) * 2.0**-53


def _fixed_width(kind: pa.DataType, count: int, width: int, data: object) -> pa.Array:
    offsets = np.arange(count + 1, dtype=np.int32) * width
    return pa.Array.from_buffers(kind, count, [None, pa.py_buffer(offsets), pa.py_buffer(data)])


@dataclass(frozen=True)
class Corpus:
    """An endless table of samples."""

    seed: np.uint64
    style: Ids
    payload_bytes: int

    def ids(self, numbers: Words) -> pa.Array:
        """32 hex digits, which either look random or sort as the numbers do, or else a path."""
        if self.style == "paths":
            return self._paths(numbers)
        halves = np.empty((len(numbers), 2), ">u8")
        if self.style == "ordered":
            halves[:, 0], halves[:, 1] = self.seed, numbers
        else:
            low = scramble(numbers ^ self.seed)
            halves[:, 0], halves[:, 1] = scramble(low), low
        return _fixed_width(pa.string(), len(numbers), ID_CHARS, binascii.hexlify(halves.tobytes()))

    def numbers(self, ids: pa.Array) -> Words:
        """The inverse of `ids`. Raises `ValueError` for text of any other shape."""
        if self.style == "paths":
            parts = pc.extract_regex(ids, r"(?P<speaker>\d+)_(?P<clip>\d+)\.flac$")
            speakers, clips = (part.cast(pa.uint64()).to_numpy() for part in parts.flatten())
            numbers: Words = speakers * _CLIPS_PER_SPEAKER + clips
            return numbers
        digits = pc.cast(ids, pa.binary(ID_CHARS))
        text = digits.buffers()[1].slice(digits.offset * ID_CHARS, len(digits) * ID_CHARS)
        low = np.frombuffer(binascii.unhexlify(text), ">u8")[1::2].astype(np.uint64)
        return low if self.style == "ordered" else unscramble(low) ^ self.seed

    def _paths(self, numbers: Words) -> pa.Array:
        """Of uneven length, with neighbours in one folder: `speech-3fa2/podcasts/de/617/617_42.flac`."""
        speakers, clips = np.divmod(numbers, np.uint64(_CLIPS_PER_SPEAKER))
        noise = scramble(speakers ^ self.seed)
        speaker, clip = pa.array(speakers).cast(pa.string()), pa.array(clips).cast(pa.string())
        folders = _COLLECTIONS.take(noise & 3), _LANGUAGES.take(noise >> 61), speaker
        name = pc.binary_join_element_wise(speaker, "_", clip, ".flac", "")
        return pc.binary_join_element_wise(f"speech-{int(self.seed) % 2**16:04x}", *folders, name, "/")

    def rows(self, numbers: Words) -> pa.Table:
        noise = scramble(numbers + self.seed)
        words = scramble(noise[:, None] + count_from(1, -(-self.payload_bytes // 8)))
        payloads = np.ascontiguousarray(words.view(np.uint8)[:, : self.payload_bytes]).reshape(-1)
        return pa.table(
            {
                "id": self.ids(numbers),
                "payload": _fixed_width(pa.binary(), len(numbers), self.payload_bytes, payloads),
                "lang": _LANGUAGES.take(noise & 7),
                "duration": (noise >> 11).astype(np.float64) * (30 * 2.0**-53),
                "sample_rate": _SAMPLE_RATES[((noise >> 3) & 3).astype(np.intp)],
            }
        )


@dataclass(frozen=True)
class Producer:
    """Divides the loaded rows into `blocks` slots of `batch_rows`, each of which one cycle attaches."""

    name: str
    scattered: bool
    blocks: int
    batch_rows: int

    @property
    def column(self) -> str:
        return f"{self.name}/{KEY}"

    def values(self, numbers: Words) -> npt.NDArray[np.float64]:
        return fractions(numbers, self._seeds[0])

    def numbers(self, slot: int) -> Words:
        """The rows of a slot: neighbours, or drawn evenly from all rows by a three-round Feistel network."""
        return self.numbers_at(np.array([slot]), np.arange(self.batch_rows))

    def numbers_at(self, slots: npt.NDArray[np.intp], positions: npt.NDArray[np.intp]) -> Words:
        offset = positions.astype(np.uint64)
        if not self.scattered:
            return self._block_of_slot[slots].astype(np.uint64) * self.batch_rows + offset
        block = (slots.astype(np.uint64) + self._noise(offset, 1)) % self.blocks
        offset = (offset + self._noise(block, 2)) % self.batch_rows
        block = (block + self._noise(offset, 3)) % self.blocks
        return block * self.batch_rows + offset

    def places(self, numbers: Words) -> tuple[npt.NDArray[np.intp], npt.NDArray[np.intp]]:
        """The inverse of `numbers_at`: the slot of each loaded row, and its position there."""
        block, offset = np.divmod(numbers, np.uint64(self.batch_rows))
        if not self.scattered:
            return self._slot_of_block[block], offset.astype(np.intp)
        block = _subtract(block, self._noise(offset, 3), self.blocks)
        offset = _subtract(offset, self._noise(block, 2), self.batch_rows)
        return _subtract(block, self._noise(offset, 1), self.blocks).astype(np.intp), offset.astype(np.intp)

    def _noise(self, words: Words, round_number: int) -> Words:
        noise: Words = scramble(words ^ self._seeds[round_number]) >> np.uint64(32)
        return noise

    @cached_property
    def _seeds(self) -> Words:
        return scramble(count_from(0, 4) ^ seed_of(self.name))

    @cached_property
    def _block_of_slot(self) -> npt.NDArray[np.intp]:
        return np.argsort(scramble(count_from(0, self.blocks) ^ self._seeds[1]))

    @cached_property
    def _slot_of_block(self) -> npt.NDArray[np.intp]:
        return np.argsort(self._block_of_slot)


def _subtract(words: Words, noise: Words, modulus: int) -> Words:
    return (words + (modulus << 32) - noise) % modulus
