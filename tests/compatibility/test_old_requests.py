"""Each way in which a client of 0.8.0 sets a request's switches reaches the question that it meant."""

import pyarrow as pa
import pytest

from hedgerow.service import questions
from hedgerow.service.old_requests import KeptOut, ListRemoved, NameCells, converted

IDS, NAMES = pa.table({"id": ["a"]}), pa.table({"id": ["a"], "content": [b"c"], "payload": [b"p"]})


@pytest.mark.parametrize(
    ("old", "data", "new"),
    [
        (ListRemoved("c"), IDS, questions.FindRemoved("c")),
        (ListRemoved("c", withdrawn=True), IDS, questions.FindWithdrawn("c")),
        (ListRemoved("c", withdrawn=True, with_shown=True), IDS, questions.FindWithdrawn("c", True)),
        (ListRemoved("c", withdrawn=True, named=True), IDS, questions.NameWithdrawals("c")),
        (ListRemoved("c", after=0), IDS, questions.PageRemoved("c")),
        (ListRemoved("c", after=7, with_shown=True), IDS, questions.PageRemoved("c", 7, True)),
        (ListRemoved("c", after=7, detached_since="d"), IDS, questions.PageDetached("c", "d", 7)),
        (NameCells("c", "p", "k", True), IDS, questions.NameShown("c", "p", "k", True)),
        (NameCells("c", all_values=True), IDS, questions.NameValues("c")),
        (NameCells("c", all_values=True, detaches=True), IDS, questions.NameDetaches("c")),
        (KeptOut("c", "p", "k"), IDS, questions.FindRevised("c", "p", "k")),
        (KeptOut("c", "p", "k", True), NAMES, questions.FindKeptOut("c", "p", "k", True)),
    ],
)
def test_an_old_request_becomes_the_one_that_asks_its_question(old, data, new):
    assert converted(old, data) == new
