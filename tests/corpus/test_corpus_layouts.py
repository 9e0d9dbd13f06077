"""LibriSpeech, LibriTTS, STM, SpeechBrain, fairseq, and Parquet with no ids."""

import json

import numpy as np
import pytest
from corpora import decode, encode, parquet, ramp, wav

from hedgerow import InvalidInput
from hedgerow.corpus import attach_file


def test_librispeech(lab):
    files = {f"dev/7/21/7-21-000{n}.flac": str(n) for n in (0, 1)} | {"SPEAKERS.TXT": ";ID |SEX\n7 | F\n"}
    rows = lab.load(
        files | {"dev/7/21/7-21.trans.txt": "7-21-0000 GOOD  DAY\n7-21-0001 NO\n7-21-0002 GONE\n"}
    )
    assert rows["7-21-0000"] == {"payload": b"0", "text": "GOOD  DAY", "speaker": "7", "chapter_id": "21"}
    assert (len(rows), lab.left_out()) == (2, [("7-21.trans.txt", 3)])


def test_libritts(lab):
    files = {
        "speakers.tsv": "READER\tGENDER\n7\tF\n",
        "dev/7/21/7_21.trans.tsv": '7_21_0_0\t"Dr. No\t"Doctor No\n',
        "dev/7/21/7_21.book.tsv": '7_21_0_0\t"Dr. No\t"Doctor No\ttrue\t12.5\n',
        "dev/7/21/7_21_0_0.normalized.txt": '"Doctor No',
        "dev/7/21/7_21_0_0.wav": "1",
    }
    row = lab.load(files)["7_21_0_0"]
    assert (row["payload"], row["text"], row["normalized_text"]) == (b"1", '"Dr. No', '"Doctor No')
    assert lab.report.left_out == 0


def test_a_list_of_transcripts_finds_its_clips_below_it(lab):
    rows = lab.load(
        {"transcripts.txt": "a\thello there\nb\t\n", "audio/1/a.opus": "1", "audio/2/b.opus": "2"}
    )
    assert rows == {"a": {"payload": b"1", "text": "hello there"}, "b": {"payload": b"2", "text": ""}}


def test_a_list_of_transcripts_may_have_speakers(lab):
    rows = lab.load(
        {"transcripts.tsv": "a\tann\thello there\nb\tann\tgood day\n", "a.wav": "1", "b.wav": "2"}
    )
    assert rows["a"] == {"payload": b"1", "speaker": "ann", "text": "hello there"}


def test_embedded_audio_is_preferred_to_a_path_that_is_not_here(lab):
    rows = lab.load({"t.parquet": parquet(path=["/old/a.wav"], speech=[{"bytes": b"1"}])})
    assert rows == {"/old/a.wav": {"payload": b"1"}}


@pytest.mark.parametrize("path", ["", "stm", "stm/all.STM"])
def test_stm_cuts_each_channel(lab, path):
    lines = [
        ";; a comment",
        "call A ann 0.25 0.5 <o,f0,female> hello  there",
        "call B bob 0.25 0.5 <unk> yes",
        "call A gap 0.5 0.75 <o,,unknown> ignore_time_segment_in_scoring",
        "call A ann 0.75",
        "gone 1 ann 0 1 x",
    ]
    stereo = encode(np.stack([ramp(1), ramp(1, 10_000)], axis=1), "NIST")
    rows = lab.load({"stm/all.STM": "\n".join(lines), "sph/call.sph": stereo}, path)
    assert [(name, row["speaker"], row["text"], decode(row["payload"])) for name, row in rows.items()] == [
        ("call-A@0.25+0.25", "ann", "hello  there", list(range(2000, 4000))),
        ("call-B@0.25+0.25", "bob", "<unk> yes", list(range(12_000, 14_000))),
    ]
    assert [line for _, line in lab.left_out()] == [5, 6]


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("count", [1, 1200])
def test_speechbrain_json(lab, indent, count):
    manifest = {f"u{n}": {"wav": "{data_root}/a.wav", "wrd": "x" * 1000, "id": n} for n in range(count)}
    rows = lab.load(
        {"dev.json": json.dumps(manifest, indent=indent), "a.wav": "1", "info.json": '{"a": {"b": 1}}'}
    )
    assert (list(rows), rows["u0"]["payload"], rows["u0"]["source_id"]) == (list(manifest), b"1", 0)


def test_a_space_after_each_comma(lab):
    rows = lab.load(
        {"t.csv": 'ID, duration, wav, wrd, opts\nu, 0.1, $data_folder/a.wav, "yes, no",\n', "a.wav": wav()}
    )
    assert (rows["u"]["payload"], rows["u"]["duration"], rows["u"]["wrd"]) == (wav(), 0.1, "yes, no")
    (lab.folder / "k.csv").write_text("id, f0\nu, 118.5\n")
    attach_file(lab.store, lab.folder / "k.csv", "main", "p")
    assert lab.rows()["u"]["p/f0"] == 118.5
    assert lab.load({"k.csv": "id,text\na, Hello\n"}, "k.csv", into="kept") == {"a": {"text": " Hello"}}


def test_fairseq_pairs_its_labels_by_line(lab):
    files = {
        "m/train.tsv": f"{lab.folder}/clips\na.wav\t800\nb.wav\t800\n",
        "clips/a.wav": "1",
        "clips/b.wav": "2",
    }
    rows = lab.load(files | {"m/train.wrd": "\nGOOD DAY\n", "m/dict.ltr.txt": "| 9\nE 3\n"})
    assert [(name, row["payload"], row["text"]) for name, row in rows.items()] == [
        ("a.wav", b"1", ""),
        ("b.wav", b"2", "GOOD DAY"),
    ]
    with pytest.raises(InvalidInput, match="differ in number"):
        lab.load({"m/train.wrd": "GOOD DAY\n"})


def test_fairseq_names_bytes_of_a_zip(lab):
    rows = lab.load({"t.tsv": "id\taudio\tn_frames\ttgt_text\nu\tall.zip:2:3\t9\thi\n", "all.zip": "PKabcd"})
    assert (rows["u"]["payload"], lab.notes()) == (b"abc", [])


@pytest.mark.parametrize("column", ["audio", "speech"])
@pytest.mark.parametrize("audio", [{"bytes": b"1", "path": None}, {"bytes": b"1"}])
def test_parquet_with_no_ids_gets_the_same_ones_each_time(lab, column, audio):
    data = parquet(**{column: [audio] * 2})
    rows = lab.load({"de/train-0.parquet": data, "en/train-0.parquet": data})
    assert list(rows) == ["de/train-0/0", "de/train-0/1", "en/train-0/0", "en/train-0/1"]
    lab.folder = lab.folder.rename(lab.folder.with_name("moved"))
    assert (lab.load({}), lab.report.unchanged) == (rows, 4)
    assert list(lab.load({}, into="rows", audio=False)) == list(rows)
