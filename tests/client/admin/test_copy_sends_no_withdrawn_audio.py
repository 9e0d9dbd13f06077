"""Audio and columns that no copied pin shows stay behind."""

import random

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops


def row(payload, id="x", **columns):
    return {"id": [id], "payload": [payload], **{name: [value] for name, value in columns.items()}}


def redact(main, audio, **columns):
    main.import_rows(row(audio, **columns))
    main.attach("p", {"id": ["x"], "k": [7]})
    return main.import_rows(row(b"redacted"), restore=True)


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


def replace_twice(main, audio):
    for payload in audio, b"redacted":
        main.import_rows(row(payload, "a"), restore=True)


WORK = {
    "replaced twice": replace_twice,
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


def between_two_pins(first, work):
    def story(folder, audio):
        sender, receiver = connect(folder, first)
        WORK[work](sender.branch("main"), audio)
        return sender, receiver

    return story


def a_second_subset(folder, audio):
    sender, receiver = connect(folder, "sender")
    redact(sender.branch("main"), audio)
    send(sender, receiver, "part", "id == 'x'")
    return sender, receiver


def an_older_job_merged_later(folder, audio):
    sender, receiver = (hedgerow.connect(folder / name) for name in ("sender", "receiver"))
    sender.create_branch("main").import_rows(row(b"1", "a"))
    redact(sender.create_branch("job", "main"), audio)
    send(sender, receiver, "first")
    receiver.create_branch("main", "first")
    sender.merge("job", "main")
    return sender, receiver


def a_pin_that_came_back_unchanged(folder, audio):
    vendor = hedgerow.connect(folder / "vendor")
    sender, receiver = (hedgerow.connect(folder / name) for name in ("sender", "receiver"))
    vendor.create_branch("main").import_rows(row(b"1", "a"))
    send(vendor, sender, "first")
    sender.copy("first", receiver)
    receiver.copy("first", sender, "again")
    receiver.create_branch("main", "first")
    withdraw(sender.create_branch("main", "first"), audio)
    return sender, receiver


def redacted_before_the_first_pin(folder, audio, where=None, **columns):
    sender, receiver = (hedgerow.connect(folder / name) for name in ("sender", "receiver"))
    redaction = redact(main := sender.create_branch("main"), audio, **columns)
    main.import_rows(row(b"1", "a"))
    main.import_rows({"id": ["old"], "note": [1]})
    send(sender, receiver, "first", where)
    receiver.create_branch("main", "first")
    return sender, receiver, redaction


def an_undone_revert(sender, redaction):
    sender.revert(sender.revert(redaction.id, "main").id, "main")


def a_second_redaction(sender, redaction):
    sender.revert(redaction.id, "main")
    sender.branch("main").import_rows(row(b"redacted anew"), restore=True)


def a_new_type(sender, _):
    (main := sender.branch("main")).remove(["old"])
    main.import_rows({"id": ["new"], "note": ["one"]})
    for value in 1, 2, 1:
        main.attach("p", {"id": ["x"], "k": [value]}, replace=True)


STORIES = {
    **{f"{work}, onward": between_two_pins("sender", work) for work in WORK},
    **{f"{work}, back": between_two_pins("receiver", work) for work in WORK},
    "a second subset": a_second_subset,
    "an older job merged later": an_older_job_merged_later,
    "a pin that came back unchanged": a_pin_that_came_back_unchanged,
}


@pytest.mark.parametrize("story", STORIES)
def test_the_receiver_gets_the_rows(tmp_path, audio, story):
    sender, receiver = STORIES[story](tmp_path, audio)
    send(sender, receiver)
    receiver.merge("next", "main")
    assert rows(receiver) == rows(sender)


@pytest.mark.parametrize("story", STORIES)
def test_no_audio_travels_that_the_pin_lacks(tmp_path, audio, holders, story):
    sender, receiver = STORIES[story](tmp_path, audio)
    send(sender, receiver)
    assert holders() == {"sender"}


CAUSES = [an_undone_revert, a_second_redaction, a_new_type]


@pytest.mark.parametrize("where", [None, "id != 'nobody'", "id != 'x'"])
@pytest.mark.parametrize("cause", CAUSES)
def test_no_audio_travels_from_before_the_first_pin(tmp_path, audio, holders, cause, where):
    sender, receiver, redaction = redacted_before_the_first_pin(tmp_path, audio, where)
    cause(sender, redaction)
    send(sender, receiver)
    assert holders() == {"sender"}
    if cause is not a_new_type:
        receiver.merge("next", "main")
        assert rows(receiver) == rows(sender)


@pytest.mark.parametrize("cause", CAUSES)
def test_no_column_travels_from_before_the_first_pin(tmp_path, cause):
    sender, receiver = (hedgerow.connect(tmp_path / name) for name in ("sender", "receiver"))
    (main := sender.create_branch("main")).import_rows(row(b"1", text="private"))
    correction = main.import_rows(row(b"1", text="public"), replace=True)
    main.import_rows({"id": ["old"], "note": [1]})
    send(sender, receiver, "first")
    if cause is a_second_redaction:
        sender.revert(correction.id, "main")
        main.import_rows(row(b"1", text="public anew"), replace=True)
    else:
        cause(sender, correction)
    send(sender, receiver)
    commits = {each.id for ref in receiver.refs() for each in receiver.log(ref.head, merged=True)}
    texts = {each.get("text") for commit in commits for each in rows(receiver, commit)}
    assert "public" in texts and "private" not in texts


def test_old_audio_that_the_pin_shows_is_sent(tmp_path):
    sender, receiver, redaction = redacted_before_the_first_pin(tmp_path, b"audio")
    sender.revert(redaction.id, "main")
    sender.branch("main").import_rows(row(b"audio", lang="de"), restore=True)
    send(sender, receiver)
    receiver.merge("next", "main")
    assert rows(receiver) == rows(sender)


@pytest.fixture
def relayed(tmp_path, audio):
    """The lab and a third store, whose pin has gone by way of a laptop that never had the sample."""
    lab, laptop, third = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop", "third"))
    lab.create_branch("main").import_rows(row(b"1", "a"))
    send(lab, laptop, "first")
    laptop.copy("first", third)
    lab.branch("main").import_rows(row(audio))
    withdraw(third.create_branch("main", "first"), audio)
    send(third, laptop)
    copy_with_stops(laptop, "next", lab)
    lab.merge("next", "main")
    return lab, third


def test_a_store_that_passes_on_a_pin_does_not_get_the_audio(relayed, holders):
    assert holders() == {"lab", "third"}


def test_a_relayed_subset_leaves_no_pin_with_other_audio(tmp_path):
    laptop, lab = connect(tmp_path)
    lab.copy("first", third := hedgerow.connect(tmp_path / "third"))
    redact(laptop.branch("main"), b"audio")
    send(laptop, lab)
    lab.merge("next", "main")
    lab.branch("main").import_rows(row(b"audio"), restore=True)
    send(lab, laptop, "part", "id == 'x'")
    laptop.copy("part", third)
    shown = {each["payload"] for pin in third.pins() for each in rows(third, pin) if each["id"] == "x"}
    assert shown == {b"audio"}
