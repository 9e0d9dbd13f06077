"""A folder's processes have no home and no deputy. A slow one must get its turn, and hold up no quick one for long."""

import asyncio
import random
from itertools import count

import pyarrow as pa
import pytest
from history import History, collect
from test_random_histories import SEEDS, Story, assert_no_surprises
from test_slow_planners import REQUESTS as PLANNED
from test_slow_planners import ROWS
from world import simulate

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.collect import epochs
from hedgerow.engine.data import sequencer
from hedgerow.engine.landing import queue
from hedgerow.engine.landing.queue import Queues
from hedgerow.engine.landing.reservation import RESERVED, Notice
from hedgerow.engine.undoing import undo
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import records
from hedgerow.service import errands, messages, wire
from hedgerow.util import memory

REQUESTS = PLANNED | {
    "import": (messages.ImportRows("main", op_id="slow"), pa.table({"id": ["new"], "x": [1]})),
}


@pytest.fixture(autouse=True)
def enough_memory(monkeypatch):
    monkeypatch.setattr(memory, "spare_bytes", lambda: 1 << 40)


class Race:
    """A slow request beside quick processes, each of which writes to its branch twice a second."""

    @classmethod
    async def begin(cls, world, kind, call_seconds, writers=1, are_embedded=True):
        race = cls()
        race.world, race.waits = world, []
        race.slow, *race.quick = processes = [await world.start() for _ in range(1 + writers)]
        for process in processes:
            process.is_embedded = are_embedded
        race.history = history = History(world, race.quick)
        await history.branch("main")
        await history.add("main", dict.fromkeys(["gone", *ROWS], 0))
        await history.attach("main", {"gone": 0})
        await history.branch("large", "main")
        await history.attach("large", dict.fromkeys(ROWS, 1))
        race.slow.before_call = lambda *_: asyncio.sleep(call_seconds)
        race.asking, rows = asyncio.create_task(race.slow.request(*REQUESTS[kind])), iter(ROWS)
        race.writing = [asyncio.create_task(race._write(each, rows)) for each in race.quick]
        return race

    async def _write(self, process, rows):
        while not self.asking.done():
            began = self.world.loop.now
            await self.history.attach("main", {next(rows): 1}, on=process)
            self.waits.append(self.world.loop.now - began)
            await asyncio.sleep(0.5)

    async def outcome(self):
        outcome = await asyncio.wait_for(self.asking, 400)
        await asyncio.gather(*self.writing)
        return outcome

    async def until_an_errand_is_posted(self):
        for _ in range(400_000):
            (posted,) = self.world.refs.get(RESERVED + "main")
            if posted and (notice := records.decode(posted.value, type=Notice)).errand:
                return notice
            await asyncio.sleep(0.001)
        raise AssertionError("none was")


@pytest.mark.parametrize("call_seconds", [0.3, 1, 3])
@pytest.mark.parametrize("kind", REQUESTS)
def test_a_slow_process_lands_its_work_and_the_wait_does_not_grow_with_its_slowness(kind, call_seconds):
    async def story(world):
        race = await Race.begin(world, kind, call_seconds)
        assert isinstance(outcome := await race.outcome(), Commit | RefOutcome)
        assert await race.quick[0].request(*REQUESTS[kind]) == outcome
        assert max(race.waits) <= 4
        await asyncio.sleep(30)
        assert not world.refs.under(records.LEASE) + world.refs.under(records.LOG_WAITING)

    simulate(0, story)


@pytest.mark.parametrize("kind", ["import", "remove"])
def test_a_swap_that_is_always_lost_gets_its_turn_with_no_errands_too(kind):
    async def story(world):
        race = await Race.begin(world, kind, 1, are_embedded=False)
        assert isinstance(await race.outcome(), Commit)

    simulate(0, story)


def test_the_request_of_a_process_that_has_ended_is_not_run_for_it():
    async def story(world):
        race = await Race.begin(world, "remove", 1)
        await race.until_an_errand_is_posted()
        race.slow.alive = False
        with pytest.raises(Unavailable):
            await race.outcome()
        await race.history.attach("main", {ROWS[-1]: 1})
        await asyncio.sleep(60)
        assert not world.refs.under(RESERVED)
        assert await race.quick[0].request(messages.GetResult("slow")) is None

    simulate(0, story)


def test_an_errand_that_reads_as_another_request_is_left_to_its_holder(monkeypatch):
    decode, misread = wire.decode_request, []

    def decode_wrongly(*arguments):
        misread.append(True)
        request, data = decode(*arguments)
        return request, data.set_column(1, "x", pa.array([2]))

    async def story(world):
        race = await Race.begin(world, "import", 1)
        assert isinstance(outcome := await race.outcome(), Commit)
        assert misread and await race.quick[0].request(*REQUESTS["import"]) == outcome

    monkeypatch.setattr(wire, "decode_request", decode_wrongly)
    simulate(0, story)


