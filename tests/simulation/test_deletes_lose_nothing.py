"""An unforced delete never leaves a commit with no ref. That is checked at the instant at which each one lands."""

import asyncio
from contextlib import suppress
from itertools import count

import pytest
from history import History
from test_random_histories import SEEDS
from world import EAGER_PARKING, simulate

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.collect.routine import Collector
from hedgerow.engine.history import merged
from hedgerow.format import records
from hedgerow.service import messages

NAMES = ["main", "a", "b", "c", "d"]


class Witness:
    """Follows the branches and the commit graph from the op records alone, as they land."""

    def __init__(self, world, history):
        self.heads, self.parents, self.losses, self.deletes = {}, {}, [], 0
        self._history, self._commit = history, world.refs.commit
        world.refs.commit = self._watch

    def _watch(self, guards, changes):
        if revision := self._commit(guards, changes):
            for key, value in changes.items():
                if key.startswith(records.OP) and value:
                    request, _ = self._history.asked[key.removeprefix(records.OP)]
                    self._follow(request, records.decode(value, type=records.OpRecord).outcome)
        return revision

    def _follow(self, request, outcome):
        match outcome:
            case Commit():
                self.parents[outcome.id] = outcome.parents
                self.heads[request.into if isinstance(request, messages.Merge) else request.branch] = (
                    outcome.id
                )
            case RefOutcome("branch"):
                self.heads[outcome.name] = outcome.head
            case RefOutcome("delete"):
                head = self.heads.pop(outcome.name)
                if not request.force and head in self.parents:
                    self.deletes += 1
                    self.losses += [request] * (head not in self._held())

    def _held(self):
        found, todo = set(), list(self.heads.values())
        while todo:
            if (commit := todo.pop()) not in found:
                found.add(commit)
                todo += self.parents.get(commit, ())
        return found


async def crowd(world):
    processes = [await world.start(is_home=at == 0) for at in range(3)]
    history, rng, rows = History(world, processes), world.random, count()
    witness = Witness(world, history)
    await history.branch("main")

    async def work():
        for _ in range(40):
            one, other = rng.choice(list(witness.heads) or NAMES), rng.choice(NAMES)
            match rng.choice(
                ["fork", "fork", "add", "job", "merge", "merge", "cross", "delete", "delete", "force"]
            ):
                case "fork" if witness.heads:
                    await history.branch(other, rng.choice([one, witness.heads[one]]))
                case "fork":
                    await history.branch(one)
                case "add":
                    await history.add(one, {f"r{next(rows)}": 0})
                case "job":
                    name, on = f"job{next(rows)}", rng.choice(processes)
                    await history.branch(name, one, on=on)
                    await history.add(name, {name: 0}, on=on)
                    await history.merge(name, one, on=on)
                    await asyncio.sleep(rng.choice([0, 0.1, 3]))
                    await history.delete(name, force=False, on=on)
                case "merge":
                    await history.merge(one, other)
                case "cross":
                    await asyncio.gather(history.merge(one, other), history.merge(other, one))
                    await asyncio.gather(*(history.delete(name, force=False) for name in (one, other)))
                case "delete":
                    await history.delete(one, force=False)
                case "force":
                    await asyncio.gather(history.delete(other), history.delete(one, force=False))

    async def collect():
        collector = Collector((await world.start()).engine)
        while True:
            with suppress(Exception):  # Calls are being lost.
                await collector.round()
            await asyncio.sleep(0.5)

    world.loss = rng.choice([0, 0.01])
    collecting = asyncio.create_task(collect())
    await asyncio.gather(*(work() for _ in range(4)))
    collecting.cancel()
    return witness


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_random_merges_and_deletes(seed):
    witness = simulate(seed, crowd, EAGER_PARKING if seed % 2 else ())
    assert witness.deletes
    assert not witness.losses


async def just_merged(history, on):
    await history.branch("x", "trunk", on=on)
    await history.add("x", {"x": 0}, on=on)
    await history.merge("x", "trunk", on=on)
    return lambda: history.delete("trunk")


async def merged_elsewhere(history, _):
    return await just_merged(history, None)


async def merged_into_one_that_is_merged_on(history, _):
    await just_merged(history, None)

    async def lose():
        await history.merge("trunk", "main")
        await history.delete("trunk", force=False)
        await history.delete("main")

    return lose


async def forked_from_a_job(history, _):
    await history.branch("job", "trunk")
    await history.add("job", {"job": 0})
    await history.branch("x", "job")

    async def lose():
        await history.merge("job", "trunk")
        await history.delete("job", force=False)
        await history.delete("trunk")

    return lose


STORIES = [just_merged, merged_elsewhere, merged_into_one_that_is_merged_on, forked_from_a_job]


