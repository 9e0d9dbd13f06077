"""Removals, detaches, replaced rows and reverts race with merges and collectors, under random faults.

HEDGEROW_SEEDS=1000 tries more seeds.
"""

import asyncio
from contextlib import suppress
from functools import partial

import pyarrow as pa
import pytest
from history import PATIENT, History
from msgspec.structs import replace
from plain_model import Content
from test_random_histories import SEEDS, Story, assert_no_surprises
from turns import Turn, in_any_order
from world import simulate

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.landing import batch
from hedgerow.engine.undoing import whole_commits
from hedgerow.errors import InvalidInput
from hedgerow.service import messages

SHORT_TAILS = [(batch, "SHARED_TAIL", 4), (batch, "PRIVATE_TAIL", 4)]


class UndoingHistory(History):
    """Each commit must be what the plain model makes of its parents."""

    def __init__(self, *args):
        super().__init__(*args)
        self.models, self.parents, self.denials = {}, {}, {}

    async def revert(self, commit_id, branch, **how):
        op_id = f"op{len(self.asked)}"
        try:
            return await self.do(messages.Revert, commit_id, branch, **how)
        except InvalidInput:
            self.denials[op_id] = self.world.loop.now
            raise

    async def _verify_content(self, process, commits):
        """A denied revert has no result, and its branch lacked some of the commit while it ran."""
        await super()._verify_content(process, commits)
        for op_id, end in self.denials.items():
            assert await process.request(messages.GetResult(op_id)) is None
            request = self.asked[op_id][0]
            heads = await self._heads(process, request.target, self.times[op_id][0], end)
            assert not all(
                self.models.get(head, Content()).has_had(*self._around(request.commit)) for head in heads
            ), f"{request} was denied"

    async def _heads(self, process, branch, start, end):
        """Those that a branch may have had between two times."""
        moves = {}
        for op_id, (request, _) in self.asked.items():
            if request.target == branch and self.times[op_id][0] <= end:
                match await process.request(messages.GetResult(op_id)):
                    case Commit(id=head) | RefOutcome(action="branch", head=head):
                        moves[op_id] = head
        latest = max((self.times[each][0] for each in moves if self.times[each][1] <= start), default=0)
        return [head for op_id, head in moves.items() if self.times[op_id][1] > latest]

    def _around(self, commit_id):
        return self.models.get(self.parents[commit_id], Content()), self.models[commit_id]

    def _expected(self, commit, turn, head, *source):
        request, data = self.asked[commit.op_id]
        given = {} if data is None else {row.pop("id"): row for row in data.to_pylist()}
        match request:
            case messages.ImportRows():
                return head.imported(given, request.replace, turn, request.restore)
            case messages.Attach():
                values = {(id, "p", "k"): row["k"] for id, row in given.items()}
                return head.attached(values, request.policy == "replace", turn)
            case messages.Merge():
                return head.merged(*source, None if request.policy == "merge" else request.policy, turn)
            case messages.Remove():
                return head.without(lambda place: place.id in given and not place.key, turn)
            case messages.Detach():
                return head.without(lambda p: p.key and (request.from_all or p.id in given), turn)
        assert head.has_had(*self._around(request.commit)), f"{request} was not denied"
        return head.reverted(*self._around(request.commit), turn)

    def _content(self, commit, contents):
        parents = [self.models.get(parent, Content()) for parent in commit.parents]
        turn = Turn(*self.times[commit.op_id], commit.time)
        content = parents[0].explaining(commit, in_any_order(self._expected, commit, turn, *parents))
        self.models[commit.id], self.parents[commit.id] = content, commit.parents[0]
        content.line = self.asked[commit.op_id][0].target
        cells = content.values.items()
        return {("p/k", id) if key else ("x", id): v if key else dict(v)["x"] for (id, _, key), v in cells}


