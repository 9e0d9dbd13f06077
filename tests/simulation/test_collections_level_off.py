"""A full collection costs what is new or was dropped since the last, and still finds all that has lost its ref."""

import pytest
from history import History, collect
from test_tally import SMALL_TABLES
from world import simulate

from hedgerow.collect import full, keys, mark, tally
from hedgerow.errors import NotFound, Unavailable
from hedgerow.format import pack, records
from hedgerow.service import messages


@pytest.fixture
def packs_read(monkeypatch):
    names, read = [], mark.read_quickly
    monkeypatch.setattr(mark, "read_quickly", lambda objects, some: names.extend(some) or read(objects, some))
    return names


async def aged(world, steps):
    """Returns the history, and the commit of a branch that each step left behind."""
    history, kept = History(world, [await world.start()]), []
    await history.branch("main")
    for step in range(steps):
        await history.add("main", {f"m{step}": step})
        await history.branch(f"kept{step}", "main")
        kept.append((await history.add(f"kept{step}", {"k": step})).id)
        await collect(history.processes[0])
    return history, kept


@pytest.mark.parametrize("inline_keys", [0, 2000])
def test_it_asks_only_about_new_packs_and_garbage(inline_keys, packs_read):
    async def story(world):
        history, kept = await aged(world, 3)
        process, asked, listed, costs = history.processes[0], set(), [], []

        async def note(method, *args):
            asked.update(key for key in args if method == "get" and str(key).startswith(records.GONE))
            listed.extend(args * (method == "names"))

        for step in range(12):
            await history.add("main", {f"n{step}": step})
            for job in range(3):
                await history.branch("job", "main")
                await history.add("job", {"j": job})
                await history.delete("job")
            for each in asked, listed, packs_read:
                each.clear()
            process.before_call = note
            assert (await collect(process)).packs == 3
            costs.append((len(asked), len(packs_read), len(listed) <= 4))
        assert costs == [(4, 4 + 3, True)] * 12
        await history.delete("kept1")
        packs_read.clear()
        assert (await collect(process)).packs == 1
        assert packs_read == [pack.split(kept[1])[0]]
        with pytest.raises(NotFound, match="was collected"):
            await process.request(messages.Describe(kept[1]))
        await history.verify()

    settings = (tally, "INLINE_KEYS", inline_keys), (full, "PATROLLED_ENTRIES", 0)
    simulate(0, story, [*SMALL_TABLES, *settings])


def test_its_patrol_lists_only_a_few_old_epochs():
    async def story(world):
        history, _ = await aged(world, 20)
        process, listed = history.processes[0], []

        async def note(method, *args):
            listed.extend(args * (method == "names"))

        process.before_call = note
        await collect(process)
        assert 2 <= len(listed) <= 4 + 3

    simulate(0, story, [*SMALL_TABLES, (full, "PATROLLED_ENTRIES", 48)])


def test_a_trunk_that_is_deleted_costs_only_what_no_other_ref_holds(packs_read):
    async def story(world):
        history, _ = await aged(world, 8)
        for name in "main", "kept7", "kept6":
            await history.delete(name)
        packs_read.clear()
        assert (await collect(history.processes[0])).packs == len(packs_read) == 4
        await history.verify()

    simulate(0, story, SMALL_TABLES)


@pytest.mark.parametrize("lost", ["counts", "garbage"])
def test_it_counts_all_again_if_it_cannot_take_off_links(lost):
    async def story(world):
        history, kept = await aged(world, 8)
        await history.delete("kept1")
        root = records.decode(world.refs.entries[keys.COUNTS].value, type=tally.Stored).root
        del world.objects.stored[root if lost == "counts" else pack.split(kept[1])[0]]
        freed = await collect(await world.start())
        assert (freed.packs, freed.segments) == (1, 1)
        await history.verify()

    simulate(0, story, SMALL_TABLES)


def test_it_frees_a_store_that_has_no_room_even_for_the_counts():
    def refuse(name, data):
        raise Unavailable("the disk is full")

    async def story(world):
        history, kept = await aged(world, 8)
        world.objects.put = refuse
        for step in 1, 2:
            await history.delete(f"kept{step}")
            assert (await collect(history.processes[0])).packs == 1
            assert pack.split(kept[step])[0] not in world.objects.stored
            assert keys.COUNTS not in world.refs.entries
        del world.objects.put
        await history.verify()

    simulate(0, story, [*SMALL_TABLES, (tally, "INLINE_KEYS", 0), (tally, "_MOST_INLINE_KEYS", 0)])
