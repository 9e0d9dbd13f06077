"""A pin that comes back undoes nothing that its sender left alone."""

import pytest

import hedgerow
from tests.client.admin.copies import copy_with_stops


@pytest.fixture
def stores(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    lab.create_branch("main").import_rows({"id": ["a", "b"]})
    return lab, laptop


def send(sender, name, receiver):
    sender.pin("main", name)
    sender.copy(name, receiver)


def test_a_value_that_was_restored_under_a_removed_row_stays(stores):
    lab, laptop = stores
    (main := lab.branch("main")).attach("p", {"id": ["a", "b"], "k": [1, 2]})
    send(lab, "v1", laptop)
    detach = main.detach("p", ["k"], ["a"])
    send(lab, "v2", laptop)
    removal = main.remove(["a"])
    lab.revert(detach.id, "main")
    send(lab, "v3", laptop)
    work = laptop.create_branch("main", "v3")
    for name in "first", "second":
        work.attach(name, {"id": ["b"], "good": [True]})
        send(laptop, name, lab)
        lab.merge(name, "main")
    lab.revert(removal.id, "main")
    assert lab.snapshot("main").get(["a"])["p/k"].to_pylist() == [1]


@pytest.fixture
def rerun(stores):
    """The laptop detaches a value, and then the lab's job attaches it again."""
    lab, laptop = stores
    job = lab.create_branch("job", "main")
    lab.branch("main").attach("p", values := {"id": ["a"], "k": [1]})
    send(lab, "v1", laptop)
    laptop.create_branch("main", "v1").detach("p")
    job.attach("p", values)
    return stores


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_a_copied_detach_conflicts_with_a_later_equal_rerun(rerun, prefer):
    lab, laptop = rerun
    send(laptop, "back", lab)
    with pytest.raises(hedgerow.Conflict):
        lab.merge("back", "job")
    assert lab.merge("back", "main").removed == 1
    lab.merge("back", "job", prefer=prefer)
    laptop.branch("main").import_rows({"id": ["c"]})
    send(laptop, "next", lab)
    lab.merge("next", "job")
    assert lab.snapshot("job").keys() == ({"p/k": 1} if prefer == "into" else {})


def test_so_does_a_copied_withdrawal(stores):
    lab, laptop = stores
    send(lab, "v1", laptop)
    lab.branch("main").remove(["a"])
    laptop.create_branch("job").import_rows({"id": ["a"]})
    send(lab, "v2", laptop)
    with pytest.raises(hedgerow.Conflict):
        laptop.merge("v2", "job")


def test_and_with_a_rerun_that_was_merged_as_unchanged(rerun):
    lab, laptop = rerun
    lab.merge("job", "main")
    send(laptop, "back", lab)
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        lab.merge("back", "main")


ROWS = {"id": ["a", "b"]}
VALUE = {"id": ["a"], "k": [1]}


def fork(lab, source="main"):
    return lab.create_branch(f"job{len(lab.refs())}", source)


def rerun_import(lab, _):
    (job := fork(lab, None)).import_rows(ROWS)
    lab.merge(job.name, "main")


def rerun_attach(lab, _):
    (job := fork(lab, "bare")).attach("p", VALUE)
    lab.merge(job.name, "main")


def rerun_both(lab, _):
    """Its value is stored for another address of the row."""
    (job := fork(lab, None)).import_rows(ROWS)
    job.attach("p", VALUE)
    lab.merge(job.name, "main")


def rerun_then_correct(lab, main):
    rerun_attach(lab, main)
    main.import_rows({"id": ["a"], "lang": ["cy"]}, replace=True)


def rerun_beside_a_new_value(lab, _):
    (job := fork(lab, "bare")).attach("p", {"id": ["a", "b"], "k": [1, 2]})
    lab.merge(job.name, "main")


def rerun_unmerged(lab, _):
    (job := fork(lab, None)).import_rows(ROWS)
    job.attach("p", VALUE)


def replace(_, main):
    main.attach("p", {"id": ["a"], "k": [2]}, replace=True)


def retry(_, main):
    main.import_rows({"id": ["a", "c", "d"]})
    main.attach("p", {"id": ["a", "c", "d"], "k": [1, 1, 1]})


UNDOS = {
    "remove": lambda branch: branch.remove(["a"]),
    "detach": lambda branch: branch.detach("p", ids=["a"]),
}


def cell(store, ref, undo):
    rows = {row["id"]: row.get("p/k") for row in store.snapshot(ref).scan().read_all().to_pylist()}
    return "a" in rows if undo == "remove" else rows["a"]


def undo_elsewhere(stores, undo, before=None, after=None, where=None):
    """The lab works before or after its pin, and the laptop's undo comes back as the branch "undone"."""
    lab, laptop = stores
    lab.pin("main", "bare")
    (main := lab.branch("main")).attach("p", VALUE)
    if before:
        before(lab, main)
    lab.pin("main", "v1", where=where)
    lab.copy("v1", laptop)
    UNDOS[undo](laptop.create_branch("main", "v1"))
    if after:
        after(lab, main)
    send(laptop, "back", lab)
    lab.create_branch("undone", "back")
    return lab


@pytest.mark.parametrize("keeps", [False, True])
@pytest.mark.parametrize(("source", "into"), [("undone", "main"), ("main", "undone")])
@pytest.mark.parametrize(
    ("undo", "work"),
    [
        ("remove", rerun_import),
        ("detach", rerun_attach),
        ("detach", rerun_both),
        ("detach", rerun_then_correct),
        ("detach", rerun_beside_a_new_value),
        ("detach", replace),
    ],
)
def test_a_copied_removal_conflicts_with_every_write_that_it_lacks(stores, undo, work, source, into, keeps):
    lab = undo_elsewhere(stores, undo, after=work)
    kept = "main" if keeps else "undone"
    wanted = cell(lab, kept, undo)
    with pytest.raises(hedgerow.Conflict, match="removed in another store") as refusal:
        lab.merge(source, into)
    assert (refusal.value.total, refusal.value.cells["id"].to_pylist()) == (1, ["a"])
    lab.merge(source, into, prefer="into" if kept == into else "source")
    lab.merge(into, source)
    assert cell(lab, source, undo) == cell(lab, into, undo) == wanted


@pytest.mark.parametrize(("source", "into"), [("undone", "main"), ("main", "undone")])
@pytest.mark.parametrize("undo", UNDOS)
@pytest.mark.parametrize(
    "how",
    [
        {"before": rerun_both},
        {"before": rerun_both, "where": "id == 'a'"},
        {"after": retry},
        {"after": rerun_unmerged},
    ],
    ids=["a rerun that it has", "by a subset", "a retry", "work on another branch"],
)
def test_and_with_no_other(stores, undo, how, source, into):
    lab = undo_elsewhere(stores, undo, **how)
    lab.merge(source, into)
    assert not cell(lab, into, undo)


def test_a_subset_forgets_no_rerun_that_a_copy_lacks(stores):
    lab = undo_elsewhere(stores, "detach", after=rerun_attach)
    lab.pin("main", "part", where="id == 'a'")
    lab.create_branch("work", "part")
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        lab.merge("back", "work")


def test_a_copied_removal_conflicts_with_an_import_from_before_the_first_copy(stores):
    lab, laptop = stores
    laptop.create_branch("work").import_rows({"id": ["a"]})
    send(lab, "v1", laptop)
    lab.branch("main").remove(["a"])
    send(lab, "v2", laptop)
    laptop.merge("v1", "work")
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        laptop.merge("v2", "work")


def test_and_with_a_revert_that_brought_a_value_back(stores):
    lab, laptop = stores
    (main := lab.branch("main")).attach("p", VALUE)
    send(lab, "v1", laptop)
    (work := laptop.create_branch("main", "v1")).detach("p")
    replaced = main.attach("p", {"id": ["a"], "k": [2]}, replace=True)
    send(lab, "v2", laptop)
    lab.revert(replaced.id, "main")
    laptop.merge("v2", "main", prefer="source")
    work.detach("p")
    send(laptop, "back", lab)
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        lab.merge("back", "main")


def withdraw_in_both(lab, laptop):
    send(lab, "v1", laptop)
    lab.branch("main").remove(["a"])
    removal = laptop.create_branch("main", "v1").remove(["a"])
    send(laptop, "back", lab)
    lab.merge("back", "main")
    send(lab, "v2", laptop)
    return removal


@pytest.mark.xfail(
    strict=True, raises=hedgerow.Conflict, reason="a copied withdrawal conflicts with the revert"
)
def test_a_second_withdrawal_merges_cleanly_as_in_one_store(stores):
    lab, laptop = stores
    laptop.revert(withdraw_in_both(lab, laptop).id, "main")
    laptop.merge("v2", "main")
    assert laptop.snapshot("main").head()["id"].to_pylist() == ["b"]


@pytest.mark.parametrize("is_reverted_first", [True, False])
def test_a_second_withdrawal_arrives_after_the_first_is_reverted(stores, is_reverted_first):
    lab, laptop = stores
    removal = withdraw_in_both(lab, laptop)
    if is_reverted_first:
        laptop.revert(removal.id, "main")
        with pytest.raises(hedgerow.Conflict, match="'a' was withdrawn"):
            laptop.merge("v2", "main")
        laptop.merge("v2", "main", prefer="source")
    else:
        laptop.merge("v2", "main")
        with pytest.raises(hedgerow.Conflict, match="withdrawn"):
            laptop.revert(removal.id, "main")
    send(laptop, "again", lab)
    lab.merge("again", "main")
    for store in stores:
        assert store.snapshot("main").head()["id"].to_pylist() == ["b"]


def test_a_withdrawal_that_comes_home_is_not_made_again(stores):
    lab, laptop = stores
    send(lab, "v1", laptop)
    removal = lab.branch("main").remove(["a"])
    send(lab, "v2", laptop)
    lab.revert(removal.id, "main")
    laptop.create_branch("main", "v2").import_rows({"id": ["c"]})
    send(laptop, "back", lab)
    lab.merge("back", "main")
    assert sorted(lab.snapshot("main").head()["id"].to_pylist()) == ["a", "b", "c"]


def test_a_stopped_copy_makes_a_second_withdrawal_once(stores):
    lab, laptop = stores
    for name in "v1", "v2":
        send(lab, name, laptop)
        lab.branch("main").remove(["a"])
    lab.branch("main").import_rows({"id": ["c"]})
    lab.pin("main", "v3")
    copy_with_stops(lab, "v3", laptop)
    assert [each.added for each in laptop.log("v3") if len(each.parents) == 1] == [1, 0]


@pytest.mark.parametrize("count", [1, 40])
@pytest.mark.parametrize("is_replaced_first", [False, True])
def test_so_does_a_second_detach_arrive(stores, count, is_replaced_first):
    (lab, laptop), ids = stores, [f"s{number}" for number in range(count)]
    (main := lab.branch("main")).import_rows({"id": ids})
    main.attach("p", {"id": ids, "k": ids})
    send(lab, "v1", laptop)
    if is_replaced_first:
        main.attach("p", {"id": ids, "k": ["other"] * count}, replace=True)
    main.detach("p")
    detach = laptop.create_branch("main", "v1").detach("p")
    send(laptop, "back", lab)
    lab.merge("back", "main")
    laptop.revert(detach.id, "main")
    main.import_rows({"id": ["c"]})
    lab.pin("main", "v2")
    copy_with_stops(lab, "v2", laptop)
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        laptop.merge("v2", "main")
    assert laptop.merge("v2", "main", prefer="source").removed == count
    assert [each.added for each in laptop.log("v2") if len(each.parents) == 1] == [1, 0]
    send(laptop, "again", lab)
    lab.merge("again", "main")
    assert not lab.snapshot("main").keys()


def test_a_detach_that_comes_home_is_not_made_again(stores):
    lab, laptop = stores
    lab.branch("main").attach("p", {"id": ["a"], "k": [1]})
    send(lab, "v1", laptop)
    detach = lab.branch("main").detach("p")
    send(lab, "v2", laptop)
    lab.revert(detach.id, "main")
    laptop.create_branch("main", "v2").import_rows({"id": ["c"]})
    send(laptop, "back", lab)
    lab.merge("back", "main")
    assert lab.snapshot("main").keys() == {"p/k": 1}
