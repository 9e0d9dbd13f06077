"""`bucket(column, n, seed)`: the XXH64 of a value's bytes, modulo n. Users' splits rest on it, so it never changes."""

from itertools import repeat

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from xxhash import xxh64_intdigest

from hedgerow.errors import InvalidInput
from hedgerow.filters.comparisons import call, is_text

FUNCTION = "hedgerow_bucket"
ARITY = 3
_LIMIT = 1 << 63
_USAGE = "bucket(column, n, seed=0) takes whole numbers, n from 1 and seed from 0, both below 2**63"


def of(column: pc.Expression, n: object, seed: object) -> pc.Expression:
    if not (type(n) is int and type(seed) is int and 0 < n < _LIMIT and 0 <= seed < _LIMIT):
        raise InvalidInput(f"where: {_USAGE}")
    return call(FUNCTION, column, pc.scalar(n), pc.scalar(seed))


def as_bytes(column: pc.Expression, type: pa.DataType, shown: str) -> pc.Expression:
    """What is hashed. An integer counts as its decimal text."""
    if pa.types.is_integer(type):
        return column.cast(pa.string()).cast(pa.binary())
    if is_text(type) or pa.types.is_null(type):
        return column.cast(pa.binary())
    raise InvalidInput(f"where: bucket takes text, bytes or integers, not {shown}")


def _buckets(_: object, values: pa.Array, *numbers: pa.Scalar | pa.Array) -> pa.Array:
    # Where the values are one constant too, Arrow gives all three as arrays of one.
    n, seed = ((each if isinstance(each, pa.Scalar) else each[0]).as_py() for each in numbers)
    coded = values.dictionary_encode()  # A speaker or a language has many rows.
    distinct = coded.dictionary.to_numpy(zero_copy_only=False)
    hashes = np.fromiter(map(xxh64_intdigest, distinct, repeat(seed)), np.uint64, len(distinct))
    return pa.array((hashes % np.uint64(n)).view(np.int64)).take(coded.indices)


pc.register_scalar_function(
    _buckets,
    FUNCTION,
    {"summary": "The XXH64 of bytes, modulo n.", "description": _USAGE},
    {"value": pa.binary(), "n": pa.int64(), "seed": pa.int64()},
    pa.int64(),
)
