"""Enrich retries on inputs that fn has changed.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import sys
import tempfile
import traceback

import torch

import hedgerow

CONTROL = "--control" in sys.argv


def fn(rows):
    halves = []
    for chunk in rows["level"].chunks:
        halves += torch.from_dlpack(chunk).mul_(0.5).tolist()
    if "utt-50" in rows["id"].to_pylist() and not CONTROL:
        raise ValueError("a damaged clip")
    return {"id": rows["id"], "half": halves}


def is_right():
    store = hedgerow.connect("store")
    levels = {f"utt-{at}": float(at) for at in range(60)}
    store.create_branch("main").import_rows({"id": list(levels), "level": list(levels.values())})
    with contextlib.suppress(hedgerow.EnrichmentFailed):
        store.enrich("main", "gain", ["half"], fn)
    rows = store.snapshot("main").head(60, where="field('gain/half') is not None").to_pylist()
    wrong = [row for row in rows if row["gain/half"] != row["level"] / 2]
    print(f"{len(wrong)} of {len(rows)} values are wrong: {wrong[:2]}")
    assert len(rows) >= 59
    return not wrong


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
