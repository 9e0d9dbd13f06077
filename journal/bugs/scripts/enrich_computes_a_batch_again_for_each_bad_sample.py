"""`fn` raises on one sample in a hundred, and the command computes a whole sound batch again each time.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has no bad sample.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

MODEL = f"""
def run(rows):
    if {"--control" not in sys.argv} and set(map(int, rows["id"].to_pylist())) & set(range(1050, 10000, 100)):
        raise ValueError("corrupt clip")
    with open("calls", "a") as calls:
        print(len(rows), file=calls)
    return dict(id=rows["id"], k=[1] * len(rows))
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "model.py").write_text(MODEL)
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": list(map(str, range(10000)))})
    arguments = "enrich main --producer=p --keys=k --fn=model:run --store=store"
    subprocess.run(
        [Path(sys.executable).with_name("hedgerow"), *arguments.split()], cwd=folder, capture_output=True
    )
    if (done := store.snapshot("main").count("p/k")) < 9910:
        sys.exit(2)
    computed = sum(map(int, Path(folder, "calls").read_text().split()))
print(f"fn computed {computed} rows for {done} values")
sys.exit(int(computed > 2 * done))
