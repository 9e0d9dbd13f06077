"""A node restarts while another is down, and is suspended with its clocks just after the other has returned.

On waking it takes a revoked and an expired token, and dates their commits in the past.
With --control it is suspended 12 s after that return. It needs libfaketime.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import hedgerow


def run(*words: object, **variables: str) -> str:
    command = [sys.executable, "-m", "hedgerow", *map(str, words)]
    return subprocess.check_output(command, env=os.environ | variables, text=True, timeout=200).strip()


def shows(folder: Path, clock: Path, control: bool) -> bool:
    run("cluster", "up", folder, "--nodes", 3, "--cores", 1)
    described = json.loads((folder / "cluster.json").read_text())
    sleeper, steady, absent = described["nodes"]
    os.environ.update(HEDGEROW_STORE=steady["url"], HEDGEROW_TOKEN=described["token"])
    (admin := hedgerow.connect(steady["url"])).create_branch("main")
    os.killpg(absent["pid"], signal.SIGKILL)
    time.sleep(5)
    create = "token", "create", "--access", "write"
    tokens = {"revoked": run(*create, "revoked"), "expired": run(*create, "expired", "--expires", "35s")}
    os.killpg(sleeper["pid"], signal.SIGKILL)
    time.sleep(1)
    clock.write_text("+0\n")
    faked = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    run("cluster", "start", folder, sleeper["name"], **faked)
    run("cluster", "start", folder, absent["name"])
    time.sleep(12 if control else 1)

    def write(who: str) -> datetime | None:
        store = hedgerow.connect(sleeper["url"], token=tokens[who], timeout=20)
        try:
            return hedgerow.Branch(store, "main").import_rows({"id": [os.urandom(8).hex()]}).time
        except (hedgerow.Unauthorized, hedgerow.Unavailable):
            return None

    assert all(map(write, tokens))
    pid = json.loads((folder / "cluster.json").read_text())["nodes"][0]["pid"]
    os.killpg(pid, signal.SIGSTOP)
    stopped = time.monotonic()
    run("token", "revoke", "revoked")
    time.sleep(30)
    before, moment = admin.snapshot("main").id, datetime.now(UTC)
    time.sleep(5)
    clock.write_text(f"{stopped - time.monotonic():+.2f}\n")
    os.killpg(pid, signal.SIGCONT)
    with ThreadPoolExecutor() as threads:
        landed = dict(zip(tokens, threads.map(write, tokens), strict=True))
    is_wrong = admin.snapshot("main", at=moment).id != before
    print("Sent 5 s after", moment, {who: str(at or "refused") for who, at in landed.items()})
    print("The snapshot at that moment", "has later writes" if is_wrong else "is right")
    return is_wrong or any(landed.values())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as top:
        try:
            status = int(shows(Path(top, "cluster"), Path(top, "clock"), "--control" in sys.argv))
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            run("cluster", "down", Path(top, "cluster"))
    sys.exit(status)
