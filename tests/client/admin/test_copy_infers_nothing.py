"""A copy does only what its sender did."""

import random

import pytest

import hedgerow
from hedgerow import AlreadyExists
from hedgerow.corpus import import_corpus
from tests.corpus.corpora import wav, write


class Pair:
    def __init__(self, folder):
        self.lab, self.laptop = (hedgerow.connect(folder / name) for name in ("lab", "laptop"))
        self.trunk, self.work = self.lab.create_branch("main"), self.laptop.create_branch("main")
        self.sent = 0

    def send(self, back=False, prefer=None):
        source, target = (self.laptop, self.lab) if back else (self.lab, self.laptop)
        self.sent += 1
        source.pin("main", name := f"v{self.sent}")
        source.copy(name, target)
        return target.merge(name, "main", prefer)


@pytest.fixture
def two(tmp_path):
    return Pair(tmp_path)


def cells(store, column):
    return store.snapshot("main").scan([column]).read_all()[column].to_pylist()


@pytest.mark.parametrize("is_retyped", [False, True])
def test_new_audio_detaches_no_key_of_the_old(two, is_retyped):
    two.trunk.import_rows({"id": ["a"], "payload": [b"1"]})
    two.trunk.attach("p", {"id": ["a"], "k": [5]})
    two.send()
    two.trunk.import_rows({"id": ["a"], "payload": [b"2"]}, replace=True)
    if is_retyped:
        two.trunk.attach("p", {"id": ["a"], "k": ["good"]})
    two.work.import_rows({"id": ["a"], "text": ["mine"]}, replace=True)
    two.send(prefer="into")
    assert cells(two.laptop, "p/k") == [5]


def test_a_reverted_change_of_audio_arrives(two):
    two.trunk.import_rows({"id": ["a"], "payload": [b"1"]})
    two.trunk.attach("p", {"id": ["a"], "k": [5]})
    two.send()
    change = two.trunk.import_rows({"id": ["a"], "payload": [b"2"]}, replace=True)
    two.send()
    two.lab.revert(change.id, "main")
    two.send()
    assert cells(two.laptop, "payload") + cells(two.laptop, "p/k") == [b"1", 5]


def change(branch, column, value):
    if column == "p/k":
        return branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)
    return branch.import_rows({"id": ["a"], "k": [value]}, replace=True)


@pytest.mark.parametrize("column", ["p/k", "k"])
def test_work_that_saw_a_copied_revert_merges_back(two, column):
    two.trunk.import_rows({"id": ["a"], "payload": [b"1"], "k": [1]})
    two.trunk.attach("p", {"id": ["a"], "k": [1]})
    two.send()
    changed = change(two.trunk, column, 2)
    two.send()
    two.lab.revert(changed.id, "main")
    two.send()
    change(two.work, column, 2)
    two.send(back=True)
    assert cells(two.lab, column) == [2]


def test_so_does_a_value_of_a_corrected_row(two):
    two.trunk.import_rows({"id": ["a"], "payload": [b"1"], "k": [0]})
    two.send()
    change(two.trunk, "k", 1)
    test_work_that_saw_a_copied_revert_merges_back(two, "p/k")


@pytest.mark.parametrize("seed", range(8))
def test_with_no_work_in_the_receiver_each_copy_merges_and_gives_the_pin(two, seed):
    chance, commits = random.Random(seed), []
    for _ in range(30):
        id, value = chance.choice("ab"), chance.choice([1, 2])
        row = {"id": [id], "payload": [chance.choice([b"1", b"2"])], "t": [value]}
        try:
            match chance.choice("iiiaaardvv") if commits else "i":
                case "i":
                    commits.append(two.trunk.import_rows(row, restore=True))
                case "a":
                    commits.append(two.trunk.attach("p", {"id": [id], "k": [value]}, replace=True))
                case "r":
                    commits.append(two.trunk.remove([id]))
                case "d":
                    commits.append(two.trunk.detach("p", ids=[id]))
                case "v":
                    commits.append(two.lab.revert(chance.choice(commits[-2:]).id, "main"))
        except (hedgerow.Conflict, hedgerow.InvalidInput, hedgerow.NotFound):
            continue
        if chance.random() < 0.6:
            two.send()
            ours, theirs = (
                it.snapshot("main").scan().read_all().sort_by("id") for it in (two.lab, two.laptop)
            )
            assert ours.to_pylist() == theirs.to_pylist()


