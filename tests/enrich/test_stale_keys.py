"""Values whose inputs have changed: what lists them, and what `enrich` does about them."""

import json
import subprocess
import sys

import enrich_rig as rig
import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict, EnrichmentReport
from hedgerow.client.reading import questions
from hedgerow.engine.cells import staleness
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.reading import stale as reading_stale
from hedgerow.engine.reading import stale as stale_module


@pytest.fixture
def store(embedded):
    main = embedded.create_branch("main")
    main.import_rows({"id": ["a", "b"], "text": ["old", "old"], "lang": ["en", "en"]})
    main.attach("asr", {"id": ["a", "b"], "text": ["old", "old"]})
    return embedded


def run(store, producer="norm", column="asr/text", on="main", change=str.upper, **how):
    def fn(rows):
        return {"id": rows["id"], "text": [text and change(text) for text in rows[column].to_pylist()]}

    return store.enrich(on, producer, ["text"], fn, [column], **how)


def correct(store, text, on="main", id="a"):
    return store.branch(on).attach("asr", {"id": [id], "text": pa.array([text], pa.string())}, replace=True)


def stale(store, producer="norm", on="main", key="text"):
    return store.snapshot(on).stale(producer, key).read_all()["id"].to_pylist()


def value(store, column="norm/text", on="main"):
    return store.snapshot(on).get(["a"], [column])[0][0].as_py()


def note_every_search(monkeypatch):
    monkeypatch.setattr(stale_module, "WORTH_NOTING", 0)
    monkeypatch.setattr(questions, "reads_may_note", lambda _: True)


def test_a_chain_converges_one_producer_at_a_time_and_a_pin_stays(store):
    run(store), run(store, "score", "norm/text")
    correct(store, "new")
    pin = store.pin("main", "before")
    digest = pin.digest()
    assert (stale(store), stale(store, "score")) == (["a"], [])
    assert run(store) == EnrichmentReport(1, 1)
    assert (stale(store), stale(store, "score")) == ([], ["a"])
    assert run(store, "score", "norm/text") == EnrichmentReport(1, 1)
    assert (value(store, "score/text"), store.snapshot("main").stale_counts()) == ("NEW", {})
    assert (pin.stale_counts(), pin.digest()) == ({"norm/text": 1}, digest)


def test_only_the_columns_that_fn_was_given_count(store):
    run(store, column="text", where="lang == 'en'")
    store.enrich("main", "all", ["n"], lambda rows: {"id": rows["id"], "n": [1] * len(rows)})
    store.branch("main").import_rows({"id": ["a"], "lang": ["de"]}, replace=True)
    store.branch("main").import_rows({"id": ["b"], "later": [1]}, replace=True)
    assert store.snapshot("main").stale_counts() == {"all/n": 1}
    assert stale(store, "all", key="n") == ["a"]


def test_an_input_that_is_put_back_is_no_change(store):
    run(store), run(store, "row", "text")
    for text, expected in ("new", {"norm/text": 1, "row/text": 1}), (None, None), ("old", {}):
        correct(store, text)
        store.branch("main").import_rows({"id": ["a"], "text": pa.array([text], pa.string())}, replace=True)
        assert store.snapshot("main").stale_counts() == (
            expected if text else {"norm/text": 1, "row/text": 1}
        )
    assert run(store) == run(store, "row", "text") == EnrichmentReport(0, 0)


def test_an_equal_result_is_fresh_with_one_revision_also_after_a_merge(store):
    run(store), run(store, "score", "norm/text")
    correct(store, "Old")
    store.create_branch("work", source="main")
    assert run(store, on="work") == EnrichmentReport(1, 1)
    assert next(store.log("work")).added == 0
    assert stale(store) == ["a"]
    assert store.merge("work", "main").added == 0
    assert store.snapshot("main").stale_counts() == {}
    assert [each.state for each in store.history("main", "a") if each.producer == "norm"] == ["current"]


@pytest.mark.parametrize("text", ["new", "Old"], ids=["another result", "an equal one"])
def test_a_revert_gives_back_what_a_value_was_computed_from(store, text):
    run(store)
    store.create_branch("work", source="main")
    correct(store, text, on="work"), run(store, on="work")
    refresh = next(store.log("work"))
    store.revert(store.merge("work", "main").id, on="main")
    assert (value(store), stale(store)) == ("OLD", [])
    store.revert(refresh.id, on="work")
    assert (value(store, on="work"), stale(store, on="work")) == ("OLD", ["a"])


def test_values_that_a_revert_brings_from_a_deleted_branch_outlast_a_collection(store, tmp_path):
    store.create_branch("work", source="main")
    correct(store, "Old", on="work")
    for name in "main", "work":  # The same replacement of the same value, which has other inputs on each.
        run(store, on=name)
        store.branch(name).attach("norm", {"id": ["a"], "text": ["by hand"]}, replace=True)
    store.revert(store.snapshot("work").id, on="main")
    store.delete_branch("work", force=True)
    store.gc()
    store.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "restored")
    assert stale(hedgerow.connect(tmp_path / "restored")) == ["a"]


