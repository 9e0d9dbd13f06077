"""A dump of a branch's own columns, given to `--replace`, changes what was edited in it and nothing else."""

import csv
import io
import json
from contextlib import suppress

import numpy as np
import pytest
from corpora import RATE, encode, jsonl, parquet, ramp, tar, wav

from hedgerow import InvalidInput

AUDIO = {"r.wav": wav(0, 2), "s.wav": wav(7, 2), "call.wav": encode(np.stack([ramp(2), -ramp(2)], axis=1))}
CALL = {
    "id": "call",
    "sources": [{"type": "file", "channels": [0, 1], "source": "call.wav"}],
    "sampling_rate": RATE,
    "duration": 2.0,
}


def said(name, start, channel):
    place = {"recording_id": "call", "start": start, "duration": 0.5, "channel": channel}
    return {"id": name, **place, "text": "helo", "custom": {"age": 3}, "alignment": {"word": []}}


def cut(name, start, channel):
    place = {"start": start, "duration": 0.5, "channel": channel, "recording": CALL, "type": "MonoCut"}
    return {"id": name, **place, "supervisions": [said(name, 0, channel)], "custom": {"snr": 1}}


def nemo(*lines):
    return jsonl(*({"audio_filepath": "r.wav", "text": "helo"} | line for line in lines))


PARTS = [{"offset": 0.25, "duration": 0.5}, {"offset": 1.0, "duration": 0.5}]
CORPORA = {  # The first file is the one to import.
    "common-voice": {"t.tsv": "client_id\tpath\tsentence\nx\tc.wav\thelo\n", "clips/c.wav": wav()},
    "nemo": {"m.json": nemo({"duration": 2.0}, {"audio_filepath": "s.wav", "duration": 2.0})},
    "nemo heads": {"m.json": nemo({"duration": 0.5}, {"audio_filepath": "s.wav", "duration": 2.0})},
    "nemo parts": {"m.json": nemo(*PARTS, {"audio_filepath": "s.wav", "duration": 2.0})},
    "nemo with ids": {"m.json": nemo(PARTS[0] | {"id": "u"}, PARTS[1] | {"id": "v"})},
    "lhotse cuts": {"cuts.jsonl": jsonl(cut("a", 0.25, 0), cut("b", 1, 1))},
    "lhotse supervisions": {
        "supervisions.jsonl": jsonl(said("a", 0.25, 0), said("b", 1, 1)),
        "recordings.jsonl": jsonl(CALL),
    },
    "shar": {
        "cuts.000000.jsonl": jsonl(cut("a", 0, 0)),
        "recording.000000.tar": tar(("a.wav", wav(0, 0.5)), ("a.json", "{}")),
    },
    "kaldi": {"wav.scp": "a r.wav\nb s.wav\n", "text": "a helo\nb helo\n"},
    "kaldi parts": {
        "wav.scp": "call call.wav\n",
        "segments": "a call 0.25 0.75 0\nb call 1 -1 1\nc call 0 1\nd call 0 -1 1\n",
        "text": "a helo\nb helo\nc helo\nd helo\n",
    },
    "webdataset": {"w.tar": tar(("a.wav", wav()), ("a.txt", "helo"))},
    "audiofolder": {"metadata.csv": "file_name,text\nr.wav,helo\n"},
    "parquet": {"t.parquet": parquet(audio=[{"bytes": wav(), "path": "e.wav"}], text=["helo"])},
    "librispeech": {"1-2.trans.txt": "1-2-3 helo\n", "1-2-3.wav": wav()},
    "stm": {"t.stm": "call A x 0.25 0.75 helo\ncall B y 1.0 1.5 helo\n"},
    "fairseq": {"t.tsv": ".\nr.wav\t16000\n", "t.wrd": "helo\n"},
    "fleurs": {"dev.tsv": "1\tf.wav\thelo\thelo\th e\t800\tMALE\n", "audio/dev/f.wav": wav()},
    "ljspeech": {"metadata.csv": "LJ1|helo|helo\n", "wavs/LJ1.wav": wav()},
    "list": {"t.txt": "r.wav|helo\n"},
    "table": {"t.csv": "id,audio_filepath,duration,text\na,r.wav,0.5,helo\nb,s.wav,2,helo\n"},
    "table parts": {"t.csv": "wav,start,end,text\nr.wav,0.25,0.5,helo\nr.wav,1,1.5,helo\n"},
    "folder": {"f/a.wav": wav(), "f/a.txt": "helo"},
}
TIMES = {
    "start",
    "end",
    "offset",
    "duration",
    "channel",
    "payload_start",
    "payload_duration",
    "payload_channels",
}
HEADS = {  # the row that is its file's beginning, by corpus, dump and whether that omits the times
    ("nemo heads", "fix.csv", False): "r.wav",
    ("nemo heads", "fix.csv", True): "r.wav",
    ("nemo heads", "fix.jsonl", True): "r.wav",
    ("kaldi parts", "fix.csv", True): "c",
    ("kaldi parts", "fix.jsonl", True): "c",
}