@pytest.mark.parametrize("kind", ["remove", "merge"])
@pytest.mark.parametrize("calls", [0, 2, 4, "all but its swap"])
def test_a_paused_helper_lands_nothing_once_a_dead_holders_notice_is_gone(monkeypatch, kind, calls):
    run, kept = errands._run, []

    async def keep(*arguments):
        kept.append(arguments)

    async def story(world):
        race = await Race.begin(world, kind, 1)
        while not kept:
            await asyncio.sleep(0.01)
        race.slow.alive = False
        with pytest.raises(Unavailable):
            await race.outcome()
        (writing,), made = race.writing, count()
        is_paused, has_woken = asyncio.Event(), asyncio.Event()

        async def pause(method, *arguments):
            is_swap = method == "commit" and records.OP + "slow" in arguments[1]
            if next(made) == calls or is_swap:
                is_paused.set()
            if is_paused.is_set():
                await has_woken.wait()

        helper = await world.start()
        helper.before_call = pause
        helping = asyncio.create_task(run(helper.engine, *kept[0][1:]))
        await is_paused.wait()
        await writing
        assert not world.refs.under(RESERVED)
        has_woken.set()
        with pytest.raises(Unavailable, match="no longer posted"):
            await helping
        assert await race.quick[0].request(messages.GetResult("slow")) is None

    monkeypatch.setattr(errands, "_run", keep)
    simulate(0, story)


def test_the_turn_of_a_helper_that_was_killed_passes_on():
    async def story(world):
        world.refs.commit({}, {records.LEASE + "errand/turn/slow": records.encode(0)})
        race = await Race.begin(world, "remove", 3)
        assert isinstance(await race.outcome(), Commit)
        assert max(race.waits) <= 7

    simulate(0, story)


@pytest.mark.parametrize("is_killed", [True, False])
def test_a_collection_drops_the_request_of_a_process_only_if_that_was_killed(is_killed):
    async def story(world):
        race = await Race.begin(world, "import", 1)
        while not world.refs.under(RESERVED):
            await asyncio.sleep(0.1)
        race.quick[0].alive, race.slow.alive = False, not is_killed
        race.slow.before_call = lambda method, *arguments: asyncio.sleep(
            600 if method == "commit" and records.REF + "main" in arguments[1] else 0
        )
        collector = await world.start()
        if is_killed:
            await collect(collector)
        else:
            await epochs.close_before(collector.engine.refs, 1000)
        assert bool(world.refs.under(RESERVED)) != is_killed
        race.asking.cancel()
        await asyncio.gather(race.asking, *race.writing, return_exceptions=True)

    simulate(0, story)


def test_a_refusal_that_is_not_recorded_is_not_final_once_another_may_land_the_work(monkeypatch):
    async def refuse(*_):
        raise InvalidInput("not now")

    async def story(world):
        race = await Race.begin(world, "remove", 1)
        await race.until_an_errand_is_posted()
        monkeypatch.setattr(undo, "remove", refuse)
        with pytest.raises(Unavailable, match="may yet land"):
            await race.outcome()

    simulate(0, story)


def test_work_that_is_long_everywhere_is_tried_briefly_by_one_at_a_time_and_left_to_its_holder(monkeypatch):
    trying, tries = set(), []

    async def story(world):
        async def never_end(engine, *_):
            assert not trying
            trying.add(engine.refs)
            began = world.loop.now
            try:
                await asyncio.Event().wait()
            finally:
                trying.clear()
                tries.append(world.loop.now - began)

        monkeypatch.setattr(errands, "_run", never_end)
        race = await Race.begin(world, "merge", 1, writers=3)
        notice = await race.until_an_errand_is_posted()
        assert isinstance(await race.outcome(), Commit)
        assert len(tries) == 3 and max(tries) < notice.seconds / 15 and not trying

    simulate(0, story)


@pytest.mark.parametrize("seed", range(6))
def test_every_append_gets_the_number_of_its_own_entry_whoever_writes_it(seed):
    async def story(world):
        quick, *slow = processes = [await world.start() for _ in range(4)]
        history, numbers, handed_in = History(world, processes), count(), []

        async def delay(method, *arguments):
            if method == "commit" and arguments[1].get(records.LOG_WAITING):
                handed_in.append(True)
            await asyncio.sleep(world.random.uniform(0.2, 0.6))

        async def write(process, name, times):
            await history.branch(name)
            for _ in range(times):
                await history.add(name, {f"r{(number := next(numbers))}": number}, on=process)
                await asyncio.sleep(0.1)

        async def write_slowly(process, name):
            await write(process, name, 3)
            while len(handed_in) < 3:
                await history.add(name, {f"r{(number := next(numbers))}": number}, on=process)

        async def collect_often():
            while not writing.done():
                await collect(quick)
                await asyncio.sleep(10)

        for process in slow:
            process.before_call = delay
        writing = asyncio.gather(*(write_slowly(each, f"slow{n}") for n, each in enumerate(slow)))
        collecting = asyncio.create_task(collect_often())
        for number in range(60):
            if not writing.done():
                await write(quick, f"quick{number}", 10)
        assert writing.done() and len(handed_in) >= 3
        await asyncio.gather(writing, collecting)
        await history.verify()

    simulate(seed, story)


