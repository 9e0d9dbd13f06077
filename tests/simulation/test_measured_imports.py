"""Whatever lands while an import is planned, each of its rows shows the length of the payload that it has."""

from contextlib import suppress
from functools import partial
from itertools import count, takewhile

import pyarrow as pa
import pytest
from history import History
from world import simulate

from hedgerow.errors import Conflict
from hedgerow.service import messages

KEY = "import/duration"


def measured(op_id, **payloads):
    lengths = [float(len(each)) for each in payloads.values()]
    keys = {KEY: lengths, f"{KEY} supersedes": [False] * len(lengths)}
    request = messages.ImportRows("main", replace=True, is_measured=True, op_id=op_id)
    return request, pa.table({"id": list(payloads), "payload": list(payloads.values())} | keys)


RIVALS = {
    "rerun": measured("rival", a=b"a", b=b"bbb", c=b"cc"),
    "other audio": measured("rival", a=b"aaaa", b=b"bbbbb", c=b"cccccc"),
    "removal": (messages.Remove("main", op_id="rival"), pa.table({"id": ["a"]})),
}


@pytest.mark.parametrize("rival", RIVALS)
def test_a_rival_lands_before_each_call(rival):
    async def story(world, stop_at):
        paused, other, calls, met = await world.start(), await world.start(), count(), []
        await History(world, [paused]).branch("main")
        old = pa.table({"id": ["a", "b"], "payload": [b"a", b"b"]})
        await paused.request(messages.ImportRows("main", op_id="unmeasured"), old)

        async def land(*_):
            if next(calls) == stop_at:
                met.append(await other.request(*RIVALS[rival]))

        paused.before_call = land
        with suppress(Conflict):
            await paused.request(*measured("it", a=b"a", b=b"bbb", c=b"cc"))
        paused.before_call = None
        is_removed = bool(met) and rival == "removal"
        head = await other.request(messages.Describe("main"))
        ids = pa.table({"id": ["b"] if is_removed else ["a", "b"]})
        rows = (await other.request(messages.Get(head.id, ["payload", *head.counts]), ids)).to_pylist()
        if is_removed and head.rows == 1:
            assert rows == [{"payload": b"b"}]
        else:
            assert head.counts[KEY] == head.rows == 3 - is_removed
            assert [row[KEY] for row in rows] == [len(row["payload"]) for row in rows]
        return bool(met)

    assert list(takewhile(bool, (simulate(at, partial(story, stop_at=at)) for at in count())))
