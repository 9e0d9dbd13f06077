"""Backups and restores of folders, through Python and the command line."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner
from stored_packs import inline

import hedgerow
from hedgerow.cli import main
from hedgerow.storage.folder import FolderObjects


def cycle(store, name, merge=True):
    work = store.create_branch(name, source="main", op_id=f"{name}/branch")
    ids = [f"{name}-{i}" for i in range(3)]
    work.import_rows({"id": ids, "payload": [each.encode() * 100 for each in ids]}, op_id=f"{name}/rows")
    work.attach("p", {"id": ids, "k": [1, 2, None]}, op_id=f"{name}/keys")
    return store.merge(name, into="main", op_id=f"{name}/merge") if merge else None


def state(store):
    return {
        ref.name: (ref, store.snapshot(ref.name).digest(), list(store.log(ref.name, merged=True)))
        for ref in store.refs()
    }


def objects(folder):
    return {path.name: path for path in Path(folder).glob("objects/0*/*")}


def names(folder):
    return objects(folder).keys() | inline(folder)


@pytest.fixture
def store(tmp_path):
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main")
    cycle(store, "a")
    store.pin("main", "pin")
    cycle(store, "open", merge=False)
    return store


def test_a_backup_opens_and_restores_with_the_same_ids_and_replays(store, tmp_path):
    merged = cycle(store, "b")
    store.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "new")
    for copy in map(hedgerow.connect, (tmp_path / "backup", tmp_path / "new")):
        assert state(copy) == state(store)
        assert cycle(copy, "b") == merged
        with pytest.raises(hedgerow.OpIdReused):
            copy.create_branch("other", op_id="b/branch")
        assert not (checked := copy.check()).findings
        assert not checked.kept
    assert copy.merge("open", into="main").added == 6
    assert copy.branch("main").import_rows({"id": ["a-0"], "payload": [b"a-0" * 100]}).unchanged == 1
    copy.gc()
    assert copy.snapshot("main").count() == 9


def test_a_second_run_sends_only_what_is_new_and_an_open_reader_follows(store, tmp_path):
    first = store.backup(tmp_path / "backup")
    assert first.objects == len(names(tmp_path / "store"))
    reader = hedgerow.connect(tmp_path / "backup")
    assert reader.snapshot("main").get(["a-0"]).num_rows == 1
    assert store.backup(tmp_path / "backup").objects == 0
    cycle(store, "b")
    assert store.backup(tmp_path / "backup").objects == len(names(tmp_path / "store")) - first.objects
    assert reader.snapshot("main").get(["b-0"]).num_rows == 1
    assert state(reader) == state(store)


def test_what_the_store_collects_leaves_the_backup(store, tmp_path):
    store.backup(tmp_path / "backup")
    head = store.delete_branch("open", force=True)
    store.backup(tmp_path / "backup")
    assert hedgerow.connect(tmp_path / "backup").snapshot(head).count() == 6
    store.gc()
    store.backup(tmp_path / "backup")
    assert objects(tmp_path / "backup").keys() == objects(tmp_path / "store").keys()


def test_a_backup_takes_no_writes_until_it_is_restored_in_place(store, tmp_path):
    store.backup(folder := tmp_path / "backup")
    backup, before = hedgerow.connect(folder), objects(folder)
    for write in (
        lambda: backup.create_branch("x"),
        lambda: backup.branch("main").import_rows({"id": ["x"]}),
        lambda: backup.merge("open", into="main"),
        lambda: backup.delete_branch("a"),
        lambda: hedgerow.accept_refs(folder),
        backup.gc,
    ):
        with pytest.raises(hedgerow.Unauthorized, match="is a backup"):
            write()
    assert objects(folder) == before
    hedgerow.restore(folder, folder)
    cycle(backup, "own")
    with pytest.raises(hedgerow.InvalidInput, match="not a backup"):
        store.backup(folder)
    assert backup.snapshot("main").count() == 6


def test_a_restored_store_goes_on_with_its_backup_and_an_older_one_may_not(store, tmp_path):
    store.backup(folder := tmp_path / "backup")
    hedgerow.restore(folder, tmp_path / "older")
    shutil.copytree(tmp_path / "store", tmp_path / "rolled back")
    cycle(store, "b")
    store.backup(folder)
    hedgerow.restore(folder, tmp_path / "new")
    for name in ("older", "rolled back"):
        for job in "cde":
            cycle(behind := hedgerow.connect(tmp_path / name), job)
        with pytest.raises(hedgerow.WrongStore, match="holds writes that the store lacks"):
            behind.backup(folder)
    assert state(hedgerow.connect(folder)) == state(store)
    cycle(new := hedgerow.connect(tmp_path / "new"), "f")
    assert new.backup(folder).objects == 5
    assert state(hedgerow.connect(folder)) == state(new)
    assert objects(folder).keys() == names(tmp_path / "new")


def test_wrong_places_are_refused_and_left_alone(store, tmp_path):
    store.backup(tmp_path / "backup")
    (other := hedgerow.connect(tmp_path / "other")).create_branch("theirs")
    (tmp_path / "notes").mkdir()
    (tmp_path / "notes/todo.txt").touch()
    with pytest.raises(hedgerow.WrongStore, match="a backup of store"):
        other.backup(tmp_path / "backup")
    for place in ("other", "store", "notes", "notes/todo.txt"):
        with pytest.raises(hedgerow.InvalidInput):
            store.backup(tmp_path / place)
    with pytest.raises(hedgerow.InvalidInput, match="is a folder"):
        store.backup("hedgerow://localhost:1")
    with pytest.raises(hedgerow.AlreadyExists, match="theirs"):
        hedgerow.restore(tmp_path / "backup", tmp_path / "other")
    with pytest.raises(hedgerow.NotFound):
        hedgerow.restore(tmp_path / "nowhere", tmp_path / "new")
    assert os.listdir(tmp_path / "notes") == ["todo.txt"]
    other.create_branch("more")
    assert other.branches() == ["more", "theirs"]
    assert state(hedgerow.connect(tmp_path / "backup")) == state(store)


def test_empty_stores_on_either_side(store, tmp_path):
    opened_early, target = hedgerow.connect(tmp_path / "backup"), hedgerow.connect(tmp_path / "new")
    store.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "new")
    assert state(opened_early) == state(target) == state(store)
    assert hedgerow.restore(tmp_path / "backup", tmp_path / "new").objects == 0
    target.create_branch("since")
    with pytest.raises(hedgerow.AlreadyExists):
        hedgerow.restore(tmp_path / "backup", tmp_path / "new")
    hedgerow.connect(tmp_path / "empty").backup(tmp_path / "nothing")
    hedgerow.restore(tmp_path / "nothing", tmp_path / "still empty")
    assert (
        hedgerow.connect(tmp_path / "nothing").refs()
        == hedgerow.connect(tmp_path / "still empty").refs()
        == []
    )


def test_damage_is_refused_by_a_restore_and_repaired_by_verify(store, tmp_path):
    store.backup(folder := tmp_path / "backup")
    damaged, lost, *_ = objects(folder).values()
    damaged.write_bytes(b"rot")
    lost.unlink()
    with pytest.raises(hedgerow.HedgerowError, match=r"2 objects.*missing or damaged"):
        hedgerow.restore(folder, tmp_path / "new")
    with pytest.raises(hedgerow.WrongStore, match="restore is not finished"):
        hedgerow.connect(tmp_path / "new")
    assert store.backup(folder, verify=True).objects == 2
    assert hedgerow.restore(folder, tmp_path / "new").objects == 2
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)


def test_a_loss_in_the_store_leaves_the_last_backup(store, tmp_path):
    store.backup(folder := tmp_path / "backup")
    before = state(store)
    cycle(store, "b")
    next(path for name, path in objects(tmp_path / "store").items() if name not in objects(folder)).unlink()
    with pytest.raises(hedgerow.HedgerowError, match="missing or damaged"):
        store.backup(folder)
    assert state(hedgerow.connect(folder)) == before


def test_only_one_backup_writes_to_a_folder(store, tmp_path, monkeypatch):
    refusals, write = [], FolderObjects._write

    def meanwhile(self, *args):
        with pytest.raises(hedgerow.InvalidInput, match="another backup") as refusal:
            store.backup(tmp_path / "backup")
        refusals.append(refusal)
        write(self, *args)

    monkeypatch.setattr(FolderObjects, "_write", meanwhile)
    assert store.backup(tmp_path / "backup").objects == len(refusals) > 0


KILLED = """
import os, sys, hedgerow
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
left = [int(sys.argv[1])]
def dying(method):
    async def call(*args):
        left[0] -= 1
        return await method(*args) if left[0] >= 0 else os._exit(9)
    return call
