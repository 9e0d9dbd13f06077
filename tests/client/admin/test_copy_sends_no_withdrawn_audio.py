"""A payload that neither the pin nor the receiver has goes by its name, and its row's past merges all the same."""

import random
from uuid import uuid4

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.service import messages
from tests.client.admin.copies import assert_same, copy_with_stops


def row(payload, id="x", **columns):
    return {"id": [id], "payload": [payload], **{name: [value] for name, value in columns.items()}}


def redact(main, audio):
    main.import_rows(row(audio))
    main.attach("p", {"id": ["x"], "k": [7]})
    return main.import_rows(row(b"redacted"), replace=True)


def withdraw(main, audio):
    """Between rows that stay, whose order must be kept."""
    main.import_rows({"id": list("wxy"), "payload": [b"w", audio, b"y" * 9000]})
    main.attach("p", {"id": ["x"], "k": [7]})
    return main.remove(["x"])


def lose_a_merge(main, audio):
    main.store.create_branch("job", "main").import_rows(row(b"redacted"))
    main.import_rows(row(audio))
    main.store.merge("job", "main", "source")
    for value in 1, 2, 1:
        main.attach("p", {"id": ["x"], "k": [value]}, replace=True)


WORK = {
    "redacted": redact,
    "withdrawn": withdraw,
    "reverted": lambda main, audio: main.store.revert(main.import_rows(row(audio)).id, "main"),
    "lost a merge": lose_a_merge,
}


@pytest.fixture(params=[200, 20_000], ids=["small", "large"])
def audio(request):
    return random.Random(0).randbytes(request.param)


@pytest.fixture
def holders(tmp_path, audio):
    def find():
        files = (
            each for each in tmp_path.rglob("*") if each.is_file() and audio[100:164] in each.read_bytes()
        )
        return {each.relative_to(tmp_path).parts[0] for each in files}

    return find


def connect(folder, first="receiver"):
    """A sender and a receiver, each with a `main` at the pin that the `first` made."""
    sender, receiver = (hedgerow.connect(folder / name) for name in ("sender", "receiver"))
    origin, other = (sender, receiver) if first == "sender" else (receiver, sender)
    origin.create_branch("main").import_rows(row(b"1", "a"))
    send(origin, other, "first")
    other.create_branch("main", "first")
    return sender, receiver


def send(sender, receiver, name="next", where=None):
    pin = sender.pin("main", name, where=where)
    assert_same(copy_with_stops(sender, name, receiver), pin)


def rows(store, ref="main"):
    return store.snapshot(ref).scan().read_all().sort_by("id").to_pylist()


@pytest.mark.parametrize("first", ["sender", "receiver"])
@pytest.mark.parametrize("work", WORK)
def test_no_audio_travels_that_the_pin_lacks(tmp_path, audio, holders, first, work):
    sender, receiver = connect(tmp_path, first)
    WORK[work](sender.branch("main"), audio)
    send(sender, receiver)
    receiver.merge("next", "main")
    assert (rows(receiver), holders()) == (rows(sender), {"sender"})


def test_a_second_subset_sends_no_redacted_audio(tmp_path, audio, holders):
    sender, receiver = connect(tmp_path, "sender")
    redact(sender.branch("main"), audio)
    send(sender, receiver, "part", "id == 'x'")
    send(sender, receiver)
    assert holders() == {"sender"}


@pytest.mark.parametrize("cause", ["an undone revert", "a new type"])
def test_no_audio_travels_from_before_the_first_pin(tmp_path, audio, holders, cause):
    sender, receiver = (hedgerow.connect(tmp_path / name) for name in ("sender", "receiver"))
    redaction = redact(main := sender.create_branch("main"), audio)
    main.import_rows({"id": ["old"], "note": [1]})
    send(sender, receiver, "first")
    if cause == "an undone revert":
        sender.revert(sender.revert(redaction.id, "main").id, "main")
    else:
        main.remove(["old"])
        main.import_rows({"id": ["new"], "note": ["one"]})
        for value in 1, 2, 1:
            main.attach("p", {"id": ["x"], "k": [value]}, replace=True)
    send(sender, receiver)
    assert holders() == {"sender"}


@pytest.fixture
def withdrawn(tmp_path, audio):
    """The two stores, once the receiver has merged the withdrawal of a sample that it never had."""
    sender, receiver = connect(tmp_path)
    withdraw(sender.branch("main"), audio)
    send(sender, receiver)
    receiver.merge("next", "main")
    return sender, receiver


def test_the_removal_keeps_that_audio_out_and_its_keys_return_with_it(withdrawn, audio):
    for store in withdrawn:
        store.create_branch("job", "first").import_rows(row(audio))
        with pytest.raises(hedgerow.Conflict):
            store.merge("job", "main")
        with pytest.raises(hedgerow.Conflict):
            store.branch("main").import_rows(row(audio))
        store.branch("main").import_rows(row(audio), replace=True)
        assert store.snapshot("main").get(["x"]).to_pylist() == [{"id": "x", "payload": audio, "p/k": 7}]


