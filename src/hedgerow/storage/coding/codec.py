"""A systematic Cauchy code, computed by Intel's ISA-L. Its bytes are a stored format.

There are k *pieces* of one length, numbered from 0. For k <= n < 256, byte i of number n is the sum over the pieces c
of piece[c][i] / (n xor c), in GF(2^8) with the polynomial 0x11d. But if k is 1, every number is a copy of the piece.

So any k numbers give every other, a range needs only the same range of those, and no number depends on how many
are stored. See journal/erasure-codec.md.
"""

import ctypes
from collections.abc import Mapping, Sequence
from functools import cache, lru_cache

from hedgerow.storage.coding import _native, isal
from hedgerow.storage.objects import Bytes

NUMBERS = 256
_TABLE_BYTES = 32
"""For each coefficient."""


def compute(held: Mapping[int, Bytes], wanted: Sequence[int]) -> list[Bytes]:
    """The wanted numbers, from exactly k others, or from one range of each. It frees the GIL.

    It cannot tell a wrong input, or a wrong k. Those that are held are returned without a copy.
    """
    if not all(0 <= number < NUMBERS for number in (*held, *wanted)):
        raise ValueError(f"numbers run from 0 to {NUMBERS - 1}")
    if len(held) == 1:
        return [*held.values()] * len(wanted)
    found, numbers = dict(held), tuple(sorted(held))
    if lacking := tuple(number for number in wanted if number not in held):
        made = _multiply(_recipe(numbers, lacking), len(lacking), [held[number] for number in numbers])
        found.update(zip(lacking, made, strict=True))
    return [found[number] for number in wanted]


def parity(pieces: Sequence[Bytes], count: int) -> list[memoryview]:
    """`compute` for the first numbers after the k pieces, which is what a put needs."""
    k = len(pieces)
    return _multiply(_recipe(tuple(range(k)), tuple(range(k, k + count))), count, pieces)


def term(held: tuple[int, ...], wanted: int, number: int, body: Bytes) -> memoryview:
    """What one of k `held` numbers adds to the `wanted` one, which is the XOR of their k terms."""
    return _multiply(_factor(held, wanted, number), 1, [body])[0]


@lru_cache(1024)
def _factor(held: tuple[int, ...], wanted: int, number: int) -> bytes:
    return _tables(bytes([_matrix(held, (wanted,))[held.index(number)]]), 1)


@lru_cache(1024)
def _recipe(held: tuple[int, ...], wanted: tuple[int, ...]) -> bytes:
    return _tables(_matrix(held, wanted), len(held))


def _matrix(held: tuple[int, ...], wanted: tuple[int, ...]) -> bytes:
    """That which takes the one to the other."""
    k = len(held)
    code, inverse = ctypes.create_string_buffer(NUMBERS * k), ctypes.create_string_buffer(k * k)
    _isal().gf_gen_cauchy1_matrix(code, NUMBERS, k)
    rows = _rows(code.raw, k)
    square = ctypes.create_string_buffer(b"".join(rows[number] for number in held))
    if _isal().gf_invert_matrix(square, inverse, k):
        raise ArithmeticError(f"the numbers {held} do not decode")
    from_pieces = _tables(b"".join(rows[number] for number in wanted), k)
    return b"".join(_multiply(from_pieces, len(wanted), _rows(inverse.raw, k)))


def _rows(matrix: bytes, k: int) -> list[bytes]:
    return [matrix[start : start + k] for start in range(0, len(matrix), k)]


def _tables(matrix: bytes, k: int) -> bytes:
    """Their layout depends on the processor."""
    tables = ctypes.create_string_buffer(_TABLE_BYTES * len(matrix))
    _isal().ec_init_tables(k, len(matrix) // k, matrix, tables)
    return tables.raw


def _multiply(tables: bytes, count: int, inputs: Sequence[Bytes]) -> list[memoryview]:
    view = memoryview(_native.multiply(_encoder(), tables, count, list(inputs)))
    size = len(view) // count
    return [view[at * size : (at + 1) * size] for at in range(count)]


@cache
def _encoder() -> int:
    return ctypes.cast(_isal().ec_encode_data, ctypes.c_void_p).value or 0


@cache
def _isal() -> ctypes.CDLL:
    if not (path := isal.path()):
        raise ImportError(isal.ADVICE)
    return ctypes.CDLL(path)
