"""`missing` guesses where the gaps are, and is right whether or not the guess is."""

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.session import Session
from hedgerow.service import messages

ROWS, SEGMENT = 120_000, 3000
IDS = pa.array([f"s{n}" for n in range(ROWS)])


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("missing"))
    main = store.create_branch("main")
    for start in range(0, ROWS, SEGMENT):
        main.import_rows(pa.table({"id": IDS.slice(start, SEGMENT)}))
    return store


@pytest.mark.parametrize(
    ("gaps", "is_guessed"),
    [
        (np.r_[ROWS - 500 : ROWS], True),
        (np.r_[100:1200, 5999:6001, 70_001:71_025], True),
        (np.r_[9000:9001, ROWS - 700 : ROWS - 20], True),
        (np.r_[100:1200, 30_007], False),
        (np.r_[5:ROWS:1000], False),
        (np.r_[0:ROWS:SEGMENT], False),
        (np.r_[20_000:90_000], False),
    ],
)
def test_every_gap_is_found_in_order(loaded, monkeypatch, gaps, is_guessed):
    producer = f"p{len(gaps)}"
    have = IDS.take(np.setdiff1d(np.arange(ROWS), gaps))
    loaded.branch("main").attach(producer, pa.table({"id": have, "k": np.ones(len(have))}))
    searched, exchange = [], Session.exchange

    def noting(session, request, data=None):
        if isinstance(request, messages.MissingIn):
            searched.extend(stop - start for _, start, stop, _ in request.pieces)
        return exchange(session, request, data)

    monkeypatch.setattr(Session, "exchange", noting)
    assert (
        loaded.snapshot("main").missing(producer, "k").read_all()["id"].to_pylist()
        == IDS.take(gaps).to_pylist()
    )
    assert (sum(searched) < ROWS // 4) == is_guessed


def test_more_ids_than_one_request_takes_are_asked_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr("hedgerow.api.limits.MAX_READ_ROWS", 3)
    store = hedgerow.connect(str(tmp_path / "store"))
    branch = store.create_branch("main")
    branch.import_rows({"id": list("abcdefgh")})
    branch.attach("p", {"id": list("bg"), "k": [1, 2]})
    assert store.snapshot("main").missing("p", "k", list("hgfedcb")).read_all()["id"].to_pylist() == list(
        "hfedc"
    )
