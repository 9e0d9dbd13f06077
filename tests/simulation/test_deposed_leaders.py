"""An operation's first read is not confirmed. Whatever a deposed leader answers, the outcome is as of now."""

import asyncio

import pyarrow as pa
import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.landing import batch
from hedgerow.engine.operations import operation
from hedgerow.engine.operations.pooling import PooledRefs
from hedgerow.errors import InvalidInput
from hedgerow.service import messages
from hedgerow.storage.refs import LEADER_TERM, Entry


async def forks(history):
    yield
    ahead = await history.add("main", {"b": 0})
    yield
    assert (await history.branch("fork", "main")).head == ahead.id


async def merges(history):
    await history.branch("side", "main")
    await history.add("side", {"b": 0})
    yield
    ahead = await history.add("side", {"c": 0})
    yield
    assert (await history.merge("side", "main")).parents[1] == ahead.id


async def finds_a_new_branch(history):
    yield
    await history.branch("side", "main")
    yield
    assert isinstance(await history.add("side", {"b": 0}), Commit)


async def takes_the_types_of_now(history):
    await history.branch("side", "main")
    yield
    await history.delete("side")
    await history.branch("side")
    yield
    rows = pa.table({"id": ["b"], "x": ["text"]})
    assert isinstance(await history.do(messages.ImportRows, "side", data=rows), Commit)


def tell(scene):
    """At its first yield the leader is deposed. From its second, quick reads go to that leader."""

    async def story(world):
        refs = world.refs
        refs.entries[LEADER_TERM] = Entry(b"", 1)
        current, stale = refs.get, []
        refs.get = lambda *keys: (
            [stale[0].get(key) for key in keys] if stale and LEADER_TERM in keys else current(*keys)
        )
        history = History(world, [await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        steps = scene(history)
        await anext(steps)
        deposed, refs.entries[LEADER_TERM] = dict(refs.entries), Entry(b"", 2)
        await anext(steps)
        stale.append(deposed)

        async def move_on(method, *_):
            if method == "commit":
                stale.clear()

        history.processes[0].before_call = move_on
        await anext(steps, None)

    simulate(0, story)


SCENES = [forks, merges, finds_a_new_branch, takes_the_types_of_now]


@pytest.mark.parametrize("scene", SCENES)
def test_an_operation_that_read_from_a_deposed_leader(scene):
    tell(scene)


@pytest.mark.parametrize("scene", SCENES)
def test_each_goes_wrong_without_the_guard(scene, monkeypatch):
    for module in batch, operation:
        monkeypatch.setattr(module, "leader_term_guard", lambda _: {})
    with pytest.raises((AssertionError, InvalidInput)):
        tell(scene)


def test_a_read_that_must_be_current_shares_no_call_with_a_quick_one():
    class Deposed:
        async def get(self, *keys):
            return [Entry(b"stale" if LEADER_TERM in keys else b"current", 1) for _ in keys]

    async def read():
        refs = PooledRefs(Deposed())
        return await asyncio.gather(refs.get("a", LEADER_TERM), refs.get("b"), refs.get("c", LEADER_TERM))

    assert [found[0].value for found in asyncio.run(read())] == [b"stale", b"current", b"stale"]
