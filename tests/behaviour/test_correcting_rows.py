"""A replace changes only the columns that it gives."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict


def row(store, ref, id):
    return {
        k: v for k, v in store.snapshot(ref).get([id]).to_pylist()[0].items() if v is not None and k != "id"
    }


def correct(branch, id, op_id=None, restore=False, **columns):
    given = {"id": [id]} | {k: [v] for k, v in columns.items()}
    return branch.import_rows(given, op_id, replace=True, restore=restore)


def test_other_columns_and_keys_stay_and_a_null_clears(store, n, main):
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    commit = main.import_rows({"id": ["b", "new", "a"], "text": ["x", "y", "z"]}, replace=True)
    assert (commit.added, commit.removed) == (3, 0)
    assert store.snapshot(n.main).scan(["id"]).read_all()["id"].to_pylist() == ["c", "b", "new", "a"]
    assert row(store, n.main, "a") == {"payload": b"A", "lang": "en", "text": "z", "p/k": 1}
    assert row(store, n.main, "new") == {"text": "y"}
    correct(main, "a", lang=None)
    assert row(store, n.main, "a") == {"payload": b"A", "text": "z", "p/k": 1}
    correct(main, "a", payload=b"other"), correct(main, "b", payload=None)
    assert row(store, n.main, "a") == {"payload": b"other", "text": "z"}
    assert row(store, n.main, "b") == {"lang": "fr", "text": "x"}


def test_a_rerun_adds_nothing_and_a_replay_changes_nothing(store, n, main):
    first = correct(main, "a", n.op, text="x")
    again = correct(main, "a", text="x")
    assert (again.added, again.unchanged, correct(main, "a").unchanged) == (0, 1, 1)
    correct(main, "a", text="y", lang="cy")
    assert correct(main, "a", n.op, text="x") == first
    assert row(store, n.main, "a") == {"payload": b"A", "lang": "cy", "text": "y"}


def test_a_removed_row_is_the_starting_point(store, n, main):
    main.attach("p", {"id": ["a"], "k": [1]})
    main.remove(["a", "b"]), main.remove(["c"])
    main.import_rows({"id": ["a", "c"], "text": ["x", "y"]}, restore=True)
    correct(main, "b", restore=True)
    assert [row(store, n.main, id) for id in "abc"] == [
        {"payload": b"A", "lang": "en", "text": "x", "p/k": 1},
        {"payload": b"B", "lang": "fr"},
        {"payload": b"C", "text": "y"},
    ]


def test_of_several_it_is_the_one_that_was_removed_last(store, n, main, fork):
    store.revert(correct(main, "a", payload=b"bad").id, n.main)
    store.revert(correct(main, "b", payload=b"new").id, n.main)
    main.remove(["a", "b"])
    correct(main, "b", restore=True, payload=b"third", lang=None)
    main.remove(["b"])
    store.create_branch(n.empty)
    job = fork(n.job)
    correct(job, "c", lang="cy"), job.remove(["c"])
    for branch in n.main, n.empty:
        store.merge(n.job, branch)
    store.delete_branch(n.job)
    for branch in n.main, n.empty:
        store.branch(branch).import_rows({"id": list("abc")}, restore=True)
        assert [row(store, branch, id) for id in "abc"] == [
            {"payload": b"A", "lang": "en"},
            {"payload": b"third"},
            {"payload": b"C", "lang": "cy"},
        ]


def test_a_removed_value_of_a_former_type_must_be_given_anew(store, n, main):
    main.import_rows({"id": ["x", "y"], "snr": ["loud", None]})
    main.remove(["x", "y"])
    correct(main, "a", snr=1.5)
    with pytest.raises(Conflict, match="snr"):
        correct(main, "x", restore=True, text="t")
    correct(main, "x", restore=True, snr=9.0), correct(main, "y", restore=True, text="t")
    assert (row(store, n.main, "x"), row(store, n.main, "y")) == ({"snr": 9.0}, {"text": "t"})


@pytest.mark.parametrize("id", ["a", "b", "new"])
def test_racing_corrections_of_one_row_all_stay(store, n, main, id):
    main.remove(["b"])
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda i: correct(main, id, restore=id == "b", **{f"c{i}": i}), range(12)))
    start = {"a": {"payload": b"A", "lang": "en"}, "b": {"payload": b"B", "lang": "fr"}, "new": {}}[id]
    assert row(store, n.main, id) == start | {f"c{i}": i for i in range(12)}


def test_a_small_correction_of_much_audio_is_written_in_parts(store, n, main):
    ids, clips = [f"clip{i}" for i in range(80)], [bytes([i]) * (1 << 20) for i in range(80)]
    main.import_rows({"id": ids, "payload": clips})
    assert main.import_rows({"id": ids[::-1], "text": ids[::-1]}, replace=True).added == 80
    expected = pa.table({"payload": clips[::-1], "text": ids[::-1]})
    assert store.snapshot(n.main).scan(["payload", "text"]).read_all()[3:] == expected


def test_a_copy_takes_away_a_column_that_the_pin_lacks(store, n, main, tmp_path):
    laptop = hedgerow.connect(tmp_path / "laptop")
    store.pin(n.main, n.start), store.copy(n.start, laptop)
    first = main.import_rows({"id": ["x"], "snr": [1.5]})
    store.pin(n.main, n.first), store.copy(n.first, laptop)
    store.revert(first.id, n.main), main.import_rows({"id": ["x"], "lang": ["cy"]})
    second = store.pin(n.main, n.second)
    assert store.copy(n.second, laptop).digest() == second.digest()
    assert laptop.snapshot(n.first).id in {commit.id for commit in laptop.log(n.second, merged=True)}


@pytest.mark.parametrize("count", [1, 100])
def test_a_corrected_row_gains_no_column_of_its_neighbour(store, n, count):
    branch, ids = store.create_branch(n.main), [f"r{i}" for i in range(3 * count)]
    branch.import_rows({"id": ids[::3], "note": ["x"] * count})
    branch.import_rows({"id": ids[1::3]})
    branch.import_rows({"id": ids, "lang": ids}, replace=True)
    assert store.snapshot(n.main).get(ids)["lang"].to_pylist() == ids
    branch.remove(ids[::3])

    assert "note" not in store.snapshot(n.main).schema.names
    assert branch.import_rows({"id": ["c"], "note": [1]}).added == 1


def test_a_row_that_a_merge_would_take_from_both_sides_is_kept_by_prefer(store, n):
    ours, theirs = store.create_branch(n.main), store.create_branch(n.job)
    first = ours.import_rows({"id": ["x"], "text": ["theirs"]})
    store.create_branch(n.other).import_rows({"id": ["x"], "text": ["theirs"]})
    store.revert(first.id, n.main)
    for branch in ours, theirs:
        branch.import_rows({"id": ["x"], "text": ["ours"]})
    store.merge(n.other, n.job, prefer="source")
    store.merge(n.job, n.main, prefer="into")
    assert store.snapshot(n.main).count() == 1
    ours.import_rows({"id": ["x"], "lang": ["en"]}, replace=True)
    assert store.snapshot(n.main).get(["x"])["text"].to_pylist() == ["ours"]
