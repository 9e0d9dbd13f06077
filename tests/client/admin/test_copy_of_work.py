"""Work that is copied back and merged brings its corrections and removals, and ends no removal that it never saw."""

import random
from contextlib import suppress

import pytest

import hedgerow
from hedgerow.api import limits
from tests.client.admin.copies import assert_same, copy_with_stops
from tests.client.admin.copy_histories import removes_unseen_work


@pytest.fixture
def lab(tmp_path):
    """`a` was labelled speech, and then music. `gone` was removed, and the label of `c` detached."""
    store = hedgerow.connect(tmp_path / "lab")
    main = store.create_branch("main")
    main.import_rows({"id": ["a", "b", "c", "gone"], "lang": ["en", "en", "de", "en"]})
    main.attach("p", {"id": ["a", "b", "c"], "label": ["speech"] * 3})
    label(main, "a", "music")
    main.remove(["gone"])
    main.detach("p", ids=["c"])
    store.pin("main", "run")
    return store


@pytest.fixture
def laptop(lab, tmp_path):
    lab.copy("run", store := hedgerow.connect(tmp_path / "laptop"))
    return store


@pytest.fixture
def work(laptop):
    return laptop.create_branch("work", "run")


def label(branch, id, value):
    branch.attach("p", {"id": [id], "label": [value]}, replace=True)


def labels(store, ref="main"):
    return {row["id"]: row.get("p/label") for row in store.snapshot(ref).scan().read_all().to_pylist()}


def bring_back(laptop, lab, ref="work", name="done", where=None):
    pin = laptop.pin(ref, name, where=where)
    assert_same(copy_with_stops(laptop, name, lab), pin)
    lab.merge(name, "main")
    return labels(lab)


def test_other_pins_of_the_twin_change_nothing(lab, laptop, work):
    for store in lab, laptop:
        store.pin("run", "zzz")
    label(work, "a", "speech")
    work.remove(["b"])
    assert bring_back(laptop, lab) == {"a": "speech", "c": None}


def test_a_subset_brings_its_own_corrections_only(lab, laptop, work):
    label(work, "a", "speech")
    label(work, "c", "left out")
    assert bring_back(laptop, lab, where="lang == 'en'") == {"a": "speech", "b": "speech", "c": None}


def test_branches_of_subsets_bring_their_removals(lab, laptop, work):
    label(work, "c", "noise")
    parts = [
        laptop.create_branch(x, laptop.pin("work", f"{x}-0", where=f"lang == '{x}'").id) for x in ("de", "en")
    ]
    label(parts[1], "a", "speech")
    parts[1].remove(["b"])
    laptop.merge("en", "de")
    assert bring_back(laptop, lab, "de") == {"a": "speech", "c": "noise"}


def test_a_subset_sends_no_row_that_it_leaves_out(lab, laptop):
    lab.branch("main").import_rows({"id": ["private", "d"], "lang": ["cy", "de"]})
    pin = lab.pin("main", "german", where="lang == 'de'")
    assert_same(lab.copy("german", laptop), pin)
    assert not any(
        "private" in labels(laptop, each.id) for each in laptop.log("german", merged=True) if each.added
    )


@pytest.mark.parametrize("what", ["row", "value"])
def test_what_the_lab_removed_does_not_come_back_unasked(lab, laptop, work, what):
    work.import_rows({"id": ["new", *["gone"] * (what == "row")], "lang": ["en"] * (1 + (what == "row"))})
    if what == "value":
        work.attach("p", {"id": ["c", "new"], "label": ["speech"] * 2})
    assert_same(
        copy_with_stops(laptop, laptop.pin("work", "unaware") and "unaware", lab), laptop.snapshot("work")
    )
    for into, source in ("main", "unaware"), (lab.create_branch("other way", "unaware").name, "main"):
        with pytest.raises(hedgerow.Conflict) as refusal:
            lab.merge(source, into)
        assert refusal.value.cells["id"].to_pylist() == ["gone" if what == "row" else "c"]
    work.remove(["gone"]) if what == "row" else work.detach("p", ids=["c"])
    merged = bring_back(laptop, lab)
    assert (list(merged), merged["c"]) == (["a", "b", "c", "new"], None)


def test_what_was_restored_on_purpose_is_restored(lab, laptop):
    main, ids = lab.branch("main"), [f"r{n}" for n in range(1100)]
    main.import_rows({"id": ids})
    for name, step in ("one", lambda: None), ("two", lambda: main.remove(ids)):
        step()
        lab.copy(lab.pin("main", name) and name, laptop)
    main.import_rows({"id": ["new", *ids]}, restore=True)
    pin = lab.pin("main", "three")
    assert_same(lab.copy("three", laptop), pin)
    assert laptop.snapshot("two").id in {commit.id for commit in laptop.log("three", merged=True)}


