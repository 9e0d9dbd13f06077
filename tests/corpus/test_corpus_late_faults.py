"""A fault of a column's type stops an import before it writes, however late its values come."""

import pyarrow as pa
import pytest
from corpora import jsonl, parquet, write

from hedgerow import InvalidInput
from hedgerow.corpus import attach_file, chunks, writes


@pytest.fixture(autouse=True)
def a_batch_for_each_row(monkeypatch):
    monkeypatch.setattr(chunks, "CHUNK_ROWS", 1)
    monkeypatch.setattr(writes, "BATCH_ROWS", 1)


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize(("old", "new"), [(1, "one"), (1, 1.5), ({"a": 1}, {"b": 1}), ([1], ["one"])])
def test_a_clash_with_the_branch(lab, old, new, replace):
    before = lab.load({"t.jsonl": jsonl({"id": "a", "x": old})})
    with pytest.raises(InvalidInput, match=r"t\.jsonl:2: the column 'x' is .* on the branch"):
        lab.load({"t.jsonl": jsonl({"id": "b"}, {"id": "c", "x": new})}, replace=replace, in_order=True)
    assert lab.rows() == before


def test_a_clash_with_an_attached_key(lab):
    lab.load({"t.csv": "id,text\na,hi\nb,ho\n"})
    head = lab.store.branch("main").attach("p", {"id": ["a"], "x": [1]}).id
    write(lab.folder, {"k.jsonl": jsonl({"id": "a", "y": 1}, {"id": "b", "x": "one"})})
    with pytest.raises(InvalidInput, match="column 'x'"):
        attach_file(lab.store, lab.folder / "k.jsonl", "main", "p")
    assert lab.store.snapshot("main").id == head


@pytest.mark.parametrize(
    "file", [{"u.csv": "id,speaker\nb,\n"}, {"u.parquet": parquet(id=["b"], speaker=pa.nulls(1, pa.bool_()))}]
)
def test_a_column_with_no_value_clashes_with_nothing(lab, file):
    lab.store.create_branch("main").import_rows({"id": ["a"], "speaker": [7]})
    assert lab.load(file) == {"a": {"speaker": 7}, "b": {"speaker": None}}


@pytest.mark.parametrize("nest", [lambda n: [n], lambda n: {"n": [n]}], ids=["list", "object"])
@pytest.mark.parametrize("numbers", [(0.5, 2**53 + 1), (1, 2**53 + 1, 0.5)])
def test_a_nested_integer_that_no_float_holds(lab, nest, numbers):
    before = lab.load({"t.jsonl": jsonl({"id": "a", "text": "hi"})})
    lines = ({"id": str(at), "x": nest(n)} for at, n in enumerate(numbers))
    with pytest.raises(InvalidInput, match=r"t\.jsonl:2: column 'x'"):
        lab.load({"t.jsonl": jsonl(*lines)}, in_order=True)
    assert lab.rows() == before


def test_nested_integers_that_a_float_holds_become_floats(lab):
    rows = lab.load({"t.jsonl": jsonl({"id": "a", "x": [1]}, {"id": "b", "x": [0.5]})})
    assert rows == {"a": {"x": [1.0]}, "b": {"x": [0.5]}}
