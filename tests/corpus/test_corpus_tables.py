"""Delimited text and JSON Lines."""

import pytest
from corpora import decode, jsonl, wav

from hedgerow import InvalidInput
from hedgerow.corpus import attach_file

VOICE_HEADER = "client_id\tpath\tsentence\tup_votes\taccents\tlocale\n"


def test_common_voice_reads_quotes_and_odd_codes_as_text(lab):
    text = VOICE_HEADER + '007\ta.mp3\t"Open quote\t2\t\tnan\n008\tb.mp3\tone\u2028line\x85 \t0\t\tnan\n'
    rows = lab.load({"validated.tsv": text, "clips/a.mp3": b"same", "clips/b.mp3": b"same"})
    assert rows["a"] == {
        "payload": b"same",
        "client_id": "007",
        "path": "a.mp3",
        "sentence": '"Open quote',
        "up_votes": 2,
        "accents": None,
        "locale": "nan",
    }
    assert rows["b"]["sentence"] == "one\u2028line\x85 "


def test_a_common_voice_release_gives_each_validated_clip_once(lab):
    a, b, c = (f"s\t{clip}.mp3\thi\t2\t\ten\n" for clip in "abc")
    files = {"validated.tsv": a + b, "train.tsv": a, "invalidated.tsv": c}
    files = {name: VOICE_HEADER + text for name, text in files.items()}
    files |= {"clip_durations.tsv": "clip\tduration[ms]\na.mp3\t1\n", "clips/a.mp3": "a", "clips/b.mp3": "b"}
    assert list(lab.load(files)) == ["a", "b"]
    assert (lab.report.added, lab.report.unchanged, lab.report.left_out) == (2, 1, 0)
    assert "invalidated.tsv" in lab.report.notes[0]


def test_short_rows_and_missing_or_empty_clips_are_reported_by_line(lab):
    text = VOICE_HEADER + "s\ta.mp3\thi\t2\ten\n\n" + "".join(f"s\t{c}.mp3\thi\t2\t\ten\n" for c in "bcde")
    files = {"dev.tsv": text, "clips/a.mp3": "a", "clips/c.mp3": "", "clips/d.mp3/x": "", "clips/e.mp3": "e"}
    assert list(lab.load(files)) == ["e"]
    assert lab.left_out() == [("dev.tsv", line) for line in (2, 4, 5, 6)]
    for cause in ("5 cells, not 6", "not found", "empty", "not a regular file"):
        assert cause in lab.complaints()


TABLE = 'id,text,votes\n007,"He said ""no"", twice",1\n8,NA,2\n'


@pytest.mark.parametrize(
    "text",
    [
        TABLE,
        "\ufeff" + TABLE.replace("\n", "\r\n"),
        "\n" + TABLE.replace("\n", "\n\n,,\n"),
        TABLE.replace("\n", ",\n"),
        TABLE.replace("id,text,votes", "ID, Text ,Votes"),
        'id;text;votes\n007;"He said ""no"", twice";1\n8;NA;2',
        'id\ttext\tvotes\n007\tHe said "no", twice\t1\n8\tNA\t2\n',
        'id\ttext\tvotes\n007\t"He said ""no"", twice"\t1\n8\tNA\t2\n',
        '"id"|"text"|"votes"\n"007"|"He said ""no"", twice"|"1"\n"8"|"NA"|"2"\n',
    ],
)
def test_a_table_reads_the_same_however_it_was_saved(lab, text):
    assert lab.load({"t.csv": text}) == {
        "007": {"text": 'He said "no", twice', "votes": 1},
        "8": {"text": "NA", "votes": 2},
    }


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        ("", "empty"),
        ("Report\n" + TABLE, "header must be the first line"),
        (TABLE.replace("\n", "\r"), "bare CR"),
        ("id\ttext\ra\tx\rb\ty\n\n", "bare CR"),
        (TABLE.encode("utf-16"), "--encoding"),
        ("id,x,x\na,1,2\n", "'x' twice"),
        ("id;snr\na;1,5\n", r"t.csv:2: '1,5' in column 'snr'"),
        ("id,snr\na,1.5\nb,NA\n", r"t.csv:3: 'NA' in column 'snr'"),
        ("a.wav|3|hello\n", "--header"),
    ],
)
def test_a_file_that_cannot_be_read_for_certain_is_refused_before_any_write(lab, data, cause):
    with pytest.raises(InvalidInput, match=cause):
        lab.load({"t.csv": data}, "t.csv")
    assert lab.store.branches() == []