class UndoingStory(Story):
    def __init__(self, world):
        super().__init__(world)
        self.history = UndoingHistory(world, self.processes)

    async def worker(self, name):
        history, random = self.history, self.random
        for cycle in range(5):
            branch, tries = f"{name}{cycle % 3}", random.choice([1, PATIENT, PATIENT])
            await history.branch(branch, "main")
            for _ in range(random.randint(1, 4)):
                self.note(await self.write(random.choice([branch, "main"]), tries=tries))
                await self.rest(0.1)
            if random.random() < 0.7:
                policy = random.choice(["merge", "into", "source"])
                self.note(await history.do(messages.Merge, branch, "main", policy, tries=tries))
            await history.delete(branch, force=random.random() < 0.8)

    async def write(self, branch, **how):
        """A revert may be of a commit that the branch never had, and that is being collected."""
        history, random, cells = self.history, self.random, self.cells(range(10))
        ids = pa.table({"id": list(cells)})
        match random.randrange(9):
            case 0:
                return await history.add(branch, cells, **how)
            case 1:
                rows = ids.append_column("x", [list(cells.values())])
                rows = rows.append_column(
                    "payload", pa.array([random.choice([None, b"other"])] * 2, pa.binary())
                )
                kind = partial(messages.ImportRows, restore=rows["payload"].null_count == 0)
                return await history.do(kind, branch, True, data=rows, **how)
            case 2:
                return await history.do(messages.Remove, branch, data=ids, **how)
            case 3:
                return await history.do(
                    messages.Detach, branch, "p", None, random.random() < 0.3, data=ids, **how
                )
            case 4 | 5 if self.commits:
                with suppress(InvalidInput):  # The history judges that.
                    return await history.revert(random.choice(self.commits[-8:]), branch, **how)
        data = ids.append_column("k", [list(cells.values())])
        return await history.do(
            messages.Attach, branch, "p", random.choice(["attach", "replace"]), data=data, **how
        )


class RoutesStory(UndoingStory):
    """Each worker reverts the merge of a fork, just as the fork's parent is merged with the same withdrawal."""

    async def worker(self, name):
        history, consent, job = self.history, f"{name}/consent", f"{name}/job"
        await history.add("main", {name: 0})
        await history.branch(consent, "main")
        await history.do(messages.Remove, consent, data=pa.table({"id": [name]}))
        await history.branch(job, consent)
        await history.add(job, {f"junk of {name}": 0})
        bad = await history.merge(job, "main")
        if name in "ab":
            await history.branch(fix := f"{name}/fix", "main")
            await history.do(messages.Revert, bad.id, fix)
        undoing = asyncio.create_task(
            history.merge(fix, "main") if name in "ab" else history.do(messages.Revert, bad.id, "main")
        )
        await self.rest(0.01)
        await asyncio.gather(history.merge(consent, "main"), undoing)


@pytest.mark.parametrize("seed", range(SEEDS // 6))
def test_a_revert_ends_no_withdrawal_that_is_merged_meanwhile(seed, caplog):
    simulate(seed, lambda world: RoutesStory(world).run())
    assert_no_surprises(caplog)


def run(seed, settings=()):
    return simulate(seed, lambda world: UndoingStory(world).run(), settings)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_promises_hold(seed, caplog):
    run(seed, SHORT_TAILS if seed % 2 else ())
    assert_no_surprises(caplog)


@pytest.mark.parametrize("verdict", ["was denied", "was not denied"])
def test_a_wrong_answer_about_a_whole_commit_is_caught(monkeypatch, verdict):
    async def careless(*_):
        if verdict == "was denied":
            raise InvalidInput("a revert needs its whole commit")

    monkeypatch.setattr(whole_commits, "require", careless)
    with pytest.raises(AssertionError, match=verdict):
        for seed in range(8):
            run(seed)


@pytest.mark.parametrize("dropped", [{"attaches": None}, {"counts": {}}], ids=["of rows", "of a key"])
def test_a_removal_that_overlooks_a_racing_attach_is_caught(monkeypatch, dropped):
    def careless(self, premises=Draft.premises):
        return replace(premises(self), **dropped)

    monkeypatch.setattr(Draft, "premises", careless)
    # The model must catch it, without the engine's own check of its counts.
    monkeypatch.setattr(Draft, "_check_counts", lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError):
        for seed in range(40):
            run(seed)
