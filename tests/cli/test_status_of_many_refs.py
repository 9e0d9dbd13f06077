"""`status` finds the trunks without listing every job's branch."""

import hedgerow
from hedgerow.cli.status import _trunks
from hedgerow.engine.branching import naming


def test_it_leaps_over_each_prefix_and_misses_no_trunk(tmp_path, monkeypatch):
    store, pages, list_refs = hedgerow.connect(tmp_path), [], naming.list_refs
    trunks = ["a", "job", "job-2", "job0", "main", "é"]
    for name in *trunks, *(f"job/{number}" for number in range(20)), "job/~", "job/é", "job/ü", "z/z":
        store.create_branch(name)
    store.pin("main", "b")
    monkeypatch.setattr(naming, "PAGE", 2)
    monkeypatch.setattr(naming, "list_refs", lambda *given: pages.append(given) or list_refs(*given))
    assert list(_trunks(store)) == trunks and len(pages) <= 8
