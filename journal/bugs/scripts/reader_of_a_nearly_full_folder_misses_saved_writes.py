"""With under 24 MiB free, a program that may only read a folder goes on answering from old refs.

It mounts a tmpfs in a namespace of its own. --control leaves the disk with room.
With --writes the guest is another host, by bindfs. It then makes a branch, which loses the owner's writes.
"""

import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

if "--inside" not in sys.argv:
    with tempfile.TemporaryDirectory() as top:
        sys.exit(subprocess.call(["unshare", "-rm", sys.executable, *sys.argv, "--inside", top]))
DISK, VIEW = Path(sys.argv[-1], "disk"), Path(sys.argv[-1], "view")
WRITES = "--writes" in sys.argv
WRITER = """
import os, sys, hedgerow, pyarrow
rows = pyarrow.table({"id": list("abcd"), "payload": [os.urandom(1 << 20) for _ in range(4)]})
hedgerow.connect(sys.argv[1]).create_branch("main").import_rows(rows)
"""
READER = """
import sys, hedgerow
store = hedgerow.connect(sys.argv[1])
for line in sys.stdin:
    if line.strip():
        store.create_branch(line.strip())
    print(sorted(it.name for it in store.refs()), store.snapshot("main").count(), flush=True)
"""


def reader(disk):
    words = [sys.executable, "-c", READER, disk / "store"]
    return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def ask(process, branch=""):
    print(branch, file=process.stdin, flush=True)
    answer = process.stdout.readline().strip()
    assert answer
    return answer


def story():
    for folder in DISK, VIEW:
        folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "none", DISK], check=True)
    subprocess.run([*(["bindfs"] if WRITES else ["mount", "--bind", "-o", "ro"]), DISK, VIEW], check=True)
    subprocess.run([sys.executable, "-c", WRITER, DISK / "store"], check=True)
    if "--control" not in sys.argv:
        (DISK / "other").write_bytes(bytes(shutil.disk_usage(DISK).free - (20 << 20)))
    with reader(VIEW) as guest:
        with reader(DISK) as owner:
            assert ask(owner) == ask(guest)
        for words in ["remove", "a", "--from", "main"], ["pin", "main", "v1"]:
            program = Path(sys.executable).with_name("hedgerow")
            subprocess.run([program, *words, "--store", DISK / "store"], check=True)
        with reader(DISK) as owner:
            print("the owner reads", true := ask(owner), "and the guest", seen := ask(guest))
            if WRITES:
                ask(guest, "guest")
    with reader(DISK) as later:
        print("a new program reads", ask(later))
    return seen != true


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    subprocess.call(["umount", "-l", VIEW])
sys.exit(code)
