"""A dump of a branch, given to `--replace`, changes what was edited in it and nothing else, or is refused."""

import csv
import io
import json
from itertools import product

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
    "nemo with paths for ids": {"m.json": nemo({"id": "r.wav"})},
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


def load(lab, corpus, **options):
    rows = lab.load(CORPORA[corpus] | AUDIO, next(iter(CORPORA[corpus])).removesuffix("/a.wav"), **options)
    assert rows, lab.complaints()
    lab.store.branch("main").attach("p", {"id": list(rows), "f0": [1.0] * len(rows)})
    return lab.rows()


def dump(rows, without=(), keys=False):
    own = (name for name in next(iter(rows.values())) if keys or "/" not in name)
    names = [name for name in own if name not in ("payload", *without)]
    return [{"id": sample} | {name: row[name] for name in names} for sample, row in rows.items()]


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
def test_a_dump_changes_only_what_was_edited_or_is_refused_with_a_way_out(lab, corpus, whole):
    rows = load(lab, corpus, whole_recordings=whole)
    first = next(iter(rows))
    text = next(name for name, cell in rows[first].items() if cell == "helo")
    nested = {name for row in rows.values() for name, cell in row.items() if isinstance(cell, list | dict)}
    for name, without, keys in product(("fix.jsonl", "fix.csv"), (set(), TIMES), (False, True)):
        edited = rows | {first: rows[first] | {text: rows[first][text] + "!"}}
        lines = dump(edited, without | nested if name == "fix.csv" else without, keys)
        try:
            after = correct(lab, lines, name, whole_recordings=whole)
        except InvalidInput as refusal:
            assert "--no-audio" in str(refusal) and lab.rows() == rows
        else:  # Some formats' paths do not lead to their clips.
            assert after == edited or (after == rows and "not found" in lab.complaints()), (
                name,
                without,
                keys,
            )
        assert (correct(lab, lines, name, audio=False), lab.complaints()) == (edited, ""), (
            name,
            without,
            keys,
        )
        rows = edited


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("corpus", CORPORA)
def test_a_corpus_is_no_dump_of_its_own_rows(lab, corpus, whole):
    rows, head = load(lab, corpus, whole_recordings=whole), lab.store.snapshot("main").id
    path = next(iter(CORPORA[corpus])).removesuffix("/a.wav")
    assert lab.load({}, path, replace=True, whole_recordings=whole) == rows
    assert (lab.complaints(), list(lab.store.diff(head, "main"))) == ("", [])


@pytest.mark.parametrize("corpus", ["kaldi parts", "lhotse cuts", "nemo parts", "table"])
def test_a_dump_restores_a_row_with_its_own_audio(lab, corpus):
    rows = load(lab, corpus)
    lab.store.branch("main").remove([next(iter(rows))])
    assert correct(lab, dump(rows), restore=True, audio=False) == rows


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("corpus", ["kaldi parts", "lhotse cuts", "nemo heads", "table parts"])
def test_so_no_part_comes_back_as_its_whole_file_after_the_last_has_gone(lab, corpus, whole):
    rows = load(lab, corpus, whole_recordings=whole)
    lab.store.branch("main").remove(list(rows))
    with pytest.raises(InvalidInput, match="may be a dump"):
        correct(lab, dump(rows, {*TIMES, "supervisions"}), "fix.csv", restore=True)


def test_a_named_format_gives_the_audio_as_a_first_import_does(lab):
    rows = load(lab, "table parts")
    with pytest.raises(InvalidInput, match=r"would not be cut by its 'end'.*--format jsonl"):
        correct(lab, dump(rows, TIMES))
    assert (
        correct(lab, dump(rows, TIMES), format="jsonl") == rows and "lacks 'end', 'start'" in lab.complaints()
    )
    after = correct(lab, [line | {"start": None, "end": None} for line in dump(rows, TIMES)], format="jsonl")
    assert {(row["payload"], row["import/duration"]) for row in after.values()} == {(AUDIO["r.wav"], 2)}


def test_a_rerun_that_forgets_its_time_columns_is_refused(lab):
    rows = lab.load(
        {"t.csv": "id,wav,cue_in,cue_out\na,r.wav,0.5,1\n"} | AUDIO,
        "t.csv",
        time_columns=["cue_in", "cue_out"],
    )
    with pytest.raises(InvalidInput, match="would not be cut by its 'cue_in'"):
        lab.load({}, "t.csv", replace=True)
    assert lab.load({}, "t.csv", replace=True, time_columns=["cue_in", "cue_out"]) == rows


