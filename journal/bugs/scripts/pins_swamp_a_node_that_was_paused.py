"""Clients make pins, and one of three nodes is paused for 12 s. It stays failed, long after the pins have ended.

It takes some luck, so it tries nine times. With --control no node is paused.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hedgerow

CLUSTER = sys.executable, "-m", "hedgerow", "cluster"
CLIENTS = int(os.environ.get("CLIENTS", "40"))


def shows(top: Path, control: bool) -> bool:
    subprocess.run([*CLUSTER, "up", top, "--cores", "1"], check=True, capture_output=True)
    cluster = json.loads((top / "cluster.json").read_text())
    store = hedgerow.connect(cluster["url"], token=cluster["token"])
    store.create_branch("main").import_rows({"id": ["one"]})
    ended = threading.Event()

    def pin() -> None:
        while not ended.is_set():
            store.pin("main", f"run/{os.urandom(8).hex()}")

    def recovers(seconds: float) -> bool:
        end = time.monotonic() + seconds
        while (status := store.status())["spare_failures"] < 1 and time.monotonic() < end:
            time.sleep(1)
        print([(it["stopped"], f"{(it['rss_bytes'] or 0) >> 20} MiB") for it in status["nodes"]], flush=True)
        return status["spare_failures"] == 1

    with ThreadPoolExecutor(CLIENTS) as pool:
        for _ in range(CLIENTS):
            pool.submit(pin)
        try:
            for node in cluster["nodes"] * 3:
                os.killpg(node["pid"], signal.SIGCONT if control else signal.SIGSTOP)
                time.sleep(12)
                os.killpg(node["pid"], signal.SIGCONT)
                time.sleep(3)
                if not recovers(40):
                    break
        finally:
            ended.set()
    print(f"The clients have stopped, after {len(store.pins())} pins.")
    return not recovers(30)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        try:
            status = int(shows(Path(scratch), "--control" in sys.argv))
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            subprocess.run([*CLUSTER, "down", scratch], check=False, capture_output=True)
    sys.exit(status)
