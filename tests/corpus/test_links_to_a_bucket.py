"""A corpus that lies in a bucket of a real S3 server."""

import gzip
import multiprocessing
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest
from corpora import jsonl, parquet, tar, wav, write
from linked import CLIPS, FILES, clips

import hedgerow
from hedgerow import InvalidInput, NotFound, SourceChanged
from hedgerow.client.admin import links
from hedgerow.client.links.sources import Bucket
from hedgerow.corpus import import_corpus

sys.path.append(str(Path(__file__).parents[1] / "storage"))
from garage_server import GARAGE, garage

obstore = pytest.importorskip("obstore")
pytestmark = pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")

A, B = wav(1, 2), wav(2, 0.05)
SHARD = tar(("a.wav", A), ("a.txt", "one " * 5000), ("b" * 120 + ".wav", B), ("b" * 120 + ".txt", "two"))
NEMO = {"audio_filepath": "a.wav", "text": "hi", "duration": 2}
CORPORA = {
    "manifest": (FILES, "all.jsonl", 4, 0),
    "folder": ({"x/a.wav": A, "x/a.txt": "one", "y/b.wav": B, "y/b.txt": "two"}, "", 2, 0),
    "shards": ({"s0.tar": SHARD, "s1.tar": tar(("c.wav", A), ("c.txt", "3"))}, "s{0..1}.tar", 3, 0),
    "cut shard": ({"s.tar": SHARD[:-12000]}, "", 0, 0),
    "gzip in disguise": ({"s.tar": gzip.compress(SHARD)}, "", 0, 2),
    "tarred NeMo": ({"m.json": jsonl(NEMO | {"shard_id": 0}), "audio_0.tar": tar(("a.wav", A))}, "", 1, 0),
    "segment": ({"m.json": jsonl(NEMO | {"offset": 0.5, "duration": 1}), "a.wav": A}, "", 0, 1),
    "parquet": ({"a.parquet": parquet(id=["a"], payload=[A])}, "a.parquet", 0, 1),
    "ark": ({"wav.scp": "a all.ark:2\n", "text": "a hi\n", "all.ark": b"a " + A}, "", 1, 0),
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with garage(tmp_path_factory.mktemp("garage")) as ([table], _):
        yield table


class Lab:
    def __init__(self, server, keys, folder):
        self.url, self.store = f"s3://samples/{folder.name}", hedgerow.connect(folder / "store")
        settings = {"endpoint": server.endpoint, "region": "garage", **keys}
        self.bucket = obstore.store.S3Store(
            "samples", prefix=folder.name, client_options={"allow_http": True}, **settings
        )
        links.add(self.store.session, "lab", f"{self.url}/corpus/")

    def put(self, files):
        for name, data in files.items():
            self.bucket.put(f"corpus/{name}", data.encode() if isinstance(data, str) else data)

    def load(self, files, path="", **options):
        self.put(files)
        return import_corpus(
            self.store, f"{self.url}/corpus/{path}", "main", link=True, in_order=True, **options
        )


@pytest.fixture
def lab(server, tmp_path, monkeypatch):
    keys = tomllib.loads(Path(server.credentials).read_text())
    settings = {
        "endpoint_url_s3": server.endpoint,
        "region": "garage",
        "shared_credentials_file": tmp_path / "keys",
    }
    for name, value in (keys | settings | {"profile": "default", "session_token": ""}).items():
        monkeypatch.setenv(f"AWS_{name.upper()}", str(value))
    return Lab(server, keys, tmp_path)


@pytest.mark.parametrize("name", CORPORA)
def test_it_imports_as_it_would_from_a_disk(lab, tmp_path, name):
    files, path, linked, stored = CORPORA[name]
    report = lab.load(files, path)
    expected = import_corpus(lab.store, write(tmp_path / "corpus", files) / path, "disk", in_order=True)
    assert lab.store.snapshot("main").digest() == lab.store.snapshot("disk").digest()
    assert (report.linked, report.stored) == (linked, stored)
    said = (repr([each.problems, each.notes]) for each in (report, expected))
    assert next(said) == next(said).replace(str(tmp_path), lab.url)


def test_each_clip_is_read_once(lab, monkeypatch):
    sizes, read = [], Bucket.read
    monkeypatch.setattr(Bucket, "read", lambda *args: sizes.append(len(data := read(*args))) or data)
    lab.load({"a/a.wav": CLIPS["huge"]}, "a")
    lab.load({"b.tar": tar(("b.wav", CLIPS["huge"]), ("b.txt", "hi"))}, "b.tar")
    assert 2 <= sum(sizes) / len(CLIPS["huge"]) < 2.01


def test_a_manifest_may_have_urls_within_a_place(lab, tmp_path):
    lab.put({"a.wav": A})
    lab.bucket.put("private.wav", B)
    paths = {"a": "corpus/a.wav", "b": "private.wav", "c": "corpus/../private.wav", "d": "corpus/none.wav"}
    write(
        tmp_path, {"m.jsonl": jsonl(*({"id": id, "path": f"{lab.url}/{path}"} for id, path in paths.items()))}
    )
    report = import_corpus(lab.store, tmp_path / "m.jsonl", "main", link=True)
    assert clips(lab.store.snapshot("main").scan()) == {"a": A}
    assert ["never fetched" in each.message for each in report.problems] == [True, True, False]


def test_changes_are_found_and_what_was_absorbed_stays(lab):
    lab.load(FILES)
    snapshot, problems = lab.store.snapshot("main"), []
    lab.put({"wavs/large.wav": wav(9, 1), "wavs/small.wav": b""})
    lab.bucket.delete("corpus/wavs/huge.wav")
    for name, cause in ("large", "has changed"), ("small", "has changed"), ("huge", "NoSuchKey"):
        with pytest.raises(SourceChanged, match=f"{lab.url}/corpus/wavs/{name}.wav.*{cause}"):
            snapshot.get([name])
    assert lab.store.check().changed_sources == 3
    lab.put(FILES)
    assert links.absorb(lab.store.session, "main", problems.append).clips == 4
    lab.bucket.delete([f"corpus/{name}" for name in FILES])
    assert clips(snapshot.scan()) == CLIPS


def test_a_reader_needs_credentials_of_its_own(lab, server, tmp_path, monkeypatch):
    lab.load(FILES)
    snapshot = lab.store.snapshot("main")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(SourceChanged, match="403"):
        snapshot.digest()
    with pytest.raises(InvalidInput, match="403"):
        lab.load({})
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    with pytest.raises(SourceChanged, match="no credentials"):
        snapshot.digest()
    keys = tomllib.loads(Path(server.credentials).read_text())
    (tmp_path / "keys").write_text("[default]\n" + "".join(f"aws_{k} = {v}\n" for k, v in keys.items()))
    assert clips(snapshot.scan()) == CLIPS


def test_what_cannot_fit_is_refused_at_once_unless_it_is_skipped(lab, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1 << 30, free=10_000))
    with pytest.raises(InvalidInput, match="no room"):
        lab.load({"a.wav": A, "models/last.bin": bytes(20_000)})
    assert lab.load({}, skip=["models", "corpus"]).linked == 1


def test_a_prefix_with_nothing_in_it_is_named(lab):
    with pytest.raises(NotFound, match=f"{lab.url}/corpus/wav: no such"):
        lab.load(FILES, "wav")


def read_all(snapshot):
    return clips(snapshot.scan())


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_worker_reads_after_its_parent_has(lab):
    lab.load(FILES)
    assert read_all(snapshot := lab.store.snapshot("main")) == CLIPS
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply_async(read_all, [snapshot]).get(120) == CLIPS
