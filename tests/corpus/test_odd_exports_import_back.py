"""Exports at the limits come back too."""

import pytest
from corpora import wav

from hedgerow.corpus import export_snapshot

pytestmark = pytest.mark.parametrize("format", ["parquet", "webdataset", "lhotse", "nemo"])


def test_keys_whose_whole_names_are_longer_than_a_columns_may_be(lab, format):
    (main := lab.store.create_branch("main")).import_rows({"id": ["a"], "payload": [wav()]})
    main.attach("p" * 120, {"id": ["a"], "é" * 60 + "1": [1], "é" * 60 + "2": [2]})
    export_snapshot(lab.store.snapshot("main"), lab.folder, format)
    for replace in False, False, True:
        row = lab.load({}, into="back", replace=replace)["a"]
        assert sorted(cell for name, cell in row.items() if name.startswith("p" * 120)) == [1, 2]
    assert lab.report.added == lab.report.left_out == 0


def test_one_of_no_rows(lab, format):
    lab.store.create_branch("main").import_rows({"id": ["a"], "payload": [wav()], "n": [1]})
    export_snapshot(lab.store.snapshot("main"), lab.folder, format, where="n == 2")
    assert lab.load({}, into="back") == {}
    assert not lab.complaints()
