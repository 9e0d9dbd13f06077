"""A set has another order in each process, so the order of `isin`'s values must not tell two calls apart."""

import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import OpIdReused
from hedgerow.client.enrich import worker
from hedgerow.filters import steps


def among(*langs, ids="abc"):
    return pc.field("lang").isin(list(langs)) & pc.field("id").isin(list(ids))


def test_a_pin_is_replayed_in_any_order(store, n, main):
    first = store.pin(n.main, n.split, where=among("fr", "en", None), op_id=n.op)

    for where in among(None, "en", "fr", ids="cab"), among("en", "fr", "en", None):
        assert store.pin(n.main, n.split, where=where, op_id=n.op).id == first.id
    for where in among("fr", "en"), among("fr", "en", None, ids="ab"):
        with pytest.raises(OpIdReused):
            store.pin(n.main, n.split, where=where, op_id=n.op)


def test_a_pin_that_an_earlier_release_recorded_in_its_own_order_is_replayed(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a", "b"], "lang": ["en", "fr"]})
    with monkeypatch.context() as earlier:
        earlier.setattr(steps, "in_order", lambda encoded: encoded)
        first = store.pin("main", "split", where=among("fr", "en"), op_id="op")

    assert store.pin("main", "split", where=among("fr", "en"), op_id="op").id == first.id


def test_workers_ask_for_one_run_in_any_order(store, n, main, monkeypatch):
    jobs = []
    monkeypatch.setattr(
        worker._Worker, "__init__", lambda self, snapshot, order, job, start: jobs.append(job)
    )
    monkeypatch.setattr(worker._Worker, "run", lambda self: None)
    unusual = [pc.utf8_reverse(pc.field("lang")) == text for text in ("ne", "rf")]

    for where in among("en", "fr"), among("fr", "en", ids="cba"), among("fr"), *unusual:
        store.enrich(n.main, "p", ["k"], lambda rows: rows, where=where)

    assert jobs[0] == jobs[1]
    assert len({job.where for job in jobs}) == 4
