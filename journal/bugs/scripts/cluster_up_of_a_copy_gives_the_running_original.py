"""`cluster up` of a copied folder succeeds while the original runs, and its URL leads to the original.

With --control the original stays stopped.
"""

import json
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import hedgerow


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=200)


def connect(folder: Path) -> hedgerow.Store:
    described = json.loads((folder / "cluster.json").read_text())
    return hedgerow.connect(described["url"], token=described["token"])


def shows(top: Path, control: bool) -> bool:
    lab, copy = top / "lab", top / "copy"
    try:
        assert cluster("up", lab, "--nodes", 1, "--cores", 1) == 0
        connect(lab).create_branch("main").import_rows({"id": ["a"]})
        assert cluster("down", lab) == 0
        subprocess.run(["cp", "-a", lab, copy], check=True)
        assert control or cluster("up", lab) == 0
        print("Starting the copy:", flush=True)
        if cluster("up", copy):
            return False
        connect(copy).delete_branch("main", force=True)
        connect(copy).gc()
        assert cluster("down", copy) == cluster("up", lab) == 0
        print("The original's branches:", branches := connect(lab).branches())
        return "main" not in branches
    finally:
        cluster("down", copy)
        cluster("down", lab)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
