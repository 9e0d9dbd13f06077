"""Two imports link 70,010 tiny clips. The control names the branch to absorb."""

import io
import os
import random
import subprocess
import sys
import tarfile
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
    run("link add disk c")
    for name, count in ("x", 10), ("y", 70_000):
        with tarfile.open(f"c/{name}.tar", "w") as tar:
            for at in range(count):
                member, clip = tarfile.TarInfo(f"{name}{at}.wav"), wav(f"{name}{at}", 100)
                member.size = len(clip)
                tar.addfile(member, io.BytesIO(clip))
        run(f"import c/{name}.tar --into main --link")
    sys.exit(run("link absorb" + " main" * CONTROL, must=False) != 0)
