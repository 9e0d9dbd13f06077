"""A correction changes what its own line gives, whatever the lines around it have."""

import json
import random

import pytest
from corpora import jsonl, tar, wav

from hedgerow.corpus import chunks, writes

CLIPS = {f"{id}.wav": wav(seed) for seed, id in enumerate("abcdefgh")}
FIELDS = ("text", "note", "Note", "channel", "a/b")


def table(lines):
    return {"t.jsonl": jsonl(*({"id": id} | line for id, line in lines.items()))}


def with_paths(column):
    return lambda lines: CLIPS | {"t.jsonl": jsonl(*({column: f"{id}.wav"} | x for id, x in lines.items()))}


def sidecars(lines):
    return CLIPS | {f"{id}.json": json.dumps(line) for id, line in lines.items()}


LAYOUTS = {
    "table": table,
    "files": lambda lines: {f"t{n}.jsonl": table(dict([*lines.items()][n::2]))["t.jsonl"] for n in (0, 1)},
    "paths": with_paths("path"),
    "nemo": with_paths("audio_filepath"),
    "sidecars": sidecars,
    "webdataset": lambda lines: {"t.tar": tar(*sorted(sidecars(lines).items()))},
}


@pytest.mark.parametrize("rows", [3, 4096])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_omitted_field_stays_and_a_null_clears(lab, monkeypatch, layout, rows):
    monkeypatch.setattr(chunks, "CHUNK_ROWS", rows)
    monkeypatch.setattr(writes, "BATCH_ROWS", rows + 1)
    draw, model = random.Random(rows), {id: {} for id in "abcdefgh"}
    for turn in range(4):
        lines = {
            id: {
                name: None if turn and draw.random() < 0.3 else f"{id} {turn}"
                for name in FIELDS
                if not turn or draw.random() < 0.5
            }
            for id in model
        }
        found = lab.load(LAYOUTS[layout](lines), replace=turn > 0)
        model = {id: model[id] | lines[id] for id in model}
        assert not lab.complaints()
        assert {id[0]: {x: row[x.replace("/", ".")] for x in FIELDS} for id, row in found.items()} == model
        assert lab.load({}, replace=True) == found
        assert lab.report.unchanged == len(model)


def test_a_restored_row_keeps_what_its_line_omits(lab):
    lab.load(table({id: {"text": "old", "note": "old"} for id in "ab"}))
    lab.store.branch("main").remove(["a", "b"])
    rows = lab.load(table({"a": {"text": "new"}, "b": {"note": "new"}}), restore=True)
    assert rows == {"a": {"text": "new", "note": "old"}, "b": {"text": "old", "note": "new"}}


def test_two_lines_may_correct_other_fields_of_one_row(lab):
    lab.load(table({"a": {"text": "old", "note": "old", "snr": 1}}))
    lines = jsonl({"id": "a", "text": "new"}, {"id": "a", "note": "new"}, {"id": "a", "note": None})
    rows = lab.load({"t.jsonl": lines}, replace=True, id_column="id")
    assert rows == {"a": {"text": "new", "note": "new", "snr": 1}}
    assert lab.left_out() == [("t.jsonl", 3)]


def test_a_speaker_that_spk2gender_omits_keeps_a_gender(lab):
    files = CLIPS | {"wav.scp": "a a.wav\nb b.wav\n", "utt2spk": "a ann\nb bo\n"}
    lab.load(files | {"spk2gender": "ann f\nbo f\n"}, "wav.scp")
    rows = lab.load({"spk2gender": "bo m\n"}, "wav.scp", replace=True)
    assert [rows[id]["gender"] for id in "ab"] == ["f", "m"]


def cut(*supervisions, id="a"):
    usual = [{"id": f"s{n}", "recording_id": "r", "start": n, "duration": 1} for n in range(3)]
    return {"id": id, "duration": 3, "supervisions": list(map(dict.__or__, usual, supervisions))}


def correct(lab, *cuts, **options):
    return lab.load({"c.jsonl": jsonl(*cuts)}, "c.jsonl", audio=False, replace=True, **options)


ONE, TWO = ({"text": text, "speaker": "ann", "language": "en", "gender": "f"} for text in ("one", "two"))


@pytest.mark.parametrize("removed", [[], ["a"]])
@pytest.mark.parametrize("seed", range(2))
def test_a_supervision_keeps_what_it_omits(lab, seed, removed):
    draw, model = random.Random(seed), [ONE, TWO, TWO]
    correct(lab, cut(*model))
    for turn in range(4):
        fixes = [
            {
                name: draw.choice([one[name], one[name], f"new {turn}", None])
                for name in draw.sample([*one], 2)
            }
            for one in model
        ]
        model = list(map(dict.__or__, model, fixes))
        lab.store.branch("main").remove(removed)
        found = correct(lab, cut(*fixes), restore=True)
        assert not lab.complaints()
        assert correct(lab, cut(*fixes)) == found and lab.report.unchanged == 1
        assert found == correct(lab, cut(*model), into=f"whole-{turn}")


