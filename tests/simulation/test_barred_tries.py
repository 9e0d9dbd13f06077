"""Once the tries of an op id are barred, none of them lands, however far it had got."""

from contextlib import suppress
from functools import partial
from itertools import count, takewhile

import pyarrow as pa
import pytest
from history import History
from msgspec.structs import replace
from world import simulate

from hedgerow.errors import Barred
from hedgerow.format import records
from hedgerow.service import messages
from hedgerow.service.fingerprints import fingerprint

OPERATIONS = {
    "import": (messages.ImportRows("job", op_id="it"), pa.table({"id": ["b"]})),
    "merge": (messages.Merge("job", "main", "merge", op_id="it"), None),
    "delete": (messages.DeleteBranch("job", True, op_id="it"), None),
}


@pytest.mark.parametrize("guesses", [False, True])
@pytest.mark.parametrize("kind", OPERATIONS)
def test_a_try_is_barred_before_each_of_its_calls(kind, guesses):
    request, data = OPERATIONS[kind]

    async def story(world, stop_at):
        paused, other, calls, tickets = await world.start(), await world.start(), count(), []
        paused.engine.recall.seconds = 60 * guesses
        history = History(world, [paused])
        await history.branch("main")
        await history.branch("job", "main")
        await history.add("job", {"a": 0})

        async def bar(*_):
            if next(calls) == stop_at:
                tickets.append(
                    await other.request(messages.BarTries("it", request.target, fingerprint(request, "")))
                )

        paused.before_call = bar
        with suppress(Barred):
            await paused.request(request, data)
        paused.before_call = None
        for ticket in filter(None, tickets):
            assert await other.request(messages.GetResult("it")) is None
            outcome = await other.request(replace(request, ticket=ticket), data)
            assert outcome == await paused.request(request, data)
            assert not world.refs.under(records.BARRED)
        return any(tickets)

    assert list(takewhile(bool, (simulate(at, partial(story, stop_at=at)) for at in count())))


def test_a_bar_for_one_ref_stops_no_try_on_another():
    request, data = OPERATIONS["import"]

    async def story(world):
        await History(world, [process := await world.start()]).branch("job")
        assert await process.request(messages.BarTries("it", "other", fingerprint(request, "")))
        assert (await process.request(request, data)).added == 1

    simulate(0, story)
