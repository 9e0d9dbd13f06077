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
                tickets.append(await other.request(messages.BarTries("it", "job")))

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