def test_options_settle_what_a_file_leaves_open(lab):
    data = "é,NA,1,x\nb,1.5,2,y\n".encode("cp1252")
    options = {"header": ["name", "snr", "take", "junk"], "id_column": "name", "encoding": "cp1252"}
    types = {"snr": "float", "take": "text", "junk": "skip"}
    assert lab.load({"t.csv": data}, **options, types=types, id_prefix="{file}/") == {
        "t/é": {"snr": None, "take": "1"},
        "t/b": {"snr": 1.5, "take": "2"},
    }


def test_broken_lines_are_reported_and_the_rest_imported(lab):
    data = b'id,text\na,\xff\n,x\n%b,x\nb,ok\nid,text\nc,"open\nd,swallowed\n' % (b"i" * 1025)
    assert list(lab.load({"t.csv": data})) == ["b"]
    assert [line for _, line in lab.left_out()] == [2, 3, 4, 6, 7]
    assert "up to line 8" in lab.complaints()


def test_cells_become_numbers_only_if_the_whole_corpus_agrees(lab):
    header = "id,speaker,code,big,snr,lang,ok\n"
    rows = lab.load(
        {"1.csv": header + "a,1,1,1,3,nan,true\n", "2.csv": header + f"b,2,02,{10**20},.5,nan,\n"}
    )
    assert rows["a"] == {"speaker": "1", "code": "1", "big": "1", "snr": 3.0, "lang": "nan", "ok": True}
    assert rows["b"] == {
        "speaker": "2",
        "code": "02",
        "big": str(10**20),
        "snr": 0.5,
        "lang": "nan",
        "ok": None,
    }


def test_json_types_widen_across_shards_and_to_the_branch(lab):
    first = {"id": 1, "snr": 3, "tags": [], "note": None, "day": "2020-01-01", "speaker": 7, "m": {"b": 1}}
    second = {"id": "b", "snr": 2.5, "tags": ["x"], "note": "n", "speaker": "x", "m": {"a": "y", "b": 0.5}}
    rows = lab.load({"1.jsonl": jsonl(first), "2.jsonl.gz": jsonl(second)})
    assert rows["1"] == {
        "snr": 3.0,
        "tags": [],
        "note": None,
        "day": "2020-01-01",
        "speaker": "7",
        "m": {"a": None, "b": 1.0},
    }
    later = lab.load({"3.jsonl": jsonl({"id": "c", "snr": 1, "m": {"a": "z"}})}, "3.jsonl")
    assert (later["c"]["snr"], later["c"]["m"]) == (1.0, {"a": "z", "b": None})


@pytest.mark.parametrize("other", ["high", True, [1]])
def test_json_types_that_disagree_are_refused_by_column(lab, other):
    files = {"t.jsonl": jsonl({"id": "a", "q": 1.5}, {"id": "b", "q": other})}
    with pytest.raises(InvalidInput, match=r"t.jsonl:2: column 'q'"):
        lab.load(files)
    assert lab.load(files, types={"q": "json"})["a"] == {"q": "1.5"}


def test_bad_json_lines_are_reported(lab):
    text = '{"id": "a", "wav": "a.wav"}\n{"id": \n[1]\n{"wav": "a.wav"}\n{"id": 1.5}\n{"id": "\\ud800"}\n{"id": "b"}'
    assert list(lab.load({"t.jsonl": text, "a.wav": "a"})) == ["a"]
    assert [line for _, line in lab.left_out()] == [2, 3, 4, 5, 6, 7]


