"""A cut's words are in its `text` and in its `supervisions`, and either may be the one that was corrected."""

import json

import pyarrow.parquet as pq
import pytest
from corpora import RATE, jsonl, wav

import hedgerow
from hedgerow.corpus import export_snapshot

EVERY_WAY = pytest.mark.parametrize("export", ["here", "copy", "later copy", "copy of a copy"], indirect=True)


def load(lab, **texts):
    def cut(id, said):
        source = {"type": "file", "channels": [0], "source": "r.wav"}
        recording = {"id": "r", "sources": [source], "sampling_rate": RATE, "duration": 2.0}
        supervisions = [
            {"id": f"s{at}", "recording_id": "r", "start": at, "duration": 1.0, "text": text}
            | {"custom": {"raw": text, "room": "attic"}, "alignment": aligned(text)}
            for at, text in enumerate(said.split("|"))
        ]
        return {
            "id": id,
            "type": "MonoCut",
            "duration": 2.0,
            "recording": recording,
            "supervisions": supervisions,
        }

    lab.load({"cuts.jsonl": jsonl(*(cut(*each) for each in texts.items())), "r.wav": wav(0, 2)})
    return lab.store


def aligned(text):
    return {"word": [[word, 0.5, 0.5] for word in text.split()]}


def edit(store, text, id="a", **more):
    stored = store.snapshot("main").get([id], ["id", "supervisions"])
    [row] = stored.to_pylist()
    row["supervisions"][0] |= {"text": text, **more}
    return store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)


def correct(store, text, id="a"):
    return store.branch("main").import_rows({"id": [id], "text": [text]}, replace=True)


@pytest.fixture
def store(lab):
    return load(lab, a="I is Zelda")


@pytest.fixture(params=["here", "copy"])
def export(request, tmp_path):
    """It gives the rows and the report."""

    def exported(store, **options):
        snapshot = store.snapshot("main")
        if request.param == "later copy":
            store.pin([each for each in store.log("main") if each.added][-1].id, "v1")
            store.copy("v1", hedgerow.connect(tmp_path / "0"))
        if request.param != "here":
            store.pin("main", "v2")
            for at in range(1 + (request.param == "copy of a copy")):
                snapshot = store.copy("v2", store := hedgerow.connect(tmp_path / str(at)))
        report = export_snapshot(snapshot, tmp_path / "exported", "parquet", **options)
        rows = pq.read_table(tmp_path / "exported/part-00000.parquet").to_pylist()
        assert "Zelda" not in str(rows)
        return rows, report

    return exported


def texts(rows):
    assert all(row["text"] == " ".join(one["text"] for one in row["supervisions"]) for row in rows)
    assert all("attic" in one["custom"] for row in rows for one in row["supervisions"])
    return [row["text"] for row in rows]


def test_an_edit_of_the_supervisions_alone_is_exported(store, export):
    edit(store, "I am [name]")
    assert texts(export(store)[0]) == ["I am [name]"]


def test_a_later_correction_of_the_text_counts(store, export):
    edit(store, "I am [name]")
    correct(store, "I am")
    assert texts(export(store)[0]) == ["I am"]


@pytest.mark.parametrize("before", ["text", "both", "reverted", "edit"])
def test_an_edit_counts_after_other_corrections(store, export, before):
    if before != "edit":
        correction = correct(store, "I am Zelda")
    if before in ("both", "edit"):
        edit(store, "I am Zelda")
    if before == "reverted":
        store.revert(correction.id, "main")
    edit(store, "I am [name]")
    assert texts(export(store)[0]) == ["I am [name]"]


def test_a_text_counts_that_a_reverted_correction_of_both_had(store, export):
    first = correct(store, "I am [name]")
    store.revert(edit(store, "I am [name]").id, "main")
    store.revert(first.id, "main")
    correct(store, "I am [name]")
    assert texts(export(store)[0]) == ["I am [name]"]


def test_an_edit_counts_for_the_text_alone(store, export):
    edit(store, "I am [name]")
    assert export(store, columns=["text"])[0][0]["text"] == "I am [name]"


@EVERY_WAY
def test_a_redaction_of_both_leaves_no_word(store, export):
    correct(store, "I is [name]")
    edit(store, "I is [name]")
    assert texts(export(store)[0]) == ["I is [name]"]


@EVERY_WAY
def test_each_row_has_its_own_side(lab, export):
    store = load(lab, **dict.fromkeys("abdf", "Zelda"), c="plain", e="plain")
    for id, change in zip("abdf", [edit, correct, edit, edit], strict=True):
        change(store, f"name {id}", id)
    rows, _ = export(store)
    assert [row["id"] for row in rows] == store.snapshot("main").head()["id"].to_pylist()
    assert sorted(texts(rows)) == ["name a", "name b", "name d", "name f", "plain", "plain"]


@pytest.mark.parametrize("changes", [(correct, edit), (edit, correct)])
def test_a_row_is_named_if_each_side_has_what_the_other_lost(lab, export, changes):
    store = load(lab, a="Zelda met Link", b="plain")
    for change, text in zip(changes, ["[name] met Link", "Zelda met [name]"], strict=True):
        change(store, text)
    rows, report = export(store)
    assert texts(rows) == ["plain"]
    assert [each.id for each in report.problems] == ["a"] and (report.added, report.done) == (1, 2)


