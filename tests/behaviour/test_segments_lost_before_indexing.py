"""A segment is lost, and the index is built again. Refs that never held it work, and no other answers wrongly."""

import asyncio
import shutil
import time

import pyarrow.compute as pc
import pytest
from lab import column, ids, put, scan, table
from test_lost_audio import harm, holders

import hedgerow
from hedgerow import Conflict, InvalidInput, NotFound, Unavailable
from hedgerow.client import session
from hedgerow.cluster import local
from hedgerow.collect.routine import Collector
from hedgerow.format import segment
from hedgerow.index import run
from hedgerow.index import table as index_table

STEPS = {
    "rows": lambda job: job.import_rows(table("xy", n=[8, 9])),
    "values": lambda job: job.attach("p", table("ax", k=["one", "two"])),
    "replaced values": lambda job: put(job, "three", replace=True),
    "removal": lambda job: job.remove(["b"]),
    "replaced rows": lambda job: job.import_rows(table("c", n=[7]), replace=True),
}
CALLS = {
    **{f"get {it}": lambda s, ref, it=it: s.snapshot(ref).get([it]).to_pylist() for it in "abcx"},
    **{f"history {it}": lambda s, ref, it=it: [o.state for o in s.history(ref, it)] for it in "abcx"},
    "scan": lambda s, ref: scan(s, ref).to_pylist(),
    "missing": lambda s, ref: s.snapshot(ref).missing("p", "k").read_all().to_pylist(),
    "diff": lambda s, ref: s.diff("start", ref).read_all().to_pylist(),
    "import": lambda s, ref: s.branch(ref).import_rows(table("bxz", n=[2, 8, 0])).added,
    "clash": lambda s, ref: s.branch(ref).import_rows(table("y", n=[1])).added,
    "attach": lambda s, ref: put(s.branch(ref), "other").added,
    "remove": lambda s, ref: s.branch(ref).remove(["c"]).removed,
    "merge": lambda s, ref: s.merge("sibling", into=ref).added,
    "scan again": lambda s, ref: scan(s, ref).to_pylist(),
}


@pytest.fixture(autouse=True)
def no_collections(monkeypatch):
    monkeypatch.setattr(Collector, "run", lambda *_, **__: asyncio.sleep(0))


def anew(path, timeout=20):
    session._transports.clear()
    return hedgerow.connect(path, timeout=timeout)


def segments(path):
    return {it for it in path.glob("objects/0*/*") if segment.made_at(it.read_bytes()) is not None}


def build(path, lost):
    """Returns the files of the segments that this step wrote."""
    store = anew(path)
    store.create_branch("main").import_rows(table("abc", n=[1, 2, 3]))
    store.pin("main", "start")
    store.create_branch("sibling", "main").import_rows(table("xw", n=[8, 5]))
    job = store.create_branch("job", "main")
    for name, step in STEPS.items():
        before = segments(path)
        step(job)
        if name == lost:
            files = segments(path) - before
    store.create_branch("cut", store.pin("job", "subset", where=pc.field("n") < 8).id)
    return files


def outcome(call, store, ref):
    try:
        return call(store, ref)
    except (Conflict, InvalidInput, NotFound) as error:
        return type(error)


@pytest.mark.parametrize("lost", STEPS)
def test_each_answer_is_that_of_a_whole_store_or_a_refusal_where_the_segment_was_held(tmp_path, lost):
    files = build(path := tmp_path / "harmed", lost)
    anew(path).backup(tmp_path / "whole")
    hedgerow.restore(tmp_path / "whole", tmp_path / "whole")
    for file in files:
        file.unlink()
    whole, harmed, hasty = anew(tmp_path / "whole"), anew(path), hedgerow.connect(path, timeout=0.2)

    for name, call in CALLS.items():
        assert outcome(call, harmed, "main") == outcome(call, whole, "main"), name
    refused = 0
    for ref in "job", "cut":
        for name, call in CALLS.items():
            try:
                answer = outcome(call, hasty, ref)
            except Unavailable:
                refused += 1
            else:
                assert answer == outcome(call, whole, ref), (ref, name)
    assert refused
    assert {it.object for it in harmed.check().findings} == {file.name for file in files}


