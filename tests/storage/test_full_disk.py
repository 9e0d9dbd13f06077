"""Reading a folder needs no room on its disk."""

import errno
import os
import shutil
import subprocess
import sys
import tempfile

import pytest

import hedgerow

FILL = """
import sys, hedgerow
store = hedgerow.connect(sys.argv[1])
store.create_branch("main").import_rows({"id": ["a"], "payload": [b"x"]})
store.pin("main", "v1")
"""
READ = """
import resource, sys, tempfile, hedgerow
tempfile.gettempdir()
resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[2]),) * 2)
store = hedgerow.connect(sys.argv[1], timeout=0)
print(store.snapshot("v1").get(["a"]).num_rows, store.check().findings)
"""


def run(program, *arguments):
    command = [sys.executable, "-c", program, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize("most_bytes", [30_000, 0], ids=["room for a copy", "no room anywhere"])
def test_a_pin_is_read_when_no_file_can_grow(tmp_path, most_bytes):
    run(FILL, tmp_path)
    assert run(READ, tmp_path, most_bytes) == "1 []\n"


@pytest.mark.parametrize("is_tmpdir_full", [False, True], ids=["TMPDIR has room", "TMPDIR is full too"])
def test_a_store_is_restored_from_a_disk_that_takes_no_new_folder(tmp_path, monkeypatch, is_tmpdir_full):
    run(FILL, full := tmp_path / "full")
    shutil.rmtree(full / "index")
    mkdir = os.mkdir
    if is_tmpdir_full:
        (temporary := full / "tmp").mkdir()
        monkeypatch.setattr(tempfile, "tempdir", str(temporary))

    def unless_full(path, *arguments):
        if str(path).startswith(f"{full}/") and not os.path.exists(path):
            raise OSError(errno.ENOSPC, "No space left on device")
        mkdir(path, *arguments)

    monkeypatch.setattr(os, "mkdir", unless_full)
    assert hedgerow.connect(full, timeout=0).snapshot("v1").get(["a"]).num_rows == 1
    hedgerow.restore(full, tmp_path / "new", timeout=0)
    assert hedgerow.connect(tmp_path / "new").snapshot("v1").count() == 1
