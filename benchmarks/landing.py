"""The CPU that a branch's queue spends to chain and stage a merge that only adds, in batches of 32, with no I/O.

python benchmarks/landing.py
"""

import asyncio
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import hedgerow
from hedgerow.engine.landing import batch
from hedgerow.folder.opening import open_folder
from hedgerow.format import records
from hedgerow.format.change import Change, Counts, Plan, Premises
from hedgerow.format.states import LIVE, SEEN

SIZE, BATCHES, ROWS = 32, 600, 100


async def measure(folder):
    engine = await open_folder(folder)
    fence, (entry,), _ = await engine.read(["ref/main"], [])
    ref, times = records.ref_in(entry), []
    types = (await engine.commits.version(ref.head)).types

    def proposal(number):
        name, now = f"job-{number}", datetime.now(UTC)
        change = Change({number: LIVE | SEEN | ROWS}, dict.fromkeys(types, ROWS), types=types)
        plan = Plan(change, Premises({number: 0}), Counts(ROWS))
        first = "main", ref, entry.revision, fence, name, bytes(16), "worker", "", now, plan, {}
        guesses = {f"ref/{name}": 1, f"barred/{name}": 0}
        return batch.Proposal(*first, None, "", name, ref.head, {name: 1}, guesses=guesses, clock=now)

    for start in range(2, 2 + SIZE * BATCHES, SIZE):
        proposals = [proposal(start + at) for at in range(SIZE)]
        came, began = dict.fromkeys(map(id, proposals), time.monotonic()), time.thread_time()
        built = await batch.build(engine.commits, ref, entry.revision, proposals, came)
        await batch.stage(engine.commits, engine.refs, built, True)
        times.append(time.thread_time() - began)
        ref = built.moved
    assert (await engine.commits.version(ref.head)).manifest.rows == 1 + SIZE * BATCHES * ROWS
    print(f"{1e6 * sorted(times)[BATCHES // 2] / SIZE:.1f} us a merge")


with tempfile.TemporaryDirectory() as folder:
    row = {"id": ["a"], "payload": [b"a"], "lang": ["en"], "duration": [1.0], "sample_rate": [8000]}
    hedgerow.connect(folder).create_branch("main").import_rows(row)
    asyncio.run(measure(Path(folder)))
