"""What --ids-file reads."""

import io

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import NotFound, cli
from hedgerow.cli.undo import with_ids


def read(text, known=("007", "b c", "x,y", " z", "key")):
    def act(ids):
        if unknown := set(ids) - set(known):
            raise NotFound(f"no {min(unknown)!r}")
        return ids

    file = io.StringIO(text)
    file.name = "ids.txt"
    return with_ids([], file, known.__contains__, act)


@pytest.mark.parametrize(
    "text",
    [
        "007\r\n\r\nb c",
        "007 \n\tb c\n \n".replace("\t", "  "),
        '"007"\n"b c"\n',
        "007,\nb c,\n",
        "id\n007\nb c\n",
        'reason,Sample ID\n"late, twice",007\n,\nnone,b c\n',
        "ID;why\n007;a,b\nb c;\n",
        'why\tutt_id\nsaid "no\t007\n\tb c\n',
        '["007",\n "b c"]',
        '{"id": "007", "n": 1}\n{"id": "b c"}\n',
    ],
)
def test_a_list_reads_the_same_however_it_was_saved(text):
    assert read(text) == ["007", "b c"]


def test_lines_that_are_ids_are_taken_as_they_stand():
    assert read("key\nx,y\n z\n") == ["key", "x,y", " z"]
    assert read("") == []


@pytest.mark.parametrize(
    "text", ["007,b c\n", "name,why\n007,x\n", "why,id\nx\n", "[007", '{"n": 1}', "008\n"]
)
def test_what_is_unclear_is_refused_with_the_forms_that_are_read(text):
    with pytest.raises(NotFound, match="an id on each line"):
        read(text)


def test_stray_quotes_in_a_table_of_tabs_are_text():
    assert read('why\tid\n"Come in.\t007\nIt is cold.\tkey\nGo."\tb c\n') == ["007", "key", "b c"]


def test_a_cell_that_is_an_id_is_not_trimmed():
    assert read("why\tid\nx\t z\n", known=("z", " z")) == [" z"]


@pytest.mark.parametrize("command", [["remove"], ["detach", "p"]])
def test_a_table_goes_with_an_op_id_and_can_be_run_again(tmp_path, command):
    store = hedgerow.connect(tmp_path / "store")
    main = store.create_branch("main")
    main.import_rows({"id": ["a", "b"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    arguments = [
        *command,
        "--ids-file",
        "-",
        "--from",
        "main",
        "--op-id",
        "once",
        "--store",
        store.session.target,
    ]
    first, again = (CliRunner().invoke(cli.main, arguments, input="id,why\na,withdrawn\n") for _ in range(2))
    assert (first.exit_code, again.exit_code, again.output) == (0, 0, first.output)
    assert store.snapshot("main").count("p/k") == 1
