"""Linked rows that no ref shows are lost before a backup. The control loses nothing."""

import io
import os
import random
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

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
    Path("c/a.wav").write_bytes(clip := wav(1))
    run("link add disk c")
    Path("c/a.txt").write_text("OLDWORDS")
    run("import c --into main --link")
    old = [it for it in Path("store/objects").rglob("*") if it.is_file() and b"OLDWORDS" in it.read_bytes()]
    Path("c/a.txt").write_text("new")
    run("import c --into main --replace")
    for path in [] if CONTROL else old:
        path.unlink()
    run("backup --to backup --timeout 3")
    sys.exit(all(run("restore backup --timeout 3", "./restored", must=False) for _ in range(2)))
