"""`branch create` and `pin --where` can land, exit 4 with no op id, and be refused when run again.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` cuts no link.
"""

import json
import socket
import subprocess
import sys
import tempfile
import threading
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

    def can_be_rerun(*words):
        is_cut = threading.Event()

        def passes(data):
            if data.startswith(b"POST") and is_cut.is_set():
                return False
            if b"CreateRef" in data and not CONTROL:
                is_cut.set()
            return True

        words = *words, *token, "--timeout", "5", "--store"
        done = run(*words, proxy(info["url"], passes), check=False)
        print(done.returncode, done.stdout + done.stderr)
        if done.returncode == 4:
            op_id = done.stderr.partition("Its op id is ")[2].strip()
            done = run(*words, info["url"], *["--op-id", op_id] * bool(op_id), check=False)
            print("again:", done.returncode, done.stdout + done.stderr)
        return not done.returncode

    return can_be_rerun("branch", "create", "job") & can_be_rerun(
        "pin", "main", "part", "--where", "id == 'a'"
    )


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
