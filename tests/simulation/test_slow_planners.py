"""How long one slow process may hold back the other writers of a branch."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pyarrow as pa
import pytest
from history import History
from world import Process, simulate

from hedgerow.api.access import OWNER
from hedgerow.api.outcomes import Commit, Failure, RefOutcome
from hedgerow.cluster.front.forwarding import ON_TRIAL, Deputy
from hedgerow.engine.landing.reservation import RESERVED
from hedgerow.engine.operations.allowance import briefly, here_or_by_deputy
from hedgerow.errors import HedgerowError, Unavailable, Unreached
from hedgerow.service import messages
from hedgerow.service.registry import serve

ROWS = [f"r{number}" for number in range(2000)]
REQUESTS = {
    "remove": (messages.Remove("main", op_id="slow"), pa.table({"id": ["gone"]})),
    "merge": (messages.Merge("large", "main", "merge", op_id="slow"), None),
    "protect": (messages.Protect("main", False, op_id="slow"), None),
    "delete": (messages.DeleteBranch("main", True, op_id="slow"), None),
}


async def race(world, kind, call_seconds, deputy, pause_seconds=0.5, expected=Commit | RefOutcome):
    """The slow request's outcome and seconds, and the longest wait of the writes that keep overtaking it."""
    quick, slow = await world.start(is_home=True), await world.start()
    history, waits, rows = History(world, [quick]), [], iter(ROWS)
    await history.branch("main")
    await history.add("main", dict.fromkeys(["gone", *ROWS], 0))
    await history.attach("main", {"gone": 0})
    await history.branch("large", "main")
    await history.attach("large", dict.fromkeys(ROWS, 1))
    slow.before_call, slow.deputy = lambda *_: asyncio.sleep(call_seconds), deputy(quick)
    start, asking = world.loop.now, asyncio.create_task(slow.request(*REQUESTS[kind]))
    while not asking.done():
        began = world.loop.now
        await history.attach("main", {next(rows): 1})
        waits.append(world.loop.now - began)
        await asyncio.sleep(pause_seconds)
    assert isinstance(await asking, expected)
    assert await quick.request(*REQUESTS[kind]) == await asking
    return world.loop.now - start, max(waits)


@pytest.mark.parametrize("call_seconds", [0.1, 0.3, 1])
@pytest.mark.parametrize("kind", REQUESTS)
def test_a_slow_process_lands_its_work_and_holds_no_write_for_over_three_seconds(kind, call_seconds):
    _, longest_wait = simulate(0, lambda world: race(world, kind, call_seconds, lambda quick: quick))
    assert longest_wait <= 3


class Failing:
    def __init__(self, error, after=None):
        self.error, self.after = error, after

    async def _serve(self, *request):
        if self.after:
            await self.after._serve(*request)
        raise self.error("it failed")


@pytest.mark.parametrize("deputy", [None, *map(Failing, [Unreached, Unavailable, HedgerowError])])
@pytest.mark.parametrize("kind", REQUESTS)
def test_it_lands_without_a_deputy_too(kind, deputy):
    simulate(0, lambda world: race(world, kind, 1, lambda _: deputy))


@pytest.mark.parametrize("kind", REQUESTS)
def test_it_has_the_recorded_outcome_if_the_deputy_landed_it_and_then_failed(kind):
    simulate(0, lambda world: race(world, kind, 1, lambda quick: Failing(Unavailable, after=quick)))


@pytest.mark.parametrize("call_seconds", [3, 10])
def test_without_the_leaders_front_a_wait_does_not_grow_though_no_node_is_quick(call_seconds):
    """Of the six other nodes only the one that is asked last answers, and it needs more than a short reservation."""
    me, leader, *_ = nodes = [SimpleNamespace(name=name) for name in range(7)]
    asked = []

    def send(node, query, *_):
        asked.append(query)
        if len(asked) < 6:
            raise Unavailable("it is down") from ConnectionRefusedError()
        return int(ON_TRIAL.fullmatch(query)[1])

    async def serve_as_a_front(process, *request):
        async def by_deputy(needed_seconds):
            (deputy := Deputy(None, me, lambda: leader, lambda: nodes))._send = send
            third = await process.world.start()
            third.before_call = lambda *_: asyncio.sleep(0.3)
            granted_seconds = await deputy.serve("", *request, needed_seconds)
            return await briefly(partial(serve, third.engine, None, OWNER, *request), granted_seconds)

        here = partial(serve, process.engine, None, OWNER, *request)
        return await here_or_by_deputy(here, lambda: bool(process.deputy), by_deputy)

    story = partial(race, kind="remove", call_seconds=call_seconds, deputy=lambda quick: quick)
    _, longest_wait = simulate(0, story, [(Process, "_serve", serve_as_a_front)])
    assert len(asked) == 6 and longest_wait <= 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a front that reaches no other must do the work"
)
def test_a_slow_process_with_no_deputy_holds_no_write_for_over_three_seconds():
    _, longest_wait = simulate(0, lambda world: race(world, "remove", 1, lambda _: None))
    assert longest_wait <= 3


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", ["protect", "delete"])
def test_a_swap_outside_the_queue_gets_its_turn_on_a_busy_branch(kind, seed):
    async def story(world):
        seconds, longest_wait = await race(world, kind, 0.05, lambda _: None, pause_seconds=0)
        assert seconds < 2 and longest_wait < 1
        assert not world.refs.under(RESERVED)

    simulate(seed, story)


@pytest.mark.parametrize("seed", range(3))
def test_so_does_the_refusal_to_delete_a_busy_branch(seed, monkeypatch):
    monkeypatch.setitem(REQUESTS, "delete", (messages.DeleteBranch("main", False, op_id="slow"), None))

    async def story(world):
        seconds, longest_wait = await race(world, "delete", 0.05, lambda _: None, 0, expected=Failure)
        assert seconds < 2 and longest_wait < 1

    simulate(seed, story)
