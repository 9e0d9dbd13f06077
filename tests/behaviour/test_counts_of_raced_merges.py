"""A merge that another overtakes counts what it would have counted had it started after that one."""

import asyncio

import pytest

import hedgerow
from hedgerow.engine.merging import merges


def test_a_copy_of_a_value_that_the_other_merge_brings_first_is_no_news(tmp_path, monkeypatch):
    store, plan, overtaken = hedgerow.connect(tmp_path), merges.Merge._plan, []
    store.create_branch("main").import_rows({"id": ["a"], "x": [0]})
    one, two = store.create_branch("one", "main"), store.create_branch("two", "main")
    two.import_rows({"id": ["a"], "x": [1]}, replace=True)
    two.attach("p", {"id": ["a"], "k": [0]})
    store.merge("two", into="main")
    one.attach("p", {"id": ["a"], "k": [0]})
    store.merge("one", into="two")
    store.merge("two", into="one")

    async def overtaking(*arguments):
        draft = await plan(*arguments)
        if not overtaken:
            overtaken.append(draft.counts.unchanged)
            await asyncio.to_thread(store.merge, "two", into="main")
        return draft

    monkeypatch.setattr(merges.Merge, "_plan", overtaking)
    raced = store.merge("one", into="main")
    store.create_branch("alone", raced.parents[0])
    assert raced.unchanged == store.merge("one", into="alone").unchanged < overtaken[0]


@pytest.mark.parametrize("order", [("main", "job"), ("job", "main")], ids=" ".join)
def test_the_order_of_equal_corrections_changes_no_count_but_what_comes_back_unchanged(tmp_path, order):
    """The third merge may offer the job its own two rows again, since the trunk stored new revisions of them."""
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["w", "x", "y"], "n": [0, 0, 0]})
    store.create_branch("job", "main")
    for name in order:
        ids = ["x", "y"] if name == "job" else ["y"]
        store.branch(name).import_rows({"id": ids, "n": [1] * len(ids)}, replace=True)
    down, up = ("main", "job"), ("job", "main")
    made = [store.merge(*way) for way in (down, up, down, down, up)]
    assert [(it.added, it.removed, it.suppressed) for it in made] == [(0, 0, 0), (1, 0, 0), *[(0, 0, 0)] * 3]
    first, second, third, *rest = (it.unchanged for it in made)
    assert (first, second, rest) == (1, 1, [0, 0]) and third <= 2
    for name in order:
        assert store.snapshot(name).scan().read_all().sort_by("id")["n"].to_pylist() == [0, 1, 1]
