"""A node is given another port, and started while its earlier process runs. Both serve from one folder.

With --control the earlier one is stopped first.
"""

import os
import signal
import subprocess
import sys
import tempfile
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

import hedgerow

HEDGEROW = sys.executable, "-m", "hedgerow"


def stop(node: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGTERM)
    node.wait()


def shows(top: Path, control: bool) -> bool:
    host, file, acknowledged = f"127.62.{os.getpid() % 250}.1", top / "etc/cluster.toml", set()

    def start(running: ExitStack, port: int) -> hedgerow.Store:
        command = *HEDGEROW, "node", file, host
        running.callback(stop, subprocess.Popen(command, start_new_session=True))
        token = (top / "etc/secrets/admin.token").read_text().strip()
        return hedgerow.connect(f"hedgerow://{host}:{port}", token=token, timeout=30)

    def write(branch: hedgerow.Branch) -> None:
        branch.import_rows({"id": [id := os.urandom(8).hex()]})
        acknowledged.add(id)

    settings = "--data", top / "data", "--port", "9400", "--cores", "1"
    subprocess.run([*HEDGEROW, "cluster", "init", file.parent, host, *settings], check=True)
    with ExitStack() as running:
        write(first := start(running, 9400).create_branch("main"))
        if control:
            running.close()
        file.write_text(file.read_text().replace("port = 9400", "port = 9500"))
        with suppress(hedgerow.HedgerowError):
            second = start(running, 9500).branch("main")
            for branch in [second, second if control else first] * 10:
                write(branch)
    with ExitStack() as running:
        try:
            found = set(start(running, 9500).snapshot("main").scan().read_all()["id"].to_pylist())
        except hedgerow.HedgerowError as error:
            print(error)
            found = set()
    print(f"{len(found & acknowledged)} of {len(acknowledged)} acknowledged rows are there.")
    return not acknowledged <= found


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
