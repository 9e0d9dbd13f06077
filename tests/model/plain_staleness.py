"""A plain model of staleness. A computed value spells out its inputs, so a table alone says which values are stale."""

import json

INPUTS = {"norm": ["text", "asr/k"], "score": ["norm/k"], "tag": ["text"]}
"""What each producer is given. Each computes the key `k`."""
DIRECT = "by hand"


def computed(row, producer, salt=0):
    """A null of a key is told from its absence by `has`, the keys that the row has."""
    return json.dumps([salt, given(row, producer)])


def given(row, producer):
    return [row.get(name) if "/" not in name or name in row["has"] else "absent" for name in INPUTS[producer]]


def is_stale(row, producer):
    value = row.get(f"{producer}/k")
    return value is not None and not value.startswith(DIRECT) and json.loads(value)[1] != given(row, producer)


def stale(rows, producer):
    return sorted(row["id"] for row in rows if is_stale(row, producer))


def is_ready(row, producer):
    return all(name in row["has"] for name in INPUTS[producer] if "/" in name)


def due(rows, producer):
    """The ids that a run must compute."""
    wanted = (row for row in rows if f"{producer}/k" not in row["has"] or is_stale(row, producer))
    return sorted(row["id"] for row in wanted if is_ready(row, producer))
