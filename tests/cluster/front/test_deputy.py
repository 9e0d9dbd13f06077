"""A front that cannot land an operation under a short reservation hands it to the leader's node."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hedgerow
from hedgerow.cluster import local

OVERTAKEN = """
import sys

if sys.orig_argv[-1] == "template":
    from hedgerow.cluster.journal.homes import ClusterCommitter
    from hedgerow.engine.operations import allowance

    async def land(self, proposal, land=ClusterCommitter.land):
        if proposal.message == sys.orig_argv[-2] != self._refs.leader.name:
            return None
        return await land(self, proposal)

    ClusterCommitter.land, allowance.LONGEST_SECONDS = land, 0
"""


@pytest.fixture
def cluster(request, tmp_path, monkeypatch):
    """By default a follower finds every plan stale whose message is its name, and no reservation is short enough."""
    (tmp_path / "sitecustomize.py").write_text(getattr(request, "param", OVERTAKEN))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    try:
        yield local.up(tmp_path / "cluster", 3, 1)
    finally:
        local.down(tmp_path / "cluster")


def test_an_overtaken_operation_lands_once_through_any_node(cluster):
    for node in cluster["nodes"]:
        store, name = hedgerow.connect(node["url"], cluster["token"]), node["name"]
        trunk = store.create_branch(name)
        rows = {"id": ["a", "b"], "payload": [b"a", name.encode() * 100_000]}
        first = trunk.import_rows(rows, message=name, op_id=name)
        assert first.added == 2 and trunk.import_rows(rows, message=name, op_id=name) == first
        store.create_branch(job := f"{name}-job", source=name).attach("p", {"id": ["a"], "k": [1]})
        assert store.merge(job, into=name, message=name).added == 1
        assert trunk.remove(["a"], message=name).removed == 2
        assert store.snapshot(name).get(["b"])["payload"].to_pylist() == rows["payload"][1:]


IN_A_RING = """
import sys

if sys.orig_argv[-1] == "template":
    from hedgerow.cluster.front import admission, forwarding
    from hedgerow.cluster.journal.homes import ClusterCommitter
    from hedgerow.engine.operations import allowance

    async def land(self, proposal, land=ClusterCommitter.land):
        return None if allowance._has_deputy.get()() else await land(self, proposal)

    def make(self, cluster, me, leader, active, make=forwarding.Deputy.__init__):
        nodes = list(cluster.nodes)
        make(self, cluster, me, lambda: nodes[nodes.index(me) - 1], active)

    ClusterCommitter.land, forwarding.Deputy.__init__, allowance.LONGEST_SECONDS = land, make, 0
    admission.SIZES["write"] = admission.SIZES["upload"] = 1, 128 << 20
    admission.Gate.weight = lambda self, size_bytes: self.capacity_bytes
"""


@pytest.mark.parametrize("cluster", [IN_A_RING], ids=["ring"], indirect=True)
@pytest.mark.parametrize("payload_bytes", [1, 5 << 20])
def test_fronts_that_disagree_on_the_leader_do_not_wait_for_each_other(cluster, payload_bytes):
    """Each front takes the next node for the leader's, and lets one write in at a time."""

    def write(node):
        trunk = hedgerow.connect(node["url"], cluster["token"]).create_branch(node["name"])
        together.wait()
        return trunk.import_rows({"id": ["a"], "payload": [os.urandom(payload_bytes)]}).added

    together = threading.Barrier(3, timeout=60)
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(write, cluster["nodes"])) == [1, 1, 1]


LEADERS_FRONT_FAILS = """
import sys

if sys.orig_argv[-1] == "template":
    from hedgerow.cluster.journal.homes import ClusterCommitter
    from hedgerow.engine.operations import allowance
    from hedgerow.errors import Unavailable

    async def land(self, proposal, land=ClusterCommitter.land):
        me, is_bounded = sys.orig_argv[-2], allowance._has_deputy.get()()
        if proposal.message and me == self._refs.leader.name:
            raise Unavailable("this front is faulty")
        if proposal.message in (me, "all") and is_bounded:
            return None
        if proposal.message == me or (proposal.message == "all" and me != proposal.name):
            raise AssertionError("it could hold the branch for as long as it likes")
        return await land(self, proposal)

    ClusterCommitter.land, allowance.LONGEST_SECONDS = land, 0
"""


@pytest.mark.parametrize("cluster", [LEADERS_FRONT_FAILS], ids=["faulty"], indirect=True)
def test_a_third_node_stands_in_for_the_leaders_but_only_briefly(cluster, tmp_path):
    """A plan is stale on the node that its message names, or on all, for as long as reservations are short."""
    for node in cluster["nodes"]:
        store, name = hedgerow.connect(node["url"], cluster["token"], timeout=30), node["name"]
        trunk = store.create_branch(name)
        if any(each["name"] == name and each["refs_leading"] for each in store.status()["nodes"]):
            continue
        assert trunk.import_rows({"id": ["a"]}, message=name).added == 1
        assert trunk.import_rows({"id": ["b"]}, message="all").added == 1
    assert not any("as long as it likes" in log.read_text() for log in (tmp_path / "cluster").glob("*.log"))


DIVIDED = """
import asyncio, pathlib, sys

if sys.orig_argv[-1] == "template":
    from hedgerow.engine.branching import subsets

    workers = pathlib.Path(__file__).with_name("workers")

    async def work(self, part, work=subsets._Subset.work):
        found = await work(self, part)
        (workers / sys.orig_argv[-2]).touch()
        return found

    async def build(self, *args, build=subsets._Subset.build, **how):
        while not {each.name for each in workers.iterdir()} - {sys.orig_argv[-2]}:
            await asyncio.sleep(0.01)
        return await build(self, *args, **how)

    subsets._Subset.work, subsets._Subset.build = work, build
    subsets.MAX_ROWS, subsets._POSITIONS_A_PART, subsets._SEGMENTS_AT_ONCE = 0, 1, 1
"""


@pytest.mark.parametrize("cluster", [DIVIDED], ids=["divided"], indirect=True)
def test_other_nodes_work_out_parts_of_a_large_subset(cluster, tmp_path):
    """The node that makes it waits here until another has, which it otherwise never does."""
    (tmp_path / "workers").mkdir()
    store, ids = hedgerow.connect(cluster["url"], cluster["token"]), [f"s{n}" for n in range(60)]
    (trunk := store.create_branch("main")).import_rows({"id": ids, "n": range(60)})
    for first in range(20):
        trunk.attach("p", {"id": ids[first::20], "k": range(first, 60, 20)})
    made = store.pin("main", "most", where="n > 12")
    assert made.scan().read_all() == store.snapshot("main").scan(where="n > 12").read_all()
    assert made.keys() == {"p/k": 47}
