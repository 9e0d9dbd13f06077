"""A new branch reads only its source, and guesses that its name and its op id are free."""

import pytest
from history import History
from world import EAGER_PARKING, simulate

from hedgerow.api.outcomes import Failure
from hedgerow.collect.parking import Parker
from hedgerow.collect.routine import Collector
from hedgerow.engine.operations import operation
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.format import records
from hedgerow.service import messages


def tell(scene, settings=()):
    """`ours` guesses, and has read nothing yet. `theirs` has made `main`, and `taken` from it."""

    async def story(world):
        ours, theirs = await world.start(), await world.start(is_home=True)
        ours.engine.recall.seconds = 1000
        history = History(world, [theirs])
        await history.branch("main")
        await history.branch("taken", "main")
        await history.add("taken", {"a": 0})
        await scene(history, ours, theirs)
        await history.verify()

    simulate(0, story, settings)


async def until_gone(history, theirs, key):
    collector, parker = Collector(theirs.engine), Parker(theirs.engine)
    for number in range(12):
        await collector.round()
        await parker.round()
        await history.add("main", {f"s{number}": 0})
        if key not in history.world.refs.entries:
            return
    raise TimeoutError(key)


async def starts_at_the_head_of_now(history, ours, _):
    for number in range(3):
        head = await history.add("main", {f"s{number}": 0})
        assert (await history.branch(f"job{number}", "main", on=ours)).head == head.id


async def finds_the_name_taken(history, ours, _):
    assert isinstance(await history.branch("taken", "main", on=ours), Failure)


async def finds_the_name_parked(history, ours, theirs):
    await until_gone(history, theirs, records.REF + "taken")
    await finds_the_name_taken(history, ours, theirs)


async def finds_the_name_parked_since_its_read(history, ours, theirs):
    async def park(method, *_):
        if method == "commit":
            ours.before_call = None
            parked.append(await until_gone(history, theirs, records.REF + "taken"))

    ours.before_call, parked = park, []
    await finds_the_name_taken(history, ours, theirs)
    assert parked


async def replays_an_archived_op_id(history, ours, theirs):
    first = await theirs.request(request := messages.CreateRef("branch", "job", "main", op_id="old"))
    await history.delete("job")
    await until_gone(history, theirs, records.OP + "old")
    assert await ours.request(request) == first
    assert records.REF + "job" not in history.world.refs.entries


@pytest.mark.parametrize(
    ("scene", "settings"),
    [
        (starts_at_the_head_of_now, ()),
        (finds_the_name_taken, ()),
        (finds_the_name_parked, EAGER_PARKING),
        (
            finds_the_name_parked_since_its_read,
            [*EAGER_PARKING, (operation.Run, "take_leases", lambda _: None)],
        ),
        (replays_an_archived_op_id, ()),
    ],
)
def test_a_fork(scene, settings):
    tell(scene, settings)


async def _nothing(*_):
    return {}


@pytest.mark.parametrize(
    ("scene", "planted"),
    [
        (finds_the_name_parked, [*EAGER_PARKING, (SortedTables, "get", _nothing)]),
        (replays_an_archived_op_id, [(Attempt, "confirmation", _nothing)]),
    ],
)
def test_a_planted_bug_is_caught(scene, planted):
    with pytest.raises(AssertionError):
        tell(scene, planted)
