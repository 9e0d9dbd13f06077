"""What clients asked and were told, and the check of a store against that."""

import asyncio
import math
from contextlib import suppress

import pyarrow as pa

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.collect import check, epochs, full
from hedgerow.errors import NotFound, Unavailable
from hedgerow.service import messages

PATIENT = 200


class History:
    def __init__(self, world, processes):
        self.world = world
        self.processes = processes
        self.asked = {}
        self.told = {}
        self.times = {}
        """When each operation was first sent, and when it was answered."""

    async def do(self, kind, *args, data=None, on=None, tries=PATIENT):
        """Submit an operation until it is answered. After `tries` it is abandoned, and the outcome is None."""
        request = kind(*args, op_id=f"op{len(self.asked)}")
        self.asked[request.op_id] = request, data
        self.times[request.op_id] = [self.world.loop.now, math.inf]
        for _ in range(tries):
            with suppress(Unavailable):
                process = on or self.world.random.choice(self.processes)
                self.told[request.op_id] = await process.request(request, data)
                self.times[request.op_id][1] = self.world.loop.now
                return self.told[request.op_id]
            await asyncio.sleep(0.3)
        assert tries < PATIENT, f"{request} is never answered"
        return None

    async def branch(self, name, source=None, **how):
        return await self.do(messages.CreateRef, "branch", name, source, **how)

    async def pin(self, name, source, **how):
        return await self.do(messages.CreateRef, "pin", name, source, **how)

    async def delete(self, name, force=True, **how):
        return await self.do(messages.DeleteBranch, name, force, **how)

    async def add(self, branch, rows, **how):
        data = pa.table({"id": list(rows), "x": list(rows.values())})
        return await self.do(messages.ImportRows, branch, data=data, **how)

    async def attach(self, branch, values, **how):
        data = pa.table({"id": list(values), "k": list(values.values())})
        return await self.do(messages.Attach, branch, "p", "attach", data=data, **how)

    async def merge(self, source, into, **how):
        return await self.do(messages.Merge, source, into, "merge", **how)

    async def verify(self):
        """Hold the store to the promises, through a new process, before and after a full collection."""
        for _ in range(2):
            process = await self.world.start()
            commits = await self._replay(process)
            await self._verify_content(process, commits)
            report = await check.check(process.engine)
            assert not report.findings
            await collect(process)
        assert (await check.check(process.engine)).orphaned == 0
        assert not self.world.refs.under("doubt/")

    async def _replay(self, process):
        """The commits that ever landed. Each op id must give its first answer again."""
        commits = {}
        for op_id, (request, data) in self.asked.items():
            outcome = await process.request(messages.GetResult(op_id))
            if op_id in self.told:
                assert outcome == self.told[op_id] == await process.request(request, data)
            if isinstance(outcome, Commit):
                commits[outcome.id] = outcome
            if isinstance(outcome, RefOutcome) and outcome.action == "pin":
                assert (await process.request(messages.Describe(outcome.name))).id == outcome.head
        return commits

    async def _verify_content(self, process, commits):
        contents = {}
        for commit in sorted(commits.values(), key=lambda commit: commit.time):
            contents[commit.id] = self._content(commit, contents)
        held = set()
        for ref in await process.request(messages.ListRefs("", False)):
            page = await process.request(messages.ListCommits([ref.head], 2000, True))
            assert all(commits[c.id] == c for c in page.commits if c.parents), "an op id was applied twice"
            held.update(commit.id for commit in page.commits)
        for commit in commits.values():
            if self.asked[commit.op_id][0].__class__ is messages.Merge:
                assert commit.id in held or self.asked[commit.op_id][0].into != "main", "a merge was lost"
            try:
                described = await process.request(messages.Describe(commit.id))
            except NotFound:
                assert commit.id not in held
                continue
            except Unavailable:
                assert self.world.refs.under("doubt/")
                continue
            await process.request(messages.ListCommits([commit.id], 2000, True))
            assert await _read(process, described, contents[commit.id]) == contents[commit.id]

    def _content(self, commit, contents):
        """Cells by column and id. A commit may add to its parents' cells, and never contradict them."""
        _, data = self.asked[commit.op_id]
        parts = [contents.get(parent, {}) for parent in commit.parents]
        if data is not None:
            column = "x" if "x" in data.column_names else "p/k"
            parts.append({(column, row["id"]): row[column[-1]] for row in data.to_pylist()})
        content = {}
        for part in parts:
            for cell, value in part.items():
                assert content.setdefault(cell, value) == value, f"{commit.op_id} hid a conflict on {cell}"
        assert commit.added == len(content) - len(parts[0])
        return content


async def collect(process):
    return await full.collect(process.engine, (await epochs.current(process.engine.refs)).epoch)


async def _read(process, described, expected):
    ids = [sample for column, sample in expected if column == "x"]
    assert described.rows == len(ids)
    assert described.counts.get("p/k", 0) == len(expected) - len(ids)
    if not ids:
        return {}
    columns = ["x", *described.counts]
    table = await process.request(messages.Get(described.id, columns), pa.table({"id": ids}))
    cells = ((c, i, v) for c in columns for i, v in zip(ids, table[c].to_pylist(), strict=True))
    return {(column, sample): value for column, sample, value in cells if value is not None}
