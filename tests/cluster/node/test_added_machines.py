"""A machine that is added takes no write that nodes with the older cluster file would call absent."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from operator_rig import eventually

from hedgerow.cluster.node.arrival import Arrival
from hedgerow.cluster.node.changes import Changes
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable


@pytest.mark.parametrize("old, down, zones", [("a", "", ["zone1"] * 2), ("abc", "c", ["zone1", "zone2"])])
def test_nodes_with_the_old_file_read_what_new_machines_acknowledged(site, old, down, zones):
    site = site(old)
    site.connect().create_branch("main")
    site.stop(down)
    for name, zone in zip("xy", zones, strict=True):
        site.add(name, zone)
    for name in "xy":
        site.start(name)
    rows = {f"row-{number}": os.urandom(20_000) for number in range(12)}
    for number, (id_, payload) in enumerate(rows.items()):
        trunk = site.connect("xy"[number % 2], timeout=30).branch("main")
        trunk.import_rows({"id": [id_], "payload": [payload]})
    found = site.connect("a", timeout=10).snapshot("main").get(list(rows))
    assert found["payload"].to_pylist() == list(rows.values())

    for name in down:
        site.start(name)
    site.restart([name for name in old if name not in down])
    eventually(lambda: not any((site.folder / name / "newcomer").exists() for name in "xy"))


class Others:
    """The supervisors, as `a2` hears them. A node's zone is its first letter."""

    def __init__(self, folder, names):
        secrets.create(folder / "secrets", [])
        nodes = [Node(name, name, name[0], str(folder / name), {}, 1) for name in names.split()]
        self.cluster = Cluster(nodes, str(folder / "secrets"), False)
        self.me, self.note = self.cluster.node("a2"), folder / "a2/newcomer"
        self.permit = secrets.Secrets(folder / "secrets").founding_permit_path
        self.permit.unlink(missing_ok=True)
        Folder(self.cluster, self.me).take()

    async def statuses(self, nodes):
        if self.rounds_left == 0:
            raise TimeoutError
        self.rounds_left -= 1
        storage = {name: ["a2"] for name in ["a2", *self.new]} | {name: [] for name in self.old}
        return [SimpleNamespace(storage=storage[it.name]) if it.name in storage else None for it in nodes]

    def takes_writes(self, new="", old="", was_holder=True):
        """After a start. Those that have neither the `new` nor the `old` file are silent."""
        self.new, self.old, self.rounds_left = new.split(), old.split(), 2
        arrival = Arrival(self.cluster, self.me, self)
        asyncio.run(arrival.begin(was_holder))
        try:
            asyncio.run(arrival.complete())
        except TimeoutError:
            assert self.note.exists()
        return not self.note.exists()


@pytest.mark.parametrize(
    "names, new, old, takes",
    [
        ("a1 a2", "", "", False),
        ("a1 a2", "", "a1", False),
        ("a1 a2", "a1", "", True),
        ("a1 a2 a3", "a3", "", False),
        ("a1 a2 b c", "a1 b", "c", False),
        ("a1 a2 b c", "a1", "", True),
        ("a1 a2 b c", "b", "", False),
        ("a1 a2 b c", "b c", "", True),
        ("a1 a2 b1 b2 c1 c2", "b2 c2", "", False),
        ("a1 a2 b c d e", "b c", "", False),
        ("a1 a2 b c d e", "b c d", "", True),
        ("a2 b c", "", "b c", True),
    ],
)
def test_an_empty_disk_waits_while_silent_nodes_could_vouch_without_it(tmp_path, names, new, old, takes):
    assert Others(tmp_path, names).takes_writes(new, old) == takes


def test_the_wait_outlasts_a_restart_and_so_does_its_end(tmp_path):
    others = Others(tmp_path, "a1 a2")
    assert not others.takes_writes(old="a1")
    Folder(others.cluster, others.me).mark_joined()
    assert not others.takes_writes()
    assert others.takes_writes(new="a1")
    assert others.takes_writes()


def test_a_new_cluster_does_not_wait_but_a_forgotten_permit_is_no_pass(tmp_path):
    others = Others(tmp_path, "a1 a2")
    others.permit.touch()
    assert others.takes_writes()
    assert not others.takes_writes(old="a1")


@pytest.mark.parametrize("old, was_holder", [("a1", True), ("", False)])
def test_a_machine_that_had_left_is_new_again(tmp_path, old, was_holder):
    others = Others(tmp_path, "a1 a2")
    Folder(others.cluster, others.me).mark_joined()
    assert not others.takes_writes(old=old, was_holder=was_holder)


def test_a_machine_that_left_under_an_earlier_release_waits_for_its_silent_mate(tmp_path):
    """Its folder has joined, and has no record of its retirement."""
    others = Others(tmp_path, "a1 a2")
    Folder(others.cluster, others.me).mark_joined()
    was_holder = Changes(others.cluster, others.me, None).was_holder()

    assert not others.takes_writes(was_holder=was_holder)
    assert not others.takes_writes(old="a1", was_holder=was_holder)
    assert others.takes_writes(new="a1", was_holder=was_holder)


def halfway_through_the_restarts(site, **keys_of_a):
    """x has joined a's zone. a has the new file, b is down, and c has the old one."""
    site = site("abc")
    site.connect().create_branch("main").import_rows({"id": list(map(str, range(100)))})
    site.add("x", "zone1")
    site.edit("a", **keys_of_a)
    site.start("x")
    site.stop("a")
    site.start("a")
    eventually(lambda: site.nodes("a")["a"], lambda it: it["refs_serving"] and not it["indexing"])
    site.stop("b")
    return site


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="a newcomer declines though nobody can stand in")
def test_writes_go_on_through_the_restarts_if_an_added_machines_mate_retires(site):
    site = halfway_through_the_restarts(site, retire=True, refs=True)
    assert site.connect("ax", timeout=10).branch("main").import_rows({"id": ["new"]}).added == 1


@pytest.mark.xfail(
    strict=True, raises=Unavailable, reason="the zone that grew serves other parts of the index"
)
def test_a_node_with_the_old_file_looks_rows_up_through_the_restarts(site):
    site = halfway_through_the_restarts(site)
    assert len(site.connect("c", timeout=10).snapshot("main").get(list(map(str, range(100))))) == 100
