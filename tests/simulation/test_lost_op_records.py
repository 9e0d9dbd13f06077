"""Writes and merges that ask who wrote something, in a store of which an earlier release lost op records."""

from functools import partial

import pyarrow as pa
import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit, Failure
from hedgerow.collect import check
from hedgerow.format import records
from hedgerow.format.marks import Mark
from hedgerow.service import messages

A = pa.table({"id": ["a"]})


async def forget(history, commit):
    history.world.refs.commit({}, {records.OP + commit.op_id: None})
    history.processes[:] = [await history.world.start()]


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_a_restore_starts_from_the_row_that_was_removed(is_sent_again):
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 1, "b": 2})
        await history.branch("job", "main")
        removal = await history.do(messages.Remove, "job", data=A)
        await history.merge("job", "main")
        await forget(history, removal)
        [process] = history.processes
        if is_sent_again:
            assert (await process.request(*history.asked[removal.op_id])).id != removal.id
        restore = await history.do(partial(messages.ImportRows, restore=True), "main", data=A)
        assert (await process.request(messages.Get(restore.id, ["x"]), A))["x"].to_pylist() == [1]

    simulate(0, story)


def test_a_revert_still_refuses_its_source_and_counts_what_it_keeps_out():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        await history.add("main", {"old": 0})
        await history.branch("job", "main")
        await history.add("job", {"a": 1})
        await history.branch("part", "job")
        await history.add("job", {"b": 1})
        revert = await history.do(messages.Revert, (await history.merge("job", "main")).id, "main")
        await history.add("main", {"later": 0})
        await forget(history, revert)
        refusal, merge = [await history.merge(source, "main") for source in ("job", "part")]
        assert isinstance(refusal, Failure)
        assert revert.id in repr(refusal)
        assert isinstance(merge, Commit)
        assert merge.suppressed == 1

    simulate(0, story)


def test_a_store_that_lost_a_record_can_pass_check_again():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        for commit in [await history.add("main", {id: 0}) for id in "ab"]:
            await forget(history, commit)
            [process] = history.processes
            [finding] = (await check.check(process.engine)).findings
            assert commit.id in finding.detail
            assert commit.op_id in await process.request(messages.AcceptRefs())
            assert not (await check.check(process.engine)).missing
            assert not await process.request(messages.AcceptRefs())

    simulate(0, story)


def test_accepting_a_mix_up_gives_up_no_record():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        await forget(history, await history.add("main", {"a": 0}))
        [process] = history.processes
        await process.engine.objects.put_mark(Mark("1" * 16, "1" * 16, 1, "1" * 16).name)
        assert "1" * 16 in await process.request(messages.AcceptRefs())
        assert (await check.check(process.engine)).missing == 1

    simulate(0, story)
