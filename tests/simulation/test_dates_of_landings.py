"""A write and a removal on two branches count in the order in which they land, whichever had its segment first."""

import asyncio
from functools import partial

import pyarrow as pa
import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.data.recall import LANDINGS
from hedgerow.engine.drafting import draft
from hedgerow.engine.landing.reservation import Notice
from hedgerow.engine.reading.provenance import log_end
from hedgerow.format import records
from hedgerow.service import messages

X = pa.table({"id": ["x"]})


class Race:
    """The trunk has what the job will write. Each operation has its own process."""

    @classmethod
    async def begin(cls, world, what, guesses):
        self = cls()
        self.what, self.processes = what, [await world.start() for _ in range(2)]
        self.history = history = History(world, self.processes)
        for process in self.processes:
            process.engine.recall.seconds = 2.0 * guesses
        await history.branch("base")
        await history.add("base", {"other": 0} if what == "row" else {"x": 1})
        for name in "trunk", "job":
            await history.branch(name, "base")
        await self.write(self.processes[0], "trunk")
        if what == "value of a corrected row":  # Its values have other addresses than the job's.
            await history.do(messages.ImportRows, "trunk", True, data=pa.table({"id": ["x"], "x": [2]}))
        return self

    async def write(self, on, branch="job"):
        return await (self.history.add if self.what == "row" else self.history.attach)(
            branch, {"x": 1}, on=on
        )

    async def remove(self, on):
        if self.what == "row":
            return await self.history.do(messages.Remove, "trunk", data=X, on=on)
        return await self.history.do(messages.Detach, "trunk", "p", None, False, data=X, on=on)

    async def stop(self, slow, on, answered):
        """The task of an operation that has stopped just before it lands, until an event is set."""
        stopped = asyncio.Event()

        async def stop(method, *args):
            if method == "commit" and any(key.startswith(records.OP) for key in args[1]):
                stopped.set()
                await answered.wait()

        on.before_call = stop
        task = asyncio.create_task(slow(on))
        await stopped.wait()
        return task

    async def run(self, slow, quick):
        """The slow one stops until the quick one has been answered."""
        task = await self.stop(slow, self.processes[0], answered := asyncio.Event())
        assert isinstance(await quick(self.processes[1]), Commit)
        answered.set()
        assert isinstance(await task, Commit)
        self.processes[0].before_call = None


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("guesses", [False, True])
@pytest.mark.parametrize("what", ["row", "value", "value of a corrected row"])
@pytest.mark.parametrize(("source", "into"), [("job", "trunk"), ("trunk", "job")])
def test_a_write_that_lands_after_a_removal_is_a_conflict(source, into, what, guesses, is_prepared):
    async def story(world):
        race = await Race.begin(world, what, guesses)
        await race.run(race.write, race.remove)
        assert "written on the other since" in repr(await race.history.merge(source, into))

    simulate(0, story, [(draft, "MOST_QUEUED_SEGMENTS", 0)] * is_prepared)


@pytest.mark.parametrize("guesses", [False, True])
@pytest.mark.parametrize("what", ["row", "value"])
def test_a_removal_that_lands_after_a_write_suppresses_it(what, guesses):
    async def story(world):
        race = await Race.begin(world, what, guesses)
        await race.run(race.remove, race.write)
        assert (await race.history.merge("job", "trunk")).suppressed == 1

    simulate(0, story)


@pytest.mark.xfail(
    strict=True,
    raises=AttributeError,
    reason="the write does not meet that removal, so the merge is a needless conflict",
)
def test_so_does_one_from_a_corrected_row():
    test_a_removal_that_lands_after_a_write_suppresses_it("value of a corrected row", False)


def test_an_overtaken_write_stores_its_rows_once_and_survives_collections():
    async def story(world):
        race = await Race.begin(world, "row", False)
        history = race.history

        async def write(on):
            return await history.add("job", {"y": 1}, on=on)

        await race.run(write, race.remove)
        engine = race.processes[0].engine
        log = await engine.log.get(range(1, await log_end(engine) + 1))
        assert [log[number].producer for number in sorted(log)] == [None, None, None, "/rows", "/date"]
        assert (await history.merge("job", "base")).added == 1
        await history.delete("trunk")
        history.asked = {op: it for op, it in history.asked.items() if not isinstance(it[0], messages.Remove)}
        await history.verify()

    simulate(0, story)


def test_a_write_lands_among_removals_that_never_pause():
    async def story(world):
        history = History(world, [await world.start() for _ in range(4)])
        writer, *removers = history.processes

        async def churn(name, on):
            await history.branch(name, on=on)
            for turn in range(10**6):
                await history.add(name, {f"{name}{turn}": 0}, on=on)
                await history.do(messages.Remove, name, data=pa.table({"id": [f"{name}{turn}"]}), on=on)

        tasks = [asyncio.create_task(churn(f"churn{n}", on)) for n, on in enumerate(removers)]
        await history.branch("job", on=writer)
        for turn in range(20):
            assert isinstance(await history.add("job", {f"x{turn}": 0}, on=writer, tries=1), Commit)
        for task in tasks:
            task.cancel()

    simulate(0, story)


