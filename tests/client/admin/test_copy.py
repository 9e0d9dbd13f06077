"""Copying pins between a store and a folder, and the commands for diffs, histories and copies."""

import json

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main as command
from hedgerow.client.admin.copying import writing
from hedgerow.client.reading import streams
from tests.client.admin.copies import assert_same, copy_with_stops


@pytest.fixture
def laptop(tmp_path):
    return hedgerow.connect(tmp_path / "laptop")


@pytest.fixture
def pin(store, n):
    main = store.create_branch(n.main)
    main.import_rows({"id": ["c", "a"], "payload": [b"C", None], "blank": pa.nulls(2, pa.int16())})
    main.import_rows({"id": ["b"], "tags": [[{"x": 1.5}]], "untyped": [None]})
    main.import_rows({"id": ["d"]})
    main.attach("p", {"id": ["a", "b"], "k": [None, 1], "all/null": pa.nulls(2, pa.float32())})
    main.attach("p", {"id": ["b", "c"], "k": [2, 3]}, replace=True)
    main.attach("q", {"id": pa.array([], pa.string()), "none": pa.array([], pa.date32())})
    return store.pin(n.main, n.run, message="for the paper")


def test_a_copy_is_the_same_and_a_rerun_adds_nothing(store, n, pin, laptop):
    copied = store.copy(n.run, laptop)
    assert_same(copied, pin)
    assert copied.missing("p", "k").read_all()["id"].to_pylist() == ["d"]
    assert store.copy(n.run, laptop) == copied == laptop.snapshot(n.run)
    assert next(ref.message for ref in laptop.refs() if ref.kind == "pin").startswith("for the paper\n")


def test_the_head_of_a_copy_says_where_it_came_from(store, n, pin, laptop):
    store.copy(n.run, laptop, "mine")
    assert next(laptop.log("mine")).message == f"Copied from the pin {n.run}, step 0"


def test_an_empty_pin(store, n, laptop):
    store.create_branch(n.main)
    pin = store.pin(n.main, n.run)
    assert_same(store.copy(n.run, laptop), pin)


def test_refusals(store, n, pin, laptop):
    with pytest.raises(hedgerow.NotFound, match="only a pin"):
        store.copy(n.main, laptop)
    laptop.create_branch("main")
    laptop.pin("main", n.run)
    for name in n.run, "main":
        with pytest.raises(hedgerow.AlreadyExists):
            store.copy(n.run, laptop, name)


def test_stopped_anywhere_it_resumes(store, n, pin, laptop, monkeypatch):
    monkeypatch.setattr(writing, "_STEP_BYTES", 1)
    monkeypatch.setattr(streams, "WINDOW_ROWS", 1)
    assert_same(copy_with_stops(store, n.run, laptop), pin)
    assert sum(commit.added for commit in laptop.log(n.run)) == 4 + 3 + 2


def test_a_rerun_starts_at_the_step_that_was_under_way(store, n, pin, laptop, monkeypatch):
    monkeypatch.setattr(writing, "_STEP_BYTES", 1)
    monkeypatch.setattr(streams, "WINDOW_ROWS", 1)
    with pytest.raises(ZeroDivisionError):
        store.copy(n.run, laptop, progress=lambda done: 1 / (3 - done))
    reached = []
    assert_same(store.copy(n.run, laptop, progress=reached.append), pin)
    assert sorted(set(reached)) == [2, 3, 4]


def test_work_on_a_copy_merges_back(store, n, pin, laptop):
    store.copy(n.run, laptop)
    work = laptop.create_branch("work", n.run)
    work.import_rows({"id": ["e"]})
    work.attach("p", {"id": ["b", "c", "d", "e"], "k": [1, 30, None, 5]}, replace=True)
    done = laptop.pin("work", n.done)
    store.branch(n.main).attach("p", {"id": ["a"], "k": [7]}, replace=True)
    assert_same(copy_with_stops(laptop, n.done, store), done)
    assert store.merge(n.done, n.main).added == 5
    merged = store.snapshot(n.main)
    assert merged.get(list("abcde"), ["p/k"])[0].to_pylist() == [7, 1, 30, None, 5]
    assert merged.count("p/k") == 5


