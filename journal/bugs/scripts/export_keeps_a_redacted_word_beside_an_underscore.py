"""A name is redacted from a transcript. The control's fields have hyphens for underscores."""

import gzip
import io
import json
import os
import random
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(command, store="./store", must=True):
    program = Path(sys.executable).with_name("hedgerow")
    status = subprocess.run([program, *command.split(), "--store", store], check=False).returncode
    if status and must:
        sys.exit(2)
    return status


def wav(seed, frames=16000):
    with wave.open(data := io.BytesIO(), "wb") as file:
        file.setparams((1, 2, 16000, 0, "NONE", ""))
        file.writeframes(random.Random(seed).randbytes(2 * frames))
    return data.getvalue()


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("c")
    Path("c/a.wav").write_bytes(wav(1))
    source = {"type": "file", "channels": [0], "source": "a.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": 16000, "num_samples": 16000, "duration": 1}
    part = {"id": "a", "start": 0.0, "duration": 1.0}
    custom = {"kw-smith": 1, "file": "smith-01"} if CONTROL else {"kw_smith": 1, "file": "smith_01"}
    said = part | {"recording_id": "r", "text": "call Smith", "custom": custom}
    cut = part | {"channel": 0, "type": "MonoCut", "recording": recording, "supervisions": [said]}
    Path("c/cuts.jsonl").write_text(json.dumps(cut))
    run("import c --into main")
    text = "call NAME"
    hedgerow.connect("./store").branch("main").import_rows({"id": ["a"], "text": [text]}, replace=True)
    run("export main out --format lhotse")
    got = json.loads(gzip.decompress(Path("out/cuts.jsonl.gz").read_bytes()))["supervisions"][0].get("custom")
    print(got)
    sys.exit("smith" in str(got))