def load(lab, corpus, **options):
    rows = lab.load(CORPORA[corpus] | AUDIO, next(iter(CORPORA[corpus])).removesuffix("/a.wav"), **options)
    assert rows, lab.complaints()
    lab.store.branch("main").attach("p", {"id": list(rows), "f0": [1.0] * len(rows)})
    return lab.rows()


def dump(rows, without=()):
    own = (name for name in next(iter(rows.values())) if "/" not in name)
    names = [name for name in own if name not in ("payload", *without)]
    return [{"id": sample} | {name: row[name] for name in names} for sample, row in rows.items()]


def unmeasured(rows):
    return {sample: row | {"import/duration": None} for sample, row in rows.items()}


def as_csv(lines):
    writer = csv.DictWriter(file := io.StringIO(), lines[0])
    writer.writeheader()
    for line in lines:
        writer.writerow({k: json.dumps(v) if isinstance(v, list | dict) else v for k, v in line.items()})
    return file.getvalue()


def correct(lab, lines, name="fix.jsonl", **options):
    file = as_csv(lines) if name.endswith(".csv") else jsonl(*lines)
    return lab.load({name: file}, name, replace=True, **options)


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("corpus", CORPORA)
def test_a_dump_changes_only_what_was_edited(lab, corpus, whole):
    rows = load(lab, corpus, whole_recordings=whole)
    first = next(iter(rows))
    text = next(name for name, cell in rows[first].items() if cell == "helo")
    nested = {name for row in rows.values() for name, cell in row.items() if isinstance(cell, list | dict)}
    options = {}
    if corpus in ("common-voice", "fleurs", "parquet"):  # Their paths do not lead to their clips.
        assert correct(lab, dump(rows)) == rows
        assert "not found" in lab.complaints()
        options = {"audio": False}
    as_table = {"format": "jsonl"} if corpus in ("table", "lhotse cuts", "shar") else {}
    with suppress(InvalidInput):  # A list does not fit in a cell.
        correct(lab, dump(rows), "fix.csv")
    assert lab.rows() == rows
    for name, without in (
        ("fix.jsonl", ()),
        ("fix.csv", nested),
        ("fix.jsonl", TIMES),
        ("fix.csv", TIMES | nested),
    ):
        edited = rows | {first: rows[first] | {text: rows[first][text] + "!"}}
        lines, more = dump(edited, without), as_table if name == "fix.jsonl" else {}
        if corpus in ("nemo parts", "nemo with ids") and name == "fix.jsonl" and without:
            with pytest.raises(InvalidInput):  # The lines no longer give those ids.
                correct(lab, lines, name)
            assert lab.rows() == rows
            more = {"id_column": "id"}
        head = None if whole else HEADS.get((corpus, name, "duration" in without))
        if head:  # It may as well be a whole file that has since grown.
            before = lab.rows()
            assert correct(lab, [line for line in lines if line["id"] == head], name) == before
            assert "--no-audio" in lab.complaints()
            more = {"audio": False}
        rows = correct(lab, lines, name, **options, **more)
        if "duration" in without:  # Then it is measured.
            rows, edited = map(unmeasured, (rows, edited))
        assert (rows, lab.complaints()) == (edited, ""), (name, without)


