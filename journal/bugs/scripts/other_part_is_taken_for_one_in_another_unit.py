"""The part from 16 to 32 s is taken for that from 1 to 2 s, since 16,000 ms could be samples. It is overwritten.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has windows of 15 s.
"""

import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

WINDOW_MS = 15000 if "--control" in sys.argv else 16000


def load(step, *options):
    lines = "".join(f"talk.wav,{start},{start + step}\n" for start in range(step, 4 * step, step))
    Path("t.csv").write_text("path,start_ms,end_ms\n" + lines)
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    return subprocess.run([*command, "--whole-recordings", *options]).returncode


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    with wave.open("talk.wav", "wb") as file:
        file.setparams((1, 2, 16000, 0, "NONE", ""))
        file.writeframes(os.urandom(70 * 32000))
    if load(WINDOW_MS):
        sys.exit(2)
    status = load(1000, "--replace")
    rows = hedgerow.connect("store").snapshot("main").head(columns=["id", "import/duration"])
print(f"status {status}: {rows.to_pydict()}")
sys.exit(int(rows["import/duration"].to_pylist().count(WINDOW_MS / 1000) != 3))
