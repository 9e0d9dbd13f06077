"""A small import into a large branch costs its own size."""

import random
import re
import weakref
from itertools import chain

import numpy as np
import pytest
from corpora import wav, write

import hedgerow
from hedgerow.client.session import Session
from hedgerow.client.snapshot import Snapshot
from hedgerow.corpus import import_corpus, payloads, writes
from hedgerow.corpus.held import Held
from hedgerow.engine.data.segments import Segments
from hedgerow.format import segment

MANY = 5000
CLIPS = {"c/t.csv": "wav,text\nx/a.wav,one\nx/b.wav,two\n", "c/x/a.wav": "a", "c/x/b.wav": "b"}


@pytest.fixture
def store(tmp_path):
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows(
        {"id": [f"old/{n}.wav" for n in range(MANY)], "text": ["x"] * MANY}
    )
    return store


@pytest.fixture
def scans(monkeypatch):
    """The columns of each scan that has no filter."""
    made, scan = [], Snapshot.scan

    def noted(self, columns=None, *args, where=None, **options):
        made.extend([columns] * (where is None))
        return scan(self, columns, *args, where=where, **options)

    monkeypatch.setattr(Snapshot, "scan", noted)
    return made


def test_new_clips_and_their_rerun_from_another_folder_scan_nothing(tmp_path, store, scans):
    write(tmp_path, CLIPS)
    assert import_corpus(store, tmp_path / "c/x", "main").added == 2
    import_corpus(store, tmp_path / "c", "main", replace=True)
    assert store.snapshot("main").count() == MANY + 2
    assert store.snapshot("main").get(["a.wav"])["text"].to_pylist() == ["one"]
    assert not scans


def test_a_correction_scans_nothing(tmp_path, store, scans):
    write(tmp_path, {"t.csv": "id,text\nold/7.wav,right\n"})
    assert import_corpus(store, tmp_path / "t.csv", "main", replace=True).added == 1
    assert not scans


@pytest.mark.parametrize("name", ["old/{n}.wav", "old/{m}.wav@{n}.0+1.0", "old/{m}@{n}.0"])
@pytest.mark.parametrize(
    "table", ["audio,start,end\nr.wav,0.25,0.5\n", "id,audio,start,end\nu,r.wav,0.25,0.5\n"]
)
def test_a_new_part_of_a_recording_reads_few_ids(tmp_path, monkeypatch, name, table):
    """They are counted in the store, so a filter that only moved the scan there would not pass."""
    store = hedgerow.connect(tmp_path / "store")
    main = store.create_branch("main")
    for start in range(0, MANY, 100):
        main.import_rows({"id": [name.format(n=n, m=n // 10) for n in range(start, start + 100)]})
    main.import_rows({"id": ["elsewhere/r.wav@7.0+1.0", "other"]})
    read, gather = [], Segments.gather_stored

    async def counted(self, runs, count, types):
        read.append(count)
        return await gather(self, runs, count, types)

    monkeypatch.setattr(Segments, "gather_stored", counted)
    write(tmp_path, {"c/t.csv": table, "c/r.wav": wav(0, 1)})
    assert import_corpus(store, tmp_path / "c", "main").added == 1
    assert 0 < sum(read) < 20
    store.snapshot("main").scan(["id"]).read_all()
    assert sum(read) > MANY


@pytest.mark.parametrize("seed", range(12))
def test_the_parts_that_are_listed_are_those_that_a_scan_finds(tmp_path, monkeypatch, seed):
    draw, store = random.Random(seed), hedgerow.connect(tmp_path / "store")
    monkeypatch.setattr(segment, "MOST_LISTED", draw.choice([0, 3, 256]))
    for limit in "PAGE_SEGMENTS", "PAGE_ROWS", "_STEP_SEGMENTS":
        monkeypatch.setattr(f"hedgerow.engine.reading.recordings.{limit}", draw.choice([1, 2, 5, 1000]))
    names = ["a", "b.1", "é", "x@y", ""]

    def some_ids():
        ends = [["", "d/", "d.e/f/"], names, [".wav", ".FLAC"], ["", "@1.0", "@1.0+2.0", "@1e-05+3.0"]]
        return sorted({"".join(map(draw.choice, ends)) for _ in range(draw.randint(1, 6))})

    store.create_branch("main").import_rows({"id": some_ids()})
    for step in range(12):
        job, ids = store.create_branch(f"job{step}", "main"), some_ids()
        commit = job.import_rows({"id": ids, "n": [step] * len(ids)}, restore=True)
        if draw.random() < 0.3:
            job.remove(ids[:1])
        elif draw.random() < 0.2:
            store.revert(commit.id, job.name)
        if draw.random() < 0.8:
            store.merge(job.name, "main")
    for ref in "main", store.pin("main", "some", where="id < 'd/b'").id:
        ids = store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist()
        for name in names:
            found = Held(store, ref).parts_of(segment.recording_hashes([f"{name}.wav"]))
            pattern = rf"(.*/)?{re.escape(name)}\.\w+@\d[^@]*"
            assert sorted(chain(*found)) == sorted(id for id in ids if re.fullmatch(pattern, id))


def test_replacing_asks_for_removed_rows_in_bulk(tmp_path, store, monkeypatch):
    store.branch("main").import_rows({"id": ["n0"], "payload": [b"found 0"]})
    store.branch("main").remove(["n0"])
    table = "id,text\n" + "".join(f"n{n},y\n" for n in range(200))
    write(tmp_path, {"c/t.csv": table} | {f"c/n{n}.wav": f"found {n}" for n in range(200)})
    requests, exchange = [], Session.exchange
    monkeypatch.setattr(
        Session, "exchange", lambda *args, **more: requests.append(1) or exchange(*args, **more)
    )
    import_corpus(store, tmp_path / "c", "main", restore=True)
    assert 0 < len(requests) < 50
    assert store.snapshot("main").get(["n0", "n1"])["payload"].to_pylist() == [b"found 0", b"found 1"]


@pytest.mark.parametrize("replace", [False, True])
def test_a_very_large_payload_is_let_go_before_the_next_is_read(tmp_path, store, monkeypatch, replace):
    for module, name in (payloads, "PIECE_BYTES"), (payloads, "LARGE_BYTES"), (writes, "BATCH_BYTES"):
        monkeypatch.setattr(module, name, 1000)
    monkeypatch.setattr(writes, "BYTES_AT_ONCE", 1000)
    # The store keeps small writes in its caches, so it gets a copy.
    send = writes._write_rows
    monkeypatch.setattr(
        writes, "_write_rows", lambda to, rows, *more: send(to, rows.take(list(range(len(rows)))), *more)
    )
    read, held, as_column = [], [], payloads._as_column

    def watched(values):
        if not values:
            return as_column(values)
        held.append(sum(each() is not None for each in read))
        read.append(weakref.ref(data := np.frombuffer(values[0], np.uint8)))
        return as_column([memoryview(data)])

    monkeypatch.setattr(payloads, "_as_column", watched)
    write(tmp_path, {f"c/{n}.wav": bytes(2000) for n in range(4)})
    assert import_corpus(store, tmp_path / "c", "main", replace=replace).added == 4
    assert held == [0] * 4
