"""Run by torchrun. Each rank stops and resumes a few loaders, and writes down what came of it."""

import json
import os
import sys
from pathlib import Path

import torch.distributed
from test_composed_loaders import moved
from test_lightning_defaults import Killed, Wrapper
from test_lightning_loaders import fit
from test_states_across_epochs import Sized

import hedgerow

folder, rank = Path(sys.argv[1]), int(os.environ["RANK"])
pin = hedgerow.connect(folder / "store").snapshot("main")


def own_rows(*_):
    (loader := Sized(pin)).at = 8 * rank
    return loader


def seeking(error):
    return lambda epoch, steps: Wrapper(moved(pin, epoch, steps and 2 * (steps + error * rank), batch_size=2))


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


found = {
    name: run(make, name, stop) + run(make, name) == run(make)
    for name, make, stop in [("state", own_rows, 2), ("end", own_rows, "end"), ("seek", seeking(0), 2)]
}
found["wrong seek"] = run(seeking(1), "seek", hook=die_before_a_step)
(folder / f"{rank}.json").write_text(json.dumps(found))
torch.distributed.destroy_process_group()