@pytest.mark.parametrize("has_own_commit", [False, True])
def test_a_value_from_a_branch_that_missed_a_correction_is_stale(store, monkeypatch, has_own_commit):
    note_every_search(monkeypatch)
    work = store.create_branch("work", source="main")
    if has_own_commit:
        work.attach("other", {"id": ["a"], "k": [1]})
    correct(store, "new")
    run(store, where="id == 'b'")
    assert stale(store) == []
    run(store, on="work", where="id == 'a'")  # With no rival, its segment is merged as it is.
    store.merge("work", "main")
    assert stale(store) == ["a"]


def test_a_value_that_was_hidden_at_the_last_check_is_stale_when_its_row_returns(store, monkeypatch):
    note_every_search(monkeypatch)
    run(store), correct(store, "new")
    removal = store.branch("main").remove(["a"])
    assert stale(store) == []
    store.revert(removal.id, on="main")
    assert stale(store) == ["a"]


def test_rival_refreshes_conflict_unless_they_agree(store):
    run(store), correct(store, "new")
    for name, change in ("one", str.upper), ("same", str.upper), ("other", str.title):
        store.create_branch(name, source="main")
        run(store, on=name, change=change)
    store.merge("one", "main"), store.merge("same", "main")
    with pytest.raises(Conflict):
        store.merge("other", "main")
    store.merge("other", "main", prefer="source")
    assert (value(store), stale(store)) == ("New", [])


def correct_both(store, text, on):
    correct(store, text, on)
    store.branch(on).import_rows({"id": ["a"], "text": [text]}, replace=True)


@pytest.mark.parametrize("column", ["text", "asr/text"])
@pytest.mark.parametrize("order", [("main", "work"), ("work", "main")])
@pytest.mark.parametrize("corrected", ["main", "work"])
def test_one_value_from_two_inputs_is_fresh_with_the_input_that_stands(store, column, order, corrected):
    store.create_branch("work", source="main")
    correct_both(store, "Old", corrected)
    for name in order:
        run(store, column=column, on=name)
    for source, into in ("work", "main"), ("main", "work"):
        store.merge(source, into)
        assert (value(store, on=into), stale(store, on=into)) == ("OLD", [])
    assert [each.state for each in store.history("main", "a") if each.producer == "norm"].count(
        "current"
    ) == 1
    correct_both(store, "new", "main")
    assert stale(store) == ["a"]


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_one_value_from_rival_inputs_is_fresh_whichever_is_preferred(store, prefer):
    run(store), store.create_branch("work", source="main")
    for name, text in ("main", "Old"), ("work", "oLd"):
        correct(store, text, on=name), run(store, on=name)
    store.merge("work", "main", prefer=prefer)
    assert stale(store) == []


def test_a_merged_revert_of_a_correction_and_its_equal_result_leaves_nothing_stale(store):
    run(store), store.create_branch("work", source="main")
    correct(store, "Old", on="work"), run(store, on="work")
    merge = store.merge("work", "main")
    store.create_branch("undo", source="main")
    store.revert(merge.id, on="undo")
    store.merge("undo", "main")
    assert stale(store) == []


@pytest.mark.parametrize("is_confirmed", [True, False], ids=["after a run", "beside a run"])
def test_a_merge_leaves_a_value_that_was_attached_directly_untracked(store, is_confirmed):
    store.create_branch("work", source="main")
    run(store, column="text", on="work")
    if is_confirmed:
        store.merge("work", "main")
        store.branch("main").detach("norm", ids=["a"])
    store.branch("main").attach("norm", {"id": ["a"], "text": ["OLD"]}, replace=True)
    store.branch("work").import_rows({"id": ["a"], "text": ["new"]}, replace=True)
    store.merge("work", "main")
    assert (run(store, column="text"), value(store)) == (EnrichmentReport(0, 0), "OLD")


@pytest.mark.parametrize("is_protected", [True, False])
def test_a_value_that_a_branch_detached_and_computed_is_tracked_after_the_merge(store, is_protected):
    store.branch("main").attach("norm", {"id": ["a"], "text": ["OLD"]})
    store.create_branch("work", source="main").detach("norm")
    run(store, on="work"), correct(store, "new")
    if is_protected:
        store.protect("main")
    store.merge("work", "main")
    assert stale(store) == ["a"]


def test_only_a_run_leaves_a_check_in_a_folder(store, monkeypatch):
    """A read that wrote would wait for any writer."""
    monkeypatch.setattr(stale_module, "WORTH_NOTING", 0)
    run(store)
    store.branch("main").import_rows({"id": ["a"], "lang": ["de"]}, replace=True)
    note, noted = staleness.note, []
    monkeypatch.setattr(staleness, "note", lambda *args: noted.append(args) or note(*args))
    assert (stale(store), store.snapshot("main").stale_counts(), noted) == ([], {}, [])
    assert (run(store), len(noted)) == (EnrichmentReport(0, 0), 1)


