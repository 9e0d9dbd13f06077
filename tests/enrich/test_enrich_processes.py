"""Workers that die, stall or are told to stop, and the commands."""

import json
import signal
import subprocess
import sys
from collections import Counter

import pytest
from enrich_rig import assert_doubled, calls, double, environment, ids, load, missing, note, until, worker


@pytest.fixture
def noted(tmp_path, monkeypatch):
    monkeypatch.setenv("CALLS", str(tmp_path / "calls"))
    return tmp_path / "calls"


@pytest.fixture
def command(address, noted):
    def run(*arguments):
        argv = [sys.executable, "-m", "hedgerow", *arguments]
        return subprocess.run(argv, env=environment(address, noted), capture_output=True, text=True)

    return run


def enrich(trunk, fn, *options):
    return "enrich", trunk, "--producer", "p", "--keys", "y", "--fn", f"enrich_rig:{fn}", *options


def test_a_killed_worker_costs_one_batch(store, address, n, noted):
    load(store, n.main, 100)
    with worker(address, noted, n.main, "dies_in_third_batch", 10, overlap=False) as process:
        assert process.wait() == -signal.SIGKILL
    store.enrich(n.main, "p", ["y"], note, batch_size=10)
    assert calls(noted) == Counter(ids(100) + ids(10, 20))
    assert_doubled(store, n.main)


def test_with_overlap_a_killed_worker_costs_two_batches_at_most(store, address, n, noted):
    load(store, n.main, 100)
    with worker(address, noted, n.main, "dies_in_third_batch", 10) as process:
        assert process.wait() == -signal.SIGKILL
    store.enrich(n.main, "p", ["y"], note, batch_size=10)
    again = calls(noted) - Counter(ids(100))
    assert set(again.values()) == {1} and len(again) in (10, 20) and not again.keys() & set(ids(10))
    assert_doubled(store, n.main)


def test_sigterm_saves_the_batch_and_hands_back_the_rest(store, address, n, noted):
    load(store, n.main, 100)
    with worker(address, noted, n.main, "terminated_in_third_batch", 10) as process:
        assert process.wait() == 128 + signal.SIGTERM
    assert store.snapshot(n.main).count("p/y") == 30
    assert not [run for run in store.enrichments() if run.trunk == n.main]
    store.enrich(n.main, "p", ["y"], note)
    assert calls(noted) == Counter(ids(100))


def test_a_worker_keeps_its_batch_while_native_code_holds_the_interpreter(store, address, n, noted):
    load(store, n.main, 10)
    with worker(address, noted, n.main, "holds_the_interpreter", 10) as process:
        until(noted.exists)
        assert store.enrich(n.main, "p", ["y"], note).computed == 0
        assert process.wait() == 0
    assert calls(noted) == Counter(ids(10))


def test_a_paused_worker_loses_its_batch_and_does_no_harm_on_waking(store, address, n, noted):
    load(store, n.main, 50)
    with worker(address, noted, n.main, "pauses_in_first_batch", 10) as process:
        until(noted.exists)
        assert store.enrich(n.main, "p", ["y"], note).computed == 50
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    assert sum(commit.added for commit in store.log(n.main)) == 100
    assert_doubled(store, n.main)


def test_the_command_runs_workers_and_status_shows_the_coverage(store, n, noted, command):
    load(store, n.main, 200)
    done = command(*enrich(n.main, "slow", "--workers", "3", "--batch-size", "20", "--json"))
    assert json.loads(done.stdout) == {"computed": 200, "committed": 200, "skipped": 0}
    assert calls(noted) == Counter(ids(200))
    load(store, n.main, 100, start=200)
    assert json.loads(command("status", n.main, "--json").stdout)["coverage"] == {
        n.main: {"rows": 300, "keys": {"p/y": 200}}
    }
    assert [n.main, "p/y", "200", "300", "66.6%"] in map(
        str.split, command("status", n.main).stdout.splitlines()
    )


