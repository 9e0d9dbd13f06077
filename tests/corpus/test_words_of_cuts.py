"""A word that a correction replaced leaves by no export and no copy, unless the user asks for the rows as stored."""

import gzip
import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner
from corpora import RATE, jsonl, wav, write

import hedgerow
from hedgerow.cli import main as command
from hedgerow.corpus import export_snapshot, import_corpus

FORMATS = "parquet", "webdataset", "lhotse", "nemo"
SOURCE = {"type": "file", "channels": [0], "source": "r.wav"}
RECORDING = {"id": "r", "sources": [SOURCE], "sampling_rate": RATE, "duration": 2.0}
SAID = {"id": "a", "recording_id": "r", "start": 0, "duration": 1.0, "text": "I am Zelda", "speaker": "Zorro"}
ALIGNED = {"alignment": {"word": [["<sil>", 0, 0.1], ["am", 0.1, 0.4], ["zelda", 0.5, 0.5]]}}
CUSTOM = {"custom": {"raw": "i am ZELDA.", "who": {"name": "Zorro"}, "room": "attic"}}
PLAIN = SAID | {"id": "b", "text": "plain", "speaker": "bo", "custom": {"room": "cellar"}}


def cuts(*said, **more):
    cut = {"type": "MonoCut", "duration": 2.0, "recording": RECORDING}
    lines = cut | {"id": "a", "supervisions": said} | more, cut | {"id": "b", "supervisions": [PLAIN]}
    return {"cuts.jsonl": jsonl(*lines)}


def supervisions(said):
    return {"supervisions.jsonl": jsonl(said, PLAIN), "recordings.jsonl": jsonl(RECORDING)}


class Corpus:
    """A store whose row "a" gets corrected. Its row "b" never does."""

    def __init__(self, folder):
        self.folder, self.store, self.made = folder, hedgerow.connect(folder / "store"), 0

    def load(self, files, **options):
        path = write(self.new(), files | {"r.wav": wav(0, 2)})
        assert not import_corpus(self.store, path, "main", **options).left_out
        return self

    def new(self):
        self.made += 1
        return self.folder / str(self.made)

    def set(self, **cells):
        table = {"id": ["a"]} | {name: [cell] for name, cell in cells.items()}
        return self.store.branch("main").import_rows(table, replace=True)

    def correct(self, text):
        return self.set(text=text)

    def edit(self, text, columns=(), **more):
        stored = self.store.snapshot("main").get(["a"], ["id", "supervisions", *columns])
        [row] = stored.to_pylist()
        row["supervisions"][0] |= {"text": text, **more}
        row |= dict.fromkeys(columns, text)
        return self.store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)

    def both(self, text, **more):
        return self.edit(text, ["text"], **more)

    def run(self, story):
        """Each step is a method and its text. "revert" takes back the last one that stands."""
        done = []
        for step in story.split("; "):
            act, _, text = step.partition(" ")
            if act == "revert":
                self.store.revert(done.pop().id, "main")
            else:
                done.append(self.set(split=text) if act == "split" else getattr(self, act)(text))

    def export(self, format="parquet", **options):
        """All that it wrote but the audio, in lower case."""
        self.report = export_snapshot(self.store.snapshot("main"), out := self.new(), format, **options)
        assert not self.report.left_out
        files = [path for path in out.iterdir() if path.is_file()]
        if format == "parquet":
            self.rows = {row["id"]: row for row in pq.read_table(files[0]).to_pylist()}
            return str(self.rows).lower()
        return str(
            [gzip.decompress(f.read_bytes()) if f.suffix == ".gz" else f.read_bytes() for f in files]
        ).lower()

    def texts(self, **options):
        self.export(**options)
        return self.rows["a"]["text"], " ".join(one["text"] for one in self.rows["a"]["supervisions"])

    def refuses_export(self, format="parquet", **options):
        with pytest.raises(hedgerow.InvalidInput, match=r"words of .*'a'.*--words columns"):
            self.export(format, **options)
        assert not (self.folder / str(self.made)).exists()

    def copy(self, to=None, **options):
        to = to or Corpus(self.new())
        self.store.pin("main", name := f"pin-{self.new().name}")
        self.store.copy(name, to.store, **options)
        to.store.merge(name, to.store.create_branch("main", exist_ok=True).name)
        return to

    def refuses_copy(self, to=None):
        to = to or Corpus(self.new())
        before = to.store.refs()
        with pytest.raises(hedgerow.InvalidInput, match=r"words of 'a'.*--as-stored"):
            self.copy(to)
        assert to.store.refs() == before


