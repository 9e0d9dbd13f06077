"""Quotes and spaces that may be a table's layout, or its text."""

import duckdb
import polars as pl
import pytest

from hedgerow import InvalidInput, NotFound


def texts(rows):
    return [rows[sample]["text"] for sample in sorted(rows)]


def stops(lab, files, option, path=""):
    with pytest.raises(InvalidInput, match=option):
        lab.load(files, path)
    with pytest.raises(NotFound):
        lab.store.snapshot("main")


@pytest.mark.parametrize("separator", "\t|")
def test_two_quotes_are_an_empty_cell(lab, separator):
    saved = pl.DataFrame({"id": ["a", "b"], "text": ["hello", ""]}).write_csv(separator=separator)
    assert texts(lab.load({"t.tsv": saved})) == ["hello", ""]
    assert any("--no-quoting" in note for note in lab.report.notes)


def test_quotes_that_only_some_writers_add_need_an_option(lab):
    lab.folder.mkdir()
    duckdb.sql(f"copy (select 'a' id, 'we are #1' as text) to '{lab.folder}/duck.tsv' (delimiter '\t')")
    stops(lab, {"excel.tsv": 'id\ttext\nb\t"yes, no"\n'}, "--quoting or --no-quoting", "excel.tsv")
    stops(lab, {}, "--quoting or --no-quoting", "duck.tsv")
    assert texts(lab.load({}, quoting=True)) == ["we are #1", "yes, no"]
    assert texts(lab.load({}, into="kept", quoting=False)) == ['"we are #1"', '"yes, no"']


@pytest.mark.parametrize("other", ['"Hello."', 'He said "no"'])
def test_quotes_that_no_writer_adds_stay_text(lab, other):
    assert texts(lab.load({"t.tsv": f'id\ttext\na\t"yes, no"\nb\t{other}\n'})) == ['"yes, no"', other]


def test_a_table_in_doubt_that_is_not_read_is_still_reported(lab):
    lab.load({"t.tsv": "id\ttext\na\tx\n", "more/u.tsv": 'id\ttext\nb\t"yes, no"\n'})
    assert lab.left_out() == [("u.tsv", 0)]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("header", [None, ["id", "text", "translation"]])
def test_spaces_that_only_some_cells_have_are_text_in_any_order(lab, order, header):
    lines = ["a, Hello., 1995\n", "b, Yes.,Ja.\n", "c,No.,  Nein.\n"][::order]
    rows = lab.load({"t.csv": "id,text,translation\n" * (not header) + "".join(lines)}, header=header)
    assert [list(rows[each].values()) for each in "abc"] == [
        [" Hello.", " 1995"],
        [" Yes.", "Ja."],
        ["No.", "  Nein."],
    ]


def test_spaces_before_all_words_but_the_header_need_an_option(lab):
    stops(lab, {"t.csv": "id,text,translation\na, Hello., Hallo.\nb, Yes., Ja.\n"}, "--trim or --no-trim")
    assert texts(lab.load({}, trim=True)) == ["Hello.", "Yes."]
    assert texts(lab.load({}, into="kept", trim=False)) == [" Hello.", " Yes."]


@pytest.mark.parametrize(
    "table",
    [
        "id, text, n\na, hi, x\n",
        "id,text,n\na, hi, 1.5\n",
        "id,text,n\na, hi, a.wav\n",
        'id,text,n\na, hi, "x, y"\n',
    ],
)
def test_spaces_that_can_be_no_text_need_no_option(lab, table):
    assert texts(lab.load({"t.csv": table}, audio=False)) == ["hi"]


@pytest.mark.parametrize("odd", ["bob, c, it cost 1,000", "bob,c,bye"])
def test_one_row_does_not_keep_the_spaces_before_all_ids(lab, odd):
    rows = lab.load({"t.csv": f"take,id,text\nann, a, hello\nann, b, good day\n{odd}\n"})
    assert texts(rows)[:2] == ["hello", "good day"] and set(rows) <= set("abc")


@pytest.mark.parametrize("header", [None, ["id", "text", "note"]])
def test_nor_does_it_say_that_those_before_words_are_text(lab, header):
    table = "id,text,note\n" * (not header) + "a, hello, x\nb, good day, y\nc,bye, z\n"
    with pytest.raises(InvalidInput, match="--trim or --no-trim"):
        lab.load({"t.csv": table}, header=header)


def test_a_row_that_is_left_out_says_nothing_of_a_list(lab):
    table = "a.wav, hello\nb.wav, it cost 1,000\nc.wav, or 2,000\n"
    assert texts(lab.load({"t.csv": table}, audio=False)) == ["hello"]


@pytest.mark.parametrize("cells", [(" 31", " ", ""), (" true", " False", " true")])
def test_spaces_before_booleans_or_a_few_numbers_need_no_option(lab, cells):
    table = "id,text,n\n" + "".join(f"{id}, hi,{cell}\n" for id, cell in zip("abc", cells, strict=True))
    assert texts(lab.load({"t.csv": table})) == ["hi"] * 3


def test_spaces_are_not_kept_unasked_before_an_id_of_any_name(lab):
    table = "text,path,note\nhi, a, x\nyo,b,y\nno,c,z\n"
    with pytest.raises(InvalidInput, match="--trim or --no-trim"):
        lab.load({"t.csv": table}, audio=False)


@pytest.mark.parametrize(
    "table",
    [
        "ID,Speaker ID,Text\na, s1, hi\n",
        "id,text,day\na, hi, 2024-01-02\n",
        "id,text,at\na, hi, 2024-01-02 03:04:05+01:00\n",
        "id;text;n\na; hi; 1,5\n",
    ],
)
def test_nor_do_spaces_before_speakers_dates_or_decimal_commas(lab, table):
    assert texts(lab.load({"t.csv": table}, types={"n": "text"} if ";" in table else {})) == ["hi"]


def test_a_speaker_with_no_space_trims_no_transcript(lab):
    head = "id,speaker,text,translation\na,, Ja, Yes\n"
    stops(lab, {"t.csv": head}, "--trim or --no-trim")
    assert texts(lab.load({"t.csv": head + "b,s, Ja, Yes\nc,s, Ja, Yes\n"})) == [" Ja"] * 3
