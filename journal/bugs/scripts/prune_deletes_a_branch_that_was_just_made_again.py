"""`branch prune --older-than` deletes a branch that was made again since its listing.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` makes it again first.
"""

import json
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(*words, check=True):
    command = [sys.executable, "-m", "hedgerow", *words]
    return subprocess.run(command, check=check, capture_output=True, text=True)


def proxy(url, passes):
    """The URL of a proxy that asks `passes` about all that it carries."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pump, args=pair, daemon=True).start()

    def pump(source, sink):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and passes(data):
                sink.sendall(data)
            source.shutdown(socket.SHUT_RDWR)
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=accept, daemon=True).start()
    return f"hedgerow://127.0.0.1:{listener.getsockname()[1]}"


def is_right(folder):
    info = json.loads(Path(folder, "cluster.json").read_text())
    store, token = (
        hedgerow.connect(info["url"], info["token"]),
        ("--token-file", f"{folder}/secrets/admin.token"),
    )
    store.create_branch("main").import_rows({"id": ["a", "b"]})
    store.create_branch("job", "main")
    time.sleep(21)

    def restart_job():
        store.delete_branch("job")
        store.create_branch("job", "main")

    def passes(data):
        if b"DeleteBranch" in data:
            restart_job()
        return True

    if CONTROL:
        restart_job()
    done = run(
        "branch", "prune", "job*", "--older-than", "20s", "--store", proxy(info["url"], passes), *token
    )
    print(done.stdout, store.branches())
    return "job" in store.branches()


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as top:
            try:
                run("cluster", "up", top, "--nodes", "1")
                status = 0 if is_right(top) else 1
            finally:
                run("cluster", "down", top)
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
