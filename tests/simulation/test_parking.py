"""Parking must be invisible: every answer about a name is held to a plain model, while collectors park all they can."""

import asyncio
import math
from dataclasses import dataclass

import pytest
from history import PATIENT, History, collect
from test_collector_races import Lab, at_every_call
from test_random_histories import SEEDS, Story, assert_no_surprises
from world import EAGER_PARKING, simulate

from hedgerow.api.outcomes import Commit, Failure, RefOutcome
from hedgerow.collect import epochs, parking
from hedgerow.collect.routine import Collector
from hedgerow.engine.branching import naming
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.operations import directory
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.service import messages


async def listing(process):
    found = []
    while page := await process.request(messages.ListRefs(found[-1].name if found else "", True)):
        found += page
    return found


def error_of(outcome):
    return outcome.error if isinstance(outcome, Failure) else None


@dataclass
class Expected:
    head: str
    merged: bool = True


class Names(Story):
    """Each worker also has names of its own, which it leaves idle for long, and all compete for some pins."""

    def __init__(self, world):
        super().__init__(world)
        self.pinned = set()

    async def ask(self, question):
        for _ in range(PATIENT):
            try:
                return await question(self.random.choice(self.processes))
            except Unavailable:
                await asyncio.sleep(0.3)
        raise AssertionError("it is never answered")

    async def worker(self, name):
        model = {}
        for step in range(25):
            await self.rest(1.5)
            await self.act(f"{name}/{self.random.randrange(3)}", model, f"{name}{step}")
            if step % 3 == 0:
                listed = await self.ask(listing)
                assert [ref.name for ref in listed] == sorted({ref.name for ref in listed})
                mine = {r.name: Expected(r.head, r.merged) for r in listed if r.name.startswith(f"{name}/")}
                assert mine == model
            if step % 4 == 0:
                pin = f"contested{self.random.randrange(6)}"
                if error_of(await self.history.pin(pin, "main")) != "AlreadyExists":
                    assert pin not in self.pinned
                    self.pinned.add(pin)

    async def act(self, branch, model, row):
        history, known = self.history, model.get(branch)
        action = self.random.choice(["make", "make", "add", "add", "merge", "merge by id", "delete", "force"])
        kind = await self.ask(lambda process: process.request(messages.GetRef(branch)))
        assert kind == (known and "branch")
        if action == "make":
            outcome = await history.branch(branch, "main")
            assert error_of(outcome) == (known and "AlreadyExists")
            model[branch] = known or Expected(outcome.head)
        elif not known:
            assert error_of(await history.add(branch, {row: 0})) == "NotFound"
        elif action == "add":
            commit = await history.add(branch, {row: 0})
            assert commit.parents == (known.head,)
            model[branch] = Expected(commit.id, merged=False)
        elif action.startswith("merge"):
            commit = await history.merge(branch if action == "merge" else known.head, "main")
            assert commit.parents[1] == known.head
            known.merged = True
        elif action == "force" or known.merged:
            assert (await history.delete(branch, force=action == "force")).head == model.pop(branch).head
        else:
            assert error_of(await history.delete(branch, force=False)) == "NotMerged"


def run(seed):
    simulate(seed, lambda world: Names(world).run(), EAGER_PARKING)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_names_keep_their_promises(seed, caplog):
    run(seed)
    assert_no_surprises(caplog)


async def _all_closed(_):
    return Fence(10**9, 0)


async def make_while_a_rival_is_parked(world):
    lab, go = await Lab.open(world), asyncio.Event()

    async def hold_landing(method, *args):
        if method == "commit" and "ref/pin" in args[1]:
            await go.wait()

    lab.subject.before_call = hold_landing
    late = asyncio.create_task(lab.history.pin("pin", "z", on=lab.subject))
    await asyncio.sleep(3)
    assert isinstance(await lab.history.pin("pin", "main"), RefOutcome)
    await lab.rounds(4)
    go.set()
    assert error_of(await late) == "AlreadyExists"


def test_a_key_stays_while_an_operation_that_found_it_absent_can_land(monkeypatch):
    simulate(0, make_while_a_rival_is_parked, EAGER_PARKING)
    careless = type("Careless", (), {**vars(epochs), "oldest_open": _all_closed})
    with pytest.raises(AssertionError):
        simulate(0, make_while_a_rival_is_parked, [*EAGER_PARKING, (parking, "epochs", careless)])


