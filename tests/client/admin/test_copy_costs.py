"""The work of a later copy follows what has changed. These tests count it."""

from types import SimpleNamespace

import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow.client.admin.copying import cells, replay, route, writing
from hedgerow.client.reading import changes
from tests.client.admin.copies import assert_same


@pytest.fixture
def stores(tmp_path):
    return [hedgerow.connect(tmp_path / name) for name in ("lab", "laptop")]


@pytest.fixture
def diffed(monkeypatch):
    """How many cells each diff had."""
    sizes, diff = [], changes.diff

    def counted(*args, **more):
        sizes.append(len(found := diff(*args, **more).read_all()))
        return found.to_reader()

    monkeypatch.setattr(changes, "diff", counted)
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
    laptop.create_branch("main", "next").import_rows({"id": ["c"]}, replace=True)
    assert not laptop.snapshot("main").count("p/k")


def test_a_withdrawn_sample_is_looked_up_in_the_targets_branches(stores, diffed):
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
        for value in 1, 2:
            main.attach("p", {"id": ["s1", "s2"], "k": [value] * 2}, replace=True)
        pin = lab.pin("main", name, where="id == 's1'")
        assert_same(lab.copy(name, laptop), pin)
    assert 0 < sum(diffed) < 100


@pytest.mark.parametrize("where", [None, "id != 'none'"])
@pytest.mark.parametrize("again", [1, 2])
def test_a_recomputed_key_does_not_cost_all_its_ids_for_each_commit(stores, monkeypatch, where, again):
    lab, laptop = stores
    main, ids, batches = lab.create_branch("main"), [f"s{n}" for n in range(600)], 20
    main.import_rows({"id": ids})
    send(lab, "first", laptop)
    for round, value in enumerate([1, again]):
        for at in range(batches):
            some = ids[at::batches]
            main.attach("p", {"id": some, "k": [value] * len(some)}, replace=True)
        if not round:
            main.detach("p")
    pin = lab.pin("main", "next", where=where)
    sizes, field, is_in = [], pc.field, pc.is_in

    class Field:
        def __init__(self, name):
            self.own = field(name)

        def __getattr__(self, name):
            return getattr(self.own, name)

        def __eq__(self, other):
            return self.own == other

        def __ne__(self, other):
            return self.own != other

        def isin(self, among):
            sizes.append(len(among))
            return self.own.isin(among)

    def counted(asked, among):
        sizes.append(len(among))
        return is_in(asked, among)

    for module in cells, replay, route, writing:
        monkeypatch.setattr(module, "pc", SimpleNamespace(**vars(pc) | {"field": Field, "is_in": counted}))
    assert_same(lab.copy("next", laptop), pin)
    assert 0 < sum(size >= len(ids) for size in sizes) < 2 * batches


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


class Slow(Exception):
    """No failed assertion can pass for this."""


@pytest.mark.xfail(strict=True, raises=Slow, reason="each row that the trunk removed counts as hidden")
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
    if asked.issuperset(gone):
        raise Slow
