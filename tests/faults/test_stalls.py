"""A stall that ends when its fault is lifted fails a run, and a slow store does not."""

import asyncio
import contextlib
import itertools
from functools import partial
from types import SimpleNamespace

import pytest
from refs_rig import eventually

import hedgerow
from faults import injections, nemesis, progress
from faults.client import Target
from faults.clusters import LoopbackCluster, Stalled
from faults.nemesis import Episode, Fault, Nemesis


@pytest.mark.parametrize("moves_at", [0, 1, 4])
def test_only_a_trunk_that_moves_while_it_is_watched_goes_on(tmp_path, monkeypatch, moves_at):
    main, looks = hedgerow.connect(tmp_path).create_branch("main"), itertools.count()

    def is_load_over():
        if next(looks) == moves_at:
            main.import_rows({"id": ["a"]})
        return False

    seconds = itertools.count(step=progress.STALL_LIMIT_S / 10)
    monkeypatch.setattr(progress, "time", SimpleNamespace(monotonic=seconds.__next__, sleep=lambda _: None))
    assert progress.merges_go_on(Target(str(tmp_path)), "main", is_load_over) == (moves_at > 0)


@pytest.mark.parametrize(("damaged", "is_excused"), [([], False), ([1], False), ([2], True)])
def test_a_lone_fault_that_stops_merges_is_a_stall(monkeypatch, damaged, is_excused):
    held = []

    @contextlib.contextmanager
    def kill(cluster, node, rng):
        held.append(node)
        yield
        held.remove(node)

    monkeypatch.setitem(injections.OUTAGES, "kill", kill)
    monkeypatch.setattr(nemesis, "HOLD_S", (0, 0))
    striker = Nemesis(SimpleNamespace(nodes=[1, 2, 3], minority=1), SimpleNamespace(seed=0), lambda: not held)
    striker.episodes.append(Episode([Fault("flip journal", node) for node in damaged]))
    with contextlib.nullcontext() if is_excused else pytest.raises(Stalled, match="no merge landed"):
        striker._inflict_alone(Episode(), Fault("kill", 1))
    assert not held


def test_merges_go_on_for_as_long_as_the_leader_is_paused_or_dead(tmp_path, monkeypatch):
    """The short runs seldom draw these alone."""

    def merge_first():
        store.create_branch(name := next(jobs), "main").import_rows({"id": [name]})
        store.merge(name, "main")
        return False

    monkeypatch.setattr(nemesis, "HOLD_S", (0, 0))
    with contextlib.closing(LoopbackCluster(tmp_path, 3)) as cluster:
        store, jobs = cluster.target.connect(), map("job-{}".format, itertools.count())
        store.create_branch("main")
        goes_on = partial(progress.merges_go_on, cluster.target, "main", merge_first)
        for kind in "pause", "kill":
            cluster.wait_until_whole()
            fault = Fault(kind, asyncio.run(eventually(partial(asyncio.to_thread, cluster.leader))))
            Nemesis(cluster, SimpleNamespace(seed=0), goes_on)._inflict_alone(Episode(), fault)
