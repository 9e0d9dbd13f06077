"""With persistent workers, choosing the next epoch just after a pass began makes that pass repeat and skip rows.

It is a race, tried 1,000 times. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
`--control` chooses the epoch after the pass.
"""

import sys
import tempfile

from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches

with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": list(map(str, range(40)))})
    batches = Batches(store.pin("main", "run"), ["id"], batch_size=10)
    loader = DataLoader(batches, batch_size=None, num_workers=4, persistent_workers=True)
    for epoch in range(1000):
        begun = iter(loader)
        if "--control" not in sys.argv:
            batches.seek(epoch + 1)
        seen = {sample for batch in begun for sample in batch["id"]}
        batches.seek(epoch + 1)
        if len(seen) < 40:
            break
print(f"epoch {epoch} had {len(seen)} of the 40 rows")
sys.exit(int(len(seen) < 40))
