"""`store.gc()` and `store.check()` on real stores."""

import json
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager
from pathlib import Path

import psutil
import pyarrow as pa
import pytest
from click.testing import CliRunner
from stored_packs import inline

import hedgerow
from hedgerow.cli import main
from hedgerow.collect import epochs
from hedgerow.engine.graph.commits import Packs
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs import sqlite_commits
from hedgerow.storage.objects import NAME


def rows(*ids):
    return pa.table({"id": list(ids), "payload": [f"<<{name}>>".encode() for name in ids]})


def ids(snapshot):
    return sorted(snapshot.scan().read_all()["id"].to_pylist())


def object_files(folder):
    return {path for path in Path(folder, "objects").glob("*/*") if NAME.fullmatch(path.name)}


def file_with(folder, text):
    [path] = [path for path in object_files(folder) if text in path.read_bytes()]
    return path


def test_gc_frees_what_no_ref_holds_and_keeps_a_pin_on_a_deleted_branch(store, n):
    store.create_branch(n.main).import_rows(rows("a"))
    job = store.create_branch(n.job, n.main)
    first = job.import_rows(rows("b"))
    second = job.import_rows(rows("c"), op_id=n.second)
    store.delete_branch(n.job, force=True)
    store.pin(first.id, n.pin)

    freed = store.gc()

    assert freed.packs >= 1 and freed.segments >= 1 and freed.objects >= 2
    assert ids(store.snapshot(n.pin)) == ["a", "b"]
    with pytest.raises(hedgerow.NotFound, match="collected"):
        store.pin(second.id, n.late)
    assert store.result(n.second) == second
    assert store.branch(n.main).import_rows(rows("c")).added == 1
    report = store.check()
    assert (report.missing, report.damaged, report.findings) == (0, 0, [])


def test_gc_frees_a_full_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(epochs, "_INLINE_BYTES", 0)  # As in a busy store, ledgers are then objects.
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(rows("kept"))
    junk = store.create_branch("junk", "main")
    for number in range(5):
        junk.import_rows(rows(f"junk{number}"))
    monkeypatch.setattr(FolderObjects, "room", lambda self: -1)
    store.delete_branch("junk", force=True)

    assert store.gc().segments == 5
    assert ids(store.snapshot("main")) == ["kept"]


def test_writes_and_merges_land_beside_a_loop_of_collections(store, n):
    store.create_branch(n.main)
    done = threading.Event()

    def collect():
        while not done.is_set():
            store.gc()

    collectors = [threading.Thread(target=collect) for _ in range(2)]
    for thread in collectors:
        thread.start()
    try:
        for step in range(40):
            store.create_branch(n.job, n.main).import_rows(rows("shared", f"s{step}"))
            store.merge(n.job, into=n.main)
            store.delete_branch(n.job)
    finally:
        done.set()
        for thread in collectors:
            thread.join()
    assert ids(store.snapshot(n.main)) == sorted(["shared", *(f"s{step}" for step in range(40))])
    assert not store.check().findings


KILLED_COLLECTION = """
import itertools, os, signal, sys
import hedgerow
from hedgerow.collect import routine
from hedgerow.collect import epochs
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

changes = itertools.count()

def dying(change):
    async def call(*args):
        result = await change(*args)
        if next(changes) == int(sys.argv[2]):
            os.kill(os.getpid(), signal.SIGKILL)
        return result
    return call

store = hedgerow.connect(sys.argv[1])
SqliteRefs.commit, FolderObjects.delete = dying(SqliteRefs.commit), dying(FolderObjects.delete)
store.gc()
"""


@pytest.mark.parametrize("changes", range(0, 20, 2))
def test_an_embedded_collection_survives_kill_9(tmp_path, changes, monkeypatch):
    monkeypatch.setattr("hedgerow.engine.coordination.lease.LAPSE_SECONDS", 0.2)
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(rows("a"))
    store.branch("main").import_rows(rows("a", "b"))
    store.create_branch("job", "main").import_rows(rows("lost"))
    head = store.delete_branch("job", force=True)

    killed = subprocess.run([sys.executable, "-c", KILLED_COLLECTION, tmp_path, str(changes)])

    assert killed.returncode == -signal.SIGKILL
    assert not store.check().findings
    store.gc()
    assert store.check().orphaned == 0
    assert not any(b"<<lost>>" in path.read_bytes() for path in object_files(tmp_path))
    assert ids(store.snapshot("main")) == ["a", "b"]
    with pytest.raises(hedgerow.NotFound):
        store.snapshot(head)


