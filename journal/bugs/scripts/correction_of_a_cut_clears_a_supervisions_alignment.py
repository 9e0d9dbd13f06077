"""Correcting a supervision's speaker clears the alignment and `custom` that it omits, and moves it to channel 0.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` omits nothing.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

REST = {"text": "hi", "channel": 1, "custom": {"age": 30}, "alignment": {"word": [["hi", 0, 1, None]]}}


def load(folder, said, *options):
    supervision = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0} | said
    cut = {"id": "c", "duration": 4.0, "channel": [0, 1], "supervisions": [supervision], "type": "MultiCut"}
    (path := Path(folder, "cuts.jsonl")).write_text(json.dumps(cut) + "\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", path, "--no-audio", "--into=main"]
    if subprocess.run([*command, f"--store={folder}/store", *options]).returncode and not options:
        sys.exit(2)
    return hedgerow.connect(f"{folder}/store").snapshot("main").head()["supervisions"][0][0].as_py()


with tempfile.TemporaryDirectory() as folder:
    before = load(folder, {"speaker": "A"} | REST)
    after = load(folder, {"speaker": "B"} | (REST if "--control" in sys.argv else {}), "--replace")
print("changed too:", changed := {name: after[name] for name in REST if after[name] != before[name]})
sys.exit(int(bool(changed)))
