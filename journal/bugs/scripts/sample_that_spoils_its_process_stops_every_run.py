"""One sample leaves its process unable to compute, as a GPU's failed assertion does. No run of `enrich` gets past it.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. With `--control` the process recovers.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

MODEL = f"""
is_spoilt = False

def run(rows):
    global is_spoilt
    is_spoilt = "clip100" in rows["id"].to_pylist() or (is_spoilt and {"--control" not in sys.argv})
    if is_spoilt:
        raise RuntimeError("CUDA error: device-side assert triggered")
    return dict(id=rows["id"], k=[1] * len(rows))
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(MODEL)
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": [f"clip{row}" for row in range(2000)]})
    arguments = "enrich main --producer=p --keys=k --fn=model:run --batch-size=16 --store=store"
    counts = []
    for _ in range(4):
        subprocess.run(
            [Path(sys.executable).with_name("hedgerow"), *arguments.split()], cwd=folder, capture_output=True
        )
        counts.append(store.snapshot("main").count("p/k"))
print(f"of 1,999 sound samples, {counts} have the key after each run")
sys.exit(int(counts[-1] < 1900) if counts[0] else 2)
