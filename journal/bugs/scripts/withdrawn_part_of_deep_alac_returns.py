"""A withdrawn part of deep ALAC returns under another path. The first argument is the program of 0.7.0.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` uses 16 bits.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile

import hedgerow

if len(sys.argv) < 2 or not Path(sys.argv[1]).is_file():
    sys.exit(2)
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "d").mkdir()
    codec = "ALAC_16" if "--control" in sys.argv else "ALAC_32"
    soundfile.write(f"{folder}/d/a.caf", np.sin(np.arange(32000) / 9) / 1000, 8000, codec)
    Path(folder, "d/t.csv").write_text("path,start,end\na.caf,1.0,2.5\n")
    Path(folder, "t.csv").write_text("path,start,end\nd/a.caf,1.0,2.5\n")
    into = "--into", "main", "--store", f"{folder}/store"
    if subprocess.run([sys.argv[1], "import", f"{folder}/d/t.csv", *into]).returncode:
        sys.exit(2)
    store = hedgerow.connect(f"{folder}/store")
    store.branch("main").remove(["a.caf@1.0+1.5"])
    subprocess.run([Path(sys.executable).with_name("hedgerow"), "import", f"{folder}/t.csv", *into])
    sys.exit(store.snapshot("main").count())
