"""A worker that joins a run with no live worker may have a mended `fn`. It inherits no result and no verdict."""

import subprocess
import sys

import pytest
from enrich_rig import assert_doubled, environment, load
from test_enrich_rules import Worker, World

from hedgerow.enrich.protocol import Done


def wait_for_a_batch(worker):
    while not (batch := worker.take_batch()) and not worker.verdict:
        worker.world.now += 1
    return batch


def crash_loop(world, deadly, until):
    """Workers one after another, each of which dies at a deadly sample. Returns the last."""
    for life in range(100):
        world.now += 1
        worker = Worker(world, f"life {life}")
        while batch := wait_for_a_batch(worker):
            if until():
                return worker
            if deadly & set(batch.samples.addresses().tolist()):
                break
            worker.finish()
            world.now += 1
        else:
            return worker
    raise AssertionError("the run never ends")


def test_it_tries_a_sample_that_killed_earlier_workers():
    world = World(2000, range(2000))
    crash_loop(world, {0}, until=lambda: world.run.info(world.now).failed)
    world.now += 1
    rerun = Worker(world, "rerun")
    while wait_for_a_batch(rerun):
        rerun.finish()
    assert (rerun.verdict.failed, world.missing) == (0, set())


def test_it_tries_a_sample_that_failed_however_soon_it_starts():
    world = World(1, [0])
    dead = Worker(world, "dead")
    for _ in range(3):
        batch = dead.holding.pop(dead.take_batch().id)
        dead.done.append(Done(batch.id, failed={0: "bad"}))
    dead.sync()
    world.now += 0.1
    assert wait_for_a_batch(Worker(world, "rerun")).samples.first == 0


def test_workers_that_are_restarted_after_each_crash_still_give_up():
    world = World(50, range(50))
    last = crash_loop(world, {3, 17, 44}, until=lambda: False)
    assert set(last.verdict.reasons) == world.missing == {3, 17, 44}


FUNCTIONS = """
import os, signal, time
from concurrent.futures import ProcessPoolExecutor
from enrich_rig import double

kept = []

def keeps_an_executor(rows):
    kept.append(kept[0] if kept else ProcessPoolExecutor(1))
    kept[0].submit(int).result()
    return double(rows)

def stops_the_command(rows):
    result = keeps_an_executor(rows)
    os.kill(os.getppid(), signal.SIGTERM)
    os.kill(os.getpid(), signal.SIGTERM)
    return result

def dies_once_beside_its_helper(rows):
    if not os.path.exists("died"):
        open("died", "w").close()
        if not os.fork():
            while os.path.exists("died"):
                time.sleep(0.1)
            os._exit(0)
        os.kill(os.getpid(), signal.SIGKILL)
    return double(rows)
"""


@pytest.mark.parametrize(
    ("fn", "status"),
    [("keeps_an_executor", 0), ("stops_the_command", 143), ("dies_once_beside_its_helper", 0)],
)
def test_the_command_ends_whatever_children_fn_leaves(embedded, n, tmp_path, fn, status):
    load(embedded, n.main, 5)
    (tmp_path / "functions.py").write_text(FUNCTIONS)
    words = "-m", "hedgerow", "enrich", n.main, "--producer", "p", "--keys", "y", "--fn", f"functions:{fn}"
    env = environment((embedded.session.target, None), tmp_path / "calls")
    try:
        assert (
            subprocess.run([sys.executable, *words], env=env, cwd=tmp_path, timeout=120).returncode == status
        )
    finally:
        (tmp_path / "died").unlink(missing_ok=True)
    assert_doubled(embedded, n.main)