def test_the_command_keeps_to_its_filter(store, n, noted, command):
    load(store, n.main, 50)
    done = command(*enrich(n.main, "note", "--where", "10 <= x < 20", "--json"))
    assert json.loads(done.stdout) == {"computed": 10, "committed": 10, "skipped": 0}
    assert calls(noted) == Counter(ids(10, 10))
    refused = command(*enrich(n.main, "note", "--where", "z > 1"))
    assert refused.returncode and "there is no column 'z'" in refused.stderr


def test_the_command_isolates_a_sample_that_kills_its_worker(store, n, command):
    load(store, n.main, 40)
    done = command(*enrich(n.main, "dies_on_seven", "--workers", "2", "--batch-size", "10", "--json"))
    assert done.returncode == 1
    assert json.loads(done.stdout)["failures"] == {
        "s0000007": "the worker died each time that it computed this sample"
    }
    assert_doubled(store, n.main, but=["s0000007"])


def test_the_command_names_a_function_that_it_cannot_load(store, n, command):
    load(store, n.main, 1)
    done = command(*enrich(n.main, "nothing"))
    assert (done.returncode, "enrich_rig:nothing cannot be loaded" in done.stderr) == (1, True)


def test_a_killed_refresh_costs_one_batch_on_a_protected_branch(store, address, n, noted):
    load(store, n.main, 200)
    store.enrich(n.main, "p", ["y"], double)
    store.branch(n.main).import_rows({"id": ids(100), "x": [-1] * 100}, replace=True)
    store.protect(n.main)
    with worker(address, noted, n.main, "dies_in_third_batch", 10, overlap=False) as process:
        assert process.wait() == -signal.SIGKILL
    store.enrich(n.main, "p", ["y"], note, batch_size=10)
    assert calls(noted) == Counter(ids(100) + ids(10, 20))
    assert_doubled(store, n.main)
    assert [each.state for each in store.history(n.main, ids(1, 25)[0]) if each.key] == [
        "current",
        "superseded",
    ]


def test_each_worker_has_a_rank_and_its_successor_takes_it_over(store, n, command, tmp_path):
    load(store, n.main, 100)
    done = command(*enrich(n.main, "ranked", "--workers", "2", "--batch-size", "10"))
    assert done.stdout.startswith("Enriched 100 samples."), done.stderr
    assert sorted(path.name for path in tmp_path.glob("rank*")) == ["rank0", "rank1"]


def test_a_task_reports_its_own_samples(store, n, command, monkeypatch):
    load(store, n.main, 100)
    monkeypatch.setenv("TRUNK", n.main)
    done = command(*enrich(n.main, "beside_another_task", "--batch-size", "10"))
    assert done.stdout == "Enriched 70 samples. Nothing is missing.\n", done.stderr


@pytest.mark.parametrize("overlap", ["--overlap", "--no-overlap"])
def test_a_commit_counts_just_if_it_landed_though_its_worker_died(store, n, command, overlap):
    load(store, n.main, 30)
    done = command(*enrich(n.main, "dies_around_its_commits", "--batch-size", "10", overlap))
    assert done.stdout == "Enriched 30 samples. Nothing is missing.\n", done.stderr
    assert done.stderr.count("A worker died") == 2


def test_the_command_isolates_a_sample_that_spoils_its_worker(store, n, command):
    load(store, n.main, 60)
    done = command(*enrich(n.main, "is_spoiled_by_seven", "--batch-size", "4"))
    assert missing(store, n.main) == ids(1, 7), done.stderr


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_so_it_does_in_its_first_batch(store, n, command):
    load(store, n.main, 60, 6)
    store.branch(n.main).attach("p", {"id": ids(1, 6), "y": [12]})
    done = command(*enrich(n.main, "is_spoiled_by_seven", "--batch-size", "4"))
    assert missing(store, n.main) == ids(1, 7), done.stderr


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_fn_that_needs_two_rows_is_not_taken_for_spoiled(store, n, command):
    load(store, n.main, 12)
    done = command(*enrich(n.main, "needs_two_rows_and_no_seven", "--batch-size", "4"))
    assert missing(store, n.main) == ids(2, 6), done.stderr
