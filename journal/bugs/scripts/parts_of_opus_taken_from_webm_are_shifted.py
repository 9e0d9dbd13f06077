"""Every part of an Opus file that was taken out of WebM starts 312 samples early. Release 0.7.0 cut them exactly.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` takes it out of Ogg.
"""

import io
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile

import hedgerow

FIRST = "first.opus" if "--control" in sys.argv else "first.webm"


def run(*command):
    if subprocess.run(command).returncode:
        sys.exit(2)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    sound = np.convolve(np.random.default_rng(0).normal(size=480000), np.hanning(30), "same") / 30
    soundfile.write("sound.wav", sound, 48000)
    run("ffmpeg", "-v", "error", "-i", "sound.wav", FIRST)
    run("ffmpeg", "-v", "error", "-i", FIRST, "-c", "copy", "talk.opus")
    Path("t.csv").write_text("id,path,start,end\na,talk.opus,1.5,2.5\nb,talk.opus,7.5,8.5\n")
    run(Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store")
    shifts = []
    for row in hedgerow.connect("store").snapshot("main").head().to_pylist():
        part, _ = soundfile.read(io.BytesIO(row["payload"]))
        likeness = np.fft.irfft(np.fft.rfft(sound) * np.fft.rfft(part, len(sound)).conj())
        shifts.append(int(likeness.argmax()) - round(row["start"] * 48000))
print(f"the parts are {shifts} samples from their place in the sound")
sys.exit(int(any(shifts)))