def test_emilia_keeps_a_leading_space(lab):
    record = {"id": "EN_1", "wav": "EN_B0/1.mp3", "text": " Hello", "dnsmos": 3.2}
    rows = lab.load({"EN/EN_B0.jsonl": jsonl(record), "EN/EN_B0/1.mp3": "x"})
    assert rows == {"EN_1": {"payload": b"x", "wav": "EN_B0/1.mp3", "text": " Hello", "dnsmos": 3.2}}


def test_a_table_of_segments_is_cut(lab):
    rows = lab.load({"t.csv": "path,start,end\nr.wav,0.5,0.75\n", "r.wav": wav(0, 1)})
    assert decode(rows["r.wav@0.5+0.25"]["payload"]) == list(range(4000, 6000))
    [uncut] = lab.load({}, into="uncut", whole_recordings=True).values()
    assert (uncut["payload"], uncut["payload_start"]) == (wav(0, 1), 0.5)


def test_a_type_for_a_column_that_is_not_there_is_refused(lab):
    with pytest.raises(InvalidInput, match="'snrr'"):
        lab.load({"t.csv": "id,snr\na,1\n"}, types={"snrr": "text"})


def test_fleurs_takes_its_id_from_the_file(lab):
    stem = "1" * 20
    text = f'5\t{stem}.wav\t"Ja", sê hy.\tja\tj a |\t160\tMALE\n5\t02.wav\tb\tb\tb |\t9\tMALE\n'
    rows = lab.load({"dev.tsv": text, f"audio/dev/{stem}.wav": "a", "audio/dev/02.wav": "b"})
    assert list(rows) == [stem, "02"]
    assert (rows[stem]["text"], rows[stem]["sentence_id"], rows[stem]["payload"]) == (
        '"Ja", sê hy.',
        "5",
        b"a",
    )


def test_ljspeech_and_path_lists_keep_their_first_row_and_quotes(lab):
    files = {"metadata.csv": 'x-1|"In 1455, so|"In, so\nx-2|b|b\n', "wavs/x-1.wav": "a", "wavs/x-2.mp3": "b"}
    rows = lab.load(files)
    assert rows["x-1"] == {"payload": b"a", "text": '"In 1455, so', "normalized_text": '"In, so'}
    assert rows["x-2"]["payload"] == b"b"
    rows = lab.load({"list.txt": 'wavs/x-1.wav|"Well," he said\n'}, "list.txt", into="list")
    assert rows == {"wavs/x-1.wav": {"payload": b"a", "path": "wavs/x-1.wav", "text": '"Well," he said'}}


def test_an_audio_folder_keeps_its_splits_apart(lab):
    files = {f"{split}/metadata.csv": f"file_name,text\na.wav,{split}\n" for split in ("test", "train")}
    rows = lab.load(files | {"test/a.wav": "1", "train/a.wav": "2"})
    assert {name: (row["text"], row["payload"]) for name, row in rows.items()} == {
        "test/a.wav": ("test", b"1"),
        "train/a.wav": ("train", b"2"),
    }


def test_a_plain_folder_gives_labels_and_sidecars(lab):
    files = {
        "cat/1.wav": "1",
        "cat/1.txt": "miaow",
        "dog/1.FLAC": "2",
        "dog/._1.FLAC": "x",
        "README.txt": "Hi",
    }
    assert lab.load(files) == {
        "cat/1.wav": {"payload": b"1", "label": "cat", "text": "miaow"},
        "dog/1.FLAC": {"payload": b"2", "label": "dog", "text": None},
    }


def test_a_folder_of_mixed_formats_needs_a_choice(lab):
    files = {"a.csv": "id\na\n", "b.jsonl": jsonl({"id": "b"})}
    with pytest.raises(InvalidInput, match="--format"):
        lab.load(files)
    assert list(lab.load(files, format="jsonl")) == ["b"]


