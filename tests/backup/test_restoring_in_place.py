"""A restore in place cannot be undone, so it must notice what has happened to the backup since its last run."""

import shutil
import sqlite3

import pytest
from test_backup import objects
from test_lost_audio_in_history import audio, lose, store, write  # noqa: F401

import hedgerow


@pytest.fixture
def folder(store, tmp_path):  # noqa: F811
    store.backup(tmp_path / "backup")
    return tmp_path / "backup"


@pytest.mark.parametrize("fate", ["deleted", "cut short"])
def test_it_refuses_for_any_file_that_a_ref_needs_and_the_next_run_mends_that(store, folder, fate):  # noqa: F811
    for path in objects(folder).values():
        path.unlink() if fate == "deleted" else path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(hedgerow.HedgerowError, match="the backup lacks"):
            hedgerow.restore(folder, folder)
        assert store.backup(folder).objects == 1
    assert not hedgerow.restore(folder, folder).lost
    assert not hedgerow.connect(folder).check().findings


@pytest.mark.parametrize("is_put_back", [False, True])
def test_run_again_it_makes_a_store_of_what_is_there(folder, is_put_back):
    kept = {path: path.read_bytes() for path in objects(folder).values()}
    lose(folder, "b")
    with pytest.raises(hedgerow.HedgerowError, match=r"the backup lacks audio .* such as 'main'"):
        hedgerow.restore(folder, folder)
    with pytest.raises(hedgerow.Unauthorized):
        hedgerow.connect(folder).create_branch("early")
    if is_put_back:
        for path, data in kept.items():
            path.write_bytes(data)
        assert not hedgerow.restore(folder, folder).lost
    else:
        with pytest.raises(hedgerow.HedgerowError, match="the store is made, but lacks audio"):
            hedgerow.restore(folder, folder)
    write(hedgerow.connect(folder).branch("main"), "d")
    assert audio(hedgerow.connect(folder), "sound", "a") == b"a" * 9000


def test_it_counts_a_later_loss_that_only_earlier_commits_show(store, folder):  # noqa: F811
    store.branch("main").remove(["b", "twin"])
    store.backup(folder)
    lose(folder, "b")
    assert hedgerow.restore(folder, folder).lost == 1


def test_a_whole_copy_of_a_backup_is_restored_at_once(folder, tmp_path):
    shutil.copytree(folder, copied := tmp_path / "copied")
    assert not hedgerow.restore(copied, copied).lost
    write(hedgerow.connect(copied).branch("main"), "d")


def test_a_backup_that_never_began_is_not_restored(tmp_path):
    sqlite3.connect(tmp_path / "refs.sqlite").close()
    (tmp_path / "backup.lock").touch()
    with pytest.raises(hedgerow.WrongStore, match="never finished"):
        hedgerow.restore(tmp_path, tmp_path)


def test_a_repeated_restore_takes_no_lost_op_record_for_a_lost_object(store, tmp_path):  # noqa: F811
    store.branch("main").import_rows({"id": ["c"]}, op_id="forgotten")
    with sqlite3.connect(tmp_path / "store/refs.sqlite") as db:
        assert db.execute("DELETE FROM refs WHERE key = 'op/forgotten'").rowcount == 1
    db.close()
    store.backup(tmp_path / "backup")
    for _ in range(2):
        assert not hedgerow.restore(tmp_path / "backup", tmp_path / "new").lost
    assert hedgerow.connect(tmp_path / "new").check().missing == 1
