"""A folder whose refs, objects and index do not belong together."""

import asyncio
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing

import numpy as np
import pytest
from stored_packs import inline

import hedgerow
from hedgerow.client import session
from hedgerow.collect.routine import Collector
from hedgerow.engine import identity
from hedgerow.folder import opening as folders
from hedgerow.format import records
from hedgerow.format.marks import Mark
from hedgerow.index import run, table
from hedgerow.index.feed import checkpoint
from hedgerow.index.shard import Shard
from hedgerow.storage.folder_refs import sqlite


@pytest.fixture(autouse=True)
def small_runs(monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 2)
    monkeypatch.setattr(Collector, "run", lambda *_, **__: asyncio.sleep(0))  # Files move only when told to.


def stop():
    """As if every process had ended."""
    for transport in session._transports.values():
        if opened := getattr(transport, "_open", None):
            while any(not job.done() for job in list(opened.engine.index._jobs.values())):
                pass
    session._transports.clear()
    with sqlite._in_use:
        for refs in list(sqlite._all):
            refs.disconnect()


def start(path):
    stop()
    return hedgerow.connect(path)


def accept(path):
    stop()
    return hedgerow.accept_refs(path)


def rows(name, number):
    ids = [f"{name}-{number}-{row}" for row in range(5)]
    return {"id": ids, "payload": [each.encode() for each in ids]}


def write(path, name, segments=1):
    store = start(path)
    trunk = store.create_branch("main", exist_ok=True)
    for number in range(segments):
        assert trunk.import_rows(rows(name, number)).added == 5
    store.pin("main", name).get(rows(name, 0)["id"])
    stop()


def assert_reads(path, name, segments=1):
    pin = start(path).snapshot(name)
    for number in range(segments):
        assert pin.get(rows(name, number)["id"]).to_pydict() == rows(name, number)


def objects(path):
    return {file.name for file in path.glob("objects/0*/*")}


def names(path):
    return objects(path) | inline(path)


def unmark(path):
    """Leave it as 0.3.0 would have."""
    stop()
    shutil.rmtree(path / "objects/marks")
    with closing(sqlite3.connect(path / "refs.sqlite")) as db, db:
        db.execute("DELETE FROM refs WHERE key = 'history'")


def put_refs(source, target):
    stop()
    shutil.copy(source / "refs.sqlite", target)


@pytest.fixture(params=["marked", "unmarked"])
def age(request):
    return unmark if request.param == "unmarked" else lambda _: None


@pytest.mark.parametrize("stand_in", [None, b""])
def test_no_store_is_founded_over_objects(tmp_path, age, stand_in):
    write(path := tmp_path / "store", "a")
    age(path)
    (path / "refs.sqlite").rename(tmp_path / "refs.sqlite")
    if stand_in is not None:
        (path / "refs.sqlite").write_bytes(stand_in)
    before = objects(path)

    with pytest.raises(hedgerow.WrongStore, match=r"(is missing|refs are empty), but .* the objects of"):
        start(path).gc()

    assert objects(path) == before
    assert [file.name for file in path.glob("refs.sqlite*")] == ["refs.sqlite"] * (stand_in is not None)
    put_refs(tmp_path, path)
    assert_reads(path, "a")


@pytest.mark.parametrize("other_age", [unmark, lambda _: None], ids=["unmarked", "marked"])
def test_the_refs_of_another_store_are_refused(tmp_path, age, other_age):
    for name, older in ("a", age), ("b", other_age):
        write(tmp_path / name, name)
        older(tmp_path / name)
    put_refs(tmp_path / "b", tmp_path / "a")
    before = objects(tmp_path / "a")

    for call in start, accept:
        with pytest.raises(hedgerow.WrongStore, match="the objects beside them are"):
            call(tmp_path / "a")
    assert objects(tmp_path / "a") == before


def test_refs_without_their_objects_are_refused(tmp_path, age):
    write(tmp_path, "a")
    age(tmp_path)
    shutil.rmtree(tmp_path / "objects")
    with pytest.raises(hedgerow.WrongStore, match="missing"):
        start(tmp_path).create_branch("other")


