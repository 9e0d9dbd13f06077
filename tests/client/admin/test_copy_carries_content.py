"""A copy carries what the pin shows and what it has lost. It carries no other past."""

from contextlib import nullcontext

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops
from tests.client.admin.two_stores import Story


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


def test_a_change_that_was_changed_back_is_no_change(stores):
    sender, receiver = stores
    for store, ref, value in (sender, "job", 2), (receiver, "main", 2), (sender, "job", 1):
        put(store.branch(ref), "a", value)
    sender.merge("job", "main")
    send(sender, receiver)
    assert keys(receiver) == {"a": 2, "b": 1}


def test_a_row_that_was_added_and_removed_between_two_pins_is_not_told_of(stores):
    sender, receiver = stores
    sender.branch("main").import_rows({"id": ["c"]})
    put(sender.branch("main"), "c", 1)
    sender.branch("main").remove(["c"])
    send(sender, receiver)
    with pytest.raises(hedgerow.NotFound):
        receiver.history("main", "c")
    receiver.branch("main").import_rows({"id": ["c"]})
    with pytest.raises(hedgerow.Conflict, match="'c'"):
        send(receiver, sender, "back")


def test_a_copied_write_is_later_than_a_removal_from_before_its_arrival(stores):
    sender, receiver = stores
    put(sender.branch("main"), "a", 2)
    receiver.revert(put(receiver.branch("main"), "a", 2).id, "main")
    with pytest.raises(hedgerow.Conflict, match="written on the other since"):
        send(sender, receiver)
    receiver.merge("next", "main", "into")
    assert keys(receiver) == {"a": 1, "b": 1}


@pytest.mark.parametrize("prefer", ["into", "source"])
@pytest.mark.parametrize("of_row", [False, True])
def test_a_copied_removal_conflicts_with_equal_work_that_its_sender_never_saw(stores, of_row, prefer):
    sender, receiver = stores
    if of_row:
        for store in stores:
            store.branch("main").remove(["a"])
        receiver.branch("main").import_rows({"id": ["a"]}, restore=True)
    else:
        sender.branch("main").detach("p", ids=["a"])
        for value in 2, 1:
            put(receiver.branch("main"), "a", value)
    with pytest.raises(hedgerow.Conflict):
        send(sender, receiver)
    receiver.merge("next", "main", prefer=prefer)
    put(sender.branch("main"), "b", 2)
    send(sender, receiver, "last")
    assert keys(receiver) == ({"a": 1, "b": 2} if prefer == "into" else keys(sender))


@pytest.mark.parametrize("count", [1, 50])
def test_so_it_does_with_rows_that_were_corrected_and_changed_back(stores, count):
    (sender, receiver), ids = stores, [f"s{number}" for number in range(count)]
    sender.branch("main").import_rows({"id": ids, "n": [1] * count})
    send(sender, receiver, "first")
    sender.branch("main").remove(ids)
    for value in 2, 1:
        receiver.branch("main").import_rows({"id": ids, "n": [value] * count}, replace=True)
    with pytest.raises(hedgerow.Conflict) as conflict:
        send(sender, receiver)
    assert conflict.value.total == count


def test_a_copied_removal_conflicts_with_other_work(stores):
    sender, receiver = stores
    sender.branch("main").detach("p", ids=["a"])
    put(receiver.branch("main"), "a", 2)
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        send(sender, receiver, "next")
    receiver.merge("next", "main", prefer="into")
    assert keys(receiver) == {"a": 2, "b": 1}


def test_what_the_receiver_restored_after_one_pin_stays_after_the_next(stores):
    sender, receiver = stores
    sender.branch("main").remove(["a"])
    send(sender, receiver, "first")
    receiver.branch("main").import_rows({"id": ["a"]}, restore=True)
    put(sender.branch("main"), "b", 2)
    send(sender, receiver)
    assert keys(receiver) == {"a": 1, "b": 2}


def test_a_subset_brings_its_sources_withdrawal(stores):
    sender, receiver = stores
    sender.branch("main").remove(["b"])
    sender.copy(sender.pin("main", "some", where="id == 'z'") and "some", receiver)
    receiver.merge("some", "main")
    assert keys(receiver) == {"a": 1}


@pytest.mark.parametrize("is_sent_between", [False, True])
@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_only_a_remove_withdraws_an_id(stores, is_withdrawn, is_sent_between):
    sender, receiver = stores
    mistake = sender.branch("main").import_rows({"id": ["c"], "payload": [b"wrong"]})
    send(sender, receiver, "first")
    sender.revert(mistake.id, "main")
    if is_sent_between:
        send(sender, receiver, "second")
    if is_withdrawn:
        sender.branch("main").remove(["c"])
    send(sender, receiver)
    for store in stores:
        assert "c" not in keys(store)
        with pytest.raises(hedgerow.Conflict, match="withdrawn") if is_withdrawn else nullcontext():
            store.branch("main").import_rows({"id": ["c"], "payload": [b"right"]})


def test_work_that_saw_only_a_revert_does_not_end_a_later_withdrawal(stores):
    sender, receiver = stores
    mistake = sender.branch("main").import_rows({"id": ["c"], "payload": [b"wrong"]})
    send(sender, receiver, "first")
    sender.revert(mistake.id, "main")
    send(sender, receiver)
    sender.branch("main").remove(["c"])
    receiver.branch("main").import_rows({"id": ["c"], "payload": [b"right"]})
    with pytest.raises(hedgerow.Conflict, match="'c'"):
        send(receiver, sender, "back")


SUBSETS = ["id == 'a'", "id != 'a'"]
STORIES = {
    "a restored value": (105, 20, {"first": SUBSETS, "sends": 0.2}),
    "a first pin that went back unchanged": (126, 20, {"first": SUBSETS, "sends": 0.2}),
    "corrections after that": (131, 20, {"first": SUBSETS, "sends": 0.2}),
    "a subset with detaches": (50, 20, {"sends": 0.25}),
    "a preferring merge": (82, 30, {"first": SUBSETS[::-1]}),
}


@pytest.mark.parametrize(("seed", "steps", "options"), STORIES.values(), ids=STORIES)
def test_after_subsets_went_both_ways_these_end_as_in_one_store(tmp_path, seed, steps, options):
    Story(tmp_path, seed, **options).run(range(steps))