@pytest.mark.parametrize("is_later", [False, True])
def test_lengths_travel_with_their_rows(two, tmp_path, is_later):
    if is_later:
        two.send()
    import_corpus(two.lab, write(tmp_path / "wrong", {"a.wav": wav(1, 1), "a.txt": "wrong"}), "main")
    merge = two.send()
    import_corpus(two.laptop, write(tmp_path / "right", {"a.wav": wav(1, 1), "a.txt": "right"}), "right")
    two.laptop.revert(merge.id, "main")
    two.laptop.merge("right", "main")
    assert cells(two.laptop, "import/duration") == [1.0]


def test_an_equal_pin_of_another_origin_is_no_copy(two):
    for store in two.lab, two.laptop:
        store.branch("main").import_rows({"id": ["a"]})
        store.pin("main", "v1")
    with pytest.raises(AlreadyExists, match="not a copy"):
        two.lab.copy("v1", two.laptop)


@pytest.mark.parametrize("name", ["before", "later"])
def test_a_withdrawal_that_returns_by_another_way_is_named(two, tmp_path, name):
    team = hedgerow.connect(tmp_path / "team")
    two.lab.pin("main", "empty")
    two.trunk.import_rows({"id": ["a", "b", "c"]})
    two.lab.pin("main", name)
    two.lab.copy(name, team)
    team.pin(name, "some", where="id != 'c'")
    team.copy("some", two.laptop)
    two.laptop.merge("some", "main")
    two.work.remove(["a"])
    with pytest.raises(hedgerow.LeftBehind, match="withdrawal of 'a'"):
        two.send(back=True)


@pytest.mark.parametrize("how", ["detach", "revert", "replace and detach", "correct and detach"])
def test_so_is_a_detach_that_cannot_be_carried(two, how):
    two.trunk.import_rows({"id": ["a", "kept"]})
    attached = two.trunk.attach("p", {"id": ["a"], "k": [1]})
    early = two.lab.create_branch("early", "main")
    if " and " in how:
        change(early, "p/k" if "replace" in how else "k", 2)
    two.lab.revert(attached.id, "early") if how == "revert" else early.detach("p")
    two.trunk.attach("p", {"id": ["kept"], "k": [1]})
    two.send()
    two.lab.pin("early", "work")
    for _ in range(2):
        with pytest.raises(hedgerow.LeftBehind, match="the detach of 'p/k' from 'a', which") as caught:
            two.lab.copy("work", two.laptop)
        assert (caught.value.ids, caught.value.detached) == ([], {"p/k": ["a"]})
        two.lab.copy("work", two.laptop, as_stored=True)


def test_but_not_one_that_was_carried(two):
    two.trunk.import_rows({"id": ["a", "b"], "payload": [b"1", b"1"]})
    two.trunk.attach("p", {"id": ["a", "b"], "k": [1, 1]})
    two.send()
    two.lab.create_branch("side", "main").import_rows({"id": ["c"]})
    two.lab.pin("side", "release")
    two.lab.copy("release", two.laptop)
    two.trunk.detach("p", ids=["a"])
    two.trunk.import_rows({"id": ["b"], "payload": [b"2"]}, replace=True)
    two.send()
    two.laptop.merge("release", "main")
    assert not two.laptop.snapshot("main").keys()


@pytest.mark.parametrize("hidden_by", ["a removal", "new audio"])
@pytest.mark.parametrize("steps", ["dhs", "hds", "hsds", "rdhs", "rhds", "rhsds"])
def test_a_detached_value_does_not_return_with_its_row(two, hidden_by, steps):
    two.trunk.import_rows(row := {"id": ["a"], "payload": [b"1"]})
    two.trunk.attach("p", {"id": ["a"], "k": [1], "kept": [2]})
    two.send()
    for step in steps:
        if step == "s":
            two.send()
        elif step == "d":
            two.trunk.detach("p", ["k"])
        elif step == "r":
            two.trunk.attach("p", {"id": ["a"], "k": [3]}, replace=True)
        elif hidden_by == "a removal":
            two.trunk.remove(["a"])
        else:
            two.trunk.import_rows(row | {"payload": [b"2"]}, replace=True)
    two.work.import_rows(row, restore=True)
    assert two.laptop.snapshot("main").keys() == {"p/kept": 1}


def test_a_row_is_restored_as_it_was_before_a_correction_that_never_travelled(two):
    two.trunk.import_rows(first := {"id": ["a"], "k": [1]})
    two.send()
    change(two.trunk, "k", 2)
    two.trunk.remove(["a"])
    two.send()
    two.trunk.import_rows(first, restore=True)
    two.send()
    assert cells(two.laptop, "k") == [1]