@pytest.mark.parametrize("corpus", ["kaldi parts", "lhotse cuts", "nemo parts", "table"])
def test_a_dump_restores_a_row_with_its_own_audio(lab, corpus):
    rows = load(lab, corpus)
    lab.store.branch("main").remove([next(iter(rows))])
    assert correct(lab, dump(rows), format="jsonl" if corpus == "table" else None) == rows


@pytest.mark.parametrize(
    ("corpus", "edit"), [("kaldi parts", {"channel": [1]}), ("lhotse cuts", {"start": 0.5})]
)
def test_a_table_that_moves_one_channel_is_reported(lab, corpus, edit):
    rows = load(lab, corpus)
    assert correct(lab, [dump(rows)[0] | edit], format="jsonl") == rows
    assert "'channel'" in lab.complaints()


def test_a_changed_recording_is_not_stored_whole_for_a_part(lab):
    rows = load(lab, "table parts")
    (lab.folder / "r.wav").write_bytes(new := wav(1, 2))
    assert correct(lab, dump(rows, TIMES)) == rows
    assert lab.report.left_out == 2
    assert {row["payload"] for row in correct(lab, dump(rows, TIMES), times="ignore").values()} == {new}


@pytest.mark.parametrize("whole", [False, True])
def test_a_line_that_clears_its_times_and_channel_gets_the_whole_file(lab, whole):
    line = dump(load(lab, "kaldi parts", whole_recordings=whole))[0]
    row = correct(lab, [line | dict.fromkeys(TIMES & line.keys())])[line["id"]]
    assert (row["payload"], row.get("payload_start"), lab.complaints()) == (AUDIO["call.wav"], None, "")


def test_a_cut_row_beside_whole_recordings_stays_cut(lab):
    load(lab, "table parts")
    rows = lab.load({"u.csv": "wav,start,end,text\ns.wav,1,1.5,x\n"}, "u.csv", whole_recordings=True)
    assert (correct(lab, dump(rows), "fix.csv"), lab.complaints()) == (rows, "")


def test_a_mended_clip_is_stored_though_its_row_says_where_it_came_from(lab):
    lab.load({"t.csv": "id,wav,start,end\na,a.wav,5,6\n", "a.wav": wav(0, 1)}, "t.csv")
    (lab.folder / "a.wav").write_bytes(new := wav(1, 1))
    assert correct(lab, [{"id": "a", "wav": "a.wav"}])["a"]["payload"] == new


def test_a_table_with_a_channel_that_never_picked_one_can_be_run_again(lab):
    lines = [{"id": "a", "wav": "call.wav", "channel": [0]}]
    rows = lab.load({"t.jsonl": jsonl(*lines)} | AUDIO, "t.jsonl")
    assert (correct(lab, lines), lab.complaints()) == (rows, "")


def test_new_times_in_a_dump_of_whole_recordings_move_the_place(lab):
    rows = load(lab, "nemo parts", whole_recordings=True)
    line, *others = dump(rows, ["payload_start"])
    row = correct(lab, [line | {"offset": 0.5}, *others], whole_recordings=True, id_column="id")[line["id"]]
    assert (row["payload"], row["payload_start"]) == (AUDIO["r.wav"], 0.5)


def test_a_nemo_line_with_a_place_is_not_cut(lab):
    [row] = lab.load({"m.json": nemo(PARTS[0] | {"payload_start": 0.25})} | AUDIO, "m.json").values()
    assert row["payload"] == AUDIO["r.wav"]


