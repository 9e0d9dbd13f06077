"""A part keeps its claims in its own object. If that is lost before an index has read it, the index goes on."""

import asyncio

import pytest
from lab import scan, table
from test_large_payloads import clips
from test_lost_audio import harm, holders

import hedgerow
from hedgerow import InvalidInput, Unavailable
from hedgerow.client import session
from hedgerow.cluster import local
from hedgerow.collect.routine import Collector
from hedgerow.index import run
from hedgerow.index import table as index_table
from hedgerow.storage.folder import FolderObjects


@pytest.fixture(autouse=True)
def no_collections(monkeypatch):
    monkeypatch.setattr(Collector, "run", lambda *_, **__: asyncio.sleep(0))


def anew(path):
    """As a new process, which has nothing in memory."""
    session._transports.clear()
    return hedgerow.connect(path, timeout=5)


def lose(path, rows, how="gone"):
    """Import the rows, pin them, and harm the first one's part."""
    store = anew(path)
    store.create_branch("main").import_rows(rows)
    digest = store.pin("main", "run").digest()
    harm(holders(path, clip := rows["payload"][0].as_py()), clip, how)
    return digest


@pytest.mark.parametrize("how", ["end", "cut", "gone"])
def test_other_rows_are_read_and_written(tmp_path, how):
    lose(tmp_path, rows := clips(80), how)
    store = anew(tmp_path)

    assert store.snapshot("run").get(["c79"]).equals(rows[79:])
    assert store.branch("main").import_rows(table(["other"])).added == 1
    assert store.check().findings


@pytest.mark.parametrize("shape", [(3,), (80,), (1, 9 << 20)], ids=["few", "parts", "long"])
@pytest.mark.parametrize("target", ["main", "empty", "thinned"])
def test_importing_the_clips_again_heals_them(tmp_path, shape, target):
    digest = lose(tmp_path, rows := clips(*shape))
    store = anew(tmp_path)
    branch = store.create_branch("empty") if target == "empty" else store.branch("main")
    if target == "thinned":
        branch.remove(["c0"])

    branch.import_rows(rows.take(list(reversed(range(len(rows))))), restore=True)

    assert scan(store, branch.name).sort_by("id").equals(rows.sort_by("id"))
    assert store.snapshot("run").digest() == digest
    assert store.check().findings == []


def test_an_import_that_has_too_little_is_refused(tmp_path):
    lose(tmp_path, rows := clips(3))
    main = anew(tmp_path).branch("main")

    with pytest.raises(InvalidInput, match=r"audio of 'c0'.* is lost"):
        main.import_rows(rows[:1])

    assert main.import_rows(rows).unchanged == 3
    assert scan(anew(tmp_path), "run").equals(rows)


def test_a_lost_part_that_no_row_names_stops_nothing(tmp_path):
    (store := anew(tmp_path)).create_branch("dead").import_rows(rows := clips(3))
    store.delete_branch("dead", force=True)
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "gone")
    store = anew(tmp_path)

    store.create_branch("main").import_rows(rows[:1])

    assert scan(store, "main").equals(rows[:1])


def test_a_saved_index_that_lacks_the_part_is_kept_and_heals_it_twice(tmp_path, monkeypatch):
    lose(tmp_path, rows := clips(3))
    monkeypatch.setattr(index_table, "FULL_SEGMENTS", 1)
    main = anew(tmp_path).branch("main")
    for number in range(6):  # An index waits for its disk once two tables are full.
        main.import_rows(table([f"other{number}"]))
    (shard,) = [it._open.engine.index for it in session._transports.values()]
    while any(not job.done() for job in list(shard._jobs.values())):
        pass
    monkeypatch.setattr(index_table, "FULL_SEGMENTS", 1024)
    saved = {it: it.stat().st_mtime_ns for it in tmp_path.glob(f"index/*/1-*{run.SUFFIX}")}

    for _ in range(2):
        store = anew(tmp_path)
        assert store.branch("main").import_rows(rows).unchanged == 3
        assert store.check().findings == []
        assert scan(store, "run").equals(rows)
        harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "gone")

    assert saved
    assert {it: it.stat().st_mtime_ns for it in saved} == saved


def test_an_outage_is_not_taken_for_a_loss(tmp_path, monkeypatch):
    anew(tmp_path).create_branch("main").import_rows(rows := clips(3))
    (part,) = holders(tmp_path, clip := rows["payload"][0].as_py())
    get = FolderObjects.get

    async def failing(self, name, span=None):
        if name == part.name:
            raise Unavailable("the disk does not answer")
        return await get(self, name, span)

    with monkeypatch.context() as patched:
        patched.setattr(FolderObjects, "get", failing)
        session._transports.clear()
        with pytest.raises(Unavailable):
            hedgerow.connect(tmp_path, timeout=1).snapshot("main").get(["c0"], ["id"])

    hedgerow.connect(tmp_path).create_branch("other").import_rows(rows)
    assert holders(tmp_path, clip) == [part]


@pytest.mark.parametrize("how", ["end", "gone"])
def test_a_cluster_starts_without_the_part_and_heals_it(tmp_path, how):
    cluster = local.up(tmp_path, 3, cores=1)
    try:
        store = hedgerow.connect(cluster["url"], cluster["token"])
        store.create_branch("main").import_rows(rows := clips(1, 3 << 20))
        while len(paths := holders(tmp_path, clip := rows["payload"][0].as_py())) < 3:
            store.check()
        local.down(tmp_path)
        harm(paths, clip, how)
        cluster = local.up(tmp_path, 3, cores=1)
        store = hedgerow.connect(cluster["url"], cluster["token"])

        assert store.branch("main").import_rows(table(["other"])).added == 1
        assert store.branch("main").import_rows(rows).unchanged == 1
        assert store.snapshot("main").get(["c0"]).equals(rows)
    finally:
        local.down(tmp_path)
