"""A cut's supervisions are edited, its `text` is made to agree, and then `text` is corrected. That must count.

The control makes the first two changes in one write.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

import hedgerow

CONTROL = "--control" in sys.argv


def said(text):
    one = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0, "channel": [0], "text": text}
    return [one | {"speaker": "x", "language": "en", "gender": "f", "alignment": None, "custom": None}]


def write(**cells):
    lab.branch("main").import_rows({"id": ["a"]} | {name: [it] for name, it in cells.items()}, replace=True)


def send(name):
    lab.pin("main", name)
    lab.copy(name, hedgerow.connect("./laptop"))


def exported(store):
    command = f"export v2 {store}-out --format parquet --store ./{store}"
    subprocess.run([sys.executable, "-m", "hedgerow", *command.split()], check=False)
    return [
        row["text"] for it in Path(f"{store}-out").glob("*.parquet") for row in pq.read_table(it).to_pylist()
    ]


wrong = {}
for last in "turn left here", "turn left there":
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        lab = hedgerow.connect(f"{folder}/lab")
        lab.create_branch("main")
        write(text="turn left here", supervisions=said("turn left here"))
        write(supervisions=said("turn right here"), **{"text": "turn right here"} if CONTROL else {})
        send("v1")
        write(text="turn right here")
        write(text=last)
        send("v2")
        wrong |= {(last, store): it for store in ("lab", "laptop") if (it := exported(store)) != [last]}
print("exported in place of the last text:", wrong)
sys.exit(bool(wrong))
