"""Exports, read back by our own readers and, where they are installed, by the tools that they are for."""

import json
import tarfile

import numpy as np
import pyarrow as pa
import pytest
from corpora import decode, encode, jsonl, ramp, wav

from hedgerow import AlreadyExists, InvalidInput
from hedgerow.corpus import export_snapshot, import_corpus

IDS = ["../../escape", "/abs/x.1", "x.1", "X.1", "x%2E1", "__meta__", "é \n\x1b", "." * 1000]
AUDIO = {name: wav(number) for number, name in enumerate(IDS)}
FORMATS = ["parquet", "webdataset", "lhotse", "nemo"]


@pytest.fixture
def export(lab, tmp_path):
    branch = lab.store.create_branch("main")
    branch.import_rows(pa.table({"id": IDS, "payload": list(AUDIO.values()), "sentence": IDS[::-1]}))
    branch.attach("pitch", pa.table({"id": IDS, "f0": [100.5] * len(IDS), "raw": [{"x": b"\0"}] * len(IDS)}))

    def export(format, ref="main", **options):
        folder = tmp_path / "deep" / "er" / format
        lab.report = export_snapshot(lab.store.snapshot(ref), folder, format, **options)
        return folder

    return export


@pytest.mark.parametrize("format", FORMATS)
def test_an_export_holds_every_sample_and_stays_in_its_folder(lab, export, tmp_path, format):
    folder = export(format, shard_bytes=4000)
    assert (lab.report.added, lab.report.left_out) == (len(IDS), 0)
    assert {path.name for path in tmp_path.iterdir()} == {"store", "deep"}
    assert all(path.is_relative_to(folder) for path in (tmp_path / "deep").rglob("*") if path.is_file())
    assert import_corpus(lab.store, folder, "back", id_column="id").left_out == 0
    assert {name: row["payload"] for name, row in lab.rows("back").items()} == AUDIO
    with pytest.raises(AlreadyExists):
        export(format)


def test_tar_members_have_plain_distinct_keys(export):
    with tarfile.open(export("webdataset") / "shard-00000.tar") as shard:
        names = shard.getnames()
    assert len(set(names)) == 2 * len(IDS)
    assert all(name.count(".") == 1 and "/" not in name and not name.startswith("__") for name in names)


@pytest.mark.parametrize("format", ["lhotse", "nemo"])
def test_a_manifest_reports_samples_without_audio(lab, export, format):
    lab.store.branch("main").import_rows(pa.table({"id": ["none", "noise"], "payload": [None, b"123"]}))
    export(format)
    assert (lab.report.added, [problem.id for problem in lab.report.problems]) == (
        len(IDS),
        ["none", "noise"],
    )


@pytest.mark.parametrize("whole", [False, True])
def test_a_segment_is_exported_with_the_offset_that_its_audio_needs(lab, export, whole):
    manifest = jsonl({"audio_filepath": "r.wav", "offset": 0.5, "duration": 0.25, "text": "hi"})
    lab.load({"m.jsonl": manifest, "r.wav": wav(0, 1)}, into="parts", whole_recordings=whole)
    folder = export("nemo", "parts", columns=["text", "offset"])
    line = json.loads((folder / "manifest.jsonl").read_text())
    first = round(line.get("offset", 0) * 8000)
    assert (line["text"], line["duration"]) == ("hi", 0.25)
    assert decode((folder / line["audio_filepath"]).read_bytes())[first:][:2000] == list(range(4000, 6000))


def test_datasets_reads_parquet_as_audio(export, tmp_path):
    datasets = pytest.importorskip("datasets")
    files = sorted(map(str, export("parquet", shard_bytes=4000).iterdir()))
    rows = datasets.Dataset.from_parquet(files, cache_dir=str(tmp_path / "cache"))
    assert len(files) > 1 and isinstance(rows.features["audio"], datasets.Audio)
    rows = rows.cast_column("audio", datasets.Audio(decode=False))
    assert {row["id"]: row["audio"]["bytes"] for row in rows} == AUDIO
    assert rows[0]["pitch/f0"] == 100.5