@pytest.mark.parametrize("call_seconds", [0.3, 1])
@pytest.mark.parametrize("guesses", [False, True])
@pytest.mark.parametrize("slow", ["write", "removal"])
def test_a_slow_process_lands_beside_a_quick_one_of_the_other_kind(slow, guesses, call_seconds):
    """They work on branches of their own. The quick one's writes are rivals of a removal."""

    async def story(world):
        race = await Race.begin(world, "row", guesses)
        history, (slow_one, quick), waits = race.history, race.processes, []
        await history.branch("elsewhere", "trunk")
        await history.do(messages.Remove, "elsewhere", data=X)
        slow_one.before_call = lambda *_: asyncio.sleep(call_seconds)
        request = (
            messages.ImportRows("job", op_id="slow")
            if slow == "write"
            else messages.Remove("trunk", op_id="slow")
        )
        task, began = asyncio.create_task(slow_one.request(request, X)), world.loop.now
        while not task.done():
            assert world.loop.now - began < 120 * call_seconds
            await history.branch(
                name := f"quick{len(waits)}", "base" if slow == "removal" else "trunk", on=quick
            )
            asked = world.loop.now
            await (
                race.write(quick, name)
                if slow == "removal"
                else history.do(messages.Remove, name, data=X, on=quick)
            )
            waits.append(world.loop.now - asked)
            await asyncio.sleep(0.5)
        assert isinstance(task.result(), Commit)
        assert max(waits) < 20 * call_seconds

    simulate(0, story)


@pytest.mark.parametrize("lag", range(8))
def test_a_write_and_a_removal_that_both_ask_for_a_turn_do_not_undo_each_others(lag):
    async def story(world):
        race = await Race.begin(world, "row", False)
        for process in race.processes:
            process.before_call = lambda *_: asyncio.sleep(0.1)

        async def overtake():
            while True:
                world.refs.commit({}, dict.fromkeys(LANDINGS, b""))
                await asyncio.sleep(0.05)

        writer, remover = race.processes
        overtaking, writing = asyncio.create_task(overtake()), asyncio.create_task(race.write(writer))
        await asyncio.sleep(lag / 10)
        removing = asyncio.create_task(race.remove(remover))
        await asyncio.sleep(6)
        overtaking.cancel()
        for answer in await asyncio.wait_for(asyncio.gather(writing, removing), 10):
            assert isinstance(answer, Commit)

    simulate(0, story)


@pytest.mark.parametrize("key", sorted(LANDINGS))
@pytest.mark.parametrize("has_lease", [False, True])
@pytest.mark.parametrize("has_landed", [False, True])
def test_the_notice_of_a_process_that_died_holds_up_the_other_kind_briefly(key, has_lease, has_landed):
    async def story(world):
        race = await Race.begin(world, "row", False)
        if key == records.LAST_REMOVAL and has_landed:
            await race.remove(race.processes[1])
        elif key == records.LAST_REMOVAL:
            await race.stop(race.remove, race.processes[1], asyncio.Event())
        notice = Notice("dead", records.LEASE + "dead", 10**4)
        world.refs.commit({}, {key: records.encode(notice), notice.lease: b"\0" if has_lease else None})
        other = race.write if key == records.LAST_REMOVAL else race.remove
        if key == records.LAST_REMOVAL and has_landed:  # A write passes it. The next removal clears it.
            assert isinstance(await asyncio.wait_for(other(race.processes[0]), 0.5), Commit)
            other = partial(race.history.do, messages.Remove, "job", data=X)
        assert isinstance(await asyncio.wait_for(other(on=race.processes[0]), 4), Commit)
        assert not world.refs.get(key)[0].value

    simulate(0, story)


@pytest.mark.parametrize("guesses", [False, True])
def test_a_slow_removal_holds_up_no_write_that_meets_no_removal(guesses):
    async def story(world):
        race = await Race.begin(world, "row", guesses)
        history, (slow, quick), waits = race.history, race.processes, []
        await history.branch("elsewhere", "trunk")
        await history.do(messages.Remove, "elsewhere", data=X)
        await history.branch("bystander")
        slow.before_call = lambda *_: asyncio.sleep(1)
        removing = asyncio.create_task(race.remove(slow))

        async def overtake():
            while not removing.done():
                await history.branch(name := f"rival{world.loop.now}", "base", on=quick)
                await race.write(quick, name)
                await asyncio.sleep(0.5)

        overtaking = asyncio.create_task(overtake())
        while not removing.done():
            began, (posted,) = world.loop.now, world.refs.get(records.LAST_REMOVAL)
            await history.add("bystander", {str(began): 0}, on=quick)
            waits += [world.loop.now - began] * bool(posted.value)
            await asyncio.sleep(0.5)
        await overtaking
        assert isinstance(removing.result(), Commit) and max(waits) < 0.5

    simulate(0, story)


def test_nor_one_that_meets_the_removal_of_another_row():
    async def story(world):
        race = await Race.begin(world, "row", False)
        history, (slow, quick), waits = race.history, race.processes, []
        await history.branch("elsewhere")
        await history.add("elsewhere", {"y": 1})
        await history.do(messages.Remove, "elsewhere", data=pa.table({"id": ["y"]}))
        slow.before_call = lambda *_: asyncio.sleep(1)
        removing = asyncio.create_task(asyncio.wait_for(race.remove(slow), 400))
        while not removing.done():
            await history.branch(name := f"quick{len(waits)}", "base", on=quick)
            began = world.loop.now
            await history.add(name, {"y": 1}, on=quick)
            waits.append(world.loop.now - began)
            await asyncio.sleep(0.5)
        assert isinstance(removing.result(), Commit) and max(waits) < 0.5

    simulate(0, story)
