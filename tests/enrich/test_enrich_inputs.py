"""A row is computed only once it has the keys that `columns` names."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import EnrichmentReport, NotFound


def double(rows):
    return pa.table({"id": rows["id"], "twice": pc.multiply(rows["vad/seconds"], 2.0)})


@pytest.fixture
def main(store, n):
    branch = store.create_branch(n.main)
    branch.import_rows({"id": list("abcd"), "lang": ["en", "en", "en", "fr"]})
    return branch


def enrich(store, n, columns=("vad/seconds",), **options):
    return store.enrich(n.main, "rate", ["twice"], double, columns, **options)


def missing(store, n):
    return store.snapshot(n.main).missing("rate", "twice").read_all()["id"].to_pylist()


def test_rows_without_their_input_stay_missing_and_a_null_is_an_input(store, n, main):
    main.attach("vad", {"id": ["a", "b"], "seconds": [1.0, None]})
    assert enrich(store, n) == EnrichmentReport(2, 2, skipped=2)
    assert missing(store, n) == ["c", "d"]
    assert enrich(store, n) == EnrichmentReport(0, 0, skipped=2)
    main.attach("vad", {"id": ["c", "d"], "seconds": [3.0, 4.0]})
    assert enrich(store, n) == EnrichmentReport(2, 2, skipped=0)
    assert store.snapshot(n.main).get(list("abcd"))["rate/twice"].to_pylist() == [2.0, None, 6.0, 8.0]


def test_every_named_key_is_needed_and_only_rows_that_pass_are_counted(store, n, main):
    main.attach("vad", {"id": ["a", "b"], "seconds": [1.0, 2.0]})
    main.attach("asr", {"id": ["b", "c"], "text": ["x", "y"]})
    report = enrich(store, n, ["vad/seconds", "asr/text"], where=pc.field("lang") == "en")
    assert (report, missing(store, n)) == (EnrichmentReport(1, 1, skipped=2), ["a", "c", "d"])


def test_keys_that_are_not_named_or_are_being_computed_are_not_needed(store, n, main):
    main.attach("vad", {"id": ["a", "b"], "seconds": [1.0, 2.0]})
    main.attach("rate", {"id": ["a"], "twice": [2.0]})
    assert enrich(store, n, ["vad/seconds", "rate/twice"]) == EnrichmentReport(1, 1, skipped=2)
    report = store.enrich(
        n.main, "rate", ["twice"], lambda rows: {"id": rows["id"], "twice": [0.0] * len(rows)}
    )
    assert report == EnrichmentReport(2, 2)


def test_a_key_that_no_row_has_is_refused(store, n, main):
    with pytest.raises(NotFound, match="vad/seconds"):
        enrich(store, n)
    assert missing(store, n) == list("abcd")


def test_a_worker_that_starts_after_an_input_came_computes_it(store, n, main):
    """The run that it joins surveyed the same rows before that."""
    main.attach("vad", {"id": ["a"], "seconds": [1.0]})
    late = []

    def first(rows):
        if not late:
            main.attach("vad", {"id": ["b"], "seconds": [2.0]})
            late.append(pool.submit(enrich, store, n))
            while not late[0].done() and not any(
                r.trunk == n.main and r.workers > 1 for r in store.enrichments()
            ):
                pass
        return double(rows)

    with ThreadPoolExecutor(1) as pool:
        store.enrich(n.main, "rate", ["twice"], first, ["vad/seconds"])
    assert (late[0].result().skipped, missing(store, n)) == (2, ["c", "d"])
