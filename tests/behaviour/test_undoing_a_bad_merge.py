"""One revert undoes an old merge on a busy trunk, for good. `benchmarks/undoing.py` tells it with 500 merges."""

from benchmarks.undoing import story


def test_it_stays_undone_when_older_branches_merge(store, n):
    seen = story(store, n.prefix, merges=40)
    del seen["revert seconds"]
    assert seen == {
        "revert counts": (500, 100 + 500),
        "suppressed": 4 * (100 + 1000) + 4 * 100,
        "rows lost or left": 0,
        "texts are as before": True,
        "columns": ["id", "payload", "asr/text", "vad/seconds"],
        "texts": 500,
    }