def losses_at_every_call(prepare):
    """The delete of x stops before each of its calls in turn, while the branch that held its commits goes."""

    async def story(world, stop_at):
        other, deleter = await world.start(), await world.start()
        history, calls = History(world, [other]), count()
        witness = Witness(world, history)
        await history.branch("main")
        await history.branch("trunk", "main")
        await history.add("trunk", {"trunk": 0})
        lose = await prepare(history, deleter)

        async def stop(*_):
            if next(calls) == stop_at:
                await lose()

        deleter.before_call = stop
        await history.delete("x", force=False, on=deleter)
        return witness.losses, next(calls) > stop_at

    losses = []
    for at in count():
        lost, stopped = simulate(at, lambda world, at=at: story(world, at))
        losses += lost
        if not stopped:
            return losses


@pytest.mark.parametrize("prepare", STORIES)
def test_a_holder_that_goes_during_a_delete(prepare, monkeypatch):
    assert not losses_at_every_call(prepare)
    guarded = merged.ending

    async def unguarded(*arguments):
        return (await guarded(*arguments))._replace(guards={})

    monkeypatch.setattr(merged, "ending", unguarded)
    assert losses_at_every_call(prepare)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_many_deletes_in_one_request_beside_others(seed):
    """Among them are branches that hold only each other, and some whose holder goes by force meanwhile."""

    async def story(world):
        process, other, rng = await world.start(), await world.start(), world.random
        history, collector = History(world, [other]), Collector(other.engine)
        witness, names = Witness(world, history), [f"b{number}" for number in range(12)]
        await history.branch("main")
        for name in names:
            await history.branch(name, "main")
            await history.add(name, {name: 0})
        for one, two in zip(names[:4:2], names[1:4:2], strict=True):
            await history.merge(one, two)
            await history.merge(two, one)
        for name in names[4:]:
            await history.merge(name, rng.choice(["main", "main", *names]) if name != names[-1] else "main")
        for _ in range(3):
            await collector.round()
            await collector.park()
        deletes = [messages.DeleteBranch(name, False, op_id=f"delete {name}") for name in names]
        history.asked |= {each.op_id: (each, None) for each in deletes}

        async def interfere(name):
            await asyncio.sleep(rng.uniform(0, 0.1))
            await (history.delete(name) if rng.random() < 0.5 else history.add(name, {"late": 0}))

        request = messages.DeleteBranches(rng.sample(deletes, len(deletes)))
        outcomes, *_ = await asyncio.gather(
            process.request(request), *map(interfere, rng.sample(names[:-1], 3))
        )
        assert await other.request(request) == outcomes
        assert witness.deletes
        assert not witness.losses
        assert names[-1] not in witness.heads
        listed = await other.request(messages.ListRefs("", False))
        assert {ref.name: ref.head for ref in listed} == witness.heads

    simulate(seed, story, EAGER_PARKING if seed % 2 else ())


def test_a_merge_is_not_remembered_for_longer_than_its_guard_holds():
    async def story(world):
        process = await world.start()
        history, collector = History(world, [process]), Collector(process.engine)
        await history.branch("trunk")
        await (await just_merged(history, process))()
        for step in range(6):
            await history.branch(f"other{step}")
            await collector.round()
        assert not world.refs.under(records.DROPPED), "the record of the trunk's end is in the archive"
        assert (await history.delete("x", force=False)).error == "NotMerged"

    simulate(0, story)


@pytest.mark.parametrize(("is_same_process", "most_reads"), [(True, 1), (False, 2)])
def test_the_delete_of_a_usual_job_stays_cheap(is_same_process, most_reads):
    async def story(world):
        merger, other = await world.start(), await world.start()
        history, calls = History(world, [merger]), []
        await history.branch("trunk")
        await just_merged(history, merger)

        async def note(method, first, *rest):
            if method == "commit" or (method == "get" and first == records.EPOCH):
                calls.append((method, rest))

        deleter = merger if is_same_process else other
        deleter.before_call = note
        assert isinstance(await history.delete("x", force=False, on=deleter), RefOutcome)
        assert [method for method, _ in calls] == ["get"] * most_reads + ["commit"]
        assert [key.partition("/")[0] for key, value in calls[-1][1][0].items() if value] == ["op"]

    simulate(0, story)


def test_marks_of_format_1_count_only_where_the_origin_has_the_content():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        for name, source in ("dev", "main"), ("job", "main"), ("feature", "dev"):
            await history.branch(name, source)
            await history.add(name, {name: 0})
        for source, into in ("job", "main"), ("dev", "feature"), ("main", "feature"):
            await history.merge(source, into)
        for key in world.refs.under(records.MERGED):
            depth = max(depth for depth, *_ in records.decode(world.refs.entries[key].value).values())
            world.refs.commit({}, {key: records.encode(depth)})
        listed = await history.processes[0].request(messages.ListRefs("", True))
        assert [ref.name for ref in listed if ref.merged] == ["job"]
        assert isinstance(await history.delete("job", force=False, on=await world.start()), RefOutcome)

    simulate(0, story)
