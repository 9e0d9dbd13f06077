"""Only bad samples are given up, and nothing else ends a run."""

import ctypes
import subprocess
import sys
import threading
import warnings
from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from enrich_rig import assert_doubled, double, environment, ids, is_spoiled_by_seven, load, missing, once
from test_enrich_rules import JOB, Worker, World

from hedgerow import EnrichmentFailed, NotFound, Unavailable
from hedgerow.client.enrich.compute import Computer
from hedgerow.client.session import Session
from hedgerow.enrich.protocol import Sync

SOUND = {131, 197, 263}
IMPATIENT = """
import importlib, hedgerow.cli
command = importlib.import_module("hedgerow.cli.enrich")
command._DEATHS_BESIDES, command._DEATHS_UNTIL_DOUBTED = 0, 3
hedgerow.cli.main()
"""


def picky(rows):
    if not SOUND.issuperset(x % 1000 for x in rows["x"].to_pylist()):
        raise ValueError("bad")
    return double(rows)


def failures(store, trunk, keys, fn):
    with pytest.raises(EnrichmentFailed) as failed:
        store.enrich(trunk, "p", keys, fn)
    assert "stopped early" not in str(failed.value)
    return failed.value.total


def test_a_stale_value_is_no_earlier_success(store, n):
    load(store, n.main, 300)
    store.enrich(n.main, "p", ["y"], double)
    store.branch(n.main).import_rows({"id": ids(300), "x": range(2000, 2300)}, replace=True)
    load(store, n.main, 1, 1131)
    store.enrich(n.main, "p", ["y"], double, where="x == 1131")
    assert failures(store, n.main, ["y"], picky) == 297


def test_a_null_is_one(store, n):
    def fn(rows):
        return {**picky(rows).to_pydict(), "a": [None] * len(rows)}

    load(store, n.main, 1, 1131)
    store.enrich(n.main, "p", ["a", "y"], fn)
    load(store, n.main, 300)
    assert failures(store, n.main, ["a", "y"], fn) == 297


def test_a_bad_sample_that_was_filled_in_does_not_hide_a_success(store, n):
    load(store, n.main, 2, 1130)
    store.branch(n.main).attach("p", {"id": ids(2, 1130), "y": [0, 2262]})
    load(store, n.main, 300)
    assert failures(store, n.main, ["y"], picky) == 297


def test_a_subsets_last_row_of_an_import_is_corrected_meanwhile(store, n):
    load(store, n.main, 5)
    store.pin(n.main, n.subset, where="x == 2")
    team = store.create_branch(n.team, n.subset)
    store.enrich(
        n.team, "p", ["y"], once(lambda: team.import_rows({"id": ids(1, 2), "x": [9]}, replace=True))
    )
    assert_doubled(store, n.team)


def test_an_input_that_is_detached_everywhere_is_skipped_and_a_misspelt_one_refused(store, n):
    load(store, n.main, 3)
    store.branch(n.main).attach("asr", {"id": ids(3), "text": list("abc")})
    store.enrich(n.main, "p", ["y"], double, columns=["x", "asr/text"])
    store.branch(n.main).detach("asr")
    assert store.enrich(n.main, "p", ["y"], double, columns=["x", "asr/text"]).skipped == 3
    with pytest.raises(NotFound, match="asr/txet"):
        store.enrich(n.main, "p", ["y"], double, columns=["x", "asr/txet"])


@pytest.mark.parametrize(("token", "inherits"), [("alice", True), ("bob", False)])
def test_a_successor_with_the_same_token_waits_for_no_lease(token, inherits):
    world = World(10, range(10))
    Worker(world, "dead", "alice").take_batch()
    hello = Sync(JOB, "next", world.scope(), 1, [], want="next", batch_size=10, token=token, succeeds="dead")
    assert bool(world.run.sync(hello, world.now).task) == inherits


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_the_command_gets_through_a_stretch_of_deadly_samples(store, address, n, tmp_path):
    """They take more deaths in a row than the command allows a `fn` that is not known to work."""
    load(store, n.main, 7)
    arguments = f"enrich {n.main} --producer p --keys y --fn enrich_rig:dies_below_five".split()
    store.branch(n.main).attach("p", {"id": ids(1, 6), "y": [12]})
    command = [sys.executable, "-c", IMPATIENT, *arguments]
    done = subprocess.run(command, env=environment(address, tmp_path), capture_output=True, text=True)
    assert "fn failed on 5 of the samples" in done.stderr
    assert missing(store, n.main) == ids(5)


