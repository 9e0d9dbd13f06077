"""Audio that no pin shows should stay behind, but never at the price of a row without its payload."""

import random
import re
from itertools import product

import pytest

import hedgerow
from hedgerow.engine.writing import bulk
from tests.client.admin.copies import assert_same, copy_with_stops
from tests.client.admin.two_stores import heads


class Leak(Exception):
    """Another store holds the audio. No failed assertion can pass for this."""


LEAKS = pytest.mark.xfail(strict=True, raises=Leak, reason="an earlier row is repeated as it was")


def row(payload, id="x", **columns):
    return {"id": [id], "payload": [payload], **{name: [value] for name, value in columns.items()}}


def redact(main, audio, **columns):
    main.import_rows(row(audio, **columns))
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


def replace_twice(main, audio):
    for payload in audio, b"redacted":
        main.import_rows(row(payload, "a"), replace=True)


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


def require_holders(holders, *rightful):
    found = holders()
    assert found >= set(rightful)
    if others := found.difference(rightful):
        raise Leak(others)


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
    sender.branch("main").import_rows(row(b"redacted anew"), replace=True)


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
TIGHT = ["withdrawn, onward", "reverted, onward"]


@pytest.mark.parametrize("story", STORIES)
def test_the_receiver_gets_the_rows(tmp_path, audio, story):
    sender, receiver = STORIES[story](tmp_path, audio)
    send(sender, receiver)
    receiver.merge("next", "main")
    assert rows(receiver) == rows(sender)


@pytest.mark.parametrize(
    "story", [pytest.param(each, marks=() if each in TIGHT else LEAKS) for each in STORIES]
)
def test_no_audio_travels_that_the_pin_lacks(tmp_path, audio, holders, story):
    sender, receiver = STORIES[story](tmp_path, audio)
    send(sender, receiver)
    require_holders(holders, "sender")


CAUSES = [an_undone_revert, a_second_redaction, a_new_type]


def require_merges(sender, receiver, cause):
    if cause is not a_new_type:  # That merge has an expected failure of its own.
        receiver.merge("next", "main")
        assert rows(receiver) == rows(sender)


@pytest.mark.filterwarnings("ignore:the copy 'older'")
@pytest.mark.parametrize(
    ("cause", "where"), [*product(CAUSES, [None, "id != 'nobody'"]), (a_new_type, "id != 'x'")]
)
def test_a_pin_that_needs_audio_from_before_the_first_is_refused(tmp_path, audio, holders, cause, where):
    sender, receiver, redaction = redacted_before_the_first_pin(tmp_path, audio, where)
    cause(sender, redaction)
    pin, before = sender.pin("main", "next"), heads(receiver)
    with pytest.raises(hedgerow.HedgerowError, match=r"does not show .* 'x' .* new store") as refusal:
        sender.copy("next", receiver)
    assert_same(sender.copy("next", hedgerow.connect(tmp_path / "new")), pin)
    assert (heads(receiver), holders()) == (before, {"sender"})

    advice = r"Nothing was copied\. Make them in that store\. To read the pin, copy it to a new store"
    needed = re.search(rf"has in commit (\w+)\. {advice}$", str(refusal.value))
    assert needed

    sender.pin(needed[1], "older")
    sender.copy("older", receiver)
    assert_same(sender.copy("next", receiver), pin)
    require_merges(sender, receiver, cause)


@pytest.mark.parametrize("cause", CAUSES)
@pytest.mark.parametrize("has_it", ["on a branch", "in its history"])
def test_old_audio_that_the_receiver_has_is_no_reason_to_refuse(tmp_path, cause, has_it):
    sender, receiver, redaction = redacted_before_the_first_pin(tmp_path, b"audio")
    (own := receiver.create_branch("own")).import_rows(row(b"audio"))
    if has_it == "in its history":
        own.remove(["x"])
    cause(sender, redaction)
    pin = sender.pin("main", "next")
    assert_same(sender.copy("next", receiver), pin)
    require_merges(sender, receiver, cause)


def test_old_audio_that_the_pin_shows_is_sent(tmp_path):
    sender, receiver, redaction = redacted_before_the_first_pin(tmp_path, b"audio")
    sender.revert(redaction.id, "main")
    sender.branch("main").import_rows(row(b"audio", lang="de"), replace=True)
    send(sender, receiver)
    receiver.merge("next", "main")
    assert rows(receiver) == rows(sender)


@LEAKS
@pytest.mark.parametrize("cause", [an_undone_revert, a_new_type])
def test_no_column_travels_from_before_the_first_pin(tmp_path, cause):
    sender, receiver, correction = redacted_before_the_first_pin(tmp_path, b"redacted", text="private")
    cause(sender, correction)
    pin = sender.pin("main", "next")
    assert_same(sender.copy("next", receiver), pin)
    commits = [each.id for each in receiver.log("next", merged=True) if each.added]
    if any(
        each.get("text")
        for commit in commits
        for each in receiver.snapshot(commit).scan().read_all().to_pylist()
    ):
        raise Leak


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


def fork_before_the_removal(store):
    [write] = [each.commit for each in store.history("main", "x") if not (each.producer or each.is_removal)]
    return store.create_branch("fork", write.id)


def test_a_fork_from_before_a_copied_removal_keeps_an_import(withdrawn, audio):
    _, receiver = withdrawn
    fork_before_the_removal(receiver).import_rows(row(audio))
    assert receiver.pin("fork", "kept").get(["x"])["payload"].to_pylist() == [audio]


def test_a_bulk_merge_from_before_a_copied_removal_leaves_the_trunk_readable(withdrawn, audio, monkeypatch):
    _, receiver = withdrawn
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1)
    receiver.create_branch("trunk", "first")
    receiver.protect("trunk")
    fork_before_the_removal(receiver).import_rows(row(b"n", "new"))
    receiver.merge("fork", "trunk")
    assert {"id": "x", "payload": audio} in rows(receiver, "trunk")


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


@pytest.fixture
def relayed(tmp_path, audio):
    """The lab and a third store, whose removal has gone by way of a laptop that never had the sample."""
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


def test_a_store_passes_on_a_removal(relayed):
    lab, third = relayed
    assert rows(lab) == rows(third)


@LEAKS
def test_a_store_that_passes_on_a_removal_does_not_get_the_audio(relayed, holders):
    require_holders(holders, "lab", "third")


def test_the_pins_that_a_relayed_subset_leaves_have_their_audio(tmp_path):
    laptop, lab = connect(tmp_path)
    lab.copy("first", third := hedgerow.connect(tmp_path / "third"))
    redact(laptop.branch("main"), b"audio")
    send(laptop, lab)
    lab.merge("next", "main")
    lab.branch("main").import_rows(row(b"audio"), replace=True)
    send(lab, laptop, "part", "id == 'x'")
    laptop.copy("part", third)
    shown = {each["payload"] for pin in third.pins() for each in rows(third, pin) if each["id"] == "x"}
    assert shown == {b"audio", b"redacted"}  # The copy's own pins hold the row as it was.
