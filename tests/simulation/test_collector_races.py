"""One party stops at each of its calls to storage in turn, while another acts."""

import asyncio
from functools import partial
from itertools import count

import pytest
from history import History, collect
from stopping import stop_at_every_call
from world import NO_INLINE_PACKS, simulate

from hedgerow.api.outcomes import Commit
from hedgerow.collect import epochs, full, keys
from hedgerow.collect.routine import Collector
from hedgerow.engine.coordination.lease import Lease
from hedgerow.errors import NotFound
from hedgerow.format import records
from hedgerow.service import messages


class Lab:
    """A trunk, a branch `z` with a commit of its own, and the two commits of a branch deleted by force."""

    @classmethod
    async def open(cls, world):
        self = cls()
        self.world = world
        self.other, self.subject = await world.start(), await world.start()
        self.history = history = History(world, [self.other])
        await history.branch("main")
        for step in range(7):
            await history.add("main", {"a": 0, f"m{step}": step})
        for name in ("z", "dropped"):
            await history.branch(name, "main")
        await history.add("z", {"z": 1})
        self.dropped = [(await history.add("dropped", {f"d{step}": step})).id for step in range(2)]
        await history.delete("dropped")
        return self

    async def rounds(self, times, process=None):
        collector = Collector((process or self.other).engine)
        for _ in range(times):
            await collector.round()
            await collector.park()

    async def verify(self):
        await self.history.verify()


at_every_call = partial(stop_at_every_call, Lab.open)


def full_collection(lab):
    return collect(lab.subject)


def routine_rounds(lab):
    return lab.rounds(3, lab.subject)


async def name_by_id_and_hop(lab):
    await lab.history.branch("a", "z")
    await lab.history.delete("z")
    await lab.history.pin("pin", lab.dropped[0])


async def build_on_an_id_then_drop_it(lab):
    """The new commit has no ref either, but it can be pinned for as long as it is not in doubt."""
    await lab.history.branch("b", lab.dropped[1])
    await lab.history.add("b", {"b": 1})
    await lab.history.delete("b")


async def write_and_collect(lab):
    await lab.history.add("main", {"a": 0, "late": 1})
    await lab.rounds(3)
    await collect(lab.other)
    await lab.history.pin("pin", lab.dropped[1])


@pytest.mark.parametrize("meanwhile", [name_by_id_and_hop, build_on_an_id_then_drop_it, write_and_collect])
def test_a_full_collection_pauses(meanwhile):
    at_every_call(full_collection, meanwhile, stride=2)


def test_a_full_collection_crashes():
    at_every_call(full_collection, name_by_id_and_hop, crash=True, stride=2)


@pytest.mark.parametrize("crash", [False, True])
def test_a_routine_collector_stops(crash):
    at_every_call(routine_rounds, write_and_collect, crash, stride=3)


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize(
    "operation",
    [
        pytest.param(lambda lab, how: lab.history.add("main", {"a": 0, "new": 1}, **how), id="import"),
        pytest.param(lambda lab, how: lab.history.merge(lab.dropped[1], "main", **how), id="merge by id"),
        pytest.param(lambda lab, how: lab.history.merge("z", "main", **how), id="merge"),
    ],
)
def test_a_writer_stops_across_several_collections(operation, crash):
    async def meanwhile(lab):
        await lab.history.delete("z")
        await write_and_collect(lab)

    at_every_call(lambda lab: operation(lab, {"on": lab.subject, "tries": 1}), meanwhile, crash)


def test_a_pin_of_a_ref_that_is_deleted_mid_scan_keeps_its_commits():
    """The pin reads `z` after packs are condemned, and lands only after the collector has decided."""

    async def story(world):
        lab, forking = await Lab.open(world), []
        forker, decided = await world.start(), asyncio.Event()

        async def hold_commit(method, *_):
            if method == "commit":
                await decided.wait()

        async def interfere(method, *args):
            """The first mark misses the commit, as it moves behind the scan and back."""
            if method == "scan" and args[0].startswith(records.REF + "main"):
                await lab.history.branch("a", "z")
                await lab.history.delete("z")
                lab.subject.before_call = hop_back

        async def hop_back(method, *args):
            if method == "commit":
                await lab.history.branch("z", "a")
                await lab.history.delete("a")
                lab.subject.before_call = fork_and_delete

        async def fork_and_delete(method, *args):
            if method == "scan" and args[0].startswith(records.REF + "main") and not forking:
                forker.before_call = hold_commit
                forking.append(asyncio.create_task(lab.history.pin("pin", "z", on=forker)))
                await asyncio.sleep(0.2)
                await lab.history.delete("z")

        lab.subject.before_call = interfere
        await collect(lab.subject)
        decided.set()
        assert (await forking[0]).name == "pin"
        await lab.history.verify()

    simulate(0, story)


