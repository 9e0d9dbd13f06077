"""A cluster under load is backed up twice, destroyed and restored."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from itertools import count

import pytest
from click.testing import CliRunner
from test_backup import cycle, state

import hedgerow
from hedgerow.cli import main
from hedgerow.cluster import local


def token_for(cluster, name):
    made = CliRunner().invoke(
        main,
        ["token", "create", name, "--access", "write", "--store", cluster["url"]],
        env={"HEDGEROW_TOKEN": cluster["token"]},
    )
    assert made.exit_code == 0, made.output
    return made.stdout.strip()


def test_a_cluster_under_load_is_backed_up_twice_destroyed_and_restored(tmp_path):
    folder, stop, told, progress = tmp_path / "backup", threading.Event(), {}, threading.Semaphore(0)

    def write(worker):
        for name in (f"w{worker}/{step}" for step in count()):
            if stop.is_set():
                return
            told[name] = cycle(store, name)
            store.delete_branch(name)
            cycle(store, f"{name}/dropped", merge=False)
            store.delete_branch(f"{name}/dropped", force=True)
            progress.release()

    def collect():
        while not stop.is_set():
            store.gc()

    try:
        lost = local.up(tmp_path / "lost", 3, cores=1)
        store, writer = hedgerow.connect(lost["url"], lost["token"]), token_for(lost, "lost-writer")
        store.create_branch("main")
        with pytest.raises(hedgerow.Unauthorized):
            hedgerow.connect(lost["url"], writer).backup(folder)
        assert not folder.exists()
        with ThreadPoolExecutor(4) as pool:
            load = [pool.submit(collect), *(pool.submit(write, worker) for worker in range(3))]
            try:
                for run in range(2):
                    assert all(progress.acquire(timeout=60) for _ in range(20))
                    digest, acknowledged = store.pin("main", f"pin-{run}").digest(), dict(told)
                    store.backup(folder)
            finally:
                stop.set()
            [each.result() for each in load]
        head = hedgerow.connect(folder).snapshot("main")
        assert store.snapshot(head.id).digest() == head.digest()
        history = list(store.log(head.id, merged=True))
    finally:
        local.down(tmp_path / "lost")
    shutil.rmtree(tmp_path / "lost")
    stored = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
    assert not any(
        each in stored
        for token in (writer, lost["token"])
        for each in (token.encode(), sha256(token.encode()).digest())
    )

    try:
        new = local.up(tmp_path / "new", 3, cores=1)
        own = token_for(new, "new-writer")
        with pytest.raises(hedgerow.Unauthorized):
            hedgerow.restore(folder, new["url"], own)
        hedgerow.restore(folder, new["url"], new["token"])
        store = hedgerow.connect(new["url"], new["token"])
        assert state(store) == state(hedgerow.connect(folder))
        assert list(store.log("main", merged=True)) == history
        assert store.snapshot("pin-1").digest() == digest
        for name, merged in acknowledged.items():
            assert store.merge(name, into="main", op_id=f"{name}/merge") == merged
        assert store.snapshot("main").id == head.id
        with pytest.raises(hedgerow.Unauthorized):
            hedgerow.connect(new["url"], writer).branches()
        assert cycle(hedgerow.connect(new["url"], own), "after").added == 6
        for node in new["nodes"]:
            sample = f"{min(acknowledged)}-0"
            row = {"id": [sample], "payload": [sample.encode() * 100]}
            assert hedgerow.connect(node["url"], own).branch("main").import_rows(row).unchanged == 1
        store.gc()
        assert not (checked := store.check()).findings
        assert not checked.kept
        assert store.backup(folder).objects < 20
        assert state(hedgerow.connect(folder)) == state(store)
    finally:
        local.down(tmp_path / "new")
