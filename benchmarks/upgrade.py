"""Five nodes go from an old release to this one, under the load of old clients. Run it with the old release's Python:

    OLD/bin/python benchmarks/upgrade.py fill DIR --rows 200000000 --seconds 600    # as often as it takes
    OLD/bin/python benchmarks/upgrade.py upgrade DIR .venv/bin/python

Meanwhile other clients replay the oldest cycles, whose op ids are archived. Any error or other answer ends the run.
"""

import itertools
import json
import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

import hedgerow

ROWS = 10_000
PROCESSES = 3
folder_argument = click.argument("folder", type=Path)


def cluster(python: str, *words: object) -> None:
    subprocess.run([python, "-m", "hedgerow", "cluster", *map(str, words)], check=True, capture_output=True)


def connect(folder: Path) -> hedgerow.Store:
    described = json.loads((folder / "cluster.json").read_text())
    return hedgerow.connect(described["url"], described["token"])


def cycle(store: hedgerow.Store, job: int) -> str:
    numbers = pa.array(np.arange(job * ROWS, (job + 1) * ROWS))
    work = store.create_branch(f"job/{job}", source="main", op_id=f"{job}/branch")
    written = work.import_rows(pa.table({"id": numbers.cast(pa.string())}), op_id=f"{job}/rows")
    merged = store.merge(work.name, into="main", op_id=f"{job}/merge")
    store.delete_branch(work.name, op_id=f"{job}/delete")
    assert written.added == merged.added == ROWS
    return f"{written.id} {merged.id}"


def run_cycles(folder: Path, jobs: range, threads: int) -> list[tuple[int, str, float]]:
    """Until the file `stop` appears. It gives each job's answers, and when it ended."""
    store, left = connect(folder), iter(jobs)

    def run(_: int) -> list[tuple[int, str, float]]:
        running = itertools.takewhile(lambda _: not (folder / "stop").exists(), left)
        return [(job, cycle(store, job), time.time()) for job in running]

    with ThreadPoolExecutor(threads) as pool:
        return [*itertools.chain(*pool.map(run, range(threads)))]


def replay(folder: Path, answers: list[tuple[int, str]]) -> int:
    store, count = connect(folder), 0
    while not (folder / "stop").exists():
        job, first = random.choice(answers)
        assert cycle(store, job) == first
        count += 1
    return count


def start(folder: Path) -> tuple[hedgerow.Store, list[tuple[int, str]]]:
    cluster(sys.executable, "up", folder, "--nodes", 5, "--cores", 2)
    (folder / "stop").unlink(missing_ok=True)
    (store := connect(folder)).create_branch("main", exist_ok=True)
    saved = folder / "answers.json"
    return store, json.loads(saved.read_text()) if saved.exists() else []


@click.group()
def main() -> None:
    pass


@main.command()
@folder_argument
@click.option("--rows", default=200_000_000)
@click.option("--seconds", default=600.0)
def fill(folder: Path, rows: int, seconds: float) -> None:
    try:
        store, answers = start(folder)
        first = max((job + 1 for job, _ in answers), default=0)
        jobs = range(first, first + rows // ROWS - len(answers))
        with ProcessPoolExecutor(PROCESSES) as pool:
            runs = [pool.submit(run_cycles, folder, jobs[it::PROCESSES], 24) for it in range(PROCESSES)]
            wait(runs, seconds)
            (folder / "stop").touch()
        answers += [(job, answer) for run in runs for job, answer, _ in run.result()]
        (folder / "answers.json").write_text(json.dumps(answers))
        print(f"{store.snapshot('main').count():,} rows")
    finally:
        cluster(sys.executable, "down", folder)


@main.command()
@folder_argument
@click.argument("python")
def upgrade(folder: Path, python: str) -> None:
    try:
        store, answers = start(folder)
        keys = max(node["refs_keys"] or 0 for node in store.status()["nodes"])
        print(
            f"{len(answers) * ROWS:,} rows and {4 * len(answers):,} op ids. The journal holds {keys:,} keys."
        )
        first = max(job for job, _ in answers) + 1
        with ProcessPoolExecutor(2) as pool:
            writing = pool.submit(run_cycles, folder, range(first, sys.maxsize), 8)
            replaying = pool.submit(replay, folder, sorted(answers)[: len(answers) // 4])
            try:
                time.sleep(10)
                stopped_at = time.time()
                cluster(python, "down", folder)
                cluster(python, "up", folder)
                print(f"`down` and `up` took {time.time() - stopped_at:.1f} s")
                time.sleep(30)
            finally:
                (folder / "stop").touch()
        ends = np.sort([stopped_at, *(end for _, _, end in writing.result())])
        cycles, before = len(ends) - 1, int((ends < stopped_at).sum())
        print(f"{before:,} cycles before, {cycles - before:,} after, and {replaying.result():,} replays.")
        print(f"No call failed. The longest gaps, in seconds: {np.sort(np.diff(ends))[:-4:-1].round(2)}")
        assert store.snapshot("main").count() == (len(answers) + cycles) * ROWS
        assert all(cycle(store, job) == answer for job, answer, _ in writing.result()[::10])
        print({key: store.status()[key] for key in ("version", "clients", "spare_failures")})
    finally:
        cluster(python, "down", folder)


if __name__ == "__main__":
    main()
