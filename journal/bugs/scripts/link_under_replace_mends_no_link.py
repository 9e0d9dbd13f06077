"""A linked clip is renamed, and its manifest follows. An import under `--link --replace` leaves the pin unreadable.

Exits with 1 while the bug shows. `--control` imports it without `--link`.
"""

import subprocess
import sys
import tempfile
import wave
from pathlib import Path

with tempfile.TemporaryDirectory() as top:

    def run(command):
        program = Path(sys.executable).with_name("hedgerow")
        return subprocess.run([program, *command.split(), "--store", "./store"], cwd=top).returncode

    (corpus := Path(top, "corpus")).mkdir()
    with wave.open(str(corpus / "old.wav"), "wb") as file:
        file.setparams((1, 2, 16000, 0, "NONE", ""))
        file.writeframes(bytes(range(250)) * 128)
    (corpus / "train.csv").write_text("id,path,text\nu1,old.wav,hello\n")
    steps = "branch create main", "link add lab corpus", "import corpus --into main --link", "pin main v1"
    if any(map(run, steps)):
        sys.exit(2)
    (corpus / "old.wav").rename(corpus / "new.wav")
    (corpus / "train.csv").write_text("id,path,text\nu1,new.wav,hello\n")
    if run("import corpus --into main --replace" + " --link" * ("--control" not in sys.argv)):
        sys.exit(2)
    sys.exit(1 if run("get v1 u1 --payload heard.wav") else 0)
