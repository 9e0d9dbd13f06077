"""Law 8: what jobs do every day is never refused. Each call is held to the other laws as well."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pyarrow as pa
import pytest
from observing import Place
from witness import Witness

import hedgerow


class Lab(Witness):
    """Its trunk has two rows, and the first has the value "old"."""

    def __init__(self, store):
        super().__init__(store, mixed=["p/k"])
        self.a, self.b, self.c = (letter + uuid.uuid4().hex[:8] for letter in "abc")
        self.trunk = self.put(self.add(self.root, self.a, self.b), "old")

    def add(self, head, *ids, replace=False, restore=False, **columns):
        data = pa.table({"id": ids, "payload": [b"A"] * len(ids)} | columns)
        return self.import_rows(head, data, replace, restore)

    def put(self, head, value, replace=False, id=None, type=None):
        return self.attach(head, "p", pa.table({"id": [id or self.a], "k": pa.array([value], type)}), replace)

    def land(self, head, *sources):
        for source in sources:
            head = self.merge(head, source)
            assert head, head.answer
        return head

    def value(self, point, id=None):
        return point.state.cells.get(Place(id or self.a, "p/k", "b'A'"))


@pytest.fixture
def lab(tmp_path):
    return Lab(hedgerow.connect(tmp_path))


JOBS = {
    "replace a value": lambda lab: lab.put(lab.trunk, "new", True),
    "replace a value twice": lambda lab: lab.put(lab.put(lab.trunk, "draft", True), "new", True),
    "correct a row": lambda lab: lab.add(lab.trunk, lab.a, replace=True, lang=["cy"]),
    "detach": lambda lab: lab.detach(lab.trunk, "p"),
    "remove": lambda lab: lab.remove(lab.trunk, [lab.a]),
    "revert": lambda lab: lab.revert(lab.trunk, lab.trunk),
    "import and attach": lambda lab: lab.put(lab.add(lab.trunk, lab.c), "new", id=lab.c),
    "replace where there is no value": lambda lab: lab.put(lab.trunk, "new", True, lab.b),
}


@pytest.mark.parametrize("job", JOBS)
def test_a_rerun_merges_and_adds_nothing(lab, job):
    first = lab.land(lab.trunk, JOBS[job](lab))
    second = lab.land(first, JOBS[job](lab))
    assert second.outcome == first.outcome
    assert (second.answer.added, second.answer.removed) == (0, 0)


@pytest.mark.parametrize("restores", [False, True])
def test_a_rerun_yields_to_what_superseded_the_first_run(lab, restores):
    """Law 4: a replacement or restore that is done twice is one revision."""
    start, value = (lab.detach(lab.trunk, "p"), "old") if restores else (lab.trunk, "new")
    newest = lab.put(lab.land(start, lab.put(start, value, True)), "newest", True)
    rerun = lab.put(start, value, True)
    assert lab.value(lab.land(newest, rerun)) == lab.value(lab.land(rerun, newest)) == "'newest'"


def test_a_first_value_yields_to_what_replaced_its_twin(lab):
    corrected = lab.put(lab.put(lab.trunk, "x", id=lab.b), "y", True, lab.b)
    assert lab.value(lab.land(corrected, lab.put(lab.trunk, "x", id=lab.b)), lab.b) == "'y'"


def test_each_removal_is_new(lab):
    restored = lab.put(lab.detach(lab.trunk, "p"), "old", True)
    assert lab.value(lab.land(restored, lab.detach(lab.trunk, "p"))) is None


def test_workers_beside_a_remove_all_merge_and_their_keys_return_with_the_row(store, n):
    ids, workers = [n.a, n.b], range(24)
    trunk = store.create_branch(n.main)
    trunk.import_rows({"id": ids, "payload": [b"A", b"B"]})
    start = store.snapshot(n.main).id

    def work(number):
        if number == 8:
            return trunk.remove(ids[:1])
        branch = store.create_branch(n[f"job{number}"], source=start)
        branch.import_rows({"id": ids, "payload": [b"A", b"B"]})
        branch.attach(f"p{number % 12}", {"id": ids, "k": [number % 12] * 2})
        return store.merge(branch.name, n.main)

    with ThreadPoolExecutor(6) as pool:
        commits = list(pool.map(work, workers))
    assert store.snapshot(n.main).keys() == {f"p{number}/k": 1 for number in range(12)}
    store.revert(commits[8].id, n.main)
    assert store.snapshot(n.main).keys() == {f"p{number}/k": 2 for number in range(12)}


def test_branches_forked_before_and_since_a_reverted_merge_still_merge(lab):
    bad = lab.land(lab.trunk, lab.put(lab.add(lab.trunk, lab.c), "junk", True))
    between = lab.put(bad, "good", id=lab.b)
    caught_up = lab.land(lab.put(lab.trunk, "good", id=lab.b), bad)
    undone = lab.revert(bad, bad)
    for job in between, caught_up, *(lab.put(start, "good", id=lab.b) for start in (lab.trunk, undone)):
        for end in lab.land(undone, job), lab.land(job, undone):
            assert (lab.value(end), lab.value(end, lab.b)) == ("'old'", "'good'")
            assert Place(lab.c) not in end.state.cells


def test_trunks_merge_up_and_down_through_every_kind_of_change(lab):
    changes = [
        lambda head: lab.put(head, "new", True),
        lambda head: lab.remove(head, [lab.a]),
        lambda head: lab.add(head, lab.a, restore=True),
        lambda head: lab.detach(head, "p"),
        lambda head: lab.put(head, "new", True),
        lambda head: lab.put(head, "old", True),
        lambda head: lab.revert(removal := lab.remove(head, [lab.a]), removal),
        lambda head: lab.revert(bad := lab.put(head, "junk", True), bad),
        lambda head: lab.add(head, lab.a, replace=True, lang=["cy"]),
    ]
    main, teams = lab.trunk, [lab.trunk] * 2
    for number, change in enumerate(changes):
        changed = teams[number % 2] = change(teams[number % 2])
        main = lab.land(main, *teams)
        teams = [lab.land(team, main) for team in teams]
        assert main.outcome == teams[0].outcome == teams[1].outcome == changed.outcome


def test_work_that_was_left_out_once_is_suppressed_from_then_on(lab):
    trunk = lab.remove(lab.add(lab.trunk, lab.c), [lab.c])
    late = lab.add(lab.trunk, lab.c)
    assert not lab.merge(trunk, late) and not lab.merge(late, trunk)
    end = lab.land(lab.merge(trunk, late, "into"), late, lab.add(lab.trunk, lab.c))
    assert Place(lab.c) not in end.state.cells and end.answer.suppressed == 1


@pytest.mark.parametrize("values", list(permutations([0, 0.0, False], 2)))
def test_a_removal_keeps_out_only_its_own_type(lab, values):
    """Law 7."""
    start = lab.add(lab.root, lab.a)
    job, trunk = lab.put(start, values[1]), lab.detach(lab.put(start, values[0]), "p")
    assert lab.value(lab.land(trunk, job)) == lab.value(lab.land(job, trunk)) == repr(values[1])
    assert lab.put(trunk, values[1])


@pytest.mark.parametrize("types", list(permutations([pa.int64(), pa.float64(), pa.null()], 2)), ids=str)
@pytest.mark.parametrize("same_row", [False, True])
def test_nulls_clash_only_if_both_have_a_type(lab, types, same_row):
    """Law 7."""
    start = lab.add(lab.root, lab.a, lab.b)
    one = lab.put(start, None, type=types[0])
    other = lab.put(start, None, id=lab.a if same_row else lab.b, type=types[1])
    assert bool(lab.merge(one, other)) == (pa.null() in types)


@pytest.mark.parametrize("types", list(permutations([pa.int64(), pa.float64(), pa.null()], 2)), ids=str)
def test_a_removed_null_keeps_out_the_nulls_that_equal_it(lab, types):
    """Law 7."""
    start = lab.add(lab.root, lab.a)
    job, trunk = lab.put(start, None, type=types[1]), lab.detach(lab.put(start, None, type=types[0]), "p")
    assert lab.value(lab.land(trunk, job)) == (None if pa.null() in types else "None")
