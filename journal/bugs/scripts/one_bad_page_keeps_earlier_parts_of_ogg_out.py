"""A flipped bit in the last page of an Ogg file keeps out a part from its first seconds. 0.7.0 cut it.

Exits 1 while the bug shows, and 0 once it is right. `--control` flips no bit.
"""

import io
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile

with tempfile.TemporaryDirectory() as folder:
    sound = np.random.default_rng(0).normal(size=20 * 16000) / 10
    soundfile.write(file := io.BytesIO(), sound, 16000, format="OGG")
    data = bytearray(file.getvalue())
    data[-20] ^= "--control" not in sys.argv
    Path(folder, "talk.ogg").write_bytes(data)
    Path(folder, "t.csv").write_text("id,path,start,end\na,talk.ogg,1.5,2.5\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    sys.exit(subprocess.run(command, cwd=folder).returncode)