def test_a_retry_of_orphaned_bytes_survives_the_orphans_collection():
    async def story(world):
        lab = await Lab.open(world)
        await collect(lab.other)

        async def crash_before_landing(method, *args):
            lab.subject.alive &= not (method == "commit" and "ref/main" in args[1])

        lab.subject.before_call = crash_before_landing
        before = set(world.objects.stored)
        assert await lab.history.add("main", {"new": 1}, on=lab.subject, tries=1) is None
        left = set(world.objects.stored) - before
        assert len(left) == 2
        assert (await lab.other.request(*list(lab.history.asked.values())[-1])).added == 1
        await lab.rounds(2)
        assert left.isdisjoint(world.objects.stored)
        await lab.history.verify()

    simulate(0, story, NO_INLINE_PACKS)


def test_leftovers_and_strays_go_by_themselves_although_the_first_collector_dies():
    async def story(world):
        lab = await Lab.open(world)
        for rank, process in enumerate([lab.subject, lab.other]):
            lab.running = asyncio.create_task(Collector(process.engine).run(rank))
        await asyncio.sleep(100)
        lab.subject.alive = False
        epoch = records.decode(world.refs.entries[records.EPOCH].value)[0]
        strays = {f"{number:08x}{'0' * 40}" for number in (1, epoch)}
        world.objects.stored |= dict.fromkeys(strays, b"")
        await asyncio.sleep(15 * 60)
        assert strays.isdisjoint(world.objects.stored)
        assert (await lab.other.request(messages.Describe(lab.dropped[1]))).rows == 10

    simulate(0, story)


def test_a_slow_write_is_not_starved_by_a_loop_of_collections():
    async def story(world):
        lab = await Lab.open(world)
        attempts = count()

        async def upload_slowly(method, *args):
            if method == "put" and args[1].startswith(b"hedgerow segment"):
                next(attempts)
                await asyncio.sleep(300)

        lab.subject.before_call = upload_slowly
        lab.running = asyncio.create_task(Collector(lab.other.engine).run())
        writing = asyncio.create_task(lab.history.add("main", {"slow": 1}, on=lab.subject, tries=1))
        while not writing.done():
            await collect(lab.other)
        assert isinstance(writing.result(), Commit)
        assert next(attempts) <= 3
        assert not world.refs.under(records.LEASE)

    simulate(0, story)


def test_op_records_stay_while_a_lease_holds_their_epoch_open():
    async def story(world):
        lab = await Lab.open(world)
        async with Lease(lab.subject.engine.refs) as lease:
            lease.hold(1)
            await lab.rounds(4)
            assert len(world.refs.under(records.OP)) == len(lab.history.asked)
        await lab.rounds(1)
        assert not world.refs.under(records.OP)
        await lab.history.verify()

    simulate(0, story)


def test_the_refs_stay_small_and_a_round_costs_only_what_is_new():
    async def story(world):
        lab = await Lab.open(world)
        history, collector, sizes, costs = lab.history, Collector(lab.other.engine), [], []
        for step in range(30):
            await history.branch("job", "main")
            await history.add("job", {f"j{step}": step})
            await history.branch("fork", "job")
            await history.delete("job")
            await history.merge("fork", "main")
            await history.delete("fork", force=False)
            calls = world.calls
            await collector.round()
            costs.append(world.calls - calls)
            sizes.append(len(world.refs.under(records.OP)))
        assert max(sizes) <= 7 + max(sizes[:1])
        assert max(costs[20:]) <= 1.5 * max(costs[3:10])
        assert len(world.refs.under(records.LOG)) <= 45 // 8 + 10
        await history.verify()
        assert len(world.refs.under(records.MERGED)) == 30, "the lines deleted by force keep a merge record"

    simulate(0, story)


def test_marks_of_lines_that_ended_merged_are_forgotten():
    async def story(world):
        lab = await Lab.open(world)
        history = lab.history
        await history.branch("fork", "z")
        await history.branch("second", "main")
        await history.merge("z", "main")
        await history.delete("z", force=False)
        await history.merge("fork", "second")
        assert len(world.refs.under(records.MERGED)) == 1
        await lab.rounds(1)
        assert not world.refs.under(records.MERGED)

    simulate(0, story)


def test_roots_are_kept_until_they_are_retired():
    async def story(world):
        lab = await Lab.open(world)
        engine = lab.other.engine
        name, guards, _ = await epochs.store_object(engine, b"derived")
        await keys.swap(engine.refs, guards, {"root/x": records.encode([[name], "more fields"])})
        await lab.rounds(3)
        await collect(lab.other)
        assert name in world.objects.stored
        await keys.swap(engine.refs, {}, {"root/x": None, records.RETIRED + name: b""})
        await lab.rounds(2)
        assert name not in world.objects.stored

    simulate(0, story)


def test_a_full_collection_starts_by_itself_once_enough_is_unheld(monkeypatch):
    monkeypatch.setattr(full, "DUE_BRANCHES", 1)

    async def story(world):
        lab = await Lab.open(world)
        lab.running = asyncio.create_task(Collector(lab.other.engine).run())
        await asyncio.sleep(60)
        with pytest.raises(NotFound, match="was collected"):
            await lab.other.request(messages.Describe(lab.dropped[0]))
        assert not world.refs.under(records.UNHELD)

    simulate(0, story)
