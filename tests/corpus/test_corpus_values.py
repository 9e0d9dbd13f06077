"""Values that no column can hold are refused, and before any write."""

import math

import pyarrow as pa
import pytest
from corpora import jsonl, tar, write

from hedgerow import InvalidInput
from hedgerow.corpus import attach_file, chunks, writes


@pytest.fixture
def refused(lab, monkeypatch):
    """Imports and attaches a file a row at a time, onto a column `x` of the given type."""

    def refused(kind, name, text, cause):
        monkeypatch.setattr(chunks, "CHUNK_ROWS", 1)
        monkeypatch.setattr(writes, "BATCH_ROWS", 1)
        main = lab.store.create_branch("main")
        main.import_rows(pa.table({"id": ["old"], "x": pa.nulls(1, kind)}))
        before = main.attach("p", pa.table({"id": ["old"], "x": pa.nulls(1, kind)})).id
        with pytest.raises(InvalidInput, match=cause):
            lab.load({name: text})
        with pytest.raises(InvalidInput, match=cause):
            attach_file(lab.store, lab.folder / name, "main", "p")
        assert lab.store.snapshot("main").id == before

    return refused


@pytest.mark.parametrize(
    ("kind", "cell"),
    [
        (pa.float16(), "70000.5"),
        (pa.float16(), "70000"),
        (pa.float32(), "-1.0e300"),
        (pa.float64(), "1.0e999"),
        (pa.null(), "1.0e999"),
        (pa.int8(), "300"),
        (pa.uint8(), "-1"),
    ],
)
def test_a_cell_out_of_range_is_refused(refused, kind, cell):
    refused(kind, "t.csv", f"id,x\na,1\nb,\nc,{cell}\n", "t.csv:4: column 'x'")


@pytest.mark.parametrize(
    ("kind", "good", "bad"),
    [
        (pa.float16(), 1, 70000),
        (pa.list_(pa.float16(), 1), [1], [70000]),
        (pa.list_(pa.float64(), 1), [1], [1, 2]),
        (pa.null(), 0.5, 2**53 + 1),
    ],
)
def test_a_json_value_out_of_range_is_refused(refused, kind, good, bad):
    refused(kind, "t.jsonl", jsonl({"id": "a", "x": good}, {"id": "b", "x": bad}), "t.jsonl:2: column 'x'")


def test_a_narrow_float_is_rounded_and_may_be_written_as_infinite(lab):
    lab.store.create_branch("main").import_rows(pa.table({"id": ["old"], "x": pa.nulls(1, pa.float16())}))
    rows = lab.load({"t.csv": "id,x\na,0.1\nb,-inf\nc,65504\n"})
    assert [row["x"] for row in rows.values()] == [None, 0.0999755859375, -math.inf, 65504]


def test_a_forced_float_does_not_overflow(lab):
    with pytest.raises(InvalidInput, match=r"t.csv:3: .* too large"):
        lab.load({"t.csv": "id,x\na,inf\nb,1e999\n"}, types={"x": "float"})


@pytest.mark.parametrize("layout", ["%s\n%s\n", "[%s,\n%s]"])
def test_a_json_number_does_not_overflow(lab, layout):
    text = layout % ('{"id": "a", "x": [Infinity]}', '{"id": "b", "x": [1e999]}')
    assert lab.load({"t.json": text}) == {"a": {"x": [math.inf]}}
    assert "1e999 is too large" in lab.complaints()


def test_an_exponent_with_no_sign_or_point_is_text_unless_asked(lab):
    files = {"t.csv": "id,x\na,1\nb,1e5\n"}
    assert lab.load(files)["b"] == {"x": "1e5"}
    assert "--type x=float" in lab.report.notes[-1]
    assert lab.load(files, into="asked", types={"x": "float"})["b"] == {"x": 1e5}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ([1.5], [1.5, True]),
        ([1.5], [False]),
        ([True], [1]),
        ({"x": 1.5}, {"x": True}),
        ([{"x": [[1.5]]}], [None, {"x": [[True]]}]),
        (["a"], "bc"),
    ],
)
def test_values_of_two_kinds_are_refused_at_any_depth(lab, first, second):
    a, b = {"id": "a", "q": first}, {"id": "b", "q": second}
    for name, data in ("t.jsonl", jsonl(a, b)), ("s.tar", tar(("a.json", jsonl(a)), ("b.json", jsonl(b)))):
        with pytest.raises(InvalidInput, match=f"{name}:2: column 'q'"):
            lab.load({name: data}, name)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("shape", [lambda n: {f"k{n}": 1}, lambda n: [{"a": {f"k{n // 10}": 1}}]])
def test_objects_with_endless_keys_are_refused(lab, shape):
    files = {"t.jsonl": jsonl(*({"id": n, "m": {"a": 1}, "w": shape(n)} for n in range(20_000)))}
    with pytest.raises(InvalidInput, match="--type w=json"):
        lab.load(files)
    assert len(lab.load(files, types={"w": "json"})) == 20_000


@pytest.mark.timeout(60)
@pytest.mark.parametrize("name", ["t.jsonl", "t.csv"])
def test_endless_columns_are_refused(lab, name):
    keys = [f"k{n}" for n in range(30_000)]
    table = f"id,{','.join(keys)}\na{',1' * len(keys)}\n"
    write(lab.folder, {name: table if name == "t.csv" else jsonl(*({"id": key, key: 1} for key in keys))})
    lab.store.create_branch("main")
    with pytest.raises(InvalidInput, match="over 4,096 columns"):
        lab.load({})
    with pytest.raises(InvalidInput, match="over 4,096 columns"):
        attach_file(lab.store, lab.folder / name, "main", "p")
