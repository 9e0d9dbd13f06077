"""What a net difference would hide is copied too, in both directions."""

import os
from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace

import hedgerow
from hedgerow.client.reading import changes
from hedgerow.engine.graph import commits
from tests.client.admin.copies import assert_same, copy_with_stops
from tests.client.admin.two_stores import Refused, Story


@pytest.fixture(params=["from the lab", "to the lab"])
def stores(request, tmp_path):
    """The sender and the receiver, each with a `main` at the same pin. The lab has a job from before that."""
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b"], "payload": [b"A", b"B"]})
    put(main, "a", 1)
    lab.create_branch("job", "main")
    put(main, "b", 1)
    lab.pin("main", "run")
    lab.copy("run", laptop)
    for name in "main", "job":
        laptop.create_branch(name, "run")
    return (lab, laptop) if request.param == "from the lab" else (laptop, lab)


def put(branch, id, value):
    return branch.attach("p", {"id": [id], "k": [value]}, replace=True)


def keys(store):
    return {row["id"]: row.get("p/k") for row in store.snapshot("main").scan().read_all().to_pylist()}


def send(sender, receiver, name="next"):
    pin = sender.pin("main", name)
    assert_same(copy_with_stops(sender, name, receiver), pin)
    receiver.merge(name, "main")


def test_a_job_that_changed_a_value_back(stores):
    sender, receiver = stores
    for store, ref, value in (sender, "job", 2), (receiver, "main", 2), (sender, "job", 1):
        put(store.branch(ref), "a", value)
    sender.merge("job", "main")
    send(sender, receiver)
    assert keys(receiver) == {"a": 1, "b": 1}


def test_a_row_that_was_added_and_removed(stores):
    sender, receiver = stores
    for store in stores:
        store.branch("main").import_rows({"id": ["c"]})
    sender.branch("main").remove(["c"])
    send(sender, receiver)
    assert "c" not in keys(receiver)


@pytest.mark.parametrize("order", [1, -1])
def test_a_value_that_was_detached_stays_away_when_its_row_returns(stores, order):
    sender, receiver = stores
    main = sender.branch("main")
    for act in [lambda: main.remove(["b"]), lambda: main.detach("p", ids=["b"])][::order]:
        act()
    send(sender, receiver)
    receiver.branch("main").import_rows({"id": ["b"]}, replace=True)
    assert keys(receiver) == {"a": 1, "b": None}


def test_a_revert_on_a_merged_branch_takes_no_later_work(stores):
    sender, receiver = stores
    sender.revert(put(sender.branch("job"), "a", 2).id, "job")
    sender.merge("job", "main")
    put(receiver.branch("main"), "a", 2)
    with pytest.raises(hedgerow.Conflict, match="wrote later"):
        send(sender, receiver)


def test_a_removal_that_comes_home_is_not_made_anew(stores):
    sender, receiver = stores
    removal = receiver.branch("main").remove(["b"])
    receiver.pin("main", "theirs")
    put(sender.branch("main"), "a", 2)
    sender.pin("main", "ours")
    receiver.copy("theirs", sender)
    sender.copy("ours", receiver)
    put(sender.branch("main"), "a", 3)
    sender.pin("main", "newer")
    sender.copy("newer", receiver)
    sender.merge("theirs", "main")
    receiver.revert(removal.id, "main")
    send(sender, receiver)
    assert keys(receiver) == {"a": 3, "b": 1}


@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_sample_that_was_withdrawn_between_two_pins_is_not_sent(stores):
    lab, laptop = stores
    lab.branch("main").import_rows({"id": ["private"]})
    put(lab.branch("main"), "private", 1)
    lab.branch("main").remove(["private"])
    send(lab, laptop)
    with pytest.raises(hedgerow.NotFound):
        laptop.history("main", "private")


STORIES = {
    "few copies": {},
    "many copies": {"sends": 0.25},
    "only subsets at first": {"first": ["id == 'a'", "id != 'a'"], "sends": 0.2},
}


@pytest.mark.parametrize("kind", STORIES)
@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "6"))))
def test_any_work_in_two_stores_means_what_it_does_in_one(tmp_path, seed, kind):
    story = Story(tmp_path, seed, **STORIES[kind])
    with suppress(Refused):
        story.run(range(20))
    assert len(story.told) > 10


STILL_REFUSED = pytest.mark.xfail(strict=True, raises=Refused, reason="the work does not count as returning")


