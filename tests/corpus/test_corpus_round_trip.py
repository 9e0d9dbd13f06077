"""Whatever is exported, in any format, is imported again as the same rows."""

import gzip
import json
import random
import tarfile
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from corpora import RATE, Lab, decode, encode, jsonl, ramp, tar, wav

from hedgerow import InvalidInput, values
from hedgerow.corpus import export_snapshot, import_corpus

FORMATS = ["parquet", "webdataset", "lhotse", "nemo"]
# Names that some format, or the importer, gives a meaning.
NAMES = [
    *("audio", "audio_filepath", "audio_path", "wav", "path", "offset", "start", "end", "stop", "duration"),
    *("text", "Text", "txt", "json", "speaker", "channel", "supervisions", "recording", "custom", "shard_id"),
    *("source_audio", "source_text", "source_duration", "text_filepath", "_skipme", "key", "é .x"),
]


def counts(bits):
    return lambda rng: rng.choice([0, 1, -1, rng.randrange(-(2**bits), 2**bits)])


LEAVES = {
    pa.null(): lambda rng: None,
    pa.bool_(): lambda rng: rng.random() < 0.5,
    pa.int8(): counts(7),
    pa.int64(): counts(63),
    pa.uint64(): lambda rng: rng.randrange(2**64),
    **dict.fromkeys(
        [pa.float16(), pa.float32(), pa.float64()],
        lambda rng: rng.choice([rng.random(), 3.0, -0.0, float("nan"), float("inf")]),
    ),
    pa.string(): lambda rng: rng.choice(["", "007", " a\n\0", "x.wav", "2020-01-01", '{"a": 1}', "é\u2028"]),
    pa.binary(): lambda rng: rng.randbytes(rng.randrange(4)),
    pa.binary(2): lambda rng: rng.randbytes(2),
    pa.decimal128(30, 4): lambda rng: Decimal(rng.randrange(-(10**20), 10**20)).scaleb(-4),
    pa.timestamp("ns"): counts(62),
    pa.timestamp("ns", "Europe/Paris"): counts(62),
    pa.timestamp("s", "UTC"): counts(40),
    pa.date32(): counts(20),
    pa.date64(): lambda rng: rng.randrange(30_000) * 86_400_000,
    pa.time32("s"): lambda rng: rng.randrange(86_400),
    pa.time64("ns"): lambda rng: rng.randrange(86_400 * 10**9),
    pa.duration("s"): counts(40),
    pa.duration("ns"): counts(62),
}


def any_type(rng, depth=2):
    """A type, and a function that makes its values."""
    if depth == 0 or rng.random() < 0.5:
        kind, make = rng.choice(list(LEAVES.items()))
    else:
        (inner, one), (other, two) = any_type(rng, depth - 1), any_type(rng, depth - 1)
        kind, make = rng.choice(
            [
                (pa.list_(inner), lambda rng: [one(rng) for _ in range(rng.randrange(3))]),
                (pa.list_(inner, 2), lambda rng: [one(rng), one(rng)]),
                (pa.struct({"a": inner, "b": other}), lambda rng: {"a": one(rng), "b": two(rng)}),
                (
                    pa.map_(pa.string(), inner),
                    lambda rng: [(key, one(rng)) for key in "ab"[: rng.randrange(3)]],
                ),
            ]
        )
    return kind, lambda rng: None if rng.random() < 0.2 else make(rng)


def assert_comes_back(lab, ref, format, whole=False, **options):
    folder = lab.folder.with_name(f"{ref}-{format}")
    assert (
        export_snapshot(
            lab.store.snapshot(ref), folder, format, shard_bytes=5000, whole_recordings=whole
        ).left_out
        == 0
    )
    folder = folder.rename(folder.with_suffix(".moved"))
    report = import_corpus(lab.store, folder, folder.stem, **options)
    assert (report.left_out, [note for note in report.notes if "not read" in note]) == (0, [])
    sent, back = (lab.store.snapshot(name).scan().read_all().sort_by("id") for name in (ref, folder.stem))
    names = {
        name: name.replace("pitch/", "pitch.") for name in sent.column_names if name != "import/time_columns"
    }
    assert {*back.column_names, "import/duration"} == {*names.values(), "import/duration"}
    for name in names:
        column, other = sent[name], back[names[name]]
        assert other.type == column.type, name
        assert values.equal(values.canonical(column), values.canonical(other)).all(), (name, column.type)


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("seed", range(8))
def test_every_type_comes_back_under_any_name(tmp_path, format, seed):
    rng, lab, ids = random.Random(seed), Lab(tmp_path), ["a", "b.1", "../c", "d e", "007"]
    columns = {}
    for name in [*NAMES, "f0"]:
        kind, make = any_type(rng)
        columns[name] = pa.array([make(rng) for _ in ids], kind)
    columns["mel"] = pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(30, dtype="f4").reshape(5, 2, 3))
    columns["uuid"] = pa.array([rng.randbytes(16) for _ in ids], pa.uuid())
    kinds = [rng.choice(["WAV", "FLAC", "OGG", "MP3"]) for _ in ids]
    payloads = [encode(np.zeros((rng.randrange(800, 2000), rng.randint(1, 2))), kind) for kind in kinds]
    main = lab.store.create_branch("main")
    key = columns.pop("f0")
    main.import_rows(pa.table({"id": ids, "payload": payloads} | columns))
    main.attach("pitch", pa.table({"id": ids, "f0": key}))
    assert_comes_back(lab, "main", format)