@pytest.mark.parametrize("whole", [False, True])
def test_a_line_that_clears_its_times_gets_the_whole_file(lab, whole):
    line = dump(load(lab, "table parts", whole_recordings=whole), ["payload_start"])[0]
    row = correct(lab, [line | {"start": None, "end": None}])[line["id"]]
    assert (row["payload"], row.get("payload_start"), lab.complaints()) == (AUDIO["r.wav"], None, "")


def test_a_file_that_was_mended_is_stored(lab):
    lab.load({"t.csv": "id,wav,duration\na,a.wav,1\n", "a.wav": wav(0, 1)}, "t.csv")
    assert lab.load({"a.wav": wav(1, 2)}, "t.csv", replace=True)["a"]["payload"] == wav(1, 2)


def test_an_edit_of_a_key_is_reported(lab):
    rows = load(lab, "table")
    a, b = dump(rows, keys=True)
    after = correct(lab, [a | {"p/f0": 2.0}, b | {"text": "new"}], "fix.csv", audio=False)
    assert after == rows | {"b": rows["b"] | {"text": "new"}} and "hedgerow attach" in lab.complaints()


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


def test_another_corpus_may_have_the_same_ids_and_paths(lab):
    line = nemo({"id": "u"})
    rows = lab.load({"one/m.json": line, "one/r.wav": wav(1)}, "one/m.json", id_column="id")
    with pytest.raises(InvalidInput, match="--type id=skip"):
        lab.load({"two/m.json": line, "two/r.wav": wav(2)}, "two/m.json")
    both = lab.load({}, "two/m.json", types={"id": "skip"})
    assert (both["u"]["payload"], both["r.wav"]["payload"]) == (rows["u"]["payload"], wav(2))


def test_a_json_dump_of_a_table_whose_ids_are_paths_is_not_cut(lab):
    rows = lab.load({"t.csv": "audio_filepath,duration,text\nr.wav,0.5,helo\n"} | AUDIO, "t.csv")
    with pytest.raises(InvalidInput, match="--no-audio"):
        correct(lab, dump(rows))
    assert correct(lab, dump(rows), format="jsonl") == correct(lab, dump(rows), audio=False) == rows


@pytest.mark.parametrize("sample", ["u", "r.wav"])
@pytest.mark.parametrize("replace", [False, True])
def test_a_nemo_manifest_with_ids_can_be_run_again(lab, sample, replace):
    rows = lab.load({"m.json": nemo({"id": sample})} | AUDIO, "m.json")
    assert rows["r.wav"]["source_id"] == sample
    assert (lab.load({}, "m.json", replace=replace), lab.complaints()) == (rows, "")


def test_an_id_of_the_branch_with_another_path_has_two_readings(lab):
    rows = load(lab, "table")
    lines = [{"id": "a", "audio_filepath": "call.wav", "duration": None}]
    with pytest.raises(InvalidInput, match=r"--id-column id .* --type id=skip"):
        correct(lab, lines)
    assert lab.rows() == rows
    assert correct(lab, lines, types={"id": "skip"}).keys() == {"a", "b", "call.wav"}
    assert correct(lab, lines, id_column="id")["a"]["payload"] == AUDIO["call.wav"]


def test_supervisions_keep_their_json_text(lab):
    rows = lab.load({"s.jsonl": jsonl(said("a", 0.25, 0))}, "s.jsonl", audio=False)
    assert correct(lab, dump(rows), audio=False) == rows


def test_a_rerun_with_whole_recordings_replaces_the_clips(lab):
    load(lab, "table parts")
    rows = lab.load({}, "t.csv", replace=True, whole_recordings=True)
    assert [(row["payload"], row["payload_start"]) for row in rows.values()] == [
        (AUDIO["r.wav"], at) for at in (0.25, 1)
    ]


def test_an_edit_of_text_in_a_json_dump_of_cuts_is_refused_or_lands(lab):
    lines = [dump(load(lab, "lhotse cuts"))[0] | {"text": "hello"}]
    with pytest.raises(InvalidInput, match="--no-audio"):
        correct(lab, lines)
    assert correct(lab, lines, audio=False)["a"]["text"] == "hello"


def test_a_parquet_dump_with_its_payloads_has_both_ways_out(lab):
    rows = load(lab, "table parts", whole_recordings=True)
    columns = lab.store.snapshot("main").scan().read_all().to_pydict()
    with pytest.raises(InvalidInput, match=r"--no-audio.*--format parquet"):
        lab.load({"d.parquet": parquet(**columns)}, "d.parquet", replace=True)
    for text, options in ("one", {"audio": False}), ("two", {"format": "parquet"}):
        files = {"d.parquet": parquet(**columns | {"text": [text] * 2})}
        after = lab.load(files, "d.parquet", replace=True, **options)
        assert after == {sample: row | {"text": text} for sample, row in rows.items()}
