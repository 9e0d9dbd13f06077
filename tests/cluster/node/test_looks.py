"""A node's processes share their looks at the refs, and each still notices when the refs go back."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from hedgerow.cluster.node import identity as watching
from hedgerow.cluster.node import shared_memory
from hedgerow.engine.identity import Identity, Incarnation
from hedgerow.format.marks import History, Mark


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=100.0)
    for module in shared_memory, watching:
        monkeypatch.setattr(module, "monotonic", lambda: clock.now)
    monkeypatch.setenv(*shared_memory.look_environment().popitem())
    return clock


def test_a_look_serves_only_while_it_is_fresh_and_whole(clock):
    ours, theirs = shared_memory.Looks(), shared_memory.Looks()
    assert ours.fresh() is None
    for found in b"a long look", b"short":
        theirs.share(clock.now, found)
        assert ours.fresh() == found
    theirs.share(clock.now - 2 * shared_memory.FRESH_SECONDS, b"slow")
    assert ours.fresh() is None
    theirs.share(clock.now, bytes(1 << 20))
    assert ours.fresh() is None
    theirs.share(clock.now, b"torn")
    os.pwrite(theirs._file, b"!", 25)
    assert ours.fresh() is None


def test_processes_ask_once_for_all_and_each_ends_with_the_history(clock, monkeypatch, tmp_path):
    def at(end):
        return Identity(Incarnation(3, "s", bytes(16)), History(Mark("s", "s", 0, "")), 0, (1, end))

    async def read(_, may_be_stale=False):
        asked.append(may_be_stale)
        return refs

    async def turns():
        for _ in range(10):
            await asyncio.sleep(0)

    async def main():
        nonlocal refs
        watchers = [watching.IdentityWatch(SimpleNamespace(name="n", data=tmp_path), None) for _ in range(5)]
        for watcher in watchers:
            watcher.opened(refs)
        refs = at(8)
        tasks = [asyncio.create_task(watcher.watch()) for watcher in watchers]
        await turns()
        assert asked == [True]
        refs, clock.now = at(7), clock.now + 1
        await turns()
        assert all(task.done() and not task.exception() for task in tasks)
        assert asked.count(False) == 5

    refs, asked = at(5), []
    monkeypatch.setattr(watching.identity, "read", read)
    monkeypatch.setattr(watching, "WATCH_SECONDS", 0)
    asyncio.run(main())
