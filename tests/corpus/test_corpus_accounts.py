"""Every file under an imported folder is read, or named as unread."""

import os

import pytest
from corpora import jsonl, parquet, tar, wav, write

from hedgerow import InvalidInput

TABLE = {"t.csv": "id,wav,text\nu,clips/a.wav,hello\n", "clips/a.wav": "1"}


@pytest.mark.parametrize(
    ("name", "data"),
    [
        ("clips/b.WAV", "2"),
        ("more/deep/b.flac", "2"),
        ("clips/no-suffix", wav()),
        ("more/s.tar", tar(("b.wav", "2"))),
        ("more/s.parquet", parquet(audio=[{"bytes": b"2"}])),
    ],
)
def test_audio_that_no_row_names_is_an_error(lab, name, data):
    assert list(lab.load(TABLE | {name: data})) == ["u"]
    assert lab.left_out() == [(os.path.basename(name), 0)]
    assert lab.report.done == lab.report.total == 2
    for options in {"skip": [os.path.basename(name)]}, {"path": "t.csv"}:
        lab.load({}, **options)
        assert (lab.report.left_out, lab.notes()) == (0, [])


def test_other_files_are_named(lab):
    others = {
        "README": "See a.wav",
        "speakers.csv": "id,age\nann,3\n",
        "x/f.npy": b"\0",
        ".git/x": "",
        "clips/._a.wav": "x",
    }
    assert list(lab.load(TABLE | others)) == ["u"]
    assert lab.report.left_out == 0
    assert all(name.removesuffix("x") in str(lab.report.notes) for name in others)


def test_a_file_is_known_however_its_path_is_written(lab):
    write(lab.folder, {f"clips/{name}.wav": name for name in "abcd"})
    (lab.folder / "link").symlink_to("clips")
    (lab.folder / "alias.wav").symlink_to("clips/d.wav")
    paths = ["./clips//a.wav", f"{lab.folder}/clips/../clips/b.wav", "link/c.wav", "alias.wav"]
    assert len(lab.load({"t.jsonl": jsonl(*({"audio": path} for path in paths))})) == 4
    assert (lab.report.left_out, lab.notes()) == (0, [])


@pytest.mark.parametrize(
    "files",
    [
        {"txt/s1/c1_said.txt": "Please call Stella."},
        {"wav/s1/c1.TextGrid": 'text = "hello"'},
        {"prompts.data": '( c1 "Hello there" )\n( c2 "Goodbye" )\n'},
        {"notes/all.txt": "c1 你好\nc2 再见\n"},
        {"said.json": '{"c1": "hello", "c2": "goodbye"}'},
        {"m.json": '// by hand\n{\n"a": {\n"wav": "c1.wav",\n"wrd": "hello"\n}\n}'},
        {"1-2.trans.txt": ""},
        {"t.csv": "u1,wav/s1/c1.wav,hello\nu2,wav/s1/c2.wav,goodbye\n"},
        {"t.csv": "name,said\nc1,hello\nc2,goodbye\n"},
    ],
)
def test_clips_never_land_without_transcripts_that_are_there(lab, files):
    [name] = files
    with pytest.raises(InvalidInput, match=f"{name} seems to hold text"):
        lab.load(files | {"wav/s1/c1.wav": "1", "wav/s1/c2.wav": "2"})
    assert lab.store.branches() == []
    assert len(lab.load({}, skip=[os.path.basename(name)])) == 2


def test_a_list_in_a_folder_of_transcripts_is_read(lab):
    rows = lab.load({"transcript/all.txt": "c1 你好\nc2 再见\n", "wav/s1/c1.wav": "1", "wav/s1/c2.wav": "2"})
    assert {row["payload"]: row["text"] for row in rows.values()} == {b"1": "你好", b"2": "再见"}


def test_checksums_and_a_readme_are_not_transcripts(lab):
    assert list(
        lab.load({"c1.wav": "1", "md5.txt": "9f3a" * 8 + "  c1.wav\n", "README.md": "Play c1.wav first"})
    ) == ["c1.wav"]