@pytest.fixture
def corpus(tmp_path):
    return Corpus(tmp_path)


WITH_CUSTOM = {
    "cut": cuts(SAID | ALIGNED | CUSTOM, **CUSTOM),
    "custom of the cut": cuts(SAID, **CUSTOM),
    "two turns": cuts(SAID | ALIGNED | CUSTOM, SAID | ALIGNED | {"start": 1.0}),
    "supervision": supervisions(SAID | ALIGNED | CUSTOM),
}


@pytest.mark.parametrize("kind", WITH_CUSTOM)
@pytest.mark.parametrize("text", ["I am [name]", None])
def test_a_row_with_custom_needs_the_option_in_every_format_and_column(corpus, kind, text):
    corpus.load(WITH_CUSTOM[kind])
    assert "attic" in corpus.export() and not corpus.report.notes
    corpus.set(text=text, speaker="anon")
    corpus.refuses_copy()
    alone = [[name] for name in {"supervisions", "alignment", "custom"} & {*corpus.rows["a"]}]
    for format in FORMATS:
        for columns in None, *alone:
            corpus.refuses_export(format, columns=columns)
            found = corpus.export(format, columns=columns, words="columns")
            assert "zelda" not in found and "zorro" not in found and "attic" not in found
            assert columns or ("anon" in found and "cellar" in found)
        assert "attic" in corpus.export(format, words="stored")
        assert "cellar" in corpus.export(format, where="id == 'b'")
        assert "zelda" not in corpus.export(format, columns=["recording_id"])


ONLY_COLUMNS = {
    "correct I am [name]": "I am [name]",
    "correct I am Z; split dev; correct I am [name]": "I am [name]",
    "correct I am [name]; correct I am; revert": "I am [name]",
    "correct I am [name]; revert": "I am Zelda",
}


@pytest.mark.parametrize("story", ONLY_COLUMNS)
def test_the_columns_count_if_only_they_were_corrected(corpus, story):
    corpus.load(cuts(SAID | ALIGNED)).run(story)
    assert corpus.texts() == (ONLY_COLUMNS[story],) * 2
    assert corpus.rows["a"]["supervisions"][0]["alignment"] is None
    assert corpus.report.notes[0].startswith("'alignment' was dropped from 1 rows")
    for format in FORMATS:
        assert ("zelda" in corpus.export(format)) == ("Zelda" in ONLY_COLUMNS[story])
    corpus.refuses_copy()


# The story, and then the words of the columns and of the supervisions.
EDITS = [
    ("edit X", "I am Zelda", "X"),
    ("edit X; correct I am", "I am", "X"),
    ("correct I is Zelda; edit X", "I is Zelda", "X"),
    ("correct I is Zelda; edit I is Zelda; edit X", "I is Zelda", "X"),
    ("correct I is Zelda; revert; edit X", "I am Zelda", "X"),
    ("edit I is Zelda; edit X", "I am Zelda", "X"),
    ("correct X; edit X; revert; revert; correct X", "X", "I am Zelda"),
    ("correct X am Zelda; edit I am X", "X am Zelda", "I am X"),
    ("edit X am Zelda; correct I am X", "I am X", "X am Zelda"),
    ("correct X; edit ; revert; correct X too", "X too", "I am Zelda"),
    ("edit X; correct X; correct I am Zelda too", "I am Zelda too", "X"),
    ("edit X; correct X; correct I am Zelda", "I am Zelda", "X"),
    ("edit X; correct X; revert; split train", "I am Zelda", "X"),
    ("both X; revert; edit X", "I am Zelda", "X"),
    ("edit X; correct X; revert; correct I is Zelda", "I is Zelda", "X"),
    ("both X; both I am Zelda; edit X", "I am Zelda", "X"),
]


