"""Known issues. Each import is refused, and writes nothing."""

import pytest

from hedgerow import InvalidInput
from hedgerow.corpus import export_snapshot

pytestmark = pytest.mark.xfail(strict=True, raises=InvalidInput, reason="the importer refuses it")


def test_a_key_whose_whole_name_is_longer_than_a_columns_may_be(lab):
    (main := lab.store.create_branch("main")).import_rows({"id": ["a"]})
    main.attach("p" * 120, {"id": ["a"], "k" * 120: [1]})
    export_snapshot(lab.store.snapshot("main"), lab.folder)
    assert list(lab.load({}, into="back")["a"].values()) == [1]


def test_an_empty_webdataset(lab):
    export_snapshot(lab.store.snapshot(lab.store.create_branch("main").name), lab.folder, "webdataset")
    assert lab.load({}, into="back") == {}
