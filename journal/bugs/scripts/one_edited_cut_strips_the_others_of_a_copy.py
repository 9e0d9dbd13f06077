"""One cut of 20 is redacted in its supervisions, and the pin is copied. The control redacts none.

The export of the copy must give the 19 others as the sender's export does.
"""

import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import pyarrow.parquet as pq

import hedgerow


def run(command):
    if subprocess.run([sys.executable, "-m", "hedgerow", *command.split()], check=False).returncode:
        sys.exit(2)


def cut(at):
    text = "I am Zelda" if at == 0 else f"good morning {at}"
    said = {"id": f"s{at}", "recording_id": "r", "start": 0, "duration": 1, "text": text}
    said |= {"custom": {"raw": text + "!", "book": "morning tales"}, "alignment": {"phone": [["AH", 0, 0.1]]}}
    sources = [{"type": "file", "channels": [0], "source": "r.wav"}]
    audio = {"id": "r", "sources": sources, "sampling_rate": 8000, "duration": 1}
    return {"id": f"c{at}", "type": "MonoCut", "duration": 1, "recording": audio, "supervisions": [said]}


def others(store):
    run(f"export v1 {store}-out --format parquet --store ./{store}")
    rows = pq.read_table(f"{store}-out/part-00000.parquet").to_pylist()
    return [row["supervisions"] for row in rows if row["id"] != "c0"]


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    with wave.open("r.wav", "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(bytes(range(250)) * 64)
    Path("cuts.jsonl").write_text("".join(json.dumps(cut(at)) + "\n" for at in range(20)))
    run("import cuts.jsonl --into main --store ./lab")
    lab = hedgerow.connect("./lab")
    if "--control" not in sys.argv:
        stored = lab.snapshot("main").get(["c0"], ["id", "text", "supervisions"])
        [row] = stored.to_pylist()
        row["text"] = row["supervisions"][0]["text"] = "I am NAME"
        lab.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)
    lab.pin("main", "v1")
    lab.copy("v1", hedgerow.connect("./laptop"))
    changed = [pair for pair in zip(others("lab"), others("laptop"), strict=True) if pair[0] != pair[1]]
    print(len(changed), "cuts that nobody corrected differ:", changed[:1])
    sys.exit(bool(changed))