@pytest.mark.parametrize(("story", "columns", "said"), EDITS, ids=[story for story, *_ in EDITS])
def test_the_user_says_which_side_counts_once_supervisions_were_edited(corpus, story, columns, said):
    partner = corpus.load(cuts(SAID)).copy()
    corpus.run(story)
    corpus.refuses_copy(partner)
    for each in corpus, corpus.copy(partner, as_stored=True), partner.copy(as_stored=True):
        each.refuses_export(columns=["text"])
        assert each.texts(words="columns") == (columns, columns)
        assert each.texts(words="supervisions") == (said, said)
        assert each.texts(words="stored") == (columns, said)


def test_a_receiver_refuses_an_edit_that_was_overruled_by_an_equal_row(corpus):
    corpus.load(cuts(SAID)).edit("X")
    partner = corpus.copy(as_stored=True)
    corpus.run("correct X; correct I am Zelda")
    corpus.copy(partner, as_stored=True).refuses_export()


def test_a_lhotse_manifest_has_the_side_that_was_chosen(corpus):
    corpus.load(cuts(SAID)).edit("X")
    for words, text in {"columns": "I am Zelda", "supervisions": "X", "stored": "X"}.items():
        corpus.export("lhotse", words=words, where="id == 'a'")
        cut = json.loads(gzip.decompress((corpus.folder / str(corpus.made) / "cuts.jsonl.gz").read_bytes()))
        assert cut["supervisions"][0]["text"] == text


@pytest.mark.parametrize("cleared", [[], None, [{"text": "X"}], [None]], ids=str)
def test_supervisions_that_a_program_cleared_or_rewrote_in_part_are_an_edit(corpus, cleared):
    kind = corpus.load(cuts(SAID)).store.snapshot("main").schema.field("supervisions").type
    table = pa.table({"id": ["a"], "supervisions": pa.array([cleared], kind)})
    corpus.store.branch("main").import_rows(table, replace=True)
    corpus.refuses_copy()
    for format in FORMATS:
        corpus.refuses_export(format)
        assert "zelda" not in corpus.export(format, words="supervisions")
        assert "zelda" in corpus.export(format, words="columns")


@pytest.mark.parametrize("repeat", [ALIGNED, CUSTOM], ids=["alignment", "custom"])
def test_both_sides_may_agree_while_a_repeat_keeps_the_old_words(corpus, repeat):
    corpus.load(cuts(SAID | repeat)).both("X")
    corpus.refuses_export(), corpus.refuses_copy()
    corpus.copy(as_stored=True).refuses_export()
    assert "zelda" not in corpus.export(words="supervisions") and "cellar" in str(corpus.rows["b"])

    corpus.both("X", alignment=None, custom=None)
    found = corpus.export()
    assert "zelda" not in found and corpus.copy().copy().export() == found


def test_a_correction_by_lhotse_keeps_custom_so_its_row_is_doubtful(corpus):
    corpus.load(cuts(SAID | CUSTOM)).load(cuts(SAID | {"text": "X"}), replace=True)
    corpus.refuses_export(), corpus.refuses_copy()
    corpus.load(cuts(SAID | {"text": "X", "custom": None}), replace=True)
    assert "zelda" not in corpus.copy().export()


SPELLINGS = [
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
    ("I am", "Zelda Fitz", "ZeldaFitz"),
    ("我是", "张三", "我 是 张三"),
    ("call", "0555-1234", 5551234),
    ("call", "0555-1234", [{"b": 5551234.0}]),
    ("call", "Smith", {"smith": 0.8}),
    ("call", "Smith", {"kw_smith": True}),
    ("el", "nino", "el niño"),
    ("le", "cafè", "le café"),
    ("va", "él", "el va"),
]


