"""Backups of a store that has gone back in time, has lost op records, or is in the middle of a full collection."""

import pytest
from history import collect
from test_backups import FolderRefs, back_up, beside, copy_of, restore
from test_collector_races import Lab
from world import EAGER_PARKING, simulate

from hedgerow.collect import check, keys, logparts
from hedgerow.engine import identity
from hedgerow.errors import HedgerowError, NotFound, WrongStore
from hedgerow.format import pack, records
from hedgerow.service import messages

either_parking = pytest.mark.parametrize("parking", [(), EAGER_PARKING], ids=["plain", "parked"])


def contents_of(world):
    return dict(world.refs.entries), dict(world.objects.stored), set(world.objects.marked)


async def put_back(lab, contents):
    """Every disk goes back, and the processes start again."""
    world = lab.world
    lab.other.alive = lab.subject.alive = False
    world.refs.entries, world.objects.stored, world.objects.marked = (each.copy() for each in contents)
    for run in world._folder.glob("*.run*"):
        run.unlink()
    lab.other, lab.subject = await world.start(), await world.start()
    lab.history.processes = [lab.other]


async def catch_up(lab, rounds=0):
    """Pass the epoch, the log's end and the stamps of whatever was given up."""
    engine = lab.other.engine
    for step in range(40):
        await lab.history.add("main", {f"later{step}": step})
        await identity.stamp(engine.refs, engine.objects, engine.store)
    await lab.rounds(rounds)


async def commits_in(world):
    reader = await world.start()
    return {
        ref.name: (await reader.request(messages.ListCommits([ref.head], 2000, True))).commits
        for ref in await reader.request(messages.ListRefs("", False))
    }


@either_parking
@pytest.mark.parametrize("collects", [False, True])
def test_a_store_that_went_back_and_lost_nothing_is_backed_up_whole(collects, parking):
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        earlier = contents_of(world)
        await lab.rounds(4)
        if collects:
            await collect(lab.other)
        await back_up(lambda: lab.subject, folder)
        await put_back(lab, earlier)
        await lab.history.add("z", {"unheld": 1})
        await lab.history.delete("z")
        await catch_up(lab, rounds=9)
        await back_up(lambda: lab.subject, folder)
        await restore(folder, target := beside(world))
        for op_id, outcome in lab.history.told.items():
            if commit := getattr(outcome, "id", None):
                assert pack.split(commit)[0] in target.objects.stored, op_id
        lab.history.world = target
        await lab.history.verify()

    simulate(0, story, parking)


@pytest.mark.parametrize("rounds_after", [0, 9], ids=["resident in the store", "archived in the store"])
@pytest.mark.parametrize("rounds_before", [0, 5], ids=["resident in the backup", "archived in the backup"])
@pytest.mark.parametrize("is_id_reused", [False, True])
def test_the_only_copy_of_a_pin_is_left_untouched(is_id_reused, rounds_before, rounds_after):
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        await lab.rounds(4)
        earlier = contents_of(world)
        await lab.other.request(messages.CreateRef("pin", "run", "main", op_id="the pin"))
        await lab.history.branch("so that the round has enough to archive")
        await lab.rounds(rounds_before)
        assert (records.OP + "the pin" in world.refs.entries) == (not rounds_before)
        await back_up(lambda: lab.subject, folder)
        backed_up = contents_of(folder)
        await put_back(lab, earlier)
        await catch_up(lab, rounds_after)
        if is_id_reused:
            await lab.other.request(messages.CreateRef("pin", "run", "main", op_id="the pin"))
        with pytest.raises(WrongStore, match=r"holds writes that the store lacks \(2,"):
            await back_up(lambda: lab.subject, folder)
        assert contents_of(folder) == backed_up

    simulate(0, story)


@either_parking
@pytest.mark.parametrize("is_first", [False, True])
def test_a_commit_is_copied_without_its_op_record(is_first, parking):
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        if not is_first:
            await back_up(lambda: lab.subject, folder)
        made = [await lab.history.add("z", {f"z{step}": step}) for step in range(3)]
        made.append(await lab.history.merge("z", "main"))
        await lab.history.delete("z")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("hedgerow.collect.archive.LEAST_KEYS", 1000)
            await lab.rounds(5)
        for op_id in [commit.op_id for commit in made] + [list(lab.history.told)[-1]]:
            del world.refs.entries[records.OP + op_id]
        await back_up(lambda: lab.subject, folder)
        await restore(folder, target := beside(world))
        assert await commits_in(folder) == await commits_in(target) == await commits_in(world)

    simulate(0, story, parking)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_held_segment_that_the_store_has_erased_leaves_the_last_backup(is_old):
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        await lab.rounds(3 * is_old)
        await back_up(lambda: lab.subject, folder)
        backed_up = await commits_in(folder)
        await lab.history.add("main", {"erased": 1})
        end, _ = await keys.load(lab.other.engine.refs, records.LOG_END, 0)
        await logparts.erase(lab.other.engine, [end := 1 if is_old else end])
        with pytest.raises(HedgerowError, match=f"needs segment {end}"):
            await back_up(lambda: lab.subject, folder)
        assert await commits_in(folder) == backed_up

    simulate(0, story)


def test_a_backup_decides_on_the_packs_that_a_collection_had_condemned():
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        spared, unheld = lab.dropped
        reader = await world.start()
        await reader.request(messages.CreateRef("pin", "run", spared, op_id="the pin"))
        condemned = {records.CONDEMNED + pack.split(commit)[0]: b"" for commit in lab.dropped}
        world.refs.commit({}, {keys.FULL: b"", **condemned})
        await back_up(lambda: lab.subject, folder)
        reader = await copy_of(folder).start()
        assert (await reader.request(messages.Describe(spared))).id == spared
        with pytest.raises(NotFound, match="was collected"):
            await reader.request(messages.Describe(unheld))
        assert not (await check.check(reader.engine)).findings

    simulate(0, story)


def test_lost_garbage_is_erased_from_a_block_of_the_log():
    async def story(world):
        lab, folder = await Lab.open(world), beside(world, FolderRefs)
        (lost,) = await lab.other.engine.log.read(
            (await keys.load(lab.other.engine.refs, records.LOG_END, 0))[0]
        )
        await catch_up(lab, rounds=5)
        del world.objects.stored[lost.object]
        for _ in range(2):
            await back_up(lambda: lab.subject, folder)
        await restore(folder, target := beside(world))
        lab.history.world = target
        await lab.history.verify()

    simulate(0, story)
