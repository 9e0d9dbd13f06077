"""A redaction of a cut's `text` and supervisions is reverted, and then made again in the supervisions alone.

The row may be left out, but the name must not be exported. The control leaves out the reverted write.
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


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    main = store.create_branch("main")
    write(text="I am Zelda", supervisions=said("I am Zelda"))
    if "--control" not in sys.argv:
        store.revert(write(text="I am NAME", supervisions=said("I am NAME")).id, "main")
    write(supervisions=said("I am NAME"))
    command = ["export", "main", "out", "--format", "parquet", "--store", "./store"]
    subprocess.run([sys.executable, "-m", "hedgerow", *command], cwd=folder, check=False)
    rows = [it for at in Path(folder).glob("out/*.parquet") for it in pq.read_table(at).to_pylist()]
print("exported:", [(it["text"], it["supervisions"][0]["text"]) for it in rows])
sys.exit("Zelda" in str(rows))