for name in "put", "put_mark", "delete_marks":
    setattr(FolderObjects, name, dying(getattr(FolderObjects, name)))
SqliteRefs.commit = dying(SqliteRefs.commit)
hedgerow.connect(sys.argv[3]).backup(sys.argv[4]) if sys.argv[2] == "backup" else hedgerow.restore(*sys.argv[3:])
"""


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_killed_run_never_opens_in_part_and_the_next_goes_on(store, tmp_path, command):
    whole, total = state(store), store.backup(tmp_path / "backup").objects
    source, refused, resumed = tmp_path / ("store" if command == "backup" else "backup"), 0, 0
    for calls in (0, 1, 7, 10, 11, 12, 15, 17, 18, 20):
        target = tmp_path / f"killed-{calls}"
        subprocess.run([sys.executable, "-c", KILLED, str(calls), command, source, target], check=False)
        try:
            assert state(hedgerow.connect(target)) in ([whole] if command == "backup" else [whole, {}])
        except hedgerow.WrongStore:
            refused += 1
        copied = store.backup(target) if command == "backup" else hedgerow.restore(source, target)
        resumed += copied.objects < total
        assert state(hedgerow.connect(target)) == whole
    assert min(refused, resumed) >= 3


def test_a_store_of_format_1_keeps_its_ids_and_is_not_written_to(tmp_path):
    shutil.unpack_archive(
        Path(__file__).parents[1] / "format/fixtures/v1-0.3.0.tar.gz", tmp_path / "unpacked"
    )
    next(tmp_path.glob("unpacked/**/refs.sqlite")).parent.rename(tmp_path / "old")
    old = hedgerow.connect(tmp_path / "old")
    old.backup(tmp_path / "backup")
    assert not (tmp_path / "old/objects/marks").exists()
    hedgerow.restore(tmp_path / "backup", tmp_path / "new")
    assert (
        state(hedgerow.connect(tmp_path / "backup"))
        == state(hedgerow.connect(tmp_path / "new"))
        == state(old)
    )
    old.create_branch("since")
    assert old.backup(tmp_path / "backup").objects == 1


def test_the_commands(store, tmp_path):
    def run(*args):
        result = CliRunner().invoke(main, list(map(str, args)))
        assert result.exit_code == 0, result.output
        return result.stdout

    assert "is whole" in run("backup", "--store", tmp_path / "store", "--to", tmp_path / "backup")
    restored = json.loads(run("restore", tmp_path / "backup", "--store", tmp_path / "new", "--json"))
    assert restored["objects"] == len(names(tmp_path / "store"))
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)
