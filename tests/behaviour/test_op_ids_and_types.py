"""Format 1 hashed data without its extension types. Only its own records may match that way."""

import pyarrow as pa
import pytest
from lab import table

from hedgerow import OpIdReused

PLAIN = pa.array([0, 1], pa.int8())
MARKED = pa.ExtensionArray.from_storage(pa.bool8(), PLAIN)


@pytest.mark.parametrize("first, second", [(PLAIN, MARKED), (MARKED, PLAIN)], ids=["plain", "extension"])
@pytest.mark.parametrize("producer", [None, "p"])
def test_an_extension_type_makes_another_request(store, n, first, second, producer):
    def write(column):
        if producer:
            return branch.attach(producer, table("ab", k=column), op_id=n.op)
        return branch.import_rows(table("cd", k=column), op_id=n.op)

    branch = store.create_branch(n.main)
    branch.import_rows(table("ab"))
    commit = write(first)
    with pytest.raises(OpIdReused):
        write(second)
    assert write(first) == commit


def test_a_subset_whose_number_was_rounded_replays_if_it_has_the_same_rows(store, n):
    """Before 0.8.0, either long number was sent as 0.1."""
    exact = pa.array(["0.1", "0.5"]).cast(pa.decimal128(30, 20))
    store.create_branch(n.main).import_rows({"id": ["a", "b"], "x": exact})
    first = store.pin(n.main, n.part, n.op, where="x > 0.1")
    assert store.pin(n.main, n.part, n.op, where="x > 0.10000000000000001").id == first.id
    with pytest.raises(OpIdReused):
        store.pin(n.main, n.part, n.op, where="x > 0.0999999999999999999")
