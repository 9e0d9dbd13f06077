"""`fn` raises on one corrupt clip, and on any batch of one row, as after `squeeze()`. Its whole batch is given up.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. The control takes single rows.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

MODEL = f"""
import numpy as np

def run(rows):
    if "clip100" in rows["id"].to_pylist():
        raise ValueError("corrupt clip")
    scores = np.ones((len(rows), 1)).squeeze({"1" if "--control" in sys.argv else ""})
    return dict(id=rows["id"], k=list(scores))
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(MODEL)
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": [f"clip{row}" for row in range(256)]})
    arguments = "enrich main --producer=p --keys=k --fn=model:run --batch-size=64 --store=store"
    counts = []
    for _ in range(2):
        subprocess.run(
            [Path(sys.executable).with_name("hedgerow"), *arguments.split()], cwd=folder, capture_output=True
        )
        counts.append(store.snapshot("main").count("p/k"))
print(f"of 255 sound samples, {counts} have the key after each run")
sys.exit(int(counts[-1] < 254) if counts[0] else 2)
