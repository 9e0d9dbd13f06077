"""A commit that is held up after it was stamped does not land in the past."""

import asyncio
import time
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from functools import partial
from itertools import count, takewhile
from types import SimpleNamespace

import pytest
from history import History
from world import simulate

from hedgerow.engine.landing import queue
from hedgerow.engine.landing.batch import MOST_LATE_SECONDS, TICK
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.service.messages import FindCommit


def lateness(monkeypatch, step, delays):
    """For each of some writes, how long before its swap it is stamped, and how often `step` ran in all."""
    late, calls, original = [], [], getattr(queue, step)

    async def slow(*args):
        found = await original(*args)
        calls.append(step)
        await asyncio.sleep(next(delays, 0))
        return found

    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        monkeypatch.setattr(queue, step, slow)
        for number in range(4):
            commit = await history.add("main", {f"s{number}": 0})
            late.append(time.time() - commit.time.timestamp())

    simulate(0, story)
    return late, len(calls)


@pytest.mark.parametrize("step", ["build", "stage"])
def test_a_commit_that_was_held_up_is_stamped_anew(monkeypatch, step):
    late, _ = lateness(monkeypatch, step, iter([20]))
    assert all(0 <= seconds < MOST_LATE_SECONDS for seconds in late)


def test_a_store_that_is_always_slow_pays_for_that_once(monkeypatch):
    late, calls = lateness(monkeypatch, "stage", iter([5] * 100))
    assert calls == len(late) + 1


async def now(process):
    return await process.engine.now()


@pytest.mark.parametrize("kind", ["add", "merge"])
@pytest.mark.parametrize("pause", [0.1, 30])
def test_an_answer_about_the_past_stays_wherever_a_writer_pauses(kind, pause):
    async def story(world, stop_at):
        writer, reader, calls, answers = await world.start(), await world.start(), count(), {}
        history = await with_main(world, reader)
        await history.branch("job", "main")
        await history.add("job", {"j": 0})

        async def ask(*_):
            if next(calls) == stop_at:
                await asyncio.sleep(pause)
                asked = FindCommit("main", await now(reader))
                answers[asked] = await reader.request(asked)

        writer.before_call = ask
        write = (
            partial(history.add, "main", {"a": 0}) if kind == "add" else partial(history.merge, "job", "main")
        )
        commit = await write(on=writer)
        for asked, answer in list(answers.items()):
            assert await reader.request(asked) == answer
        assert await reader.request(FindCommit("main", await now(reader))) == commit.id
        return answers

    assert sum(1 for _ in takewhile(bool, (simulate(at, partial(story, stop_at=at)) for at in count()))) > 2


def test_a_queue_with_a_slow_clock_heeds_a_seal_of_the_clusters(monkeypatch):
    async def story(world):
        writer, reader, answers = await world.start(), await world.start(), {}
        history = await with_main(world, reader)

        async def agreed_and_held_up():
            stamp = await now(reader)
            await asyncio.sleep(2.5)
            asked = FindCommit("main", await now(reader))
            answers[asked] = await reader.request(asked)
            return stamp

        writer.engine = replace(writer.engine, now=agreed_and_held_up)
        slow = SimpleNamespace(time=lambda: time.time() - 60, monotonic=time.monotonic)
        monkeypatch.setattr("hedgerow.engine.landing.batch.time", slow)
        await history.add("main", {"a": 0}, on=writer)
        assert answers
        assert {asked: await reader.request(asked) for asked in answers} == answers

    simulate(0, story)


@pytest.mark.parametrize("far", [40, 365 * 86400])
@pytest.mark.parametrize("seed", range(20))
def test_no_answer_changes_whatever_the_clocks_and_the_readers_rights(seed, far):
    async def story(world):
        chance, answers = world.random, {}
        processes = [await world.start() for _ in range(4)]
        history, true_now = await with_main(world, processes[0]), processes[0].engine.now

        async def off_by(seconds):
            return await true_now() + timedelta(seconds=seconds)

        for process in processes[1:]:
            process.engine = replace(
                process.engine, now=partial(off_by, chance.choice([-far, -8, 1, 8, far]))
            )
        (stranger := await world.start()).before_call = refuse_commits
        times = [await true_now()]

        async def ask(reader, at):
            with suppress(InvalidInput, Unauthorized, Unavailable):
                answer = await reader.request(FindCommit("main", at))
                assert answers.setdefault(at, answer) == answer

        for step in range(25):
            await asyncio.sleep(chance.uniform(0, 10))
            reader = chance.choice([*processes, stranger])
            times.append(await now(reader) - timedelta(seconds=chance.choice([0, 5, 30])))
            sealed = max(answers, default=None)
            commit, _ = await asyncio.gather(
                history.add("main", {f"s{step}": 0}, on=chance.choice(processes)), ask(reader, times[-1])
            )
            assert commit.time <= commit.stamp and not (sealed and commit.stamp <= sealed)
            times.append(commit.time)
            for at in times[-6:]:
                await ask(chance.choice([*processes, stranger]), at)
        await asyncio.sleep(100)
        for at in times:
            await ask(processes[0], at)
        assert len(set(answers.values())) > 3

    simulate(seed, story)


async def refuse_commits(method, *_):
    if method == "commit":
        raise Unauthorized("this process has no right to write")


@pytest.mark.parametrize("seed", range(4))
def test_readers_of_the_present_neither_starve_writers_nor_are_misled(seed):
    async def story(world):
        processes, answers = [await world.start(is_home=at == 0) for at in range(3)], []
        history = await with_main(world, processes[0])

        written = asyncio.Event()

        async def poll():
            reader = await world.start()
            reader.latency = 0.001
            is_last = False
            while not is_last:
                is_last, asked = written.is_set(), FindCommit("main", await now(reader))
                answers.append((asked, await reader.request(asked)))

        async def write(process):
            for number in range(3):
                await history.add("main", {f"{id(process)}-{number}": 0}, on=process)

        polling = [asyncio.create_task(poll()) for _ in range(3)]
        async with asyncio.timeout(20):
            await asyncio.gather(*map(write, processes))
            written.set()
            await asyncio.gather(*polling)
        assert len({answer for _, answer in answers}) > 2  # One is from between the first write and the last.
        for asked, answer in answers:
            assert await processes[0].request(asked) == answer

    simulate(seed, story)


@pytest.mark.parametrize("pause", [1, 30])
def test_a_reader_that_may_not_write_answers_only_behind_a_later_head_or_a_seal(pause):
    async def story(world):
        writer, reader, stamped = await world.start(), await world.start(), asyncio.Event()
        history = await with_main(world, reader)

        async def hold(method, *arguments):
            if method == "commit" and records.REF + "main" in arguments[1]:
                stamped.set()
                await asyncio.sleep(pause)

        writer.before_call = hold
        writing = asyncio.create_task(history.add("main", {"a": 0}, on=writer))
        await stamped.wait()
        reader.before_call = refuse_commits
        with pytest.raises(Unauthorized, match="name the commit"):
            await reader.request(asked := FindCommit("main", await now(reader)))
        landed = await writing
        assert await reader.request(FindCommit("main", landed.time - TICK)) == landed.parents[0]
        assert await writer.request(asked) == await reader.request(asked) == landed.id

    simulate(0, story)


async def with_main(world, process):
    await (history := History(world, [process])).branch("main")
    return history
