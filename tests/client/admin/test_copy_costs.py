"""The work of a later copy follows what has changed. These tests count it."""

import pytest

import hedgerow
from hedgerow.client.admin.copying import writing
from hedgerow.client.reading import changes, streams
from hedgerow.client.session import Session
from tests.client.admin.copies import assert_same, copy_with_stops


@pytest.fixture
def stores(tmp_path):
    return [hedgerow.connect(tmp_path / name) for name in ("lab", "laptop")]


@pytest.fixture
def diffed(monkeypatch):
    """How many cells each diff had."""
    sizes, diff = [], changes.Comparison.diff

    def counted(*args, **more):
        sizes.append(len(found := diff(*args, **more).read_all()))
        return found.to_reader()

    monkeypatch.setattr(changes.Comparison, "diff", counted)
    return sizes


def send(sender, name, receiver):
    pin = sender.pin("main", name)
    assert_same(sender.copy(name, receiver), pin)


def test_withdrawn_samples_whose_key_was_then_detached_leave_no_trace(stores, tmp_path):
    lab, laptop = stores
    main, gone = lab.create_branch("main"), [f"withdrawn-{n}" for n in range(40)]
    main.import_rows({"id": ["a", "b", "c"]})
    main.attach("p", {"id": ["a", "b", "c"], "k": [1] * 3})
    main.remove(["b"])
    send(lab, "first", laptop)
    main.import_rows({"id": gone})
    main.attach("p", {"id": gone, "k": [2] * len(gone)})
    main.remove(["c", *gone])
    main.detach("p")
    send(lab, "next", laptop)
    assert len({each.id for ref in laptop.refs() for each in laptop.log(ref.head, merged=True)}) < 20
    files = (each for each in (tmp_path / "laptop").rglob("*") if each.is_file())
    assert not any(b"withdrawn-" in each.read_bytes() for each in files)


def test_the_other_branches_of_the_target_are_not_read(stores, diffed):
    field, lab = stores
    lab.create_branch("main").import_rows({"id": [f"lab-{n}" for n in range(500)]})
    for n in range(3):
        lab.create_branch(f"job-{n}", "main").attach("p", {"id": ["lab-0"], "k": [n]})
    main = field.create_branch("main")
    main.import_rows({"id": ["a"]})
    send(field, "first", lab)
    main.import_rows({"id": ["b", "mistake"]})
    main.remove(["mistake"])
    send(field, "next", lab)
    assert 0 < sum(diffed) < 100


def test_a_second_subset_does_not_list_the_rows_that_both_leave_out(stores, diffed):
    lab, laptop = stores
    main = lab.create_branch("main")
    main.import_rows({"id": [f"s{n}" for n in range(500)]})
    for name in "first", "next":
        for value in "draft", name:
            main.attach("p", {"id": ["s1", "s2"], "k": [value] * 2}, replace=True)
        pin = lab.pin("main", name, where="id == 's1'")
        assert_same(lab.copy(name, laptop), pin)
    assert 0 < sum(diffed) < 100


def test_no_history_is_read_for_each_payload_that_was_replaced_twice(stores, monkeypatch):
    lab, laptop = stores
    main, ids = lab.create_branch("main"), [f"clip-{n}" for n in range(40)]
    main.import_rows({"id": ids, "payload": [b"0"] * len(ids)})
    send(lab, "first", laptop)
    for payload in b"1", b"2":
        main.import_rows({"id": ids, "payload": [payload] * len(ids)}, replace=True)
    asked, history = [], hedgerow.Store.history
    monkeypatch.setattr(hedgerow.Store, "history", lambda *args: asked.append(args) or history(*args))
    send(lab, "next", laptop)
    assert len(asked) < 5


def test_the_revert_of_a_merge_reads_no_history_of_rows_that_it_never_touched(stores, monkeypatch):
    lab, laptop = stores
    main, gone = lab.create_branch("main"), [f"gone-{n}" for n in range(20)]
    main.import_rows({"id": ["kept", *gone]})
    main.attach("p", {"id": gone, "k": [1] * len(gone)})
    send(lab, "first", laptop)
    lab.create_branch("job", "main").attach("q", {"id": ["kept"], "k": [1]})
    main.remove(gone)
    lab.revert(lab.merge("job", "main").id, "main")
    asked, history = set(), hedgerow.Store.history

    def counted(store, ref, id):
        asked.add(id)
        return history(store, ref, id)

    monkeypatch.setattr(hedgerow.Store, "history", counted)
    send(lab, "next", laptop)
    assert not asked


@pytest.fixture
def written(monkeypatch):
    """The kind of each write that has data, and its rows."""
    writes, operate = [], Session.operate

    def counted(session, request, data=None):
        if data:
            writes.append((type(request).__name__, len(data)))
        return operate(session, request, data)

    monkeypatch.setattr(Session, "operate", counted)
    return writes


def test_many_commits_take_one_diff_and_send_their_net_change(stores, diffed, written):
    lab, laptop = stores
    main, ids = lab.create_branch("main"), [f"s{n}" for n in range(600)]
    main.import_rows({"id": ids})
    main.attach("p", {"id": ids, "k": [1] * 600, "j": [1] * 600})
    for name in "first", "second", "third":
        send(lab, name, laptop)
    main.detach("p")
    for at in range(20):
        main.attach(
            "p", {"id": ids[at::20], "k": [1 + (not at)] * 30, "j": [1 + (not at)] * 30}, replace=True
        )
    del diffed[:], written[:]
    send(lab, "next", laptop)
    assert (diffed, written) == ([60], [("Detach", 30), ("Detach", 30), ("Attach", 30)])


def test_a_slow_jobs_rows_move_only_those_behind_them(stores, written):
    lab, laptop = stores
    main = lab.create_branch("main")
    main.import_rows({"id": [f"s{n}" for n in range(500)]})
    lab.create_branch("slow", "main").import_rows({"id": ["early"]})
    main.import_rows({"id": ["late", "later"]})
    send(lab, "first", laptop)
    lab.merge("slow", "main")
    del written[:]
    send(lab, "next", laptop)
    assert written == [("ImportRows", 1), ("ImportRows", 2)]
    assert (moved := next(laptop.log("next"))).unchanged == 2 and not (moved.added or moved.removed)


def test_a_stopped_later_copy_sends_only_the_rest(stores, written, monkeypatch):
    lab, laptop = stores
    (main := lab.create_branch("main")).import_rows({"id": ["a"]})
    send(lab, "first", laptop)
    main.import_rows({"id": list("bcdef")})
    pin = lab.pin("main", "next")
    monkeypatch.setattr(writing, "_STEP_BYTES", 1)
    monkeypatch.setattr(streams, "BATCH_ROWS", 1)
    del written[:]
    assert_same(copy_with_stops(lab, "next", laptop), pin)
    assert written == [("ImportRows", 1)] * 5


def test_a_copy_that_an_earlier_subset_stays_a_base_of_sends_nothing_twice(stores, written):
    lab, laptop = stores
    main, ids = lab.create_branch("main"), [f"s{n}" for n in range(50)]
    main.import_rows({"id": ids, "lang": ["en"] * 50})

    def send_english(name):
        pin = lab.pin("main", name, where="lang == 'en'")
        del written[:]
        assert_same(lab.copy(name, laptop), pin)

    send_english("first")
    main.import_rows({"id": ids, "lang": ["de"] + ["en"] * 49, "text": ids}, replace=True)
    main.attach("p", {"id": ids, "k": ids})
    send_english("second")
    send_english("third")
    assert not [kind for kind, _ in written if kind in ("ImportRows", "Attach")]