def test_a_store_without_marks_is_read_as_it_is_and_marked_by_a_write(tmp_path):
    write(tmp_path, "a")
    unmark(tmp_path)
    assert_reads(tmp_path, "a")
    assert not (tmp_path / "objects/marks").exists()

    write(tmp_path, "b")
    assert len(list(tmp_path.glob("objects/marks/*"))) == 1
    shutil.rmtree(tmp_path / "objects/marks")  # Lost marks come back too.
    write(tmp_path, "c")
    store = start(tmp_path)
    store.gc()
    assert (store.check().kept, store.check().findings, store.snapshot("main").count()) == ("", [], 15)
    assert len(list(tmp_path.glob("objects/marks/*"))) == 1


def test_older_refs_are_refused_until_the_newer_are_back(tmp_path, age):
    write(path := tmp_path / "store", "a")
    age(path)
    shutil.copytree(path, tmp_path / "old")
    write(path, "b")
    shutil.copytree(path, tmp_path / "new")
    put_refs(tmp_path / "old", path)

    # A first stamp renames the history.
    cause = "another copy of the refs has written" if age is unmark else "older than the objects"
    with pytest.raises(hedgerow.WrongStore, match=f"{cause}.*hedgerow accept-refs"):
        start(path)

    put_refs(tmp_path / "new", path)
    start(path).gc()
    assert_reads(path, "b")


def test_older_refs_show_by_the_epochs_where_nothing_is_marked(tmp_path):
    write(path := tmp_path / "store", "a")
    shutil.copytree(path, tmp_path / "old")
    start(path).gc()
    write(path, "b")
    put_refs(tmp_path / "old", path)
    unmark(path)
    with pytest.raises(hedgerow.WrongStore, match="older than the objects"):
        start(path).pins()
    assert "older than the objects" in accept(path)
    for _ in range(2):  # The first leaves the epoch of those objects open.
        start(path).gc()
    assert names(path) == names(tmp_path / "old")


def test_a_wal_that_was_left_behind_after_a_crash_is_missed(tmp_path):
    write(path := tmp_path / "store", "a")
    program = (
        f"import hedgerow, os; hedgerow.connect({str(path)!r}).branch('main').import_rows({{'id': ['b']}})"
    )
    subprocess.run([sys.executable, "-c", f"{program}; os._exit(0)"], check=True)
    shutil.copytree(path, tmp_path / "copy", ignore=shutil.ignore_patterns("*-wal", "*-shm"))

    with pytest.raises(hedgerow.WrongStore, match="-wal"):
        start(tmp_path / "copy").branches()
    shutil.copy(path / "refs.sqlite-wal", tmp_path / "copy")
    assert start(tmp_path / "copy").snapshot("main").count() == 6


def test_refs_that_go_back_within_one_process_are_noticed(tmp_path, monkeypatch):
    monkeypatch.setattr(folders, "STAMP_SECONDS", 0)
    trunk = start(path := tmp_path / "store").create_branch("main")
    with closing(sqlite3.connect(path / "refs.sqlite")) as db, closing(sqlite3.connect(":memory:")) as old:
        db.backup(old)
        trunk.import_rows(rows("a", 0))
        old.backup(db)
    with pytest.raises(hedgerow.WrongStore, match="older than the objects"):
        trunk.import_rows(rows("b", 0))


@pytest.mark.parametrize("writes", [1, 2, 40])
def test_the_refs_of_a_copy_that_went_its_own_way_are_refused(tmp_path, monkeypatch, writes):
    write(tmp_path / "a", "both")
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    write(tmp_path / "a", "a")
    for number in range(writes):
        write(tmp_path / "b", f"b{number}")
    put_refs(tmp_path / "b", tmp_path / "a")
    with pytest.raises(hedgerow.WrongStore, match="another copy of the refs"):
        start(tmp_path / "a").gc()


def test_the_command_accepts_older_refs_and_frees_the_newer_objects(tmp_path):
    write(path := tmp_path / "store", "a")
    shutil.copytree(path, tmp_path / "old")
    for _ in range(3):
        start(path).gc()
    write(path, "lost", 6)
    put_refs(tmp_path / "old", path)

    def answering(answer):
        command = [sys.executable, "-m", "hedgerow", "accept-refs", "--store", path]
        return subprocess.run(command, input=answer, text=True, capture_output=True, check=False)

    assert answering("n\n").returncode
    with pytest.raises(hedgerow.WrongStore):
        start(path).pins()
    assert "older than the objects" in answering("y\n").stdout

    start(path).gc()
    assert names(path) == names(tmp_path / "old")
    write(path, "b", 6)
    assert_reads(path, "b", 6)
    assert accept(path) == ""


