"""A stored value that Python has no object for can still be looked at."""

import datetime
import json
import re

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main

TWINS = pa.StructArray.from_arrays([pa.array([7654321]), pa.array([2])], ["a", "a"])
UNUSUAL = {
    "date": pa.array([7654321], pa.date32()),
    "zone": pa.array([7654321], pa.timestamp("s", "Mars/Olympus")),
    "list": pa.array([[7654321]], pa.list_(pa.date32())),
    "duration": pa.array([7654321 * 10**11], pa.duration("s")),
    "fields": TWINS,
}


@pytest.fixture(params=UNUSUAL)
def value(request, tmp_path):
    store = hedgerow.connect(tmp_path)
    branch = store.create_branch("main")
    branch.import_rows({"id": ["a"]})
    store.pin("main", "before")
    branch.attach("p", {"id": ["a"], "k": UNUSUAL[request.param], "plain": [1.5]})
    return UNUSUAL[request.param]


def test_history_gives_it_as_an_array(value, tmp_path):
    history = hedgerow.connect(tmp_path).history("main", "a")

    assert {each.key: each.value for each in history} == {None: None, "k": value, "plain": 1.5}


@pytest.mark.parametrize("command", ["history a", "get main a", "head main", "diff before main"])
def test_commands_print_it(value, tmp_path, command):
    done = CliRunner().invoke(main, [*command.split(), "--store", str(tmp_path)])

    assert done.exit_code == 0, done.output
    assert "1.5" in done.output
    assert "7654321" in done.output or "22926-" in done.output


def test_json_has_it_as_text_and_the_rest_as_ever(value, tmp_path):
    done = CliRunner().invoke(main, ["get", "main", "a", "--json", "--store", str(tmp_path)])

    row = json.loads(done.output)
    assert row["p/plain"] == 1.5 and isinstance(row["p/k"], str)


@pytest.mark.parametrize(
    ("value", "kind", "text"),
    [
        (2**128 - 1, "uhugeint", 2**128 - 1),
        (f"[{2**127}]", "uhugeint[]", [2**127]),
        (f"(1, {2**127})", "tuple(int, uhugeint)", {"element1": 1, "element2": 2**127}),
        ("word", "variant", "word"),
        (10**50, "bignum", 10**50),
        pytest.param("9" * 5000, "bignum", "9" * 5000, id="5000 digits"),
        (-(2**127), "hugeint", -(2**127)),
        ("{1=[2, NULL], 3=NULL}", "map(hugeint, hugeint[])", [[1, [2, None]], [3, None]]),
        ("2666666 hours", "interval", "2666666:00:00"),
        ("[2666666 hours]", "interval[]", ["2666666:00:00"]),
        ("2666666 hours", "interval::union(u interval)", "2666666:00:00"),
        ("40000-01-01", "date", "40000-01-01"),
        ("infinity", "timestamp_ns", "infinity"),
        ("-infinity", "timestamptz", "-infinity"),
        ("2020-01-02 03:04:05.123456789", "timestamp_ns", "2020-01-02T03:04:05.123456789"),
        ("101", "bit", "101"),
        ("24:00:00", "time", "24:00:00"),
        ("01:00:00.123456789", "time_ns", "01:00:00.123456789"),
        ("12:00:00+02", "timetz", "12:00:00+02"),
    ],
)
def test_a_query_may_give_what_arrow_has_no_type_for(tmp_path, value, kind, text):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a", "b"]})
    query = f"""select id, '{value}'::{kind} as "a ""b" from samples order by id desc"""

    done = CliRunner().invoke(main, ["sql", "main", query, "--json", "--store", str(tmp_path)])

    assert list(map(json.loads, done.output.splitlines())) == [{"id": id, 'a "b': text} for id in "ba"]


@pytest.mark.parametrize(
    ("value", "shown"),
    [
        ("[t, null]", ["24:00:00", None]),
        ("array_value([t])", [["24:00:00"]]),
        ("(1, t)", {"element1": 1, "element2": "24:00:00"}),
        ("{'TIME': t, 'a \"TIME)': 1.5::float, 'n': null}", {"TIME": "24:00:00", 'a "TIME)': 1.5, "n": None}),
        ("{'e': 'TIME)'::enum('TIME)'), 't': [t]}", {"e": "TIME)", "t": ["24:00:00"]}),
        ("union_value(u := t)", "24:00:00"),
        ("{'none': (), 't': t}", {"none": {}, "t": "24:00:00"}),
        (
            "[(t, '01:00:00.123456789'::time_ns)]",
            [{"element1": "24:00:00", "element2": "01:00:00.123456789"}],
        ),
        ("['01:00:00.123456789'::time_ns]", ["01:00:00.123456789"]),
    ],
)
def test_a_time_inside_another_value_is_exact_too(tmp_path, value, shown):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"]})
    query = f"select {value} v from (select '24:00:00'::time t)"

    done = CliRunner().invoke(main, ["sql", "main", query, "--json", "--store", str(tmp_path)])
    table = CliRunner().invoke(main, ["sql", "main", query, "--store", str(tmp_path)])

    assert json.loads(done.output) == {"v": shown}
    assert table.exit_code == 0
    assert re.findall(r"\d\d:[\d:.]+", table.output) == re.findall(r"\d\d:[\d:.]+", str(shown))


