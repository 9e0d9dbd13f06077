"""A source that is busy is read again, at random moments, until the store's `timeout` has passed."""

import errno
import os
from types import SimpleNamespace

import pytest
from corpora import parquet, tar, wav, write
from linked import clips
from simulated_sources import Bucket

import hedgerow
from hedgerow import SourceChanged, Unavailable
from hedgerow.client.admin import links
from hedgerow.client.links import sources
from hedgerow.corpus import attach_file, import_corpus, versions
from hedgerow.util.threads import Interest

CLIPS = {f"{n}.wav": wav(n) for n in range(3)}


@pytest.fixture
def clock(monkeypatch):
    """Time passes only in pauses."""
    pauses = []
    made = SimpleNamespace(pauses=pauses, monotonic=lambda: sum(pauses), sleep=pauses.append)
    monkeypatch.setattr(sources, "time", made)
    monkeypatch.setattr("hedgerow.client.links.fetching.READS_AT_ONCE", 1)
    return made


def linked(folder, bucket, timeout, files=CLIPS):
    store = hedgerow.connect(folder / "store", timeout=timeout)
    links.add(store.session, "lab", bucket.root)
    bucket.put(files)
    import_corpus(store, bucket.root, "main", link=True)
    return store


@pytest.mark.parametrize("status", [408, 429, 500, 502, 503, 504])
def test_a_scan_waits_for_a_busy_bucket_until_the_timeout(tmp_path, monkeypatch, clock, status):
    store = linked(tmp_path, bucket := Bucket(monkeypatch, is_patient=True), 300)
    bucket.before = lambda _: status * (clock.monotonic() < 290)
    assert clips(store.snapshot("main").scan()) == CLIPS
    assert len(set(clock.pauses)) > 100 and max(clock.pauses) <= 2
    began, bucket.before = clock.monotonic(), lambda _: status
    with pytest.raises(SourceChanged, match=f"{status}.*timeout of 300 s"):
        store.snapshot("main").get(["0.wav"])
    assert clock.monotonic() - began == pytest.approx(300)


@pytest.mark.parametrize("status", [301, 400, 403, 404])
def test_a_refusal_is_not_waited_for(tmp_path, monkeypatch, clock, status):
    store = linked(tmp_path, bucket := Bucket(monkeypatch, is_patient=True), 60)
    bucket.before = lambda _: status
    with pytest.raises(SourceChanged, match=str(status)):
        store.snapshot("main").digest()
    assert not clock.pauses


@pytest.mark.parametrize("work", ["check", "absorb"])
def test_a_dead_bucket_is_waited_for_once_and_not_for_each_clip(tmp_path, monkeypatch, clock, work):
    files = {f"{n}.wav": wav(n) for n in range(50)}
    store = linked(tmp_path, bucket := Bucket(monkeypatch, is_patient=True), 60, files)
    bucket.before = lambda _: 503
    if work == "check":
        assert store.check().changed_sources == 50
    else:
        assert links.absorb(store.session, "main", lambda _: None).left_out == 50
    assert clock.monotonic() == pytest.approx(60)


def test_a_scan_waits_for_a_busy_disk(tmp_path, monkeypatch, clock):
    store, read = hedgerow.connect(tmp_path / "store"), sources._read_file
    links.add(store.session, "lab", str(folder := write(tmp_path / "c", CLIPS)))
    import_corpus(store, folder, "main", link=True)

    def stale(*place):
        if clock.monotonic() < 50:
            raise OSError(errno.ESTALE, "Stale file handle")
        return read(*place)

    monkeypatch.setattr(sources, "_read_file", stale)
    assert clips(store.snapshot("main").scan()) == CLIPS and clock.monotonic() >= 50


CORPORA = {
    "parts": {"t.csv": "id,path,start,end\na,r.wav,0.25,0.5\n", "r.wav": wav(0, 1)},
    "gzipped table": {"t.csv.gz": "id,path\na,r.wav\n", "r.wav": wav()},
    "folder": {"x/a.wav": wav(), "x/a.txt": "hi"},
    "shard": {"w.tar": tar(("a.wav", wav()), ("a.txt", "hi"))},
    "parquet": {"t.parquet": parquet(id=["a"], payload=[wav()])},
}


@pytest.mark.parametrize("where", ["bucket", "disk"])
@pytest.mark.parametrize("case", CORPORA)
def test_every_read_of_an_import_is_waited_for(tmp_path, monkeypatch, clock, case, where):
    store, folder = hedgerow.connect(tmp_path / "store"), write(tmp_path / "c", CORPORA[case])
    import_corpus(store, folder, "sound")
    tries = []

    def is_busy():
        tries.append(1)
        return len(tries) % 8

    def failing(call):
        def watched(*args):
            if str(args[0]).startswith(str(folder)) and is_busy():
                raise OSError(errno.EIO, "Input/output error")
            return call(*args)

        return watched

    monkeypatch.setattr("hedgerow.corpus.mirroring._AT_ONCE", 1)
    if where == "bucket":
        bucket = Bucket(monkeypatch, is_patient=True)
        bucket.put({name: (folder / name).read_bytes() for name in CORPORA[case]})
        bucket.before = lambda _: 503 * bool(is_busy())
    else:

        class Flaky(versions.io.FileIO):
            def readinto(self, room):
                return failing(lambda _: super(Flaky, self).readinto(room))(self.name)

        monkeypatch.setattr(versions, "open", failing(lambda path, *_: Flaky(path)), raising=False)
        monkeypatch.setattr(os, "scandir", failing(os.scandir))
        monkeypatch.setattr(versions.Path, "read_bytes", failing(versions.Path.read_bytes))
    report = import_corpus(store, bucket.root if where == "bucket" else folder, "main", jobs=1)
    assert not report.left_out and len(tries) > 16
    assert store.snapshot("main").digest() == store.snapshot("sound").digest()


def test_an_import_and_an_attach_stop_at_the_timeout(tmp_path, monkeypatch, clock):
    store, folder = (
        hedgerow.connect(tmp_path / "store", timeout=90),
        write(tmp_path, {"t.csv": "id,n\na,1\n"}),
    )
    store.create_branch("main")

    def failing(*_):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(versions, "open", failing, raising=False)
    for work in import_corpus, lambda *args: attach_file(*args, "p"):
        with pytest.raises(SourceChanged, match=r"t\.csv: Input/output error; the timeout of 90 s"):
            work(store, folder / "t.csv", "main")
    assert clock.monotonic() == pytest.approx(180)


def test_work_that_is_given_up_waits_no_more(clock):
    interest = Interest()

    def attempt():
        if len(clock.pauses) == 3:
            interest.give_up()
        raise sources.busy("slow down")

    with pytest.raises(Unavailable, match="given up"):
        interest.bound(lambda: sources.Retries(60).read("b", attempt))()
    assert len(clock.pauses) == 3
