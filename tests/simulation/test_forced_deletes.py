"""A forced delete drops only what no merge has taken, however the two interleave."""

from itertools import count

from history import History
from world import simulate

from hedgerow.api.outcomes import Commit, RefOutcome


async def story(world, stop_at):
    """The delete stops before one of its calls while a merge lands. Returns whether it got that far."""
    merger, deleter = await world.start(), await world.start()
    history, calls, merges = History(world, [merger]), count(), []
    await history.branch("main")
    await history.branch("work", "main")
    written = await history.add("work", {"a": 1})

    async def stop(*_):
        if next(calls) == stop_at:
            merges.append(await history.merge("work", "main"))

    deleter.before_call = stop
    await history.delete("work", on=deleter)
    if merges:
        assert isinstance(merges[0], Commit)
        await history.branch("fork", written.id)
        assert isinstance(await history.delete("fork", force=False), RefOutcome)
    return bool(merges)


def test_a_merge_that_lands_during_a_forced_delete_counts():
    assert next(at for at in count() if not simulate(at, lambda world, at=at: story(world, at))) >= 4
