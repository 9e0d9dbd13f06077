"""An object that lists absorbed audio goes missing, other clips are absorbed, and the object is put back.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` puts it back first.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import wave
from pathlib import Path


def run(command, store="store", must=True):
    program = Path(sys.executable).with_name("hedgerow")
    done = subprocess.run([program, *command.split(), "--store", store, "--timeout=8"], capture_output=True)
    if done.returncode and must:
        sys.exit(2)
    return done.returncode


def small_objects():
    found = (each for each in Path("store/objects").rglob("*") if each.is_file())
    return {each.relative_to("store") for each in found if 200 < each.stat().st_size < 10000}


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    for name in "old", "new":
        os.mkdir(name)
        with wave.open(f"{name}/{name}.wav", "wb") as file:
            file.setparams((1, 2, 16000, 0, "NONE", ""))
            file.writeframes(os.urandom(20000))
        run(f"link add {name} {os.path.realpath(name)}")
        run(f"import {name} --link --into {name}")
    run("pin old v1")
    before = small_objects()
    run("link absorb v1")
    shutil.rmtree("old")
    failures = []
    for number, path in enumerate(sorted(small_objects() - before)):
        store = shutil.copytree("store", f"store{number}")
        Path(store, path).unlink()
        if "--control" in sys.argv:
            shutil.copy("store" / path, store / path)
        absorbed = run("link absorb new", store, must=False)
        if not Path(store, path).exists():
            shutil.copy("store" / path, store / path)
        failures.append(run("get v1 old.wav --payload heard.wav", store, must=False))
        Path("heard.wav").unlink(missing_ok=True)
        kind = "segment" if Path(store, path).read_bytes().startswith(b"hedgerow segment") else "commit"
        print(f"the {kind} is back: absorb ended with {absorbed}, and a read of the pin with {failures[-1]}")
sys.exit(int(any(failures)) if failures else 2)