STEREO = encode(np.stack([ramp(1), ramp(1, 10_000)], axis=1))
RECORDING = {
    "id": "r",
    "sources": [{"type": "file", "channels": [0, 1], "source": "r.wav"}],
    "sampling_rate": RATE,
    "duration": 1,
}
SAID = {"id": "s", "recording_id": "r", "start": 0, "duration": 0.5, "channel": 1, "text": "hi"}
CUT = {
    "id": "u",
    "start": 0.25,
    "duration": 0.5,
    "channel": 1,
    "supervisions": [SAID],
    "recording": RECORDING,
}
# Each means from 0.25 to 0.75 s of r.wav: its second channel, or both.
CORPORA = {
    "seconds": ({"t.csv": "id,audio,start,end,text\nu,r.wav,0.25,0.75,hi\n"}, [0, 1]),
    "samples": ({"t.csv": "ID,duration,wav,start,stop,wrd\nu,1.0,r.wav,2000,6000,hi\n"}, [0, 1]),
    "nemo": (
        {"m.json": jsonl({"audio_filepath": "r.wav", "offset": 0.25, "duration": 0.5, "text": "hi"})},
        [0, 1],
    ),
    "kaldi": ({"wav.scp": "r r.wav\n", "segments": "u r 0.25 0.75 1\n", "text": "u hi\n"}, [1]),
    "stm": ({"r.stm": "r B ann 0.25 0.75 hi\n"}, [1]),
    "lhotse": ({"cuts.jsonl": jsonl(CUT)}, [1]),
    "both": ({"cuts.jsonl": jsonl(CUT | {"channel": [0, 1]})}, [0, 1]),
}


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("corpus", CORPORA)
def test_every_way_of_importing_a_segment_comes_back(tmp_path, corpus, whole):
    lab, (files, channels) = Lab(tmp_path), CORPORA[corpus]
    assert len(lab.load(files | {"r.wav": STEREO}, whole_recordings=whole)) == 1
    for format in FORMATS:
        if format == "nemo" and whole and channels == [1]:
            report = export_snapshot(
                lab.store.snapshot("main"), tmp_path / "out", format, whole_recordings=True
            )
            assert "channels" in report.problems[0].message
            continue
        assert_comes_back(lab, "main", format, whole, whole_recordings=whole and format == "lhotse")
        # With no stamp, a manifest means what it means to its own toolkit.
        for stamp in (folder := tmp_path / f"main-{format}.moved").glob(".*"):
            stamp.unlink()
            lab.folder = folder.rename(folder.with_suffix(""))
            [row] = lab.load({}, into=f"plain-{format}").values()
            samples = np.reshape(decode(row["payload"]), (4000, -1))
            assert (row["text"], samples.tolist()) == (
                "hi",
                np.array(decode(STEREO))[2000:6000, channels].tolist(),
            )
            if corpus == "both" and format == "lhotse":
                assert row["supervisions"][0]["channel"] == [1]


@pytest.mark.parametrize("format", FORMATS[:2])
def test_rows_with_no_audio_come_back(tmp_path, format):
    lab = Lab(tmp_path)
    lab.store.create_branch("main").import_rows({"id": ["a", "b", "c"], "payload": [wav(), None, b"other"]})
    lab.load({"t.csv": "id,wav,start,end\nu,gone.wav,1,2\n"}, into="rows", audio=False)
    lab.load({"s.tar": tar(("a.wav", wav()), ("a.txt", "hi"), ("a.npy", b"\0"))}, "s.tar", into="tar")
    for ref in "main", "rows", "tar":
        assert_comes_back(lab, ref, format)


def test_an_edited_manifest_is_read_as_it_stands(lab, tmp_path):
    lab.load({"a.wav": wav(0, 1)})
    export_snapshot(lab.store.snapshot("main"), tmp_path / "out", "nemo")
    line = json.loads((tmp_path / "out/manifest.jsonl").read_text())
    (tmp_path / "out/manifest.jsonl").write_text(jsonl(line | {"offset": 0.5, "duration": 0.25}))
    [row] = lab.load({}, tmp_path / "out", into="back").values()
    assert decode(row["payload"]) == list(range(4000, 6000))


@pytest.mark.parametrize("format", FORMATS)
def test_an_export_takes_a_filter_and_a_text_column(tmp_path, format):
    lab = Lab(tmp_path)
    main = lab.store.create_branch("main")
    main.import_rows({"id": ["a", "b"], "payload": [wav()] * 2, "text": ["old"] * 2, "n": [1, 2]})
    main.attach("asr", {"id": ["a", "b"], "text": ["one", "two"]})
    snapshot = lab.store.snapshot("main")
    with pytest.raises(InvalidInput, match="not a column of text"):
        export_snapshot(snapshot, lab.folder, format, text_column="n")
    report = export_snapshot(
        snapshot, lab.folder, format, columns=["text"], where=pc.field("n") > 1, text_column="asr/text"
    )
    assert (report.total, report.added) == (1, 1)
    assert lab.load({}, into="back") == {
        "b": {"payload": wav(), "text": "old", "asr.text": "two", "import/duration": 0.1}
    }
    [file] = (path for path in lab.folder.glob("[!.]*") if path.is_file())
    assert transcript_in(file) == "two"


def transcript_in(file):
    if file.suffix == ".parquet":
        return pq.read_table(file)["text"][0].as_py()
    if file.suffix == ".tar":
        with tarfile.open(file) as shard:
            return shard.extractfile("b.txt").read().decode()
    if file.suffix == ".gz":
        return json.loads(gzip.decompress(file.read_bytes()))["supervisions"][0]["text"]
    return json.loads(file.read_text())["text"]
