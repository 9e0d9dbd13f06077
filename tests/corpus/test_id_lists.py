"""What --ids-file reads."""

import io

import pytest

from hedgerow import NotFound
from hedgerow.cli.id_lists import with_ids


def read(text, known=("007", "b c", "x,y", " z", "key")):
    def act(ids):
        if unknown := set(ids) - set(known):
            raise NotFound(f"no {min(unknown)!r}")
        return ids

    file = io.StringIO(text)
    file.name = "ids.txt"
    return with_ids([], file, act)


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
