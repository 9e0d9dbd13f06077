"""One of everything that a program may pickle. Run under a release, it writes that release's fixture:

python tests/client/pickle_story.py tests/client/fixtures/pickles-0.8.0.tar.gz
"""

import contextlib
import json
import pickle
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

import hedgerow


def raised(call):
    try:
        call()
    except hedgerow.HedgerowError as error:
        return error


def fill(store):
    for name, rows in ("main", 300), ("small", 40):
        seconds = 1 + np.arange(rows) * 7919 % 2901 / 100
        store.create_branch(name).import_rows(
            {"id": [f"{name}{n}" for n in range(rows)], "duration": seconds}
        )


def plain_things(store, folder):
    main, other = store.branch("main"), store.create_branch("other", "main")
    commit = main.attach("p", {"id": ["main0"], "k": [1]})
    other.attach("p", {"id": ["main0"], "k": [2]})
    scanned, listed = store.snapshot("main"), store.snapshot("main")
    scanned.scan(where="duration > 20", shuffle=1).read_all()  # Each now holds all that it caches.
    listed.count(where=pc.field("id").isin(["main1"]))
    return {
        "store": store,
        "branch": main,
        "scanned": scanned,
        "listed": listed,
        "arrow": scanned.to_dataset(),
        "filtered arrow": scanned.to_dataset().filter(pc.field("duration") > 20),
        "commit": commit,
        "refs": store.refs(),
        "history": store.history("main", "main0"),
        "report": hedgerow.EnrichmentReport(3, 2, 1),
        "checked": store.check(),
        "collected": store.gc(),
        "copied": store.backup(folder / "backup"),
        "conflict": raised(lambda: store.merge("other", "main")),
        "not found": raised(lambda: store.snapshot("none")),
        "unavailable": hedgerow.Unavailable("late", "op-1"),
        "failed": hedgerow.EnrichmentFailed("bad", 1, {"a": "why"}, hedgerow.EnrichmentReport(3, 2)),
    }


def loaders(store):
    from hedgerow.torch import Batches, IterableDataset, MapDataset

    pin = store.snapshot("main")
    mix = [(pin, 0.6), (store.snapshot("small"), 0.4)]
    made = {
        "by size": Batches(mix, ["id"], batch_size=7, shuffle=3, shard=(1, 2), even=True),
        "by duration": Batches(pin, ["id"], max_duration=100, batch_size=9),
        "mix": Batches(mix, ["id"], max_duration=100),
        "stream": IterableDataset(pin, ["id"], where="duration > 20", shuffle=5),
        "map": MapDataset(pin, ["id"], where="duration > 20"),
    }
    for name in "by size", "by duration", "mix":
        made[name].seek(2, 6)
    made["stream"].set_epoch(1, 10, layout=(1, 0))
    return made


def ids_of(loader):
    return [item["id"] for item in loader]


def main(archive):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        store = hedgerow.connect(folder / "store")
        fill(store)
        things, datasets = plain_things(store, folder), loaders(store)
        for file, saved in ("plain", things), ("loaders", datasets):
            (folder / f"{file}.pickle").write_bytes(pickle.dumps(saved, 2))  # As `torch.save` does.
        facts = {"store": str(folder / "store"), "digest": things["scanned"].digest()}
        facts |= {"commit": things["commit"].id, "ids": {name: ids_of(it) for name, it in datasets.items()}}
        (folder / "facts.json").write_text(json.dumps(facts))
        with tarfile.open(archive, "w:gz") as tar, contextlib.chdir(folder):
            for member in "store", "plain.pickle", "loaders.pickle", "facts.json":
                tar.add(member, filter=lambda it: None if it.name == "store/writer" else it)  # Not our lock.


if __name__ == "__main__":
    main(sys.argv[1])
