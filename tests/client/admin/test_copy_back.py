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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a copied removal dates from its arrival"
)
def test_a_copied_detach_conflicts_with_a_later_equal_rerun(stores):
    lab, laptop = stores
    job = lab.create_branch("job", "main")
    lab.branch("main").attach("p", values := {"id": ["a"], "k": [1]})
    send(lab, "v1", laptop)
    laptop.create_branch("main", "v1").detach("p")
    job.attach("p", values)
    send(laptop, "back", lab)
    with pytest.raises(hedgerow.Conflict):
        lab.merge("back", "job")


@pytest.mark.parametrize("is_reverted_first", [True, False])
def test_a_second_withdrawal_arrives_after_the_first_is_reverted(stores, is_reverted_first):
    lab, laptop = stores
    send(lab, "v1", laptop)
    lab.branch("main").remove(["a"])
    removal = laptop.create_branch("main", "v1").remove(["a"])
    send(laptop, "back", lab)
    lab.merge("back", "main")
    send(lab, "v2", laptop)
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