@pytest.mark.parametrize("seed", [126, pytest.param(131, marks=STILL_REFUSED)])
def test_work_still_returns_after_its_first_pin_went_back_unchanged(tmp_path, seed):
    Story(tmp_path, seed, **STORIES["only subsets at first"]).run(range(20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restore of a detached value is lost")
def test_a_restored_value_arrives_after_subsets_went_both_ways(tmp_path):
    with suppress(Refused):
        Story(tmp_path, 105, **STORIES["only subsets at first"]).run(range(20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy's own merge is refused")
def test_a_pin_is_copied_after_a_subset_with_detaches_came_back(tmp_path):
    with suppress(Refused):
        Story(tmp_path, 50, sends=0.25).run(range(20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a preferring merge ends otherwise")
def test_a_whole_pin_merges_as_in_one_store_after_subsets_went_both_ways(tmp_path):
    with suppress(Refused):
        Story(tmp_path, 82, first=["id != 'a'", "id == 'a'"]).run(range(30))


@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_subset_forgets_a_removal_though_it_keeps_every_row(stores):
    lab, laptop = stores
    lab.branch("main").remove(["b"])
    lab.copy(lab.pin("main", "less") and "less", laptop)
    lab.copy(lab.pin("main", "some", where="id != 'z'") and "some", laptop)
    laptop.merge("some", "main")
    assert keys(laptop) == {"a": 1, "b": 1}


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a removal cannot be sent without its row"
)
@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_withdrawn_sample_conflicts_with_its_import_after_the_copy(stores):
    lab, laptop = stores
    lab.branch("main").import_rows({"id": ["c"]})
    lab.branch("main").remove(["c"])
    lab.copy(lab.pin("main", "next") and "next", laptop)
    laptop.branch("main").import_rows({"id": ["c"]})
    with pytest.raises(hedgerow.Conflict):
        laptop.merge("next", "main")


@pytest.mark.parametrize("is_revert", [True, False])
@pytest.mark.parametrize("what", ["value", "row"])
def test_an_earlier_releases_revert_with_a_message_spares_work_after_the_copy(
    stores, monkeypatch, what, is_revert
):
    """A change back, which has the same diff, wins over that work."""
    sender, receiver = stores
    describe = commits._describe
    monkeypatch.setattr(commits, "_describe", lambda *args: replace(describe(*args), reverted=None))

    def write(store, value, **more):
        if what == "value":
            return store.branch("main").attach("p", {"id": ["a"], "k": [value]}, replace=True, **more)
        payload = b"A" if value == 1 else b"other"
        return store.branch("main").import_rows({"id": ["a"], "payload": [payload]}, replace=True, **more)

    mistake = write(sender, 2)
    if is_revert:
        sender.revert(mistake.id, "main", message="a mistake")
    else:
        write(sender, 1, message="a mistake")
    sender.copy(sender.pin("main", "next") and "next", receiver)
    write(receiver, 2)
    with pytest.raises(hedgerow.Conflict) if is_revert else nullcontext():
        receiver.merge("next", "main")
    assert (keys(receiver)["a"] == 1) != is_revert


@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
@pytest.mark.parametrize("first", ["subset", "job"])
def test_what_came_with_another_pin_is_not_the_laptops_later_work(stores, first):
    lab, laptop = stores
    main = lab.branch("main")
    if first == "subset":
        lab.revert(put(main, "a", 2).id, "main")
        put(main, "a", 2)
        lab.pin("main", "first", where="id == 'a'")
        put(main, "a", 3)
    else:
        put(lab.create_branch("other", "main"), "a", 2)
        lab.pin("other", "first")
        put(main, "a", 2)
        main.detach("p", ids=["a"])
    lab.copy("first", laptop)
    laptop.merge("first", "main")
    pin = lab.pin("main", "next")
    assert_same(lab.copy("next", laptop), pin)
    laptop.merge("next", "main")
    assert keys(laptop) == keys(lab)


@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_later_pin_takes_no_diff_of_the_jobs_that_only_added(stores, monkeypatch):
    lab, laptop = stores
    for number in range(30):
        job = lab.create_branch(f"job{number}", "main")
        job.import_rows({"id": [f"n{number}"]})
        put(job, f"n{number}", 1)
        lab.merge(job.name, "main")
    for store, id, value in (lab, "a", 2), (laptop, "a", 2), (lab, "a", 1), (lab, "n7", 2), (lab, "n7", 1):
        put(store.branch("main"), id, value)
    lab.pin("main", "next")
    diffs, diff = [], changes.diff
    monkeypatch.setattr(changes, "diff", lambda *args, **more: diffs.append(args) or diff(*args, **more))
    lab.copy("next", laptop)
    assert len({new for _, _, new in diffs}) < 12
    laptop.merge("next", "main")
    assert keys(laptop) == keys(lab)


@pytest.mark.parametrize("is_undone_by", ["revert", "attach"])
def test_a_removal_that_went_with_a_subset_is_undone_by_a_later_pin(stores, is_undone_by):
    sender, receiver = stores
    removal = sender.branch("main").detach("p", ids=["a"])
    sender.pin("main", "some", where="id == 'a'")
    sender.copy("some", receiver)
    receiver.merge("some", "main")
    sender.revert(removal.id, "main") if is_undone_by == "revert" else put(sender.branch("main"), "a", 2)
    send(sender, receiver)
    assert keys(receiver) == keys(sender)


REMOVALS = {
    "remove": lambda store: store.branch("main").remove(["a"]),
    "detach": lambda store: store.branch("main").detach("p", ids=["a"]),
    "revert": lambda store: store.revert(put(store.branch("main"), "a", 2).id, "main"),
}


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("removal", REMOVALS.values(), ids=REMOVALS)
def test_a_removal_that_two_branches_share_is_made_once(stores, removal, order):
    sender, receiver = stores
    commit = removal(sender)
    put(sender.create_branch("other", "main"), "b", 2)
    sender.pin("other", "removed")
    sender.revert(commit.id, "main")
    sender.pin("main", "restored")
    for name in ["removed", "restored"][::order]:
        copy_with_stops(sender, name, receiver)
    for store in stores:
        store.merge("restored", "main")
        store.merge("removed", "main")
    assert keys(receiver) == keys(sender)
    assert keys(receiver)["a"]


HIDINGS = {
    "removed": lambda branch: branch.remove(["a"]),
    "cut again": lambda branch: branch.import_rows({"id": ["a"], "payload": [b"other"]}, replace=True),
}


@pytest.mark.parametrize("how", HIDINGS)
@pytest.mark.parametrize("hidden_in", ["sender", "receiver"])
def test_a_detach_takes_no_later_work_though_the_value_is_hidden(stores, hidden_in, how):
    ours, theirs = (store.branch("main") for store in stores)
    if hidden_in == "sender":
        HIDINGS[how](ours)
    ours.detach("p", ids=["a"])
    put(theirs, "a", 2)
    put(theirs, "a", 1)
    if hidden_in == "receiver":
        HIDINGS[how](theirs)
    with pytest.raises(hedgerow.Conflict, match="wrote later"):
        send(*stores)
    theirs.detach("p", ids=["a"])
    stores[0].copy("next", stores[1])


@pytest.mark.parametrize("value", [1, 2])
def test_a_detach_is_copied_past_a_later_value_of_another_payload(stores, value):
    ours, theirs = (store.branch("main") for store in stores)
    for branch in ours, theirs:
        HIDINGS["cut again"](branch)
    ours.detach("p", ids=["a"])
    put(theirs, "a", value)
    send(*stores)
    assert keys(stores[1]) == {"a": value, "b": 1}


@pytest.mark.xfail(strict=True, raises=hedgerow.Conflict, reason="a write is dated at its copy")
def test_a_removal_suppresses_the_same_work_that_is_copied_later(stores):
    sender, receiver = stores
    put(sender.branch("main"), "a", 2)
    receiver.revert(put(receiver.branch("main"), "a", 2).id, "main")
    send(sender, receiver)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the whole pin is sent for its order")
def test_preferring_a_pin_with_a_slow_jobs_rows_brings_back_no_removed_row(stores):
    sender, receiver = stores
    sender.branch("job").import_rows({"id": ["early"]})
    sender.branch("main").import_rows({"id": ["late"]})
    send(sender, receiver)
    receiver.branch("main").remove(["b"])
    sender.merge("job", "main")
    sender.copy(sender.pin("main", "mixed") and "mixed", receiver)
    receiver.merge("mixed", "main", "source")
    assert "b" not in keys(receiver)


@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_later_pin_adds_no_revision_that_the_lab_lacks(stores):
    """The laptop made the lab's changes too, and went on from there."""
    lab, laptop = stores
    for store, values in (lab, [2, 3]), (laptop, [2, 3, 4]):
        for value in values:
            put(store.branch("main"), "a", value)
    send(lab, laptop)
    assert keys(laptop)["a"] == 4


@pytest.mark.parametrize("removal", REMOVALS.values(), ids=REMOVALS)
def test_what_the_receiver_restored_after_one_pin_stays_after_the_next(stores, removal):
    sender, receiver = stores
    removal(sender)
    put(sender.create_branch("other", "main"), "b", 2)
    sender.copy(sender.pin("other", "first") and "first", receiver)
    receiver.merge("first", "main")
    receiver.branch("main").import_rows({"id": ["a"], "payload": [b"A"]}, replace=True)
    put(receiver.branch("main"), "a", restored := 2 if removal is REMOVALS["revert"] else 1)
    send(sender, receiver)
    assert keys(receiver) == {"a": restored, "b": 2}


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the detach comes home with a later date"
)
@pytest.mark.parametrize("stores", ["from the lab"], indirect=True)
def test_a_detach_that_comes_home_after_a_subset_conflicts_with_later_work(stores):
    lab, laptop = stores
    lab.branch("main").import_rows({"id": ["c"]})
    send(lab, laptop, "added")
    job = lab.create_branch("later", "main")
    put(laptop.branch("main"), "c", 3)
    laptop.pin("main", "part", where="id != 'x'")
    laptop.copy("part", lab)
    lab.merge("part", "main")
    lab.branch("main").detach("p", ids=["c"])
    send(lab, laptop, "detached")
    put(job, "c", 3)
    send(laptop, lab)
    with pytest.raises(hedgerow.Conflict):
        lab.merge("main", "later")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier payload keeps its value")
def test_a_revert_of_another_branchs_merge_leaves_the_same_hidden_values_after_subsets(tmp_path):
    Story(tmp_path, 30, **STORIES["only subsets at first"]).run([4, 6, 11, 13, 18, 19])
