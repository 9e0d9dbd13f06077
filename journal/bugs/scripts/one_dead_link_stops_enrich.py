"""One of 50 linked files is deleted. The control deletes none."""

import io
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
    for at in range(50):
        Path(f"c/{at:02}.wav").write_bytes(wav(at))
    Path("job.py").write_text("def fn(rows): return {'id': rows['id'], 'y': [1] * len(rows)}")
    run("link add disk c")
    run("import c --into main --link")
    if not CONTROL:
        os.unlink("c/07.wav")
    for _ in range(2):
        run("enrich main --producer p --keys y --fn job:fn", must=False)
    print(count := hedgerow.connect("./store").snapshot("main").count("p/y"), "of 50 have the key")
    sys.exit(count < 49)
