"""Run by torchrun. Each rank stops and resumes a few loaders, and writes down what came of it."""

import json
import os
import sys
from pathlib import Path

import torch.distributed
from loader_shapes import moved
from test_lightning_defaults import Killed, Wrapper
from test_lightning_loaders import fit
from test_lightning_stops import StatefulLoader
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import IterableDataset, MapDataset, unchecked

folder, rank = Path(sys.argv[1]), int(os.environ["RANK"])
pin = hedgerow.connect(folder / "store").snapshot("main")


ROWS = MapDataset(pin, ["n"])
# Lightning makes the last two anew, with a sampler for each rank.
sampled, counted = DataLoader(ROWS, 2, shuffle=True), unchecked(StatefulLoader(ROWS, 2))


def own_rows(where):
    return lambda *_: DataLoader(IterableDataset(pin, ["n"], where=where, shard=(0, 1), batch_size=2), None)


def seeking(epoch, steps):
    return unchecked(Wrapper(moved(pin, epoch, 2 * steps, batch_size=2)))


def die_before_a_step(hook):
    """So that no rank waits for the gradients of one that was refused."""
    if hook == "training_step":
        raise Killed


def run(make, name=None, stop=None, **options):
    try:
        return fit(make, name and folder / name, stop, (rank, 2), devices=2, strategy="ddp", **options)
    except hedgerow.InvalidInput as refusal:
        return [str(refusal)]
    finally:
        torch.distributed.barrier()


cases = {
    "plain": (own_rows(["n < 8", "n >= 8"][rank]), 2),
    "seek": (seeking, 2),
    "sampler": (lambda *_: sampled, "end"),
    "state": (lambda *_: counted, 6),
}
found = {name: run(make, name, stop) + run(make, name) == run(make) for name, (make, stop) in cases.items()}
found["other rows"] = run(own_rows("n < 8"), "plain", hook=die_before_a_step)
(folder / f"{rank}.json").write_text(json.dumps(found))
torch.distributed.destroy_process_group()