@pytest.mark.parametrize("before_the_twins", [True, False])
def test_rows_in_another_order_lose_no_correction(lab, tmp_path, before_the_twins):
    laptop = hedgerow.connect(tmp_path / "other")
    if not before_the_twins:
        lab.copy("run", laptop)
        lab.branch("main").import_rows({"id": ["c"], "lang": ["cy"]}, restore=True)  # which is no conflict
    laptop.create_branch("slow").import_rows({"id": ["early"], "lang": ["en"]})
    work = laptop.create_branch("work", lab.copy("run", laptop).id)
    work.import_rows({"id": ["late"], "lang": ["en"]})
    label(work, "a", "speech")
    work.remove(["b"])
    laptop.merge("slow", "work")
    assert bring_back(laptop, lab) == {"a": "speech", "c": None, "early": None, "late": None}


def test_a_key_can_come_back_with_another_type(lab, laptop, work):
    work.detach("p")
    work.attach("p", {"id": ["a"], "label": [1.5]})
    assert bring_back(laptop, lab) == {"a": 1.5, "b": None, "c": None}


def test_a_column_can_take_another_type(lab, tmp_path):
    main = lab.branch("main")
    main.import_rows({"id": ["x"], "note": [1]})
    lab.pin("main", "before")
    lab.copy("before", first := hedgerow.connect(tmp_path / "other"))
    main.remove(["x"])
    main.import_rows({"id": ["y"], "note": ["one"]})
    label(main, "b", "noise")
    pin = lab.pin("main", "after")
    assert_same(copy_with_stops(lab, "after", first), pin)
    history = {(each.key, each.value) for each in first.history("after", "b") if each.state == "superseded"}
    assert ("label", "speech") in history and first.history("after", "x")[0].is_removal


def test_a_value_that_was_detached_while_hidden_stays_away(lab, laptop):
    main = lab.branch("main")
    main.remove(["b"])
    lab.copy(lab.pin("main", "hidden") and "hidden", laptop)
    main.detach("p", ids=["b"])
    main.import_rows({"id": ["b"]}, restore=True)
    label(main, "a", "noise")
    pin = lab.pin("main", "restored")
    assert_same(lab.copy("restored", laptop), pin)


def test_a_correction_shows_no_value_that_only_the_lab_has_had(lab, tmp_path):
    """The first payload's value, which the laptop never saw, would show again."""
    main, laptop = lab.branch("main"), hedgerow.connect(tmp_path / "other")
    main.import_rows({"id": ["x"], "payload": [b"1"]})
    label(main, "x", "hidden")
    main.import_rows({"id": ["x"], "payload": [b"2"]}, restore=True)
    lab.pin("main", "second")
    lab.copy("second", laptop)
    laptop.create_branch("work", "second").import_rows({"id": ["x"], "payload": [b"1"]}, restore=True)
    assert bring_back(laptop, lab)["x"] is None


def test_a_long_name_and_more_columns_than_one_write_takes(lab, tmp_path, monkeypatch):
    main, name = lab.branch("main"), "é" * 256
    for half in "xy":
        main.import_rows({"id": [half]} | {f"{half}{n}": [1] for n in range(6)})
        main.attach("wide", {"id": ["a"]} | {f"{half}{n}": [1] for n in range(6)})
    pin = lab.pin("main", name)
    monkeypatch.setattr(limits, "MAX_COLUMNS", 8)
    assert_same(lab.copy(name, hedgerow.connect(tmp_path / "other")), pin)


def step(rng, branch):
    id, other = rng.choice("abcde"), rng.choice(["en", "de"])
    act = rng.choice(
        [
            lambda: label(branch, id, other),
            lambda: label(branch, id, other),
            lambda: branch.import_rows({"id": [id], "lang": [other]}, restore=True),
            lambda: branch.remove([id]),
            lambda: branch.detach("p", ids=[id]),
        ]
    )
    with suppress(hedgerow.NotFound):
        act()


