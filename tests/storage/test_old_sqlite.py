"""Everything that uses SQLite works on 3.34."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

OLD = Path(__file__).parents[2] / ".tools/old-sqlite"
PROGRAM = """
import sqlite3, sys
import hedgerow
from hedgerow.corpus import export_snapshot, import_corpus
from hedgerow.storage import mounts
if sys.argv[1] == "shared":
    mounts._LOCAL_TYPES = set()
store = hedgerow.connect("./store", timeout=5)
store.create_branch("main").import_rows({"id": ["a"], "payload": [b"RIFF....WAVE"]})
export_snapshot(store.pin("main", "run"), "shards", "webdataset")
print(sqlite3.sqlite_version_info[:2], import_corpus(store, "shards", "again").added)
"""


@pytest.mark.skipif(not (OLD / "stubs.so").exists(), reason="run scripts/fetch-old-sqlite.sh")
@pytest.mark.parametrize("disk", ["local", "shared"])
def test_a_folder_and_an_import_work(tmp_path, disk):
    environment = {
        **os.environ,
        "LD_PRELOAD": f"{OLD}/lib/libsqlite3.so.0 {OLD}/stubs.so",
        "TMPDIR": str(tmp_path),
    }
    command = [sys.executable, "-c", PROGRAM, disk]
    assert subprocess.check_output(command, env=environment, cwd=tmp_path, text=True) == "(3, 34) 1\n"
