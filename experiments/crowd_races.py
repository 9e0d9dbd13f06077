"""A crowd in which every two imports share an id of their own merges at once: racing, against taking turns.

python experiments/crowd_races.py [WORKERS]...
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from unittest.mock import patch

import hedgerow
from hedgerow.engine.landing.reservation import Reservations
from hedgerow.engine.merging.merges import Merge


def crowd(workers, races):
    with tempfile.TemporaryDirectory() as folder:
        store = hedgerow.connect(folder, timeout=600)
        store.create_branch("main")
        for n in range(workers):
            shared = [f"{min(n, other)}+{max(n, other)}" for other in range(workers)]
            ids = shared + [f"{n}-{i}" for i in range(10_000 - workers)]
            store.create_branch(f"job-{n}", source="main").import_rows({"id": ids})
        racing = patch.object(Reservations, "request", lambda *_: None) if races else nullcontext()
        began = time.perf_counter()
        counting = patch.object(Merge, "_plan", autospec=True, side_effect=Merge._plan)
        with racing, counting as plans, ThreadPoolExecutor(workers) as pool:
            list(pool.map(lambda n: store.merge(f"job-{n}", "main"), range(workers)))
        seconds = time.perf_counter() - began
        assert store.snapshot("main").count() == workers * 10_000 - workers * (workers - 1) // 2
        return f"{plans.call_count} plans in {seconds:.1f} s"


for workers in map(int, sys.argv[1:] or [16, 64]):
    print(f"{workers} merges: racing {crowd(workers, True)}, in turn {crowd(workers, False)}")
