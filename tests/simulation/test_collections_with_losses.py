"""A full collection frees what it can while a commit is lost or a node is away, and the rest when the node is back."""

import asyncio
from dataclasses import replace

import pytest
from history import History, collect
from test_uploads import SMALL_PARTS, Lab
from world import NO_INLINE_PACKS, simulate

from hedgerow.collect import full
from hedgerow.collect.routine import Collector
from hedgerow.errors import Unavailable
from hedgerow.format import pack, records


async def junk(world, history):
    """The objects of a branch that is deleted by force."""
    await history.branch("junk", "main")
    before = set(world.objects.stored)
    await history.add("junk", {"junk": 0})
    made = set(world.objects.stored) - before
    await history.delete("junk")
    return made


async def trunk(world):
    """Returns a commit of each kind."""
    history = History(world, [await world.start()])
    root = await history.branch("main")
    await history.add("main", {"a": 0})
    await history.branch("job", "main")
    await history.add("job", {"b": 0})
    write = await history.add("main", {"c": 0})
    merge = await history.merge("job", "main")
    await history.delete("job")
    head = await history.add("main", {"d": 0})
    return history, {"root": root.head, "write": write.id, "merge": merge.id, "head": head.id}


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize(
    "lost", [["write"], ["merge"], ["head"], ["head", "merge", "write"], ["root"]], ids=" and ".join
)
def test_all_that_a_lost_commit_reaches_is_kept_and_the_rest_is_freed(lost, is_archived):
    async def story(world):
        history, commits = await trunk(world)
        collector = Collector(history.processes[0].engine)
        if lost == ["root"]:  # Nothing says what it reaches, so only later epochs are freed.
            await collector.round()
        garbage = await junk(world, history)
        for _ in range(4 * is_archived):
            await collector.round()
        taken = {name: world.objects.stored.pop(name) for name, _ in (pack.split(commits[it]) for it in lost)}
        await collect(await world.start())
        assert garbage.isdisjoint(world.objects.stored)
        world.objects.stored |= taken
        await history.verify()

    simulate(0, story, NO_INLINE_PACKS)


@pytest.mark.parametrize("kind", ["write", "merge"])
def test_a_lost_commit_whose_op_record_is_lost_too_keeps_all_that_is_as_old(kind):
    async def story(world):
        history, commits = await trunk(world)
        await collect(process := history.processes[0])
        garbage = await junk(world, history)
        key = records.OP + (await process.engine.commits.get(commits[kind])).op_id
        name, record = pack.split(commits[kind])[0], world.refs.entries.pop(key)
        data = world.objects.stored.pop(name)
        await collect(await world.start())
        assert garbage.isdisjoint(world.objects.stored)
        world.objects.stored[name], world.refs.entries[key] = data, record
        await history.verify()

    simulate(0, story, NO_INLINE_PACKS)


def test_a_commit_that_is_made_and_lost_during_the_collection_is_traced_too(monkeypatch):
    """The audio that it names is kept only if that is done."""

    async def story(world):
        lab, taken = await Lab.open(world), {}

        def after_a_lost_write(step, clips):
            async def run(*args):
                name = pack.split((await lab.upload(lab.other, "main", clips)).id)[0]
                taken[name] = world.objects.stored.pop(name)
                return await step(*args)

            return run

        with monkeypatch.context() as patch:
            patch.setattr(
                full.retention, "oldest_upload", after_a_lost_write(full.retention.oldest_upload, "c")
            )
            condemn = full._Collection._condemn_unless_gone
            late = after_a_lost_write(condemn, "e")
            patch.setattr(
                full._Collection, "_condemn_unless_gone", lambda *a: (late if a[2] else condemn)(*a)
            )
            await collect(await world.start())
        assert (len(taken), lab.sent) == (2, [])
        assert lab.stored() == set("abcdef")
        world.objects.stored |= taken
        await lab.verify()

    simulate(0, story, [*NO_INLINE_PACKS, *SMALL_PARTS])


def test_a_commit_that_is_only_out_of_reach_stops_the_collection():
    async def story(world):
        history, commits = await trunk(world)
        garbage, process = await junk(world, history), await world.start()

        async def fail(method, *args):
            if (method, *args[:1]) == ("get", pack.split(commits["merge"])[0]):
                raise Unavailable("its node is away")

        process.before_call = fail
        with pytest.raises(Unavailable, match="away"):
            await collect(process)
        assert garbage <= set(world.objects.stored)

    simulate(0, story, NO_INLINE_PACKS)


class WithANodeAway:
    """Objects of which `world.objects.unlisted` lie on a node that does not answer."""

    def __init__(self, world, objects):
        self.__dict__.update(vars(objects))
        self._world, self._misses = world, 0
        self.epochs = lambda: self._count() or objects.epochs()
        self.delete = lambda names: self._count() or objects.delete(sorted({*names} - world.objects.unlisted))

    def misses(self):
        return self._misses

    def _count(self):
        self._misses += bool(self._world.objects.unlisted)


def test_a_collection_that_a_node_missed_is_repeated_once_when_it_is_back():
    async def story(world):
        history, _ = await trunk(world)
        garbage, process = await junk(world, history), await world.start()
        process.engine = replace(process.engine, objects=WithANodeAway(world, process.engine.objects))

        async def collects():
            await asyncio.sleep(600)
            before = world.refs.revision
            await full.collect_if_due(process.engine)
            return world.refs.revision != before

        world.objects.unlisted |= garbage
        await collect(process)
        assert not await collects()
        assert garbage <= set(world.objects.stored)
        world.objects.unlisted.clear()
        assert await collects()
        assert garbage.isdisjoint(world.objects.stored)
        assert not await collects()

    simulate(0, story, NO_INLINE_PACKS)
