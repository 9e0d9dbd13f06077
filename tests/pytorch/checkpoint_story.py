"""Checkpoints of plain loaders. Run under a release, it writes that release's fixture:

python tests/pytorch/checkpoint_story.py tests/pytorch/fixtures/checkpoints-0.8.0.tar.gz
"""

import contextlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from test_lightning_defaults import DATASETS, LOADERS, ROWS, fit

import hedgerow

STOPS = {
    "inside": ("on_train_batch_end", 7),
    "last step": ("on_train_batch_end", 5),
    "end": ("on_train_epoch_end", 0),
}
CASES = {
    f"{dataset}, {loader}, {stop}": (dataset, loader, stop)
    for dataset, loader in [
        ("by size", "plain"),
        ("by size", "workers"),
        ("by duration", "plain"),
        ("rows", "bare"),
    ]
    for stop in STOPS
}


def steps(folder, case, is_stopped):
    dataset, loader, stop = CASES[case]
    made = LOADERS[loader](DATASETS[dataset](hedgerow.connect(folder / "store").snapshot("run")))
    return fit(lambda: made, folder / "checkpoints" / case, STOPS[stop] if is_stopped else None)


def main(archive):
    with tempfile.TemporaryDirectory() as name:
        store = hedgerow.connect((folder := Path(name)) / "store")
        rows = {"id": list(map(str, range(ROWS))), "n": range(ROWS), "duration": [1.0] * ROWS}
        store.create_branch("main").import_rows(rows)
        store.pin("main", "run")
        (folder / "steps.json").write_text(json.dumps({case: steps(folder, case, True) for case in CASES}))
        with tarfile.open(archive, "w:gz") as tar, contextlib.chdir(folder):
            for member in "store", "checkpoints", "steps.json":
                tar.add(member, filter=lambda it: None if it.name == "store/writer" else it)  # Not our lock.


if __name__ == "__main__":
    main(sys.argv[1])
