"""A program of 0.3.0 is left running on a second mount of a folder, while this release writes through the first.

Exits 1 while the bug shows, and 0 once it is right. It needs bindfs, and the `bin` of 0.3.0 in HEDGEROW_030.
The old program's mount trusts a name for a minute, as NFS does.
"""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

OLD = """
import hedgerow
main = hedgerow.connect("a/store", timeout=10).create_branch("main")
main.import_rows({"id": ["old"], "payload": [b"o" * 99999]})
input("ready\\n")
try:
    main.import_rows({"id": ["late"], "payload": [b"l"]})
    print("confirmed")
except hedgerow.HedgerowError as error:
    print("refused:", error)
"""
NEW = "import hedgerow; store = hedgerow.connect('b/store', timeout=10); "
WRITE = NEW + "store.branch('main').import_rows({'id': ['new'], 'payload': [b'n' * 99999]})"
READ = NEW + "print(store.snapshot('main').scan().read_all()['id'].to_pylist())"

with tempfile.TemporaryDirectory() as folder, ExitStack() as mounts:
    os.chdir(folder)
    for name in "disk", "a", "b":
        os.mkdir(name)
    for name, seconds in ("a", 60), ("b", 0):
        options = f"attr_timeout={seconds},entry_timeout={seconds}"
        subprocess.run(["bindfs", "-o", options, "disk", name], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", name])
    command = [Path(os.environ["HEDGEROW_030"], "python"), "-c", OLD]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as old:
        old.stdout.readline()
        subprocess.run([sys.executable, "-c", WRITE], check=True)
        time.sleep(160)
        print("The old program's write was", late := old.communicate("\n", 60)[0].strip())
    is_lost = subprocess.run([sys.executable, "-c", READ]).returncode
sys.exit(int(bool(is_lost) or late == "confirmed"))
