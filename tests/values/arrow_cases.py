"""Random logical types and values, and random ways to lay the same values out in Arrow.

A value is plain Python that compares by the store's rules: None, the bytes of a leaf, or a tuple of values.
"""

import random

import numpy as np
import pyarrow as pa
from hypothesis import strategies as st
from pyarrow import types

LEAVES = [
    pa.bool_(),
    pa.int8(),
    pa.uint16(),
    pa.int64(),
    pa.float16(),
    pa.float32(),
    pa.float64(),
    pa.decimal32(9, 2),
    pa.decimal128(20, 2),
    pa.decimal256(50, -2),
    pa.date32(),
    pa.time64("ns"),
    pa.timestamp("ns", "Asia/Tokyo"),
    pa.duration("ms"),
    pa.month_day_nano_interval(),
    pa.string(),
    pa.binary(),
    pa.binary(0),
    pa.binary(3),
]

logical_types = st.recursive(
    st.sampled_from([pa.null(), *LEAVES]),
    lambda inner: st.one_of(
        inner.map(pa.list_),
        st.builds(pa.list_, inner, st.integers(0, 3)),
        st.lists(inner, max_size=3).map(lambda ts: pa.struct(list(zip("abc", ts, strict=False)))),
        st.builds(pa.map_, st.sampled_from([pa.string(), pa.float32()]), inner),
    ),
    max_leaves=4,
)


class Homemade(pa.ExtensionType):
    def __init__(self, storage):
        super().__init__(storage, "lab.homemade")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage, serialized):
        return cls(storage)


def value(rng: random.Random, t, nullable=True):
    if types.is_null(t) or (nullable and rng.random() < 0.25):
        return None
    if types.is_struct(t):
        return tuple(value(rng, field.type) for field in t)
    if types.is_map(t):
        return tuple(
            (value(rng, t.key_type, False), value(rng, t.item_type)) for _ in range(rng.randrange(3))
        )
    if types.is_nested(t):
        size = t.list_size if types.is_fixed_size_list(t) else rng.randrange(3)
        return tuple(value(rng, t.value_type) for _ in range(size))
    if t in (pa.string(), pa.binary()):
        return rng.choice(["", "\0", "\1", "a", "é", "longer than twelve bytes"]).encode()
    if types.is_boolean(t):
        return rng.choice([b"\0", b"\1"])
    if types.is_floating(t):
        numbers = [np.array(x, f"f{t.byte_width}").tobytes() for x in (0.0, -0.0, 1.5, np.nan)]
        return rng.choice([*numbers, b"\xff" * t.byte_width])
    return rng.randrange(3).to_bytes(t.byte_width, "little") if t.byte_width else b""


def values(rng, t, count):
    return [value(rng, t) for _ in range(count)]


def narrowed(rng, t):
    """`t` with some of its members replaced by the null type."""
    if rng.random() < 0.3:
        return pa.null()
    if types.is_struct(t):
        return pa.struct([(field.name, narrowed(rng, field.type)) for field in t])
    if types.is_map(t):
        return pa.map_(t.key_type, narrowed(rng, t.item_type))
    if types.is_nested(t):
        return pa.list_(narrowed(rng, t.value_type), getattr(t, "list_size", -1))
    return t


def lay_out(rng, t, items, nullable=True):
    """An array of these values: sliced, encoded at random, and with rubbish under its nulls."""
    before, after = ([value(rng, t, nullable) for _ in range(rng.choice([0, 0, 1, 9]))] for _ in range(2))
    padded = before + list(items) + after
    encoding = rng.random() if nullable and padded else 1
    if encoding < 0.15:
        distinct = list(dict.fromkeys(padded))
        rng.shuffle(distinct)
        picks = [None if x is None and rng.random() < 0.5 else distinct.index(x) for x in padded]
        indices = pa.array(picks, rng.choice([pa.int16(), pa.uint64()]))
        array = pa.DictionaryArray.from_arrays(indices, _plain(rng, t, distinct))
    elif encoding < 0.25:
        ends = [i for i in range(1, len(padded) + 1) if i == len(padded) or padded[i] != padded[i - 1]]
        runs = _plain(rng, t, [padded[end - 1] for end in ends])
        array = pa.RunEndEncodedArray.from_arrays(pa.array(ends, pa.int16()), runs)
    elif encoding < 0.3:
        storage = _plain(rng, t, padded)
        array = pa.ExtensionArray.from_storage(Homemade(storage.type), storage)
    else:
        array = _plain(rng, t, padded)
    return array.slice(len(before), len(items))


