"""The index's stored runs outlast a collection, a backup and its restore, and the new cluster answers from them."""

import sqlite3
import time
from contextlib import closing

import hedgerow
from hedgerow.cluster import local
from hedgerow.format import index_runs, records
from hedgerow.index import run

ROWS = 400_000


def seeds(folder):
    """Of each node's runs. A copy has that of its original, and one that was computed again has another."""
    return [
        {it.read_bytes()[:8] for it in node.glob(f"index/*/*{run.SUFFIX}")} for node in folder.glob("node?")
    ]


def stored_runs(backup):
    with closing(sqlite3.connect(backup / "refs.sqlite")) as refs:
        rows = refs.execute("SELECT value FROM refs WHERE key LIKE ?", [f"{index_runs.PREFIX}%"]).fetchall()
    return [records.decode(value, type=index_runs.StoredRun) for (value,) in rows]


def wait_for(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.5)


def test_a_restored_cluster_takes_its_index_from_the_backup(tmp_path):
    def is_backed_up():
        store.gc()
        store.backup(backup)
        return any(it.is_complete for it in stored_runs(backup))

    backup, ids = tmp_path / "backup", [f"s{it}" for it in range(ROWS)]
    try:
        old = local.up(tmp_path / "old", 3, cores=1)
        store = hedgerow.connect(old["url"], old["token"])
        store.create_branch("main").import_rows({"id": ids})
        wait_for(is_backed_up)
        assert is_backed_up() and not store.check().findings
        built = set().union(*seeds(tmp_path / "old"))
    finally:
        local.down(tmp_path / "old")
    assert not hedgerow.connect(backup).check().findings

    try:
        new = local.up(tmp_path / "new", 3, cores=1)
        hedgerow.restore(backup, new["url"], new["token"])
        store = hedgerow.connect(new["url"], new["token"])
        done = store.branch("main").import_rows({"id": [*ids[::100], "new"]})
        assert (done.added, done.unchanged) == (1, ROWS // 100)
        wait_for(lambda: all(it & built for it in seeds(tmp_path / "new")))
        store.gc()
        assert not store.check().findings
    finally:
        local.down(tmp_path / "new")
