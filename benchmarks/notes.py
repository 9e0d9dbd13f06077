"""What jobs cost after many have detached, or been reverted: `python -m benchmarks.notes FOLDER detach|revert JOBS`.

It first ages the folder's store to that many such jobs, so run it again with more.
"""

import resource
import statistics
import sys
import time
import uuid
from pathlib import Path

import hedgerow

TIMED = 60


def job(store, kind, source="main"):
    """Returns the seconds of CPU that its merge took."""
    work = store.create_branch(name := f"job/{uuid.uuid4().hex}", source)
    work.import_rows({"id": [name]})
    if kind != "revert":
        work.attach("pitch", {"id": [name], "f0": [1.0]})
    if kind == "detach":
        work.detach("pitch", ids=[name])
    start = time.process_time()
    merge = store.merge(name, into="main")
    seconds = time.process_time() - start
    assert merge.added == 1 + (kind == "plain")
    if kind == "revert":
        assert store.revert(merge.id, on="main").removed == 1
    store.delete_branch(name, force=True)
    return seconds


def stored_bytes(folder):
    return sum(path.stat().st_size for path in (folder / "objects").rglob("*") if path.is_file())


def main(folder, kind, jobs):
    store, count = hedgerow.connect(folder / "store"), folder / "jobs"
    store.create_branch("main", exist_ok=True)
    for _ in range(int(count.read_text()) if count.exists() else 0, jobs):
        job(store, kind)
    count.write_text(str(jobs))
    for label, *how in ("plain", "plain"), ("from empty", "plain", None), (kind, kind):
        before = stored_bytes(folder / "store")
        merge = statistics.median(job(store, *how) for _ in range(TIMED))
        each = (stored_bytes(folder / "store") - before) / TIMED
        print(f"{label}: merge {merge * 1e3:.1f} ms, job {each / 1e3:.1f} KB", end="; ")
    print(f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MB")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
