"""The merge queue, against each proposer retrying the swap itself, on a fresh cluster of three local nodes.

python experiments/retried_swaps.py FOLDER CONTENDERS ROWS_A_WRITE (queue | LONGEST_BACKOFF_SECONDS)

The contenders run cycles without a pause, on real engines that stand in for the nodes' fronts.
"""

import asyncio
import dataclasses
import itertools
import multiprocessing
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop
from traffic import CORPUS, write

import hedgerow
from hedgerow.api.access import OWNER
from hedgerow.api.outcomes import Failure
from hedgerow.bench.data import count_from
from hedgerow.client.session import signed
from hedgerow.cluster import local
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.worker import open_engine, relayed_refs
from hedgerow.engine.landing.queue import Queues
from hedgerow.errors import Unavailable
from hedgerow.format import pack
from hedgerow.service import messages
from hedgerow.service.registry import serve

PROCESSES = 4
LOADED = 500_000
WARM_UP_SECONDS, SECONDS = 5, 15
FIRST_BACKOFF_SECONDS = 0.05


class Alone(Queues):
    """A queue of one proposal. After a lost swap it waits, then rebuilds on the new head without planning again."""

    def __init__(self, engine, longest_seconds: float, counts: Counter) -> None:
        super().__init__(SimpleNamespace(get=engine.refs.get, commit=self._swap), engine.commits)
        self._commit = engine.refs.commit
        self._longest_seconds, self._counts, self._lost = longest_seconds, counts, 0

    async def _swap(self, *args):
        if revision := await self._commit(*args):
            return revision
        self._counts["lost swaps"] += 1
        await asyncio.sleep(
            random.uniform(0, min(self._longest_seconds, FIRST_BACKOFF_SECONDS * 2**self._lost))
        )
        self._lost = min(self._lost + 1, 20)
        return None


class Homes:
    def __init__(self, engine, design: str, counts: Counter) -> None:
        self._engine, self._design, self._counts = engine, design, counts
        self.append = engine.homes.append

    async def land(self, proposal):
        self._counts["proposals"] += bool(proposal.source)
        if proposal.source and self._design != "queue":
            return await Alone(self._engine, float(self._design), self._counts).land(proposal)
        return await self._engine.homes.land(proposal)


async def contend(folder: Path, process: int, contenders: int, rows: int, design: str, end: float):
    cluster, counts, merges = config.load(folder / setup.CLUSTER_FILE), Counter(), []
    me = cluster.nodes[process % len(cluster.nodes)]
    peers = Peers(cluster, me)
    engine = await open_engine(cluster, me, peers, relayed_refs(cluster, me, peers), 1 << 30)
    engine = dataclasses.replace(engine, homes=Homes(engine, design, counts))
    cycles = (4 * (turn * PROCESSES + process) + kind for turn in itertools.count() for kind in range(4))

    async def call(kind, *fields, data=None):
        request = kind(*fields, **signed(None))
        while True:
            try:
                outcome, _ = await serve(engine, None, OWNER, request, data)
                assert not isinstance(outcome, Failure), outcome
                return outcome
            except Unavailable:
                counts["resubmissions"] += 1
                await asyncio.sleep(0.1)

    async def work() -> None:
        while time.monotonic() < end:
            name = f"job/{(cycle := next(cycles))}"
            _, producer, table = write(cycle, LOADED, rows)
            await call(messages.CreateRef, "branch", name, "main")
            request = (messages.Attach, name, producer, "attach") if producer else (messages.ImportRows, name)
            await call(*request, data=table)
            began = time.monotonic()
            commit = await call(messages.Merge, name, "main", "merge")
            merges.append((began, time.monotonic(), pack.split(commit.id)[0]))
            assert commit.added == rows
            await call(messages.DeleteBranch, name, False)

    await asyncio.gather(*(work() for _ in range(contenders // PROCESSES)))
    return merges, counts


def run_process(*args):
    return uvloop.run(contend(*args))


def main(folder: Path, contenders: int, rows: int, design: str) -> None:
    cluster = local.up(folder, 3, cores=1)
    store = hedgerow.connect(cluster["url"], cluster["token"])
    store.create_branch("main").import_rows(CORPUS.rows(count_from(0, LOADED)))
    end = time.monotonic() + WARM_UP_SECONDS + SECONDS
    with multiprocessing.get_context("spawn").Pool(PROCESSES) as pool:
        results = pool.starmap(
            run_process, [(folder, p, contenders, rows, design, end) for p in range(PROCESSES)]
        )
    merges, counts = [m for found, _ in results for m in found], sum((c for _, c in results), Counter())
    assert sum(1 for _ in store.log("main")) == len(merges) + 2
    rate = sum(end - SECONDS <= done < end for _, done, _ in merges) / SECONDS
    median, p99 = np.percentile(
        [done - began for began, done, _ in merges if done >= end - SECONDS], [50, 99]
    )
    counts["packs landed"] = len({name for _, _, name in merges})
    each = ", ".join(f"{count / len(merges):.2f} {name}" for name, count in sorted(counts.items()))
    print(
        f"{sys.argv[2:]}: {rate:.1f}/s, median {median:.2f} s, p99 {p99:.2f} s; of {len(merges)} merges, each {each}"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        try:
            main(Path(scratch), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
        finally:
            local.down(scratch)
