"""A small import into a large branch costs its own size."""

import weakref

import numpy as np
import pytest
from corpora import wav, write

import hedgerow
from hedgerow.client.session import Session
from hedgerow.client.snapshot import Snapshot
from hedgerow.corpus import import_corpus, payloads, writes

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a part may be there under any duration, so all ids are read"
)
def test_a_new_part_of_a_recording_reads_few_ids(tmp_path, store, monkeypatch):
    read, scan = [], Snapshot.scan

    def counted(*args, **options):
        batches = list(scan(*args, **options))
        read.extend(map(len, batches))
        return batches

    monkeypatch.setattr(Snapshot, "scan", counted)
    write(tmp_path, {"c/t.csv": "audio,start,end\nr.wav,0.25,0.5\n", "c/r.wav": wav(0, 1)})
    import_corpus(store, tmp_path / "c", "main")
    assert sum(read) < MANY // 10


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
