"""A part is known by its recording and its samples, however its times are written."""

from itertools import permutations

import pytest
from corpora import Lab, wav
from test_corpus_known_clips import size  # noqa: F401

from hedgerow import InvalidInput

UNITS = {"": 1.0, "_ms": 1000, "_sample": 8000}


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def table(unit, *parts):
    lines = (f"r.wav,{start * UNITS[unit]},{end * UNITS[unit]}\n" for start, end in parts)
    return {"t.csv": f"path,start{unit},end{unit}\n" + "".join(lines), "r.wav": wav(0, 4)}


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize(("first", "second"), list(permutations(UNITS, 2)))
def test_another_unit_adds_nothing_but_new_parts(lab, first, second, whole):
    parts = (0, 0.5), (0.5, 1), (1.5, 2.5)
    *kept, gone = sorted(
        lab.load(table(first, *parts), whole_recordings=whole), key=lambda id: float(id[6:].split("+")[0])
    )
    lab.store.branch("main").remove([gone])
    rows = lab.load(table(second, *parts, (3, 3.5)), whole_recordings=whole)
    assert rows.keys() == {*kept, f"r.wav@{3.0 * UNITS[second]}+{0.5 * UNITS[second]}"}
    assert "stays out" in lab.complaints()


def test_times_that_were_rounded_to_ms_are_the_same_part(lab):
    exact, rounded = table("_sample", (1.000375, 2.000375)), table("_ms", (1, 2))
    [id] = lab.load(exact)
    with pytest.raises(InvalidInput, match="may be the clip"):
        lab.load(
            {"t.csv": "path,start_ms,end_ms,start_sample\nr.wav,1000,2000,1\n"},
            time_columns=["start_ms", "end_ms"],
        )
    lab.store.branch("main").remove([id])
    assert lab.load(rounded) == {}


@pytest.mark.parametrize("whole", [False, True])
def test_a_number_that_fits_another_unit_by_chance_is_another_part(lab, whole):
    lab.load(table("", (1, 1.5), (2, 2.5)), whole_recordings=whole)
    lab.store.branch("main").remove(["r.wav@2.0+0.5"])
    assert len(lab.load(table("", (0.001, 0.501), (0.002, 0.502)), whole_recordings=whole)) == 3


@pytest.mark.parametrize("whole", [False, True])
def test_a_row_that_states_its_unit_is_not_read_in_another(lab, whole):
    lab.load(table("_ms", (1.0, 2.0), (2.0, 3.0)), whole_recordings=whole)
    lab.store.branch("main").remove(["r.wav@2000.0+1000.0"])
    rows = lab.load(table("_ms", (0.125, 0.25), (0.25, 0.375)), whole_recordings=whole, replace=True)
    assert sorted(row["import/duration"] for row in rows.values()) == [0.125, 0.125, 1]


def as_0_6_cut_them(lab, **columns):
    """Two clips of 1 s. It attached their lengths unless a column `duration` had them."""
    main = lab.store.create_branch("main")
    main.import_rows(
        {"id": ["first", "x"], "payload": [wav(0, 1), wav(1, 1)], "score": [0.0, 0.5], **columns}
    )
    if "duration" not in columns:
        main.attach("import", {"id": ["first", "x"], "duration": [1.0, 1.0]})


@pytest.mark.parametrize(
    "columns",
    [
        *({"a": [0 * unit, 3 * unit], "b": [unit, 4 * unit]} for unit in UNITS.values()),
        {"a": [0.0, 3.0], "b": [1.0, 4.0], "duration": [1.0, 1.0]},
        {"a": [0.0, 3.0], "duration": [1.0, 1.0]},
        {"a": [5, 2], "down": [3, 1], "label": [0, 1], "samples": [8000, 8000]},
        {"a": [1, 3], "b": [2, 4], "path": ["1.wav", "2.wav"]},
        {"a": [1, 3], "b": [2, 4], "path": ["r.wav", "r.wav"]},
        {"a": [1, 3], "b": [2, 4], "path": ["r.wav"] * 2, "start": [5.0, 6.0], "end": [6.0, 7.0]},
        {"a": [16_000] * 2, "b": [48_000] * 2},
        {"a": [1.0] * 2, "b": [2.0] * 2},
        {"a": [1, 3], "index": [0, 2], "source": ["tape.wav"] * 2},
    ],
)
def test_a_cell_that_no_name_or_key_makes_a_time_is_stored_as_given(lab, columns):
    as_0_6_cut_them(lab, **columns)
    before = lab.rows()
    assert lab.load({"t.csv": "id,a\nx,7\n"}, replace=True) == before | {"x": before["x"] | {"a": 7}}


@pytest.mark.parametrize("whole", [False, True])
def test_a_withdrawn_part_stays_out_whether_it_is_cut_or_not(lab, whole):
    files = {f"x/{name}": data for name, data in table("", (1, 2)).items()}
    lab.store.create_branch("main").remove(list(lab.load(files, "x/t.csv", whole_recordings=whole)))
    longer = {"t.csv": "path,start,end\nx/r.wav,1.0,2.0\nx/r.wav,2.0,3.0\n"}
    assert list(lab.load(longer, "t.csv", whole_recordings=not whole)) == ["x/r.wav@2.0+1.0"]


@pytest.mark.parametrize("prefix", ["", "en_", "en/"])
@pytest.mark.parametrize("name", ["r.wav", "r.1.wav", "me@home.wav"])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_part_is_found_under_another_path_and_another_end(lab, monkeypatch, prefix, name, is_listed):
    """The entries of earlier formats list no recordings."""
    if not is_listed:
        monkeypatch.setattr("hedgerow.format.segment.listed_recordings", lambda _: None)
    files = {"x/t.csv": f"path,start,end\n{name},1.0,2.0\n{name},2.0,3.0\n", f"x/{name}": wav(0, 4)}
    kept, gone = sorted(lab.load(files, "x/t.csv", id_prefix=prefix))
    lab.store.branch("main").remove([gone])
    longer = {"t.csv": f"path,start_ms,end_ms\nx/{name},2000,3000\n"}
    assert list(lab.load(longer, "t.csv", id_prefix=prefix)) == [kept] and "stays out" in lab.complaints()
    for file, line in ("t.csv", f"x/{name},1.0,2.5"), ("x/t.csv", f"{name},1.25,2.0"):
        with pytest.raises(InvalidInput, match="may be the clip"):
            lab.load({file: f"path,start,end\n{line}\n"}, file, id_prefix=prefix, replace=True)
    assert list(lab.rows()) == [kept]
