"""A row is corrected and removed, and later restored as it first was. The control merges in one store."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(command, store="./store", must=True):
    program = Path(sys.executable).with_name("hedgerow")
    status = subprocess.run([program, *command.split(), "--store", store], check=False).returncode
    if status and must:
        sys.exit(2)
    return status


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    run("branch create main")
    run("branch create into", other := "./store" if CONTROL else "./laptop")
    main = hedgerow.connect("./store").branch("main")

    def send(pin, must=True):
        run(f"pin main {pin}")
        if not CONTROL:
            run(f"copy {pin} --to {other}")
        return run(f"merge {pin} --into into", other, must)

    main.import_rows({"id": ["a"], "payload": [b"1"], "text": ["first"]})
    send("v1")
    main.import_rows({"id": ["a"], "text": ["second"]}, replace=True)
    main.remove(["a"])
    send("v2")
    main.import_rows({"id": ["a"], "payload": [b"1"], "text": ["first"]}, restore=True)
    sys.exit(send("v3", must=False) != 0)
