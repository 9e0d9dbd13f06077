"""A name is redacted in a cut's supervisions. A write of its `text` is reverted, and the cut then gets a `split`.

The control leaves out the last step.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

import hedgerow


def said(text):
    one = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0, "channel": [0], "text": text}
    return [one | {"speaker": "x", "language": "en", "gender": "f", "alignment": None, "custom": None}]


def write(**cells):
    return main.import_rows({"id": ["a"]} | {name: [it] for name, it in cells.items()}, replace=True)


found = []
for text in "I am NAME", "i am name":
    with tempfile.TemporaryDirectory() as folder:
        store = hedgerow.connect(f"{folder}/store")
        main = store.create_branch("main")
        write(text="I am Zelda", supervisions=said("I am Zelda"))
        write(supervisions=said("I am NAME"))
        store.revert(write(text=text).id, "main")
        if "--control" not in sys.argv:
            write(split="train")
        command = ["export", "main", "out", "--format", "parquet", "--store", "./store"]
        subprocess.run([sys.executable, "-m", "hedgerow", *command], cwd=folder, check=False)
        found.append(
            [it["text"] for at in Path(folder).glob("out/*.parquet") for it in pq.read_table(at).to_pylist()]
        )
print("exported:", found)
sys.exit(found != [["I am NAME"]] * 2)
