"""An export has no words that a correction replaced, and no audio outside its rows."""

import gzip
import json

import pyarrow.parquet as pq
import pytest
from corpora import RATE, Lab, jsonl, wav, write

from hedgerow.corpus import export_snapshot, import_corpus

FORMATS = pytest.mark.parametrize("format", ["parquet", "webdataset", "lhotse", "nemo"])
RECORDING = {
    "id": "r",
    "sources": [{"type": "file", "channels": [0], "source": "r.wav"}],
    "sampling_rate": RATE,
    "duration": 2.0,
}
SAID = {
    **{"id": "a", "recording_id": "r", "start": 0, "duration": 1.0, "text": "I am Zelda", "speaker": "Zorro"},
    "alignment": {"word": [["<sil>", 0, 0.1], ["am", 0.1, 0.4], ["zelda", 0.5, 0.5]]},
}
CUT = {"id": "a", "type": "MonoCut", "duration": 2.0, "recording": RECORDING}
MORE = {"custom": {"raw": "i am ZELDA.", "who": {"name": "Zorro"}, "room": "attic"}}
CORPORA = {
    "cut": {"cuts.jsonl": jsonl(CUT | MORE | {"supervisions": [SAID | MORE]})},
    "two turns": {"cuts.jsonl": jsonl(CUT | {"supervisions": [SAID | MORE, SAID | {"start": 1.0}]})},
    "supervision": {"supervisions.jsonl": jsonl(SAID | MORE), "recordings.jsonl": jsonl(RECORDING)},
}


def exported(lab, format, name="out", **options):
    folder = lab.folder.with_name(name)
    assert export_snapshot(lab.store.snapshot("main"), folder, format, **options).left_out == 0
    files = [path for path in folder.iterdir() if path.is_file()]
    if format == "parquet":
        return str(pq.read_table(files[0]).to_pylist()).lower()
    return str(
        [gzip.decompress(f.read_bytes()) if f.suffix == ".gz" else f.read_bytes() for f in files]
    ).lower()


@FORMATS
@pytest.mark.parametrize("corpus", CORPORA)
@pytest.mark.parametrize("text", ["I am [name]", None])
def test_replaced_words_are_in_no_column(lab, format, corpus, text):
    [row] = lab.load(CORPORA[corpus] | {"r.wav": wav(0, 2)}).values()
    assert exported(lab, format, "before").count("zelda") >= 2
    lab.store.branch("main").import_rows({"id": ["a"], "text": [text], "speaker": ["anon"]}, replace=True)
    alone = {name: [name] for name in {"supervisions", "alignment", "custom"} & row.keys()}
    for name, columns in {"all": None, **alone}.items():
        found = exported(lab, format, name, columns=columns)
        assert "zelda" not in found and "zorro" not in found and ("anon" in found or name != "all")
        assert "attic" in found or corpus == "two turns" or name == "alignment"


@pytest.mark.parametrize("way", ["branch", "merge", "subset", "branch of a subset", "merged subsets"])
def test_a_supervisions_replaced_words_are_found_through_its_history(store, n, tmp_path, way):
    files = {
        "supervisions.jsonl": jsonl(SAID | MORE, SAID | {"id": "b"}),
        "recordings.jsonl": jsonl(RECORDING),
    }
    store.create_branch(n.main)
    store.create_branch(ref := n.job, n.main)
    import_corpus(store, write(tmp_path / "corpus", files | {"r.wav": wav(0, 2)}), n.job)
    for text in "I am Z", "I am [name]":
        store.branch(n.job).import_rows({"id": ["a"], "text": [text], "speaker": ["anon"]}, replace=True)
    store.create_branch(n.other, n.job).import_rows({"id": ["a"], "text": ["attic"]}, replace=True)
    if way != "branch":
        store.merge(n.job, ref := n.main)
        store.delete_branch(n.job)
    if "subset" in way:
        store.pin(n.main, ref := n.pin, where="id == 'a'")
    if way == "branch of a subset":
        store.create_branch(ref := n.team, n.pin)
    if way == "merged subsets":
        store.create_branch(n.team, n.pin).import_rows({"id": ["a"], "text": ["I am X"]}, replace=True)
        store.pin(n.team, n.second, where="id == 'a'")
        store.create_branch(ref := n.trunk)
        store.merge(n.second, ref)
    export_snapshot(store.snapshot(ref), tmp_path / "out", "parquet", where="id == 'a'")
    [row] = pq.read_table(next((tmp_path / "out").glob("*.parquet"))).to_pylist()
    assert (row["alignment"], json.loads(row["custom"])) == (None, {"room": "attic"})