@pytest.mark.parametrize("options", [{}, {"replace": True}, {"audio": False}, {"format": "nemo"}])
@pytest.mark.parametrize(
    ("corpus", "decided"), [("table", {"format": "jsonl"}), ("nemo with ids", {"id_column": "id"})]
)
def test_a_dump_with_ids_that_are_no_paths_adds_no_rows(lab, corpus, decided, options):
    rows = load(lab, corpus, id_column="id")
    with pytest.raises(InvalidInput, match=r"--format jsonl .* --id-column id"):
        lab.load({"d.jsonl": jsonl(*dump(rows))}, "d.jsonl", **options)
    assert lab.rows() == rows
    assert (correct(lab, dump(rows), **decided), lab.complaints()) == (rows, "")


@pytest.mark.parametrize("options", [{}, {"replace": True, "format": "nemo"}])
def test_another_corpus_may_have_the_same_ids_and_paths(lab, options):
    line = nemo({"id": "u"})
    rows = lab.load({"one/m.json": line, "one/r.wav": wav(1)}, "one/m.json", id_column="id")
    with pytest.raises(InvalidInput, match="--type id=skip"):  # It may be a mended file.
        lab.load({"two/m.json": line, "two/r.wav": wav(2)}, "two/m.json", replace=True)
    for _ in range(2):
        both = lab.load({}, "two/m.json", **options)
        assert (both["u"]["payload"], both["r.wav"]["payload"]) == (rows["u"]["payload"], wav(2))
        assert lab.complaints() == ""


def test_a_nemo_id_may_be_the_branchs_name_for_its_path(lab):
    lab.load({"t.csv": "id,wav\nr,r.wav\n"} | AUDIO, "t.csv")
    rows = correct(lab, [{"id": "r", "audio_filepath": "r.wav", "text": "hello"}])
    assert {sample: row["text"] for sample, row in rows.items()} == {"r": "hello"}


@pytest.mark.parametrize(
    "more",
    [
        {"duration": 2.0, "start_time": 0.5, "end_time": 1.5},
        {"duration": 2.0, "audio": "s.wav"},
        {"offset": 1.0, "duration": 0.5, "onset": 0.25},
        {"offset": 0.5, "duration": 1.0, "start": 0.75, "end": 1.0},
        {"offset": 0.5, "duration": 0},
        {"audio_filepath": "/data/t.wav", "duration": 1.0, "shard_id": 0},
    ],
)
def test_a_dump_of_nemo_rows_is_read_as_they_were(lab, more):
    files = {"m.json": nemo(more), "audio_0.tar": tar(("_data_t.wav", wav(3, 1)))}
    [(sample, row)] = lab.load(files | AUDIO, "m.json").items()
    edited = {sample: row | {"text": "hello"}}
    assert (correct(lab, dump(edited)), lab.complaints()) == (edited, "")


def test_a_dump_of_nemo_rows_is_cut_by_its_durations(lab):
    mended, trimmed = dump(load(lab, "nemo heads"))
    for name in "r.wav", "n.wav", "o.wav":
        (lab.folder / name).write_bytes(wav(1, 2))
    new = [{"id": "n.wav", "audio_filepath": "n.wav"}, {"audio_filepath": "o.wav"}]
    rows = correct(lab, [mended, *(line | {"duration": 0.5} for line in (trimmed, *new))])
    assert {sample: row["payload"] for sample, row in rows.items()} == {
        "s.wav": wav(7, 0.5),
        **dict.fromkeys(["r.wav", "n.wav", "o.wav"], wav(1, 0.5)),
    }


