"""A merge that has rivals fetches each small segment once and whole, and does not depend on that."""

import asyncio

import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.merging import reading_ahead
from hedgerow.errors import Unavailable


def merge_a_rerun(kind, is_later, value, settings=()):
    """Two jobs write the same cells. Returns the second merge's answer, and how many spans of objects it read."""

    async def story(world):
        ours, theirs, spans = await world.start(), await world.start(), []
        ours.engine.recall.seconds = 1000
        history = History(world, [theirs])
        await history.branch("main")
        await history.add("main", {"a": 0, "b": 0})
        await history.attach("main", {"a": 0})
        await history.branch("first", "main")
        await history.branch("second", "main", on=ours)
        write, cells = (history.add, ["c", "d"]) if kind == "rows" else (history.attach, ["b"])
        writes = [("first", 0, theirs), ("second", value, ours)]
        for branch, written, process in writes if is_later else reversed(writes):
            await write(branch, dict.fromkeys(cells, written), on=process)
        await history.merge("first", "main")
        await ours.engine.index.lacking(len(history.asked) - 4)

        async def note(method, *args):
            spans.extend(args[1:] if method == "get" and args[0] in world.objects.stored and args[-1] else ())

        ours.before_call = note
        answer = await history.merge("second", "main", on=ours)
        await history.verify()
        return (answer.added, answer.unchanged) if isinstance(answer, Commit) else answer.error, len(spans)

    return simulate(0, story, settings)


async def _fail(*_, **__):
    raise Unavailable("the request was lost")


async def _hang(*_, **__):
    await asyncio.sleep(1000)


@pytest.mark.parametrize("value", [0, 1], ids=["equal", "different"])
@pytest.mark.parametrize("is_later", [True, False], ids=["it knew its rival", "it did not"])
@pytest.mark.parametrize("kind", ["rows", "values"])
def test_it_saves_reads_and_changes_no_answer(kind, is_later, value):
    expected, usual_spans = merge_a_rerun(kind, is_later, value, [(reading_ahead, "start", lambda *_: None)])
    assert expected == ("Conflict" if value else (0, 2 if kind == "rows" else 1))
    answer, spans = merge_a_rerun(kind, is_later, value)
    assert answer == expected
    assert spans < usual_spans or (kind, value, spans) == ("rows", 0, usual_spans)  # Twins are never read.
    for trouble in _fail, _hang:
        assert merge_a_rerun(kind, is_later, value, [(Segments, "read_ahead", trouble)])[0] == expected
