"""Whole clips of 1 s have a `label` from 1 and a `class_index` from 0. A correction takes those for times.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has clips of 1.5 s.
"""

import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

FRAMES = 24000 if "--control" in sys.argv else 16000


def load(table, *options):
    Path("t.csv").write_text(table)
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    return subprocess.run([*command, *options]).returncode


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    for row in range(40):
        with wave.open(f"{row}.wav", "wb") as file:
            file.setparams((1, 2, 16000, 0, "NONE", ""))
            file.writeframes(os.urandom(2 * FRAMES))
    lines = "".join(f"r{row},{row}.wav,{row % 10 + 1},{row % 10}\n" for row in range(40))
    if load("id,path,label,class_index\n" + lines):
        sys.exit(2)
    sys.exit(int(bool(load("id,label,class_index\nr1,5,4\n", "--replace", "--no-audio"))))
