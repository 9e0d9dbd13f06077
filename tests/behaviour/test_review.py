"""Reviewing a merge, in Python and with `diff --merge`."""

import json

import pyarrow.compute as pc
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import Change
from hedgerow.cli import main as command
from hedgerow.cli.output import describe_counts


def make(store, n):
    main = store.create_branch(n.main)
    main.import_rows(
        {"id": list("abc"), "text": ["helo", "two", "three"], "payload": [bytes(9000), b"b", None]}
    )
    main.attach("p", {"id": list("abc"), "k": [1, 2, 3]})
    fix = store.create_branch(n.fix, n.main)
    fix.import_rows({"id": ["a"], "text": ["hello"]}, replace=True)
    fix.attach("p", {"id": ["b"], "k": [5]}, replace=True)
    fix.remove(["c"])
    main.import_rows({"id": ["newer"]})
    return main


FIXES = [
    Change("a", None, None, "changed", {"text": "helo"}, {"text": "hello"}),
    Change("b", "p", "k", "changed", 2, 5),
    Change("c", "p", "k", "removed", 3, None),
    Change("c", None, None, "removed", {"text": "three"}, None),
]


@pytest.fixture
def run(address):
    environment = {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
    return lambda *arguments: CliRunner().invoke(command, arguments, env=environment, catch_exceptions=False)


def test_a_review_has_the_branchs_changes_and_not_others_newer_work(store, n, run):
    make(store, n)
    review = store.review(n.fix, n.main)
    assert (sorted(review.changes(), key=repr), review.conflict) == (FIXES, None)
    assert list(review.changes(review.diff().read_all().filter(pc.field("id") == "b"))) == [FIXES[1]]
    lines = set(run("diff", "--merge", n.fix, n.main).stdout.split("\n"))
    assert {'~ a  text  "helo" -> "hello"', "~ b  p/k  2 -> 5", '- c  text  "three"'} <= lines
    store.merge(review.new, n.main)
    assert run("diff", "--merge", n.fix, n.main).stdout == "No row or value would change.\n"


def test_conflicts_come_with_the_other_changes(store, n, run):
    make(store, n).attach("p", {"id": ["b"], "k": [7]}, replace=True)
    review = store.review(n.fix, n.main)
    with pytest.raises(hedgerow.Conflict) as refusal:
        store.merge(n.fix, n.main)
    assert (str(review.conflict), review.conflict.cells) == (str(refusal.value), refusal.value.cells)
    assert sorted(review.changes(), key=repr) == [FIXES[0], *FIXES[2:]]
    result = run("diff", "--merge", n.fix, n.main, "--json")
    *changes, conflict = map(json.loads, result.stdout.splitlines())
    assert (result.exit_code, len(changes), conflict["total"]) == (3, 3, 1)
    assert "~ b  p/k  7 -> 5" in run("diff", "--merge", n.fix, n.main, "--prefer", "source").stdout


def test_audio_is_shown_by_its_size_and_hash(store, n, run):
    store.create_branch(n.new, make(store, n).name).import_rows(
        {"id": ["a"], "payload": [b"short"]}, replace=True
    )
    [row] = [each for each in store.review(n.new, n.main).changes() if not each.key]
    assert [side["payload"]["size"] for side in (row.old, row.new)] == [9000, 5]
    assert (
        f"~ a  payload  <9,000 bytes, {row.old['payload']['hash'][:8]}> -> <5 b"
        in run("diff", "--merge", n.new, n.main).stdout
    )


def test_a_long_text_is_shown_where_it_differs(store, n, run):
    for name, end in (n.one, "cat"), (n.other, "hat"):
        store.create_branch(name).import_rows({"id": ["a"], "text": ["word " * 100 + end]})
    assert 'word cat" -> ...' in run("diff", "--merge", n.other, n.one, "--prefer", "source").stdout


def test_a_review_is_refused_as_its_merge_is(store, n):
    store.pin(make(store, n).name, n.pin)
    for arguments in (n.nowhere, n.main), (n.fix, n.nowhere):
        with pytest.raises(hedgerow.NotFound):
            store.review(*arguments)
    for arguments in (n.fix, n.pin), (n.fix, n.main, "theirs"), ("/absorbed/", n.main):
        with pytest.raises(hedgerow.InvalidInput):
            store.review(*arguments)


def test_a_review_writes_nothing(tmp_path, n, monkeypatch):
    def files():
        return {
            path: path.read_bytes()
            for path in tmp_path.rglob("*")
            if path.is_file() and "shm" not in path.name
        }

    with monkeypatch.context() as patch:  # A writer's collector writes when it likes.
        patch.setattr("hedgerow.folder.opening.OpenFolder.start_collector", lambda _: None)
        make(store := hedgerow.connect(tmp_path), n)
    before = files()
    assert sorted(store.review(n.fix, n.main, "source").changes(), key=repr) == FIXES
    assert files() == before
    monkeypatch.setattr("hedgerow.engine.scratch.SPILL_AFTER_BYTES", 0)
    with monkeypatch.context() as patch, pytest.raises(hedgerow.InvalidInput, match="no temporary space"):
        patch.setattr("tempfile.tempdir", str(tmp_path / "absent"))
        store.review(n.fix, n.main)
    monkeypatch.setattr("hedgerow.engine.scratch.MOST_BYTES", 0)
    with pytest.raises(hedgerow.InvalidInput, match="merge into a fork"):
        store.review(n.fix, n.main)


def test_a_reader_reviews_a_merge_into_a_protected_branch(shared_cluster, n):
    url, token = shared_cluster["url"], shared_cluster["token"]
    make(store := hedgerow.connect(url, token), n)
    store.protect(n.main)
    arguments = ["token", "create", n.reader, "--access", "read", "--json"]
    made = CliRunner().invoke(command, arguments, env={"HEDGEROW_STORE": url, "HEDGEROW_TOKEN": token})
    reader = hedgerow.connect(url, json.loads(made.stdout)["token"])
    assert sorted(reader.review(n.fix, n.main).changes(), key=repr) == FIXES


def test_a_large_review_shows_its_counts_and_a_sample_with_each_kind_of_change(store, n, run, monkeypatch):
    make(store, n)
    store.branch(n.fix).import_rows({"id": [f"s{i:04}" for i in range(5000)]})
    review = store.review(n.fix, n.main)
    sample = list(review.changes(review.sample(20)))
    added = {each.id for each in sample if each not in FIXES}
    assert (len(sample), len(added)) == (20, 16) and min(added) < "s2500" < max(added)
    assert [len(review.sample(count)) for count in (0, 9999)] == [0, 5004]
    assert "(rows)  5,000" in run("diff", "--merge", n.fix, n.main).stdout
    monkeypatch.setattr("hedgerow.cli.changes._MOST_TALLIED", 1000)
    monkeypatch.setattr(hedgerow.Review, "diff", None)
    assert run("diff", "--merge", n.fix, n.main).stdout.splitlines()[20:] == [
        "That is a sample of 20. --json lists every change.",
        f"The merge would count {describe_counts(store.merge(n.fix, n.main))}.",
    ]
