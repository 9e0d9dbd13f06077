"""One name is redacted in `supervisions`, and then another in `text`. The control has the other order."""

import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import pyarrow.parquet as pq

import hedgerow

CONTROL = "--control" in sys.argv


def run(command, allowed=0):
    program = Path(sys.executable).with_name("hedgerow")
    if subprocess.run([program, *command.split(), "--store", "./store"], check=False).returncode > allowed:
        sys.exit(2)


def import_cut(*texts, options=""):
    said = [
        {"id": f"s{at}", "recording_id": "r", "start": at, "duration": 1, "text": text}
        | {"custom": {"raw": text}, "alignment": {"word": [[word, at, 0.1] for word in text.split()]}}
        for at, text in enumerate(texts)
    ]
    sources = [{"type": "file", "channels": [0], "source": "r.wav"}]
    audio = {"id": "r", "sources": sources, "sampling_rate": 8000, "duration": 2}
    cut = {"id": "a", "type": "MonoCut", "duration": 2, "recording": audio, "supervisions": said}
    with wave.open("r.wav", "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(bytes(range(250)) * 128)
    Path("cuts.jsonl").write_text(json.dumps(cut) + "\n")
    run(f"import cuts.jsonl --into main {options}")
    return hedgerow.connect("./store")


def edit_supervision(store, **fields):
    stored = store.snapshot("main").get(["a"], ["id", "supervisions"])
    [row] = stored.to_pylist()
    row["supervisions"][0] |= fields
    store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)


def exported():
    run("export main out --format parquet", allowed=1)
    return pq.read_table("out/part-00000.parquet").drop_columns("audio").to_pylist()


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    store = import_cut("Zelda met Yorick")
    edits = [
        lambda: edit_supervision(store, text="NAME met Yorick"),
        lambda: store.branch("main").import_rows({"id": ["a"], "text": ["Zelda met NAME"]}, replace=True),
    ]
    for edit in reversed(edits) if CONTROL else edits:
        edit()
    print(rows := exported())
    sys.exit("Zelda" in str(rows) or "Yorick" in str(rows))
