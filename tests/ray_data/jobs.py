"""Jobs on a local Ray. `test_ray_data.py` runs this where there is no network but loopback."""

import os
import signal
import socket
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
import ray

import hedgerow
import hedgerow.ray
from hedgerow.cluster import local
from hedgerow.ray.sink import Hedgerow

ROWS = 3050
IDS = [f"u{number}" for number in range(ROWS)]


def reads(store):
    pin = store.snapshot("main")
    whole = hedgerow.ray.read(pin, override_num_blocks=7)
    assert whole.count() == ROWS
    assert sorted(whole.take_all(), key=lambda row: row["n"]) == pin.scan().read_all().to_pylist()
    some = hedgerow.ray.read(pin, ["id"], where="n < 3 or n > 3047", override_num_blocks=9)
    assert sorted(row["id"] for row in some.take_all()) == ["u0", "u1", "u2", "u3048", "u3049"]
    assert some.columns() == ["id"]
    assert hedgerow.ray.read(pin, where="n < 0").take_all() == []
    with pytest.raises(hedgerow.NotFound):
        hedgerow.ray.read(pin, ["absent"])


def embed(batch):
    """As a GPU's, its results differ from run to run."""
    return {"id": batch["id"], "vector": np.random.default_rng().random((len(batch["id"]), 4), np.float32)}


def outlives_a_worker(store, died):
    class Dying(Hedgerow):
        def write(self, blocks, context):
            counts = super().write(blocks, context)
            if context.task_idx == 2 and not died.exists():
                died.write_text(store.snapshot("job").id)
                os.kill(os.getpid(), signal.SIGKILL)
            return counts

    job = store.create_branch("job", source="main")
    vectors = hedgerow.ray.read(store.snapshot("main"), ["id"], override_num_blocks=6).map_batches(embed)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(hedgerow.ray.sink, "Hedgerow", Dying)
        counts = hedgerow.ray.attach(vectors, job, "voice")

    now, then = store.snapshot("job"), store.snapshot(died.read_text())
    assert now.count("voice/vector") == counts.added + counts.suppressed == ROWS > counts.added
    assert now.schema.field("voice/vector").type == pa.list_(pa.float32(), 4)
    first = then.scan(["id", "voice/vector"], where="field('voice/vector') is not None").read_all()
    assert now.get(first["id"], first.column_names) == first

    with pytest.raises(hedgerow.Conflict) as refused:
        hedgerow.ray.attach(vectors, job, "voice")
    assert set(refused.value.cells["key"].to_pylist()) == {"vector"}
    assert store.snapshot("job").digest() == now.digest()


if __name__ == "__main__":
    assert [name for _, name in socket.if_nameindex() if name == "lo" or name.startswith("e")] == ["lo"]
    folder = Path.cwd()
    if sys.argv[1] == "cluster":
        described = local.up(folder / "cluster", 1, cores=1)
        os.environ["HEDGEROW_TOKEN"] = described["token"]
        store = hedgerow.connect(described["url"])
    else:
        store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows(
        {"id": IDS, "payload": [it.encode() for it in IDS], "n": range(ROWS)}
    )
    ray.init(num_cpus=2, include_dashboard=False, object_store_memory=100 << 20, _node_ip_address="127.0.0.1")
    reads(store)
    outlives_a_worker(store, folder / "died")
    ray.shutdown()
