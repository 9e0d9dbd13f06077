"""0.7.0 founds seven nodes in five declared zones, and replaces one. After the upgrade, two zones cannot fail.

Its argument is the `hedgerow` program of 0.7.0. --control replaces none.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow

EARLIER = next((it for it in sys.argv[1:] if it != "--control"), None) or sys.exit(2)
DIR = Path(tempfile.mkdtemp())
HOSTS = [f"127.78.{os.getpid() % 256}.{number}" for number in range(1, 8)]


def cluster(command, *words, program="hedgerow"):
    return subprocess.call([program, "cluster", command, DIR, *words], timeout=300) == 0


def info():
    return json.loads((DIR / "cluster.json").read_text())


def kill(*names):
    for node in info()["nodes"]:
        if node["name"] in names:
            os.killpg(node["pid"], signal.SIGKILL)


def story():
    assert cluster("init", *HOSTS, program=EARLIER)
    nodes = (
        f'[[nodes]]\nname = "n{at}"\nhost = "{host}"\ndata = "n{at}"\nzone = "zone{at % 5 + 1}"\n'
        for at, host in enumerate(HOSTS)
    )
    (DIR / "cluster.toml").write_text("\n".join(["cores = 1\ndead_after_minutes = 5\n", *nodes]))
    assert any(cluster("up", program=EARLIER) for _ in range(3))
    if "--control" not in sys.argv:
        kill("n0")
        assert cluster("replace", "n0", program=EARLIER)
    assert cluster("down", program=EARLIER)
    assert any(cluster("up") for _ in range(3))
    store, end = hedgerow.connect(info()["url"], info()["token"], timeout=40), time.monotonic() + 120
    time.sleep(20)
    while (status := store.status())["move"] or status["spare_failures"] < 2:
        assert time.monotonic() < end
        time.sleep(1)
    print(status["survives"], {it["name"]: it["zone"] for it in status["nodes"]}, flush=True)
    kill("n0", "n5", "n1", "n6")
    try:
        store.create_branch("main")
    except hedgerow.Unavailable as error:
        print("without zone1 and zone2:", error)
        return True
    return False


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down")
    shutil.rmtree(DIR)
sys.exit(code)
