"""Two commands share a run. One lacks the corpus's mount, and the other takes 25 s to load its model.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. With `--control` both have the mount.
With `--midway` the one loses it after its first batch.
"""

import os
import subprocess
import sys
import tempfile
import time
import wave
from pathlib import Path

import hedgerow

PROGRAM = Path(sys.executable).with_name("hedgerow")
MODEL = """
import os, time

def run(rows):
    if not os.path.exists("began"):
        os.mkdir("began")
        time.sleep(25)
    if os.environ.pop("UNMOUNT", ""):
        os.system("mount -t tmpfs none c")
    return dict(id=rows["id"], k=[1] * len(rows))
"""

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("c")
    for number in range(400):
        with wave.open(f"c/{number}.wav", "wb") as file:
            file.setparams((1, 2, 16000, 0, "NONE", ""))
            file.writeframes(os.urandom(10000))
    for command in f"link add c {os.path.realpath('c')}", "import c --link --into main":
        if subprocess.run([PROGRAM, *command.split(), "--store=store"]).returncode:
            sys.exit(2)
    unmounted = ["unshare", "-Urm", "sh", "-c", 'mount -t tmpfs none c && exec "$@"', "-"]
    if subprocess.run([*unmounted, "true"]).returncode:
        sys.exit(2)
    if "--midway" in sys.argv:
        unmounted = ["unshare", "-Urm", "env", "UNMOUNT=1"]
    Path("model.py").write_text(MODEL)
    arguments = "enrich main --producer=p --keys=k --fn=model:run --batch-size=4 --store=store"
    enrich = [PROGRAM, *arguments.split()]
    with subprocess.Popen(enrich) as sound:
        while sound.poll() is None and not os.path.exists("began"):
            time.sleep(0.05)
        subprocess.run(enrich if "--control" in sys.argv else unmounted + enrich)
    done = hedgerow.connect("store").snapshot("main").count("p/k")
print(f"the sound worker ended with {sound.returncode}, and {done} of 400 sound samples have the key")
sys.exit(int(done != 400))
