"""A node whose disk hangs counts as failed, though its loops could answer. Disks that are all slow pause nobody."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psutil
import pytest
from operator_rig import eventually

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.cli.status import _state
from hedgerow.cluster.calls import peers
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.node.disk_watch import DiskWatch, can_be_spared
from hedgerow.cluster.node.protocol import Status
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.replicas import blob_handlers, disk
from hedgerow.cluster.replicas.messages import FETCH
from hedgerow.cluster.settings import config, setup
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs import LoggedObjects

HANGING = """
import os, sys, threading, time

def hang():
    while threading.current_thread() is not threading.main_thread() and os.path.islink({flag!r}):
        try:
            if not set(os.readlink({flag!r})) & set(sys.orig_argv):
                return
        except OSError:
            return
        time.sleep(0.05)

def hanging(call):
    return lambda *args: hang() or call(*args)

for name in "fsync", "fdatasync", "pread":
    setattr(os, name, hanging(getattr(os, name)))
events = "open", "os.listdir", "os.scandir"
sys.addaudithook(lambda event, args: event in events and str(args[0]).startswith({folder!r}) and hang())
"""


@pytest.fixture
def flag(site, tmp_path, tmp_path_factory, monkeypatch):
    """Link it to the names of nodes, and their threads wait at each use of the disk."""
    path = (folder := tmp_path_factory.mktemp("hanging")) / "flag"
    (folder / "sitecustomize.py").write_text(HANGING.format(flag=str(path), folder=str(tmp_path)))
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    yield path
    path.unlink(missing_ok=True)


def paused(site, name):
    return [it.status() == psutil.STATUS_STOPPED for it in psutil.Process(site.pid(name)).children()]


def test_reads_and_upkeep_go_on_without_a_node_whose_disk_hangs(site, flag):
    site = site("abc")
    ids = [str(number) for number in range(200)]
    clips = [id.encode() * 5000 for id in ids]
    site.connect().create_branch("main").import_rows({"id": ids, "payload": clips})
    pin, other = site.connect(timeout=30).snapshot("main"), site.connect("b")
    flag.symlink_to("a")
    with ThreadPoolExecutor() as pool:
        try:
            checking, collecting = pool.submit(other.check), pool.submit(other.gc)
            assert [pin.get([id])["payload"][0].as_py() for id in ids] == clips
            assert not checking.result(60).missing
            collecting.result(60)
            node = eventually(lambda: site.nodes("b")["a"], lambda it: "home stopped" in _state(it))
            assert "disk" in node["waiting_for"] and site.spare_failures("b") <= 0
        finally:
            flag.unlink()
    eventually(lambda: site.spare_failures("a") == 1)


def test_the_watch_reads_from_the_disk_too(tmp_path, monkeypatch):
    cluster, ended = config.parse('[[nodes]]\nhost = "a"\ndata = "."', tmp_path), Event()
    monkeypatch.setattr(os, "pread", lambda *_: ended.wait())
    monkeypatch.setattr(DiskWatch, "_can_be_spared", lambda _: asyncio.sleep(0, False))
    with DiskWatch(LiveMap(cluster, cluster.nodes[0], first_map(cluster), None), None) as watch:
        try:
            eventually(lambda: watch.waiting_for)
        finally:
            ended.set()
        eventually(lambda: not watch.waiting_for)


def test_a_node_has_failed_while_the_read_of_one_copy_hangs(tmp_path, monkeypatch):
    cluster = setup.create(tmp_path, {}, [{"name": "a", "host": "127.0.0.1", "data": "a"}])
    began, ended, [me] = Event(), Event(), cluster.nodes
    monkeypatch.setattr(LoggedObjects, "_read_many", lambda *_: began.set() or (ended.wait() and [None]))
    monkeypatch.setattr(disk, "PATIENCE_SECONDS", 0)
    handlers = blob_handlers(peers.Peers(cluster, me))

    class Peers:
        live = LiveMap(cluster, me, first_map(cluster), None)

        async def call(self, node, role, method, body):
            if role != "blobs":
                raise Unavailable("it does not run")
            return await handlers[method](body)

    async def main():
        survey = Survey(cluster, Peers())
        async with survey._supervisors as supervisors:
            supervisors.status = lambda _: asyncio.sleep(0, Status("a", 1, True, {}, NODE_PROTOCOL))
            supervisors.usage = lambda _: asyncio.sleep(0)
            assert "blobs" not in (await survey.report(me)).stopped
            reading = asyncio.ensure_future(FETCH.call(Peers(), me, ["0" * 48]))
            try:
                await asyncio.to_thread(began.wait)
                reading.cancel()
                report = await survey.report(me)
                assert "blobs" in report.stopped and "disk" in report.waiting_for
            finally:
                ended.set()
            while "blobs" in (await survey.report(me)).stopped:
                await asyncio.sleep(0.01)

    asyncio.run(asyncio.wait_for(main(), 60))


def test_no_node_is_paused_while_every_disk_is_slow(site, flag):
    site = site("abc")
    flag.symlink_to("abc")
    for name in "abc":
        eventually(lambda name=name: "for the disk" in (site.folder / f"{name}.log").read_text())
    assert not any(any(paused(site, name)) for name in "abc")


@pytest.mark.parametrize(
    "others, expected",
    [
        ({"b": 0, "c": 2, "d": 0}, True),
        ({"b": 0, "c": 3, "d": 0}, False),
        ({"b": 0, "c": 0, "d": 8}, False),
        ({"b": 0, "c": 0}, False),
        ({}, False),
    ],
)
def test_a_node_is_spared_only_for_a_majority_of_whole_and_quick_zones(tmp_path, others, expected):
    nodes = (f'[[nodes]]\nhost = "{name}"\nzone = "{zone}"\n' for name, zone in ("ax", "by", "cz", "dz"))
    assert can_be_spared(first_map(config.parse("".join(nodes), tmp_path)), 8, others) == expected


@pytest.mark.parametrize("member_seconds, expected", [(0, True), (8, False)])
def test_the_members_that_hold_no_objects_count_too(tmp_path, member_seconds, expected):
    nodes = (
        f'[[nodes]]\nhost = "{zone}1"\nzone = "{zone}"\nstorage = false\nrefs = true\n'
        f'[[nodes]]\nhost = "{zone}2"\nzone = "{zone}"\nrefs = false\n'
        for zone in "xyz"
    )
    others = {"y1": member_seconds, "y2": 0, "z1": 0, "z2": 0}
    assert can_be_spared(first_map(config.parse("".join(nodes), tmp_path)), 8, others) == expected