def test_a_supervision_must_give_a_speaker_that_a_table_has_changed(lab):
    correct(lab, cut(ONE, TWO))
    before = lab.load({"t.csv": "id,speaker\na,bo\n"}, "t.csv", replace=True)
    assert correct(lab, cut({"speaker": "bo"}, {"text": "2"})) == before
    assert "give 'speaker' in each supervision" in lab.complaints()
    row = correct(lab, cut({"speaker": "bo"}, {"speaker": "bo", "text": "2"}))["a"]
    assert (row["speaker"], row["text"]) == ("bo", "one 2")
    assert [one["speaker"] for one in row["supervisions"]] == ["bo", "bo"]


@pytest.mark.parametrize(
    ("table", "second", "cause"),
    [
        ("id\na\n", {"id": "other", "text": "2"}, "some of its supervisions give 'speaker'"),
        ("id,text\na,uno dos\n", {}, "give 'text' in each supervision"),
    ],
)
def test_a_cut_is_reported_if_nothing_says_what_a_supervision_omits(lab, table, second, cause):
    correct(lab, cut(ONE, TWO))
    before = lab.load({"t.csv": table}, "t.csv", replace=True)["a"]
    fix = {"text": "1", "speaker": "ann"}, second
    rows = correct(lab, cut(*fix), cut(*fix, id="new"))
    assert rows["a"] == before and rows["new"]["speaker"] is None
    assert lab.left_out() == [("c.jsonl", 1)] and cause in lab.complaints()


def test_a_cut_is_reported_if_its_supervisions_were_not_stored(lab):
    before = correct(lab, cut(ONE, TWO), types={"supervisions": "skip"})
    assert correct(lab, cut({"text": "1"}, {}), types={"supervisions": "skip"}) == before
    assert lab.report.left_out == 1


def test_a_cut_takes_nothing_from_a_row_that_was_reverted(lab):
    correct(lab, cut(ONE, id="other"))
    correct(lab, cut(ONE, TWO))
    lab.store.revert(lab.report.commit, "main")
    fix = cut({"text": "1"}, {})
    assert correct(lab, fix)["a"] == correct(lab, fix, into="fresh")["a"]


def test_lines_with_optional_fields_make_one_commit_in_their_order(lab):
    draw = random.Random(0)
    cells = {"a": int, "b": str, "c": lambda n: [n] * (n % 2), "d": lambda n: {"x": n}, "duration": float}

    def lines(ids, turn):
        return {
            f"r{id}": {name: cell(id + turn) for name, cell in cells.items() if draw.random() < 0.5}
            for id in ids
        }

    lab.load(table(old := lines(range(0, 300, 2), 0)))
    commits, new = len(list(lab.store.log("main"))), lines(range(300), 1)
    rows = lab.load(table(new), replace=True, in_order=True)
    assert len(list(lab.store.log("main"))) == commits + 1
    assert rows == {id: dict.fromkeys(cells) | old.get(id, {}) | new[id] for id in new}
    assert [id for id in rows if id not in old] == [id for id in new if id not in old]


def test_an_omitted_field_keeps_what_was_written_during_the_import(lab):
    lab.load(table({"a": {"text": "old"}, "b": {"note": "old"}}))

    def rival(report):
        if not report.commit:
            lab.store.branch("main").import_rows({"id": ["a"], "note": ["theirs"]}, replace=True)

    rows = lab.load(table({"a": {"text": "new"}, "b": {"note": "new"}}), replace=True, on_progress=rival)
    assert rows["a"] == {"text": "new", "note": "theirs"}


def test_a_supervision_keeps_its_other_fields_but_for_the_alignment_of_replaced_text(lab):
    more = {"channel": 1, "alignment": {"word": [["secret", 0, 1]]}, "custom": {"raw": "secret", "snr": 3}}
    [before] = correct(lab, cut(ONE | {"text": "secret"} | more))["a"]["supervisions"]
    assert correct(lab, cut({"speaker": "bo"}))["a"]["supervisions"] == [before | {"speaker": "bo"}]
    [after] = correct(lab, cut({"text": "gone"}))["a"]["supervisions"]
    assert after == before | {"speaker": "bo", "text": "gone", "alignment": None}


def test_a_dropped_supervision_takes_its_words_from_the_row(lab):
    correct(lab, cut(ONE, TWO))
    assert correct(lab, cut({}))["a"]["text"] == "one"
