"""A reading thread holds nothing that another thread, or a forked child, needs."""

import multiprocessing
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hedgerow
from hedgerow.client.reading import streams
from hedgerow.client.session import Session
from hedgerow.util.threads import Pool


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_reads_though_a_thread_was_waiting_for_the_store_at_the_fork(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    commit = store.create_branch("main").import_rows({"id": ["a"]}).id
    is_waiting, may_go, call = threading.Event(), threading.Event(), Session.call

    def stalling(*given):
        if threading.current_thread().name.startswith("stalled"):
            is_waiting.set()
            may_go.wait()
        return call(*given)

    monkeypatch.setattr(Session, "call", stalling)
    child = multiprocessing.get_context("fork").Process(
        target=len, args=[hedgerow.Snapshot(store.session, commit)]
    )
    with ThreadPoolExecutor(1, "stalled") as pool:
        pool.submit(len, hedgerow.Snapshot(store.session, commit))
        is_waiting.wait()
        child.start()
        may_go.set()
    child.join(60)
    status = child.exitcode
    child.kill()
    assert status == 0


@pytest.mark.timeout(60)
def test_prefetches_within_prefetches_end_though_every_thread_is_taken(monkeypatch):
    pools = {}
    monkeypatch.setattr(streams, "_threads", lambda *key: pools.setdefault(key, Pool(1, "test")))

    def inner(count):
        return sum(streams.prefetch(int, range(count)))

    assert list(streams.prefetch(inner, range(5))) == [0, 0, 1, 3, 6]


def test_a_store_that_cannot_be_closed_before_a_fork_leaves_no_lock_held(tmp_path):
    program = """
import os, sys, hedgerow
from hedgerow.storage.folder_refs import sqlite

stores = [hedgerow.connect(os.path.join(sys.argv[1], name), timeout=20) for name in "ab"]
for store in stores:
    store.create_branch("main")
disconnect, tried = sqlite.SqliteRefs.disconnect, set()

def failing(refs):
    tried.add(refs)
    disconnect(refs)
    raise OSError("the disk has gone")

sqlite.SqliteRefs.disconnect = failing
child = os.fork()
sqlite.SqliteRefs.disconnect = disconnect
is_free = sqlite._in_use.acquire(timeout=20)
if not child:
    os._exit(not is_free)
print(len(tried), is_free, os.waitpid(child, 0)[1], flush=True)
os._exit(0)
"""
    ran = subprocess.run([sys.executable, "-c", program, tmp_path], capture_output=True, text=True)
    assert ran.stdout.split() == ["2", "True", "0"], ran.stderr


IMPORTING = """
import os, signal, sys, threading
import hedgerow

pin = hedgerow.connect(sys.argv[1]).snapshot("main")
is_importing, may_go = threading.Event(), threading.Event()

class Stalling:
    def create_module(self, spec):
        is_importing.set()
        may_go.wait()
        spec.loader = self.loader

    exec_module = None

    def find_spec(self, name, path, target):
        if name == "pyarrow.acero" and not is_importing.is_set():
            spec = __import__("importlib.machinery").machinery.PathFinder.find_spec(name, path)
            self.loader, spec.loader = spec.loader, self
            return spec

sys.meta_path.insert(0, Stalling())
threading.Thread(target=lambda: pin.count(where="id == 'a'")).start()
assert is_importing.wait(60)
if sys.argv[2] == "ends":
    os.register_at_fork(before=may_go.set)
if not (child := os.fork()):
    signal.alarm(30)
    os._exit(pin.count(where="id != 'a'"))
may_go.set()
print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""


@pytest.mark.parametrize("the_import", ["ends", "is stuck"])
def test_a_child_filters_though_a_thread_was_importing_at_the_fork(tmp_path, the_import):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": list("abcd")})
    ran = subprocess.run(
        [sys.executable, "-c", IMPORTING, tmp_path, the_import], capture_output=True, text=True
    )
    assert ran.stdout.split() == ["3"], ran.stderr


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_goes_on_with_a_stream_that_was_reading_ahead():
    may_go, parent = threading.Event(), os.getpid()

    def fetch(item):
        if item and os.getpid() == parent:
            may_go.wait()
        return item

    stream = streams.prefetch(fetch, range(12))
    assert next(stream) == 0
    child = multiprocessing.get_context("fork").Process(target=lambda: os._exit(sum(stream)))
    child.start()
    may_go.set()
    child.join(30)
    status = child.exitcode
    child.kill()
    assert status == sum(stream) == 66
