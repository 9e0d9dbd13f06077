"""A Lhotse cut that numbers all six channels of a Vorbis file gets them in another order. 0.7.0 kept the order.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` numbers five of them.
"""

import io
import subprocess
import sys
import tempfile
from json import dumps
from pathlib import Path

import numpy as np
import soundfile

import hedgerow

WANTED = list(range(5 if "--control" in sys.argv else 6))
with tempfile.TemporaryDirectory() as folder:
    tones = np.sin(2 * np.pi * np.outer(np.arange(48000) / 16000, 100 + 10 * np.arange(6))) / 4
    soundfile.write(audio := f"{folder}/array.ogg", tones, 16000)
    recording = {"id": "r", "sampling_rate": 16000, "num_samples": 48000, "duration": 3.0}
    recording["sources"] = [{"type": "file", "channels": list(range(6)), "source": audio}]
    cut = {"id": "c", "start": 1.0, "duration": 1.0, "channel": WANTED, "supervisions": []}
    Path(cuts := f"{folder}/cuts.jsonl").write_text(
        dumps(cut | {"recording": recording, "type": "MultiCut"}) + "\n"
    )
    command = [Path(sys.executable).with_name("hedgerow"), "import", cuts, "--into=main"]
    if subprocess.run([*command, f"--store={folder}/store"]).returncode:
        sys.exit(2)
    (row,) = hedgerow.connect(f"{folder}/store").snapshot("main").head().to_pylist()
peaks = abs(np.fft.rfft(soundfile.read(io.BytesIO(row["payload"]))[0], axis=0)).argmax(axis=0)
found = ((peaks - 100) // 10).tolist()
print(f"the row says that it has the channels {row['channel']}, and its payload has {found}")
sys.exit(int(found != WANTED))
