"""Clusters that are given each other's refs, disks or bucket, or refs that have gone back in time."""

import asyncio
import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import msgspec
import psutil
import pytest

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.journal.consensus.files import Files
from hedgerow.cluster.journal.consensus.key_map import KeyMap
from hedgerow.cluster.replicas.store import open_bucket
from hedgerow.cluster.settings import setup
from hedgerow.cluster.settings.config import Cluster
from hedgerow.format import pack, records
from hedgerow.service.messages import GetEpoch
from hedgerow.storage.object_logs import LoggedObjects

sys.path.append(str(Path(__file__).parents[1] / "storage"))
from garage_server import GARAGE, garage


def rows(name):
    ids = [f"{name}-{row}" for row in range(5)]
    return {"id": ids, "payload": [each.encode() for each in ids]}


def eventually(is_so):
    deadline = time.monotonic() + 120
    while True:
        with suppress(hedgerow.Unavailable):
            if is_so():
                return
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Lab:
    def __init__(self, folder, size):
        self.folder = folder
        folder.mkdir()
        nodes = [
            {"name": f"node{number}", "host": "127.0.0.1", "port": port, "data": f"node{number}"}
            for number, port in enumerate(setup.reserve(folder, size), 1)
        ]
        self.url = setup.client_url(setup.create(folder, {"cores": 1}, nodes).nodes)
        self.token = (folder / "secrets/admin.token").read_text().strip()
        self._plain = (folder / setup.CLUSTER_FILE).read_text()

    def describe(self, **tables):
        lines = [self._plain]
        for name, table in tables.items():
            lines += [f"[{name}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items() if value)]
        (self.folder / setup.CLUSTER_FILE).write_text("\n".join(lines))

    def connect(self, **options):
        return hedgerow.connect(self.url, self.token, **options)

    def up(self):
        local.up(self.folder)
        return self.connect()

    def down(self):
        local.down(self.folder)

    def write(self, name):
        store = self.up()
        assert store.create_branch("main", exist_ok=True).import_rows(rows(name)).added == 5
        store.pin("main", name)

    def assert_reads(self, name):
        assert self.up().snapshot(name).get(rows(name)["id"]).to_pydict() == rows(name)

    def assert_refuses(self, reason):
        with pytest.raises(hedgerow.WrongStore, match=reason):
            self.up()
        with patch.object(GetEpoch, "least_timeout", 0), pytest.raises(hedgerow.Unavailable, match=reason):
            self.connect(timeout=0.5).gc()
        self.down()

    def held(self, node="node1"):
        disk = LoggedObjects(self.folder / node / "objects")
        return {name for epoch in disk.list_epochs() for name in disk.list_names(epoch)}

    def count_packs(self):
        disk, count = LoggedObjects(self.folder / "node1/objects"), 0
        for name in self.held():
            with suppress(msgspec.DecodeError, hedgerow.HedgerowError):
                count += bool(pack.decode(name, asyncio.run(disk.get(name))).commits)
        return count

    def held_anywhere(self):
        return set().union(*(self.held(node.name) for node in self.folder.glob("node?")))

    def marks(self, node="node1"):
        return {mark.name for mark in self.folder.glob(f"{node}/objects/marks/*")}


@pytest.fixture
def lab(tmp_path):
    labs = []

    def make(size=1, **tables):
        labs.append(Lab(tmp_path / f"lab{len(labs)}", size))
        labs[-1].describe(**tables)
        return labs[-1]

    yield make
    for each in labs:
        each.down()


def test_empty_refs_found_nothing_over_the_disks(lab, tmp_path):
    (one := lab()).write("a")
    one.down()
    before, parts = one.held(), [*one.folder.glob("node1/joined.*"), one.folder / "node1/journal"]
    for part in parts:
        part.rename(tmp_path / part.name)
    (one.folder / "secrets/new-cluster").touch()
    (one.folder / "secrets/founded").unlink()
    one.assert_refuses("the refs are empty, but beside them are the objects of store")
    shutil.rmtree(one.folder / "node1/journal")
    for part in parts:
        (tmp_path / part.name).rename(part)
    one.assert_reads("a")
    assert one.held() == before


@pytest.mark.parametrize("has_a_store", [False, True])
def test_the_journal_of_another_cluster_is_refused(lab, has_a_store):
    first, second = lab(), lab()
    first.write("a")
    first.down()
    if has_a_store:
        second.write("b")
        second.down()
        shutil.rmtree(second.folder / "node1/journal")
    shutil.copytree(first.folder / "node1/journal", second.folder / "node1/journal")
    before = second.held() if has_a_store else set()
    second.assert_refuses("holds the objects of store" if has_a_store else "missing, or another store's")
    assert second.held() == before


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_bucket_serves_one_store(lab, tmp_path):
    with garage(tmp_path) as ([table], _):
        s3 = msgspec.to_builtins(table)
        first, second = lab(s3=s3), lab(s3=s3)
        first.write("a")
        second.assert_refuses("the refs are empty, but beside them are the objects of store")
        second.describe(s3=s3 | {"prefix": "other"})
        second.write("b")
        second.down()
        second.describe(s3=s3)
        second.assert_refuses("the objects beside them are those of store")
        second.describe()
        second.assert_refuses("missing, or another store's")

        first.up().gc()
        first.assert_reads("a")
        bucket = open_bucket(Cluster([], "secrets", False, s3=table))
        eventually(lambda: len(asyncio.run(bucket.marks())) == 1)


def test_a_node_with_the_disk_of_another_store_stands_aside(lab, tmp_path):
    (other := lab()).write("theirs")
    other.down()
    (ours := lab(3)).write("a")
    eventually(lambda: not local.await_whole(ours.folder))  # Only a majority need have begun to store.
    ours.down()
    (disk := ours.folder / "node1/objects").rename(tmp_path / "own")
    shutil.copytree(other.folder / "node1/objects", disk)

    with pytest.raises(hedgerow.WrongStore, match=r"node1 refuses to serve: .* holds the objects of store"):
        ours.up()
    store = ours.connect()
    for number in range(8):
        store.create_branch(f"job/{number}", "main").import_rows(rows(number))
        store.merge(f"job/{number}", into="main")
    store.gc()

    assert (ours.held(), ours.marks()) == (other.held(), other.marks())
    assert not ours.held("node2") & other.held()
    assert (store.check().kept, store.check().findings) == ("", [])
    ours.down()
    shutil.rmtree(disk)
    (tmp_path / "own").rename(disk)
    assert ours.up().snapshot("main").count() == 45


def assert_goes_on_and_keeps(lab, newer):
    store = lab.connect()
    eventually(lambda: store.pins() == ["a"])
    trunk = store.branch("main")
    assert [trunk.import_rows(rows("new")).added for _ in range(2)] == [5, 0]
    assert store.snapshot("main").get(rows("new")["id"]).to_pydict() == rows("new")
    with pytest.raises(hedgerow.NotFound):
        store.snapshot("main").get(["lost-0"])
    assert store.check().findings == []
    assert "accept-refs" in store.check().kept
    assert "accept-refs" in store.status()["kept"]
    with pytest.raises(hedgerow.WrongStore, match="accept-refs"):
        store.gc()
    assert newer <= lab.held()

    assert hedgerow.accept_refs(lab.url, lab.token)
    store.gc()
    assert not newer & lab.held()
    assert (store.check().kept, store.check().findings) == ("", [])


def test_a_journal_is_restored_under_running_workers(lab, tmp_path):
    def replace_journal(change):
        """Only the journal's process starts again."""
        node = psutil.Process(local.Local(one.folder).pids()["node1"])
        node.suspend()
        [process] = [child for child in node.children() if child.cmdline()[-1:] == ["journal"]]
        process.kill()
        eventually(lambda: process.status() == psutil.STATUS_ZOMBIE)
        change(one.folder / "node1/journal")
        node.resume()

    (one := lab()).write("a")
    eventually(lambda: len(one.held()) == 3)  # The root's pack, the segment, and the pack that was inline.
    replace_journal(lambda journal: shutil.copytree(journal, tmp_path / "backup"))
    older = one.held()
    one.write("lost")
    one.assert_reads("lost")
    marks = one.marks()
    one.connect().branch("main").import_rows(rows("more"))
    eventually(lambda: not marks & one.marks())
    newer = one.held() - older
    replace_journal(lambda journal: (shutil.rmtree(journal), (tmp_path / "backup").rename(journal)))
    eventually(lambda: one.connect(timeout=1).status()["kept"])
    workers = {"front", "blobs", "index", "home", "keeper"}
    eventually(lambda: workers <= set(one.connect(timeout=1).status()["nodes"][0]["restarts"]))
    assert_goes_on_and_keeps(one, newer)


def has_pin(node, name):
    """Whether its journal has the batch, committed or not."""
    journal = Files(node / "journal")
    saved = journal.load()
    journal.close()
    table = KeyMap(saved.rows)
    for batch in saved.chain.between(saved.chain.base, saved.chain.tail):
        table.apply(batch)
    return records.REF + name in table.rows()


def test_a_write_that_no_mark_shows_comes_back_with_the_newer_journal(lab, tmp_path):
    (one := lab()).write("a")
    one.down()
    journal, marks = one.folder / "node1/journal", one.folder / "node1/objects/marks"
    for part in journal, marks:
        shutil.copytree(part, tmp_path / part.name)
    one.write("last")
    one.down()
    journal.rename(tmp_path / "newer")
    shutil.rmtree(marks)  # As if there had been no time for a stamp.
    (one.folder / "node1/high-water").unlink()  # And as if this had gone back too.
    for part in journal, marks:
        (tmp_path / part.name).rename(part)
    store = one.up()
    store.gc()
    store.gc()
    assert store.pins() == ["a"]
    one.down()
    shutil.rmtree(journal)
    (tmp_path / "newer").rename(journal)
    one.assert_reads("last")


def test_a_front_that_is_paused_across_a_restore_spoils_nothing(lab, tmp_path):
    (old := hedgerow.connect(tmp_path / "old")).create_branch("main").import_rows(rows("a"))
    old.backup(tmp_path / "backup")
    store = (three := lab(3)).up()
    store.create_branch("used").import_rows(rows("dropped"))
    store.delete_branch("used", force=True)
    described = local.Local(three.folder)
    urls = [setup.client_url([node]) for node in described.cluster.nodes]
    children = psutil.Process(described.pids()["node1"]).children()
    paused = [child for child in children if child.cmdline()[-1] in ("front", "index", "keeper")]
    for process in paused:
        process.suspend()
    with ThreadPoolExecutor(1) as pool:
        try:
            hedgerow.restore(tmp_path / "backup", urls[1], three.token)
            trunk = hedgerow.Branch(hedgerow.connect(urls[0], three.token), "main")
            writing = pool.submit(
                trunk.import_rows, {name: rows("a")[name] + rows("b")[name] for name in rows("a")}
            )
        finally:
            for process in paused:
                process.resume()
        assert (writing.result().added, writing.result().unchanged) == (5, 5)
    assert store.snapshot("main").get(rows("b")["id"]).to_pydict() == rows("b")
    assert (store.snapshot("main").count(), store.check().findings) == (10, [])


def test_a_salvage_needs_no_other_step(lab, tmp_path):
    (three := lab(3)).write("a")
    eventually(lambda: three.count_packs() >= 2)  # Or the one that was inline would count as newer.
    three.down()
    older = three.held_anywhere()
    # Only a majority must have the pin, so the journal that survives is one that does.
    survivor = next(node for node in sorted(three.folder.glob("node?")) if has_pin(node, "a"))
    shutil.copytree(survivor, tmp_path / "old")
    three.write("lost")
    # A try that failed as the nodes started may have left a further segment.
    eventually(lambda: three.count_packs() >= 3 and len(three.held() - older) >= 2)
    three.down()
    newer = three.held() - older
    for part in three.folder.glob("node?/*"):
        if part.is_dir() and part.name not in ("objects", "index", "repair"):
            shutil.rmtree(part)
            if part.parent == survivor:
                shutil.copytree(tmp_path / "old" / part.name, part)

    described = local.Local(three.folder)
    assert described.start(described.cluster.nodes, timeout_s=1)
    recover = ["cluster", "recover", three.folder / setup.CLUSTER_FILE, "--salvage", "--yes"]
    subprocess.run([sys.executable, "-m", "hedgerow", *recover], check=True)
    three.up()
    assert_goes_on_and_keeps(three, newer)


def test_journals_that_lack_only_a_branch_are_noticed(lab, tmp_path):
    (one := lab()).write("a")
    one.down()
    parts = one.folder / "node1/journal", one.folder / "node1/objects/marks"
    for part in parts:
        shutil.copytree(part, tmp_path / part.name)
    one.up().create_branch("lost", "main")
    one.down()
    for part in parts:  # As if there had been no time for a stamp.
        shutil.rmtree(part)
        (tmp_path / part.name).rename(part)
    store = one.up()
    eventually(lambda: "most members had saved" in store.status()["kept"])
    with pytest.raises(hedgerow.WrongStore, match="accept-refs"):
        store.gc()


def test_a_pin_leaves_a_mark_before_it_is_confirmed(lab):
    (one := lab()).write("a")
    children = psutil.Process(local.Local(one.folder).pids()["node1"]).children()
    [keeper] = [child for child in children if child.cmdline()[-1] == "keeper"]
    keeper.suspend()  # It would stamp within a second.
    try:
        for name in "bc":
            before = one.marks()
            one.connect().pin("main", name)
            assert one.marks() - before
    finally:
        keeper.resume()
