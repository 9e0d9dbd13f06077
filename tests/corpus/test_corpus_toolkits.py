"""The formats of NeMo, Kaldi, Lhotse, WebDataset and Hugging Face."""

import gzip
import json

import numpy as np
import pyarrow as pa
import pytest
from corpora import RATE, decode, encode, jsonl, parquet, ramp, tar, wav

from hedgerow import InvalidInput

SECOND = wav(0, 1)


def test_nemo_slices_share_a_file_and_get_their_own_audio(lab):
    manifest = jsonl(
        {"audio_filepath": "r.wav", "duration": 1, "text": "all"},
        {
            "audio_filepath": "r.wav",
            "offset": 0,
            "duration": 0.25,
            "text_filepath": "t.txt",
            "_skipme": "noise",
        },
        {"audio_filepath": ["r.wav"], "offset": 0.5, "duration": 0.25, "_skipme": False},
        {"audio_filepath": "r.wav", "offset": 5, "duration": 1},
        {"audio_filepath": ["r.wav", "r.wav"], "duration": 1},
        {"audio_filepath": "/elsewhere/r.wav", "duration": 1},
    )
    rows = lab.load({"m.json": manifest, "r.wav": SECOND, "t.txt": "first\n"})
    assert list(rows) == ["r.wav", "r.wav@0.0+0.25", "r.wav@0.5+0.25"]
    whole, first, second = rows.values()
    assert whole["payload"] == SECOND
    assert (first["text"], first["_skipme"], decode(first["payload"])) == (
        "first",
        "noise",
        list(range(2000)),
    )
    assert (second["offset"], second["_skipme"], decode(second["payload"])[0]) == (0.5, None, 4000)
    assert [line for _, line in lab.left_out()] == [4, 5, 6]
    moved = lab.load({}, into="moved", strip_path="/elsewhere", audio_root=lab.folder)
    assert moved["/elsewhere/r.wav"]["payload"] == SECOND


def test_audio_that_cannot_be_decoded_is_not_stored_under_a_slice_unasked(lab):
    files = {"m.jsonl": jsonl({"audio_filepath": "r.m4a", "offset": 2, "duration": 1}), "r.m4a": "opaque"}
    assert lab.load(files) == {}
    assert "--whole-recordings" in lab.complaints()
    [row] = lab.load(files, whole_recordings=True).values()
    assert (row["payload"], row["payload_start"], row["duration"]) == (b"opaque", 2.0, 1.0)


@pytest.mark.parametrize(("format", "subtype"), [("FLAC", "PCM_24"), ("WAV", "FLOAT"), ("WAV", "ULAW")])
def test_a_cut_keeps_every_bit(lab, format, subtype):
    data = encode(np.random.default_rng(0).uniform(-1, 1, RATE), format, subtype)
    files = {"m.jsonl": jsonl({"audio_filepath": "r", "offset": 0.5, "duration": 0.25}), "r": data}
    [row] = lab.load(files).values()
    assert decode(row["payload"], "float64") == decode(data, "float64")[4000:6000]


def test_tarred_nemo(lab):
    files = {
        "sharded/m_0.json": jsonl({"audio_filepath": "/d/a.b.wav", "duration": 1, "shard_id": 0}),
        "sharded/m_1.json": jsonl(
            {"audio_filepath": "x-sub1.wav", "offset": 0.5, "duration": 0.25, "shard_id": 1},
            {"audio_filepath": "gone.wav", "duration": 1, "shard_id": 1},
        ),
        "audio_0.tar": tar(("_d_a_b.wav", b"a")),
        "audio_1.tar": tar(("x.wav", SECOND)),
    }
    rows = lab.load(files, "sharded/m__OP_0..1_CL_.json")
    assert rows["/d/a.b.wav"]["payload"] == b"a"
    assert decode(rows["x-sub1.wav@0.5+0.25"]["payload"]) == list(range(4000, 6000))
    assert lab.left_out() == [("m_1.json", 2)]


