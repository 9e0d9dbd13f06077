"""An operation on a branch that its process has just changed does not read first. Its outcome is as of now."""

import pyarrow as pa
import pytest
from history import History
from world import simulate

from hedgerow.api.access import OWNER
from hedgerow.api.outcomes import Commit, Failure
from hedgerow.collect.routine import Collector
from hedgerow.engine.data.recall import Lookups
from hedgerow.engine.operations.operation import Attempt, Intent, perform
from hedgerow.errors import NotFound, OpIdReused
from hedgerow.service import messages


def tell(scene):
    """`ours` has made `main` and `side`, and written to both. Only `theirs` reads before each operation."""

    async def story(world):
        ours, theirs = await world.start(), await world.start(is_home=True)
        ours.engine.recall.seconds = 1000
        history = History(world, [ours])
        await history.branch("main")
        await history.add("main", {"a": 0})
        await history.branch("side", "main")
        await history.add("side", {"b": 0})
        await scene(history, ours, theirs)
        await history.verify()

    simulate(0, story)


def test_a_cycle_reads_the_refs_once():
    async def scene(history, ours, theirs):
        async def note(method, *args):
            reads.extend(args[:1] if method == "get" and not args[0].startswith(("0", "log")) else [])

        for process in ours, theirs:
            process.before_call = note
        for name in "first", "second":
            reads = []
            await history.branch(name, "main")
            await history.add(name, {name: 0})
            assert (await history.merge(name, "main")).added == 1
            assert (await history.delete(name, force=False)).action == "delete"
        assert [key for key in reads if not key.startswith("pack/")] == ["epoch"]

    tell(scene)


async def merges_what_another_has_written(history, _, theirs):
    ahead = await history.add("side", {"c": 0}, on=theirs)
    assert (await history.merge("side", "main")).parents[1] == ahead.id


async def keeps_what_another_has_written(history, _, theirs):
    await history.merge("side", "main")
    await history.add("side", {"c": 0}, on=theirs)
    assert isinstance(await history.delete("side", force=False), Failure)


async def attaches_to_what_another_has_written(history, _, theirs):
    await history.add("side", {"c": 0}, on=theirs)
    assert (await history.attach("side", {"c": 1})).added == 1


async def finds_the_head_of_now(history, ours, theirs):
    ahead = await history.add("side", {"c": 0}, on=theirs)
    assert (await ours.request(messages.CreateRef("branch", "side", None, True, op_id="x"))).head == ahead.id


async def merges_into_the_branch_that_has_the_name_now(history, _, theirs):
    await history.delete("main", on=theirs)
    await history.branch("main", on=theirs)
    assert (await history.merge("side", "main")).added == 2


async def records_a_second_merge_beside_the_first(history, ours, theirs):
    await history.branch("other", "main", on=theirs)
    await history.merge("side", "other", on=theirs)
    assert isinstance(await history.merge("side", "main"), Commit)
    (record,) = (history.world.refs.entries[key].value for key in history.world.refs.under("merged/side"))
    assert b"main" in record and b"other" in record


async def replays_in_place_of_any_other_answer(history, ours, theirs):
    async def fails(_):
        raise LookupError

    intent = Intent(OWNER.admit(messages.Protect("main", True, op_id="x")), "x", b"")
    told = await perform(theirs.engine, intent, [], lambda it: it.settle(Failure.of(NotFound("it"))))
    assert await perform(ours.engine, intent, ["side"], fails) == told


async def finds_an_archived_op_id(history, ours, theirs):
    await theirs.request(messages.CreateRef("pin", "pin", "main", op_id="old"))
    while history.world.refs.under("op/old"):
        await Collector(theirs.engine).round()
    await history.branch("new", "main")
    try:
        await ours.request(messages.ImportRows("new", op_id="old"), pa.table({"id": ["c"], "x": [0]}))
    except OpIdReused:
        return
    raise AssertionError("the op id was used twice")


@pytest.mark.parametrize(
    "scene",
    [
        merges_what_another_has_written,
        keeps_what_another_has_written,
        attaches_to_what_another_has_written,
        finds_the_head_of_now,
        merges_into_the_branch_that_has_the_name_now,
        records_a_second_merge_beside_the_first,
        replays_in_place_of_any_other_answer,
        finds_an_archived_op_id,
    ],
)
def test_a_guess_that_is_wrong(scene):
    tell(scene)


@pytest.mark.parametrize(
    "scene", [merges_what_another_has_written, finds_the_head_of_now, finds_an_archived_op_id]
)
def test_each_goes_wrong_unconfirmed(scene, monkeypatch):
    async def nothing(*_):
        return {}

    monkeypatch.setattr(Attempt, "confirmation", nothing)
    with pytest.raises(AssertionError):
        tell(scene)


def test_an_op_id_is_looked_for_only_as_far_as_keys_have_left(monkeypatch):
    def noting(self, read, key, upto, start=Lookups.start):
        asked.append(upto)
        return start(self, read, key, upto)

    async def scene(history, _, theirs):
        await Collector(theirs.engine).round()
        await history.pin("first", "main", on=theirs)
        assert not any(asked)
        await Collector(theirs.engine).round()
        await history.pin("second", "main", on=theirs)
        assert any(asked) and not history.world.refs.under("op/op0")

    asked = []
    monkeypatch.setattr(Lookups, "start", noting)
    tell(scene)