@pytest.mark.parametrize(("change", "stays"), [({"text": ["I am"]}, False), ({"gender": ["F"]}, True)])
def test_phones_go_with_their_text_and_not_with_a_gender(lab, change, stays):
    said = SAID | {"gender": "M", "alignment": {"phone": [["M", 0, 0.5], ["ZH", 0.5, 0.5]]}}
    lab.load(CORPORA["supervision"] | {"supervisions.jsonl": jsonl(said), "r.wav": wav(0, 2)})
    lab.store.branch("main").import_rows({"id": ["a"], **change}, replace=True)
    assert ('"zh"' in exported(lab, "parquet")) == stays


def test_a_row_that_says_nothing_keeps_its_custom(lab):
    lab.store.create_branch("main").import_rows({"id": ["a"], "recording_id": ["r"], "custom": ["attic"]})
    assert "attic" in exported(lab, "parquet")


@pytest.mark.parametrize("column", ["alignment", "custom"])
def test_a_copy_exports_no_words_that_its_source_replaced(lab, tmp_path, column):
    lab.load(CORPORA["supervision"] | {"r.wav": wav(0, 2)})
    lab.store.branch("main").import_rows({"id": ["a"], "text": ["I am [name]"]}, replace=True)
    lab.store.pin("main", "v1")
    (tmp_path / "partner").mkdir()
    lab.store.copy("v1", (partner := Lab(tmp_path / "partner")).store)
    partner.store.create_branch("main", "v1")
    assert "zelda" not in exported(partner, "parquet", columns=[column])


def copied(lab, folder):
    folder.mkdir()
    lab.store.pin("main", folder.name)
    lab.store.copy(folder.name, (partner := Lab(folder)).store)
    partner.store.create_branch("main", folder.name)
    return partner


@pytest.mark.parametrize("tier", ["word", "phone"])
@pytest.mark.parametrize("change", [{"split": ["dev"]}, {"text": ["I am [name]"]}, {"speaker": ["anon"]}])
def test_a_copy_of_a_copy_exports_what_its_source_does(lab, tmp_path, change, tier):
    said = SAID | MORE | {"alignment": {tier: [["z", 0, 0.5], ["elda", 0.5, 0.5]]}}
    lab.load(CORPORA["supervision"] | {"supervisions.jsonl": jsonl(said), "r.wav": wav(0, 2)})
    lab.store.branch("main").import_rows({"id": ["a"], **change}, replace=True)
    found = exported(copied(copied(lab, tmp_path / "disk"), tmp_path / "partner"), "parquet")
    assert found == exported(lab, "parquet") and "attic" in found
    assert ("elda" in found, "zorro" in found) == ("text" not in change, "speaker" not in change)


def test_a_copy_that_names_no_fields_exports_only_the_words_of_its_rows(lab):
    rows = {"id": ["a"], "recording_id": ["r"], "text": ["I am"], "speaker": ["Zorro"]}
    custom = [json.dumps(MORE["custom"] | {"snr": 3})]
    lab.store.create_branch("main").import_rows(rows | {"custom": custom}, message="Copied from the pin v1")
    report = export_snapshot(lab.store.snapshot("main"), lab.folder)
    assert json.loads(lab.load({}, into="back")["a"]["custom"]) == {"snr": 3, "who": {"name": "Zorro"}}
    assert [note.split()[0] for note in report.notes] == ["'custom.raw'", "'custom.room'"]


PHONES = {"word": [["am", 0, 0.5], ["<unk>", 0.5, 0.5]], "phone": [["ZH", 0.5, 0.5]]}


@pytest.mark.parametrize(
    ("said", "text", "secret"),
    [
        ({"alignment": PHONES}, "I am", '"zh"'),
        ({"text": "我是张三", "custom": {"cut": "我 是 张三"}}, "我是某人", "张"),
    ],
    ids=["phones of an unknown word", "a script without spaces"],
)
def test_replaced_words_are_found_however_they_are_divided(lab, said, text, secret):
    lab.load(CORPORA["supervision"] | {"supervisions.jsonl": jsonl(SAID | said), "r.wav": wav(0, 2)})
    assert secret in exported(lab, "parquet", "before")
    lab.store.branch("main").import_rows({"id": ["a"], "text": [text]}, replace=True)
    assert secret not in exported(lab, "parquet")