def test_kaldi_joins_by_key(lab):
    files = {
        "data/train/wav.scp": "r2  audio/all.ark:3\nr1\taudio/my clip.wav\n",
        "data/train/segments": "u1 r1 0.25 0.5\nu2  r2 0.75 -1\nu3 r9 0 1\nu4 r1 0 1\n",
        "data/train/text": "u4 all\nu2\nu1  two  words \nu3 x\nu5 orphan\n",
        "data/train/utt2spk": "u3 s\nu2 008\nu1 007\nu4 007\n",
        "data/train/spk2gender": "007 f\n",
        "audio/my clip.wav": SECOND,
        "audio/all.ark": b"r2 " + wav(100, 1) + b"r3 ...",
    }
    rows = lab.load(files, "data/train")
    assert decode(rows["u1"].pop("payload")) == list(range(2000, 4000))
    assert rows["u1"] == {
        "text": "two  words ",
        "speaker": "007",
        "gender": "f",
        "recording_id": "r1",
        "start": 0.25,
        "end": 0.5,
        "duration": 0.25,
        "source": "audio/my clip.wav",
        "import/duration": 0.25,
    }
    assert (rows["u2"]["duration"], rows["u2"]["import/duration"]) == (None, 0.25)
    assert (rows["u2"]["text"], decode(rows["u2"]["payload"])) == ("", list(range(6100, 8100)))
    assert rows["u4"]["payload"] == SECOND
    assert lab.left_out() == [("segments", 3), ("text", 5)]


def test_commands_run_only_when_asked(lab):
    files = {"wav.scp": f"u touch {lab.folder}/ran; printf audio |\n"}
    assert lab.load(files) == {}
    assert "--run-commands" in lab.complaints()
    assert list(lab.load(files, into="rows", audio=False, run_commands=True)) == ["u"]
    assert not (lab.folder / "ran").exists()
    assert lab.load(files, run_commands=True)["u"]["payload"] == b"audio"


def recording(*sources, **extra):
    sources = [{"type": "file", "channels": channels, "source": path} for path, channels in sources]
    return {"id": "r", "sources": sources, "sampling_rate": RATE, "duration": 1.0, **extra}


def supervision(name, start, **extra):
    return {"id": name, "recording_id": "r", "start": start, "duration": 0.25, "channel": 0, **extra}


def cut(name, **extra):
    return {
        "id": name,
        "start": 0,
        "duration": 1,
        "channel": 0,
        "supervisions": [],
        "type": "MonoCut",
        **extra,
    }


@pytest.mark.parametrize("dump", [lambda cuts: jsonl(*cuts), lambda cuts: json.dumps(cuts, indent=1)])
def test_lhotse_cuts(lab, dump):
    stereo, split = recording(("s.wav", [0, 1])), recording(("a.wav", [0]), ("b.wav", [1]))
    words = {"word": [["HI", 0.0, 0.2, None]]}
    said = [supervision("2", 0.5, text="there"), supervision("1", -0.1, text="hi", alignment=words)]
    cuts = [
        cut("both", recording=stereo, channel=[0, 1], supervisions=said, custom={"x": [1, "a"]}),
        cut("right", recording=stereo, channel=1, start=0.5, duration=0.25),
        cut("second-file", recording=split, channel=1),
        cut("features", features={"type": "fbank"}),
        cut("two-files", recording=split, channel=[0, 1]),
        cut("faster", recording=recording(("a.wav", [0]), transforms=[{"name": "Speed"}])),
        {"id": "mixed", "tracks": [], "type": "MixedCut"},
    ]
    both = encode(np.stack([ramp(1), ramp(1, 10_000)], axis=1))
    rows = lab.load({"data/cuts.json": dump(cuts), "s.wav": both, "a.wav": "a", "b.wav": "b"}, "data")
    assert (rows["both"]["payload"], rows["both"]["text"]) == (both, "hi there")
    assert json.loads(rows["both"]["supervisions"][1]["alignment"]) == words
    assert json.loads(rows["both"]["custom"]) == {"x": [1, "a"]}
    assert decode(rows["right"]["payload"]) == list(range(14_000, 16_000))
    assert (rows["second-file"]["payload"], rows["features"]["payload"]) == (b"b", None)
    assert [problem.id for problem in lab.report.problems] == ["two-files", "faster", "mixed"]


def test_a_json_array_larger_than_one_read_keeps_its_line_numbers(lab):
    records = [{"id": str(n), "text": "x" * 1000} for n in range(2500)] + [{"text": "no id"}]
    text = json.dumps(records, indent=1)
    assert len(lab.load({"t.json": text}, "t.json")) == 2500
    assert lab.left_out() == [("t.json", 2 + 4 * 2500)]
    with pytest.raises(InvalidInput, match="array is broken"):
        lab.load({"t.json": text[:-1]}, "t.json")


def test_lhotse_supervisions_join_their_recordings(lab):
    said = jsonl(supervision("s1", 0.5, text="hi", speaker=7), supervision("s2", 0, recording_id="other"))
    files = {"x_supervisions.jsonl.gz": said, "x_recordings.jsonl.gz": jsonl(recording(("r.wav", [0])))}
    [(name, row)] = lab.load(files | {"r.wav": SECOND}).items()
    assert (name, row["speaker"], decode(row["payload"])) == ("s1", "7", list(range(4000, 6000)))
    assert lab.left_out() == [("x_supervisions.jsonl.gz", 2)]