def test_webdataset_reads_the_shards(export):
    webdataset = pytest.importorskip("webdataset")
    shards = sorted(map(str, export("webdataset", shard_bytes=4000).iterdir()))
    samples = webdataset.WebDataset(shards, shardshuffle=False)
    assert {json.loads(sample["json"])["id"]: sample["wav"] for sample in samples} == AUDIO


def test_lhotse_validates_and_plays_the_cuts(lab, export):
    lhotse = pytest.importorskip("lhotse")
    stereo = encode(np.stack([ramp(0.1), ramp(0.1)], axis=1), "FLAC")
    lab.store.branch("main").import_rows(pa.table({"id": ["stereo"], "payload": [stereo]}))
    cuts = lhotse.CutSet.from_file(export("lhotse") / "cuts.jsonl.gz").to_eager()
    lhotse.validate(cuts, read_data=True)
    assert cuts["stereo"].load_audio().shape == (2, 800)
    for name, said in zip(IDS, IDS[::-1], strict=True):
        assert (cuts[name].load_audio()[0] * 32768).tolist() == decode(AUDIO[name])
        assert (cuts[name].supervisions[0].text, cuts[name].custom["pitch/f0"]) == (said, 100.5)


def test_shar_written_by_lhotse_is_imported_and_exported(lab, export, tmp_path):
    lhotse = pytest.importorskip("lhotse")
    path = tmp_path / "r.wav"
    path.write_bytes(wav(0, 1))
    cut = lhotse.Recording.from_file(path).to_cut()
    words = {"word": [lhotse.supervision.AlignmentItem("hi", 0.6, 0.1)]}
    cut.supervisions = [lhotse.SupervisionSegment("s", "r", 0.6, 0.1, text="hi", alignment=words)]
    lab.folder.mkdir()
    part = cut.truncate(offset=0.5, duration=0.25).with_id("r_sp0.9")
    lhotse.CutSet.from_cuts([part]).to_shar(lab.folder, fields={"recording": "flac"}, shard_size=10)
    assert decode(lab.load({}, into="shar")["r_sp0.9"]["payload"]) == list(range(4000, 6000))
    [back] = lhotse.CutSet.from_file(export("lhotse", "shar") / "cuts.jsonl.gz")
    lhotse.validate(back, read_data=True)
    assert (back.supervisions[0].start, back.supervisions[0].alignment["word"][0].symbol) == (0.1, "hi")


def transcripts(folder):
    return [json.loads(line).get("text") for line in (folder / "manifest.jsonl").read_text().splitlines()]


@pytest.mark.parametrize("column", ["text_tn", "Transcript (clean)", "normalizedText"])
def test_a_transcript_is_known_by_its_name_beside_another_corpus(lab, export, column):
    rows = {"id": ["z"], "payload": [wav()], column: ["Good day."], "text_id": ["a b"], "title": ["A show"]}
    lab.store.branch("main").import_rows(rows)
    assert sorted(transcripts(export("nemo"))) == sorted([*IDS, "Good day."])


@pytest.mark.parametrize("format", ["lhotse", "nemo"])
@pytest.mark.parametrize(
    "columns", [{"said": ["Good day."]}, {"label": ["你好"]}, {"text_a": ["yes"], "text_b": ["YES"]}]
)
def test_words_that_may_be_the_transcript_stop_a_manifest(lab, export, tmp_path, format, columns):
    lab.store.create_branch("other").import_rows({"id": ["a"], "payload": [wav()]} | columns)
    with pytest.raises(InvalidInput, match=f"'{min(columns)}'.*--text-column"):
        export(format, "other")
    assert not (tmp_path / "deep").exists()
    export(format, "other", text_column="")
    assert lab.report.added == 1


def test_clips_with_labels_alone_are_exported(lab, export):
    lab.load({"dog/my dog.wav": wav(), "t.csv": "path,label\ndog/my dog.wav,dog\n"}, into="sounds")
    assert transcripts(export("nemo", "sounds")) == [None]
