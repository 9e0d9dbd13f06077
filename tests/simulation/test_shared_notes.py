"""Notes of detaches and reverts, in deep trees, beside crashes, racing merges, collectors and backups."""

import pyarrow as pa
import pytest
import test_backups
from in_bulk import IN_BULK
from test_random_histories import SEEDS, assert_no_surprises
from test_undoing_races import SHORT_TAILS, UndoingHistory, UndoingStory
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.notes import merge_notes, reverted
from hedgerow.format import tree
from hedgerow.format.notes import DETACHES, REVERTS
from hedgerow.service import messages

DEEP_TREES = [
    *SHORT_TAILS,
    (tree, "LEAF_NOTES", 1),
    (tree, "FANOUT", 2),
    (merge_notes, "MANY_NODES", 2),
]


class NotedHistory(UndoingHistory):
    """Each commit's notes must also name every detach, and every revert of a merge, that lies behind it."""

    async def _verify_content(self, process, commits):
        await super()._verify_content(process, commits)
        stored = process.engine.commits
        heads = [ref.head for ref in await process.request(messages.ListRefs("", False))]
        page, behind = await process.request(messages.ListCommits(heads, 2000, True)), {}
        for commit in sorted(page.commits, key=lambda commit: commit.time):
            behind[commit.id] = {commit.id}.union(*(behind[parent] for parent in commit.parents))
            detaches, reverts = {}, set()
            for each in sorted(filter(None, map(commits.get, behind[commit.id])), key=lambda it: it.time):
                match self.asked[each.op_id][0]:
                    case messages.Detach():
                        detaches[(await stored.get(each.id)).line] = each.op_id
                    case messages.Revert(commit=undone) if len(commits[undone].parents) > 1:
                        reverts.add(each.op_id)
            notes = (await stored.version(commit.id)).notes
            assert {line: note.op_id for line, note in (await notes.all(DETACHES)).items()} == detaches
            assert set(await notes.all(REVERTS)) == reverts


class NotedStory(UndoingStory):
    """Jobs detach, and are merged into the trunk or into a team's. Some merges are reverted, or even redone."""

    def __init__(self, world):
        super().__init__(world)
        self.history = NotedHistory(world, self.processes)

    async def worker(self, team):
        history, random, standing = self.history, self.random, []
        await history.branch(team, random.choice(["main", None]))
        for cycle in range(4):
            job, trunk = f"{team}{cycle}", random.choice(["main", team])
            await history.branch(job, random.choice([trunk, None]))
            await history.add(job, {job: cycle})
            await history.attach(job, {job: cycle})
            work = await history.do(messages.Detach, job, "p", None, False, data=pa.table({"id": [job]}))
            merge = await history.merge(job, trunk)
            await history.delete(job)
            if random.random() < 0.6:
                standing.append((work, trunk, await history.do(messages.Revert, merge.id, trunk)))
            assert isinstance(await history.merge(*random.sample(["main", team], 2)), Commit)
        for work, trunk, revert in standing:
            if is_redone := random.random() < 0.3:
                await history.do(messages.Revert, revert.id, trunk)
            assert isinstance(await history.merge(work.id, trunk), Commit) == is_redone


def run(seed, settings=()):
    simulate(seed, lambda world: NotedStory(world).run(), [*DEEP_TREES, *settings])


@pytest.mark.parametrize("seed", sorted({*range(SEEDS // 4), 17, 21}))
def test_no_note_is_lost(seed, caplog):
    run(seed, IN_BULK if seed % 2 else ())
    assert_no_surprises(caplog)


@pytest.mark.parametrize("seed", range(SEEDS // 12))
def test_nor_is_one_lost_by_a_backup(seed, caplog):
    test_backups.run(seed, DEEP_TREES + IN_BULK * (seed % 2), kind=NotedStory)
    assert_no_surprises(caplog)


async def _never(*_):
    return float("inf")


@pytest.mark.parametrize(
    "skip", [(merge_notes, "_depth_had"), (reverted, "_beginning")], ids=["depth", "time"]
)
def test_a_search_that_skips_too_much_is_caught(skip):
    with pytest.raises(AssertionError):
        run(0, [(*skip, _never)])
