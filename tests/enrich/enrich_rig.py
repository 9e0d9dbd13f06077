"""Workers in processes of their own, and functions for them that note each call outside the store."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa

import hedgerow
from hedgerow.client.session import Session

HERE = Path(__file__).parent


def ids(count, start=0):
    return [f"s{number:07d}" for number in range(start, start + count)]


def load(store, trunk, count, start=0):
    rows = pa.table({"id": ids(count, start), "x": pa.array(range(start, start + count), pa.int64())})
    store.create_branch(trunk, exist_ok=True).import_rows(rows)


def double(rows):
    return pa.table({"id": rows["id"], "y": [2 * x for x in rows["x"].to_pylist()]})


def once(action):
    """`double`, which does this while it has its first batch."""
    left = [action]

    def fn(rows):
        while left:
            left.pop()()
        return double(rows)

    return fn


def missing(store, trunk, key="y"):
    return store.snapshot(trunk).missing("p", key).read_all()["id"].to_pylist()


def assert_doubled(store, trunk, but=()):
    rows = store.snapshot(trunk).scan(["id", "x", "p/y"]).read_all().to_pylist()
    assert [row["id"] for row in rows if row["p/y"] != 2 * row["x"]] == sorted(but)
    assert store.snapshot(trunk).count("p/y") == len(rows) - len(but)


def note(rows):
    with open(os.environ["CALLS"], "ab", buffering=0) as calls:
        calls.write("".join(f"{sample}\n" for sample in rows["id"].to_pylist()).encode())
    return double(rows)


def calls(path):
    return Counter(path.read_text().split()) if path.exists() else Counter()


def slow(rows):
    result = note(rows)
    time.sleep(0.2)
    return result


def dies_in_third_batch(rows, seen=[]):  # noqa: B006
    seen.append(note(rows))
    if len(seen) == 3:
        os.kill(os.getpid(), signal.SIGKILL)
    return seen[-1]


def terminated_in_third_batch(rows, seen=[]):  # noqa: B006
    seen.append(note(rows))
    if len(seen) == 3:
        os.kill(os.getpid(), signal.SIGTERM)
    return seen[-1]


def pauses_in_first_batch(rows, seen=[]):  # noqa: B006
    seen.append(note(rows))
    if len(seen) == 1:
        os.kill(os.getpid(), signal.SIGSTOP)
    return seen[-1]


def ranked(rows):
    """Rank 1 dies once. No batch ends until both ranks have had one since."""
    rank, folder = os.environ["HEDGEROW_RANK"], Path(os.environ["CALLS"]).parent
    if rank == "1" and not (folder / "died").exists():
        (folder / "died").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    (folder / f"rank{rank}").touch()
    until(lambda: len(list(folder.glob("rank*"))) > 1)
    return double(rows)


def beside_another_task(rows, seen=[]):  # noqa: B006
    if not seen:
        seen.append(rows)
        main = hedgerow.connect(os.environ["HEDGEROW_STORE"]).branch(os.environ["TRUNK"])
        main.attach("p", {"id": ids(30, 70), "y": [2 * x for x in range(70, 100)]})
    return double(rows)


def dies_around_its_commits(rows):
    """The first worker dies before it sends its commit, and the second once that has landed."""
    deaths, operate = Path(os.environ["CALLS"]).with_name("deaths"), Session.operate
    earlier = deaths.read_text() if deaths.exists() else ""

    def dying(*arguments):
        if earlier:
            operate(*arguments)
        os.kill(os.getpid(), signal.SIGKILL)

    if len(earlier) < 2:
        deaths.write_text(earlier + "x")
        Session.operate = dying
    return double(rows)


def dies_on_seven(rows):
    if 7 in rows["x"].to_pylist():
        os.kill(os.getpid(), signal.SIGKILL)
    return double(rows)


def is_spoiled_by_seven(rows, seen=set()):  # noqa: B006
    seen.update(rows["x"].to_pylist())
    assert 7 not in seen
    return double(rows)


def needs_two_rows_and_no_seven(rows):
    assert len(rows) > 1 and 7 not in rows["x"].to_pylist()
    return double(rows)


def dies_below_five(rows):
    if min(rows["x"].to_pylist()) < 5:
        os.kill(os.getpid(), signal.SIGKILL)
    return double(rows)


def holds_the_interpreter(rows):
    result = note(rows)
    ctypes.PyDLL(None).sleep(14)
    return result


def environment(address, calls_path):
    return {
        **os.environ,
        "PYTHONPATH": os.pathsep.join([str(HERE), *sys.path]),
        "HEDGEROW_STORE": address[0],
        "HEDGEROW_TOKEN": address[1] or "",
        "CALLS": str(calls_path),
    }


@contextmanager
def worker(address, calls_path, trunk, fn, batch_size, overlap=True):
    command = [sys.executable, __file__, trunk, fn, str(batch_size), str(overlap)]
    with subprocess.Popen(command, env=environment(address, calls_path)) as process:
        try:
            yield process
        finally:
            process.kill()


def until(condition):
    while not condition():
        time.sleep(0.02)


if __name__ == "__main__":
    trunk, fn, batch_size, overlap = sys.argv[1:]
    hedgerow.connect(os.environ["HEDGEROW_STORE"]).enrich(
        trunk, "p", ["y"], globals()[fn], batch_size=int(batch_size), overlap=overlap == "True"
    )