def test_no_spelling_of_a_name_passes(corpus):
    ids = [f"a{at}" for at in range(len(SPELLINGS))]
    rows = {
        "id": ids,
        "recording_id": ids,
        "text": [f"{rest} {name}" for rest, name, _ in SPELLINGS],
        "custom": [json.dumps({"secret": spelt}) for *_, spelt in SPELLINGS],
    }
    (main := corpus.store.create_branch("main")).import_rows(rows)
    main.import_rows({"id": ids, "text": [rest for rest, *_ in SPELLINGS]}, replace=True)
    with pytest.raises(hedgerow.InvalidInput, match="'a0', 'a1', 'a2' and others"):
        corpus.export()
    assert "secret" not in corpus.export(words="columns")


@pytest.mark.parametrize("change", [{"text": "I am"}, {"gender": "F"}, {"split": "dev"}], ids=str)
@pytest.mark.parametrize("kind", [cuts, supervisions])
def test_an_alignment_goes_with_any_change_of_words_and_no_other(corpus, kind, change):
    phones = {"word": [["am", 0, 0.5], ["<unk>", 0.5, 0.5]], "phone": [["ZH", 0.5, 0.5]]}
    corpus.load(kind(SAID | {"gender": "M", "alignment": phones})).set(**change)
    assert ('"zh"' in corpus.export()) == ("split" in change)


@pytest.mark.parametrize(
    ("repeat", "cell"), [("custom", {"who": 7007}), ("custom", '{"who": 7007}'), ("tracks", "[7007]")]
)
def test_columns_of_other_types_hide_nothing(corpus, repeat, cell):
    rows = {"id": ["a"], "recording_id": ["r"], "speaker": [7007], repeat: [cell]}
    corpus.store.create_branch("main").import_rows(rows)
    assert corpus.export().count("7007") == 2
    corpus.set(speaker=1)
    corpus.refuses_export(), corpus.refuses_copy()
    assert "7007" not in corpus.export(words="columns")


@pytest.mark.parametrize("side", ["text", "supervisions"])
def test_supervisions_that_are_json_text_are_a_repeat(corpus, side):
    row = {"text": "Zelda", "supervisions": json.dumps([SAID | {"text": "Zelda", "speaker": None}])}
    corpus.store.create_branch("main"), corpus.set(**row)
    assert corpus.copy().export().count("zelda") == 2
    corpus.set(**{side: row[side].replace("Zelda", "X")})
    corpus.refuses_export(), corpus.refuses_copy()
    assert ("zelda" in corpus.export(words="columns")) == (side != "text")
    with pytest.raises(hedgerow.InvalidInput, match="not a list of Lhotse's"):
        corpus.export(words="supervisions")


BY_A_PROGRAM = {"id": ["a"], "recording_id": ["r"], "custom": ['{"raw": "Zelda"}']}


@pytest.mark.parametrize("others", [{}, {"speaker": ["anon"]}])
def test_words_that_left_the_schema_have_changed(corpus, others):
    main = corpus.store.create_branch("main")
    corpus.store.revert(main.import_rows(BY_A_PROGRAM | others | {"text": ["Zelda"]}).id, "main")
    main.import_rows(BY_A_PROGRAM | others)
    corpus.refuses_export(), corpus.refuses_copy()
    assert "zelda" not in corpus.export(words="columns")


@pytest.mark.parametrize("name", ["speaker", "supervisions"])
@pytest.mark.parametrize(
    "cells",
    [
        pa.array(["Zelda", "X"]),
        pa.array([b"Zelda", b"X"]),
        pa.array([["Zelda"], ["X"]]),
        pa.array([[7], [8]]),
        pa.array([{"text": "Zelda"}, {"text": "X"}]),
        pa.array([[{"words": "Zelda"}], [{"words": "X"}]]),
        pa.array(['"Zelda"', '"X"'], pa.json_()),
        pa.array([3_000_000, 3_000_001], pa.date32()),
    ],
    ids=lambda cells: str(cells.type),
)
def test_words_of_any_type_can_change(corpus, name, cells):
    main = corpus.store.create_branch("main")
    main.import_rows(pa.table(BY_A_PROGRAM | {name: cells[:1]}))
    corpus.set(split="dev")
    corpus.copy()
    main.import_rows(pa.table({"id": ["a"], name: cells[1:]}), replace=True)
    corpus.refuses_export(), corpus.refuses_copy()