def test_a_retry_gets_the_inputs_as_they_were(store, n):
    def fn(rows):
        x = rows["x"].chunk(0)
        shared = np.ctypeslib.as_array((ctypes.c_int64 * len(x)).from_address(x.buffers()[1].address))
        shared *= 2
        if ids(1, 3)[0] in rows["id"].to_pylist():
            raise ValueError("bad")
        return {"id": rows["id"], "y": shared.copy()}

    load(store, n.main, 10)
    assert failures(store, n.main, ["y"], fn) == 1
    assert_doubled(store, n.main, but=ids(1, 3))


def test_calls_that_time_out_while_fn_runs_end_no_run(store, n, monkeypatch):
    """As they do if `fn` holds the interpreter's lock for longer than the timeout."""
    load(store, n.main, 20)
    exchange, is_in_fn, has_failed = Session.exchange, threading.Event(), threading.Event()

    def late(session, request, data=None):
        if is_in_fn.is_set():
            has_failed.set()
            raise Unavailable("no answer")
        return exchange(session, request, data)

    monkeypatch.setattr(Session, "exchange", late)
    fn = once(lambda: (is_in_fn.set(), has_failed.wait(), is_in_fn.clear()))
    assert store.enrich(n.main, "p", ["y"], fn, batch_size=10).committed == 20


def test_reruns_from_python_get_past_a_sample_that_spoils_fn(embedded):
    load(embedded, "main", 100)
    for _ in range(4):
        with pytest.raises(EnrichmentFailed):
            embedded.enrich("main", "p", ["y"], partial(is_spoiled_by_seven, seen=set()), batch_size=4)
    assert missing(embedded, "main") == ids(1, 7)


def test_a_bad_sample_costs_a_commands_worker_two_more_rows():
    sizes = []

    def fn(rows):
        assert 70 not in rows["x"].to_pylist()
        sizes.append(len(rows))
        return double(rows)

    computer = Computer(fn, ["y"], list, [], can_restart=True)
    for start in 0, 64:
        computer.compute(pa.table({"id": ids(64, start), "x": range(start, start + 64)}))
    assert sum(sizes) == 127 + 2 and not computer.seems_spoiled


OVERWRITES_NOTHING = """
from enrich_rig import double

def run(rows):
    assert {bad} not in rows["x"].to_pylist()
    for each in rows["id"].to_pylist():
        open(each + ".npy", "x").close()
    return double(rows)
"""


@pytest.mark.parametrize("address", ["folder"], indirect=True)
@pytest.mark.parametrize("bad", [21, 23], ids=["inside its batch", "at its end"])
def test_a_fn_that_refuses_any_sample_that_it_has_had_loses_no_sound_one(store, address, n, tmp_path, bad):
    load(store, n.main, 32)
    (tmp_path / "job.py").write_text(OVERWRITES_NOTHING.format(bad=bad))
    arguments = f"-m hedgerow enrich {n.main} --producer p --keys y --fn job:run --batch-size 8".split()
    how = {"env": environment(address, tmp_path), "cwd": tmp_path, "timeout": 200}
    done = subprocess.run([sys.executable, *arguments], capture_output=True, text=True, **how)
    assert missing(store, n.main) == ids(1, bad)
    assert bad == 23 or "A worker died" not in done.stderr


@pytest.mark.parametrize(("count", "bad"), [(200, {70}), (200, {0, 199}), (20, {9, 10})])
def test_reruns_get_past_samples_that_spoil_their_process(store, n, count, bad):
    def run():
        has_met = False

        def fn(rows):
            nonlocal has_met
            if has_met := has_met or bool(bad.intersection(rows["x"].to_pylist())):
                raise RuntimeError("device-side assert")
            return double(rows)

        with pytest.raises(EnrichmentFailed), warnings.catch_warnings(action="ignore"):
            store.enrich(n.main, "p", ["y"], fn, batch_size=16)
        return count - store.snapshot(n.main).keys().get("p/y", 0)

    load(store, n.main, count)
    assert any(run() == len(bad) for _ in range(8 * len(bad)))
