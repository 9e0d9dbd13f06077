"""A folder whose disk takes no sync for a while, or whose writer is paused."""

import asyncio
import ctypes
import errno
import gc
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from contextvars import copy_context
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.folder import coordination, embedded
from hedgerow.folder.ballast import BallastedObjects
from hedgerow.index import executor
from hedgerow.service import messages
from hedgerow.storage import locks, mounts, stalls, syncing
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs import sqlite_files
from hedgerow.storage.objects import object_name
from hedgerow.util.tasks import Batcher


def test_a_write_ends_in_doubt_by_its_timeout(tmp_path, monkeypatch):
    hedgerow.connect(tmp_path).create_branch("main")
    main = hedgerow.connect(tmp_path, timeout=0.5).branch("main")
    is_hung, is_thawed, fsync = threading.Event(), threading.Event(), os.fsync

    def hang(descriptor):
        is_hung.set()
        is_thawed.wait()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", hang)
    with ThreadPoolExecutor() as pool:
        try:
            call = pool.submit(main.import_rows, {"id": ["a"]}, op_id="import")
            assert is_hung.wait(60)
            assert isinstance(call.exception(3), hedgerow.Unavailable)
        finally:
            is_thawed.set()
    assert hedgerow.connect(tmp_path).branch("main").import_rows({"id": ["a"]}, op_id="import").added == 1


def test_so_does_one_behind_a_paused_writer(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main")
    main = hedgerow.connect(tmp_path, timeout=0.5).branch("main")
    with (tmp_path / "refs.sqlite").open("r+b") as refs:
        while not locks.try_lock(refs.fileno(), locks.Range(sqlite_files._WRITING)):
            time.sleep(0.01)
        began = time.monotonic()
        with pytest.raises(hedgerow.Unavailable, match="is locked by"):
            main.import_rows({"id": ["a"]})
        assert time.monotonic() - began < 3


def test_so_does_a_read_that_hangs_on_the_event_loop(tmp_path, monkeypatch):
    (store := hedgerow.connect(tmp_path, timeout=0.5)).create_branch("main")
    is_thawed, stat = threading.Event(), os.stat

    def hang(*arguments, **options):
        if threading.current_thread().name == "hedgerow":
            is_thawed.wait()
        return stat(*arguments, **options)

    monkeypatch.setattr(os, "stat", hang)
    with ThreadPoolExecutor() as pool:
        try:
            assert "does not answer" in str(pool.submit(store.snapshot, "main").exception(30))
        finally:
            is_thawed.set()


@pytest.mark.parametrize("where", ["index", "leases"])
@pytest.mark.parametrize("is_shared", [False, True], ids=["in the folder", "in TMPDIR"])
def test_so_does_a_call_that_hangs_in_another_thread(tmp_path, monkeypatch, where, is_shared):
    if is_shared:
        monkeypatch.setattr(mounts, "is_local", lambda _: False)
        monkeypatch.setattr(mounts, "tempfile", SimpleNamespace(gettempdir=lambda top=tmp_path: top))
        tmp_path /= "store"
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"]})
    store, is_thawed = hedgerow.connect(tmp_path, timeout=0.5), threading.Event()
    owner, name = (executor.Sources, "search") if where == "index" else (coordination, "_load")
    real = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: is_thawed.wait() and real(*arguments))
    monkeypatch.setattr(executor, "_INLINE_CLAIMS", 1)
    with ThreadPoolExecutor() as pool:
        try:
            if where == "index":
                call = pool.submit(store.branch("main").import_rows, {"id": ["a", "b"]})
            else:
                call = pool.submit(
                    store.enrich, "main", "p", ["k"], lambda rows: {"id": rows["id"], "k": [1]}
                )
            assert "does not answer" in str(call.exception(60))
        finally:
            is_thawed.set()


@pytest.mark.parametrize("name", ["gc", "check"])
def test_so_does_one_that_asks_again_and_again_for_its_answer(tmp_path, monkeypatch, name):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"]})
    store, is_thawed, real = (
        hedgerow.connect(tmp_path, timeout=1.5),
        threading.Event(),
        FolderObjects.list_epochs,
    )
    monkeypatch.setattr(FolderObjects, "list_epochs", lambda self: is_thawed.wait() and real(self))
    for request in messages.Collect, messages.Check:
        monkeypatch.setattr(request, "least_timeout", 0)
    with ThreadPoolExecutor() as pool:
        try:
            assert "does not answer" in str(pool.submit(getattr(store, name)).exception(30))
        finally:
            is_thawed.set()


def test_a_thread_that_computes_is_not_waiting(tmp_path):
    def compute():
        time.sleep(0.1)
        return stalls.longest(tmp_path)[0]

    assert stalls.working(tmp_path / "index", compute) == 0


