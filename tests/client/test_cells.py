"""Every cell reads back as it was given, or the write is refused."""

import enum
import math
import random
import uuid
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client import cells
from hedgerow.client.tables import as_table, id_table

pytestmark = pytest.mark.filterwarnings("ignore")
PARIS, TOKYO = ZoneInfo("Europe/Paris"), timezone(timedelta(hours=9))
NOON = datetime(2024, 1, 31, 12, 5, 0, 7)
FAMILIES = [
    [
        *(
            0,
            1,
            -3,
            2**24 + 1,
            2**53 + 1,
            2**63 - 1,
            2**63,
            10**30,
            0.1,
            -0.0,
            1e300,
            math.inf,
            math.nan,
            True,
        ),
        *(np.float16(0.75), np.float32(0.1), np.float64(0.1), np.longdouble(1) / 3, np.bool_(True), 1j),
        *(np.int8(-1), np.uint8(200), np.int32(2**24 + 1), np.int64(2**53 + 1), np.uint64(2**64 - 1)),
        *(Decimal("1.50"), Decimal("1e-30"), Decimal("1e40"), Decimal("NaN"), Fraction(1, 3)),
        enum.IntEnum("Level", "low").low,
    ],
    [
        *(date(2024, 1, 31), NOON, datetime.min, NOON.replace(tzinfo=UTC), NOON.replace(tzinfo=TOKYO), 5),
        *(NOON.replace(tzinfo=PARIS), datetime(2024, 10, 27, 2, 30, fold=1, tzinfo=PARIS), pd.NaT),
        *(pd.Timestamp(NOON), pd.Timestamp("2024-01-31 00:00:00.000062500"), pd.Timestamp(NOON, tz=PARIS)),
        *(np.datetime64(19000, unit) for unit in ("D", "h", "s", "10ms", "us", "ns")),
        *(np.datetime64(2**40, "D"), np.datetime64("NaT", "s"), time(1, 2), time(0, tzinfo=TOKYO)),
    ],
    [
        *(timedelta(0), timedelta(3, 0, 1), timedelta.max, pd.Timedelta(62_500, "ns"), pd.Timedelta(1, "s")),
        *(np.timedelta64(7, unit) for unit in ("D", "s", "10ms", "us", "ns")),
        *(pd.NaT, 5, 0.5),
    ],
    ["", "ab", "a\0", "é", b"ab", b"\xff\0", bytearray(b"x"), np.str_("a\0b"), uuid.UUID(int=1), 1, pd.NA],
]


def draw(rng, leaves, shape):
    """`shape` gives each level's container, from which a cell sometimes strays."""
    if rng.random() < 0.1:
        return None
    if not shape or rng.random() < 0.03:
        return rng.choice(leaves)
    members = [draw(rng, leaves, shape[1:]) for _ in range(rng.randrange(4))]
    kind = shape[0] if rng.random() < 0.9 else rng.choice(CONTAINERS)
    if kind is dict:
        return dict(zip(rng.choice(["abc", "abc", "cab", [b"a", "b", "c"]]), members, strict=False))
    if kind in (np.array, np.ma.array):
        array = kind([rng.choice(leaves)] * len(members))
        if kind is np.ma.array:
            return np.ma.array(array, mask=[rng.random() < 0.2 for _ in array])
        return array.astype(array.dtype.newbyteorder()) if rng.random() < 0.1 else array
    return kind(members)


def objects(column):
    array = np.empty(len(column), object)
    for at, cell in enumerate(column):
        array[at] = cell
    return array