@pytest.mark.parametrize("times", [{"duration": 1.0}, {"start": 0.0, "end": 1.0}])
def test_a_file_that_was_mended_to_be_longer_is_not_unchanged(lab, times):
    line = {"id": "a", "audio_filepath": "a.wav"}
    rows = lab.load({"t.csv": as_csv([line | times]), "a.wav": wav(0, 1)}, "t.csv")
    (lab.folder / "a.wav").write_bytes(wav(0, 2))
    assert correct(lab, [line], "fix.csv") == rows
    assert (lab.report.left_out, lab.report.unchanged) == (1, 0)
    longer = {name: 2 * time for name, time in times.items()}
    assert correct(lab, [line | longer], "fix.csv")["a"]["payload"] == wav(0, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the dump is taken for NeMo's, and is cut")
def test_a_json_dump_of_a_table_whose_ids_are_paths_is_not_cut(lab):
    rows = lab.load({"t.csv": "audio_filepath,duration,text\nr.wav,0.5,helo\n"} | AUDIO, "t.csv")
    assert correct(lab, dump(rows))["r.wav"]["payload"] == rows["r.wav"]["payload"]


@pytest.mark.parametrize("sample", ["u", "r.wav"])
@pytest.mark.parametrize("replace", [False, True])
def test_a_nemo_manifest_with_ids_can_be_run_again(lab, sample, replace):
    rows = lab.load({"m.json": nemo({"id": sample})} | AUDIO, "m.json")
    assert rows["r.wav"]["source_id"] == sample
    assert (lab.load({}, "m.json", replace=replace), lab.complaints()) == (rows, "")


def test_an_id_of_the_branch_with_another_path_has_two_readings(lab):
    rows = load(lab, "table")
    lines = [{"id": "a", "audio_filepath": "call.wav"}]
    with pytest.raises(InvalidInput, match=r"--id-column id .* --type id=skip"):
        correct(lab, lines)
    assert lab.rows() == rows
    assert correct(lab, lines, types={"id": "skip"}).keys() == {"a", "b", "call.wav"}
    assert correct(lab, lines, id_column="id")["a"]["payload"] == AUDIO["call.wav"]


def test_supervisions_keep_their_json_text(lab):
    rows = lab.load({"s.jsonl": jsonl(said("a", 0.25, 0))}, "s.jsonl", audio=False)
    assert correct(lab, dump(rows), audio=False) == rows


def test_a_dump_of_cuts_trims_no_file_that_is_a_little_longer_than_stated(lab):
    recording = CALL | {"sources": [{"type": "file", "channels": [0], "source": "r.wav"}], "duration": 1.875}
    whole = cut("a", 0, 0) | {"duration": 1.875, "recording": recording}
    rows = lab.load({"cuts.jsonl": jsonl(whole)} | AUDIO, "cuts.jsonl")
    assert correct(lab, dump(rows))["a"]["payload"] == rows["a"]["payload"] == AUDIO["r.wav"]


def test_a_dump_restores_the_last_cuts_with_their_own_channels(lab):
    rows = load(lab, "lhotse cuts")
    lab.store.branch("main").import_rows({"id": ["other"], "payload": [wav()]})
    lab.store.branch("main").remove(list(rows))
    restored = correct(lab, dump(rows))
    assert all(
        restored[sample][name] == rows[sample][name] for sample in rows for name in ("payload", "p/f0")
    )


def test_a_new_start_in_a_dump_of_cuts_does_not_land_beside_the_old_place(lab):
    rows = load(lab, "lhotse cuts", whole_recordings=True)
    row = correct(lab, [dump(rows)[0] | {"start": 0.5}])["a"]
    assert row["start"] == row["payload_start"]


def test_a_rerun_with_whole_recordings_replaces_the_clips(lab):
    load(lab, "table parts")
    rows = lab.load({}, "t.csv", replace=True, whole_recordings=True)
    assert [(row["payload"], row["payload_start"]) for row in rows.values()] == [
        (AUDIO["r.wav"], at) for at in (0.25, 1)
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Lhotse's reader makes the column anew")
def test_an_edit_of_text_in_a_json_dump_of_cuts_lands_or_is_reported(lab):
    rows = load(lab, "lhotse cuts")
    assert correct(lab, [dump(rows)[0] | {"text": "hello"}])["a"]["text"] == "hello" or lab.complaints()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the duration is detached by an earlier commit")
def test_the_revert_of_a_correction_brings_back_the_measured_duration(lab):
    rows = lab.load({"t.csv": "id,wav\na,r.wav\n"} | AUDIO, "t.csv")
    correct(lab, [{"id": "a", "wav": "r.wav", "start": 1, "end": 1.5}], "fix.csv", whole_recordings=True)
    lab.store.revert(lab.store.snapshot("main").id, on="main")
    assert lab.rows()["a"].get("import/duration") == rows["a"]["import/duration"]
