"""One read of a WAV's header fails with EIO while it is cut. The import stores noise, and ends with status 0.

It needs strace, which fails the read. Exits with 1 while the bug shows. `--control` fails none.
"""

import io
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile

import hedgerow


def part(top, read):
    """As an import that ends with status 0 stores it, or else None. That read of each thread fails."""
    strace = ["strace", "-fo", "/dev/null", "--seccomp-bpf", "-P", f"{top}/talk.wav", "-e", "trace=read"]
    if read and "--control" not in sys.argv:
        strace += ["-e", f"inject=read:error=EIO:when={read}"]
    command = [Path(sys.executable).with_name("hedgerow"), "import", "parts.csv", "--into", f"try-{read}"]
    if subprocess.run([*strace, *command, "--store", "./store"], cwd=top, capture_output=True).returncode:
        return None
    rows = hedgerow.connect(f"{top}/store").snapshot(f"try-{read}").head(1)
    return soundfile.read(io.BytesIO(rows["payload"][0].as_py()), dtype="int16")[0]


with tempfile.TemporaryDirectory() as folder:
    samples = (np.arange(4 * 48000) // 10).astype(np.int16)
    soundfile.write(f"{folder}/talk.wav", samples, 48000)
    Path(folder, "parts.csv").write_text("path,start,end\ntalk.wav,1.25,2.5\n")
    right = samples[60000:120000]
    if not shutil.which("strace") or not np.array_equal(part(folder, 0), right):
        sys.exit(2)
    for number in range(1, 16):
        if (stored := part(folder, number)) is not None and not np.array_equal(stored, right):
            print(f"read {number} failed, and the part is {stored}, not {right}")
            sys.exit(1)