CONTAINERS = [list, list, tuple, dict, np.array, np.ma.array]
FORMS = {
    "list": lambda ids, column: {"id": ids, "k": column},
    "iterator": lambda ids, column: {"id": ids, "k": iter(column)},
    "objects": lambda ids, column: {"id": ids, "k": objects(column)},
    "series": lambda ids, column: {"id": ids, "k": pd.Series(objects(column), dtype=object)},
    "frame": lambda ids, column: pd.DataFrame({"id": ids, "k": pd.Series(objects(column), dtype=object)}),
    "index": lambda ids, column: pd.DataFrame({"id": ids}, pd.Index(objects(column), object, name="k")),
}
NANOSECONDS = {"D": 86_400 * 10**9, "h": 3600 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def meaning(cell, is_pandas=False):
    """What a cell says, in exact terms that owe nothing to Arrow."""
    if cell is None or cell is pd.NaT or cell is pd.NA or cell is np.ma.masked:
        return None
    if isinstance(cell, dict):  # A field that is absent reads as None.
        return {name: said for name, each in cell.items() if (said := meaning(each)) is not None}
    if isinstance(cell, list | tuple | np.ndarray):
        return [meaning(each) for each in cell]
    if isinstance(cell, np.datetime64 | np.timedelta64):
        if np.isnat(cell):
            return None
        (unit, count), ticks = np.datetime_data(cell.dtype), int(cell.astype(np.int64))
        span = ticks * count * NANOSECONDS[unit]
        return ("span", span) if isinstance(cell, np.timedelta64) else ("instant", span, None)
    if isinstance(cell, timedelta):
        micros = (cell.days * 86_400 + cell.seconds) * 10**6 + cell.microseconds
        return "span", micros * 1000 + getattr(cell, "nanoseconds", 0)
    if isinstance(cell, date):
        cell = cell if isinstance(cell, datetime) else datetime.combine(cell, time())
        since = datetime.combine(cell.date(), cell.time()) - datetime(1970, 1, 1)
        return "instant", meaning(since)[1] + getattr(cell, "nanosecond", 0), cell.utcoffset()
    if isinstance(cell, bool | np.bool_):
        return "truth", bool(cell)
    if isinstance(cell, float | np.floating | Decimal):
        if cell != cell:
            return None if is_pandas else "nan"
        return str(float(cell)) if math.isinf(cell) else Fraction(*cell.as_integer_ratio())
    return int(cell) if isinstance(cell, np.integer) else cell


def unmarked(said, type):
    """To pandas, a NaN where no number can be is a missing value."""
    if isinstance(said, dict):
        fields = {name: unmarked(each, type.field(name).type) for name, each in said.items()}
        return {name: each for name, each in fields.items() if each is not None}
    if isinstance(said, list):
        return [unmarked(each, type.value_type) for each in said]
    is_numeric = str(type).startswith(("int", "uint", "halffloat", "float", "double", "decimal", "null"))
    return None if said == "nan" and not is_numeric else said


@pytest.mark.parametrize("seed", range(12))
def test_a_column_reads_back_as_it_was_given_or_is_refused(tmp_path, seed):
    rng, store, refused, written = random.Random(seed), hedgerow.connect(tmp_path), 0, {}
    ids = list("abc")
    for case in range(1500):
        leaves = rng.sample(rng.choice(FAMILIES), rng.choice([1, 2, 2, 3]))
        shape = rng.choices(CONTAINERS, k=rng.choice([0, 0, 1, 1, 2]))
        column, form = [draw(rng, leaves, shape) for _ in ids], rng.choice(list(FORMS))
        is_pandas = form in ("series", "frame", "index")
        try:
            made = as_table(FORMS[form](ids, column))["k"]
        except hedgerow.InvalidInput:
            refused += 1
            continue
        read, given = ([meaning(cell, is_pandas) for cell in each] for each in (made.to_pylist(), column))
        given = [unmarked(said, made.type) for said in given] if is_pandas else given
        assert read == given, (form, column, made)
        if case % 10 == 0:
            written[f"k{case}"] = made
    store.create_branch("main").import_rows({"id": ids} | written)
    read = store.snapshot("main").get(ids)
    assert all(meaning(read[name].to_pylist()) == meaning(made.to_pylist()) for name, made in written.items())
    assert 300 < refused < 1100


@pytest.mark.parametrize(
    "column",
    [
        [np.float16(0.75), 0],
        [date(2024, 1, 31), pd.NaT],
        [date(2024, 1, 31), NOON],
        [NOON, NOON.replace(tzinfo=TOKYO)],
        [NOON.replace(tzinfo=UTC), NOON.replace(tzinfo=TOKYO)],
        [datetime(2024, 3, 31, 2, 30, tzinfo=PARIS), None],
        [pd.Timedelta(0), pd.Timedelta(62_500, "ns")],
        [{"a": [0.5]}, {"a": [True]}],
        [{np.float16(0.75), 0}, None],
        np.array([1, 2], "datetime64[10ms]"),
        pd.Categorical([date(2024, 1, 31), NOON], pd.Index([date(2024, 1, 31), NOON], object)),
    ],
)
def test_the_refusal_names_the_column_and_the_cell(column):
    with pytest.raises(hedgerow.InvalidInput, match=r"the column 'k' .* reads back as"):
        as_table({"id": ["a", "b"], "k": column})


def test_what_would_crash_arrow_is_refused():
    (endless := []).append(endless)
    for column in [np.datetime64(1, "s"), np.int8(1)], [np.array([], "M8[D]"), np.ones(1)], [endless]:
        with pytest.raises(hedgerow.InvalidInput, match="the column 'k'"):
            as_table({"k": column})
        with pytest.raises(hedgerow.InvalidInput, match="the column 'id'"):
            id_table(column)


@pytest.mark.parametrize("form", ["series", "frame", "index"])
@pytest.mark.parametrize(
    "cell", [np.array([1, np.nan], np.float32), [1, math.nan], {"a": [math.nan, None]}], ids=str
)
def test_a_nan_inside_a_cell_of_pandas_stays_one(form, cell):
    made = as_table(FORMS[form](["a", "b"], [cell, math.nan]))["k"]
    assert meaning(made.to_pylist()) == [meaning(cell), None] and made.type == pa.array([cell]).type


def test_but_among_text_or_lists_it_is_pandas_missing_value():
    frame = pd.DataFrame({"id": ["a", "a", "b"], "speaker": ["x", None, "y"], "f0": [1.5, 2.0, None]})
    speakers = frame.groupby("id")["speaker"].agg(list).to_frame()
    assert as_table(speakers)["speaker"].to_pylist() == [["x", None], ["y"]]

    frame["words"] = [["w"], math.nan, []]
    frame["k"] = frame[["speaker", "f0", "words"]].to_dict("records")
    assert meaning(as_table(frame)["k"].to_pylist()) == [
        {"speaker": "x", "f0": 1.5, "words": ["w"]},
        {"f0": 2},
        {"speaker": "y", "f0": "nan", "words": []},
    ]


PLAIN = [1, 0.5, True, "a", b"a", np.float16(1), np.uint8(1), NOON, NOON.date(), NOON.time(), timedelta(1)]


@pytest.mark.parametrize("nest", [lambda it: it, lambda it: [it, None], lambda it: {"a": (it,)}])
@pytest.mark.parametrize(
    "cell", [*PLAIN, NOON.replace(tzinfo=UTC), np.ones(2, np.float32), [1, 0.5]], ids=repr
)
def test_cells_of_one_class_are_not_compared_one_by_one(monkeypatch, cell, nest):
    monkeypatch.delattr(cells.Cells, "_is_same")
    column = [nest(cell), None, nest(cell)]
    assert as_table({"k": column})["k"].equals(pa.chunked_array([pa.array(column)]))


@pytest.mark.parametrize(
    "column",
    [
        [pd.Timestamp(NOON), NOON],
        [np.float32(0.5), 2, 0.1],
        [Decimal("1.50"), Decimal(20)],
        [np.datetime64(1, "ns"), np.datetime64("NaT", "ns")],
        [pa.scalar([1]), pa.scalar([None, 2])],
        [pa.scalar({"a": 1}), pa.scalar({"a": 2})],
        [pa.scalar([("a", 1)], pa.map_(pa.string(), pa.int8()))] * 2,
        [pa.scalar(1, pa.int8()), None],
        [np.array(["a", "b"]), np.array(["c"])],
        np.ma.array(np.array([1, 2], "datetime64[D]"), mask=[True, False]),
        pd.Series([[1.5, None, pd.NA], math.nan]),
        [NOON.replace(tzinfo=PARIS), datetime(2024, 10, 27, 2, 30, fold=1, tzinfo=PARIS)],
        pd.Series([{"a": 1}, pd.NA]),
    ],
)
def test_what_arrow_does_not_change_is_stored_as_arrow_makes_it(column):
    assert (
        as_table({"id": ["a", "b", "c"][: len(column)], "k": column})["k"].chunk(0).equals(pa.array(column))
    )
