"""A cut's `text` is corrected. A job then spoils its supervisions, and is reverted. The control runs no job."""

import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow


def run(command):
    words = [sys.executable, "-m", "hedgerow", *command.split(), "--store", "./store"]
    return subprocess.run(words, check=False).returncode


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    with wave.open("r.wav", "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(bytes(range(250)) * 64)
    said = {"id": "s", "recording_id": "r", "start": 0, "duration": 1, "text": "good mourning all"}
    sources = [{"type": "file", "channels": [0], "source": "r.wav"}]
    audio = {"id": "r", "sources": sources, "sampling_rate": 8000, "duration": 1}
    cut = {"id": "a", "type": "MonoCut", "duration": 1, "recording": audio, "supervisions": [said]}
    Path("cuts.jsonl").write_text(json.dumps(cut) + "\n")
    if run("import cuts.jsonl --into main"):
        sys.exit(2)
    store = hedgerow.connect("./store")
    main = store.branch("main")
    main.import_rows({"id": ["a"], "text": ["good morning all"]}, replace=True)
    if "--control" not in sys.argv:
        stored = store.snapshot("main").get(["a"], ["id", "supervisions"])
        [row] = stored.to_pylist()
        row["supervisions"][0]["text"] = ""
        job = main.import_rows(stored.from_pylist([row], stored.schema), replace=True)
        store.revert(job.id, "main")
    sys.exit(bool(run("export main out --format parquet")))
