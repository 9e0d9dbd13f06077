"""Behind 49 batches of dead links, no run of `enrich` ever reaches the sound samples.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has fewer dead links.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

DEAD, SOUND = 100 if "--control" in sys.argv else 1000, 200


def run(*arguments):
    if subprocess.run([Path(sys.executable).with_name("hedgerow"), *arguments, "--store=store"]).returncode:
        sys.exit(2)


def sizes(rows):
    return {"id": rows["id"], "size": [len(each) for each in rows["payload"].to_pylist()]}


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    for name, count in ("old", DEAD), ("new", SOUND):
        os.mkdir(name)
        for number in range(count):
            with wave.open(f"{name}/{name}{number}.wav", "wb") as file:
                file.setparams((1, 2, 16000, 0, "NONE", ""))
                file.writeframes(os.urandom(10000))
    run("link", "add", "old", os.path.realpath("old"))
    run("import", "old", "--link", "--into=main")
    run("import", "new", "--into=main")
    shutil.rmtree("old")
    store = hedgerow.connect("store")
    for _ in range(3):
        try:
            store.enrich("main", "p", ["size"], sizes, batch_size=16)
        except (hedgerow.SourceChanged, hedgerow.EnrichmentFailed) as error:
            print(f"{error!r:.100}")
    done = store.snapshot("main").count("p/size")
print(f"after three runs, {done} of the {SOUND} stored clips have the key")
sys.exit(int(done != SOUND))