def test_a_saved_index_remembers_what_it_lacks_until_the_object_is_back(tmp_path, monkeypatch):
    (file,) = build(path := tmp_path / "store", "rows")
    shutil.move(file, tmp_path / "aside")
    with monkeypatch.context() as patched:
        patched.setattr(index_table, "FULL_SEGMENTS", 1)
        main = anew(path).branch("main")
        for number in range(6):
            main.import_rows(table([f"other{number}"]))
        (shard,) = [it._open.engine.index for it in session._transports.values()]
        while any(not job.done() for job in list(shard._jobs.values())):
            pass
    saved = set(path.glob(f"index/*/1-*{run.SUFFIX}"))

    assert anew(path).branch("main").import_rows(table("x", n=[0])).added == 1
    with pytest.raises(Unavailable, match="is lost"):
        hedgerow.connect(path, timeout=1).branch("job").import_rows(table("y", n=[9]))
    assert saved and all(it.exists() for it in saved)

    shutil.move(tmp_path / "aside", file)
    store = anew(path)
    assert store.branch("job").import_rows(table("y", n=[9])).unchanged == 1
    with pytest.raises(Conflict):
        store.merge("job", into="main")
    assert column(store, "job", "n") == {"a": 1, "c": 7, "x": 8, "y": 9}
    assert store.check().findings == []


@pytest.mark.parametrize("writes", [1, 2])
@pytest.mark.parametrize("lost", ["rows", "values"])
def test_a_merge_brings_no_lost_segment_to_its_target(tmp_path, lost, writes):
    store = anew(path := tmp_path / "store")
    store.create_branch("main").import_rows(table("ax"))
    job, before = store.create_branch("job", "main"), segments(path)
    job.import_rows(table("y")) if lost == "rows" else STEPS["values"](job)
    (file,) = segments(path) - before
    if writes == 2:
        job.import_rows(table("z"))
    store.create_branch("well", "main").import_rows(table("w"))
    shutil.move(file, tmp_path / "aside")
    store, hasty = anew(path), hedgerow.connect(path, timeout=1)
    assert store.snapshot("well").get(["a"]).num_rows == 1

    with pytest.raises(Unavailable, match="is lost"):
        hasty.merge("job", into="main")
    assert store.merge("well", into="main").added == 1
    assert store.snapshot("main").get(["a", "w"]).num_rows == 2
    shutil.move(tmp_path / "aside", file)
    assert store.merge("job", into="main").added


@pytest.mark.parametrize("is_reverted", [False, True], ids=["unheard of", "in the past"])
def test_no_merge_brings_a_loss_that_stops_its_target(tmp_path, is_reverted):
    store = anew(path := tmp_path / "store")
    store.create_branch("main").import_rows(table("a"))
    job, before = store.create_branch("job", "main"), segments(path)
    commit = job.import_rows(table("y"))
    (file,) = segments(path) - before
    if is_reverted:
        store.revert(commit.id, "job")
    shutil.move(file, tmp_path / "aside")
    store, hasty = anew(path), hedgerow.connect(path, timeout=1)
    if is_reverted:
        store.snapshot("main").get(["a"])

    with pytest.raises(Unavailable, match="is lost"):
        hasty.merge("job", into="main")
    assert hasty.history("main", "a")
    shutil.move(tmp_path / "aside", file)
    assert store.merge("job", into="main").added == (not is_reverted)


def test_a_cluster_serves_the_other_branches(tmp_path):
    cluster = local.up(tmp_path, 3, cores=1)
    try:
        store = hedgerow.connect(cluster["url"], cluster["token"])
        store.create_branch("main").import_rows(table("a"))
        store.create_branch("job").import_rows(table(["x", name := bytes(range(100)).hex()]))
        while len(paths := holders(tmp_path, name.encode())) < 3:
            store.check()
        local.down(tmp_path)
        harm(paths, name.encode(), "clip")
        cluster = local.up(tmp_path, 3, cores=1)
        store = hedgerow.connect(cluster["url"], cluster["token"])

        hasty, deadline = hedgerow.connect(cluster["url"], cluster["token"], timeout=2), time.monotonic() + 60
        refusal = ""
        while "is lost" not in refusal:  # No try passes while the index has yet to come by the segment.
            assert time.monotonic() < deadline
            with pytest.raises(Unavailable) as error:
                hasty.merge("job", into="main", dry_run=True)
            refusal = str(error.value)
        assert store.branch("main").import_rows(table("ax")).added == 1
        assert ids(store, "main") == ["a", "x"]
        with pytest.raises(Unavailable, match="is lost"):
            hasty.branch("job").import_rows(table("x"))
    finally:
        local.down(tmp_path)
