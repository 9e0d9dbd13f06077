"""Whole runs on an embedded store: honest ones pass, and each planted wrong answer is caught."""

import json
import math
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import pyarrow as pa
import pytest
from lying_store import LyingStore

import hedgerow
from hedgerow.bench.figures import render
from hedgerow.bench.neighbours import slow_link
from hedgerow.bench.run import load_only, run
from hedgerow.bench.settings import BenchError, Settings
from hedgerow.cluster import local
from hedgerow.cluster.settings import setup

SMALL = Settings(
    run="r",
    base="b",
    rows=1000,
    batch_rows=100,
    rate=25,
    seconds=1,
    open_branches=3,
    twist_share=0.2,
    grace_seconds=300,
    processes=1,
)


def small(**changes):
    return msgspec.structs.replace(SMALL, **changes)


@pytest.fixture
def connect(tmp_path):
    return partial(hedgerow.connect, str(tmp_path))


@pytest.mark.parametrize("lie", [None, "lose replies"])
def test_a_run_counts_what_the_store_gained(tmp_path, lie):
    report = run(partial(LyingStore, str(tmp_path), lie), SMALL)
    assert report.problems == []
    assert report.checked == ["bench/r/trunk-0", "bench/r/pin"]
    assert report.rows_scanned == report.rows_held
    counts = report.figures.counts
    assert min(counts["resubmitted"], counts["duplicates"], counts["conflicts"], counts["values_added"]) > 0
    store = hedgerow.connect(str(tmp_path))
    assert store.snapshot("bench/r/trunk-0").count() == 1000 + counts["rows_added"]
    assert sorted(store.branches()) == ["bench/base/b-random-32", "bench/r/board", "bench/r/trunk-0"]


@pytest.mark.parametrize(
    ("lie", "complaint"),
    [
        ("lose a merge", "acknowledged merge is not in the log: got [3]"),
        ("hide a conflict", "merged despite"),
        ("miscount a conflict", "the conflict's total"),
        ("add a duplicate", "the merge's added and unchanged"),
        ("apply a replay", "the resubmitted merge"),
        ("miscount a key", "count(r-"),
        ("drop a row", "rows of"),
        ("repeat a row", "each row once"),
        ("change a payload", "payload of"),
        ("drop a value", "got None"),
        ("invent a value", "got 0.5"),
    ],
)
def test_a_wrong_answer_is_caught(tmp_path, lie, complaint):
    report = run(partial(LyingStore, str(tmp_path), lie), SMALL)
    assert complaint in "\n".join(report.problems)


BAD_DAY = small(mix="bad-day", ids="paths", rate=75, seconds=2, batch_rows=50)


@pytest.mark.parametrize(("lie", "changes"), [("lose replies", {}), (None, {"trunks": 4, "saturate": 8})])
def test_an_honest_store_gets_through_the_bad_day(tmp_path, lie, changes):
    report = run(partial(LyingStore, str(tmp_path), lie), msgspec.structs.replace(BAD_DAY, **changes))
    assert report.problems == []
    assert report.rows_scanned == report.rows_held > 0
    assert not [name for name in hedgerow.connect(str(tmp_path)).branches() if "job" in name]
    if not changes:
        counts = report.figures.counts
        assert min(counts[name] for name in ("duplicates", "replaces", "abandoned", "conflicts")) > 0


@pytest.mark.parametrize(
    ("lie", "complaint"),
    [
        ("add nothing in a rerun", "in the log's order"),
        ("add a rerun's write", "the write's added and unchanged"),
        ("miscount a conflict", "the conflict's total"),
        ("land an abandoned branch", "the merge's added and unchanged: got (0, 50)"),
        ("undo the replaces", "expected 1."),
    ],
)
def test_a_wrong_answer_is_caught_on_the_bad_day(tmp_path, lie, complaint):
    report = run(partial(LyingStore, str(tmp_path), lie), BAD_DAY)
    assert complaint in "\n".join(report.problems)


def test_the_bad_day_needs_room_for_its_longest_job():
    with pytest.raises(BenchError, match="at least 800 rows"):
        small(mix="bad-day", rows=700)


LAB_DAY = small(mix="lab-day", trunks=4, batch_rows=20, processes=2, seconds=2, twist_share=0.05)