def test_entries_that_were_handed_in_for_an_epoch_that_has_closed_stop_no_append():
    async def story(world):
        race = await Race.begin(world, "import", 1)
        while not (handed_in := world.refs.get(records.LOG_WAITING)[0]):
            await asyncio.sleep(0.001)
        race.slow.alive = False
        with pytest.raises(Unavailable):
            await race.outcome()
        await asyncio.gather(*race.writing)
        await collect(race.quick[0])
        world.refs.commit({}, {records.LOG_WAITING: handed_in.value})
        end = records.decode(world.refs.get(records.LOG_END)[0].value)
        await race.history.add("main", {"later": 0})
        assert records.decode(world.refs.get(records.LOG_END)[0].value) == end + 1
        assert not world.refs.under(records.LOG_WAITING)

    simulate(0, story)


class FolderStory(Story):
    async def start(self):
        process = await super().start()
        self.world.homes, process.is_embedded = [], True
        process.latency = self.random.choice([0.005, 0.005, 0.1])
        return process


def test_promises_hold_under_random_faults_while_processes_do_each_others_work(caplog):
    land, run, helped = Queues.land, errands._run, []

    async def dawdle(queues, proposal):
        if random.randrange(3) == 0 and proposal.op_id in queues._errands:
            await queues._errands.post(queues._refs, proposal.name, Notice(proposal.op_id, proposal.lease, 5))
            await asyncio.sleep(random.randrange(50) / 10)
        return await land(queues, proposal)

    async def count_run(*arguments):
        helped.append(True)
        await run(*arguments)

    settings = [
        *[(Queues, "land", dawdle), (errands, "_run", count_run), (queue, "_PATIENCE_SECONDS", 0)],
        *[(sequencer, "_PATIENCE_SECONDS", 0), (sequencer, "_LEAST_TRIES", 1)],
    ]
    for seed in range(SEEDS // 3):
        simulate(seed, lambda world: FolderStory(world).run(), settings)
    assert helped
    assert_no_surprises(caplog)


def test_the_wait_does_not_grow_for_a_request_with_large_data_either():
    async def story(world):
        race = await Race.begin(world, "remove", 1)
        await race.outcome()
        assert max(race.waits) <= 4

    simulate(0, story, [(errands, "MOST_BYTES", 0)])


COLUMNS = {
    "large once decoded": pa.DictionaryArray.from_arrays([0] * 50, ["a" * 1000]),
    "an extension type": pa.ExtensionArray.from_storage(
        pa.fixed_shape_tensor(pa.int8(), [1]), pa.array([[1]] * 50, pa.list_(pa.int8(), 1))
    ),
}


@pytest.mark.parametrize("kind", ["plain", "an extension type", "large once decoded"])
def test_nor_does_it_for_other_kinds_of_data(kind, monkeypatch):
    data = pa.table({"id": [f"new{number}" for number in range(50)], "y": COLUMNS.get(kind, [1] * 50)})
    monkeypatch.setitem(REQUESTS, "import", (REQUESTS["import"][0], data))

    async def story(world):
        race = await Race.begin(world, "import", 3)
        if not isinstance(outcome := await race.outcome(), Commit):
            pytest.fail(repr(outcome))
        assert max(race.waits) <= 4

    simulate(0, story, [(errands, "MOST_BYTES", 10_000)])


def test_a_stored_errand_is_collected():
    async def story(world):
        race = await Race.begin(world, "remove", 1)
        _, (name, _) = records.decode((await race.until_an_errand_is_posted()).errand)
        await race.outcome()
        assert name in world.objects.stored
        await collect(race.quick[0])
        assert name not in world.objects.stored

    simulate(0, story, [(errands, "MOST_BYTES", 0)])


def test_a_process_with_little_memory_leaves_a_large_errand_to_its_holder():
    async def story(world):
        race = await Race.begin(world, "remove", 1)
        await race.until_an_errand_is_posted()
        assert isinstance(await race.outcome(), Commit) and not decoded

    decoded = []
    little = (memory, "spare_bytes", lambda: 100), (wire, "decode_request", lambda *it: decoded.append(it))
    simulate(0, story, [(errands, "MOST_BYTES", 0), *little])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other process has room to do its work")
def test_the_wait_for_a_large_errand_does_not_grow_where_memory_is_short():
    async def story(world):
        race = await Race.begin(world, "remove", 1)
        await race.outcome()
        assert max(race.waits) <= 4

    simulate(0, story, [(errands, "MOST_BYTES", 0), (memory, "spare_bytes", lambda: 100)])
