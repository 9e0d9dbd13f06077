"""On five nodes, one bit flips in every fragment of each large object, each at another place. The rows are lost.

With --control only two nodes' fragments are harmed. Run it from the repository's root, with PYTHONPATH=.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow
from faults.fragments import HEADER_BYTES, on_disk


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=200)


def connect(folder: Path) -> hedgerow.Store:
    assert cluster("up", folder, "--nodes", 5, "--cores", 1) == 0
    described = json.loads((folder / "cluster.json").read_text())
    return hedgerow.connect(described["url"], token=described["token"], timeout=30)


def shows(folder: Path) -> bool:
    rows = {"id": [f"{n:03}" for n in range(300)], "x": [random.randbytes(30_000) for _ in range(300)]}
    connect(folder).create_branch("main").import_rows(rows)
    time.sleep(5)
    assert cluster("down", folder) == 0
    nodes = [folder / f"node{n}" for n in range(1, 3 if "--control" in sys.argv else 6)]
    for at, node in enumerate(nodes):
        large = [it for it in on_disk(node) if len(it.body) > 10_000]
        print(node.name, "has", len(large), "large fragments, of k", {it.k for it in large})
        for fragment in large:
            with open(fragment.path, "r+b") as file:
                file.seek(fragment.offset + (place := HEADER_BYTES + 2_000 * at))
                file.write(bytes([fragment.stored[place] ^ 1]))
    store = connect(folder)
    try:
        if store.snapshot("main").take(range(300))["x"].to_pylist() != rows["x"]:
            return True
    except hedgerow.Unavailable as error:
        print(error)
        return True
    time.sleep(20)
    print(
        "unsound:",
        unsound := sum(
            not it.is_sound() for node in nodes for it in {it.name: it for it in on_disk(node)}.values()
        ),
    )
    return bool(unsound)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
        finally:
            cluster("down", scratch)
    sys.exit(outcome)
