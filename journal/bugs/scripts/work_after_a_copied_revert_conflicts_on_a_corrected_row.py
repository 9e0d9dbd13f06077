"""A row's text was once corrected. The control's never was."""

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
    run("branch create main", "./laptop")
    lab = hedgerow.connect("./store")
    main, work = lab.branch("main"), hedgerow.connect("./laptop").branch("main")

    def send(pin, source="./store", target="./laptop", must=True):
        run(f"pin main {pin}", source)
        run(f"copy {pin} --to {target}", source)
        return run(f"merge {pin} --into main", target, must)

    main.import_rows({"id": ["a"], "payload": [b"1"], "text": ["frist"]})
    main.attach("p", {"id": ["a"], "k": [1]})
    send("v1")
    if not CONTROL:
        main.import_rows({"id": ["a"], "text": ["first"]}, replace=True)
    changed = main.attach("p", {"id": ["a"], "k": [2]}, replace=True)
    send("v2")
    lab.revert(changed.id, "main")
    send("v3")
    work.attach("p", {"id": ["a"], "k": [2]}, replace=True)
    sys.exit(send("v4", "./laptop", "./store", must=False) != 0)