@pytest.mark.parametrize("seed", range(25))
def test_any_work_merges_as_it_does_in_one_store(lab, laptop, work, seed):
    for branch, own in (lab.branch("main"), -1), (lab.create_branch("work", "run"), 1), (work, 1):
        rng = random.Random(f"{seed} {own}")
        for _ in range(6 if own > 0 else 2):
            step(rng, branch)
    where = "lang == 'en'" if seed % 3 == 0 else None
    lab.pin("work", "here", where=where)
    laptop.pin("work", "there", where=where)
    laptop.copy("there", lab)
    refused, merged = [], []
    for name in "here", "there":
        try:
            lab.merge(name, lab.create_branch(f"with-{name}", "main").name)
            refused.append(set())
        except hedgerow.Conflict as error:
            refused.append({(each["id"], each["key"]) for each in error.cells.to_pylist()})
            lab.merge(name, f"with-{name}", prefer="into")
        rows = lab.snapshot(f"with-{name}").scan().read_all().to_pylist()
        merged.append({row["id"]: (row["lang"], row.get("p/label")) for row in rows})
    more = refused[1] - refused[0]
    assert refused[0] <= refused[1] and all(removes_unseen_work(lab, "there", "main", *each) for each in more)
    for id in {*merged[0], *merged[1]} - {id for id, _ in refused[1]}:
        assert merged[0].get(id) == merged[1].get(id)


def test_work_goes_through_a_third_store_only_if_that_has_a_twin(lab, laptop, work, tmp_path):
    work.remove(["b"])
    laptop.pin("work", "carried")
    stick, second, colleague = (
        hedgerow.connect(tmp_path / name) for name in ("stick", "second", "colleague")
    )
    laptop.copy("carried", stick)
    stick.copy("carried", second)
    for store in stick, second:
        with pytest.raises(hedgerow.HedgerowError, match="without its corrections"):
            store.copy("carried", lab)
    lab.copy("run", colleague)
    laptop.copy("carried", colleague)
    assert "b" not in bring_back(colleague, lab, "carried")


def test_merged_jobs_leave_no_branches(lab, laptop, work):
    for id in "abc":
        label(laptop.create_branch(id, "run"), id, "noise")
        laptop.merge(id, "work")
    laptop.copy(laptop.pin("work", "done") and "done", lab)
    assert len(lab.branches()) == 2


def test_a_detach_that_the_laptop_never_saw_holds_though_the_row_was_corrected(lab, laptop, work):
    work.import_rows({"id": ["c"], "lang": ["cy"]}, replace=True)
    label(work, "c", "speech")
    with pytest.raises(hedgerow.Conflict) as refusal:
        bring_back(laptop, lab)
    assert "label" in refusal.value.cells["key"].to_pylist()


def test_another_row_for_an_id_that_the_lab_withdrew_is_a_conflict(lab, laptop, work):
    work.import_rows({"id": ["gone"], "lang": ["cy"]})
    with pytest.raises(hedgerow.Conflict, match="'gone'"):
        bring_back(laptop, lab)
    lab.merge("done", "main", "into")
    assert list(labels(lab)) == ["a", "b", "c"]
    assert all(ref.merged for ref in lab.refs() if ref.name.startswith("copy/"))


def test_a_later_copy_splits_its_wide_writes(lab, laptop, monkeypatch):
    main = lab.branch("main")
    for half in "xy":
        main.import_rows({"id": [half]} | {f"{half}{n}": [1] for n in range(6)})
        main.attach("wide", {"id": ["a"]} | {f"{half}{n}": [1] for n in range(6)})
    pin = lab.pin("main", "wide")
    monkeypatch.setattr(limits, "MAX_COLUMNS", 8)
    assert_same(copy_with_stops(lab, "wide", laptop), pin)


def test_a_columns_new_type_merges_into_a_branch_of_the_earlier_pin(lab, tmp_path):
    main, laptop = lab.branch("main"), hedgerow.connect(tmp_path / "other")
    main.import_rows({"id": ["old"], "note": [1]})
    lab.copy(lab.pin("main", "first") and "first", laptop)
    main.remove(["old"])
    main.import_rows({"id": ["new"], "note": ["one"]})
    lab.copy(lab.pin("main", "next") and "next", laptop)
    laptop.merge("next", laptop.create_branch("work", "first").name)
    assert laptop.snapshot("work").get(["a", "new"])["note"].to_pylist() == [None, "one"]


def test_a_new_type_that_no_row_of_a_subset_uses_clashes_with_nothing(lab, tmp_path):
    main, laptop = lab.branch("main"), hedgerow.connect(tmp_path / "other")
    main.import_rows({"id": ["old"], "note": [1]})
    lab.copy(lab.pin("main", "first") and "first", laptop)
    main.remove(["old"])
    main.import_rows({"id": ["plain"]})
    main.import_rows({"id": ["new"], "note": ["one"]})
    pin = lab.pin("main", "next", where="id == 'plain'")
    assert_same(copy_with_stops(lab, "next", laptop), pin)
    laptop.merge("next", laptop.create_branch("work", "first").name)
    assert list(labels(laptop, "work")) == ["a", "b", "c", "plain"]
