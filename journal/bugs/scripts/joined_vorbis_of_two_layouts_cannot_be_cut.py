"""No part of a chained Vorbis file is cut if a later stream has other channels. 0.7.0 cut those of the first.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` joins two mono streams.
"""

import io
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile


def stream(channels):
    sound = np.random.default_rng(0).normal(size=(64000, channels)) / 10
    soundfile.write(file := io.BytesIO(), sound, 16000, format="OGG")
    return file.getvalue()


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "radio.ogg").write_bytes(stream(1) + stream(1 if "--control" in sys.argv else 2))
    Path(folder, "t.csv").write_text("id,path,start,end\na,radio.ogg,1.5,2.5\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    sys.exit(subprocess.run(command, cwd=folder).returncode)
