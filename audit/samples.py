"""The samples that clients write, and how a table that was read is checked and summed up.

The model's unit is a block of rows that are always written together. A cell's value is a small number, and the stored
bytes follow from it and the row's id. So a value that is altered, or lands on another row, shows.
"""

import zlib

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

COLUMNS = ["payload", "text", "v"]  # Those of the first two are single digits.
KEYS = ["a", "b"]
TYPED = "t"  # a key whose values are given with their type, as ["double", 0]
NULL = -1  # the value that is stored as null: "computed, no result"
SCALE = 10**7
CLIP_BYTES = (64 << 10, 256 << 10)


def block_size(family):
    return {"few": 1, "knot": 1, "audio": 40, "bulk": 100, "large": 2500}[family.rstrip("0123456789")]


def numbers(family, blocks):
    size = block_size(family)
    return [block * size + i for block in blocks for i in range(size)]


def ids(family, blocks):
    return pa.array([f"{family}/{n:07d}" for n in numbers(family, blocks)], pa.string())


def texts(names, versions):
    return pc.binary_join_element_wise(versions.cast(pa.string()), names, " says ")


def clip(label):
    """Noise, which cannot be compressed."""
    rng = np.random.default_rng(zlib.crc32(label))
    return label + rng.bytes(rng.integers(*CLIP_BYTES))


def payloads(family, names, versions):
    labels = pc.binary_repeat(texts(names, versions), 16).cast(pa.binary())
    if family.startswith("audio"):
        return pa.array([label and clip(label) for label in labels.to_pylist()], pa.binary())
    return labels


def rows(family, blocks, row):
    """`row` has the columns to give, each with its version or None."""
    names = ids(family, blocks)
    makers = {"payload": lambda *both: payloads(family, *both), "text": texts, "v": lambda _, v: v}
    columns = {name: makers[name](names, pa.array([v] * len(names), pa.int64())) for name, v in row.items()}
    return pa.table({"id": names} | columns)


def values(family, blocks, keys, value):
    names = ids(family, blocks)
    if keys == [TYPED]:
        return pa.table({"id": names, TYPED: pa.array([value[1]] * len(names), value[0])})
    coded = pa.array(
        [None if value == NULL else value * SCALE + n for n in numbers(family, blocks)], pa.int64()
    )
    return pa.table({"id": names} | {k: coded if k == "a" else coded.cast("string") for k in keys})


def summary(family, table):
    """{"cells": [[block, *COLUMNS, *KEYS, TYPED], ...], "bad": [what is wrong with the table itself]}."""
    if not len(table):
        return {"cells": [], "bad": []}

    def column(name, kind):
        found = table[name] if name in table.column_names else pa.chunked_array([pa.nulls(len(table))])
        return found.cast(kind).combine_chunks()

    names, size = column("id", pa.string()), block_size(family)
    n = pc.utf8_slice_codeunits(names, -7).cast(pa.int64())
    sound = {
        "a duplicated row": pc.count_distinct(names).as_py() == len(table),
        "a foreign row": pc.all(pc.starts_with(names, family + "/")).as_py(),
    }
    decoded = {"block": pc.divide(n, size)}
    for name, make in (("payload", lambda *both: payloads(family, *both)), ("text", texts)):
        stored = column(name, pa.binary())
        decoded[name] = pc.binary_slice(stored, 0, 1).cast(pa.string()).cast(pa.int64())
        sound[f"a wrong {name}"] = stored.equals(make(names, decoded[name]).cast(pa.binary()))
    decoded["v"] = column("v", pa.int64())
    for key in KEYS:
        coded = pc.subtract(column(f"p/{key}", pa.int64()), n)
        decoded[key] = pc.divide(coded, SCALE)
        sound[f"another row's {key}"] = pc.multiply(decoded[key], SCALE).equals(coded)
    kind = str(table[f"p/{TYPED}"].type) if f"p/{TYPED}" in table.column_names else ""
    decoded[TYPED] = pc.binary_join_element_wise(kind, column(f"p/{TYPED}", pa.string()), " ")
    groups = pa.table(decoded).group_by(list(decoded), use_threads=False).aggregate([([], "count_all")])
    sound["a part of a block"] = set(groups["count_all"].to_pylist()) == {size}
    cells = sorted(
        ([group[name] for name in decoded] for group in groups.to_pylist()), key=lambda cell: cell[0]
    )
    return {"cells": cells, "bad": [name for name, ok in sound.items() if not ok]}


def expected(state):
    """The cells of the summary that a state of the model must give."""
    return sorted(
        (
            block,
            *(dict(found[""]).get(name) for name in COLUMNS),
            *(None if found.get(key) == NULL else found.get(key) for key in KEYS),
            "{} {}".format(*found[TYPED]) if TYPED in found else None,
        )
        for block, found in state.scan()
    )