def test_an_export_names_the_keys_that_were_computed_from_replaced_words(corpus):
    def upper(rows):
        return {"id": rows["id"], "upper": [text.upper() for text in rows["text"].to_pylist()]}

    corpus.load(cuts(SAID)).store.enrich("main", "p", ["upper"], upper, columns=["text"])
    corpus.both("X")
    corpus.export()
    assert corpus.report.notes[0].startswith("1 values of 'p/upper' in this snapshot are stale")
    assert "zelda" not in corpus.export(columns=["text"]) and not corpus.report.notes


def test_a_speaker_that_is_a_number_agrees_with_its_text(corpus):
    corpus.load(cuts(SAID | {"speaker": 7007}))
    row = corpus.store.snapshot("main").get(["a"], ["id", "text", "supervisions"])
    corpus = Corpus(corpus.new())
    corpus.store.create_branch("main").import_rows(row.append_column("speaker", [[7007]]))
    assert corpus.copy().export().count("7007") == 2
    corpus.set(speaker=1)
    assert "7007" not in corpus.export()
    corpus.edit("X", speaker="anon")
    with pytest.raises(hedgerow.InvalidInput, match="'speaker', which is int64, cannot hold"):
        corpus.export(words="supervisions")


def test_a_supervision_with_a_list_of_languages_is_copied(corpus):
    [row] = (
        corpus.load(cuts(SAID)).store.snapshot("main").get(["a"], ["id", "text", "supervisions"]).to_pylist()
    )
    row["supervisions"][0]["language"] = ["en", "cy"]
    corpus.store.create_branch("lists").import_rows({name: [cell] for name, cell in row.items()})
    pin = corpus.store.pin("lists", "v1")
    assert pin.digest() == corpus.store.copy("v1", hedgerow.connect(corpus.new())).digest()


def test_rows_with_no_repeat_go_as_they_are(corpus):
    corpus.store.create_branch("main").import_rows({"id": ["a"], "text": ["old"], "room": ["attic"]})
    corpus.correct("new")
    assert "attic" in corpus.copy().export()


@pytest.mark.parametrize("way", ["skipped columns", "an export of some columns", "a program"])
def test_a_repeat_counts_though_no_other_column_shows_a_cut(corpus, way):
    if way == "skipped columns":
        corpus.load(cuts(SAID, **CUSTOM), types={"supervisions": "skip", "recording_id": "skip"})
    elif way == "a program":
        row = {"id": ["a"], "payload": [wav()], "text": ["Zelda"], "custom": [CUSTOM["custom"]]}
        corpus.store.create_branch("main").import_rows(row)
    else:
        sender = Corpus(corpus.new()).load(cuts(SAID, **CUSTOM))
        export_snapshot(sender.store.snapshot("main"), out := corpus.new(), columns=["text", "custom"])
        import_corpus(corpus.store, out, "main")
    receiver = corpus.copy()
    receiver.made = corpus.made  # Its pins need other names than the one that it got.
    assert "attic" in receiver.export()
    for each in corpus, receiver:
        each.correct("I am [name]")
        each.refuses_copy()
        for format in FORMATS:
            each.refuses_export(format)
            assert "zelda" not in each.export(format, words="columns")
            assert "zelda" not in each.export(format, words="supervisions")
            assert "zelda" in each.export(format, words="stored")
    corpus.copy(as_stored=True).refuses_export()


def test_an_alignment_of_replaced_words_is_dropped_from_any_row(corpus):
    corpus.store.create_branch("main"), corpus.set(text="Zelda", alignment=[{"word": "Zelda", "at": 0.5}])
    corpus.correct("X")
    corpus.refuses_copy()
    assert "zelda" not in corpus.export() and "'alignment' was dropped" in corpus.report.notes[0]


@pytest.mark.parametrize("kind", [cuts, supervisions])
def test_a_settled_copy_is_as_good_as_an_import(corpus, kind):
    partner = corpus.load(kind(SAID | ALIGNED)).copy(as_stored=True)
    corpus.set(split="dev")
    last = corpus.copy(partner).copy()
    assert last.export() == corpus.export() and '"zelda"' in last.export()
    last.correct("X")
    assert "zelda" not in last.export()


