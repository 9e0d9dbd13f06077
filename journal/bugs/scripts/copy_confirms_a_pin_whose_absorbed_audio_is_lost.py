"""The receiver has lost what it absorbed, and is sent that audio. The control loses nothing."""

import io
import os
import random
import shutil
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
    run("import c --into main --link")
    run("pin main v1")
    run("copy v1 --to ./lab")
    run("link absorb v1")
    for path in [] if CONTROL else list(Path("store/objects").rglob("*")):
        if path.is_file() and clip[100:164] in path.read_bytes():
            path.unlink()
    run("pin v1 v2", "./lab")
    if run("copy v2 --to ./store --timeout 5", "./lab", must=False):
        sys.exit(0)
    shutil.rmtree("c")
    sys.exit(run("get v2 a.wav --payload heard.wav --timeout 3", must=False) != 0)