@pytest.mark.parametrize(
    "files",
    [
        {"t.csv": "id,wav\n7,a.wav\n7,b.wav\n"},
        {"1.jsonl": jsonl({"key": 0, "wav": "a.wav"}), "2.jsonl": jsonl({"key": 0, "wav": "b.wav"})},
        {"t.csv": "id,speaker\n7,ann\n7,bob\n7,cy\n"},
    ],
)
def test_an_id_column_that_repeats_stops_the_import(lab, files):
    with pytest.raises(InvalidInput, match=r"is not an id.*--id-column"):
        lab.load(files)
    assert lab.store.branches() == []
    assert len(lab.load({}, audio=False, id_column="id" if "t.csv" in files else "key")) == 1


@pytest.mark.parametrize(
    ("table", "ids"),
    [
        ("segment_id,wav\nx,a.wav\ny,b.wav\n", ["x", "y"]),
        ("sid,wav\na,a.wav\nb,b.wav\n", ["a", "b"]),
        ("segment_id,wav\nx,a.wav\nx,b.wav\n", ["a.wav", "b.wav"]),
        ("segment_id,wav\n0,a.wav\n1,b.wav\n", ["a.wav", "b.wav"]),
        ("sid,wav\nann,a.wav\nbob,b.wav\n", ["a.wav", "b.wav"]),
    ],
)
def test_a_clips_name_is_its_id_but_a_count_or_a_speaker_is_not(lab, table, ids):
    assert list(lab.load({"t.csv": table}, audio=False)) == ids


@pytest.mark.parametrize("cell", ["one\ntwo", "one\ttwo"])
def test_a_quoted_cell_in_a_file_of_tabs(lab, cell):
    table = f'id\ttext\na\t"{cell}"\nb\tplain\n'
    assert lab.load({"t.tsv": table}) == {"a": {"text": cell}, "b": {"text": "plain"}}
    with pytest.raises(InvalidInput, match="--quoting"):
        lab.load({"t.tsv": table + "c\n"}, into="ragged")
    assert "ragged" not in lab.store.branches()


def test_quotes_that_open_and_close_in_whole_rows_are_text(lab):
    assert len(lab.load({"t.tsv": 'id\ttext\na\t"One\nb\ttwo"\n'})) == 2


def test_a_clash_of_types_shows_both_sides(lab):
    files = {"1.jsonl": jsonl({"id": "a", "q": "n/a"}), "2.jsonl": jsonl({"id": "b", "q": 1.5})}
    with pytest.raises(InvalidInput, match=r"2.jsonl:1: .*1.jsonl:1"):
        lab.load(files)
    with pytest.raises(InvalidInput, match=r'1.5 does not fit with "n/a" on line 1'):
        lab.load({"t.jsonl": "".join(files.values())}, "t.jsonl")


@pytest.mark.parametrize("spell", [str, str.lower, lambda name: name.lower().replace(" ", "_")])
def test_options_name_columns_that_have_capitals_and_spaces(lab, spell):
    files = {"t.csv": "File ID,The Clip,Cue In,Cue Out\nu,r.wav,0.25,0.5\n", "r.wav": wav(0, 1)}
    sample, clip, *times = map(spell, ("File ID", "The Clip", "Cue In", "Cue Out"))
    rows = lab.load(files, "t.csv", id_column=sample, audio_column=clip, time_columns=times)
    assert rows["u"]["payload"] == wav(2000, 0.25)
    attach_file(lab.store, lab.folder / "t.csv", "main", "p", id_column=sample)
    assert lab.rows()["u"]["p/cue_in"] == 0.25


def test_quotes_around_a_bare_carriage_return_are_not_taken_for_text(lab):
    with pytest.raises(InvalidInput, match="use --quoting or --no-quoting"):
        lab.load({"t.tsv": 'id\ttext\na\t"x\ry"\nb\tz\n'}, "t.tsv")
    assert lab.load({}, "t.tsv", quoting=True)["a"] == {"text": "x\ry"}


def test_minus_zero_is_a_float_as_arrow_writes_it(lab):
    assert repr(lab.load({"t.csv": "id,n\na,-0\nb,2\n"}, "t.csv")["a"]["n"]) == "-0.0"