def test_rows_never_land_without_audio_that_is_there(lab):
    with pytest.raises(InvalidInput, match="--no-audio"):
        lab.load({"t.csv": "id,text\na,hello\n", "wav/a": wav()})
    assert lab.load({}, audio=False) == {"a": {"text": "hello"}}


def test_a_transcript_whose_clip_is_missing_is_an_error(lab):
    assert list(lab.load({"c1.wav": "1", "c1.txt": "one", "c2.txt": "two", "notes.txt": "?"})) == ["c1.wav"]
    assert lab.left_out() == [("c2.txt", 0)]


@pytest.mark.parametrize("header", ["id,audio_filename,x", "id,Recording,x", "id,sound,path", "n,clip,x"])
def test_the_audio_column_is_known_by_what_it_holds(lab, header):
    [row] = lab.load({"t.csv": f"{header}\nu,a.wav,a.mid\n", "a.wav": "1", "a.mid": b"\0"}).values()
    assert row["payload"] == b"1"


def test_two_audio_columns_need_a_choice(lab):
    with pytest.raises(InvalidInput, match="'clean' and 'noisy'"):
        lab.load({"t.csv": "id,clean,noisy\nu,a.wav,b.wav\n", "a.wav": "1", "b.wav": "2"}, "t.csv")
    assert lab.load({}, "t.csv", audio_column="noisy")["u"]["payload"] == b"2"


@pytest.mark.parametrize("top", ["", "v2/"])
def test_clips_that_no_list_holds_out_are_for_training(lab, top):
    files = {f"up/{n}.wav": str(n) for n in range(3)} | {"_noise_/n.wav": "n"}
    files |= {"Testing_List.TXT": "up/0.wav\r\nup/9.wav\r\n", "validation_list.txt": "./up/1.wav"}
    rows = lab.load({top + name: data for name, data in files.items()})
    assert [row["split"] for row in rows.values()] == [None, "test", "validation", "train"]
    assert lab.left_out() == [("Testing_List.TXT", 2)]


@pytest.mark.parametrize(
    "files",
    [
        {"A.WAV": "1", "a.TXT": "hi"},
        {"a.wav": "1", "a.wav.txt": "hi"},
        {"a.wav": "1", "a.original.txt": "hi"},
        {"WAV.SCP": "a a.wav\n", "Text.txt": "a hi\n", "a.wav": "1"},
        {"Metadata.CSV": "a|hi\n", "Wavs/a.WAV": "1"},
        {"Validated.TSV": "client_id\tpath\tup_votes\ttext\ns\ta.mp3\t1\thi\n", "Clips/a.mp3": "1"},
        {"1/2/1-2.TRANS.TXT": "a hi\n", "1/2/a.FLAC": "1"},
    ],
)
def test_the_case_of_a_name_does_not_matter(lab, files):
    [row] = lab.load(files).values()
    assert (row["payload"], row["text"], lab.report.left_out, lab.notes()) == (b"1", "hi", 0, [])


@pytest.mark.parametrize("layout", ["c{n}|{who}|{said}", "c{n}|{said}|{who}", "c{n}.wav|{who}|{said}"])
def test_a_speaker_is_not_taken_for_the_text(lab, layout):
    said = [("ann", "Good morning."), ("bob", "It is late."), ("ann", "Yes.")]
    lines = [layout.format(n=n, who=who, said=words) for n, (who, words) in enumerate(said)]
    rows = lab.load({"metadata.csv": "\n".join(lines)} | {f"wavs/c{n}.wav": "1" for n in range(3)})
    assert [(row["speaker"], row["text"]) for row in rows.values()] == said
    with pytest.raises(InvalidInput, match="--header"):
        lab.load({"metadata.csv": "\n".join(lines[:2])})


def test_dots_in_the_names_of_members_keep_ids_and_transcripts(lab):
    names = ["ann_0.00-2.50", "ann_0.50-1.00", "bob.1"]
    rows = lab.load(
        {"s.tar": tar(*((f"{name}.{suffix}", name) for name in names for suffix in ("wav", "txt")))}
    )
    assert rows == {name: {"payload": name.encode(), "txt": name} for name in names}
