"""A merged branch is merged, however many of its forks merge it, and after any round of the collector."""

import asyncio
from functools import partial

import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import RefOutcome
from hedgerow.collect.routine import Collector
from hedgerow.engine.history import merged
from hedgerow.engine.landing import batch
from hedgerow.service import messages

JOBS = [f"job{number}" for number in range(3 * batch.MAX_RECORDED_FORKS)]


async def is_merged(history, name):
    return next(
        it.merged for it in await history.processes[0].request(messages.ListRefs("", True)) if it.name == name
    )


async def team(world):
    history = History(world, [await world.start()])
    await history.branch("main")
    await history.add("main", {"a": 0})
    await history.branch("team", "main")
    return history


@pytest.mark.parametrize("forks_before_any_commit", [False, True])
@pytest.mark.parametrize("way", ["first", "last", JOBS[0], JOBS[12], JOBS[-1]])
def test_however_many_forks_merge_it_down(way, forks_before_any_commit):
    """It reaches main by itself before or after that, or through one of them."""

    async def story(world):
        history = await team(world)
        if not forks_before_any_commit:
            await history.add("team", {"b": 0})
        for job in JOBS:
            await history.branch(job, "team")
        await history.add("team", {"c": 0})
        if way == "first":
            await history.merge("team", "main")
        for job in JOBS:
            await history.merge("team", job)
        assert await is_merged(history, "team") == (way == "first")
        if way != "first":
            await history.merge("team" if way == "last" else way, "main")
        assert await is_merged(history, "team")
        assert isinstance(await history.delete("team", force=False), RefOutcome)

    simulate(0, story)


def test_a_fork_that_is_merged_on_vouches_only_for_what_it_took():
    async def story(world):
        history = await team(world)
        await history.branch("job", "team")
        await history.add("team", {"b": 0})
        await history.merge("team", "job")
        await history.add("team", {"c": 0})
        await history.merge("job", "main")
        assert not await is_merged(history, "team")

    simulate(0, story)


def test_merging_again_counts_when_the_record_is_full_of_dropped_branches(monkeypatch):
    monkeypatch.setattr(batch, "MAX_HOLDERS", 3)

    async def story(world):
        history = await team(world)
        await history.add("team", {"b": 0})
        for job in JOBS[:4]:
            await history.branch(job, "main")
            await history.merge("team", job)
            await history.delete(job)
        assert not await is_merged(history, "team")
        await history.merge("team", "main")
        assert await is_merged(history, "team")

    simulate(0, story)


async def copy_of_a_job(world):
    history = await team(world)
    await history.add("team", {"b": 0})
    await history.branch("job", "team")
    await history.add("job", {"c": 0})
    await history.branch("copy", "job")
    return history


@pytest.mark.parametrize("dropped", ["team", "other"])
def test_a_copy_of_a_deleted_job_keeps_both_its_holders_through_the_rounds(dropped):
    async def story(world):
        history = await copy_of_a_job(world)
        await history.branch("other", "main")
        await history.merge("job", "team")
        await history.delete("job", force=False)
        await history.merge("copy", "other")
        await history.delete(dropped)
        collector = Collector(history.processes[0].engine)
        for _ in range(5):
            await collector.round()
            assert await is_merged(history, "copy")
        await history.delete("other" if dropped == "team" else "team")
        assert not await is_merged(history, "copy")

    simulate(0, story)


def test_a_copy_of_a_job_that_was_merged_twice_and_deleted_at_once():
    async def story(world):
        history = await copy_of_a_job(world)
        await history.merge("job", "main")
        await history.merge("job", "team")
        await history.delete("job", force=False)
        await history.delete("team")
        assert await is_merged(history, "copy")

    simulate(0, story)


def test_a_copy_of_a_dropped_job_whose_commits_another_fork_holds():
    async def story(world):
        history = await copy_of_a_job(world)
        await history.branch("sibling", "job")
        await history.add("sibling", {"d": 0})
        await history.delete("job")
        assert await is_merged(history, "copy")

    simulate(0, story)


def test_of_two_copies_of_a_dropped_job_only_one_goes():
    async def story(world):
        history = await copy_of_a_job(world)
        await history.branch("twin", "job")
        await history.delete("job")
        outcomes = await asyncio.gather(*(history.delete(name, force=False) for name in ("copy", "twin")))
        assert sorted(getattr(each, "error", "") for each in outcomes) == ["", "NotMerged"]

    for seed in range(10):
        simulate(seed, story)


@pytest.mark.parametrize("is_forked_first", [False, True])
def test_a_fork_of_a_dropped_target_holds_only_what_came_before_it_however_far_it_has_gone(is_forked_first):
    async def story(world):
        history = await team(world)
        await history.branch("job", "main")
        await history.add("job", {"b": 0})
        await history.add("team", {"c": 0})
        steps = [partial(history.merge, "job", "team"), partial(history.branch, "renamed", "team")]
        for step in reversed(steps) if is_forked_first else steps:
            await step()
        for number in range(5):
            await history.add("renamed", {f"r{number}": 0})
        await history.delete("team")
        assert await is_merged(history, "job") != is_forked_first

    simulate(0, story, [(merged, "MAX_STEPS", 2)])
