"""The data folder of one running node of three is deleted. That node never catches up, as it did in 0.7.0.

With --control only the folder's contents are deleted.
"""

import json
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=200)


def shows(folder: Path) -> bool:
    assert cluster("up", folder, "--nodes", 3, "--cores", 1) == 0
    described = json.loads((folder / "cluster.json").read_text())
    store = hedgerow.connect(described["url"], token=described["token"], timeout=30)
    (main := store.create_branch("main")).import_rows({"id": ["first"]})
    time.sleep(3)
    data = folder / "node2"
    while subprocess.call(["rm", "-rf", *(data.iterdir() if "--control" in sys.argv else [data])]):
        pass
    for number in range(12):
        time.sleep(5)
        main.import_rows({"id": [f"later{number}"]})
        node = (status := store.status())["nodes"][1]
        print(status["spare_failures"], {key: node[key] for key in ("whole", "restarts", "waiting_for")})
        if number and status["spare_failures"] and node["whole"]:
            return False
    return True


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
