"""The work of `log(id=)` for a merge does not grow with the keys that the merge left alone."""

from unittest.mock import patch

import hedgerow
from hedgerow.engine.cells import value_revisions


def test_it_reads_only_the_keys_that_each_merge_touched(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"]})
    merges = []
    for number in range(12):
        store.create_branch(f"b{number}", "main").attach(f"p{number % 2}", {"id": ["a"], f"k{number}": [1]})
        merges.append(store.merge(f"b{number}", "main").id)
    with patch.object(value_revisions, "names_at", wraps=value_revisions.names_at) as reads:
        assert [each.id for each in store.log("main", id="a")][:-1] == merges[::-1]
    assert reads.call_count <= len(merges)