def test_a_value_whose_input_was_detached_waits_for_it(store):
    run(store)
    store.branch("main").detach("asr", ids=["a"])
    assert run(store) == EnrichmentReport(0, 0, skipped=1)
    assert (value(store), stale(store)) == ("OLD", ["a"])
    correct(store, "new")
    assert (run(store), value(store)) == (EnrichmentReport(1, 1), "NEW")


def test_an_input_that_changes_again_under_a_refresh_is_read_again(store):
    run(store), correct(store, "new")

    def change(text):
        if text == "new":
            correct(store, "newer")
        return text.upper()

    assert run(store, change=change) == EnrichmentReport(2, 1)
    assert (value(store), stale(store)) == ("NEWER", [])


def test_a_key_that_was_attached_stays_while_its_neighbour_is_refreshed(store):
    def both(rows):
        return {"id": rows["id"], "x": rows["asr/text"], "y": rows["asr/text"]}

    store.enrich("main", "two", ["x", "y"], both, ["asr/text"])
    store.branch("main").attach("two", {"id": ["a"], "y": ["by hand"]}, replace=True)
    store.branch("main").detach("two", ["y"], ids=["b"])
    correct(store, "new"), correct(store, "new", id="b")
    assert store.snapshot("main").stale_counts() == {"two/x": 2}
    assert store.enrich("main", "two", ["x", "y"], both, ["asr/text"]) == EnrichmentReport(2, 2)
    found = store.snapshot("main").get(["a", "b"], ["two/x", "two/y"]).to_pydict()
    assert found == {"two/x": ["new", "new"], "two/y": ["by hand", "new"]}


def test_a_copy_as_stored_has_no_stale_values(store, tmp_path):
    run(store), correct(store, "new")
    store.pin("main", "pin")
    assert store.copy("pin", hedgerow.connect(tmp_path / "other"), as_stored=True).stale_counts() == {}


def test_a_search_looks_only_at_what_came_since_the_last_run(embedded, monkeypatch):
    rig.load(embedded, "main", 200)
    embedded.enrich("main", "p", ["y"], rig.double, batch_size=2)
    since, looked = reading_stale.suspects_since, []

    async def counted(*args):
        found = await since(*args)
        looked.append((found.segments, len(found.rows)))
        return found

    monkeypatch.setattr(reading_stale, "suspects_since", counted)
    embedded.branch("main").import_rows({"id": rig.ids(3), "x": [-1] * 3}, replace=True)
    assert stale(embedded, "p", key="y") == rig.ids(3)
    [(segments, rows)] = looked
    assert segments < 10
    assert rows == 3


def test_branches_that_come_and_go_leave_the_trunk_its_check(store, monkeypatch):
    note_every_search(monkeypatch)
    monkeypatch.setattr(staleness, "_MOST_CHECKS", 3)
    since, checks = reading_stale.suspects_since, []
    monkeypatch.setattr(reading_stale, "suspects_since", lambda *args: checks.append(args[2]) or since(*args))
    run(store)
    for name in "vwxyz":
        store.create_branch(name, source="main")
        correct(store, name, on=name)
        assert stale(store, on=name) == ["a"]
    assert len(checks) == 6
    assert all(checks)


def test_many_pages_are_computed_once(embedded, monkeypatch):
    monkeypatch.setattr(stale_module, "PAGE_ROWS", 64)
    rig.load(embedded, "main", 500)
    embedded.enrich("main", "p", ["y"], rig.double)
    embedded.branch("main").import_rows({"id": rig.ids(400), "x": [-1] * 400}, replace=True)
    rig.load(embedded, "main", 10, start=500)
    assert embedded.enrich("main", "p", ["y"], rig.double, batch_size=50) == EnrichmentReport(410, 410)
    rig.assert_doubled(embedded, "main")


def command(tmp_path, *arguments):
    environment = rig.environment((str(tmp_path / "store"), None), tmp_path / "calls")
    line = [sys.executable, "-m", "hedgerow", *arguments]
    return subprocess.run(line, env=environment, check=True, capture_output=True, text=True).stdout


def test_show_counts_them_and_history_marks_them(store, tmp_path):
    run(store), correct(store, "new")
    assert "2 of 2, 1 stale" in command(tmp_path, "show", "main")
    assert json.loads(command(tmp_path, "show", "main", "--json"))["stale"] == {"norm/text": 1}
    assert command(tmp_path, "history", "a").count("(current, stale)") == 1
    assert "stale" not in command(tmp_path, "history", "b")


def test_a_refresh_that_had_to_be_dated_later_is_counted(store, monkeypatch):
    """Its commit then has a segment that is not the producer's."""
    run(store), correct(store, "Old")
    finish = Draft.finish

    async def dated(draft, *args):
        return await draft._date_later(await finish(draft, *args))

    monkeypatch.setattr(Draft, "finish", dated)
    assert run(store) == EnrichmentReport(1, 1)
    assert stale(store) == []
