"""A merge that another overtakes counts what it would have counted had it started after that one."""

import asyncio

import hedgerow
from hedgerow.engine.writing import merges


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