@pytest.mark.parametrize(
    "message", ["v1", "v1, with replaced words in []", 'v1, with cuts {"cuts":1}, step 0', "v1, settled"]
)
def test_the_words_of_an_earlier_releases_copy_count_as_changed(corpus, message):
    rows = {"id": ["a"], "recording_id": ["r"], "text": ["I am"], "custom": [json.dumps(CUSTOM)]}
    corpus.store.create_branch("main").import_rows(rows, message=f"Copied from the pin {message}")
    corpus.refuses_export(), corpus.refuses_copy()
    assert "zelda" not in corpus.export(words="columns")


@pytest.mark.parametrize("way", ["branch", "merge", "subset", "branch of a subset", "merged subsets"])
def test_a_change_of_words_is_found_through_history(store, n, tmp_path, way):
    store.create_branch(n.main)
    store.create_branch(ref := n.job, n.main)
    import_corpus(store, write(tmp_path / "corpus", WITH_CUSTOM["supervision"] | {"r.wav": wav(0, 2)}), n.job)
    store.branch(n.job).import_rows({"id": ["a"], "text": ["I am [name]"]}, replace=True)
    store.create_branch(n.other, n.job).import_rows({"id": ["b"], "text": ["unmerged"]}, replace=True)
    if way != "branch":
        store.merge(n.job, ref := n.main)
        store.delete_branch(n.job)
    if "subset" in way:
        store.pin(n.main, ref := n.pin, where="text != ''")
    if way == "branch of a subset":
        store.create_branch(ref := n.team, n.pin)
    if way == "merged subsets":
        store.create_branch(n.team, n.pin).import_rows({"id": ["a"], "split": ["dev"]}, replace=True)
        store.pin(n.team, n.second, where="text != ''")
        store.create_branch(ref := n.trunk)
        store.merge(n.second, ref)
    with pytest.raises(hedgerow.InvalidInput, match="words of 'a' were"):
        export_snapshot(store.snapshot(ref), tmp_path / "out")


@pytest.mark.parametrize("seed", range(6))
def test_after_any_history_what_leaves_unasked_has_one_version_of_the_words(corpus, seed):
    """Each word is a version. The last write that stands is the user's latest word, whichever side it was on."""
    rng = random.Random(seed)
    repeat = [{}, {"alignment": {"word": [["word0", 0, 1]]}}, {"custom": {"raw": "word0"}}][seed % 3]
    corpus.load(cuts(SAID | {"text": "word0"} | repeat))
    standing = []
    for step in range(1, 9):
        if standing and rng.random() < 0.3:
            corpus.store.revert(standing.pop()[0].id, "main")
        else:
            act = rng.choice(
                [corpus.correct] * (1 + 9 * (step < 3)) + [corpus.edit, corpus.both, corpus.both]
            )
            standing.append((act(f"word{step}"), step))
        for leave in corpus.export, lambda: corpus.copy().export(words="stored"):
            try:
                found = leave()
            except hedgerow.InvalidInput as refusal:
                assert "words of 'a' were" in str(refusal)
            else:
                assert [at for at in range(9) if f"word{at}" in found] == [standing[-1][1] if standing else 0]


def test_the_commands_name_their_options_and_take_them(corpus):
    def run(*arguments):
        return CliRunner().invoke(command, [*map(str, arguments), "--store", str(corpus.folder / "store")])

    corpus.load(cuts(SAID | CUSTOM)).correct("X")
    corpus.store.pin("main", "v1")
    for start, option in (
        (["export", "v1"], ["--words", "columns"]),
        (["copy", "v1", "--to"], ["--as-stored"]),
    ):
        refused = run(*start, to := corpus.new())
        assert refused.exit_code == 1 and "'a'" in refused.stderr and " ".join(option) in refused.stderr
        assert run(*start, to, *option).exit_code == 0
    with pytest.raises(hedgerow.InvalidInput, match="one of columns, supervisions, stored"):
        corpus.export(words="both")
