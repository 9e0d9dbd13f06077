"""One of three machines is put back from before the cluster grew, and is cut off. Its `gc` deletes on all three.

The link returns while that `gc` deletes, which is a race, so it tries six times. With --control it returns afterwards.
It needs root, `unshare` and `nft`.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import hedgerow

HEDGEROW = sys.executable, "-m", "hedgerow"
A, B, C = HOSTS = [f"127.0.0.{n}" for n in (11, 12, 13)]
CLIPS = int(os.environ.get("CLIPS", "5000"))
NOTE_BYTES = 50_000
CUT = f"""table inet cut {{ chain out {{ type filter hook output priority 0;
meta skgid 61000 ip daddr {{ {B}, {C} }} ip protocol tcp reject with tcp reset;
meta skgid {{ 61001, 61002 }} ip daddr {A} ip protocol tcp reject with tcp reset; }}; }}"""


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


def stop(process: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    time.sleep(0.3)


def is_deleting(machine: Path) -> bool:
    return any(it.stat().st_size > NOTE_BYTES for it in machine.glob("data/objects/deleted/*"))


def await_whole(store: hedgerow.Store) -> None:
    for _ in range(120):
        if (status := store.status())["spare_failures"] == 1 and not status["move"]:
            return
        time.sleep(1)
    raise TimeoutError("the cluster did not become whole")


def shows(top: Path, running: ExitStack, control: bool) -> bool:
    def spawn(*words: object, **options: object) -> subprocess.Popen:
        running.callback(stop, it := subprocess.Popen([*HEDGEROW, *words], start_new_session=True, **options))
        return it

    def start(host: str) -> subprocess.Popen:
        if not (top / host).exists():
            shutil.copytree(top / "etc", top / host / "etc")
        log = running.enter_context((top / f"{host}.log").open("a"))
        return spawn(
            "node", top / host / "etc/cluster.toml", host, group=61000 + HOSTS.index(host), stderr=log
        )

    run(*HEDGEROW, "cluster", "init", top / "etc", A, "--data", "../data", "--cores", "1")
    os.environ["HEDGEROW_TOKEN"] = (top / "etc/secrets/admin.token").read_text().strip()
    os.environ["HEDGEROW_STORE"] = f"hedgerow://{A}:7400"
    founder, store = start(A), hedgerow.connect(f"hedgerow://{A}:7400")
    store.create_branch("main")
    job = store.create_branch("job", "main")
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(lambda n: job.import_rows({"id": [str(n)], "payload": [os.urandom(9000)]}), range(CLIPS))
        )
    stop(founder)
    shutil.copytree(top / A, top / "snapshot")
    founder = start(A)
    store.merge("job", "main")
    store.pin("main", "release")
    run(*HEDGEROW, "cluster", "add", top / "etc", B, C, "--no-wait")
    start(B), start(C)
    await_whole(store)
    store = hedgerow.connect(f"hedgerow://{B}:7400,{C}:7400")
    for attempt in range(6):
        stop(founder)
        shutil.rmtree(top / A)
        shutil.copytree(top / "snapshot", top / A)
        run("nft", CUT)
        founder = start(A)
        run(*HEDGEROW, "branch", "delete", "job", "--force")
        gc = spawn("gc", stderr=subprocess.DEVNULL)
        while gc.poll() is None and (control or not is_deleting(top / A)):
            time.sleep(0.001)
        run("nft", "delete table inet cut")
        time.sleep(25)
        stop(gc)
        sizes = [
            sum(it.stat().st_blocks for it in (top / at).glob("data/objects/0*/*")) >> 11 for at in (B, C)
        ]
        print(f"Try {attempt + 1}: the intact machines have {sizes} MiB of objects.", flush=True)
        try:
            assert len(store.snapshot("release").scan().read_all()) == CLIPS
        except hedgerow.Unavailable as error:
            print("The pin cannot be read:", error)
            report = store.check()
            print(harmed := report.missing + report.damaged, "objects are missing or damaged.")
            return harmed > 0
    return False


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    try:
        run("ip", "link", "set", "lo", "up")
        with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
            status = int(shows(Path(scratch), stack, "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
