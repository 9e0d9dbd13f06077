"""Backups of a store whose commits name audio that is lost."""

import pytest
from click.testing import CliRunner
from test_backup import objects

import hedgerow
from hedgerow.cli import main as command


def write(branch, name, **options):
    return branch.import_rows({"id": [name], "payload": [name.encode() * 9000]}, **options)


def audio(store, ref, name):
    return store.snapshot(ref).get([name])["payload"][0].as_py()


@pytest.fixture
def store(tmp_path):
    store = hedgerow.connect(tmp_path / "store")
    write(main := store.create_branch("main"), "a")
    store.pin("main", "sound")
    main.import_rows({"id": ["b", "twin"], "payload": [b"b" * 9000, b"t" * 9000]})
    return store


def lose(folder, name):
    [path] = [it for it in objects(folder).values() if name.encode() * 9000 in it.read_bytes()]
    data = path.read_bytes()
    path.unlink()
    return path, data


@pytest.mark.parametrize("with_garbage", [False, True])
def test_a_mended_store_is_backed_up_and_restored(store, tmp_path, caplog, with_garbage):
    if with_garbage:
        known = objects(tmp_path / "store")
        store.create_branch("dropped").import_rows({"id": ["x"]})
        store.delete_branch("dropped", force=True)
        for name in objects(tmp_path / "store").keys() - known:
            objects(tmp_path / "store")[name].unlink()
    lose(tmp_path / "store", "b")
    (main := store.branch("main")).remove(["b", "twin"])
    write(main, "b", restore=True)

    for name in "cd":
        write(main, name)
        store.backup(tmp_path / "backup")
    for _ in range(2):
        hedgerow.restore(tmp_path / "backup", tmp_path / "new")

    assert "earlier commits" in caplog.text
    new = hedgerow.connect(tmp_path / "new")
    for ref in "main", "sound":
        assert new.snapshot(ref).digest() == store.snapshot(ref).digest()
    assert audio(new, "main", "b") == b"b" * 9000
    assert new.check().missing == store.check().missing == 1


def test_the_sound_refs_are_copied_and_the_others_named(store, tmp_path):
    store.pin("main", "harmed")
    path, data = lose(tmp_path / "store", "b")
    store.branch("main").remove(["b", "twin"])
    report = "is made, but lacks audio of 1 branches or pins, such as 'harmed'"

    for name in "cd":
        write(store.branch("main"), name)
        with pytest.raises(hedgerow.HedgerowError, match=report):
            store.backup(tmp_path / "backup")
    with pytest.raises(hedgerow.HedgerowError, match=report):
        hedgerow.restore(tmp_path / "backup", tmp_path / "new")

    for copy in "backup", "new":
        for ref in "main", "sound":
            assert hedgerow.connect(tmp_path / copy).snapshot(ref).digest() == store.snapshot(ref).digest()
    path.write_bytes(data)
    store.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "whole")
    assert audio(hedgerow.connect(tmp_path / "whole"), "harmed", "b") == b"b" * 9000


def test_a_restore_in_place_names_a_ref_whose_audio_the_backup_lacks(store, tmp_path):
    write(store.branch("main"), "c")
    lose(tmp_path / "store", "c")
    with pytest.raises(hedgerow.HedgerowError, match="is made, but lacks"):
        store.backup(folder := tmp_path / "backup")

    with pytest.raises(hedgerow.HedgerowError, match=r"is made, but lacks audio .* such as 'main'"):
        hedgerow.restore(folder, folder)

    write(hedgerow.connect(folder).branch("main"), "d")


def test_a_whole_backup_does_not_give_way_to_one_that_lacks_audio(store, tmp_path):
    store.backup(tmp_path / "backup")
    digest = store.snapshot("main").digest()
    write(store.branch("main"), "c")
    lose(tmp_path / "store", "c")

    with pytest.raises(hedgerow.HedgerowError, match=r"such as 'main'.*new folder"):
        store.backup(tmp_path / "backup")

    assert hedgerow.connect(tmp_path / "backup").snapshot("main").digest() == digest


def test_a_backup_that_has_itself_lost_audio_of_a_ref_is_not_restored(store, tmp_path):
    store.backup(tmp_path / "backup")
    lose(tmp_path / "backup", "b")

    with pytest.raises(hedgerow.HedgerowError, match="missing or damaged"):
        hedgerow.restore(tmp_path / "backup", tmp_path / "new")

    with pytest.raises(hedgerow.WrongStore):
        hedgerow.connect(tmp_path / "new").snapshot("main").digest()


@pytest.mark.parametrize("how, is_pinned", [("gone", False), ("damaged", False), ("gone", True)])
def test_small_payloads_that_are_lost_stop_a_backup_only_if_a_ref_shows_them(store, tmp_path, how, is_pinned):
    (main := store.branch("main")).import_rows({"id": ["s"], "payload": [small := b"small clip" * 50]})
    [path] = [it for it in objects(tmp_path / "store").values() if small in it.read_bytes()]
    if is_pinned:
        store.pin("main", "before")
    main.remove(["s"])
    path.unlink() if how == "gone" else path.write_bytes(path.read_bytes().replace(small, bytes(500)))
    if is_pinned:
        with pytest.raises(hedgerow.HedgerowError, match="missing or damaged"):
            store.backup(tmp_path / "backup")
        return

    for name in "cd":
        write(main, name)
        store.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "new")

    new = hedgerow.connect(tmp_path / "new", timeout=5)
    assert new.snapshot("main").digest() == store.snapshot("main").digest()
    assert audio(new, "main", "b") == b"b" * 9000
    assert write(new.branch("main"), "e").added == 1
    assert write(new.branch("main"), "c").unchanged == 1
    assert new.check().missing == 1


@pytest.mark.parametrize("lost", [None, "history", "garbage"])
def test_only_a_backup_that_lacks_nothing_is_called_whole(store, tmp_path, lost):
    write(store.create_branch("dropped"), "x")
    store.delete_branch("dropped", force=True)
    store.branch("main").remove(["b", "twin"])
    if lost:
        lose(tmp_path / "store", "b" if lost == "history" else "x")

    for _ in range(2):
        result = CliRunner().invoke(
            command, ["backup", "--store", f"{tmp_path}/store", "--to", f"{tmp_path}/to"]
        )
        assert result.exit_code == 0
        assert ("is whole" in result.output, "lacks 1 " in result.output) == (not lost, bool(lost))


@pytest.mark.parametrize("lost", [None, "history", "garbage", "mended"])
def test_a_restore_in_place_counts_what_one_elsewhere_does(store, tmp_path, lost):
    write(store.create_branch("dropped"), "x")
    store.delete_branch("dropped", force=True)
    store.branch("main").remove(["b", "twin"])
    kept = {path: path.read_bytes() for path in objects(tmp_path / "store").values()}
    if lost:
        lose(tmp_path / "store", "x" if lost == "garbage" else "b")
    store.backup(folder := tmp_path / "backup")
    for path in kept if lost == "mended" else ():
        if not path.exists():
            path.write_bytes(kept[path])
    store.backup(folder)

    counts = [hedgerow.restore(folder, it).lost for it in (tmp_path / "new", folder)]
    assert counts == [hedgerow.connect(folder).check().missing] * 2 == [int(lost == "history")] * 2