@pytest.mark.parametrize("text", ["I am Zelda", "I am Z."])
def test_an_alignment_stays_if_no_word_was_replaced(lab, text):
    lab.load(
        CORPORA["supervision"] | {"supervisions.jsonl": jsonl(SAID | {"text": text}), "r.wav": wav(0, 2)}
    )
    lab.store.branch("main").import_rows({"id": ["a"], "split": ["train"]}, replace=True)
    exported(lab, "parquet")
    assert json.loads(lab.load({}, "../out", into="back")["a"]["alignment"]) == SAID["alignment"]


@FORMATS
def test_a_part_of_a_whole_recording_is_cut_unless_that_is_asked_for(lab, format):
    table = "id,wav,start_ms,end_ms\na,r.wav,500,1000\nb,r.wav,1000,2000\nc,s.wav,,\n"
    files = {"t.csv": table, "r.wav": wav(0, 2), "s.wav": wav()}
    clips = lab.load(files, into="clips")
    whole = lab.load({}, whole_recordings=True)
    exported(lab, format)
    assert lab.load({}, "../out", into="cut") == clips
    exported(lab, format, "all", whole_recordings=True)
    assert lab.load({}, "../all", into="all") == {
        sample: {name: cell for name, cell in row.items() if name != "import/time_columns"}
        for sample, row in whole.items()
    }


@FORMATS
def test_a_part_that_cannot_be_cut_is_left_out(lab, format):
    rows = {"id": ["a", "b"], "payload": [b"no decoder reads this", wav()], "payload_start": [1.0, None]}
    lab.store.create_branch("main").import_rows(rows)
    report = export_snapshot(lab.store.snapshot("main"), lab.folder, format)
    assert (report.added, [problem.id for problem in report.problems]) == (1, ["a"])
    assert list(lab.load({}, into="back")) == ["b"]


@pytest.mark.parametrize(
    ("rest", "name", "spelt"),
    [
        ("मेरा नाम", "राम", "राम"),
        ("আমার নাম", "রাম", "রাম"),
        ("मेरा नाम", "राम", "रा\u200dम"),
        ("明天王国", "王明", "王明"),
        ("I am", "Jos\u00e9", "Jose\u0301"),
        ("من", "علی رضا", "علی\u200cرضا"),  # noqa: RUF001
        ("I use", "Acme", "Acme\u2122"),
        ("ben", "I\u015f\u0131k", "I\u015eIK"),
        ("I am", "Jos\u00e9", "jose"),
        ("I am", "Łukasz", "lukasz"),
        ("I am", "Duc", "Đức"),
        ("I am", "Søren", "soren"),
        ("I am", "Sæther", "saether"),
        ("I am", "Müller", "mueller"),
        ("em n\u0103m", "Nam", "Nam"),
        ("I am", "Ann", "\uff21\uff4e\uff4e"),
    ],
)
def test_a_name_goes_in_any_script_and_form(tmp_path, rest, name, spelt):
    said = SAID | {
        "text": f"{rest} {name}",
        "custom": {"secret": spelt, "harmless": rest.removesuffix(" n\u0103m")},
    }
    files = {"cuts.jsonl": jsonl(CUT | {"supervisions": [said]}), "r.wav": wav(1, 2)}
    import_corpus((lab := Lab(tmp_path)).store, write(lab.folder, files), "main")
    lab.store.branch("main").import_rows({"id": ["a"], "text": [rest]}, replace=True)
    assert "secret" not in (found := exported(lab, "parquet")) and "harmless" in found


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize(("old", "new"), [("el nino", "el niño"), ("le cafè", "le café"), ("él va", "el va")])
def test_a_correction_of_accents_leaves_the_corrected_words(tmp_path, is_cut, old, new):
    said = SAID | {"text": old, "custom": {"outdated": old, "proofread": new}}
    files = {"supervisions.jsonl": jsonl(said), "recordings.jsonl": jsonl(RECORDING)}
    files = {"cuts.jsonl": jsonl(CUT | {"supervisions": [said]})} if is_cut else files
    import_corpus((lab := Lab(tmp_path)).store, write(lab.folder, files | {"r.wav": wav(1, 2)}), "main")
    lab.store.branch("main").import_rows({"id": ["a"], "text": [new]}, replace=True)
    assert "outdated" not in (found := exported(lab, "parquet")) and "proofread" in found
