"""Fixtures that give a test a store, in a folder and in a cluster."""

import asyncio
import fcntl
import gc
import multiprocessing.connection
import os
import shutil
import time
import uuid
import zlib
from types import SimpleNamespace

import pytest

import hedgerow
from hedgerow.util.tasks import cancel_for_good

# Simulations freeze `time.monotonic`. An earlier test's loader that is collected in one would wait for ever.
multiprocessing.connection.time = SimpleNamespace(**vars(time))


def end_tasks(loop, wait=asyncio.runners._cancel_all_tasks):
    """Python cancels a test's leftover tasks once, and would wait for ever for one that missed it."""
    cancel_for_good(asyncio.all_tasks(loop))
    wait(loop)


asyncio.runners._cancel_all_tasks = end_tasks

STARTS_AT_ONCE = 4
"""A cluster costs most of its CPU as it starts."""


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Reporting even an expected failure parses source. Python 3.11.7 breaks if a finalizer does that meanwhile."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield)
    finally:
        if was_enabled:
            gc.enable()


class Names:
    """Names that no other test uses, so that tests can share a cluster: `n.main`, or `n["job/1"]`."""

    def __init__(self):
        self.prefix = f"t{uuid.uuid4().hex[:12]}/"

    def __getitem__(self, name):
        return self.prefix + name

    def __getattr__(self, name):
        if name.startswith("_"):
            raise AttributeError(name)
        return self[name]

    def among(self, names):
        """This test's own of `names`, in their short form."""
        return sorted(name.removeprefix(self.prefix) for name in names if name.startswith(self.prefix))


@pytest.fixture
def tmp_path(tmp_path, request):
    """Emptied if the test passes. pytest's own cleaning would give the name again, while old stores are still open."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)


@pytest.fixture
def n():
    return Names()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """The `cluster.json` of three nodes that this pytest process's tests share. Do not stop its nodes."""
    from hedgerow.cluster import local

    folder = tmp_path_factory.mktemp("cluster")
    turn = zlib.crc32(os.environ.get("PYTEST_XDIST_WORKER", "").encode()) % STARTS_AT_ONCE
    try:
        with open(tmp_path_factory.getbasetemp().parent / f"cluster-start-{turn}", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            cluster = local.up(folder, 3, cores=1)
        yield cluster
    finally:
        local.down(folder)


@pytest.fixture(params=["folder", "cluster"])
def address(request, tmp_path):
    """The arguments of `hedgerow.connect`."""
    if request.param == "folder":
        return str(tmp_path / "store"), None
    cluster = request.getfixturevalue("shared_cluster")
    return cluster["url"], cluster["token"]


@pytest.fixture
def store(address):
    return hedgerow.connect(*address)