def test_a_path_that_two_folders_could_mean_is_not_guessed(lab):
    files = {"data/wav.scp": "u a.wav\n", "data/a.wav": "inner", "a.wav": "outer"}
    assert lab.load(files, "data") == {}
    assert lab.load(files, "data", audio_root=lab.folder)["u"]["payload"] == b"outer"


def test_shar_checks_that_names_agree(lab):
    members = ["x_sp0.9.flac", "x_sp0.9.json", "none.nodata", "none.nometa", "other.flac", "other.json"]
    files = {
        "cuts.000000.jsonl.gz": jsonl(cut("x_sp0.9", start=7), cut("none"), cut("third"), cut("fourth")),
        "recording.000000.tar": tar(*((name, name) for name in members)),
    }
    assert {name: row["payload"] for name, row in lab.load(files).items()} == {
        "x_sp0.9": b"x_sp0.9.flac",
        "none": None,
    }
    assert [line for _, line in lab.left_out()] == [3, 4]


@pytest.mark.parametrize("name", ["s.tar", "s.tar.gz"])
def test_webdataset_groups_members_in_any_order(lab, name):
    packed = gzip.compress(b"x")
    shard = tar(
        ("a/007.WAV", "1"),
        ("b/007.seg1.flac", "2"),
        ("__meta__/x.json", "{"),
        ("a/007.txt", "hello\n"),
        ("b/007.json", '{"speaker": 5}'),
        ("b/007.txt.gz", packed),
        ("utt.1.wav", "3"),
        ("utt.2.wav", "4"),
        ("half.txt", "no audio"),
    )
    assert lab.load({name: shard}) == {
        "a/007": {"payload": b"1", "txt": "hello\n", "speaker": None, "txt.gz": None},
        "b/007": {"payload": b"2", "txt": None, "speaker": "5", "txt.gz": packed},
    }
    assert [problem.id for problem in lab.report.problems] == ["utt", "half"]


@pytest.mark.parametrize("size", [3072, 3072 + 100, 3072 + 512])
def test_a_tar_that_was_cut_short_is_reported(lab, size):
    shard = tar(("a.wav", "1"), ("a.txt", "one"), ("b.wav", "2"), ("b.txt", "two"))
    assert list(lab.load({"s.tar": shard[:size]})) == ["a"]
    assert "cut short" in lab.complaints()


def test_keys_that_restart_in_each_shard_need_a_prefix(lab):
    files = {"s0.tar": tar(("0.wav", "a")), "s1.tar": tar(("0.wav", "b"))}
    assert lab.load(files, "s{0..1}.tar") == {"0": {"payload": b"a"}}
    assert lab.left_out() == [("s1.tar", 1)]
    assert list(lab.load(files, into="apart", id_prefix="{file}/")) == ["s0/0", "s1/0"]


def test_hugging_face_parquet(lab):
    features = {"info": {"features": {"label": {"_type": "ClassLabel", "names": ["no", "yes"]}}}}
    audio = [
        {"bytes": b"1", "path": "a.wav"},
        {"bytes": None, "path": "b.wav"},
        {"bytes": b"3", "path": None},
    ]
    data = parquet(
        {"huggingface": json.dumps(features)}, audio=audio, label=[1, -1, 0], __index_level_0__=[4, 5, 6]
    )
    assert lab.load({"data/train.parquet": data, "data/b.wav": "2"}) == {
        "a.wav": {"payload": b"1", "label": "yes", "audio_path": "a.wav"},
        "b.wav": {"payload": b"2", "label": None, "audio_path": "b.wav"},
        "data/train/2": {"payload": b"3", "label": "no", "audio_path": None},
    }
    assert lab.load({}, into="rows", audio=False)["a.wav"] == {"label": "yes", "audio_path": "a.wav"}


def test_parquet_shards_settle_their_types_and_keep_decoded_audio(lab):
    audio = [{"array": [0.5], "sampling_rate": 8}]
    files = {
        "0.parquet": parquet(id=[1], snr=[1], tag=[None], audio=audio),
        "1.parquet": parquet(id=["b"], snr=[0.5], tag=pa.array(["t"]).dictionary_encode(), audio=audio),
    }
    assert lab.load(files) == {
        "1": {"snr": 1.0, "tag": None, "audio": audio[0]},
        "b": {"snr": 0.5, "tag": "t", "audio": audio[0]},
    }
    with pytest.raises(InvalidInput, match=r"2.parquet:1: column 'snr'"):
        lab.load({"2.parquet": parquet(id=["c"], snr=["high"])})
