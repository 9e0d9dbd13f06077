"""A branch whose commits are lost, as when older refs bring back one that was collected."""

import pytest
from history import History, collect
from world import NO_INLINE_PACKS, simulate

from hedgerow.collect import check
from hedgerow.engine import identity
from hedgerow.format import pack
from hedgerow.service import messages
from hedgerow.storage.objects import Lost


async def states(process):
    return {ref.name: ref.merged for ref in await process.request(messages.ListRefs("", True))}


@pytest.mark.parametrize("rows", [0, 1])
def test_one_that_was_collected_can_be_deleted_again(rows):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"kept": 0})
        await history.branch("job", "main" if rows else None)
        if rows:
            await history.add("job", {"junk": 0})
        await collect(process)
        older = dict(world.refs.entries)
        await history.delete("job")
        await collect(process)
        await identity.stamp(process.engine.refs, process.engine.objects, process.engine.store)
        world.refs.entries = older
        assert await (await world.start()).request(messages.AcceptRefs())
        process = await world.start()
        with pytest.raises(Lost, match="the branch 'job'"):
            await states(process)
        with pytest.raises(Lost):
            await process.request(messages.DeleteBranch("job", False, op_id="gently"))
        await process.request(messages.DeleteBranch("job", True, op_id="by force"))
        assert list(await states(process)) == ["main"]
        await collect(process)
        checked = await check.check(process.engine)
        assert not (checked.findings or checked.orphaned)

    simulate(0, story, NO_INLINE_PACKS)


def test_it_vouches_only_for_what_it_had_passed_on():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        await history.add("main", {"kept": 0})
        await history.branch("job", "main")
        for name in "early", "late":
            await history.branch(name, "job")
            await history.add(name, {name: 0})
            head = await history.merge(name, "job")
            if name == "early":
                await history.merge("job", "main")
        del world.objects.stored[pack.split(head.id)[0]]
        process = await world.start()
        await process.request(messages.DeleteBranch("job", True, op_id="by force"))
        assert await states(process) == {"early": True, "late": False, "main": False}

    simulate(0, story, NO_INLINE_PACKS)
