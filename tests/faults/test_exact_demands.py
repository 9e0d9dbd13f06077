"""Where the manual gives one answer, the checkers take no other."""

import itertools

import pytest

import hedgerow
from audit.cells import Moment
from audit.model import Change, Model
from audit.races import Races
from audit.states import Typed

ROW = {"payload": 0}


class Story:
    """Commits of the model, on a trunk with one row. Each step must have only one allowed outcome."""

    def __init__(self):
        self.model, self.steps, self.counts = Model(lambda block: 1), itertools.count(), {}
        self.model.add_root("root")
        self.start = self.do("root", "import", blocks={0: ROW})

    def outcomes(self, step, head, kind, other=None, token="", lasts=0, **request):
        moment = Moment(str(step), step, step + lasts, token, str(step))
        return self.model.outcomes(Change(kind, moment, keys=["k"], **request), head, other)

    def errors(self, *request, **options):
        return [each.error for each in self.outcomes(next(self.steps), *request, **options)]

    def do(self, head, kind, other=None, **request):
        [outcome] = self.outcomes(step := next(self.steps), head, kind, other, **request)
        assert not outcome.error
        parents = [head, other] if kind == "merge" else [head]
        self.model.add(str(step), parents, outcome.state, other if kind == "revert" else None, str(step))
        self.counts[str(step)] = outcome.counts
        return str(step)

    def passing(self, commit):
        """Which counts of `suppressed` a record could have without a complaint."""
        counts = self.counts[commit]
        return [n for n in range(6) if not counts.errors(counts.added, counts.removed, n, 0)]

    def unauthorized(self, commit):
        counts = self.counts[commit]
        return "must" if counts.needs_right else "may" if counts.may_need_right else "must not"


@pytest.fixture
def story():
    return Story()


def test_what_a_reverted_merge_keeps_out_counts_once_unless_it_came_through_that_merge(story):
    part = story.do(story.do(story.start, "import", blocks={1: ROW}), "attach", blocks={1: 7})
    merge = story.do(story.start, "merge", story.do(part, "import", blocks={2: ROW}))
    trunk = story.do(merge, "revert", merge)
    fork = story.do(part, "import", blocks={3: ROW})
    assert story.passing(first := story.do(trunk, "merge", fork)) == [2]
    assert story.passing(story.do(first, "merge", fork)) == [0]
    assert story.passing(story.do(first, "merge", story.do(fork, "import", blocks={4: ROW}))) == [2]
    by_second_parent = story.do(story.start, "merge", merge)
    assert story.passing(story.do(trunk, "merge", by_second_parent)) == [0]


@pytest.mark.parametrize(("is_protected", "passing"), [(True, [1]), (False, [0])])
def test_a_value_that_loses_counts_on_a_protected_branch(story, is_protected, passing):
    first, twin = (story.do(story.start, "attach", blocks={0: 1}) for _ in range(2))
    trunk = story.do(first, "attach", blocks={0: 2}, replace=True)
    assert story.passing(merge := story.do(trunk, "merge", twin, is_protected=is_protected)) == passing
    assert story.passing(story.do(merge, "merge", twin, is_protected=is_protected)) == [0]


def test_a_value_that_loses_and_is_kept_out_counts_once(story):
    first, twin = (story.do(story.start, "attach", blocks={0: 1}) for _ in range(2))
    trunk = story.do(story.do(first, "detach", blocks={0: None}), "attach", blocks={0: 2})
    assert story.passing(story.do(trunk, "merge", twin, is_protected=True)) == [1]


def test_only_a_change_of_refusals_makes_an_empty_revert_need_the_right_to_replace(story):
    trunk, twin = (story.do(story.start, "attach", blocks={0: 1}) for _ in range(2))
    merge = story.do(trunk, "merge", twin)
    revert = story.do(merge, "revert", merge)
    undoing = story.do(revert, "revert", revert)
    answers = {
        "made": revert,
        "undone": undoing,
        "brought": story.do(merge, "merge", revert),
        "its undoing brought": story.do(revert, "merge", undoing),
        "made once more": story.do(revert, "revert", merge),
        "of another branch's merge": story.do(trunk, "merge", revert),
        "made and undone elsewhere": story.do(merge, "merge", undoing),
    }
    assert [story.unauthorized(commit) for commit in answers.values()] == ["must"] * 4 + ["must not"] * 3