def test_a_backup_copied_over_the_folder_serves_and_keeps_the_newer_objects(tmp_path):
    write(path := tmp_path / "store", "a")
    shutil.copytree(path, tmp_path / "backup")
    write(path, "old", 6)
    assert list(path.glob(f"index/*/*{run.SUFFIX}"))
    shutil.copytree(path, tmp_path / "newer")
    shutil.copytree(tmp_path / "backup", path, dirs_exist_ok=True)

    write(path, "new", 6)
    assert_reads(path, "new", 6)
    store = start(path)
    assert store.branch("main").import_rows(rows("new", 3)).added == 0
    with pytest.raises(hedgerow.NotFound):
        store.snapshot("main").get(["old-0-0"])
    assert "older than the objects" in store.check().kept
    with pytest.raises(hedgerow.WrongStore, match="accept-refs"):
        store.gc()

    async def collect():
        engine = await folders.open_folder(path)
        for _ in range(4):
            await Collector(engine).round()

    asyncio.run(collect())
    put_refs(tmp_path / "newer", path)
    assert objects(path) > objects(tmp_path / "newer")
    accept(path)
    start(path).gc()
    assert_reads(path, "old", 6)
    assert names(path) == names(tmp_path / "newer")


def test_the_objects_of_a_store_that_another_was_copied_over_are_kept(tmp_path):
    for name in "ab":
        write(tmp_path / name, name)
    before = objects(tmp_path / "a")
    shutil.copytree(tmp_path / "b", tmp_path / "a", dirs_exist_ok=True)
    write(tmp_path / "a", "c")
    with pytest.raises(hedgerow.WrongStore, match="lie among"):
        start(tmp_path / "a").gc()
    assert objects(tmp_path / "a") > before


def test_marks_that_cannot_be_written_for_a_while_raise_no_alarm(tmp_path, monkeypatch):
    async def fail(*_):
        raise hedgerow.Unavailable("the disk is full")

    async def stamp_often():
        engine = await folders.open_folder(tmp_path)
        for _ in range(50):
            with pytest.raises(hedgerow.Unavailable):
                await identity.stamp(engine.refs, engine.objects, engine.store)

    write(tmp_path, "a")
    with monkeypatch.context() as patch:
        patch.setattr(folders.FolderObjects, "put_mark", fail)
        asyncio.run(stamp_often())
    write(tmp_path, "b")
    assert start(tmp_path).check().kept == ""


def with_the_index_of_a_copy(tmp_path, theirs):
    """Neither the refs nor the objects show it."""
    write(path := tmp_path / "store", "both")
    shutil.copytree(path, tmp_path / "copy")
    write(path, "ours", 6)
    write(tmp_path / "copy", "theirs", theirs)
    shutil.rmtree(path / "index")
    shutil.copytree(tmp_path / "copy/index", path / "index")
    assert list(path.glob(f"index/*/*{run.SUFFIX}"))
    return path


def rewrite_endings(path, ending):
    for file in path.glob(f"index/*/*{run.SUFFIX}"):
        opened, data = run.Run(file), file.read_bytes()
        file.write_bytes(data[: opened.parts.ending] + ending(opened, opened.seed))


@pytest.mark.parametrize("theirs", [4, 12], ids=["beside", "ahead"])
@pytest.mark.parametrize("checkpointed", [True, False])
def test_an_index_of_another_log_is_rebuilt(tmp_path, theirs, checkpointed):
    path = with_the_index_of_a_copy(tmp_path, theirs)
    if not checkpointed:
        rewrite_endings(path, lambda it, seed: it.roster.encode(seed))  # As 0.5.0 wrote them.
    trunk = start(path).branch("main")
    assert [trunk.import_rows(rows(name, 1)).added for name in ("ours", "theirs")] == [0, 5]
    assert_reads(path, "ours", 6)
    assert start(path).check().findings == []


def test_an_index_of_this_log_is_not_rebuilt(tmp_path, monkeypatch):
    write(tmp_path, "a", 6)
    files = {file: file.stat().st_ino for file in tmp_path.glob(f"index/*/*{run.SUFFIX}")}
    monkeypatch.setattr(Shard, "_due_to_save", lambda _: None)
    assert_reads(tmp_path, "a", 6)
    assert files
    assert {file: file.stat().st_ino for file in files} == files


