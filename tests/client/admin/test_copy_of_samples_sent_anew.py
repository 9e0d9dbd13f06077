"""A copy takes nothing of some samples from an earlier pin. The pin's own work on them must still arrive there."""

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops


@pytest.fixture
def lab(tmp_path):
    """Its `job` is from before any copy."""
    main = (lab := hedgerow.connect(tmp_path / "lab")).create_branch("main")
    main.import_rows({"id": ["a", "b"], "payload": [b"A", b"B"], "text": ["one", "two"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 1], "other": [1, 1]})
    lab.create_branch("job", "main")
    main.import_rows({"id": ["c"]})
    return lab


@pytest.fixture
def laptop(tmp_path):
    return hedgerow.connect(tmp_path / "laptop")


def put(branch, key="k", value=2):
    return branch.attach("p", {"id": ["a"], key: [value]}, replace=True)


def detach(branch, key="k"):
    return branch.detach("p", [key], ["a"])


def correct(branch):
    return branch.import_rows({"id": ["a"], "text": ["won"]}, replace=True)


def send(sender, ref, name, receiver):
    pin = sender.pin(ref, name)
    assert_same(copy_with_stops(sender, name, receiver), pin)


def merged(store, source, base, prefer=None):
    store.merge(source, store.create_branch("trial", base).name, prefer)
    rows = store.snapshot("trial").scan().read_all().to_pylist()
    return {row["id"]: {name: value for name, value in row.items() if value is not None} for row in rows}


def past_a_filter(lab, laptop, detaches=False):
    """The job gets the copied pin only through a subset that lacks `a`. So its copy lacks that pin's writes of it."""
    send(lab, "main", "first", laptop)
    lab.merge(lab.pin("first", "part", where="id != 'a'").id, "job")
    send(lab, "job", "next", laptop)
    if detaches:
        with pytest.raises(
            hedgerow.Conflict, match=r"p/k of 'a' was removed in another store|'p/k' is int64"
        ):
            laptop.merge("next", laptop.create_branch("refused", "first").name)
    assert merged(laptop, "next", "first", "source" if detaches else None) == merged(lab, "next", "first")


JOBS = {
    "a detach": detach,
    "a whole key's detach": lambda job: job.detach("p", ["k"]),
    "a detach and a new value": lambda job: detach(job) and put(job),
    "a detach and a new type": lambda job: job.detach("p", ["k"]) and put(job, value="two"),
    "a new value": put,
    "a correction": correct,
    "a new payload": lambda job: job.import_rows({"id": ["a"], "payload": [b"new"]}, replace=True),
    "a withdrawal": lambda job: job.remove(["a"]),
}


@pytest.mark.parametrize("job", JOBS)
def test_work_arrives_on_a_sample_that_the_pin_has_from_before_the_copied_one(lab, laptop, job):
    JOBS[job](lab.branch("job"))
    past_a_filter(lab, laptop, detaches="detach" in job)


@pytest.mark.parametrize("job", [job for job in JOBS if "detach" in job])
def test_a_detach_arrives_and_spares_a_key_that_the_pin_never_saw(lab, laptop, job):
    put(lab.branch("main"), "unseen")
    JOBS[job](lab.branch("job"))
    past_a_filter(lab, laptop, detaches=True)


def test_a_correction_arrives_and_spares_a_key_that_the_pin_never_saw(lab, laptop):
    put(lab.branch("main"), "unseen")
    correct(lab.branch("job"))
    past_a_filter(lab, laptop)


@pytest.mark.xfail(strict=True, raises=hedgerow.Conflict, reason="the older value comes second, as a rival")
def test_a_value_that_the_copied_pin_had_replaced_gives_way(lab, laptop):
    put(lab.branch("main"))
    past_a_filter(lab, laptop)


def test_a_restore_that_the_pin_never_saw_is_not_detached_again(lab, laptop):
    detach(main := lab.branch("main"))
    lab.merge("main", "job")
    put(main, value=1)
    past_a_filter(lab, laptop)


def test_a_sample_that_was_left_out_and_imported_again_keeps_its_keys(lab, laptop):
    send(lab, "main", "first", laptop)
    work = lab.create_branch("work", lab.pin("first", "part", where="id != 'a'").id)
    work.import_rows({"id": ["a"], "payload": [b"A"], "text": ["one"]})
    send(lab, "work", "next", laptop)
    assert merged(laptop, "next", "first") == merged(lab, "next", "first")


def test_a_removal_that_the_pin_never_saw_is_not_ended(lab, laptop):
    put(main := lab.branch("main"), "unseen")
    detach(main, "unseen")
    send(lab, "main", "first", laptop)
    put(lab.branch("job"), "unseen")
    lab.merge(lab.pin("first", "part", where="id != 'a'").id, "job")
    send(lab, "job", "next", laptop)
    send(laptop, "next", "back", lab)
    with pytest.raises(hedgerow.Conflict, match="unseen"):
        lab.merge("back", "main")


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_a_detach_arrives_beside_a_value_that_the_receiver_had_detached(lab, laptop, prefer):
    detach(lab.branch("main"), "other")
    send(lab, "main", "first", laptop)
    put(work := laptop.create_branch("work", "first"), "other", 1)
    detach(work)
    send(laptop, "work", "next", lab)
    with pytest.raises(hedgerow.Conflict) as refusal:
        lab.merge("next", "main")
    assert sorted(refusal.value.cells["key"].to_pylist()) == ["k", "other"]
    assert ("p/k" in merged(lab, "next", "main", prefer)["a"]) == (prefer == "into")


def test_a_correction_arrives_beside_a_value_that_the_receiver_had_detached(lab, laptop):
    detach(lab.branch("main"), "other")
    send(lab, "main", "first", laptop)
    put(work := laptop.create_branch("work", "first"), "other", 1)
    correct(work)
    send(laptop, "work", "next", lab)
    with pytest.raises(hedgerow.Conflict, match="1 conflict; p/other of 'a'"):
        lab.merge("next", "main")
