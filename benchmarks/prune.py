"""How many merged branches `hedgerow branch prune` deletes in a second, from the command's start to its end.

    python benchmarks/prune.py TARGET BRANCHES...

TARGET is an empty store. Each branch has one row, and was merged into the trunk.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import hedgerow


def main(target: str, sizes: list[int]) -> None:
    store = hedgerow.connect(target)
    store.create_branch("main")

    def job(name: str) -> None:
        store.create_branch(name, "main").import_rows({"id": [name]})
        store.merge(name, into="main")

    for size in sizes:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(job, (f"job/{size}/{number}" for number in range(size))))
        command = [sys.executable, "-m", "hedgerow", "branch", "prune", "job/*", "--json", "--store", target]
        began = time.monotonic()
        deleted = json.loads(subprocess.check_output(command))["deleted"]
        seconds = time.monotonic() - began
        assert (len(deleted), store.branches()) == (size, ["main"])
        print(f"{size:7,} branches in {seconds:6.2f} s: {size / seconds:6,.0f} a second", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], list(map(int, sys.argv[2:])))
