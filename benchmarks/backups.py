"""What a backup costs, and whether a second one follows what changed.

    python benchmarks/backups.py TARGET SCRATCH CYCLES...

TARGET is an empty store. It grows to each number of cycles, of 1,000 rows each, and is backed up. Then 50 more cycles
run, and it is backed up again, three times over. The last backup is restored to a folder.
"""

import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hedgerow

ROWS, CHANGE = 1000, 50


def main(target: str, scratch: Path, sizes: list[int]) -> None:
    store, done = hedgerow.connect(target), 0
    store.create_branch("main")

    def cycle(number: int) -> None:
        ids = [f"{number}-{row}" for row in range(ROWS)]
        work = store.create_branch(f"job/{number}", "main")
        work.import_rows({"id": ids, "payload": [os.urandom(64) for _ in ids]})
        store.merge(work.name, into="main")
        store.delete_branch(work.name)

    def grow(upto: int) -> None:
        nonlocal done
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(cycle, range(done, done := upto)))

    def timed(work, *args) -> tuple[float, int, float]:
        began, copied = time.monotonic(), work(*args)
        return time.monotonic() - began, copied.objects, copied.bytes / 1e6

    def show(what: str, figures: tuple[float, int, float]) -> None:
        print(
            "{:7,} cycles  {:8} {:6.2f} s {:7,} objects {:7.1f} MB".format(size, what, *figures), flush=True
        )

    for size in sizes:
        grow(size)
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            show("first", timed(store.backup, f"{folder}/backup"))
            later = []
            for _ in range(3):
                grow(done + CHANGE)
                later.append(timed(store.backup, f"{folder}/backup"))
            show("later", statistics.median_low(later))
            show("restore", timed(hedgerow.restore, f"{folder}/backup", f"{folder}/restored"))
            digest = hedgerow.connect(f"{folder}/restored").snapshot("main").digest()
            assert digest == store.snapshot("main").digest()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:])))
