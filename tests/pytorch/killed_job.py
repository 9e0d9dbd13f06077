"""One rank of a job that resumes from its checkpoint: `killed_job.py FOLDER WORKERS [STEP AT WHICH TO DIE]`."""

import json
import os
import signal
import sys
from pathlib import Path

import torch.distributed as dist
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches

folder, workers, *fatal = Path(sys.argv[1]), *map(int, sys.argv[2:])
checkpoint = folder / "checkpoint.json"
batches = Batches(hedgerow.connect(folder / "store").snapshot("run"), ["n"], max_duration=200)
dist.init_process_group("gloo")
taken = json.loads(checkpoint.read_text()) if checkpoint.exists() else []
batches.seek(1, done=len(taken))
loader = iter(DataLoader(batches, batch_size=None, num_workers=workers))
for step in range(sys.maxsize):
    batch, together = next(loader, None), [None] * dist.get_world_size()
    if step in fatal and dist.get_rank() == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    dist.all_gather_object(together, batch and batch["n"].tolist())
    taken += filter(None, together)
    if dist.get_rank() == 0 and (step % 7 == 0 or not all(together)):
        checkpoint.write_text(json.dumps(taken))
    if not all(together):
        break
dist.destroy_process_group()