async def park_everything(lab):
    await lab.rounds(3)
    assert not lab.world.refs.under(records.REF)


async def replace_z(lab):
    """Whatever was under way, the old `z` must not come back, nor its commit be lost."""
    old = await lab.history.delete("z")
    await lab.history.branch("kept", old.head)
    await lab.rounds(4)
    assert await directory.get(lab.other.engine, "z") is None
    made = await lab.history.branch("z", "main")
    await lab.rounds(3)
    await collect(lab.other)
    await asyncio.sleep(120)  # Whoever was paused has gone on by then.
    heads = {ref.name: ref.head for ref in await listing(lab.other)}
    assert (heads["kept"], heads["z"]) == (old.head, made.head)


@pytest.mark.parametrize("crash", [False, True])
def test_a_parking_collector_stops(crash):
    async def park(lab):
        parker = parking.Parker(lab.subject.engine)
        for step in range(4):
            await lab.history.branch(f"new{step}", "main")
            await epochs.open_next(lab.other.engine.refs)
            await parker.round()
            await epochs.close_before(
                lab.other.engine.refs, (await epochs.current(lab.other.engine.refs)).epoch
            )

    at_every_call(park, replace_z, crash, stride=3, settings=EAGER_PARKING)


@pytest.mark.parametrize(
    "operation",
    [
        pytest.param(lambda lab: lab.history.add("main", {"new": 1}, on=lab.subject), id="import"),
        pytest.param(lambda lab: lab.history.merge("z", "main", on=lab.subject), id="merge"),
        pytest.param(lambda lab: lab.history.pin("pin", "z", on=lab.subject), id="pin"),
        pytest.param(lambda lab: listing(lab.subject), id="list"),
    ],
)
def test_a_user_of_parked_refs_stops(operation):
    async def subject(lab):
        answer = await operation(lab)
        assert isinstance(answer, Commit | RefOutcome) or "main" in [ref.name for ref in answer]

    at_every_call(subject, replace_z, settings=EAGER_PARKING, prepare=park_everything)


def test_a_parked_branch_stays_gone_when_its_name_is_made_and_deleted_again():
    async def story(world):
        lab = await Lab.open(world)
        await park_everything(lab)
        await lab.history.delete("z")
        await lab.history.branch("z", "main")
        await lab.history.add("z", {"again": 1})
        await lab.history.delete("z")
        assert [ref.name for ref in await listing(lab.other)] == ["main"]

    simulate(0, story, EAGER_PARKING)


def test_the_ref_store_levels_off_although_no_branch_is_deleted():
    async def story(world):
        process = await world.start()
        history, collector = History(world, [process]), Collector(process.engine)
        await history.branch("main")
        names = [f"job/{world.random.random()}" for _ in range(100)]
        sizes = []
        for step, name in enumerate(names):
            await history.branch(name, "main")
            await history.add(name, {name: 0})
            await history.merge(name, "main")
            if step % 2:
                await collector.round()
                await collector.park()
                sizes.append(max(len(world.refs.under(prefix)) for prefix in (records.REF, records.MERGED)))
        assert max(sizes) == 10 + 2 * 2, "two rounds' worth are on their way out"
        assert {records.REF + name for name in ["main", *names[-9:]]} <= set(world.refs.under(records.REF))
        epoch = records.decode(world.refs.entries[records.EPOCH].value, type=records.Epoch)
        assert 1 <= len(epoch.parked) <= math.log2(len(names))
        listed = await listing(process)
        assert [ref.name for ref in listed] == sorted([*names, "main"])
        assert all(ref.merged for ref in listed[:-1])
        for name in names:
            assert isinstance(await history.delete(name, force=False), RefOutcome)
        for _ in range(3):
            await collector.round()
            await collector.park()
        assert world.refs.under(records.REF) == ["ref/main"]
        assert [ref.name for ref in await listing(process)] == ["main"]
        await history.verify()

    simulate(0, story, [*EAGER_PARKING, (parking, "MAX_RESIDENT", 10), (naming, "PAGE", 7)])
