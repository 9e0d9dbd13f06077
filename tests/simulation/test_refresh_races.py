"""Results of `enrich` race with corrections, merges, reverts and collectors, under random faults.

At the end, each commit that is left must list exactly the values that the plain model finds stale in it.
"""

from contextlib import suppress

import plain_staleness as model
import pyarrow as pa
import pytest
from history import PATIENT, History
from test_random_histories import SEEDS, Story, assert_no_surprises
from world import simulate

from hedgerow.engine.reading import stale
from hedgerow.enrich.protocol import FindStale
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.service import messages

IDS = [f"s{i}" for i in range(4)]
FLAT = "flat"
"""A producer that gives one value for every input, so that merges must choose between bases."""


async def rows_at(process, ref):
    """No value is null here, so a row has the keys that are not."""
    described = await process.request(messages.Describe(ref))
    columns = pa.ipc.read_schema(pa.py_buffer(described.schema)).names
    table = await process.request(messages.Get(described.id, columns), pa.table({"id": IDS}))
    return described.id, [row | {"has": set(filter(row.get, row))} for row in table.to_pylist()]


async def stale_at(process, commit, producer):
    found = await process.request(FindStale(commit, producer, ("k",), with_ids=True, may_note=True))
    return sorted(found["id"].to_pylist())


class StaleHistory(History):
    refreshed = 0

    async def _verify_content(self, process, commits):
        for commit in commits.values():
            request = self.asked[commit.op_id][0]
            try:
                _, rows = await rows_at(process, commit.id)
            except NotFound:
                continue
            except Unavailable:
                assert self.world.refs.under("doubt/")
                continue
            for producer in model.INPUTS:
                assert await stale_at(process, commit.id, producer) == model.stale(rows, producer)
            flat = await stale_at(process, commit.id, FLAT)
            for row in (row for row in rows if f"{FLAT}/k" in row["has"] and row["id"] not in flat):
                assert (row["id"], row.get("asr/k")) in self.flattened, (
                    "it is fresh for an input that it never had"
                )
            if isinstance(request, messages.Attach) and request.policy == "fill" and request.producer != FLAT:
                _, before = await rows_at(process, commit.parents[0])
                changed = [
                    old["id"]
                    for old, new in zip(before, rows, strict=True)
                    if old["has"] != new["has"] or any(old[name] != new[name] for name in old)
                ]
                assert set(changed) <= set(model.due(before, request.producer)), "a fresh value gave way"
                assert not set(changed) & set(model.stale(rows, request.producer)), "a stale result landed"
                self.refreshed += len(set(changed) & set(model.stale(before, request.producer)))


class StaleStory(Story):
    def __init__(self, world):
        super().__init__(world)
        self.history = StaleHistory(world, self.processes)
        self.history.flattened = set()

    async def worker(self, name):
        history, random = self.history, self.random
        await history.do(messages.Attach, "main", "asr", "attach", data=pa.table({"id": IDS, "k": IDS}))
        for cycle in range(4):
            branch, tries = f"{name}{cycle % 3}", random.choice([1, PATIENT, PATIENT])
            await history.branch(branch, "main")
            for _ in range(random.randint(2, 6)):
                self.note(await self.write(random.choice([branch, "main"]), tries=tries))
                with suppress(Unavailable, NotFound):
                    await self.flatten(random.choice([branch, "main"]), tries=tries)
                await self.rest(0.1)
            if random.random() < 0.7:
                policy = random.choice(["merge", "into", "source"])
                self.note(await history.do(messages.Merge, branch, "main", policy, tries=tries))
            await history.delete(branch, force=random.random() < 0.8)

    async def write(self, branch, **how):
        history, random = self.history, self.random
        ids, texts = pa.table({"id": random.sample(IDS, 2)}), [random.choices("xyz", k=2)]
        match random.randrange(10):
            case 0:
                return await history.do(
                    messages.ImportRows, branch, True, data=ids.append_column("text", texts), **how
                )
            case 1:
                return await history.do(
                    messages.Attach, branch, "asr", "replace", data=ids.append_column("k", texts), **how
                )
            case 2 if self.commits:
                with suppress(InvalidInput):  # The branch has not had the commit.
                    return await history.do(messages.Revert, random.choice(self.commits[-8:]), branch, **how)
        with suppress(Unavailable, NotFound):
            return await self.fill(branch, random.choice(list(model.INPUTS)), **how)

    async def flatten(self, branch, **how):
        commit, rows = await rows_at(self.random.choice(self.processes), branch)
        if rows := [row for row in rows if "asr/k" in row["has"]]:
            self.history.flattened |= {(row["id"], row["asr/k"]) for row in rows}
            data = pa.Table.from_pylist([{"id": row["id"], "k": "flat"} for row in rows])
            await self.history.do(messages.Attach, branch, FLAT, "fill", commit, ("asr/k",), data=data, **how)

    async def fill(self, branch, producer, **how):
        """It offers every row that has the inputs, so the store must tell which to take."""
        process, salt = self.random.choice(self.processes), self.random.randrange(2)
        commit, rows = await rows_at(process, branch)
        assert await stale_at(process, commit, producer) == model.stale(rows, producer)
        if rows := [row for row in rows if model.is_ready(row, producer)]:
            data = pa.Table.from_pylist(
                [{"id": row["id"], "k": model.computed(row, producer, salt)} for row in rows]
            )
            await self.rest(0.1)
            inputs = tuple(model.INPUTS[producer])
            return await self.history.do(
                messages.Attach, branch, producer, "fill", commit, inputs, data=data, **how
            )
        return None


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_promises_hold(seed, caplog):
    async def run(world):
        await (story := StaleStory(world)).run()
        return story.history.refreshed

    assert simulate(seed, run, [(stale, "WORTH_NOTING", seed % 3 * 4)])
    assert_no_surprises(caplog)
