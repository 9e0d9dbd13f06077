"""An MP3 whose first piece has another rate than the rest gets that piece's length.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has one rate throughout.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow


def run(*command):
    done = subprocess.run(command, stdout=subprocess.PIPE)
    return sys.exit(2) if done.returncode else done.stdout


def piece(seconds, rate):
    return run(*f"ffmpeg -v error -f lavfi -i sine=d={seconds}:r={rate} -f mp3 -".split())


with tempfile.TemporaryDirectory() as folder:
    (corpus := Path(folder, "corpus")).mkdir()
    jingle = piece(3, 44100 if "--control" in sys.argv else 48000)
    (corpus / "show.mp3").write_bytes(jingle + piece(117, 44100))
    run(Path(sys.executable).with_name("hedgerow"), "import", corpus, "--into=main", f"--store={folder}/s")
    [length] = hedgerow.connect(f"{folder}/s").snapshot("main").head()["import/duration"].to_pylist()
print(f"the recording of 120 s has the length {length:.2f} s")
sys.exit(int(abs(length - 120) > 0.3))
