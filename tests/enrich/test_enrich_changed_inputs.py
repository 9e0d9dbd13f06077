"""What `fn` was given changes before its result lands."""

import asyncio
from itertools import count

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import EnrichmentReport
from hedgerow.engine.drafting.draft import Draft


@pytest.fixture
def main(store, n):
    branch = store.create_branch(n.main)
    branch.import_rows({"id": ["a", "b"], "payload": [b"A", b"B"], "text": ["old", "b"]})
    branch.attach("asr", {"id": ["b"], "text": ["b"]})
    branch.attach("asr", {"id": ["a"], "text": ["old"]}, op_id=n.bad)
    return branch


def put(branch, column, value):
    if column == "text":
        return branch.import_rows({"id": ["a"], "text": [value]}, replace=True)
    return branch.attach("asr", {"id": ["a"], "text": [value]}, replace=True)


def enrich(store, n, column, meanwhile=lambda: None, times=1):
    """Copies a column. The first calls of `fn` do something after their rows were read."""
    calls = count()

    def fn(rows):
        if next(calls) < times:
            meanwhile()
        return {"id": rows["id"], "k": rows[column]}

    return store.enrich(n.main, "copy", ["k"], fn, [column])


def copies(store, n):
    return store.snapshot(n.main).get(["a", "b"])["copy/k"].to_pylist()


@pytest.mark.parametrize("column", ["text", "asr/text"])
@pytest.mark.parametrize("route", ["write", "merge", "revert"])
def test_a_result_of_a_replaced_input_is_computed_again(store, n, main, column, route):
    if route == "revert":
        put(main, column, "new")
        bad = put(main, column, "old")
    put(store.create_branch(n.fix, n.main), column, "new")
    meanwhile = {
        "write": lambda: put(main, column, "new"),
        "merge": lambda: store.merge(n.fix, n.main),
        "revert": lambda: store.revert(bad.id, n.main),
    }[route]
    assert enrich(store, n, column, meanwhile) == EnrichmentReport(3, 2)
    assert copies(store, n) == ["new", "b"]


@pytest.mark.parametrize("route", ["detach", "revert"])
def test_a_result_of_an_input_that_has_gone_waits_for_another(store, n, main, route):
    def meanwhile():
        main.detach("asr", ids=["a"]) if route == "detach" else store.revert(store.result(n.bad).id, n.main)

    enrich(store, n, "asr/text", meanwhile)
    assert store.snapshot(n.main).missing("copy", "k").read_all()["id"].to_pylist() == ["a"]
    put(main, "asr/text", "new")
    enrich(store, n, "asr/text")
    assert copies(store, n) == ["new", "b"]


@pytest.mark.parametrize(("column", "other"), [("text", "asr/text"), ("asr/text", "text")])
def test_a_result_stays_if_its_own_inputs_are_as_they_were(store, n, main, column, other):
    def meanwhile():
        put(main, other, "new"), put(main, column, "new"), put(main, column, "old")

    assert enrich(store, n, column, meanwhile) == EnrichmentReport(2, 2)


def test_an_input_that_never_rests_is_left_for_a_later_run(store, n, main):
    versions = map(str, count())
    enrich(store, n, "asr/text", lambda: put(main, "asr/text", next(versions)), times=1000)
    assert copies(store, n) == [None, "b"]


@pytest.mark.parametrize("address", ["folder"], indirect=True)
@pytest.mark.parametrize("column", ["text", "asr/text"])
def test_an_input_may_change_while_the_result_is_on_its_way_to_the_queue(store, n, main, column, monkeypatch):
    land = Draft.land

    async def overtaken(draft, *args):
        monkeypatch.setattr(Draft, "land", land)
        await asyncio.to_thread(put, main, column, "new")
        return await land(draft, *args)

    monkeypatch.setattr(Draft, "land", overtaken)
    enrich(store, n, column)
    assert copies(store, n) == ["new", "b"]


def test_by_default_fn_gets_the_rows_own_columns(store, n, main):
    given = []
    store.enrich(n.main, "p", ["k"], lambda r: given.append(r.column_names) or {"id": r["id"], "k": r["id"]})
    assert given == [["id", "payload", "text"]]


@pytest.mark.parametrize("address", ["folder"], indirect=True)
@pytest.mark.parametrize("history", ["never there", "detached"])
def test_a_key_that_the_filter_wants_absent_may_come_while_the_result_is_on_its_way(
    store, n, main, history, monkeypatch
):
    main.attach("veto", {"id": ["b"], "why": ["noise"]})
    if history == "detached":
        main.attach("veto", {"id": ["a"], "why": ["echo"]})
        main.detach("veto", ids=["a"])
    land = Draft.land

    async def overtaken(draft, *args):
        monkeypatch.setattr(Draft, "land", land)
        await asyncio.to_thread(main.attach, "veto", {"id": ["a"], "why": ["consent"]})
        return await land(draft, *args)

    monkeypatch.setattr(Draft, "land", overtaken)
    where = pc.field("veto/why").is_null()
    report = store.enrich(n.main, "copy", ["k"], lambda r: {"id": r["id"], "k": r["id"]}, where=where)
    assert (report, store.snapshot(n.main).count("copy/k")) == (EnrichmentReport(1, 0), 0)


def test_a_null_that_has_taken_another_type_is_a_changed_input(store, n, main):
    main.attach("q", {"id": ["a", "b"], "v": pa.nulls(2, pa.int64())})

    def retype():
        main.detach("q")
        main.attach("q", {"id": ["a", "b"], "v": pa.nulls(2, pa.string())})

    assert enrich(store, n, "q/v", retype) == EnrichmentReport(4, 2)
    assert store.snapshot(n.main).schema.field("copy/k").type == pa.string()


def test_a_sample_still_gets_its_value_if_a_key_of_the_filter_comes_as_a_null(store, n, main):
    main.attach("veto", {"id": ["b"], "why": ["noise"]})
    nothing = {"id": ["a"], "why": pa.nulls(1, pa.string())}

    def fn(rows):
        main.attach("veto", nothing)
        return {"id": rows["id"], "k": rows["id"]}

    report = store.enrich(n.main, "copy", ["k"], fn, where=pc.field("veto/why").is_null())
    assert (report.skipped, store.snapshot(n.main).count("copy/k")) == (0, 1)
