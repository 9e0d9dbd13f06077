"""The lab itself: thousands of worker processes that import, enrich and merge into one large trunk.

    python benchmarks/lab.py prepare PIN      # a pin that `hedgerow bench --load-only` has printed
    python benchmarks/lab.py work --machine I --workers 500 --start UNIX_TIME --seconds 120     # on every machine
    python benchmarks/lab.py report

The store comes from HEDGEROW_STORE. Three workers in four run jobs: branch, import 10,000 rows, attach a key,
merge and delete. One job in 50 is then run again from the top. The others run `enrich` over the whole trunk, on 30
teams' branches, until SIGTERM preempts them. Each machine pins the trunk every 10 s.
`report` merges the teams' branches, and checks it all.
"""

import gc
import json
import os
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow
import hedgerow.client.enrich.worker  # Imported before the forks, so that the workers share it.

ROWS, TEAMS, PIN_SECONDS = 10_000, 30, 10
BASE, TRUNK, RECORDS = "lab/base", "lab/trunk", "lab/records"


def connect():
    return hedgerow.connect(os.environ["HEDGEROW_STORE"])


def rows_of(worker, job):
    """Ids of 32 random hex digits."""
    digits = np.random.default_rng([worker, job]).bytes(16 * ROWS).hex().encode()
    ids = pa.Array.from_buffers(pa.binary(32), ROWS, [None, pa.py_buffer(digits)]).cast(pa.binary())
    return pa.table({"id": ids.cast(pa.string()), "payload": pc.binary_slice(ids, 0, 16)})


def key_of(rows):
    return pa.table({"id": rows["id"], "tail": pc.utf8_slice_codeunits(rows["id"], -4)})


def run_job(store, worker, job):
    name, rows = f"lab/{worker}-{job}", rows_of(worker, job)
    branch = store.create_branch(name, source=TRUNK, op_id=f"{name}/branch")
    branch.import_rows(rows, op_id=f"{name}/rows")
    branch.attach("jobs", key_of(rows), op_id=f"{name}/key")
    began = time.time()
    merged = store.merge(name, into=TRUNK, op_id=f"{name}/merge")
    seconds = time.time() - began
    store.delete_branch(name, op_id=f"{name}/delete")
    return merged, seconds


def run_jobs(worker, end, period, record):
    store, luck = connect(), random.Random(worker)
    time.sleep(luck.uniform(0, period))
    for job in count():
        if (began := time.time()) > end:
            return
        merged, seconds = run_job(store, worker, job)
        record("job", job=job, added=merged.added, began=began, ended=time.time(), merge_seconds=seconds)
        if luck.random() < 0.02:
            assert run_job(store, worker, job)[0] == merged, "a rerun got another answer"
        time.sleep(max(0, min(end, began + period * luck.uniform(0.5, 1.5)) - time.time()))


def run_enrich(worker, period, record):
    def compute(rows):
        time.sleep(period * len(rows) / ROWS)
        record("batch", team=team, rows=len(rows), sample=rows["id"][0].as_py(), ended=time.time())
        return key_of(rows)

    team = worker // 4 % TEAMS
    time.sleep(random.Random(worker).uniform(0, period))
    with suppress(SystemExit):
        connect().enrich(f"lab/team-{team}", f"team-{team}", ["tail"], compute, columns=[], batch_size=ROWS)


def run_worker(worker, start, end, period, folder):
    def record(kind, **facts):
        print(json.dumps({"kind": kind, "worker": worker, **facts}), file=file, flush=True)

    with open(folder / str(worker), "w") as file:
        time.sleep(max(0, start - time.time()))
        try:
            run_jobs(worker, end, period, record) if worker % 4 else run_enrich(worker, period, record)
        except Exception as error:
            record("error", text=repr(error), ended=time.time())


@click.group()
def main():
    pass


@main.command()
@click.argument("pin")
def prepare(pin):
    store = connect()
    store.pin(pin, BASE)
    store.create_branch(RECORDS)
    for name in TRUNK, *(f"lab/team-{team}" for team in range(TEAMS)):
        store.create_branch(name, source=BASE)