def test_two_machines_get_through_the_labs_day_over_tls(tmp_path):
    nodes = [{"name": "a", "host": "localhost", "port": setup.reserve(tmp_path, 1)[0], "data": "a"}]
    setup.create(tmp_path, {"cores": 2, "tls": True}, nodes)
    cluster = local.up(tmp_path)
    try:
        connect = partial(hedgerow.connect, cluster["url"], cluster["token"], 60, tmp_path / "secrets/ca.pem")
        settings = msgspec.structs.replace(LAB_DAY, machines=2, processes=1)
        with ThreadPoolExecutor(2) as pool:
            report, _ = pool.map(partial(run, connect, settings), range(2))
        tokens = {commit.token for commit in connect().log("bench/r/trunk-1") if "job" in commit.op_id}
    finally:
        local.down(tmp_path)
    assert (report.problems, len(report.checked), tokens) == ([], 5, {"bench-r-1"})
    day = report.figures.lab_day
    assert {kind: each for kind, each in day.neighbours.items() if each.stopped or not each.steps} == {}
    assert day.neighbours["slow-clip-scans"].bytes_per_second < 10 * 2.5e6 * 1.2
    assert len(day.teams) == 3 and day.clean.quiet.p99_ms > 0 < day.teams[0].busy.p99_ms
    assert "  team 3" in render(report)


@pytest.mark.parametrize(
    ("lie", "complaint"),
    [
        ("merge a stale trunk down", "earlier crossings that it lacks"),
        ("add a rerun of the storm", r"reruns-\d+: .*the merge's added"),
        ("cut a clip short", r"(?s)(?=.*clip-gets-0: )(?=.*clip-imports-0: ).*\['payload'\]"),
        ("drop a row", "clip-scan.*the rows of a scan"),
        ("repeat a row", "clip-scan.*the distinct rows"),
    ],
)
def test_a_wrong_answer_is_caught_on_the_labs_day(tmp_path, lie, complaint):
    report = run(partial(LyingStore, str(tmp_path), lie), LAB_DAY)
    assert re.search(complaint, "\n".join(report.problems))


def test_a_slow_link_is_as_slow_as_asked(shared_cluster):
    store = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    table, name = pa.table({"id": ["a"], "payload": [os.urandom(1_000_000)]}), f"slow-{os.getpid()}"
    with slow_link(store, 4e6, math.inf) as slow:
        began = time.monotonic()
        slow.create_branch(name).import_rows(table)
        assert slow.snapshot(name).get(["a"]) == table
        assert time.monotonic() - began > 0.4


def test_two_machines_share_a_run_over_several_trunks(connect):
    settings = small(machines=2, processes=2, trunks=4, ids="ordered")
    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(partial(run, connect, settings), range(2))
    assert first == second
    assert (first.problems, len(first.checked)) == ([], 5)


def test_machines_with_different_settings_both_stop(connect):
    with ThreadPoolExecutor(2) as pool:
        runs = [pool.submit(run, connect, small(machines=2, rate=20 + n), n) for n in range(2)]
    for each in runs:
        with pytest.raises(BenchError, match="differ in rate"):
            each.result()


def test_a_base_is_grown_and_reused_but_a_run_name_is_not(connect):
    load_only(connect, small(run="load"))
    assert run(connect, small(run="grown", rows=3000, saturate=2, check_fraction=0.5)).problems == []
    report = run(connect, small(run="again", mix="scattered"))
    assert (report.problems, report.rows_scanned) == ([], 2000)
    with pytest.raises(BenchError, match="choose a new name"):
        run(connect, small(run="again"))
    with pytest.raises(BenchError, match="already has 3,000 rows"):
        run(connect, small(run="between", rows=2000))


def test_an_overloaded_run_gives_up_and_says_so(connect):
    report = run(connect, small(rate=5000, seconds=0.5, open_branches=0, grace_seconds=0.2, threads=2))
    assert report.figures.overloaded and report.figures.counts["unanswered"] > 0
    assert report.problems == []


def test_the_command_prints_json():
    options = ["--rows", "1000", "--batch-rows", "100", "--seconds", "1", "--open-branches", "2", "--json"]
    done = subprocess.run([sys.executable, "-m", "hedgerow", "bench", *options], capture_output=True)
    assert done.returncode == 0, done.stderr
    report = json.loads(done.stdout)
    assert (report["settings"]["rows"], report["problems"]) == (1000, [])


def test_the_command_removes_its_folder_only_once_no_process_has_it_open(tmp_path):
    program = """
import shutil, psutil
from hedgerow.cli import main
remove = shutil.rmtree

def checked(folder, *more, **options):
    users = [psutil.Process(), *psutil.Process().children(recursive=True)]
    assert not [file for each in users for file in each.open_files() if file.path.startswith(folder)]
    remove(folder, *more, **options)

shutil.rmtree = checked
main()
"""
    words = "bench --rows 100 --batch-rows 10 --saturate 4 --seconds 0.5 --processes 1 --json"
    command = [sys.executable, "-c", program, *words.split()]
    done = subprocess.run(
        command, env={**os.environ, "TMPDIR": str(tmp_path)}, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["problems"] == []
    assert not list(tmp_path.iterdir())