def test_a_commit_that_fails_after_its_caller_has_left_prints_nothing(caplog):
    async def fail(_):
        await asyncio.sleep(0.01)
        raise hedgerow.Unavailable("the disk is full")

    async def leave():
        call = asyncio.create_task(Batcher(fail).submit(""))
        await asyncio.sleep(0)
        call.cancel()
        del call
        await asyncio.sleep(0.1)

    asyncio.run(leave())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_a_write_that_timed_out_does_not_go_on_with_the_callers_buffers(tmp_path, monkeypatch):
    hedgerow.connect(tmp_path).create_branch("main")
    main, values = hedgerow.connect(tmp_path, timeout=0.5).branch("main"), np.array([1])
    is_thawed, has_ended, serve = threading.Event(), threading.Event(), embedded.serve_with_help

    async def hang(*arguments):
        try:
            with stalls.waiting(tmp_path, "read"):
                await asyncio.to_thread(is_thawed.wait)
            return await serve(*arguments)
        finally:
            has_ended.set()

    with monkeypatch.context() as hung, pytest.raises(hedgerow.Unavailable):
        hung.setattr(embedded, "serve_with_help", hang)
        main.import_rows(pa.table({"id": ["a"], "x": values}))
    values[0] = 2
    is_thawed.set()
    assert has_ended.wait(60)
    assert hedgerow.connect(tmp_path).snapshot("main").count() == 0


def test_work_that_keeps_moving_outlasts_its_timeout(tmp_path, monkeypatch):
    hedgerow.connect(tmp_path).create_branch("main")
    main, serve = hedgerow.connect(tmp_path, timeout=0.5).branch("main"), embedded.serve_with_help

    async def long(*arguments):
        await asyncio.sleep(2)
        return await serve(*arguments)

    monkeypatch.setattr(embedded, "serve_with_help", long)
    assert hedgerow.connect(tmp_path, timeout=0.5).snapshot(main.name).count() == 0


def test_a_queue_that_moves_is_no_stall_but_one_that_later_work_overtakes_is(tmp_path, monkeypatch):
    clock = [0]
    monkeypatch.setattr(stalls, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    def wait():
        with stalls.waiting(tmp_path, "write"):
            yield
        yield

    def step(context, waiter):
        context.run(next, waiter)
        waited = stalls.longest(tmp_path)[0]
        clock[0] += 1
        return waited

    first, hung, later = ((copy_context(), wait()) for _ in range(3))
    waited = [step(*each) for each in (first, hung, first, later, later, hung)]

    assert waited == [0, 1, 0, 1, 2, 0]


def test_nor_is_the_deletion_of_many_objects(tmp_path, monkeypatch):
    clock, waited = [0], []
    monkeypatch.setattr(stalls, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    def remove(self, names):
        clock[0] += len(names) / 1000
        waited.append(stalls.longest(tmp_path)[0])

    monkeypatch.setattr(FolderObjects, "remove", remove)
    asyncio.run(FolderObjects(tmp_path / "objects").delete([""] * 100_000))

    assert sum(waited) == pytest.approx(100) and max(waited) < 1


@pytest.mark.parametrize("slow_step", ["write", "sync"])
def test_nor_are_large_writes_that_share_a_slow_disk(tmp_path, monkeypatch, slow_step):
    """The disk takes a second for each MiB, and serves the write that began second."""
    clock, waited, unsynced = [0], [], set(range(0, 8 << 20, 1 << 20))
    monkeypatch.setattr(stalls, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    def take(step, size_bytes):
        clock[0] += (step == slow_step) * size_bytes / (1 << 20)
        waited.append(stalls.longest(tmp_path)[0])

    def write(descriptor, data):
        take("write", len(data))
        return os.write(descriptor, data)

    def sync_range(descriptor, start, length, flags):
        if flags & 4:  # SYNC_FILE_RANGE_WAIT_AFTER
            unsynced.remove(start.value)
            take("sync", length.value)

    monkeypatch.setattr(syncing, "os", SimpleNamespace(**vars(os) | {"write": write}))
    monkeypatch.setattr(syncing, "_sync_file_range", sync_range)
    with stalls.waiting(tmp_path, "write"):
        clock[0] += 0.01
        asyncio.run(BallastedObjects(tmp_path).put(object_name(1, data := bytes(8 << 20)), data))

    assert clock[0] > 8 and max(waited) < 1.1 and not unsynced


def test_a_step_that_fails_to_reach_the_disk_fails_the_write(tmp_path, monkeypatch):
    monkeypatch.setattr(syncing, "_sync_file_range", lambda *_: (ctypes.set_errno(errno.EIO), -1)[1])
    objects, name = BallastedObjects(tmp_path), object_name(1, data := bytes(2 << 20))
    with pytest.raises(hedgerow.Unavailable, match="Input/output"):
        asyncio.run(objects.put(name, data))
    assert not objects.holds(name)


def test_the_end_of_a_wait_does_not_go_through_the_others(tmp_path, monkeypatch):
    clock, looks = [0], []
    monkeypatch.setattr(stalls, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    class Watched(stalls.Wait):
        def __getattribute__(self, name):
            looks.append(super().__getattribute__("folder") == tmp_path)
            return super().__getattribute__(name)

    monkeypatch.setattr(stalls, "Wait", Watched)
    with ExitStack() as waits:
        for _ in range(200):
            waits.enter_context(stalls.waiting(tmp_path, "write"))
            clock[0] += 1

    assert sum(looks) < 10 * 200
