"""`fn` writes a file for each sample, and overwrites none. One bad clip makes `hedgerow enrich` give up sound ones.

Exits with 1 while the bug shows. `--control` lets `fn` overwrite.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

FN = """
def features(rows):
    ids = rows["id"].to_pylist()
    if "clip-23" in ids:
        raise ValueError("a corrupt clip")
    for each in ids:
        open(each + ".npy", {mode!r}).close()
    return dict(id=ids, file=[each + ".npy" for each in ids])
"""

with tempfile.TemporaryDirectory() as top:
    Path(top, "job.py").write_text(FN.format(mode="w" if "--control" in sys.argv else "x"))
    store = hedgerow.connect(f"{top}/store")
    store.create_branch("main").import_rows({"id": [f"clip-{number}" for number in range(32)]})
    options = "--store ./store --producer p --keys file --fn job:features --batch-size 8"
    command = [Path(sys.executable).with_name("hedgerow"), "enrich", "main", *options.split()]
    said = subprocess.run(command, cwd=top, capture_output=True, text=True, timeout=600).stderr
    missing = store.snapshot("main").missing("p", "file").read_all()["id"].to_pylist()
    print(f"{said.count('A worker died')} workers died, and these are missing: {missing}")
    sys.exit(0 if missing == ["clip-23"] else 2 if len(missing) == 32 else 1)
