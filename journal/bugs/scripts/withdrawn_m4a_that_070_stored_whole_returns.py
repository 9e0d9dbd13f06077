"""A NeMo clip of M4A that 0.7.0 stored whole is not recognised under a longer path: withdrawn, it returns.

Its first argument is the `hedgerow` program of 0.7.0. Exits 1 while the bug shows, 0 once it is right, and 2 if its
set-up failed. `--control` has WAV.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

SUFFIX = "wav" if "--control" in sys.argv else "m4a"
if not sys.argv[1:] or not os.path.isfile(EARLIER := os.path.abspath(sys.argv[1])):
    sys.exit(2)


def load(program, manifest, prefix):
    lines = ({"audio_filepath": f"{prefix}{pitch}.{SUFFIX}", "duration": 4.0} for pitch in (300, 500))
    Path(manifest).write_text("".join(json.dumps(line) + "\n" for line in lines))
    return subprocess.run([program, "import", manifest, "--into=main", "--store=store"]).returncode


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("clips")
    for pitch in 300, 500:
        arguments = f"ffmpeg -v error -f lavfi -i sine={pitch}:d=5 clips/{pitch}.{SUFFIX}"
        if subprocess.run(arguments.split()).returncode:
            sys.exit(2)
    if load(EARLIER, "clips/m.jsonl", ""):
        sys.exit(2)
    store = hedgerow.connect("store")
    store.branch("main").remove([f"300.{SUFFIX}"])
    status = load(Path(sys.executable).with_name("hedgerow"), "m.jsonl", "clips/")
    ids = store.snapshot("main").head()["id"].to_pylist()
print(f"after 300.{SUFFIX} was withdrawn, the rerun has status {status} and leaves {ids}")
sys.exit(int(ids != [f"500.{SUFFIX}"]))
