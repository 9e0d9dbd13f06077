"""A folder whose disk takes no sync for a while."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hedgerow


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
