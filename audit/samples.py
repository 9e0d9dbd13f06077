"""The samples that clients write, and how a table that was read is checked and summed up.

The model's unit is a block of rows that are always written together. A cell's value is a small number, and the stored
bytes follow from it and the row's id. So a value that is altered, or lands on another row, shows.
"""

import pyarrow as pa
import pyarrow.compute as pc

KEYS = ["a", "b"]
NULL = -1  # the value that is stored as null: "computed, no result"
SCALE = 10**7


def block_size(family):
    return {"few": 1, "bulk": 100, "large": 2500}[family.rstrip("0123456789")]


def numbers(family, blocks):
    size = block_size(family)
    return [block * size + i for block in blocks for i in range(size)]


def ids(family, blocks):
    return pa.array([f"{family}/{n:07d}" for n in numbers(family, blocks)], pa.string())


def payloads(names, versions):
    """Versions 2n and 2n+1 of a row have one payload, and so share their keys."""
    text = pc.binary_join_element_wise(names, pc.divide(versions, 2).cast(pa.string()), "#")
    return pc.binary_repeat(text, 16).cast(pa.binary())


def rows(family, blocks, version):
    names = ids(family, blocks)
    versions = pa.array([version] * len(names), pa.int64())
    return pa.table({"id": names, "payload": payloads(names, versions), "v": versions})


def values(family, blocks, keys, value):
    coded = pa.array(
        [None if value == NULL else value * SCALE + n for n in numbers(family, blocks)], pa.int64()
    )
    return pa.table(
        {"id": ids(family, blocks)} | {k: coded if k == "a" else coded.cast("string") for k in keys}
    )


def summary(family, table):
    """{"cells": [[block, version, a, b], ...], "bad": [what is wrong with the table itself]}."""
    if not len(table):
        return {"cells": [], "bad": []}
    names, size = table["id"], block_size(family)
    n = pc.utf8_slice_codeunits(names, -7).cast(pa.int64())
    sound = {
        "a duplicated row": pc.count_distinct(names).as_py() == len(table),
        "a foreign row": pc.all(pc.starts_with(names, family + "/")).as_py(),
        "a wrong payload": table["payload"].cast(pa.binary()).equals(payloads(names, table["v"])),
    }
    decoded = {"block": pc.divide(n, size), "v": table["v"]}
    for key in KEYS:
        column = table[f"p/{key}"] if f"p/{key}" in table.column_names else pa.nulls(len(table))
        coded = pc.subtract(column.cast(pa.int64()), n)
        decoded[key] = pc.divide(coded, SCALE)
        sound[f"another row's {key}"] = pc.multiply(decoded[key], SCALE).equals(coded)
    groups = pa.table(decoded).group_by(list(decoded), use_threads=False).aggregate([([], "count_all")])
    sound["a part of a block"] = set(groups["count_all"].to_pylist()) == {size}
    cells = sorted(
        ([group[name] for name in decoded] for group in groups.to_pylist()), key=lambda cell: cell[0]
    )
    return {"cells": cells, "bad": [name for name, ok in sound.items() if not ok]}
