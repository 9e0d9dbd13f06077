"""A run gives up on a sample that spoils its process. Every later run starts with that sample.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` removes the sample in between.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

MODEL = """
is_spoilt = False

def run(rows):
    global is_spoilt
    is_spoilt |= "clip20" in rows["id"].to_pylist()
    if is_spoilt:
        raise RuntimeError("CUDA error: device-side assert triggered")
    return dict(id=rows["id"], k=[1] * len(rows))
"""


def enrich():
    arguments = "enrich main --producer=p --keys=k --fn=model:run --batch-size=16 --store=store"
    subprocess.run(
        [Path(sys.executable).with_name("hedgerow"), *arguments.split()], cwd=folder, capture_output=True
    )
    return store.snapshot("main").count("p/k")


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(MODEL)
    store = hedgerow.connect(f"{folder}/store")
    main = store.create_branch("main")
    main.import_rows({"id": [f"clip{row}" for row in range(200)]})
    if enrich() < 150:
        sys.exit(2)
    if "--control" in sys.argv:
        main.remove(["clip20"])
    main.import_rows({"id": [f"new{row}" for row in range(500)]})
    counts = [enrich() for _ in range(3)]
print(f"of 699 sound samples, {counts} have the key after each later run")
sys.exit(int(counts[-1] < 650))
