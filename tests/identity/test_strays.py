"""Files that are not ours stop nothing, and are never deleted."""

import errno
import fcntl
import os

from test_cluster_mix_ups import lab, rows  # noqa: F401
from test_folder_mix_ups import start, stop

import hedgerow
from hedgerow.cluster.journal.consensus import files

NAMES = (
    *(
        ".nfs00000000004a1b2c00000001",
        ".DS_Store",
        "notes-2027-01-06.tar.gz",
        "20270106.txt",
        "job.run",
        "a.run3",
    ),
    *("checkpoint-00000001.bak", "joined.txt", "1-2.anchor~"),
)
MINE = b"an operator's file"


def scatter(*roots):
    """Put strays in every folder, and return how many."""
    folders = [it for root in roots for it in (root, *root.rglob("*")) if it.is_dir()]
    for folder in folders:
        for name in NAMES:
            (folder / name).write_bytes(MINE)
    return len(folders) * len(NAMES)


def count(*roots):
    return sum(it.is_file() and it.read_bytes() == MINE for root in roots for it in root.rglob("*"))


def use(store, name):
    store.create_branch(name, "main").import_rows(rows(name))
    assert store.merge(name, into="main").added == 5
    store.gc()
    assert store.snapshot("main").get(rows(name)["id"]).to_pydict() == rows(name)
    assert store.check().findings == []


def test_in_a_folder_store_and_its_backup(tmp_path):
    roots = path, backup = tmp_path / "store", tmp_path / "backup"
    (store := hedgerow.connect(path)).create_branch("main")
    use(store, "a")
    store.backup(backup)
    hedgerow.connect(backup).snapshot("main").get(["a-0"])
    scattered = scatter(*roots)
    use(store := start(path), "b")
    store.backup(backup, verify=True)
    hedgerow.restore(backup, backup)
    use(start(backup), "c")
    stop()
    assert count(*roots) == scattered


def test_in_a_node(lab):  # noqa: F811
    (one := lab()).write("a")
    one.connect().gc()
    one.down()
    scattered = scatter(one.folder / "node1")
    use(store := one.up(), "b")
    assert not store.status()["nodes"][0]["restarts"]
    one.down()
    assert count(one.folder / "node1") == scattered


def test_in_a_journal_that_is_founded_and_checkpointed(tmp_path):
    (folder := tmp_path / "journal").mkdir()
    scattered = scatter(folder)
    files.found(folder)
    saved = (journal := files.Files(folder)).load()
    journal.replace_all(saved.standing, saved.chain.base, saved.rows, [])
    journal.close()
    assert count(folder) == scattered == len(os.listdir(folder)) - 2


def test_an_unfinished_object_is_removed_under_the_locking_rule_of_nfs(tmp_path, monkeypatch):
    def flock(file, operation):
        if operation & fcntl.LOCK_EX and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.EBADF, "not open for writing")
        real(file, operation)

    real = fcntl.flock
    monkeypatch.setattr(fcntl, "flock", flock)
    (store := hedgerow.connect(tmp_path)).create_branch("main")
    (unfinished := tmp_path / "objects/incoming" / ("0" * 24)).write_bytes(b"half an object")
    store.gc()
    assert not unfinished.exists()