def test_a_later_pin_builds_on_the_earlier_and_keeps_its_own_order(store, n, pin, laptop):
    main = store.branch(n.main)
    store.copy(n.run, laptop)
    store.create_branch(n.slow, n.main).import_rows({"id": ["early"]})
    main.import_rows({"id": ["late"]})
    second = store.pin(n.main, n.second)
    assert_same(store.copy(n.second, laptop), second)
    assert laptop.snapshot(n.run).id in {commit.id for commit in laptop.log(n.second, merged=True)}
    store.merge(n.slow, n.main)
    third = store.pin(n.main, n.third)
    assert_same(store.copy(n.third, laptop), third)


def test_the_commands(store, address, n, pin, laptop):
    def run(*arguments):
        environment = {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
        result = CliRunner().invoke(command, arguments, env=environment, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.stdout

    store.branch(n.main).attach("p", {"id": ["c"], "k": [4]}, replace=True, op_id=n.op)
    assert run("diff", n.run, n.main).split("\n")[0] == "~ c  p/k  3 -> 4"
    assert run("diff", n.run, n.main, "-n", "0").split("\n")[1].split() == ["p/k", "0", "0", "1"]
    cell = {"id": "c", "producer": "p", "key": "k", "change": "changed"}
    assert json.loads(run("diff", n.run, n.main, "--json")) == cell
    assert run("diff", n.run, n.run) == "No row or value differs.\n"
    assert "p/k = 3  (superseded)" in run("history", "c", "--ref", n.main)
    newest = json.loads(run("history", "c", "--ref", n.main, "--json").split("\n")[1])
    assert (newest["value"], newest["commit"]["op_id"]) == (4, n.op)
    run("copy", n.run, "--to", laptop.session.target, "--as", "mine")
    run("copy", "mine", "--store", laptop.session.target, "--to", address[0], "--as", n.back)
    assert_same(store.snapshot(n.back), pin)


def test_a_later_pin_sends_its_removals_and_corrections(store, n, pin, laptop):
    main = store.branch(n.main)
    store.copy(n.run, laptop)
    main.remove(["d"])
    main.detach("p", ["k"], ["b"])
    main.import_rows({"id": ["c"], "payload": [b"other"]}, replace=True)
    main.attach("p", {"id": ["c"], "k": [3]})
    second = store.pin(n.main, n.second)
    assert_same(copy_with_stops(store, n.second, laptop), second)
    assert laptop.snapshot(n.run).id in {commit.id for commit in laptop.log(n.second, merged=True)}


def test_a_removal_is_carried_though_the_twin_keeps_a_column_that_the_pin_has_freed(store, n, pin, laptop):
    store.copy(n.run, laptop)
    store.branch(n.main).remove(["b"])
    second = store.pin(n.main, n.second)
    assert "tags" not in second.schema.names
    assert_same(store.copy(n.second, laptop), second)
    laptop.merge(n.second, laptop.create_branch("main", n.run).name)
    assert laptop.snapshot("main").scan(["id"]).read_all()["id"].to_pylist() == ["c", "a", "d"]
    assert all(ref.merged for ref in laptop.refs() if ref.name.startswith("copy/"))


def test_no_way_of_copying_needs_an_administrator(store, n, pin, laptop, monkeypatch):
    def refused(*_, **__):
        raise hedgerow.Unauthorized("this needs an administrator's token")

    store.copy(n.run, laptop)
    main = store.branch(n.main)
    main.remove(["b"])
    main.import_rows({"id": ["e"], "tags": ["of another type"]})
    second = store.pin(n.main, n.second)
    monkeypatch.setattr(hedgerow.Store, "delete_branch", refused)
    assert_same(store.copy(n.second, laptop), second)
