"""The last candidate left is no sure match for a clip, a transcript, a unit or a format."""

import pytest
from corpora import jsonl, wav

from hedgerow import InvalidInput


def table(lang):
    return "id,file,text\n" + "".join(f"{lang}{n},{n}.wav,{lang}{n}\n" for n in range(4))


@pytest.mark.parametrize(
    ("tables", "folders", "missing", "path"),
    [
        (["de", "en"], ["de", "en"], [1], ""),
        (["de"], ["de", "en"], [1], "de.csv"),
        (["de", "en"], ["de", "en"], [0, 1, 2, 3], ""),
        (["dev"], ["valid", "train"], [1], "dev.csv"),
    ],
)
def test_a_missing_clip_is_not_replaced_by_its_namesake(lab, tables, folders, missing, path):
    files = {f"{folder}/{n}.wav": f"{folder}{n}" for folder in folders for n in range(4)}
    for n in missing:
        del files[f"{folders[0]}/{n}.wav"]
    rows = lab.load(files | {f"{name}.csv": table(name) for name in tables}, path)
    assert all(row["payload"].decode() == row["text"] for row in rows.values())
    assert lab.left_out() == [(f"{tables[0]}.csv", n + 2) for n in (range(4) if "dev" in tables else missing)]


def test_a_split_that_was_taken_from_anothers_folder_finds_its_clips(lab):
    files = {"dev.csv": "id,file\na,a.wav\n", "train.csv": "id,file\nb,b.wav\n"}
    assert len(lab.load(files | {"train/a.wav": "a", "train/b.wav": "b"})) == 2


@pytest.mark.parametrize("others", [[0, 1, 2], [1, 5]])
def test_the_text_of_a_missing_clip_goes_to_no_other(lab, others):
    files = {f"train/txt/{n}.txt": "said" for n in range(3)} | {f"train/wav/{n}.wav": "1" for n in (0, 2)}
    rows = lab.load(files | {f"test/wav/{n}.wav": "2" for n in others})
    assert [name for name, row in rows.items() if row["text"]] == ["train/wav/0.wav", "train/wav/2.wav"]
    assert lab.left_out() == [("1.txt", 0)]


@pytest.mark.parametrize(
    ("names", "spans", "unit"),
    [
        ("start_frame,end_frame", ["100,400", "500,800", "1000,2000"], "samples"),
        ("start_frame,end_frame", ["0,900", "1000,2000"], "samples"),
        ("start,end", ["20,90", "90,160"], "ms"),
        ("start,duration", ["20,70"], "ms"),
    ],
)
def test_times_that_fit_in_two_units_are_reported(lab, names, spans, unit):
    lines = "".join(f"u{n},r.wav,{span}\n" for n, span in enumerate(spans))
    assert lab.load({"t.csv": f"id,wav,{names}\n{lines}", "r.wav": wav(0, 200)}) == {}
    assert "--times" in lab.complaints()
    assert len(lab.load({}, times=unit)) == len(spans)


def test_whole_numbers_need_a_unit_though_they_fill_their_recording(lab):
    assert not lab.load({"t.csv": "id,wav,start,end\na,r.wav,0,60\nb,r.wav,60,120\n", "r.wav": wav(0, 120)})
    rows = lab.load({}, times="seconds")
    assert [len(row["payload"]) for row in rows.values()] == [len(wav(0, 60))] * 2


@pytest.mark.parametrize("more", ["", "\tsplit"])
def test_a_table_is_not_taken_for_stm(lab, more):
    lines = ["audio\tlang\tspeaker\tstart\tend\ttext", *(f"r.wav\ten\tann\t0.{n}\t0.9\thi" for n in (1, 2))]
    rows = lab.load({"t.tsv": "".join(f"{line}{more}\n" for line in lines), "r.wav": wav(0, 1)})
    assert [(row["lang"], row["text"]) for row in rows.values()] == [("en", "hi")] * 2


def test_a_column_of_tracks_does_not_make_cuts(lab):
    assert lab.load({"t.jsonl": jsonl({"id": "a", "tracks": 2, "title": "x"})}) == {
        "a": {"tracks": 2, "title": "x"}
    }


@pytest.mark.parametrize("said", ["今日は晴れです。", "alexa"])
def test_a_sentence_that_many_read_is_not_taken_for_their_name(lab, said):
    files = {"t.txt": "".join(f"{n}.wav|speaker_{n}|{said}\n" for n in range(5))}
    with pytest.raises(InvalidInput, match="--header"):
        lab.load(files, "t.txt", audio=False)


def test_a_table_of_speakers_holds_no_samples_with_or_without_audio(lab):
    files = {"t.csv": "id,wav\nu,a.wav\n", "speakers.csv": "id,age\nann,3\n", "a.wav": "1"}
    assert list(lab.load(files, audio=False)) == ["u"]