@pytest.mark.parametrize("beside", ["", "T"])
def test_a_stored_time_is_shown_whatever_the_field_beside_it_is_named(tmp_path, beside):
    cell = {beside: 7, "t": datetime.time(1, 2)}
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"], "v": [cell]})

    for options in [], ["--json"]:
        done = CliRunner().invoke(main, ["sql", "main", "from samples", *options, "--store", str(tmp_path)])

        assert done.exit_code == 0 and "7" in done.output and "01:02:00" in done.output


def test_a_query_may_give_an_infinite_date(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"]})
    query = "select unnest(['2020-01-02'::date, 'infinity'::date]) as day"

    done = CliRunner().invoke(main, ["sql", "main", query, "--json", "--store", str(tmp_path)])

    first, second = map(json.loads, done.output.splitlines())
    assert first == {"day": "2020-01-02"} and second == {"day": "infinity"}


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_a_conflict_shows_it(tmp_path, options):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"]})
    for branch, day in (store.create_branch("job", source="main"), 7654321), (store.branch("main"), 7654322):
        branch.attach("p", {"id": ["a"], "k": pa.array([day], pa.date32())})

    done = CliRunner().invoke(main, ["merge", "job", "--into", "main", *options, "--store", str(tmp_path)])

    assert done.exit_code == 3 and "22926-" in done.output


def printed(tmp_path, cell, *command):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"], "v": cell})
    return CliRunner().invoke(main, [*command, "--store", str(tmp_path)])


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize(
    ("query", "cell", "shown"),
    [
        ("select sum(v) as v from samples", [7], r"\s7\b"),
        ("select to_hours(v) as v from samples", [2_666_666], '"2666666:00:00"'),
        ("select v from samples", pa.array([2**62], pa.duration("us")), '"1281023894:00:27.387904"'),
        ("select v from samples", pa.array([0], pa.timestamp("s", "UTC")), r'"1970-01-01T00:00:00\+00:00"'),
        ("select v from samples", pa.array([2**62], pa.timestamp("us", "UTC")), '"148108-07-06 '),
        ("select v from samples", pa.array([86_400_000], pa.date64()), '"1970-01-02"'),
    ],
)
def test_a_query_prints_no_overflowed_value(tmp_path, query, cell, shown, options):
    done = printed(tmp_path, cell, "sql", "main", f"set timezone = 'UTC'; {query}", *options)

    assert done.exit_code == 0 and re.search(shown, done.output), done.output


def test_a_date_that_duckdb_would_overflow_is_refused(tmp_path):
    done = printed(tmp_path, pa.array([86_400_000 << 32], pa.date64()), "sql", "main", "from samples")

    assert done.exit_code == 1 and "1970" not in done.output


def test_a_far_time_with_a_zone_is_not_printed_as_another(tmp_path):
    done = printed(tmp_path, pa.array([1_200_110_860_800], pa.timestamp("s", "UTC")), "head", "main")

    assert "out of range: 1200110860800" in done.output


def nested(cell):
    entries = pa.MapArray.from_arrays([0, 1], ["key"], cell)
    return pa.StructArray.from_arrays([pa.FixedSizeListArray.from_arrays(entries, 1)], ["field"])


@pytest.mark.parametrize("shape", [lambda cell: cell, nested])
@pytest.mark.parametrize(
    ("type", "changed", "kept"),
    [
        (pa.duration("ns"), -1500, 2000),
        (pa.month_day_nano_interval(), (1, 2, 1500), (1, 2, 2000)),
        (pa.date32(), 2**31 - 1, 2**31 - 2),
        (pa.timestamp("us"), 1 - 2**63, 1),
        (pa.timestamp("ns"), 2**63 - 1, 1),
    ],
    ids=str,
)
def test_a_time_that_duckdb_would_change_is_refused(tmp_path, type, changed, kept, shape):
    done = printed(tmp_path / "a", shape(pa.array([changed], type)), "sql", "main", "from samples")
    assert done.exit_code == 1 and f"'v' has a {type} that DuckDB would" in done.output

    for name, cell, query in ("b", changed, "select id from samples"), ("c", kept, "from samples"):
        assert printed(tmp_path / name, shape(pa.array([cell], type)), "sql", "main", query).exit_code == 0


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize("shape", [lambda cell: cell, nested])
def test_a_time_of_day_is_printed_with_its_nanoseconds(tmp_path, shape, options):
    done = printed(tmp_path, shape(pa.array([1500], pa.time64("ns"))), "head", "main", "-c", "v", *options)

    assert "00:00:00.000001500" in done.output
