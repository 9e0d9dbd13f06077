"""Splits by `bucket`, and removals by a filter."""

import asyncio

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict, InvalidInput, NotFound, OpIdReused
from hedgerow.engine.undoing import undo


def rows(numbers):
    return {
        "id": [f"u{it}" for it in numbers],
        "speaker": pa.array([f"s{it % 40}" for it in numbers]).dictionary_encode(),
        "text": [f"take {it}" + " [noise]" * (it % 10 == 0) for it in numbers],
    }


def values(snapshot, column="id"):
    return snapshot.scan([column]).read_all()[column].to_pylist()


@pytest.fixture
def main(store, n):
    (main := store.create_branch(n.main)).import_rows(rows(range(200)))
    return main


def test_a_split_keeps_speakers_apart_as_the_trunk_grows(store, n, main):
    before = store.pin(n.main, n.before, where="bucket(speaker, 100) < 70")
    main.import_rows(rows(range(200, 400)))
    train = store.pin(n.main, n.train, where="bucket(speaker, 100) < 70")
    test = store.pin(n.main, n.test, where="bucket(speaker, 100) >= 70")

    assert train.count() + test.count() == 400 > train.count() > test.count()
    assert set(values(before, "speaker")) == set(values(train, "speaker"))
    assert set(values(test, "speaker")).isdisjoint(values(train, "speaker"))
    assert store.snapshot(n.main).count(where="bucket(speaker, 100) < 70") == train.count()


def test_a_filter_withdraws_rows_with_their_keys_in_one_commit(store, n, main):
    before = main.attach("p", {"id": ["u0", "u1"], "k": [1, 2]})
    commit = main.remove(where="'[noise]' in text")

    assert (commit.removed, commit.parents) == (21, (before.id,))
    assert values(store.snapshot(n.main)) == [f"u{it}" for it in range(200) if it % 10]
    with pytest.raises(Conflict):
        main.import_rows(rows([10]))
    store.revert(commit.id, n.main)
    assert sorted(values(store.snapshot(n.main))) == sorted(values(store.snapshot(before.id)))


@pytest.mark.parametrize(
    ("rival", "left"),
    [
        (lambda main: main.import_rows({"id": ["c"], "speaker": ["gone"]}), ["b"]),
        (lambda main: main.import_rows({"id": ["b"], "speaker": ["gone"]}, replace=True), []),
        (lambda main: main.attach("p", {"id": ["b"], "k": [0]}, replace=True), []),
        (lambda main: main.attach("p", {"id": ["a"], "k": [1]}, replace=True), ["a", "b"]),
    ],
)
def test_a_removal_takes_the_rows_that_pass_where_it_lands(tmp_path, monkeypatch, rival, left):
    store, landed, take_away = hedgerow.connect(str(tmp_path)), [], undo._take_away
    main = store.create_branch("main")
    main.import_rows({"id": ["a", "b"], "speaker": ["s", "s"]})
    main.attach("p", {"id": ["a", "b"], "k": [0, 1]})

    async def overtaken(*arguments, **options):
        if not landed:
            landed.append(await asyncio.to_thread(rival, main))
        await take_away(*arguments, **options)

    monkeypatch.setattr(undo, "_take_away", overtaken)
    assert main.remove(where="speaker == 'gone' or field('p/k') == 0").parents == (landed[0].id,)
    assert values(store.snapshot("main")) == left


def test_a_retry_takes_no_further_rows(store, n, main):
    first = main.remove(where="speaker in ['s1', 's2']", op_id=n.op)
    main.import_rows(rows([201]))

    assert main.remove(where="speaker in ['s2', 's1']", op_id=n.op) == first
    assert store.snapshot(n.main).count() == 191
    with pytest.raises(OpIdReused):
        main.remove(where="speaker == 's1'", op_id=n.op)


def test_a_filter_may_name_ids_and_keys(store, n, main):
    main.attach("p", {"id": ["u0", "u1", "u2"], "k": [1, 2, 3]})
    assert main.remove(where="id in ['u2', 'absent', 'u1', 'u0'] and field('p/k') != 2").removed == 4
    assert values(store.snapshot(n.main))[:2] == ["u1", "u3"]


@pytest.mark.parametrize("where", ["speaker == 'nobody'", "id == 'absent'"])
def test_the_commit_is_empty_if_no_row_passes(store, n, main, where):
    commit = main.remove(where=where)
    assert (commit.removed, commit.unchanged, store.snapshot(n.main).id) == (0, 0, commit.id)


def test_a_mistake_changes_nothing(store, n, main):
    head = store.snapshot(n.main).id
    for arguments in {}, {"ids": ["u0"], "where": "id == 'u1'"}, {"where": ""}, {"where": "speaker > 1"}:
        with pytest.raises(InvalidInput):
            main.remove(**arguments)
    with pytest.raises(NotFound, match="spaeker"):
        main.remove(where="spaeker == 's1'")
    assert store.snapshot(n.main).id == head
