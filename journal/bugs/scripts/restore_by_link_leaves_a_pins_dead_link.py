"""A renamed file is imported again by link, and a pin still cannot read it. `--control` never removes its row."""

import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow


def run(command: str) -> None:
    if subprocess.call([Path(sys.executable).with_name("hedgerow"), *command.split(), "--store", "./store"]):
        sys.exit(2)


def import_by_link(name: str) -> None:
    Path("corpus/clips.csv").write_text(f"id,path\na,{name}\n")
    run("import corpus/clips.csv --into main --link --restore")


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("corpus")
    with wave.open("corpus/old.wav", "w") as clip:
        clip.setparams((1, 2, 8000, 0, "NONE", ""))
        clip.writeframes(os.urandom(12000))
    store = hedgerow.connect("./store")
    run("link add lab ./corpus")
    import_by_link("old.wav")
    store.pin("main", "v1")
    if "--control" not in sys.argv:
        store.branch("main").remove(["a"])
    os.rename("corpus/old.wav", "corpus/new.wav")
    import_by_link("new.wav")
    import_by_link("new.wav")
    try:
        for ref in "main", "v1":
            store.snapshot(ref).get(["a"])
    except hedgerow.SourceChanged as error:
        sys.exit(f"{ref}: {error}")
