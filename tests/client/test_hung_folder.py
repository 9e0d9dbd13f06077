"""A folder whose disk takes no sync for a while, or whose writer is paused."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hedgerow
from hedgerow.storage import byte_locks, sqlite_files


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a try waits for the disk, whatever the timeout")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each wait for the lock takes 5 s")
def test_so_does_one_behind_a_paused_writer(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main")
    main = hedgerow.connect(tmp_path, timeout=0.5).branch("main")
    with (tmp_path / "refs.sqlite").open("r+b") as refs:
        while not byte_locks.try_lock(refs.fileno(), byte_locks.Range(sqlite_files._WRITING)):
            time.sleep(0.01)
        began = time.monotonic()
        with pytest.raises(hedgerow.Unavailable, match="is locked by"):
            main.import_rows({"id": ["a"]})
        assert time.monotonic() - began < 3
