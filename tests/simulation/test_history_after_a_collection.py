"""A sample's history, and what may be merged, are the same after a branch has been collected."""

import pyarrow as pa
import pytest
from history import History, collect
from world import simulate

from hedgerow.api.access import OWNER
from hedgerow.engine.landing.batch import Proposal
from hedgerow.engine.undoing import whole_commits
from hedgerow.errors import NotFound
from hedgerow.format import records
from hedgerow.service import messages, questions
from hedgerow.service.changes import GetHistory
from hedgerow.service.registry import serve


async def ask(world, ref):
    """Of a process that has cached nothing."""
    process = await world.start()
    head = (await process.request(messages.Describe(ref))).id
    origins, _ = await serve(process.engine, None, OWNER, GetHistory(head, "a"), None)
    return origins, await process.request(messages.ListSampleCommits(ref, "a", True))


@pytest.fixture
def any_commit_reverts(monkeypatch):
    """As before format 5."""

    async def require_nothing(*_):
        pass

    monkeypatch.setattr(whole_commits, "require", require_nothing)


@pytest.mark.parametrize("on", ["main", "a branch that main merges"])
def test_a_row_that_a_revert_brought_from_another_branch(any_commit_reverts, on):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"z": 0})
        await history.branch("side", "main")
        await history.branch("a branch that main merges", "main")
        written = await history.add("side", {"a": 1})
        removal = await history.do(messages.Remove, "side", data=pa.table({"id": ["a"]}))
        await history.do(messages.Revert, removal.id, on)
        await history.add("main", {"later": 0})
        await history.merge("a branch that main merges", "main")
        await history.delete("side")
        origins, commits = before = await ask(world, "main")
        assert written in commits
        assert written in [origin.commit for origin in origins]
        await collect(process)
        with pytest.raises(NotFound, match="collected"):
            await process.request(messages.Describe(written.id))
        assert await ask(world, "main") == before

    simulate(0, story)


def test_a_corrected_row_that_a_revert_brought_from_another_branch(any_commit_reverts):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.branch("side", "main")
        await history.add("side", {"a": 1})
        written = await history.do(messages.ImportRows, "side", True, data=pa.table({"id": ["a"], "x": [2]}))
        removal = await history.do(messages.Remove, "side", data=pa.table({"id": ["a"]}))
        await history.do(messages.Revert, removal.id, "main")
        await history.delete("side")
        origins, _ = before = await ask(world, "main")
        assert written in [origin.commit for origin in origins]
        await collect(process)
        assert await ask(world, "main") == before

    simulate(0, story)


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_merge_is_judged_the_same_once_the_branch_of_a_reverted_merge_is_collected(
    monkeypatch, is_of_an_earlier_release
):
    if is_of_an_earlier_release:
        monkeypatch.setattr(Proposal, "kept_packs", lambda _: [])

    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.branch("job", "main")
        await history.add("job", {"a": 1, "b": 2})
        await history.branch("side", "main")
        await history.branch("fork", "job")
        await history.do(messages.Revert, (await history.merge("job", "side")).id, "fork")
        await history.add("job", {"c": 3})
        await history.delete("side")
        before = await history.merge("job", "fork")
        await collect(process)
        after = await history.merge("job", "fork", on=await world.start())
        assert after == before
        assert "revert that commit" in str(after)

    simulate(0, story)


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
@pytest.mark.parametrize(("source", "target"), [("job", "fork"), ("fork", "main")])
def test_it_is_judged_the_same_if_the_reverted_merge_had_brought_nothing(
    monkeypatch, is_of_an_earlier_release, source, target
):
    """Only the named branch's further work is refused, unless the revert did not keep the merge, which says that."""
    if is_of_an_earlier_release:
        monkeypatch.setattr(Proposal, "kept_packs", lambda _: [])

    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.branch("job", "main")
        await history.add("job", {"a": 1})
        for name in "side", "fork":
            await history.branch(name, "job")
        await history.do(messages.Revert, (await history.merge("job", "side")).id, target)
        await history.add(source, {"c": 3})
        await history.delete("side")
        await history.branch("twin", target)
        answers = [await history.merge(source, target)]
        await collect(process)
        answers.append(await history.merge(source, "twin", on=await world.start()))
        assert ["revert that commit" in str(each) for each in answers] == [
            source == "job" or is_of_an_earlier_release
        ] * 2

    simulate(0, story)


def test_it_is_judged_the_same_if_the_merged_commit_is_collected_too(any_commit_reverts, monkeypatch):
    """That changed nothing, so it stood for the commit that the source has."""
    monkeypatch.setattr(Proposal, "kept_packs", lambda _: [])

    async def story(world):
        history = History(world, [process := await world.start()])
        for name in "main", "job", "side":
            await history.branch(name)
        await history.add("job", {"a": 1})
        await history.branch("source", "job")
        await history.add("job", {"a": 1})
        await history.do(messages.Revert, (await history.merge("job", "side")).id, "main")
        for name in "job", "side":
            await history.delete(name)
        await history.branch("twin", "main")
        answers = [await history.merge("source", "main")]
        await collect(process)
        answers.append(await history.merge("source", "twin", on=await world.start()))
        assert ["revert that commit" in str(each) for each in answers] == [False] * 2

    simulate(0, story)


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_process_that_has_cached_only_a_reverted_merge_goes_on_merging(
    monkeypatch, is_of_an_earlier_release
):
    if is_of_an_earlier_release:
        monkeypatch.setattr(Proposal, "kept_packs", lambda _: [])

    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0, "b": 0})
        for name in "staging", "good", "bad":
            await history.branch(name, "main")
        await history.add("staging", {"s": 0})
        await history.attach("good", {"b": 1})
        await history.attach("bad", {"a": 2})
        staged = await history.merge("bad", "staging")
        await history.merge("bad", "main")
        await history.do(messages.Revert, staged.id, "main")
        await (reader := await world.start()).engine.commits.get(staged.id)
        await history.delete("staging")
        await collect(process)
        assert (await history.merge("good", "main", on=reader)).added == 1

    simulate(0, story)


def test_a_row_whose_op_record_an_earlier_release_lost():
    async def story(world):
        history = History(world, [await world.start()])
        await history.branch("main")
        await history.branch("job", "main")
        written = await history.add("job", {"a": 1})
        await history.add("main", {"z": 0})
        await history.merge("job", "main")
        before, _ = await ask(world, "main")
        world.refs.commit({}, {records.OP + written.op_id: None})
        assert (await ask(world, "main"))[0] == before

    simulate(0, story)


@pytest.mark.parametrize("seed", range(3))
def test_past_rows_are_those_of_the_commit_before_and_after_a_collection(seed):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        for name, texts in ("lost", ["never"]), ("job", ["first", "second"]):
            await history.branch(name, "main")
            for text in texts:
                await history.do(
                    messages.ImportRows, name, True, data=pa.table({"id": ["a"], "text": [text]})
                )
        head = (await history.merge("job", "main")).id
        await history.do(messages.ImportRows, "main", True, data=pa.table({"id": ["a"], "text": ["later"]}))
        for name in "lost", "job":
            await history.delete(name)
        for _ in range(2):
            request, engine = questions.PastRows(head, ["text"]), (await world.start()).engine
            _, found = await serve(engine, None, OWNER, request, pa.table({"id": ["a", "absent"]}))
            assert found["text"].to_pylist() == ["first", "second"]
            await collect(process)

    simulate(seed, story)