def test_only_a_key_that_a_branch_never_had_is_not_found(story):
    emptied = story.do(story.do(story.start, "attach", blocks={0: 1}), "detach", blocks={0: None})
    answers = [story.errors(head, "detach", blocks={0: None}) for head in (story.start, emptied)]
    assert answers == [["NotFound"], [None]]


def test_a_lost_payload_stays_a_conflict(story):
    bare, whole = (story.do(story.start, "import", blocks={1: row}) for row in ({"v": 1}, ROW))
    answers = [story.errors(bare, "merge", whole, prefer=side) for side in ("into", "source")]
    assert answers == [["Conflict"], [None]]


def test_only_values_that_show_hold_a_type(story):
    both = story.do(story.start, "import", blocks={1: ROW})
    ints, floats = (story.do(both, "attach", blocks={0: Typed(type, 0)}) for type in ("int64", "double"))
    assert story.errors(ints, "attach", blocks={0: Typed("double", 1)}, replace=True) == ["InvalidInput"]
    story.do(ints, "merge", floats, prefer="source")
    story.do(story.do(ints, "remove", blocks={0: None}), "attach", blocks={1: Typed("double", 1)})


def test_a_replace_starts_from_the_row_that_the_target_removed(story):
    rows = (story.do(story.start, "import", blocks={1: {"v": version}}) for version in (1, 2))
    ours, theirs = (story.do(each, "remove", blocks={1: None}) for each in rows)
    merge = story.do(ours, "merge", theirs)
    restored = story.do(merge, "import", blocks={1: ROW}, replace=True, restore=True)
    assert dict(dict(story.model.commits[restored].state.scan())[1][""]) == ROW | {"v": 1}


def test_a_replaced_hidden_value_has_one_name(story):
    first = story.do(story.start, "attach", blocks={0: 1})
    second = story.do(first, "attach", blocks={0: 2}, replace=True)
    assert story.passing(merge := story.do(story.do(first, "remove", blocks={0: None}), "merge", second)) == [
        1
    ]
    assert story.counts[story.do(merge, "revert", second)].errors(0, 0, 1, 0)


def test_a_revert_refuses_where_its_merge_was_made(story):
    job = story.do(story.start, "import", blocks={1: ROW})
    merge = story.do(story.start, "merge", job)
    revert = story.do(merge, "revert", merge)
    answers = [story.errors(story.do(head, "merge", revert), "merge", job) for head in (merge, story.start)]
    assert answers == [["Conflict"], [None]]


@pytest.mark.parametrize(("token", "answer"), [("a", "must not"), ("b", "must")])
def test_a_plain_writer_may_bring_only_its_own_correction(story, token, answer):
    first = story.do(story.start, "attach", blocks={0: 1}, token="a")
    second = story.do(first, "attach", blocks={0: 2}, replace=True, token=token)
    assert story.unauthorized(story.do(story.start, "merge", second, is_protected=True)) == answer


@pytest.mark.parametrize("errors", list(itertools.product([None, "Conflict"], repeat=2)))
def test_calls_that_overlapped_have_one_order_for_all(story, errors):
    removal = story.do(story.do(story.start, "attach", blocks={0: 1}), "detach", blocks={0: None}, lasts=2)
    write, races = story.do(story.start, "attach", blocks={0: 1}), Races()
    for (head, source), error in zip([(removal, write), (write, removal)], errors, strict=True):
        races.note(fits := [it for it in story.outcomes(9, head, "merge", source) if it.error == error])
        assert fits
    assert bool(races.circle()) == (errors[0] != errors[1])


def test_the_store_counts_nothing_for_a_repeat_of_an_older_merge(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["old"]})
    job = store.create_branch("job", source="main")
    job.import_rows({"id": ["a"]})
    fork = store.create_branch("fork", source="job")
    job.import_rows({"id": ["b"]})
    store.revert(store.merge("job", into="main").id, on="main")
    commits = [fork.import_rows({"id": [id]}).id for id in "cde"]
    counts = [store.merge(commits[at], into="main").suppressed for at in (0, 2, 0, 1, 2, 0, 1)]
    assert counts == [1, 1, 0, 1, 0, 0, 0]