@main.command()
@click.option("--machine", type=int, required=True)
@click.option("--workers", type=int, required=True)
@click.option("--start", type=float, required=True)
@click.option("--seconds", type=float, required=True)
@click.option("--period", default=12.0, help="Seconds from one of a worker's jobs or batches to the next.")
def work(machine, workers, start, seconds, period):
    key_of(rows_of(0, 0))
    gc.freeze()
    with tempfile.TemporaryDirectory() as folder:
        arguments, fork = (start, end := start + seconds, period, Path(folder)), get_context("fork")
        numbers = range(machine * workers, (machine + 1) * workers)
        processes = {it: fork.Process(target=run_worker, args=(it, *arguments)) for it in numbers}
        for process in processes.values():
            process.start()
        store, records = connect(), []
        time.sleep(max(0, start - time.time()))
        while time.time() < end:
            pin = store.pin(TRUNK, name := f"lab/pin-{machine}-{len(records)}")
            records.append({"kind": "pin", "name": name, "commit": pin.id, "rows": pin.count()})
            time.sleep(max(0, min(PIN_SECONDS, end - time.time())))
        for number, process in processes.items():
            if number % 4 == 0:
                os.kill(process.pid, signal.SIGTERM)
        for number, process in processes.items():
            process.join()
            if process.exitcode:
                records.append({"kind": "error", "worker": number, "text": f"status {process.exitcode}"})
        lines = [line for path in Path(folder).iterdir() for line in path.read_text().splitlines()]
    lines += map(json.dumps, [*records, {"kind": "machine", "workers": workers, "start": start, "end": end}])
    store.branch(RECORDS).import_rows({"id": [f"{machine}-{at}" for at in range(len(lines))], "line": lines})


def print_times(jobs, batches, start, end):
    print("seconds | jobs a second | job p50, p99, max | merge p99 | batches a second | longest gap")
    answers = np.sort([it["ended"] for it in jobs])
    for at in np.arange(start, end, PIN_SECONDS):
        done = [it for it in jobs if 0 <= it["ended"] - at < PIN_SECONDS]
        took = np.percentile([it["ended"] - it["began"] for it in done] or [0], [50, 99, 100]).round(2)
        merge = np.percentile([it["merge_seconds"] for it in done] or [0], 99)
        computed = sum(0 <= it["ended"] - at < PIN_SECONDS for it in batches)
        gap = np.diff(answers)[(answers[1:] >= at) & (answers[1:] < at + PIN_SECONDS)].max(initial=0)
        rates = len(done) / PIN_SECONDS, computed / PIN_SECONDS
        print(f"{at - start:.0f} | {rates[0]:.0f} | {took} | {merge:.2f} | {rates[1]:.0f} | {gap:.2f}")


def check_jobs(store, jobs):
    """Counts show a lost or doubled job, and every 1,000th row of each shows its content."""
    trunk = store.snapshot(TRUNK)
    assert {it["added"] for it in jobs} == {2 * ROWS}, "a merge counted wrongly"
    assert trunk.count() == store.snapshot(BASE).count() + len(jobs) * ROWS, "the trunk has other rows"
    assert trunk.count("jobs/tail") == len(jobs) * ROWS, "the trunk has other keys"

    def check(at):
        some = [rows_of(it["worker"], it["job"]).take(np.arange(0, ROWS, 1000)) for it in jobs[at : at + 500]]
        rows = pa.concat_tables(some)
        found = trunk.get(rows["id"].to_pylist(), ["id", "payload", "jobs/tail"])
        assert found.columns == [*rows.columns, key_of(rows)["tail"]], "a job's rows differ"

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(check, range(0, len(jobs), 500)))


def check_team(store, team, batches):
    """Returns how many values were computed twice, or in vain."""
    name, key = f"lab/team-{team}", f"team-{team}/tail"
    stored, computed = store.snapshot(name).count(key), sum(it["rows"] for it in batches)
    assert store.merge(name, into=TRUNK).added == stored == store.snapshot(TRUNK).count(key) <= computed
    found = store.snapshot(TRUNK).get(sorted({it["sample"] for it in batches}), ["id", key]).drop_null()
    assert found[key] == key_of(found)["tail"], "a team's values differ"
    return computed - stored


@main.command()
def report():
    store = connect()
    records = list(map(json.loads, store.snapshot(RECORDS).scan(["line"]).read_all()["line"].to_pylist()))
    machines, jobs, batches, pins, errors = (
        [it for it in records if it["kind"] == kind] for kind in ("machine", "job", "batch", "pin", "error")
    )
    print(f"{sum(it['workers'] for it in machines):,} workers: {len(jobs):,} jobs, {len(batches):,} batches")
    print_times(jobs, batches, machines[0]["start"], machines[0]["end"])
    assert not errors, f"{len(errors)} workers failed, as in {errors[:5]}"
    check_jobs(store, jobs)
    by_team = {team: [it for it in batches if it["team"] == team] for team in {it["team"] for it in batches}}
    unsaved = sum(check_team(store, *it) for it in by_team.items())
    for pin in pins:
        assert ((now := store.snapshot(pin["name"])).id, now.count()) == (pin["commit"], pin["rows"])
    left = [name for name in store.branches() if name.startswith("lab/") and name[4].isdigit()]
    assert not left, f"{len(left)} jobs' branches are left"
    print(f"All is right, with {len(pins)} pins. {unsaved:,} values were computed twice or not saved.")


if __name__ == "__main__":
    main()