def test_what_needs_that_audio_is_refused(withdrawn):
    _, receiver = withdrawn
    origins = [each for each in receiver.history("main", "x") if not each.producer]
    removal, write = (next(e.commit for e in origins if e.is_removal == wanted) for wanted in (True, False))
    before = receiver.refs()
    for act in (
        lambda: receiver.branch("main").import_rows({"id": ["x"]}, replace=True),
        lambda: receiver.revert(removal.id, "main"),
    ):
        with pytest.raises(hedgerow.InvalidInput, match="never got"):
            act()
    assert receiver.refs() == before
    with pytest.raises(hedgerow.InvalidInput, match="never sent"):
        receiver.snapshot(write.id).scan().read_all()
    assert "x" in receiver.snapshot(write.id).scan(["id"]).read_all()["id"].to_pylist()
    assert "x" in receiver.diff("first", write.id).read_all()["id"].to_pylist()


@pytest.mark.parametrize("has_it", ["on a branch", "in its history"])
def test_audio_that_the_receiver_has_can_be_restored_there(tmp_path, audio, has_it):
    sender, receiver = connect(tmp_path)
    if has_it == "on a branch":
        receiver.create_branch("job", "main").import_rows(row(audio))
    else:
        redact(receiver.branch("main"), audio)
        send(receiver, sender, "redacted")
        sender.merge("redacted", "main")
    sender.branch("main").import_rows(row(audio, lang="de"), replace=True)
    sender.branch("main").remove(["x"])
    send(sender, receiver)
    receiver.merge("next", "main")
    receiver.branch("main").import_rows({"id": ["x"]}, replace=True)
    assert receiver.snapshot("main").get(["x"])["payload"].to_pylist() == [audio]


def test_the_receiver_is_checked_collected_and_backed_up(withdrawn, tmp_path, holders):
    sender, receiver = withdrawn
    for name in receiver.branches():
        if name.startswith("copy/"):
            receiver.delete_branch(name)
    receiver.gc()
    receiver.backup(tmp_path / "backup", verify=True)
    hedgerow.restore(tmp_path / "backup", tmp_path / "restored")
    for store in receiver, hedgerow.connect(tmp_path / "restored"):
        assert not store.check().findings and rows(store) == rows(sender)
        with pytest.raises(hedgerow.InvalidInput, match="never got"):
            store.branch("main").import_rows({"id": ["x"]}, replace=True)
    assert holders() == {"sender"}


def test_a_store_passes_on_a_removal_whose_audio_it_never_got(tmp_path, audio, holders):
    lab, laptop, third = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop", "third"))
    lab.create_branch("main").import_rows(row(b"1", "a"))
    send(lab, laptop, "first")
    laptop.copy("first", third)
    lab.branch("main").import_rows(row(audio))
    withdraw(third.create_branch("main", "first"), audio)
    send(third, laptop)
    copy_with_stops(laptop, "next", lab)
    lab.merge("next", "main")
    assert (rows(lab), holders()) == (rows(third), {"lab", "third"})


def test_only_a_copys_branch_takes_rows_by_name(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(row(b"1", "a"))
    store.create_branch("copy/own", "main")

    def write(branch, columns):
        store.session.operate(messages.ImportNamed(branch, op_id=str(random.random())), pa.table(columns))

    for columns in {"id": ["x"]}, row(None), row(b"short"), row(bytes(9000)):
        with pytest.raises(hedgerow.InvalidInput, match="name of its payload"):
            write("copy/own", columns)
    write("copy/own", row(bytes(16)))
    for act in lambda: write("main", row(bytes(16))), lambda: store.merge("copy/own", "main"):
        with pytest.raises(hedgerow.InvalidInput, match="never got"):
            act()
    assert len(store.snapshot("main")) == 1


def test_a_cluster_takes_a_past_by_name(tmp_path, shared_cluster):
    laptop, lab = hedgerow.connect(tmp_path), hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    trunk, first, done = (f"{each}-{uuid4().hex}" for each in ("trunk", "first", "done"))
    lab.create_branch(trunk).import_rows(row(b"1", "a"))
    lab.pin(trunk, first)
    lab.copy(first, laptop)
    withdraw(laptop.create_branch("main", first), b"x" * 20_000)
    send(laptop, lab, done)
    lab.merge(done, trunk)
    assert rows(lab, trunk) == rows(laptop)
    with pytest.raises(hedgerow.InvalidInput, match="never got"):
        lab.branch(trunk).import_rows({"id": ["x"]}, replace=True)