@pytest.fixture
def believed(tmp_path):
    """A wrong index under the right checkpoints."""
    path = with_the_index_of_a_copy(tmp_path, 4)

    async def read():
        return await (await folders.open_folder(path)).log.read(1)

    right = np.array(list(map(checkpoint, asyncio.run(read()))))

    def ending(it, seed):
        checkpoints = it.checkpoints._replace(values=right[it.checkpoints.numbers - 1])
        return run.ending(checkpoints, it.holes(), it.roster, seed)

    rewrite_endings(path, ending)
    return path


def test_get_never_gives_the_row_of_another_id(believed):
    with pytest.raises(hedgerow.NotFound):
        start(believed).snapshot("main").get(["theirs-0-0"], ["payload"])
    assert_reads(believed, "ours", 6)


def test_check_finds_a_wrong_index_and_rebuilds_it(believed):
    store = start(believed)
    report = store.check()
    assert (report.damaged, [finding.object for finding in report.findings]) == (1, ["the index"])
    assert store.check().findings == []
    assert_reads(believed, "ours", 6)


@pytest.fixture
def lacking_the_last_write(tmp_path, monkeypatch):
    """No stamp lies between these refs and the newer ones. Gives the folder, and the objects of that write."""
    monkeypatch.setattr(folders, "STAMP_SECONDS", 3600)
    trunk = start(path := tmp_path / "store").create_branch("main")
    before = objects(path)
    with closing(sqlite3.connect(path / "refs.sqlite")) as db:
        db.execute("VACUUM INTO ?", [str(tmp_path / "refs.sqlite")])
    trunk.import_rows(rows("main", 0))
    stop()
    shutil.copytree(path, tmp_path / "newer")
    put_refs(tmp_path, path)
    return path, objects(path) - before


def test_a_write_that_no_mark_shows_outlasts_collections(lacking_the_last_write, tmp_path):
    path, _ = lacking_the_last_write
    for _ in range(3):
        (store := start(path)).gc()
    assert (store.snapshot("main").count(), store.check().orphaned) == (0, 0)
    put_refs(tmp_path / "newer", path)
    accept(path)
    start(path).gc()
    assert_reads(path, "main")


@pytest.mark.parametrize("ending", ["accepted", "a week later"])
def test_a_write_that_no_mark_shows_is_not_kept_for_ever(lacking_the_last_write, monkeypatch, ending):
    path, lost = lacking_the_last_write
    start(path).gc()
    assert lost <= objects(path)
    if ending == "accepted":
        accept(path)
    else:
        monkeypatch.setattr(time, "time", lambda now=time.time: now() + 8 * 86400)
    start(path).gc()
    assert not lost & objects(path)


def test_a_second_try_at_accepting_a_mix_up_reports_it_and_gives_up_no_op_record(tmp_path, monkeypatch):
    write(path := tmp_path / "store", "a")
    op_id = next(start(path).log("main")).op_id
    stop()
    with closing(sqlite3.connect(path / "refs.sqlite")) as db, db:
        assert db.execute("DELETE FROM refs WHERE key = ?", [records.OP + op_id]).rowcount
    (path / "objects/marks" / Mark("1" * 16, "1" * 16, 1, "1" * 16).name).touch()
    stamp, tries = identity.stamp, []

    async def lose_the_first_answer(*arguments, **options):
        tries.append(found := await stamp(*arguments, **options))
        if len(tries) == 1:
            raise hedgerow.Unavailable("the answer was lost")
        return found

    monkeypatch.setattr(identity, "stamp", lose_the_first_answer)
    assert "1" * 16 in accept(path)
    assert len(tries) == 2
    assert start(path).check().missing == 1
    assert op_id in accept(path)


def test_the_first_write_stops_a_collector_of_0_3_0_that_sees_no_change_to_the_refs(tmp_path):
    """It runs while its index folder is there, and each round sweeps one more epoch of all that it does not know."""
    write(path := tmp_path / "store", "a")
    unmark(path)
    [its_index], before = (path / "index").iterdir(), objects(path)
    (its_index / "1-2.run2").touch()
    for name in "bc":
        write(path, name)
        assert not its_index.exists()
    assert int(min(objects(path) - before)[:8], 16) > int(max(before)[:8], 16) + 60 / 5 + 2
    for name in "abc":
        assert_reads(path, name)