def test_a_copy_says_that_of_many_rows_in_each_write(lab, tmp_path):
    store, ids = load(lab, **{f"s{at:03}": "Zelda" for at in range(400)}), [f"s{at:03}" for at in range(400)]
    stored = store.snapshot("main").get(ids, ["id", "text", "supervisions"])
    for at, row in enumerate(rows := stored.to_pylist()):
        (row["supervisions"][0] if at % 2 else row)["text"] = row["id"]
    store.branch("main").import_rows(stored.from_pylist(rows, stored.schema), replace=True)
    store.pin("main", "v1")
    export_snapshot(
        store.copy("v1", other := hedgerow.connect(tmp_path / "other")), tmp_path / "out", "parquet"
    )
    assert texts(pq.read_table(tmp_path / "out/part-00000.parquet").to_pylist()) == ids
    assert len(list(other.log("v1"))) < 10


def test_a_redaction_takes_nothing_from_other_rows(lab, export):
    store = load(lab, a="Zelda", b="plain")
    correct(store, "hello")
    edit(store, "hello")
    edit(store, "plain", "b", alignment=(phones := json.dumps({"phone": [["AH", 0, 0.1]]})))
    [said] = next(row["supervisions"] for row in export(store)[0] if row["id"] == "b")
    assert said["alignment"] == phones and "raw" in said["custom"]


@pytest.mark.parametrize("last", ["I am [name]", "I am [name] too"])
def test_a_reverted_edit_leaves_the_corrected_text(store, export, last):
    correct(store, "I am [name]")
    store.revert(edit(store, "").id, "main")
    correct(store, last)
    assert texts(export(store)[0]) == [last]


def correct_after_an_edit(lab, folder, last):
    edit(store := load(lab, a="turn left here", b="plain"), "turn right here")
    store.pin("main", "edited")
    store.copy("edited", hedgerow.connect(folder / "0"))
    correct(store, "turn right here")
    correct(store, last)
    return store


def test_a_text_counts_that_was_corrected_after_both_agreed_again(lab, tmp_path, export):
    store = correct_after_an_edit(lab, tmp_path, "turn left there")
    assert texts(export(store)[0]) == ["plain", "turn left there"]


UNSENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an equal row is not sent")


@pytest.mark.parametrize("export", ["here", pytest.param("copy", marks=UNSENT)], indirect=True)
def test_one_that_goes_back_to_the_edited_words_is_named(lab, tmp_path, export):
    rows, report = export(correct_after_an_edit(lab, tmp_path, "turn left here"))
    assert texts(rows) == ["plain"] and [each.id for each in report.problems] == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a reverted correction")
@pytest.mark.parametrize("export", ["here"], indirect=True)
def test_and_it_is_exported(lab, tmp_path, export):
    rows, _ = export(correct_after_an_edit(lab, tmp_path, "turn left here"))
    assert texts(rows) == ["plain", "turn left here"]


def test_a_reverted_correction_and_an_unrelated_one_bring_no_word_back(lab, export):
    edit(store := load(lab, a="Zelda", b="plain"), "[name]")
    store.revert(correct(store, "[name]").id, "main")
    store.branch("main").import_rows({"id": ["a"], "split": ["train"]}, replace=True)
    assert [each.id for each in export(store)[1].problems] == ["a"]


def test_nor_does_a_redaction_that_is_reverted_and_made_again(lab, export):
    stored = (
        (store := load(lab, a="I am Zelda", b="plain"))
        .snapshot("main")
        .get(["a"], ["id", "text", "supervisions"])
    )
    [row] = stored.to_pylist()
    row["text"] = row["supervisions"][0]["text"] = "I am [name]"
    both = store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)
    store.revert(both.id, "main")
    edit(store, "I am [name]")
    assert [each.id for each in export(store)[1].problems] == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cut's rows do not show which were reverted")
def test_nor_does_a_correction_of_the_side_whose_redaction_was_reverted(lab, export):
    edit(store := load(lab, a="I is Zelda", b="plain"), "I is [name]")
    store.revert(correct(store, "I is [name]").id, "main")
    correct(store, "I am Zelda")
    assert "Zelda" not in str(export(store)[0])


def test_a_supervision_with_a_list_of_languages_is_copied(store, tmp_path):
    [row] = store.snapshot("main").get(["a"], ["id", "text", "supervisions"]).to_pylist()
    row["supervisions"][0]["language"] = ["en", "cy"]
    store.create_branch("lists").import_rows({name: [cell] for name, cell in row.items()})
    assert store.pin("lists", "v1").digest() == store.copy("v1", hedgerow.connect(tmp_path / "0")).digest()


def test_alignments_of_the_words_that_stand_are_kept(lab, export):
    store = load(lab, a="Zelda|good day")
    edit(store, "hello", alignment=json.dumps(aligned("hello")))
    [row], _ = export(store)
    assert [json.loads(one["alignment"]) for one in row["supervisions"]] == [
        aligned("hello"),
        aligned("good day"),
    ]


def test_a_correction_of_the_speaker_keeps_an_edit(lab, store, export):
    edit(store, "I am [name]")
    said = {"id": "s0", "recording_id": "r", "start": 0, "duration": 1.0, "speaker": "p1"}
    line = {"id": "a", "type": "MonoCut", "duration": 2.0, "supervisions": [said]}
    lab.load({"fix.jsonl": jsonl(line)}, "fix.jsonl", replace=True, audio=False)
    assert texts(export(store)[0]) == ["I am [name]"]