def test_gc_removes_the_unfinished_file_of_a_killed_writer(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main")
    (unfinished := tmp_path / "objects" / "incoming" / ("0123" * 6)).write_bytes(b"half an object")
    store.gc()
    assert not unfinished.exists()


def run(*arguments):
    result = CliRunner().invoke(main, [*map(str, arguments), "--json"])
    return result.exit_code, json.loads(result.stdout)


def test_check_reports_orphans_and_gc_frees_them(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(rows("a"))
    store.gc()
    stray = file_with(tmp_path, b"<<a>>").with_name(f"{1:08x}{'0' * 40}")
    stray.write_bytes(b"a late copy")

    status, report = run("check", "--store", tmp_path)
    assert (status, report["objects"], report["orphaned"]) == (0, 3, 1)
    status, freed = run("gc", "--store", tmp_path)
    assert (status, freed["objects"], stray.exists()) == (0, 1, False)


@pytest.mark.parametrize("victim", [b"<<a>>", b"the first import"], ids=["segment", "pack"])
@pytest.mark.parametrize(
    ("problem", "harm"), [("missing", os.remove), ("damaged", lambda path: os.truncate(path, 20))]
)
def test_check_fails_on_damage(tmp_path, victim, problem, harm):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(rows("a"), message="the first import")
    store.branch("main").import_rows(rows("b"))
    harm(path := file_with(tmp_path, victim))

    status, report = run("check", "--store", tmp_path)

    assert (status, report[problem]) == (1, 1)
    assert [(found["problem"], found["object"]) for found in report["findings"]] == [(problem, path.name)]


def test_check_fails_on_a_pack_that_is_damaged_in_the_refs(tmp_path, monkeypatch):
    monkeypatch.setattr(
        Packs, "may_inline", property(lambda _: True, lambda *_: None), raising=False
    )  # As in a cluster.
    hedgerow.connect(tmp_path).create_branch("main").import_rows(rows("a"))
    (name,) = inline(tmp_path)
    assert run("check", "--store", tmp_path)[0] == 0
    with closing(sqlite3.connect(tmp_path / "refs.sqlite")) as db, db:
        db.create_function("digest", 2, sqlite_commits.digest)  # As if it was damaged before it was stored.
        db.execute("UPDATE refs SET value = substr(value, 2) WHERE key = ?", [f"pack/{name}"])
        db.execute("UPDATE refs SET checksum = digest(CAST(key AS BLOB), value) + revision")

    status, report = run("check", "--store", tmp_path)

    assert (status, [found["object"] for found in report["findings"]]) == (1, [name])


def test_gc_deletes_nothing_behind_a_pack_that_it_cannot_read(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows(rows("a"))
    store.branch("main").import_rows(rows("b"), message="the head")
    store.gc()  # It makes files of the packs.
    file_with(tmp_path, b"the head").unlink()
    before = object_files(tmp_path)
    assert store.gc().objects == 0
    assert object_files(tmp_path) == before


@contextmanager
def without_repair(node):
    """Pauses the node's keeper, whose scrub may find and replace a damaged copy at any moment."""
    [keeper] = [
        child for child in psutil.Process(node["pid"]).children() if child.cmdline()[-1:] == ["keeper"]
    ]
    keeper.suspend()
    try:
        yield
    finally:
        keeper.resume()


def test_check_names_the_node_with_a_damaged_copy(shared_cluster, n):
    store = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    store.create_branch(n.main).import_rows(rows(n.row))
    node, path, place = next(
        (node, path, place)
        for node in shared_cluster["nodes"]
        for path in Path(node["data"], "objects").glob("*/log")
        if (place := path.read_bytes().find(f"<<{n.row}>>".encode())) >= 0
    )
    start = path.read_bytes().rindex(b"\xffhedgerw", 0, place)
    with without_repair(node):
        with open(path, "r+b") as log:
            name = path.parent.name + os.pread(log.fileno(), 20, start + 8).hex()
            os.pwrite(log.fileno(), b"!", place)
        [finding] = store.check().findings

    assert (finding.problem, finding.object) == ("damaged", name)
    assert f"damaged on {node['name']}" in finding.detail
    deadline = time.monotonic() + 120
    while findings := store.check().findings:  # Other tests expect this cluster to be sound.
        assert time.monotonic() < deadline, findings
        time.sleep(0.1)
