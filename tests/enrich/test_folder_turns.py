"""Processes that share a folder's run take turns, and a paused one loses its turn."""

import asyncio
import multiprocessing
import os
import pickle
import signal

from test_enrich_rules import JOB, World

from hedgerow.enrich.protocol import Sync
from hedgerow.folder import coordination
from hedgerow.folder.coordination import take_turn

PROCESSES = multiprocessing.get_context("spawn")


def join(path, name, leaving=False):
    """How many workers the run has, with this one."""
    message = Sync(JOB, name, World(10, []).scope(), 1 + leaving, [], leaving=leaving)
    return asyncio.run(coordination.FolderCoordinator(path).sync(message)).workers


def join_and_pause_in_the_turn(path):
    dump = pickle.dumps

    def paused(*args):
        pickle.dumps = dump
        signal.raise_signal(signal.SIGSTOP)
        return dump(*args)

    pickle.dumps = paused
    join(path, "sleeper")


def count_up(path):
    for _ in range(200):
        with take_turn(path / "next", 600) as file:
            file.write((path / "count").read_bytes() + b".")
            file.flush()
            os.replace(path / "next", path / "count")


def test_a_paused_process_loses_its_turn_and_undoes_nothing_on_waking(tmp_path, monkeypatch):
    monkeypatch.setattr(coordination, "_TURN_SECONDS", 0.1)
    sleeper = PROCESSES.Process(target=join_and_pause_in_the_turn, args=[tmp_path])
    sleeper.start()
    os.waitpid(sleeper.pid, os.WUNTRACED)
    try:
        assert join(tmp_path, "awake") == 1
    finally:
        os.kill(sleeper.pid, signal.SIGCONT)
    sleeper.join()
    assert sleeper.exitcode == 0
    [state] = tmp_path.iterdir()
    assert set(coordination._load(state)._workers) == {"awake", "sleeper"}


def test_no_turn_is_lost_among_many_processes(tmp_path):
    (tmp_path / "count").touch()
    (tmp_path / "next").write_text("left by a process that died")
    with PROCESSES.Pool(4) as pool:
        pool.map(count_up, [tmp_path] * 4)
    assert (tmp_path / "count").read_text() == "." * 800


def test_a_run_that_ends_leaves_no_file(tmp_path):
    join(tmp_path, "only")
    join(tmp_path, "only", leaving=True)
    assert not list(tmp_path.iterdir())