def _plain(rng, t, items):
    n = len(items)
    if types.is_null(t):
        return pa.nulls(n)
    validity = _bits([x is not None for x in items])
    items = [value(rng, t, False) if x is None else x for x in items]
    if types.is_struct(t):
        fields = [lay_out(rng, field.type, [x[i] for x in items]) for i, field in enumerate(t)]
        kind = pa.struct(
            [pa.field(n, f.type, metadata={"k": "v"}) for n, f in zip(t.names, fields, strict=True)]
        )
        return pa.Array.from_buffers(kind, n, [validity], children=fields)
    if types.is_nested(t):
        return _list(rng, t, items, validity)
    data = pa.py_buffer(b"".join(items))
    if t in (pa.string(), pa.binary()):
        array = pa.Array.from_buffers(t, n, [validity, pa.py_buffer(_offsets(items, np.int32)), data])
        others = (
            [pa.large_string(), pa.string_view()]
            if t == pa.string()
            else [pa.large_binary(), pa.binary_view()]
        )
        return array.cast(rng.choice([t, *others]))
    return pa.Array.from_buffers(t, n, [validity, _bits([x[0] for x in items]) if t == pa.bool_() else data])


def _list(rng, t, items, validity):
    n, flat = len(items), [y for x in items for y in x]
    if types.is_map(t):
        keys = lay_out(rng, t.key_type, [key for key, _ in flat], nullable=False)
        mapped = lay_out(rng, t.item_type, [item for _, item in flat])
        kind = pa.map_(pa.field("k", keys.type, nullable=False), pa.field("v", mapped.type))
        entries = pa.StructArray.from_arrays([keys, mapped], fields=list(kind.field(0).type))
        return pa.Array.from_buffers(
            kind, n, [validity, pa.py_buffer(_offsets(items, np.int32))], children=[entries]
        )
    if types.is_fixed_size_list(t):
        child = lay_out(rng, t.value_type, flat)
        kind = pa.list_(pa.field("element", child.type), t.list_size)
        return pa.Array.from_buffers(kind, n, [validity], children=[child])
    make = rng.choice([pa.list_, pa.large_list, pa.list_view, pa.large_list_view])
    offsets = _offsets(items, np.int32 if make in (pa.list_, pa.list_view) else np.int64)
    buffers = [offsets]
    if make in (pa.list_view, pa.large_list_view):
        flat = [y for x in reversed(items) for y in x]
        buffers = [offsets[-1] - offsets[1:], np.diff(offsets)]
    child = lay_out(rng, t.value_type, flat)
    kind = make(pa.field("element", child.type))
    return pa.Array.from_buffers(kind, n, [validity, *map(pa.py_buffer, buffers)], children=[child])


def _offsets(items, dtype):
    return np.cumsum([0, *map(len, items)], dtype=dtype)


def _bits(flags):
    return pa.py_buffer(np.packbits(np.array([*flags, *[1] * 8], bool), bitorder="little"))


def read(array):
    """The values of an array of a logical type."""
    return [_read(array.slice(i, 1)) for i in range(len(array))]


def _read(one):
    t = one.type
    if one.null_count:
        return None
    if types.is_struct(t):
        return tuple(_read(one.field(i)) for i in range(t.num_fields))
    if types.is_nested(t):
        return tuple(read(one[0].values))
    if t in (pa.string(), pa.binary()):
        return one.cast(pa.binary())[0].as_py()
    if types.is_boolean(t):
        return bytes([one[0].as_py()])
    return one.buffers()[1].to_pybytes()[one.offset * t.byte_width :][: t.byte_width]
